package salvage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// parallelArchives is how many are read at once.
const parallelArchives = 16

// followLog goes as far as it can: first through the archives that the timeline names, and then through whatever else has arrived.
func (s *search) followLog(ctx context.Context, t history.Timeline) error {
	var named []base.ArchiveRef
	after := t.Manifest.Checkpoint.Ledger.Carry.Pack // archives that the timeline does not name have later IDs
	err := t.Log(ctx, s.Last.Seq, func(a base.ArchiveRef) error {
		after = a.ID
		missing, err := s.lacks(ctx, ledger.ArchiveObject(a))
		if err == nil && missing == "" {
			named = append(named, a)
		}
		if err == nil && (missing != "" || a.Last.Time > s.At) {
			return ledger.ErrStop
		}
		return err
	})
	for batch := range slices.Chunk(named, parallelArchives) {
		if err == nil && s.goesOn() {
			err = s.followArchives(ctx, batch)
		}
	}
	if err == nil && !s.arrived {
		err = s.followRemnants(ctx, after)
	}
	s.Route.Log.After, s.Route.Log.Until = s.Route.From.Commit, s.Last.Time
	return err
}

func (s *search) goesOn() bool { return !s.arrived && s.Obstacle == "" }

func (s *search) followArchives(ctx context.Context, refs []base.ArchiveRef) error {
	archives := make([][]wal.Group, len(refs))
	var reads errgroup.Group
	for i, ref := range refs {
		reads.Go(func() (err error) {
			archives[i], err = s.log.ReadArchive(ctx, ref)
			return err
		})
	}
	err := reads.Wait()
	for i, groups := range archives {
		for _, g := range groups {
			if err == nil && s.goesOn() && g.Last().Seq > s.Last.Seq {
				err = s.follow(ctx, g)
			}
		}
		if s.goesOn() { // the whole archive is of use, and so need not stay in memory
			s.Route.Log.Archives, s.Tail = append(s.Route.Log.Archives, refs[i]), nil
		}
	}
	return err
}

// follow takes as many of the next group's commits as it can.
func (s *search) follow(ctx context.Context, g wal.Group) error {
	if g.Spilled() {
		if err := s.require(ctx, g.Spill); err != nil || !s.goesOn() {
			return err
		}
	}
	records, err := s.log.Records(ctx, g)
	if err != nil {
		return err
	}
	before := s.Last
	for _, r := range records[s.Last.Seq+1-g.First:] {
		if s.arrived = r.Time > s.At; !s.arrived {
			err = s.examine(ctx, r)
		}
		if err != nil || !s.goesOn() {
			break
		}
		s.Last = r.Commit
	}
	if s.Last != before {
		s.Tail = append(s.Tail, g)
	}
	return err
}

// examine sets the obstacle, if the next commit has one.
func (s *search) examine(ctx context.Context, r wal.Record) error {
	batch, err := kv.DecodeBatch(r.Payload)
	if err != nil {
		return s.log.Corrupted(r.Seq, err)
	}
	if r.Seq > s.vouched && s.Switches.Start != nil && slices.ContainsFunc(batch.Writes, func(w kv.Write) bool { return s.Switches.Contains(w.Key) }) {
		s.Obstacle = "it changes the schema, and may rely on a manifest that is missing"
	}
	for ref := range batch.Blobs {
		if err == nil && s.goesOn() {
			err = s.require(ctx, ref)
		}
	}
	return err
}

func (s *search) require(ctx context.Context, ref base.BlobRef) error {
	if ref.ID.Epoch > s.Newest.Epoch { // which the recovered database would take for one of its own
		s.Obstacle = unnamedLog
		return nil
	}
	missing, err := s.lacks(ctx, ledger.BlobObject(ref))
	if missing != "" {
		s.Obstacle = fmt.Sprintf("it needs %s, which is missing", missing)
	}
	return err
}

// followRemnants goes on through the segments, and the listed archives after an ID. It reads the segments
// even if it cannot go on, since they tell how much has been lost.
func (s *search) followRemnants(ctx context.Context, after base.ObjectID) error {
	groups, end, err := s.segments(ctx)
	var archives []base.ObjectID
	for id, name := range s.listed.All {
		// An ancestor's log goes on past the fork, so only the timeline can say which of its archives are shared.
		if id.Compare(after) > 0 && s.log.Lineage.Owner(id) == s.DB && name == s.log.Lineage.Archive(id) {
			archives = append(archives, id)
		}
	}
	slices.SortFunc(archives, base.ObjectID.Compare)
	for read := base.Seq(0); err == nil && s.goesOn(); {
		if g, ok := groupWith(groups, s.Last.Seq+1); ok {
			err = s.follow(ctx, g)
		} else if len(archives) > 0 && read <= s.Last.Seq {
			archived := make(map[base.Seq]wal.Group)
			read, err = s.addArchive(ctx, archives[0], archived)
			if g, ok := groupWith(archived, s.Last.Seq); ok && g.Times[s.Last.Seq-g.First] != s.Last.Time {
				s.Obstacle = "the source gave up the commit before it"
			}
			maps.Copy(groups, archived)
			archives = archives[1:]
		} else {
			break
		}
	}
	s.notice(groups, "no segment or archive with it is there")
	if err == nil && !s.arrived {
		err = s.noticeUnnamedLogs(ctx, after)
	}
	if s.goesOn() && end > s.Last.Seq {
		s.Known, s.Obstacle = base.Commit{Seq: end, Time: s.Last.Time}, "its segment is missing, and its time is known only to be after the last that was recovered"
	}
	return err
}

// notice records that some commits exist. If they are beyond Last, and nothing else explains that, the obstacle does.
func (s *search) notice(groups map[base.Seq]wal.Group, obstacle string) {
	for _, g := range groups {
		if g.Last().Seq > s.Known.Seq && g.Last().Time > s.Last.Time {
			s.Known = g.Last()
		}
	}
	if s.goesOn() && s.Known.Seq > s.Last.Seq {
		s.Obstacle = obstacle
	}
}

// groupWith finds the group that has a record. That is the group's first, unless a checkpoint ends within the group.
func groupWith(groups map[base.Seq]wal.Group, seq base.Seq) (wal.Group, bool) {
	if g, ok := groups[seq]; ok {
		return g, true
	}
	for _, g := range groups {
		if g.First < seq && seq <= g.Last().Seq {
			return g, true
		}
	}
	return wal.Group{}, false
}

// addArchive adds the groups of an archive that no manifest need name, and returns its last record.
func (s *search) addArchive(ctx context.Context, id base.ObjectID, to map[base.Seq]wal.Group) (last base.Seq, _ error) {
	var groups []wal.Group
	_, err := s.Store.Peek(ctx, s.log.Lineage.Archive(id), objstore.Range{}, func(data []byte) (err error) {
		groups, err = wal.DecodeArchive(data)
		return err
	})
	if errors.Is(err, objstore.ErrNotFound) {
		return 0, nil
	}
	for _, g := range groups {
		to[g.First], last = g, g.Last().Seq
	}
	return last, err
}

// segments returns the groups in every log that was in use since the last commit so far, and the last record that those logs refer to.
func (s *search) segments(ctx context.Context) (_ map[base.Seq]wal.Group, last base.Seq, _ error) {
	floors := make(map[wal.Epoch]base.Slot)
	for i := 0; i == 0 || s.manifests[i-1].Archived.Seq > s.Last.Seq; i++ {
		m, err := s.manifest(ctx, i)
		if err != nil {
			return nil, 0, err
		} else if m == nil {
			break
		}
		for _, e := range m.Epochs {
			if m.Archived.Seq > s.Last.Seq {
				e.Floor = 0 // unless an earlier manifest has the epoch too
			}
			floors[wal.Epoch{Number: e.Number, Stay: e.Stay}] = e.Floor
		}
	}
	all := make(map[base.Seq]wal.Group)
	for e, floor := range floors {
		var groups map[base.Seq]wal.Group
		var end base.Seq
		var err error
		e.Floor = floor
		if e.Stay.Shared() {
			groups, end, err = sharedlog.Remnants(ctx, s.Store, s.DB, e.Stay, s.Last.Seq)
		} else {
			groups, end, err = s.log.Remnants(ctx, e)
		}
		if err != nil {
			return nil, 0, err
		}
		maps.Copy(all, groups)
		last = max(last, end)
	}
	return all, last, nil
}
