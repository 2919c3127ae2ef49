package plan

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
)

// ColumnSet is a set of columns: a bitmap, of which only the words that are not zero are kept, in order.
// Views can give a statement 500,000 columns and as many sets, so whole bitmaps would take quadratic memory.
type ColumnSet []columnWord

type columnWord struct {
	index expr.ColumnID // it has the columns from 64 times this
	bits  uint64
}

// SetOf returns a set of the given columns.
func SetOf(ids ...expr.ColumnID) (s ColumnSet) {
	for _, id := range ids {
		s.Add(id)
	}
	return s
}

// find returns where a word is, or would be.
func (s ColumnSet) find(index expr.ColumnID) (at int, found bool) {
	if len(s) == 1 && s[0].index == index { // as in any statement with few columns
		return 0, true
	}
	return slices.BinarySearchFunc(s, index, func(w columnWord, index expr.ColumnID) int { return cmp.Compare(w.index, index) })
}

func (s ColumnSet) word(index expr.ColumnID) uint64 {
	if at, found := s.find(index); found {
		return s[at].bits
	}
	return 0
}

// Add puts a column in the set. A copy of a set shares its memory, so use Union for one that may be added to.
func (s *ColumnSet) Add(id expr.ColumnID) {
	at, found := s.find(id / 64)
	if !found {
		*s = slices.Insert(slices.Clip(*s), at, columnWord{index: id / 64})
	}
	(*s)[at].bits |= 1 << (id % 64)
}

// Has reports whether a column is in the set.
func (s ColumnSet) Has(id expr.ColumnID) bool { return s.word(id/64)&(1<<(id%64)) != 0 }

// Union returns the columns that are in either set.
func (s ColumnSet) Union(other ColumnSet) ColumnSet {
	union := make(ColumnSet, 0, max(len(s), len(other)))
	for len(s) > 0 && len(other) > 0 {
		switch a, b := s[0], other[0]; {
		case a.index < b.index:
			union, s = append(union, a), s[1:]
		case b.index < a.index:
			union, other = append(union, b), other[1:]
		default:
			union, s, other = append(union, columnWord{a.index, a.bits | b.bits}), s[1:], other[1:]
		}
	}
	return append(append(union, s...), other...)
}

// Minus returns the columns of s that are not in other.
func (s ColumnSet) Minus(other ColumnSet) (rest ColumnSet) {
	for _, w := range s {
		w.bits &^= other.word(w.index)
		if w.bits != 0 {
			rest = append(rest, w)
		}
	}
	return rest
}

// Meets reports whether the sets have a column in common.
func (s ColumnSet) Meets(other ColumnSet) bool {
	if len(other) < len(s) {
		s, other = other, s
	}
	return slices.ContainsFunc(s, func(w columnWord) bool { return w.bits&other.word(w.index) != 0 })
}

// Within reports whether every column of s is in other.
func (s ColumnSet) Within(other ColumnSet) bool {
	return !slices.ContainsFunc(s, func(w columnWord) bool { return w.bits&^other.word(w.index) != 0 })
}

// Empty reports whether the set has no column.
func (s ColumnSet) Empty() bool { return len(s) == 0 }

// IDs lists the columns in ascending order.
func (s ColumnSet) IDs() (ids []expr.ColumnID) {
	for _, w := range s {
		for ; w.bits != 0; w.bits &= w.bits - 1 {
			ids = append(ids, w.index*64+expr.ColumnID(bits.TrailingZeros64(w.bits)))
		}
	}
	return ids
}
