package btree

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/page"
)

// checkBlock verifies that what is about to be stored decodes to the draft.
func (d draft) checkBlock(block []byte) error {
	read, err := page.Decode(block)
	if err != nil {
		return err
	}
	same := func(a, b kv.Write) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }
	if !slices.EqualFunc(read.Entries(), d.entries, same) || !bytes.Equal(read.Trailer(), d.trailer) {
		return errors.New("a page does not decode to what was encoded")
	}
	return nil
}

// checkSeparators verifies that new pages' entries in the level above route every key to its page.
func checkSeparators(parent []kv.Write, drafts []draft) error {
	for i := 1; i < len(parent); i++ {
		if bytes.Compare(parent[i-1].Key, parent[i].Key) >= 0 {
			return fmt.Errorf("separator %q follows %q", parent[i].Key, parent[i-1].Key)
		}
	}
	for _, d := range drafts {
		bounds := kv.Span{Start: parent[d.parent].Key}
		if d.parent+1 < len(parent) {
			bounds.End = parent[d.parent+1].Key
		}
		if first, last := d.entries[0].Key, d.entries[len(d.entries)-1].Key; !bounds.Contains(first) || !bounds.Contains(last) {
			return fmt.Errorf("a page of keys %q to %q is put between %q and %q", first, last, bounds.Start, bounds.End)
		}
	}
	return nil
}
