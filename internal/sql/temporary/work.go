package temporary

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/txn"
)

// maxBytes bounds the memory of a session's tables, since they go to another node in one message.
const maxBytes = 1 << 30

var errFull = sqlerr.Code{Number: 1114, State: "HY000"}.New("The table is full: a session's temporary tables may take %d MiB of memory", maxBytes>>20)

// Work is what one transaction has done with temporary tables. It is nil until that uses one.
type Work struct {
	afford func(context.Context, int64) error
	uses   []use
	bytes  int64 // of all the session's tables as they are committed, when one was last opened
}

type use struct {
	from   *storage.Temporary
	tx     *txn.Txn
	origin txn.Savepoint
	bytes  int64 // that tx had at first
}

// NewWork takes the function that waits for the memory which HeldBytes counts.
func NewWork(afford func(context.Context, int64) error) *Work { return &Work{afford: afford} }

var errCannotReopen = sqlerr.Code{Number: 1137, State: "HY000"}

// On returns the transaction on the Database of one of the tables.
func (w *Work) On(tables *Tables, d *storage.Database) (*txn.Txn, error) {
	if i := slices.IndexFunc(w.uses, func(u use) bool { return u.from.Database() == d }); i >= 0 {
		return w.uses[i].tx, nil
	}
	t := tables.find(func(n named) bool { return n.Database() == d })
	if t == nil {
		return nil, errCannotReopen.New("Can't reopen table: a function has dropped it")
	} else if tables.find(func(n named) bool { return n.Temporary == t && n.inDoubt }) != nil {
		return nil, errCannotReopen.New("Can't reopen table '%s': a commit whose outcome is unknown may have changed it; drop it, and make it again", t.Stored().Name)
	}
	tx := t.Begin(w.grow)
	w.uses, w.bytes = append(w.uses, use{t, tx, tx.Savepoint(), tx.WrittenBytes()}), tables.Bytes()
	return tx, nil
}

func (w *Work) grow(ctx context.Context, _ int64) error {
	bytes := w.bytes
	for i := range w.uses {
		bytes += w.uses[i].tx.WrittenBytes() - w.uses[i].bytes
	}
	if bytes > maxBytes {
		return errFull
	}
	return w.afford(ctx, 0)
}

// Keep forgets the tables that have been dropped. A replay makes their rows again.
func (w *Work) Keep(tables *Tables) {
	if w != nil {
		w.uses, w.bytes = slices.DeleteFunc(w.uses, func(u use) bool { return !slices.ContainsFunc(tables.list(), u.isOf) }), tables.Bytes()
	}
}

func (u *use) isOf(n named) bool { return n.Temporary == u.from }

// HeldBytes estimates the memory that the transaction takes, beyond that of the tables as they were.
func (w *Work) HeldBytes() (bytes int64) {
	for i := 0; w != nil && i < len(w.uses); i++ {
		u := &w.uses[i]
		bytes += max(0, u.tx.WrittenBytes()-u.bytes+u.tx.PinnedBytes(u.origin))
	}
	return bytes
}

// Wrote reports whether Commit may change anything.
func (w *Work) Wrote() bool {
	return w != nil && slices.ContainsFunc(w.uses, func(u use) bool { return u.tx.Wrote() })
}

// Commit returns the tables as the transaction leaves them.
func (w *Work) Commit(tables *Tables) *Tables {
	all := slices.Clone(tables.list())
	for _, u := range w.uses {
		if i := slices.IndexFunc(all, u.isOf); i >= 0 {
			all[i].Temporary = u.from.After(u.tx)
		}
	}
	return of(all)
}

// Savepoint is a Work at one moment. It is nil for one that has done nothing.
type Savepoint struct {
	tx      *txn.Txn
	at      txn.Savepoint
	another *Savepoint
}

// Savepoint returns the present one.
func (w *Work) Savepoint() (p *Savepoint) {
	for i := 0; w != nil && i < len(w.uses); i++ {
		p = &Savepoint{w.uses[i].tx, w.uses[i].tx.Savepoint(), p}
	}
	return p
}

// PinnedBytes estimates the memory that p holds and the tables no longer do.
func (p *Savepoint) PinnedBytes() (bytes int64) {
	for ; p != nil; p = p.another {
		bytes += p.tx.PinnedBytes(p.at)
	}
	return bytes
}

// BytesNotIn estimates the memory that p holds and a later savepoint does not.
func (p *Savepoint) BytesNotIn(later *Savepoint) (bytes int64) {
	for ; p != nil; p = p.another {
		if same := later.of(p.tx); same != nil {
			bytes += p.at.BytesNotIn(same.at)
		} else { // the table has been dropped
			bytes += p.tx.WrittenBytes() + p.tx.PinnedBytes(p.at)
		}
	}
	return bytes
}

func (p *Savepoint) of(tx *txn.Txn) *Savepoint {
	for p != nil && p.tx != tx {
		p = p.another
	}
	return p
}

// RollbackTo undoes the changes since a savepoint.
func (w *Work) RollbackTo(p *Savepoint) {
	for i := 0; w != nil && i < len(w.uses); i++ {
		u := &w.uses[i]
		if own := p.of(u.tx); own != nil {
			u.tx.RollbackTo(own.at)
		} else {
			u.tx.RollbackTo(u.origin)
		}
	}
}
