package exec

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/value"
)

// rowList is rows of one width in memory, numbered from 0. It grows by chunks, so no row is ever moved, and it holds no page of the tree.
type rowList struct {
	width, count int
	chunks       [][]value.Value
	arena        value.Arena
}

const chunkRows = 256

// add appends a copy of a row.
func (l *rowList) add(row []value.Value) {
	chunk := l.next()
	*chunk = l.arena.AppendUnpinned(*chunk, row...)
}

// adopt is add for a row that borrows from no page.
func (l *rowList) adopt(row ...value.Value) {
	chunk := l.next()
	*chunk = append(*chunk, row...)
}

// next counts a row, and returns the chunk that it is to be appended to.
func (l *rowList) next() *[]value.Value {
	if l.count == 0 {
		l.chunks = append(l.chunks, nil) // most lists are short
	} else if l.count%chunkRows == 0 {
		l.chunks = append(l.chunks, make([]value.Value, 0, chunkRows*l.width))
	}
	l.count++
	return &l.chunks[len(l.chunks)-1]
}

func (l *rowList) at(n int) []value.Value {
	return slices.Clip(l.chunks[n/chunkRows][n%chunkRows*l.width:][:l.width])
}

// appendDoubling is append for a slice that may grow long. Growing by a quarter, as append does, would copy each element four times.
func appendDoubling[E any](s []E, e E) []E {
	if len(s) == cap(s) {
		s = slices.Grow(s, len(s))
	}
	return append(s, e)
}
