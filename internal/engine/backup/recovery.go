package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/inventory"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

const (
	// End stands for the last commit that there is, where a time may be given.
	End = base.Timestamp(math.MaxInt64)
	// HoldLife is how long a backup deletes nothing for the sake of a recovery that has gone silent.
	HoldLife = 7 * 24 * time.Hour
	// RenewEvery is how often a recovery should renew its hold.
	RenewEvery = HoldLife / 7
)

// ErrRefused is a request that the backup cannot meet, however often it is made.
var ErrRefused = errors.New("the backup cannot be used")

// ErrOutside comes with ErrRefused, for a time that the backup does not reach.
var ErrOutside = errors.New("outside the periods that it holds")

// Last returns the last manifest of a database's backup. If there is none, its Latest is nil.
func (s *Store) Last(ctx context.Context, id base.DatabaseID, look Look) (*Manifest, error) {
	return s.manifests(id).last(ctx, look, func(m *Manifest) { m.Retired = nil })
}

// Around returns the manifests, up to m, of the rounds on either side of a time. If one side has none, both are the nearest.
func (s *Store) Around(ctx context.Context, m *Manifest, at base.Timestamp) (before, after *Manifest, err error) {
	chain := s.manifests(m.Latest.DB)
	before, err = chain.lastWhere(ctx, m, func(m *Manifest) bool { return m.Number == 1 || m.Periods.Until() <= at })
	if err != nil || before.Number == m.Number || before.Periods.Until() >= at {
		return before, before, err
	}
	after, err = chain.read(ctx, before.Number+1)
	return before, after, err
}

// Edition returns the kept edition that covers a time.
func (s *Store) Edition(ctx context.Context, m *Manifest, at base.Timestamp) (*manifest.Manifest, error) {
	if at != End && !m.Periods.Hold(at) {
		return nil, errOutside(at, holder{Manifest: m})
	}
	m, err := s.manifests(m.Latest.DB).lastWhere(ctx, m, func(m *Manifest) bool { return m.Previous.Until < at })
	if err != nil {
		return nil, err
	}
	return m.Latest, nil
}

// Editions visits those that a manifest keeps, newest first.
func (s *Store) Editions(ctx context.Context, m *Manifest, visit func(*manifest.Manifest) error) (err error) {
	for oldest := m.Oldest; err == nil; m, err = s.manifests(m.Latest.DB).read(ctx, m.Previous.Manifest) {
		if err := visit(m.Latest); err != nil || oldest == (Kept{}) || m.Number == oldest.Manifest {
			return err
		}
	}
	return err
}

// Hold keeps whole, for a recovered database, every edition that the manifest it returns keeps. It also renews a hold.
func (s *Store) Hold(ctx context.Context, backup, recovered base.DatabaseID) (*Manifest, error) {
	return s.editHolds(ctx, backup, recovered, Hold{recovered, s.after(HoldLife)})
}

// Release ends a Hold.
func (s *Store) Release(ctx context.Context, backup, recovered base.DatabaseID) error {
	_, err := s.editHolds(ctx, backup, recovered)
	return err
}

func (s *Store) editHolds(ctx context.Context, backup, recovered base.DatabaseID, added ...Hold) (*Manifest, error) {
	chain := s.manifests(backup)
	last, err := chain.newest(ctx)
	if err == nil && last.Latest == nil {
		return nil, fmt.Errorf("%w: it is no longer at %s", ErrRefused, s.URL)
	}
	for again := err == nil; again; again = err == errOvertaken {
		next, now := *last, s.after(0)
		next.Holds = slices.DeleteFunc(slices.Clone(last.Holds), func(h Hold) bool { return h.For == recovered || h.Expires < now })
		next.Holds, next.Retired = append(next.Holds, added...), nil
		last, err = chain.extend(ctx, next)
	}
	return last, err
}

// reading returns where an origin's objects are.
func (s *Store) reading(o *manifest.Origin) wal.Log {
	client := s.Backups
	if o.Replica {
		client = s.Whole
	}
	return wal.Log{Store: client.For(o.DB.String()), Lineage: o.Lineage}
}

// Fallback leads from the objects of a recovered database that may not have arrived to those at its origin.
func (s *Stores) Fallback(recovered base.DatabaseID, o *manifest.Origin) objstore.Fallback {
	return func(ctx context.Context, name string) (*objstore.Client, string, error) {
		id, ok := layout.ParseShared(recovered, name)
		if !ok || id.Epoch > o.Through {
			return nil, "", nil
		}
		store, err := s.first(ctx, o.URL)
		if err != nil {
			return nil, "", err
		}
		return store.reading(o).Store, o.Owner(id).String() + strings.TrimPrefix(name, recovered.String()), nil
	}
}

// Fetch copies from this store, which is a recovered database's origin, all that the database needs or can come to need.
func (s *Store) Fetch(ctx context.Context, recovered State, progress *Progress) error {
	o := recovered.Manifest.Origin
	nothing, err := s.load(ctx, o.DB, nil)
	t := transfer{
		want: recovered, needs: recovered.Needs(o.Readers), have: nothing, from: s.reading(o), to: recovered.Stored,
		through: o.Through, room: s.room, progress: progress,
	}
	progress.Done.Store(0)
	if err == nil {
		err = t.estimate(ctx)
	}
	if err == nil {
		t.listed, err = inventory.Take(ctx, t.to.Store, t.to.Lineage)
	}
	if err != nil {
		return err
	}
	return t.run(ctx)
}
