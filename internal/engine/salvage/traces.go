package salvage

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

const unnamedLog = "the manifest that names its log is missing"

// noticeUnnamedLogs looks for commits that have overtaken the manifest which names their log. It follows
// no segments: that manifest also says where the log before them ends, and what has been given up.
func (s *search) noticeUnnamedLogs(ctx context.Context, after base.ObjectID) error {
	newest := after // of its own archives
	for id, name := range s.listed.All {
		if s.log.Lineage.Owner(id) == s.DB && id.Compare(newest) > 0 && name == s.log.Lineage.Archive(id) {
			newest = id
		}
	}
	if archived := map[base.Seq]wal.Group{}; newest != after {
		if _, err := s.addArchive(ctx, newest, archived); err != nil {
			return err
		}
		s.notice(archived, unnamedLog)
	}
	epochs, shared, err := s.logsWithSegments(ctx)
	if err != nil {
		return err
	}
	for epoch := range epochs {
		groups, _, err := s.log.Remnants(ctx, wal.Epoch{Number: epoch})
		if err != nil {
			return err
		}
		s.notice(groups, unnamedLog)
	}
	for log := range shared {
		groups, err := sharedlog.Traces(ctx, s.Store, s.DB, log)
		if err != nil {
			return err
		}
		s.notice(groups, unnamedLog)
	}
	return nil
}

// logsWithSegments lists the shared logs, and those of the database's epochs that the newest manifest may not know of.
func (s *search) logsWithSegments(ctx context.Context) (epochs map[base.Epoch]bool, shared map[base.DatabaseID]bool, _ error) {
	epochs, shared = map[base.Epoch]bool{}, map[base.DatabaseID]bool{}
	err := s.Store.Walk(ctx, layout.LogPrefix(s.DB), func(page []objstore.Entry) (string, error) {
		for _, entry := range page {
			epoch, _, ok := layout.ParseSlot(s.DB, entry.Name)
			if ok && !wal.LooksSealed(entry) && epoch >= s.Newest.Epoch && s.Newest.Find(epoch, wal.Stay{}) == nil {
				epochs[epoch] = true
			}
		}
		return max(page[len(page)-1].Name, layout.EpochPrefix(s.DB, max(s.Newest.Epoch, 1))), nil
	})
	if err != nil || s.DB == base.SystemDatabase { // which shares no log
		return epochs, nil, err
	}
	return epochs, shared, s.Store.Walk(ctx, layout.SharedLogs, func(page []objstore.Entry) (after string, _ error) {
		for _, entry := range page {
			after = entry.Name
			log, ok := layout.ParseSharedLog(entry.Name)
			slots := layout.EpochPrefix(log, layout.SharedEpoch)
			if ok && strings.HasPrefix(entry.Name, layout.LogManifestPrefix(log)) {
				after = slots
			} else if ok && strings.HasPrefix(entry.Name, slots) && !wal.LooksSealed(entry) {
				shared[log] = true
			}
		}
		return after, nil
	})
}

// Databases lists those of which a bucket has any object.
func Databases(ctx context.Context, store *objstore.Client) (ids []base.DatabaseID, _ error) {
	err := store.Walk(ctx, "", func(page []objstore.Entry) (after string, _ error) {
		for _, entry := range page {
			directory, _, _ := strings.Cut(entry.Name, "/")
			if id := new(base.DatabaseID); id.UnmarshalText([]byte(directory)) == nil {
				ids = append(ids, *id)
			}
			after = max(entry.Name, directory+"/~")
		}
		ids = slices.Compact(ids)
		return after, nil
	})
	return ids, err
}

// WasInUse reports whether one of the Databases may have been made by a time, and has been opened, and not erased.
// A creation that fails leaves only a first manifest.
func WasInUse(ctx context.Context, store *objstore.Client, id base.DatabaseID, by base.Timestamp) (bool, error) {
	some, err := store.List(ctx, id.String()+"/", "", 2)
	if err != nil || len(some) == 1 && some[0].Name == layout.Manifest(id, 1) {
		return false, err
	}
	if first, err := manifest.Peek(ctx, store, id, 1); err == nil && first.Written > by {
		return false, nil
	}
	s := search{Search: Search{Store: store, DB: id}}
	if err := s.findNewest(ctx); err != nil && !errors.Is(err, backup.ErrRefused) {
		return false, err
	}
	return s.Newest == nil || !s.Newest.Purged, nil
}
