package sharedlog

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// keepContents is how long a Reader remembers a log that nobody asks about.
const keepContents = time.Minute

// Reader reads shared logs for all of a node's databases, so that the work is done
// once for each log and not once for each member. It is safe for concurrent use.
type Reader struct {
	store     *objstore.Client
	logStores *logstore.Pool
	clock     clock.Clock
	witness   *wal.Witness

	mu       sync.Mutex
	readings map[readingKey]*reading
}

// readingKey keeps following apart from ending, so that a takeover never waits for a standby.
type readingKey struct {
	log    base.DatabaseID
	ending bool
}

// reading is a Reader's memory of one log.
type reading struct {
	expiry *time.Timer
	stays  map[uint64]bool // that End has been asked for; guarded by Reader.mu
	turn   chan struct{}   // held while the rest is used
	contents
	readAt     clock.Instant
	corruption error // what the last reading met, if that kept it from ending the log or from reading all of it
}

// NewReader returns a Reader. It does no I/O.
func NewReader(store *objstore.Client, logStores *logstore.Pool, c clock.Clock, witness *wal.Witness) *Reader {
	return &Reader{store: store.For(Tenant), logStores: logStores, clock: c, witness: witness, readings: make(map[readingKey]*reading)}
}

// End makes sure that a log is closed and sealed, and returns all that it holds of a stay.
// It may go on to write the log's digest in the background, until lasting ends.
func (r *Reader) End(ctx, lasting context.Context, db base.DatabaseID, stay wal.Stay) (Tail, error) {
	asked, key := r.clock.Now(), readingKey{log: stay.Log, ending: true}
	s := successor{log: r.log(stay.Log), canWait: r.want(key, stay.Number), lasting: lasting}
	reading, err := r.takeTurn(ctx, key)
	if err != nil {
		return Tail{}, err
	}
	defer func() { <-reading.turn }()
	// It takes half a minute to be sure of corruption, so those who were waiting share the finding.
	// Whoever comes later, and may need what is lost, looks whether it has been put back.
	// That goes for a segment that has been given up too.
	needsMore := reading.manifest == nil || slices.Contains(reading.omits, stay.Number) ||
		reading.waivers > 0 || reading.loss != nil && reading.loss.endOf(stay.Number) > 0
	hasFinding := reading.corruption != nil || reading.waivers > 0
	if needsMore && (!hasFinding || asked >= reading.readAt) {
		c, err := s.endAndRead(ctx, s.read)
		if err != nil && !base.IsCorruption(err) {
			return Tail{}, err
		}
		reading.contents, reading.corruption, reading.readAt = c, err, r.clock.Now()
	}
	if reading.manifest == nil {
		return Tail{}, reading.corruption
	}
	return reading.tailOf(wal.Member{DB: db, Stay: stay.Number}), nil
}

// want notes that the node is taking a stay over, and returns its successor.canWait.
func (r *Reader) want(key readingKey, stay uint64) func(*DigestPlan) bool {
	stays := r.lookUp(key).stays
	r.mu.Lock()
	defer r.mu.Unlock()
	stays[stay] = true
	return func(plan *DigestPlan) bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return !slices.ContainsFunc(plan.Omits, func(stay uint64) bool { return stays[stay] })
	}
}

// Follow returns what a log held of a stay, as far as a listing showed, no more than maxAge
// ago. It only reads. What it returns is final, though more may follow.
func (r *Reader) Follow(ctx context.Context, db base.DatabaseID, stay wal.Stay, maxAge time.Duration) (Tail, error) {
	asked := r.clock.Now()
	reading, err := r.takeTurn(ctx, readingKey{log: stay.Log})
	if err != nil {
		return Tail{}, err
	}
	defer func() { <-reading.turn }()
	if reading.manifest == nil || reading.readAt.Add(maxAge) <= asked {
		if err := reading.refresh(ctx, r.log(stay.Log)); err != nil {
			return Tail{}, err
		}
	}
	return reading.tailOf(wal.Member{DB: db, Stay: stay.Number}), nil
}

// maxRefreshTries is how many manifests a reader tries, if the floor keeps overtaking it.
const maxRefreshTries = 5

func (r *reading) refresh(ctx context.Context, l log) error {
	began := l.clock.Now()
	m, err := l.listed(ctx)
	if err != nil {
		return err
	}
	if r.manifest != nil && r.manifest.Number > m.Number {
		m = r.manifest
	}
	c, err := l.read(ctx, m, r.contents)
	// A listing lags, so a slot may be missing because a later manifest has raised the floor above it.
	for tries := 1; base.IsCorruption(err) && tries < maxRefreshTries; tries++ {
		later := l.newestFrom(ctx, m)
		if later.Floor == m.Floor {
			break
		}
		m = later
		c, err = l.read(ctx, m, r.contents)
	}
	if err == nil {
		r.contents, r.readAt = c, began
	}
	return err
}

func (r *Reader) log(id base.DatabaseID) log {
	return log{id: id, store: r.store, logStores: r.logStores, clock: r.clock, witness: r.witness}
}

func (r *Reader) takeTurn(ctx context.Context, key readingKey) (*reading, error) {
	found := r.lookUp(key)
	select {
	case found.turn <- struct{}{}:
		return found, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (r *Reader) lookUp(key readingKey) *reading {
	r.mu.Lock()
	defer r.mu.Unlock()
	found := r.readings[key]
	if found == nil {
		found = &reading{stays: make(map[uint64]bool), turn: make(chan struct{}, 1), expiry: time.AfterFunc(keepContents, func() { r.forget(key) })}
		r.readings[key] = found
	}
	found.expiry.Reset(keepContents)
	return found
}

func (r *Reader) forget(key readingKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.readings, key)
}
