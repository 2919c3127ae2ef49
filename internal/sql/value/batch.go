package value

import (
	"slices"

	"github.com/varvedb/varve/internal/base/invariants"
)

// BatchRows is the capacity for a scan. It is no power of two, or a row's values would all compete for one set of the cache.
const BatchRows = 250

// Batch holds up to a fixed number of rows, column by column. The selection lists the rows that are still
// wanted, so a filter moves no value. An operator's loop is the same for one row as for many:
//
//	price, total := b.Column(2), b.Column(5)
//	for _, row := range b.Selection() {
//		total[row] = ...price[row]...
//	}
//
// All the columns share one slice. So with a capacity of 1, which suits a point read or the
// parameters of a statement, a batch is laid out just as a row would be, and is as cheap.
//
// The operator that fills a batch owns it, and resets it before it fills it again. Those that it hands the batch to
// may narrow the selection, and set the columns that the plan gave them. A Batch is for one goroutine at a time.
// Once it has grown, neither Init nor Reset allocates.
type Batch struct {
	// Arena is for the bytes of values that are computed for this batch.
	Arena Arena

	types     []Type
	values    []Value // at column*capacity + row. Invariant: all but those of the rows that were added are NULL.
	capacity  int
	rows      int
	selection []int // Invariant: each is below rows, and none is there twice.
}

// NewBatch returns an empty batch. It keeps types, which nobody may modify afterwards.
func NewBatch(types []Type, capacity int) *Batch {
	b := new(Batch)
	b.Init(types, capacity)
	return b
}

// Init is NewBatch for a batch that exists, whose memory it uses again. The zero Batch needs it.
func (b *Batch) Init(types []Type, capacity int) {
	b.Reset()
	b.types, b.capacity = types, capacity
	b.values = slices.Grow(b.values[:0], len(types)*capacity)[:len(types)*capacity]
	b.selection = slices.Grow(b.selection, capacity)
}

// Reset removes all the rows, and ends the life of the values that came from the batch.
func (b *Batch) Reset() {
	if b.rows == b.capacity {
		clear(b.values)
	} else if b.rows > 0 {
		for column := range b.types {
			clear(b.Column(column))
		}
	}
	b.rows, b.selection = 0, b.selection[:0]
	b.Arena.Reset()
}

// Types returns the types of the columns. The caller must not modify them.
func (b *Batch) Types() []Type { return b.types }

// Len returns the number of rows that are selected.
func (b *Batch) Len() int { return len(b.selection) }

// Full reports whether there is no room for another row. Rows that are no longer selected still take room.
func (b *Batch) Full() bool { return b.rows == b.capacity }

// AddRow adds a row of NULLs to a batch that is not Full, selects it, and returns its index.
func (b *Batch) AddRow() (row int) {
	if b.Full() {
		panic("value: the batch is full")
	}
	b.selection = append(b.selection, b.rows)
	b.rows++
	return b.rows - 1
}

// AppendRow is AddRow with a value for each column. Their bytes must last until the batch is reset.
func (b *Batch) AppendRow(values ...Value) {
	row := b.AddRow()
	for column := range b.types {
		b.Set(column, row, values[column])
	}
}

// Column returns a column's values by row, whether selected or not, to read or to write.
func (b *Batch) Column(column int) []Value {
	start := column * b.capacity
	return b.values[start : start+b.rows : start+b.rows]
}

// At returns one value.
func (b *Batch) At(column, row int) Value { return b.values[b.index(column, row)] }

// Set changes one value. Its bytes must last until the batch is reset.
func (b *Batch) Set(column, row int, v Value) {
	if invariants.Enabled {
		invariants.Must("value", b.types[column].checkForm(v))
	}
	b.values[b.index(column, row)] = v
}

func (b *Batch) index(column, row int) int {
	if uint(row) >= uint(b.rows) {
		panic("value: the batch has no such row")
	}
	return column*b.capacity + row
}

// Row appends the values of one row to dst.
func (b *Batch) Row(dst []Value, row int) []Value {
	for column := range b.types {
		dst = append(dst, b.At(column, row))
	}
	return dst
}

// Selection returns the indexes of the rows that are selected, in the order in which they are to be seen.
// It is the batch's own slice, so a filter or a sort may rearrange it in place, and then call Select.
func (b *Batch) Selection() []int { return b.selection }

// Select makes a copy of rows the selection. They may be a part of Selection, as for a LIMIT, or an earlier selection that was saved.
func (b *Batch) Select(rows []int) { b.selection = append(b.selection[:0], rows...) }

// Filter narrows the selection to the rows for which keep is true.
func (b *Batch) Filter(keep func(row int) bool) {
	kept := b.selection[:0]
	for _, row := range b.selection {
		if keep(row) {
			kept = append(kept, row)
		}
	}
	b.selection = kept
}
