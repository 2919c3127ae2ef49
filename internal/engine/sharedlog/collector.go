package sharedlog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// concurrentLogs is how many logs a pass examines at once. It may hold the unarchived parts of each in memory.
const concurrentLogs = 4

// Collector deletes the slots that the writers of shared logs have left behind. Any number
// may run at once. Its times of day are only hints: wrong ones cost time or requests, but no data.
type Collector struct {
	Store *objstore.Client
	// LogStores may be nil if there has never been a quick log.
	LogStores *logstore.Pool
	Clock     clock.Clock
	// Grace is how long an open log must go without a manifest before it can be taken
	// for abandoned, and how long segments outlive the manifest that declares them dead.
	Grace time.Duration
	// Linger is how long a collected log stays in the index, in case a paused writer wakes and sends to it.
	Linger time.Duration
	// Watched, unless it is nil, says for how long this process has known that a log is collected. It is for a clock
	// that nothing vouches for: a log that left the index early would keep for ever what such a writer sends.
	Watched func(log base.DatabaseID) time.Duration
}

// Report is what a pass of the Collector has done.
type Report struct {
	Objects int64 // deleted
	// Held are the databases whose parts may still be in some log.
	Held map[base.DatabaseID]bool
}

// Pass examines every log in the index. It examines several at once, since each spends most of its time
// waiting: for a dozen round trips, and then for the grace period.
func (c Collector) Pass(ctx context.Context) (Report, error) {
	ctx = objstore.WithPriority(ctx, objstore.PriorityBackground)
	store, total := c.Store.For(Tenant), Report{Held: make(map[base.DatabaseID]bool)}
	var failures []error // one corrupt log must not keep the others
	var mu sync.Mutex    // guards total and failures
	var examinations errgroup.Group
	examinations.SetLimit(concurrentLogs)
	examine := func(id base.DatabaseID) error {
		r := Report{Held: make(map[base.DatabaseID]bool)}
		err := c.examine(ctx, log{id: id, store: store, logStores: c.LogStores, clock: c.Clock}, nil, &r)
		mu.Lock()
		defer mu.Unlock()
		total.Objects += r.Objects
		maps.Copy(total.Held, r.Held)
		failures = append(failures, err)
		return nil
	}
	err := store.Walk(ctx, layout.LogIndex, func(page []objstore.Entry) (string, error) {
		for _, entry := range page {
			if id, ok := layout.ParseSharedLog(entry.Name); ok {
				examinations.Go(func() error { return examine(id) })
			}
		}
		return page[len(page)-1].Name, ctx.Err()
	})
	examinations.Wait()
	return total, errors.Join(append(failures, err)...)
}

// examine starts from m, or from a later manifest if it finds one. m may be nil.
func (c Collector) examine(ctx context.Context, l log, m *Manifest, r *Report) error {
	m, err := c.find(ctx, l, m)
	if err != nil {
		return err
	}
	if m.State == Open {
		abandoned, err := c.examineOpen(ctx, l, m, r)
		if err != nil || !abandoned {
			return err
		}
	}
	if m.State != Collected {
		m, err = c.declareDead(ctx, l, r, false)
		if err != nil || m == nil {
			return err
		}
	}
	age := c.age(m)
	if err := clock.Sleep(ctx, max(0, c.Grace-age)); err != nil {
		return err
	}
	clean, err := c.sweep(ctx, l, m, r)
	if c.Watched != nil {
		age = min(age, c.Watched(l.id))
	}
	if err != nil || age < c.Linger || !clean {
		return err
	}
	return l.store.Delete(ctx, []string{layout.LogIndexEntry(l.id)})
}

// sweep deletes what is left of a collected log, and reports whether there was nothing.
func (c Collector) sweep(ctx context.Context, l log, m *Manifest, r *Report) (clean bool, _ error) {
	slots, mine, err := l.slotsToDelete(ctx, m)
	var deleted, tails int
	var unswept logstore.Set
	if mine {
		deleted, unswept, err = slots.SweepShared(ctx)
	}
	if err == nil && m.Digest != nil { // at every pass, since it too may land late
		err = l.store.Delete(ctx, []string{layout.LogDigest(l.id)})
	}
	if err == nil && m.quick() {
		tails, err = l.deleteTails(ctx)
	}
	r.Objects += int64(deleted + tails)
	// A store that the cluster has given up may never answer again. One that it still uses is waited for.
	wanted, _ := c.LogStores.Wanted()
	awaited := slices.ContainsFunc(unswept, func(ref logstore.Ref) bool { return slices.Contains(wanted.URLs(), ref.URL) })
	if awaited {
		r.hold(m.Members)
		for db := range m.Departed {
			r.Held[db] = true
		}
	}
	return deleted+tails == 0 && !awaited, err
}

// slotsToDelete returns the log's slots, and whether they are this store's to delete.
func (l log) slotsToDelete(ctx context.Context, m *Manifest) (_ wal.Log, mine bool, _ error) {
	if inherited, err := l.isInherited(ctx, m); err != nil || inherited {
		return wal.Log{}, false, err
	}
	slots, err := l.slots(m)
	return slots, err == nil, err
}

func (c Collector) age(m *Manifest) time.Duration { return c.Clock.Wall().Sub(m.Written.Time()).Abs() }

// find returns a recent manifest. If the writer died before creating the first, it takes that name.
func (c Collector) find(ctx context.Context, l log, known *Manifest) (*Manifest, error) {
	_, err := l.peek(ctx, 1)
	if errors.Is(err, objstore.ErrNotFound) {
		_, err = l.propose(ctx, nil, &Manifest{Log: l.id, Number: 1, State: Collected, Window: 1, Lease: time.Second})
	}
	if err != nil {
		return nil, err
	}
	m, err := l.listed(ctx)
	if err == nil && known != nil && known.Number > m.Number {
		return known, nil
	}
	return m, err
}

// examineOpen deletes segments that landed after the writer had trimmed their slots, and
// reports whether the log seems to be abandoned.
func (c Collector) examineOpen(ctx context.Context, l log, m *Manifest, r *Report) (abandoned bool, _ error) {
	read := contents{manifest: m}
	if c.age(m) >= c.Grace {
		inUse, err := c.isListed(ctx, m)
		if err != nil || !inUse {
			return err == nil, err
		}
		// Its writer may be dead, and have had members that came after this manifest.
		read, err = l.read(ctx, m, contents{})
		if base.IsCorruption(err) {
			// Or it is alive after all, and has deleted these slots under a later manifest.
			if later, _ := l.peek(ctx, m.Number+1); later != nil {
				return false, c.examine(ctx, l, later, r)
			}
		}
		if err != nil {
			return false, err
		}
	}
	r.hold(read.positions())

	slots, mine, err := l.slotsToDelete(ctx, m)
	if !mine {
		return false, err
	}
	deleted, err := slots.TrimLate(ctx, m.Floor)
	r.Objects += int64(deleted)
	return false, err
}

// isListed reports whether the manifest of any of a log's members has a stay in it.
func (c Collector) isListed(ctx context.Context, m *Manifest) (bool, error) {
	for _, member := range m.Members {
		db, err := manifest.Listed(ctx, c.Store, member.DB)
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(db.Epochs, func(e wal.Epoch) bool { return e.Stay.Log == m.Log }) {
			return true, nil
		}
	}
	return false, nil
}

// declareDead ends a log and records that it is collected. It returns nil if a member has yet to
// archive its parts. That member's own collector will open it, as it does any whose writer has died.
// A member finds no waivers in a collected log, so this waits for them in its place, unless it has waited already.
func (c Collector) declareDead(ctx context.Context, l log, r *Report, waited bool) (*Manifest, error) {
	read, err := l.endAndRead(ctx, func(ctx context.Context, m *Manifest, _ clock.Instant) (contents, error) { return l.readEnded(ctx, m) })
	if err != nil || read.manifest.State == Collected {
		return read.manifest, err
	}
	m, positions := read.manifest, read.positions()
	for _, p := range positions {
		if slices.Contains(m.Members, p) { // it has nothing above the floor
			continue
		}
		db, err := manifest.Newest(ctx, c.Store, p.DB)
		if err != nil || db.Archived.Seq < p.Last {
			r.hold(positions)
			return nil, err
		}
	}
	if wait := read.waivers.Wait(); wait > 0 && !waited {
		if err := clock.Sleep(ctx, wait); err != nil {
			return nil, err
		}
		return c.declareDead(ctx, l, r, true)
	}
	collected := m.next(Collected)
	collected.Floor, collected.Parts, collected.Members = m.Last, m.Parts+base.Seq(len(read.parts)), positions
	return l.propose(ctx, m, collected)
}

func (r *Report) hold(positions []wal.Position) {
	for _, p := range positions {
		r.Held[p.DB] = true
	}
}

// positions returns the last record of each member, as far as the log has been read.
func (c contents) positions() []wal.Position {
	positions := slices.Clone(c.manifest.Members)
	for _, part := range c.parts {
		i := slices.IndexFunc(positions, func(p wal.Position) bool { return p.Member == part.Member })
		if i < 0 {
			i, positions = len(positions), append(positions, wal.Position{Member: part.Member})
		}
		positions[i].Last = part.Group.Last().Seq
	}
	return positions
}
