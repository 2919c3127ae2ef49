package txn

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// A statement that only copies a value into a new row, as INSERT ... SELECT may, tells its client nothing of that value.
// So the wait for the commits that changed it is put off until something reads the copy. Usually nothing does.

// A Place is where a copy is kept, such as a table. The caller numbers them.
type Place uint64

// copyOf says that a place holds what a commit wrote.
type copyOf struct {
	seq base.Seq
	in  Place
}

// GetToCopy is Get for a caller that does nothing with some parts but copy them to a place, in a way that cannot
// fail for one value and succeed for another. Whatever then reads from that place must call UseCopies.
func (t *Txn) GetToCopy(ctx context.Context, key []byte, access Access, parts Parts, to Place) (kv.Value, error) {
	if !t.ShowsParts() || len(t.shown.copies) == maxShownReads {
		return t.Get(ctx, key, access)
	}
	t.noteLaggingKey(key, access.Unused)
	if err := t.meetClaims(ctx, func(claimed kv.Span) bool { return claimed.Contains(key) }, access); err != nil {
		return nil, err
	}
	access.Unused |= parts
	value, err := t.Get(ctx, key, access)
	copied := shownRead{span: t.spanOf(key), unused: AllParts &^ parts}
	if last := t.m.recent.lastChange(copied, t.m.db.Visible(), t.seen); last != 0 {
		t.shown.copies = append(t.shown.copies, copyOf{last, to})
	}
	return value, err
}

// UseCopies says that the reply may depend on all that has been copied to a place.
func (t *Txn) UseCopies(in Place) {
	for _, c := range t.shown.copies {
		if c.in == in {
			t.shown.usedCopy = max(t.shown.usedCopy, c.seq)
		}
	}
}
