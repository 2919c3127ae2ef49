package write

import (
	"cmp"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// These bound the rows whose pages are prefetched together.
const (
	batchRows  = 2048
	batchBytes = 4 << 20
)

// pending is a row that has been prepared, and not yet applied.
type pending struct {
	target int
	number int // of the input's row, from 1
	old    plan.StoredRow
	row    value.Row
	queued bool // so other rows may have changed it since it was read

	missing  []int         // the columns of a new row that need a value, and have none
	carried  []value.Value // the input's columns that an upsert reads
	warnings []*sql.Warning
}

type queue struct {
	waiting    []pending
	arena      value.Arena // of their strings
	queueBytes int64
	seenBytes  int64
	cold       bool // a row has waited for the store since pages were last prefetched
}

// push applies a row at once, unless there is a reason to wait.
func (r *run) push(p pending) (err error) {
	if p.warnings, err = r.takeJudged(); err != nil {
		return err
	}
	if !r.readsFirst && !r.cold {
		stalls := r.edits[0].rows.Stalls()
		err := r.apply(&p)
		r.cold = r.readsAhead && r.edits[0].rows.Stalls() > stalls
		return err
	}
	p.queued, p.warnings = true, r.toQueue(p.warnings)
	if p.old.Values == nil { // or else it borrows from the stored row, which it holds anyway
		p.row, p.carried = r.arena.AppendUnpinned(p.row[:0], p.row...), r.arena.AppendUnpinned(p.carried[:0], p.carried...)
	}
	bytes := p.bytes(r.memory)
	if err := r.memory.Hold(bytes); err != nil {
		return err
	}
	r.waiting, r.queueBytes = append(r.waiting, p), r.queueBytes+bytes
	if r.readsFirst || len(r.waiting) < batchRows && r.queueBytes < batchBytes {
		return r.ctx.Err()
	}
	return r.drain()
}

// finishQueue is given the error that ended the first stage. If that is the fault of one row,
// the rows that were merely read ahead of it are applied first, as an error of theirs comes first.
func (r *run) finishQueue(cause error) error {
	later, bad := r.takeJudged()
	cause = cmp.Or(cause, bad)
	if cause == nil || isOfRow(cause) && !r.readsFirst {
		if err := r.drain(); err != nil {
			return err
		}
	}
	r.keepWarnings(later)
	return cause
}

// isOfRow tells an error in a row's values from one of the store, a lock or the transaction.
func isOfRow(err error) bool {
	_, coded := errors.AsType[*mysql.SQLError](err)
	return coded && !sqlerr.EndsTransaction(err)
}

// drain applies the queued rows. As in MySQL, a join's tables are changed one after another.
func (r *run) drain() error {
	waiting := r.waiting
	if len(waiting) == 0 {
		return nil
	}
	r.waiting = nil
	if len(r.edits) > 1 {
		slices.SortStableFunc(waiting, func(a, b pending) int { return a.target - b.target })
	}
	rows, prefetched := r.edits[0].rows, 0
	for i := range waiting {
		if r.cold && i >= prefetched {
			n, err := r.prefetch(waiting[i:])
			if err != nil {
				return err
			}
			prefetched, r.cold = i+n, false
		}
		stalls := rows.Stalls()
		if err := r.apply(&waiting[i]); err != nil {
			return err
		}
		waiting[i], r.cold = pending{}, r.cold || rows.Stalls() > stalls
	}
	r.memory.Release(r.queueBytes)
	r.queueBytes = 0
	return nil
}

// prefetch loads the pages for the first of some rows, and returns for how many.
func (r *run) prefetch(waiting []pending) (int, error) {
	var changes []plan.Change
	for _, p := range waiting[:min(len(waiting), batchRows)] {
		if p.target != waiting[0].target {
			break
		}
		changes = append(changes, plan.Change{Old: p.old.Values, New: p.row})
	}
	return len(changes), r.edits[waiting[0].target].rows.Prefetch(changes)
}

func (r *run) releaseMemory() {
	if held := r.queueBytes + r.seenBytes; held > 0 {
		r.memory.Release(held)
	}
}

func (p *pending) bytes(m Memory) int64 {
	const pendingBytes, warningBytes = 256, 128
	return int64(pendingBytes+len(p.old.Key)+len(p.old.Stored)+warningBytes*len(p.warnings)) +
		m.RowBytes(p.old.Values) + m.RowBytes(p.row) + m.RowBytes(p.carried)
}
