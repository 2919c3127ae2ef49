package ledger

import (
	"context"
	"maps"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
)

// packChange is what one checkpoint did to one pack.
type packChange struct {
	pack.Info  // only the ID, unless the checkpoint wrote the pack
	freedBytes int64
}

// packChanges returns the changes in order of ID.
func packChanges(written []pack.Info, freed []pack.Pointer) []packChange {
	changes := make(map[base.ObjectID]packChange)
	for _, info := range written {
		changes[info.ID] = packChange{Info: info}
	}
	for _, ptr := range freed {
		c := changes[ptr.Pack]
		c.ID, c.freedBytes = ptr.Pack, c.freedBytes+int64(ptr.Length)
		changes[ptr.Pack] = c
	}
	return slices.SortedFunc(maps.Values(changes), func(a, b packChange) int { return a.ID.Compare(b.ID) })
}

// writeCarry puts changes in a page, and that in a pack of its own. The next
// checkpoint frees the page, so that pack's whole life is known without an account.
func writeCarry(w *pack.Writer, changes []packChange, root *Root) error {
	if len(changes) == 0 {
		return nil
	}
	entries := make([]kv.Write, len(changes))
	for i, c := range changes {
		entries[i] = carryTable.encode(c)
	}
	p, block := page.Encode(page.Leaf, 0, entries, nil)
	ptrs, err := w.Append([]pack.NewPage{{Page: p, Block: block, Heat: pack.Hot}})
	if err != nil {
		return err
	}
	root.Carry, root.CarryPackBytes = ptrs[0], w.Flush()[0].Bytes
	return nil
}

// PacksWithCarry is Packs, brought up to date. Those with no live bytes died in
// this checkpoint, and are not yet on the dead list.
func (l Ledger) PacksWithCarry(ctx context.Context, visit func(Pack) error) error {
	carried, err := l.carriedPacks(ctx, visit)
	if err != nil {
		return err
	}
	return l.Packs(ctx, func(p Pack) error {
		if carried[p.ID] {
			return nil
		}
		return visit(p)
	})
}

// carriedPacks visits the packs that the carry knows better than their rows do, and returns their IDs.
func (l Ledger) carriedPacks(ctx context.Context, visit func(Pack) error) (map[base.ObjectID]bool, error) {
	root := l.of.Ledger
	changes, err := l.readCarry(ctx)
	if err != nil {
		return nil, err
	}
	packs, err := l.packsAfter(ctx, changes, l.of.Number)
	if err != nil {
		return nil, err
	}
	carried := make(map[base.ObjectID]bool)
	for _, p := range append(packs, Pack{root.Carry.Pack, l.of.Number, root.CarryPackBytes, int64(root.Carry.Length)}) {
		carried[p.ID] = true
		if p.Bytes > 0 {
			if err := visit(p); err != nil {
				return nil, err
			}
		}
	}
	return carried, nil
}

func (l Ledger) readCarry(ctx context.Context) ([]packChange, error) {
	ptr := l.of.Ledger.Carry
	if ptr.IsZero() {
		return nil, nil
	}
	p, err := l.pages.Read(ctx, ptr)
	if err != nil {
		return nil, err
	}
	changes := make([]packChange, p.Len())
	for i := range changes {
		e := p.Entry(i)
		if err = e.Check(); err == nil {
			changes[i], err = carryTable.decode(e.Key, e.Value)
		}
		if err != nil {
			return nil, l.pages.Corrupted(ptr, err)
		}
	}
	return changes, nil
}
