package value

import (
	"slices"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/base/invariants"
)

var (
	bigint    = Type{Kind: KindInt, Bits: 64}
	varbinary = Type{Kind: KindVarBinary, Length: 100, Collation: Binary}
)

func TestASelectionNarrowsAndIsRestored(t *testing.T) {
	b := NewBatch([]Type{bigint, varbinary}, 5)
	for n := int64(0); !b.Full(); n++ {
		b.AppendRow(Int(10*n), Text(strings.Repeat("x", int(n))))
	}
	all := slices.Clone(b.Selection())
	b.Filter(func(row int) bool { return b.At(0, row).Int() != 20 })
	b.Select(b.Selection()[1:3])
	if got := b.Selection(); !slices.Equal(got, []int{1, 3}) || b.Len() != 2 || !b.Full() {
		t.Errorf("rows %v are selected", got)
	}
	if row := b.Row(nil, 3); len(row) != 2 || row[0].Int() != 30 || row[1].Text() != "xxx" {
		t.Errorf("row 3 is %v", row)
	}
	b.Select(all)
	if b.Len() != 5 || b.Column(0)[2].Int() != 20 {
		t.Errorf("rows %v are selected again", b.Selection())
	}
	mustPanic(t, "adding to a full batch", func() { b.AddRow() })
	mustPanic(t, "reading into the next column", func() { b.At(0, 5) })
}

func TestANewRowIsNullWhateverTheBatchHeld(t *testing.T) {
	var b Batch
	for _, shape := range []struct{ columns, capacity, rows int }{{3, 4, 2}, {2, 6, 6}, {12, 1, 1}, {1, 3, 1}, {0, 2, 2}, {4, 3, 3}, {5, 5, 5}} {
		b.Init(slices.Repeat([]Type{bigint}, shape.columns), shape.capacity)
		for range shape.rows {
			row := b.AddRow()
			for column := range shape.columns {
				if !b.At(column, row).IsNull() {
					t.Fatalf("%+v: column %d of row %d is left over", shape, column, row)
				}
				b.Set(column, row, Int(1))
			}
		}
	}
}

func TestABatchIsUsedAgainWithoutAllocating(t *testing.T) {
	var b Batch
	types := []Type{bigint, varbinary}
	fill := func() {
		for _, capacity := range []int{1, BatchRows} {
			b.Init(types, capacity)
			for !b.Full() {
				b.AppendRow(Int(1<<40), b.Arena.Keep(Text("a computed string")))
			}
			b.Filter(func(row int) bool { return row%2 == 0 })
		}
	}
	fill()
	if allocations := testing.AllocsPerRun(10, fill); allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func TestKeptValuesOutliveTheirSource(t *testing.T) {
	var arena Arena
	var kept, clones []Value
	sizes := []int{0, 1, minChunkBytes, 7, maxChunkBytes + 1, maxChunkBytes, 3}
	for i, size := range sizes {
		packet := slices.Repeat([]byte{byte('a' + i)}, size)
		kept = append(kept, arena.Keep(Bytes(packet)))
		clones = append(clones, kept[i].Clone())
		clear(packet)
	}
	check := func(values []Value) {
		for i, v := range values {
			if v.Text() != strings.Repeat(string(rune('a'+i)), sizes[i]) {
				t.Errorf("the value of %d bytes has changed", sizes[i])
			}
		}
	}
	check(kept)
	if got := arena.UsedBytes(); got != 2*maxChunkBytes+minChunkBytes+12 {
		t.Errorf("%d bytes are used", got)
	}
	arena.Reset()
	check(clones)
	if invariants.Enabled && kept[len(kept)-1].Text() == "ggg" {
		t.Error("a value that is used after its arena's reset looks sound")
	}
}

func TestAppendingPastAReservationSparesTheNextValue(t *testing.T) {
	var arena Arena
	room := arena.Reserve(2)
	next := arena.Keep(Text("next"))
	if long := Bytes(append(room, "too long"...)); long.Text() != "too long" || next.Text() != "next" {
		t.Errorf("got %q and %q", long.Text(), next.Text())
	}
}
