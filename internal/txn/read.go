package txn

import (
	"context"
	"errors"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Get returns the value of key, or nil if it is absent.
func (t *Txn) Get(ctx context.Context, key []byte, access Access) (kv.Value, error) {
	return t.getOver(ctx, &t.writes, key, access)
}

// getOver is Get with the given writes laid over the snapshot.
func (t *Txn) getOver(ctx context.Context, writes *writeSet, key []byte, access Access) (kv.Value, error) {
	if t.private != nil {
		return t.shadow.getUnder(ctx, writes, key)
	}
	t.noteLaggingKey(key, access.Unused)
	if t.opts.ReadOnly {
		return t.fetchVisible(ctx, key, access.Unused)
	}
	if err := t.afford(ctx); err != nil {
		return nil, t.report(err)
	}
	if t.skippedBefore(key, access) {
		t.noteSkipped(key)
		return nil, nil
	}
	if err := t.meetClaims(ctx, func(claimed kv.Span) bool { return claimed.Contains(key) }, access); err != nil {
		return nil, err
	}
	value, err := t.get(ctx, writes, key, access)
	if access.Wait == SkipLocked && errors.Is(err, ErrLocked) {
		absent, err := t.recordIfAbsent(ctx, key)
		if err == nil && !absent {
			t.noteSkipped(key)
		}
		return nil, err
	} else if err != nil {
		return nil, err
	}
	if access.Mode == Update {
		t.claimRead(t.spanOf(key), access, value.Exists())
	}
	t.noteShownKey(writes, key, access)
	if t.asked.set {
		t.noteAsked(writes, kv.Point(key), access)
	}
	t.scheduler.NoteLockedRead(key, value, access)
	return value, nil
}

// recordIfAbsent adds a locked key to the read set if it does not exist, since there is then no row to skip.
func (t *Txn) recordIfAbsent(ctx context.Context, key []byte) (absent bool, _ error) {
	for {
		if value, err := t.fetch(ctx, key); err != nil || value != nil {
			return false, err
		}
		if t.reads.add(kv.Point(key)) {
			t.show(key, shownRead{})
			return true, nil
		}
		if err := t.advance(); err != nil {
			return false, err
		}
	}
}

// excuseOwnInsert returns err, unless it says that a key which only this transaction can see is locked.
// That is another's lock on the gap, taken when this one had lost its own, and no reason to skip the row.
func (t *Txn) excuseOwnInsert(ctx context.Context, writes *writeSet, key []byte, err error) error {
	if !errors.Is(err, ErrLocked) {
		return err
	}
	if own, _ := writes.get(key); own == nil {
		return err
	}
	if committed, fetchErr := t.fetch(ctx, key); committed == nil {
		return fetchErr
	}
	return err
}

func (t *Txn) get(ctx context.Context, writes *writeSet, key []byte, access Access) (kv.Value, error) {
	t.scheduler.NoteShown(key, access)
	if access.Explicit || t.Pipelined() && access.Mode != Plain {
		access.Ignored = 0
	}
	read := t.reads.point(key)
	if read != nil && read.ignored&^access.Ignored != 0 {
		if err := t.fixIncrement(read); err != nil {
			return nil, err
		}
	}
	if value, ok := writes.get(key); ok {
		if read != nil {
			read.ignoredBefore = 0 // only a key's first write can be an increment
		}
		if access.Explicit && access.Mode != Plain {
			return value, t.excuseOwnInsert(ctx, writes, key, t.scheduler.Lock(ctx, kv.Point(key), access))
		}
		return value, nil
	}
	if a := t.assumptionOf(key); a != nil {
		return t.getAssumed(ctx, *a, access)
	}
	if read != nil && read.cached {
		return t.getAgain(ctx, read, access)
	}
	return t.getAnew(ctx, key, access)
}

func (t *Txn) getAgain(ctx context.Context, read *pointRead, access Access) (kv.Value, error) {
	if access := t.scheduler.Escalated(read.span, access); access.Mode != Plain {
		t.scheduler.NoteFound(read.value)
		if err := t.lockToRead(ctx, read.span, access); err != nil {
			return nil, err
		}
	}
	if t.reads.reread(read, access.Ignored) {
		return read.value, nil
	}
	if _, err := t.recordPoint(read.span, access.Ignored); err != nil {
		return nil, err
	}
	value, err := t.fetch(ctx, read.span.Start)
	if err == nil {
		t.cacheRead(read, value)
	}
	return value, err
}

// recordPoint adds a key to the read set. That may move the snapshot.
func (t *Txn) recordPoint(span kv.Span, ignored Parts) (*pointRead, error) {
	for {
		if read, ok := t.reads.addPoint(span, ignored); ok {
			return read, nil
		} else if err := t.advance(); err != nil {
			return nil, err
		}
	}
}

func (t *Txn) getAnew(ctx context.Context, key []byte, access Access) (kv.Value, error) {
	if err := t.start(ctx); err != nil {
		return nil, t.report(err)
	}
	if access.Mode == Plain {
		if e := t.getOfSchema(key); e != nil {
			return e.value, nil
		}
	}
	// Read before locking, so that a cold page is not waited for with the lock held.
	value, err := t.fetch(ctx, key)
	if err != nil {
		return nil, err
	}
	span, fetchedAt, ignored := t.spanOf(key), t.snap.Seq(), access.Ignored
	if access = t.scheduler.Escalated(span, access); access.Mode == Plain {
		err = t.awaitPlainRead(ctx, span, access)
	} else {
		t.scheduler.NoteFound(value)
		err = t.lockToRead(ctx, span, access)
	}
	if err == nil && t.scheduler.HasFollowed() {
		var inherited kv.Value
		inherited, err = t.inherit(span)
		if inherited != nil {
			return inherited, nil
		}
	}
	if err != nil {
		return nil, err
	}
	read, err := t.recordPoint(span, ignored)
	if err != nil {
		return nil, err
	}
	if t.m.recent.lastChange(shownRead{span: span, anyWrite: true}, fetchedAt, t.snap.Seq()) != 0 {
		if value, err = t.fetch(ctx, key); err != nil {
			return nil, err
		}
	}
	t.cacheRead(read, value)
	return value, nil
}

// Peek is Get without a lock and without validation, so nothing that is written may depend
// on its answer alone. As after Get, a reply waits until that answer is durable.
func (t *Txn) Peek(ctx context.Context, key []byte) (kv.Value, error) {
	if t.private != nil {
		return t.shadow.getUnder(ctx, &t.writes, key)
	} else if value, ok := t.writes.get(key); ok {
		return value, t.fixIncrement(t.reads.point(key))
	}
	t.noteLaggingKey(key, 0)
	if t.opts.ReadOnly {
		return t.fetchVisible(ctx, key, 0)
	}
	defer t.show(key, shownRead{})
	return t.fetch(ctx, key)
}

// Prefetch loads the pages that hold keys, in parallel.
func (t *Txn) Prefetch(ctx context.Context, keys [][]byte) error {
	return t.onSnapshot(ctx, func(ctx context.Context) error { return t.snap.Prefetch(ctx, keys) })
}

// Estimate guesses the size of span, leaving out the transaction's own writes.
// A read-only transaction also leaves out commits that are not yet durable.
func (t *Txn) Estimate(ctx context.Context, span kv.Span) (keys, bytes int64, err error) {
	err = t.onState(ctx, t.opts.ReadOnly, func(ctx context.Context, snap *db.Snapshot) (err error) {
		keys, bytes, err = snap.Estimate(ctx, span)
		return err
	})
	return keys, bytes, err
}

// CountVisible counts the keys of a small span, and estimates those of any other. It adds nothing
// to the read set. But an answer may depend on it, since it leaves out commits that are not yet durable.
func (t *Txn) CountVisible(ctx context.Context, span kv.Span, fewKeys, fewBytes int64) (keys int64, err error) {
	err = t.onState(ctx, true, func(ctx context.Context, snap *db.Snapshot) error {
		estimated, bytes, err := snap.Estimate(ctx, span)
		keys = estimated
		if err != nil || keys > fewKeys || bytes > fewBytes {
			return err
		}
		keys = 0
		return previewSpan(ctx, snap, span, kv.Ascending, 4*int(fewKeys), func([]byte, kv.Value) bool {
			keys++
			return true
		})
	})
	return keys, err
}

// onState is onSnapshot, but if asked to it reads the visible state in place of a later snapshot.
func (t *Txn) onState(ctx context.Context, onlyVisible bool, read func(context.Context, *db.Snapshot) error) error {
	return t.onSnapshot(ctx, func(ctx context.Context) error {
		if !onlyVisible || t.snap.Seq() <= t.m.source.Visible() {
			return read(ctx, t.snap)
		}
		snap, err := t.m.Snapshot()
		if err != nil {
			return err
		}
		defer snap.Close()
		return read(ctx, snap)
	})
}

// BeginStatement is Refresh for a client's next statement, which has its own time to wait for leaders.
func (t *Txn) BeginStatement() {
	t.outwaited, t.lag = false, lag{due: t.lag.floor, floor: t.lag.floor}
	t.Refresh()
}

// Refresh moves to the newest state, if all that has been read is still true
// there. Calling it before each statement makes conflicts rarer.
func (t *Txn) Refresh() {
	t.scheduler.ForgetBulkInsert()
	if t.snap != nil && !t.opts.ReadOnly && !t.scheduler.Ousted() {
		_ = t.advance() // the old snapshot is still right, and Confirm will report a closed database
	}
}

func (t *Txn) fetch(ctx context.Context, key []byte) (value kv.Value, err error) {
	if err := t.start(ctx); err != nil {
		return nil, t.report(err)
	}
	if e := t.schemaCacheOf(key).get(key); e != nil {
		return e.value, nil
	}
	if value, ok := t.snap.GetCached(key); ok {
		t.schemaCacheOf(key).put(key, value)
		return value, nil
	}
	err = t.onSnapshot(ctx, func(ctx context.Context) (err error) {
		if value, err = t.snap.Get(ctx, key); err == nil {
			t.schemaCacheOf(key).put(key, value)
		}
		return err
	})
	return value, err
}

func (t *Txn) onSnapshot(ctx context.Context, read func(context.Context) error) error {
	if t.private != nil { // which has none to prefetch from, or to estimate
		return nil
	}
	if err := t.start(ctx); err != nil {
		return t.report(err)
	}
	w := t.watch(ctx).forKeys()
	defer w.close()
	err := read(w.observed)
	if err != nil && t.replaceExpired(err, t.snap) {
		err = read(w.observed)
	}
	return t.report(w.explain(err))
}

// start takes the attempt's first snapshot.
func (t *Txn) start(ctx context.Context) error {
	switch {
	case t.snap != nil:
		return nil
	case t.ended:
		return ErrEnded
	case t.m.replica != nil:
		return t.startOnReplica(ctx)
	case t.opts.ReadOnly && !t.opts.Backdating.At.IsZero():
		return t.startBackdated()
	case t.opts.ReadOnly && t.opts.Dated:
		return t.startDated()
	case t.opts.ReadOnly:
		snap, err := t.m.lasting()
		t.mayMeet = t.m.recent.load().last
		if err == nil {
			t.snap = snap // t.seen stays 0, as each read waits for what it shows
		}
		return err
	}
	if err := t.scheduler.AwaitStart(ctx); err != nil {
		return err
	}
	t.m.awaitAppend()
	t.keepToBackdating()
	t.m.recent.join(&t.reads)
	err := t.takeSnapshot()
	if err != nil {
		t.m.recent.leave(&t.reads)
	}
	return err
}

// advance moves to the newest state, unless the read set is stale.
func (t *Txn) advance() error {
	last := t.m.recent.load().last
	if t.snap.Seq() >= last || t.stale() {
		return nil
	}
	if seq, ok := t.snap.Reach(last); ok && seq == last && len(t.scans) == 0 {
		if t.reads.move(&t.m.recent, seq) {
			t.snap.MoveTo(seq)
			t.seen = seq
		}
		return nil
	}
	return t.takeSnapshot()
}

func (t *Txn) takeSnapshot() error {
	snap, err := t.m.latest()
	if err != nil {
		return err
	}
	if !t.reads.move(&t.m.recent, snap.Seq()) {
		snap.Close()
		return nil
	}
	old := t.snap
	t.snap, t.seen = snap, snap.Seq()
	if old != nil {
		for _, s := range t.scans {
			s.trusted = t.m.recent.load().unchanged(s.trusted, s.dir, old.Seq(), snap.Seq())
		}
		t.retire(old)
	}
	return nil
}

// replaceExpired reports whether err says that snap has expired, and the transaction can now read again. It moves
// to a newer snapshot if all that it has read is still true there. Otherwise it has its own rebuilt from the store.
func (t *Txn) replaceExpired(err error, snap *db.Snapshot) bool {
	if !errors.Is(err, base.ErrSnapshotExpired) || t.opts.ReadOnly || snap.Lasts() || t.takeSnapshot() != nil {
		return false
	}
	if t.snap == snap {
		snap.MakeLasting()
	}
	return true
}

// retire closes snap unless the transaction or one of its scans still reads from it.
func (t *Txn) retire(snap *db.Snapshot) {
	if snap != t.snap && !slices.ContainsFunc(t.scans, func(s *scan) bool { return s.snap == snap }) {
		snap.Close()
	}
}

// valid reports whether all that has been read is still true.
func (t *Txn) valid() bool { return t.reads.validate(&t.m.recent, t.m.recent.load().last) }

// stale reports whether something that was read is already known to have changed.
func (t *Txn) stale() bool {
	_, stale := t.reads.conflict()
	return stale
}
