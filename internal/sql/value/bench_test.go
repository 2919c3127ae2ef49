package value_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
)

// sales is a table of stored rows for the benchmarks. See journal/unboxed-values.md.
type sales struct {
	columns row.Format
	rows    []kv.Value
}

const quantity, price, discount = 3, 4, 5 // ordinals

func newSales() (s sales) {
	for i, spelling := range strings.Fields("bigint bigint int int decimal(12,2) decimal(12,2) datetime char(8) varchar(80)") {
		s.columns = append(s.columns, value.StoredColumn{ID: row.ColumnID(i + 1), Type: typeOf(of(spelling, nil).Type)})
	}
	d := newDice(4)
	for id := range 10_000 {
		s.rows = append(s.rows, must(s.columns.Encode(context.Background(), row.UnboxAll(sql.Row{
			int64(1e6 + id), int64(d.below(1e6)), int32(d.below(2e5)), int32(1 + d.below(50)),
			apd.New(int64(d.below(1e7)), -2), apd.New(int64(d.below(11)), -2), time.Unix(int64(17e8+d.below(1e8)), 0).UTC(),
			pick(d, "open", "shipped", "returned"), strings.Repeat("note ", 2+d.below(10)),
		}), nil, nil)))
	}
	return s
}

// each runs a pass over all the rows, checks its answer, and reports the time for one row.
func (s sales) each(b *testing.B, want string, pass func() any) {
	b.ReportAllocs()
	var got any
	for b.Loop() {
		got = pass()
	}
	if fmt.Sprint(got) != want {
		b.Fatalf("got %v, want %s", got, want)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(s.rows)), "ns/row")
}

// BenchmarkPointRead decodes every column of one row at a time.
func BenchmarkPointRead(b *testing.B) {
	s := newSales()
	r, decoder := make([]value.Value, len(s.columns)), value.NewDecoder(s.columns, ordinalsOf(s.columns))
	s.each(b, "255622", func() any {
		var total int64
		for _, stored := range s.rows {
			decoder.Decode(r, stored, nil)
			total += r[quantity].Int()
		}
		return total
	})
}

// BenchmarkFilter is SELECT * WHERE quantity < 2, which one row in 50 passes.
func BenchmarkFilter(b *testing.B) {
	s := newSales()
	r, decoder := make([]value.Value, len(s.columns)), value.NewDecoder(s.columns, ordinalsOf(s.columns), quantity)
	s.each(b, "183918502", func() any {
		var total int64
		for _, stored := range s.rows {
			fields := value.FieldsOf(stored, nil)
			decoder.Begin(r, &fields)
			if r[quantity].Int() < 2 {
				decoder.Finish(r, &fields)
				total += r[0].Int()
			}
		}
		return total
	})
}

// BenchmarkDecimalSum is SELECT SUM(price * (1 - discount)).
func BenchmarkDecimalSum(b *testing.B) {
	s := newSales()
	r, decoder := make([]value.Value, 2), value.NewDecoder(s.columns, []int{price, discount})
	s.each(b, "473472842.2318", func() any {
		var sum value.Sum
		for _, stored := range s.rows {
			decoder.Decode(r, stored, nil)
			sum.Add(value.MultiplyDecimal(r[0], value.SubtractDecimal(value.Decimal(100, 2), r[1])))
		}
		return sum.Total().Wide()
	})
}
