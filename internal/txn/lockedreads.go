package txn

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/engine/kv"
)

// With Options.LockedReads, a reply does not wait for the commits that it shows in keys which the transaction has
// locked for writing. Its other reads must still be durable, so this file tells the two apart.
//
// A locked read stays in the record of shown reads until it is durable. The client may have copied it into any
// write, so a plain query that meets one of the transaction's own writes waits for the locked reads too. A
// pipelined transaction is spared that, since it would have to wait for its leaders: there, whatever
// it has locked or written is provisional, however it is read.

// noteShownKey records a read of one key, over the given writes.
func (t *Txn) noteShownKey(writes *writeSet, key []byte, access Access) {
	locked := t.opts.LockedReads && access.Mode == Update
	if t.opts.LockedReads && !locked {
		_, own := writes.get(key)
		latest, _ := t.writes.find(key)
		if t.Pipelined() {
			locked = own || t.assumptionOf(key) != nil || access.Mode == Plain && t.scheduler.AskedToLock(key)
		} else if own && shows(latest.kept, access.Unused) {
			t.noteOwnWriteShown()
		}
	}
	t.show(key, shownRead{unused: access.Unused, locked: locked})
}

// noteShownSpan records a part of a scan. The writes must be frozen. A SkipLocked scan shows gaps that it has not locked for writing.
func (t *Txn) noteShownSpan(writes *writeSet, span kv.Span, access Access, undurable bool) {
	locked := t.opts.LockedReads && access.Mode == Update && access.Wait != SkipLocked
	if t.opts.LockedReads && !locked && !t.Pipelined() && writes.overlaps(span) {
		t.noteOwnWriteShown()
	}
	if undurable || t.Pipelined() {
		t.shown.add(shownRead{span: span, unused: access.Unused, locked: locked})
	}
}

// noteOwnWriteShown ignores a statement that writes, or a foreign key to a row that was just inserted would cost a wait.
func (t *Txn) noteOwnWriteShown() { t.shown.ownWrite = t.shown.ownWrite || t.scheduler.OnlyReads() }

func (s *writeSet) overlaps(span kv.Span) bool {
	return !s.empty() && (slices.ContainsFunc(s.clears, span.Overlaps) || s.scan(span, kv.Ascending).Next())
}

// ConfirmUnlocked is ConfirmShown for a transaction with Options.LockedReads. If wholeValues is true, the reply may rest on
// any part of what has been read, as a warning may. It reports whether the reply may show what is not durable.
func (t *Txn) ConfirmUnlocked(ctx context.Context, wholeValues bool) (provisional bool, _ error) {
	if t.shown.all || wholeValues {
		return t.Follows(), t.confirmReadSet(ctx)
	}
	err := t.confirmShown(ctx, !t.shown.ownWrite)
	return len(t.shown.reads) > 0 || t.Follows(), err
}
