package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/inventory"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/objstore"
)

const (
	// PinLife is how long a database keeps, beyond its retention, what a backup has yet to copy.
	PinLife = 72 * time.Hour
	// listAfter is the lag from which a round lists the backup first: an earlier one may have been cut short.
	listAfter = 5 * time.Minute
)

// Source is an open database.
type Source interface {
	ID() base.DatabaseID
	// Cut returns a state with every commit so far. Nothing that it needs is deleted until it is released.
	Cut(context.Context) (Cut, error)
	// PinForBackup replaces the pin with the same For, unless it would move by less than slack.
	PinForBackup(ctx context.Context, pin manifest.BackupPin, slack time.Duration) error
}

// Cut is a state of a database that has every commit up to a time.
type Cut struct {
	State
	Until base.Timestamp
	// Sure is a time that has come, from which retention is counted. Until may be that of a commit by a wrong clock.
	Sure base.Timestamp
	// Unchecked says that the database's store tells no time, so Until is by a clock that nothing has checked.
	Unchecked bool
	Release   func()
	// Naming, unless it is nil, was read after Until. It may be wrong about the times up to Forgotten.
	Naming    Naming
	Forgotten base.Timestamp
}

// Request is what a round needs to know that the database does not.
type Request struct {
	Description
	// Retention, unless it is zero, replaces the backup's: see ShorteningDelay. Otherwise that is raised to AtLeast, and a new backup's to AtFirst.
	Retention, AtLeast, AtFirst time.Duration
	// Dropped keeps the grants of the last round, since those on the name may now be its next holder's.
	Dropped bool
	// Following says that the next round comes in seconds.
	Following bool
	// ByPolicy says that the lag is reported even while the database is closed, so a lag need not keep it open.
	ByPolicy bool
	// Grace is how long a retired edition stays whole, for those who read it without a hold.
	Grace time.Duration
}

// Result is what a round has done.
type Result struct {
	*Manifest
	CopiedBytes int64
}

// copier is what a node remembers of one backup.
type copier struct {
	turn     chan struct{} // held for a round
	last     uint64        // the last manifest that it has seen; guarded by turn
	copied   int64         // by the last round; likewise
	stuck    bool          // the last round met corruption; likewise
	progress atomic.Pointer[Progress]
}

func (s *Store) copier(id base.DatabaseID) *copier {
	c, _ := s.copiers.LoadOrStore(id, &copier{turn: make(chan struct{}, 1)})
	return c.(*copier)
}

// Progress returns that of the round that this node is making for a database, or nil.
func (s *Store) Progress(id base.DatabaseID) *Progress { return s.copier(id).progress.Load() }

// Update brings the backup of a database up to the present, or begins it. It may die at any point, and any number
// may run at once, on any nodes: the backup changes only by the creation of its next manifest.
func (s *Store) Update(ctx context.Context, source Source, request Request) (result Result, _ error) {
	c := s.copier(source.ID())
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return result, context.Cause(ctx)
	}
	defer c.progress.Store(nil)
	ctx, cancel := context.WithTimeout(objstore.WithPriority(ctx, objstore.PriorityBackground), PinLife) // which bounds a Cut too
	defer cancel()
	err := s.WhileAnswering(ctx, func(ctx context.Context) error {
		if err := s.probe(ctx); err != nil {
			return err
		}
		chain := s.manifests(source.ID())
		last, err := chain.recent(ctx, c.last)
		for again := err == nil; again; again = err == errOvertaken {
			r := round{Store: s, Request: request, source: source, chain: chain, last: last, stuck: c.stuck}
			if request.Following {
				r.expectedBytes = max(c.copied, copyBytes)
			}
			c.progress.Store(&r.progress)
			last, err = r.run(ctx)
			result.CopiedBytes += r.copiedBytes
			if base.IsCorruption(err) {
				r.stuck, c.stuck = true, true
				r.pin(ctx, r.last) // if this fails, the next round does it
			}
		}
		if err == nil {
			result.Manifest, c.last, c.copied, c.stuck = last, last.Number, result.CopiedBytes, false
		}
		return err
	})
	return result, err
}

// round is one try at the manifest after last.
type round struct {
	*Store
	Request
	source        Source
	chain         manifests
	last          *Manifest
	stuck         bool  // see pin
	expectedBytes int64 // see transfer.expected

	progress    Progress
	copiedBytes int64
}

func (r *round) run(ctx context.Context) (*Manifest, error) {
	listed, err := r.prepare(ctx)
	if err != nil {
		return nil, err
	}
	cut, err := r.source.Cut(ctx) // after the listing: see orphans
	if err != nil {
		return nil, err
	}
	defer cut.Release()
	if cut.Until, err = r.checkedUntil(ctx, cut); err != nil {
		return nil, err
	}
	landmark, err := r.landmark(ctx, cut)
	if err == nil {
		err = r.enterNames(ctx, cut.Naming)
	}
	if err != nil {
		return nil, err
	}
	have, err := r.load(ctx, r.source.ID(), r.last.Latest)
	if err != nil {
		return nil, err
	}

	var next Manifest
	var swept uint64
	var dead, strays []string
	group, working := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		if next, err = r.draft(working, cut, landmark); err == nil {
			err = r.copy(working, cut, have, listed)
		}
		if err == nil {
			strays, err = orphans(working, listed, have, cut.State)
		}
		return err
	})
	group.Go(func() (err error) {
		swept, dead, err = r.sweep(working)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	next.Swept, next.Dead = swept, namesOf(append(dead, strays...))
	published, err := r.chain.extend(ctx, next)
	if err == nil {
		r.pin(ctx, published) // if this fails, the earlier pin keeps more
	}
	return published, err
}

// prepare pins the database, and lists the backup if it may have more than its last manifest says.
func (r *round) prepare(ctx context.Context) (*inventory.Inventory, error) {
	if err := r.pin(ctx, r.last); err != nil || r.last.Periods.Until() >= r.after(-listAfter) {
		return nil, err
	}
	return inventory.Take(ctx, r.Backups.For(r.source.ID().String()), layout.Lineage{DB: r.source.ID()})
}

// landmark returns the database's manifest that the backup has last copied, or else its first. It must come
// before any page of the backup is read, since that may have the name, in the node's cache, of another.
func (r *round) landmark(ctx context.Context, cut Cut) (*manifest.Manifest, error) {
	copied := cmp.Or(r.last.Latest, &manifest.Manifest{Number: 1})
	stored, err := manifest.Read(ctx, cut.Stored.Store, r.source.ID(), min(copied.Number, cut.Manifest.Number))
	if err == nil && r.last.Latest != nil && stored.Nonce != copied.Nonce {
		return nil, fmt.Errorf("%w: it continues another copy of this database's store, so use another URL", ErrRefused)
	}
	return stored, err
}

func (r *round) enterNames(ctx context.Context, naming Naming) (err error) {
	if r.last.Name != r.Name {
		err = r.enterName(ctx, r.Name, r.source.ID())
	}
	for _, name := range slices.Sorted(maps.Keys(naming)) {
		if err == nil && name != r.Name && r.last.Naming[name] == nil {
			err = r.enterName(ctx, name, r.source.ID())
		}
	}
	return err
}

// pin keeps what follows a manifest. Rounds that meet corruption do not renew it, or it would keep the corrupt object for ever.
func (r *round) pin(ctx context.Context, m *Manifest) error {
	pin := manifest.BackupPin{For: r.Address, Since: m.Periods.Until(), Expires: r.after(PinLife), Following: r.Following && !r.ByPolicy}
	if r.stuck {
		pin.Expires = base.TimestampOf(pin.Since.Time().Add(PinLife))
	}
	return r.source.PinForBackup(ctx, pin, min(r.AtLeast, PinLife)/20)
}

// checkedUntil keeps a cut by an unchecked clock from claiming times that are yet to come by the clock of the backup's store.
// Commits may still be made before those times, and a recovery would lack them.
func (r *round) checkedUntil(ctx context.Context, cut Cut) (base.Timestamp, error) {
	if !cut.Unchecked {
		return cut.Until, nil
	}
	err := r.Backups.SyncClock(ctx, 0)
	if latest, told := r.Backups.Clock().StoreTimeAtMost(); told {
		return min(cut.Until, max(base.TimestampOf(latest), cut.Manifest.Archived.Time)), err
	}
	return cut.Until, err
}

// draft returns the next manifest, but for what it declares dead.
func (r *round) draft(ctx context.Context, cut Cut, landmark *manifest.Manifest) (next Manifest, _ error) {
	covers := Period{cut.Manifest.Horizon, cut.Until}
	if r.last.Latest == nil && landmark.Archived.Seq == 0 {
		covers.From = min(max(covers.From, landmark.Written), covers.Until) // when the database was created
	}
	last, err := r.lastThrough(ctx, cut)
	if err != nil {
		return next, err
	}
	retention, shortening := r.retentionAfter(last, cut.Sure)
	next = last.withEdition(editionOf(cut.Manifest), covers, cut.Sure, retention)
	next.Description, next.Shortening = r.Description, shortening
	if r.Dropped {
		next.Grants = r.last.Grants
	}
	if cut.Naming != nil {
		next.Naming = cut.Naming.following(r.last.Naming, r.last.Periods.Until(), cut.Forgotten)
	}
	return next, r.expire(ctx, &next)
}

// lastThrough returns the last manifest. If the database has since forgotten some times in which it had no commit, it extends
// that manifest's periods over them. Otherwise a database that stays idle for longer than its own retention would leave a gap.
func (r *round) lastThrough(ctx context.Context, cut Cut) (*Manifest, error) {
	horizon := cut.Manifest.Horizon
	if r.last.Latest == nil || r.last.Periods.Until() >= horizon || cut.Checkpoints[0].Commit.Seq > r.last.Latest.Archived.Seq {
		return r.last, nil
	}
	idle := true
	err := cut.Log(ctx, r.last.Latest.Archived.Seq, func(first base.ArchiveRef) error {
		idle = first.First.Time > horizon
		return ledger.ErrStop
	})
	if !idle {
		return r.last, err
	}
	return r.last.ExtendedTo(horizon), err
}

func (r *round) copy(ctx context.Context, cut Cut, have State, listed *inventory.Inventory) (err error) {
	t := transfer{
		want: cut.State, have: have, from: cut.Stored, to: have.Stored, through: cut.Manifest.Epoch,
		listed: listed, room: r.room, progress: &r.progress, expected: r.expectedBytes,
	}
	t.want.Manifest = editionOf(cut.Manifest) // what only copies and jobs need is left behind
	t.needs = t.want.Needs()
	if r.last.Latest == nil {
		err = t.estimate(ctx)
	}
	if err == nil {
		err = t.run(ctx)
	}
	r.copiedBytes = t.copied.Load()
	return err
}

// Recent returns a recent manifest of a database's backup. If there seems to be none, its Latest is nil.
func (s *Store) Recent(ctx context.Context, id base.DatabaseID) (m *Manifest, err error) {
	err = s.WhileAnswering(ctx, func(ctx context.Context) (err error) {
		m, err = s.manifests(id).recent(ctx, 0)
		return err
	})
	return m, err
}
