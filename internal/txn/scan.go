package txn

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Scan returns the keys of span. It reads and locks only as far as it is
// consumed, and sees the transaction's own writes as they are now, not later ones.
func (t *Txn) Scan(ctx context.Context, span kv.Span, dir kv.Direction, access Access) kv.Iterator {
	frozen := t.Freeze()
	return frozen.Scan(ctx, span, dir, access)
}

// Frozen reads through a transaction, but sees none of the writes made since Freeze. A statement
// that writes as it reads uses one, so as not to meet a row again that it has moved.
type Frozen struct {
	t       *Txn
	writes  writeSet
	attempt int
}

// Freeze returns a view of the transaction as it is now. It costs nothing to drop.
func (t *Txn) Freeze() Frozen { return Frozen{t, t.writes.freeze(), t.restarts} }

// Get is like Txn.Get.
func (f *Frozen) Get(ctx context.Context, key []byte, access Access) (kv.Value, error) {
	if f.attempt != f.t.restarts {
		return nil, ErrEnded
	}
	return f.t.getOver(ctx, &f.writes, key, access)
}

// Scan is like Txn.Scan.
func (f *Frozen) Scan(ctx context.Context, span kv.Span, dir kv.Direction, access Access) kv.Iterator {
	if f.t.private != nil {
		return f.t.shadow.scanUnder(ctx, &f.writes, span.Clone(), dir)
	}
	return &scan{
		t: f.t, ctx: ctx, dir: dir, access: access, attempt: f.attempt,
		writes: f.writes, rest: span.Clone(), done: span.Empty(),
	}
}

// ScanAll is Scan for a caller that will go on to the end, unless it fails. So the scan may read and lock ahead of it, and one step takes a whole batch.
func (f *Frozen) ScanAll(ctx context.Context, span kv.Span, dir kv.Direction, access Access) kv.Iterator {
	it := f.Scan(ctx, span, dir, access)
	if s, ok := it.(*scan); ok {
		s.exhaustive = access.Mode == Plain || !access.Explicit
	}
	return it
}

// scan moves in steps. A step is the next key and the gap before it, or the last
// gap: recording gaps is what prevents phantoms.
//
// The transaction's snapshot may move while the scan is open. The source stays
// on the old one, so as to keep its read-ahead, for as far as the two agree.
type scan struct {
	t       *Txn
	ctx     context.Context
	dir     kv.Direction
	access  Access
	attempt int
	writes  writeSet

	rest  kv.Span // not yet stepped over
	done  bool
	key   []byte
	value kv.Value
	err   error

	source    kv.Iterator // over rest; nil when not open
	snap      *db.Snapshot
	watch     *watch
	trusted   kv.Span    // the first part of rest, where snap agrees with t.snap
	invisible db.Witness // of the source
	tainted   bool       // see mayShowInvisible
	steps     int
	bounds    []byte // room for the bounds of further steps

	batch        []kv.Write  // keys that the source has handed over
	taken, pulls int         // of the batch, and from the source since it was opened
	few          [4]kv.Write // the batch of a short scan

	exhaustive bool // see ScanAll
	stepped    bool // the last step has taken all of the batch

	// These are for SkipLocked.
	claimed bool      // it has locked a key
	exposed []kv.Span // gaps that it has read, and could not lock
	inserts []kv.Span // keys that it has left out of its gaps, since others had locked them, while it has claimed none
}

func (s *scan) Next() bool {
	if s.taken < len(s.batch) && (s.stepped || s.t.opts.ReadOnly && !s.mustCheckVisible()) {
		return s.pull()
	}
	for !s.done {
		found, err := s.step()
		if err != nil {
			s.fail(s.t.report(err))
		} else if found {
			return true
		}
	}
	s.closeSource()
	return false
}

// step reports whether it moved to a key that the caller should see.
func (s *scan) step() (bool, error) {
	if s.source == nil {
		if err := s.openSource(); err != nil {
			return false, err
		}
	}
	found := s.pull()
	if !found && s.source.Err() != nil {
		return false, s.recover(s.watch.explain(s.source.Err()))
	}
	if s.t.opts.ReadOnly {
		if err := s.awaitVisible(found); err != nil {
			return false, err
		}
		s.done = !found
		return found, nil
	}

	if err := s.t.afford(s.ctx); err != nil {
		return false, err
	}
	step, rest := s.rest, nothing
	s.stepped = found && s.stepsOverBatch()
	if s.stepped {
		step, rest = s.split(s.batch[len(s.batch)-1].Key)
	} else if found {
		step, rest = s.split(s.key)
	}
	claim := s.claim
	if s.access.Mode != Plain && s.access.Wait == SkipLocked {
		claim = s.claimUnlessLocked
	}
	current, found, err := claim(step, found)
	if err != nil || !current {
		s.closeSource()
		return false, err
	}
	s.rest, s.done = rest, rest.Empty()
	s.forgetPassed()
	if s.dir == kv.Ascending {
		s.trusted.Start = rest.Start
	} else {
		s.trusted.End = rest.End
	}
	return found, nil
}

// stepsOverBatch reports whether the step to the current key is to take the rest of the batch too. A scan begins key by
// key, so that a short one takes its locks in the order of its work. It does so again whenever it has had to look again.
func (s *scan) stepsOverBatch() bool {
	return s.exhaustive && s.taken < len(s.batch) && s.pulls >= shortBatches
}

// A scan's first batches are short.
const shortBatches, batchKeys = 8, 64

// pull moves to the source's next key, which it takes in batches.
func (s *scan) pull() (found bool) {
	if s.taken < len(s.batch) {
		s.key, s.value = s.batch[s.taken].Key, s.batch[s.taken].Value
		s.taken++
		return true
	}
	if !s.source.Next() {
		return false
	}
	s.key, s.value = s.source.Key(), s.source.Value()
	s.pulls++
	if s.batch == nil {
		s.batch = s.few[:0]
	} else if s.pulls == shortBatches && cap(s.batch) < batchKeys {
		s.batch = make([]kv.Write, 0, batchKeys)
	}
	s.batch, s.taken = kv.Following(s.source, s.batch[:0], nil), 0
	return true
}

// awaitVisible ends a step of a read-only transaction, once what the step shows is visible.
func (s *scan) awaitVisible(found bool) error {
	if !s.mustCheckVisible() {
		return nil
	}
	step := s.rest // which includes the steps that needed no check
	if found {
		step, s.rest = s.split(s.key)
	}
	s.t.noteLaggingSpan(step, s.access.Unused)
	for _, changed := range s.invisible.Changed {
		if err := s.t.awaitVisible(s.ctx, changed.Intersect(step), s.access.Unused); err != nil {
			return err
		}
	}
	s.forgetPassed()
	return nil
}

func (s *scan) mustCheckVisible() bool {
	return len(s.invisible.Changed) > 0 || s.t.lags() || s.t.lag.watched
}

func (s *scan) forgetPassed() {
	s.invisible.Changed = slices.DeleteFunc(s.invisible.Changed, func(changed kv.Span) bool { return !changed.Overlaps(s.rest) })
}

// point is kv.Point, with ever fewer allocations as the scan goes on.
func (s *scan) point(key []byte) (point kv.Span) {
	const maxKeysTogether = 16 // the read set may keep them all alive for the sake of one

	s.steps++
	if len(key) >= len(s.bounds) {
		s.bounds = make([]byte, (len(key)+1)*min(s.steps, maxKeysTogether))
	}
	point, s.bounds = kv.PointIn(s.bounds, key)
	return point
}

// split divides s.rest just beyond key.
func (s *scan) split(key []byte) (step, rest kv.Span) {
	point := s.point(key)
	if s.dir == kv.Ascending {
		return kv.Span{Start: s.rest.Start, End: point.End}, kv.Span{Start: point.End, End: s.rest.End}
	}
	return kv.Span{Start: point.Start, End: s.rest.End}, kv.Span{Start: s.rest.Start, End: point.Start}
}

// claim locks a step and adds it to the read set. It returns whether what the source found there is
// current, or must be looked for again, and whether the caller is to see a key.
func (s *scan) claim(step kv.Span, found bool) (current, shown bool, err error) {
	if !s.trusted.Covers(step) {
		return false, false, nil
	}
	if access := s.t.scheduler.Escalated(step, s.access); access.Mode != Plain {
		if err := s.t.lockToRead(s.ctx, step, access); err != nil {
			return false, false, err
		}
	}
	if s.access.Mode == Update {
		s.t.claimRead(step, s.access, true)
	}
	current, err = s.record(step, step)
	return current, found, err
}

// record adds part of a step to the read set. It returns false if the step may be out of date.
func (s *scan) record(step, span kv.Span) (current bool, err error) {
	t := s.t
	for s.trusted.Covers(step) {
		if t.reads.add(span) {
			t.noteShownSpan(&s.writes, span, s.access, s.mayShowInvisible())
			t.noteLaggingSpan(span, s.access.Unused)
			if t.asked.set {
				t.noteAsked(&s.writes, span, s.access)
			}
			return true, nil
		}
		if err := t.advance(); err != nil {
			return false, err
		}
	}
	return false, nil
}

// mayShowInvisible stays true once it is, so that the scan's later steps make one span in the record of shown reads.
func (s *scan) mayShowInvisible() bool {
	s.tainted = s.tainted || len(s.invisible.Changed) > 0
	return s.tainted
}

// recover returns err, unless opening the source again will cure it.
func (s *scan) recover(err error) error {
	if !s.t.replaceExpired(err, s.snap) {
		return err
	}
	s.closeSource()
	return nil
}

func (s *scan) openSource() error {
	t := s.t
	if s.attempt != t.restarts {
		return ErrEnded
	}
	if err := t.start(s.ctx); err != nil {
		return err
	}
	if err := t.awaitGate(s.ctx, s.rest); err != nil {
		return err
	}
	if err := t.meetClaims(s.ctx, s.rest.Overlaps, s.access); err != nil {
		return err
	}
	if err := t.settleToScan(s.ctx, s.rest, s.access); err != nil {
		return err
	}
	if err := t.fixIncrementsIn(s.rest); err != nil {
		return err
	}
	t.noteUnwatched(s.rest.Start)
	if t.opts.ReadOnly {
		t.keepRead(s.rest.Start, func() kv.Span { return s.rest })
	}
	snap, w := t.snap, t.watch(s.ctx).forKeys()
	s.snap, s.watch, s.trusted = snap, w, s.rest
	s.invisible.After, s.invisible.UpTo = t.m.source.Visible(), t.mayMeet
	if s.writes.empty() {
		s.source = snap.ScanWitnessed(w.observed, s.rest, s.dir, &s.invisible)
	} else {
		older := func(span kv.Span, dir kv.Direction) kv.Iterator {
			return snap.ScanWitnessed(w.observed, span, dir, &s.invisible)
		}
		s.source = kv.Overlay(s.writes.scan(s.rest, s.dir), s.writes.clears, older, s.rest, s.dir)
	}
	t.scans = append(t.scans, s)
	return nil
}

func (s *scan) closeSource() {
	if s.source == nil {
		return
	}
	s.source.Close()
	s.watch.close()
	s.t.scans = slices.DeleteFunc(s.t.scans, func(other *scan) bool { return other == s })
	s.t.retire(s.snap)
	s.source, s.snap, s.watch, s.batch, s.pulls = nil, nil, nil, s.batch[:0], 0
}

func (s *scan) fail(err error) {
	if !s.done {
		s.err = err
	}
	s.Close()
}

func (s *scan) Key() []byte     { return s.key }
func (s *scan) Value() kv.Value { return s.value }
func (s *scan) Err() error      { return s.err }

func (s *scan) Close() {
	s.done = true
	s.closeSource()
}
