package sharedlog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/invariants"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// Tenant is the name under which the store client counts the requests of shared logs.
const Tenant = "shared logs"

// log is where one shared log is stored.
type log struct {
	id        base.DatabaseID
	store     *objstore.Client
	logStores *logstore.Pool // may be nil
	clock     clock.Clock
	witness   *wal.Witness // may be nil
}

var errNoLogStores = fmt.Errorf("%w: this program has not been set up to reach any", wal.ErrLogStores)

func (l log) inMainStore() wal.Log {
	return wal.Log{Store: l.store, Lineage: layout.Lineage{DB: l.id}, Witness: l.witness}
}

// slots returns the log's slots, given any of its manifests.
func (l log) slots(m *Manifest) (wal.Log, error) {
	slots := l.inMainStore()
	if m.quick() && l.logStores == nil {
		return slots, errNoLogStores
	}
	for _, ref := range m.Stores {
		slots.LogStores = append(slots.LogStores, l.logStores.Store(ref))
	}
	return slots, nil
}

// listed reads the newest manifest that a listing shows, or else the first.
func (l log) listed(ctx context.Context) (m *Manifest, _ error) {
	entries, err := l.store.List(ctx, layout.LogManifestPrefix(l.id), "", 1)
	if err != nil {
		return nil, err
	}
	number := uint64(1)
	if len(entries) > 0 {
		if listed, ok := layout.ParseLogManifest(l.id, entries[0].Name); ok {
			number = listed
		}
	}
	_, err = l.store.Read(ctx, layout.LogManifest(l.id, number), objstore.Range{}, l.decodeInto(number, &m))
	return m, err
}

// peek returns a manifest that may exist, or objstore.ErrNotFound, which is a hint.
func (l log) peek(ctx context.Context, number uint64) (m *Manifest, err error) {
	_, err = l.store.Peek(ctx, layout.LogManifest(l.id, number), objstore.Range{}, l.decodeInto(number, &m))
	return m, err
}

// newestFrom returns the last manifest that can be read in turn after m, or else m.
func (l log) newestFrom(ctx context.Context, m *Manifest) *Manifest {
	for m.State != Collected {
		next, err := l.peek(ctx, m.Number+1)
		if err != nil {
			break
		}
		m = next
	}
	return m
}

// propose tries to create the manifest after previous, which is nil for the first. It
// returns the one that has that number: next itself, or the one that it lost to.
func (l log) propose(ctx context.Context, previous, next *Manifest) (*Manifest, error) {
	next.Nonce, next.Written, next.ours = rand.Text(), base.TimestampOf(l.clock.Wall()), true
	if invariants.Enabled && previous != nil {
		invariants.Must("sharedlog", next.CheckFollows(previous))
	}
	ctx = objstore.WithPriority(ctx, objstore.PriorityLog)
	err := l.store.Create(ctx, layout.LogManifest(l.id, next.Number), next.Encode(), l.decodeInto(next.Number, new(*Manifest)))
	if taken, ok := errors.AsType[*objstore.TakenError](err); ok {
		return DecodeManifest(taken.Data)
	}
	return next, err
}

// decodeInto returns a check for the store client that decodes into *into.
func (l log) decodeInto(number uint64, into **Manifest) func([]byte) error {
	return func(data []byte) error {
		m, err := DecodeManifest(data)
		if err != nil {
			return err
		}
		if m.Log != l.id || m.Number != number {
			return fmt.Errorf("holds manifest %d of shared log %v", m.Number, m.Log)
		}
		*into = m
		return nil
	}
}

// end closes and seals the log, starting from any of its manifests. It returns one
// that records the end, and a moment by which the last segment had been sent.
func (l log) end(ctx context.Context, m *Manifest) (_ *Manifest, seen clock.Instant, _ error) {
	if m.quick() {
		return l.endQuick(ctx, m)
	}
	return l.seal(ctx, m, func(*Manifest, wal.Log, wal.Sealed) error { return nil })
}

// close returns the first manifest from m on in which the log is not open.
func (l log) close(ctx context.Context, m *Manifest) (_ *Manifest, err error) {
	for err == nil && m.State == Open {
		m, err = l.propose(ctx, m, m.next(Closed))
	}
	return m, err
}

// seal is end for a log that this store may seal. It calls beforeEnd between sealing the log and recording its end.
func (l log) seal(ctx context.Context, m *Manifest, beforeEnd func(closed *Manifest, _ wal.Log, _ wal.Sealed) error) (*Manifest, clock.Instant, error) {
	slots, err := l.slots(m)
	if err != nil {
		return nil, 0, err
	}
	recent := m.epoch()
	recent.Floor = m.Last // a busy log has several pages of slots below that
	search := slots.SearchForEnd(objstore.WithPriority(ctx, objstore.PriorityLog), recent, 0)
	defer search.Close()
	if m, err = l.close(ctx, m); err != nil {
		return nil, 0, err
	} else if m.over() {
		return m, l.clock.Now(), nil
	}
	// Nothing above the frozen floor is deleted before the end is recorded, so the seals
	// can start after the slot that the writer last said it had won.
	from := m.epoch()
	from.Floor = m.Last
	sealed, err := search.Seal(objstore.WithPriority(ctx, objstore.PriorityLog), from, l.clock)
	if err == nil {
		err = beforeEnd(m, slots, sealed)
	}
	if err != nil {
		return nil, 0, err
	}
	ended := m.next(Ended)
	ended.Last = sealed.Last
	m, err = l.propose(ctx, m, ended)
	if err == nil && m.Last != sealed.Last {
		// The first end recorded wins. We were slow, and sealed slots that had been collected, or else reached other log stores.
		return m, l.clock.Now(), nil
	}
	return m, sealed.Seen, err
}
