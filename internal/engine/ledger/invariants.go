package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/pack"
)

// checkFreed verifies that a checkpoint frees no byte twice, and no page that it still starts
// from. A pack's account is only a sum, so either would have it die while it has live pages.
func checkFreed(next Checkpoint, freed []pack.Pointer) error {
	freed = slices.SortedFunc(slices.Values(freed), func(a, b pack.Pointer) int {
		return cmp.Or(a.Pack.Compare(b.Pack), cmp.Compare(a.Offset, b.Offset))
	})
	for i, ptr := range freed {
		if ptr == next.Data.Page || ptr == next.Ledger.Tree.Page || ptr == next.Ledger.Carry {
			return fmt.Errorf("checkpoint %d frees %v, which is one of its roots", next.Number, ptr)
		}
		if i > 0 && freed[i-1].Pack == ptr.Pack && int64(freed[i-1].Offset)+int64(freed[i-1].Length) > int64(ptr.Offset) {
			return fmt.Errorf("checkpoint %d frees both %v and %v", next.Number, freed[i-1], ptr)
		}
	}
	return nil
}

// checkRows verifies the accounts that a checkpoint writes: each can be read back, an object
// dies after it is born and no later than now, and a blob is dead exactly if nothing refers to it.
func (u *update) checkRows() error {
	dead := map[base.ObjectID]bool{}
	err := eachPut(u, deadTable, func(d Dead) bool {
		dead[d.ID] = true
		return d.Born <= d.Died && d.Died <= u.next.Number
	})
	return cmp.Or(err,
		eachPut(u, blobTable, func(b Blob) bool { return (b.Refs == 0) == (b.Died != 0) && (b.Refs == 0) == dead[b.ID] }),
		eachPut(u, packTable, func(p Pack) bool { return 0 < p.LiveBytes && p.LiveBytes <= p.Bytes && !dead[p.ID] }),
		eachPut(u, archiveTable, func(a base.ArchiveRef) bool { return a.First.Seq <= a.Last.Seq }))
}

// eachPut decodes the rows that u puts in a table, and fails for one that is not sound.
func eachPut[R any](u *update, t table[R], sound func(R) bool) error {
	for key, value := range u.rows {
		if key[0] != t.prefix || value == nil {
			continue
		}
		row, err := t.decode([]byte(key), value)
		if err != nil {
			return err
		}
		if !sound(row) {
			return fmt.Errorf("checkpoint %d would enter %T%+v", u.next.Number, row, row)
		}
	}
	return nil
}
