package sortkey

import (
	"cmp"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/value"
)

var collationsByID = sync.OnceValue(func() map[uint16]*value.Collation {
	byID := map[uint16]*value.Collation{value.Binary.ID: value.Binary}
	all := sql.NewCollationsIterator()
	for known, ok := all.Next(); ok; known, ok = all.Next() {
		t, err := types.CreateString(sqltypes.VarChar, 1, known.ID)
		if err != nil || known.ID == sql.Collation_binary || known.ID == sql.Collation_Unspecified {
			continue
		}
		codec, _ := For(t)
		byID[uint16(known.ID)] = &value.Collation{
			ID: uint16(known.ID), Name: known.Name, Weights: codec.Weights(),
			Charset: known.CharacterSet.Name(), MaxCharBytes: int(known.CharacterSet.MaxLength()),
		}
	}
	return byID
})

// CollationWithID returns the one Collation that has an ID, or nil if no string can have that collation.
func CollationWithID(id uint16) *value.Collation { return collationsByID()[id] }

// Weights returns those by which the Codec of a text makes its keys. An index that is
// Unpadded or ByCharacter needs them in place of those of its column's collation.
func (c Codec) Weights() value.Weights { return &textWeights{c} }

type textWeights struct{ codec Codec }

func (w *textWeights) Compare(a, b string) int { return w.codec.compare(a, b) }

func (w *textWeights) AppendKey(dst []byte, s string, prefix int) []byte {
	return w.codec.appendString(dst, s, prefix)
}

// compare orders two texts as their keys would.
func (c Codec) compare(a, b string) (order int) {
	if a == b {
		return 0
	} else if c.whole != nil && !c.outdated {
		return c.whole.Compare(a, b)
	}
	space := uint32(c.weigh(' '))
	for order == 0 && (a != "" || b != "") {
		if !c.pads && (a == "" || b == "") {
			return cmp.Compare(len(a), len(b))
		}
		x, y := space, space
		if a != "" {
			x, a = c.next(a)
		}
		if b != "" {
			y, b = c.next(b)
		}
		order = cmp.Compare(x, y)
	}
	return order
}
