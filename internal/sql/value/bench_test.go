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
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/value/wide"
)

// sales is a table of stored rows, on which the benchmarks compare boxed and unboxed values. See journal/unboxed-values.md.
type sales struct {
	table
	rows []kv.Value
}

const quantity, price, discount = 3, 4, 5 // ordinals

func newSales() (s sales) {
	var columns []row.Column
	for i, spelling := range strings.Fields("bigint bigint int int decimal(12,2) decimal(12,2) datetime char(8) varchar(80)") {
		columns = append(columns, row.Column{ID: row.ColumnID(i + 1), Type: of(spelling, nil).Type})
	}
	s.table = tableOf(columns)
	d := newDice(4)
	for id := range 40 * value.BatchRows {
		s.rows = append(s.rows, must(s.format.Encode(context.Background(), sql.Row{
			int64(1e6 + id), int64(d.below(1e6)), int32(d.below(2e5)), int32(1 + d.below(50)),
			apd.New(int64(d.below(1e7)), -2), apd.New(int64(d.below(11)), -2), time.Unix(int64(17e8+d.below(1e8)), 0).UTC(),
			pick(d, "open", "shipped", "returned"), strings.Repeat("note ", 2+d.below(10)),
		}, nil, nil)))
	}
	return s
}

// each runs a pass over all the rows, checks its answer, and reports the time for one row.
func (s sales) each(b *testing.B, name, want string, pass func() any) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		var got any
		for b.Loop() {
			got = pass()
		}
		if fmt.Sprint(got) != want {
			b.Fatalf("got %v, want %s", got, want)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(s.rows)), "ns/row")
	})
}

// scan decodes the rows into a batch, which it hands over whenever that is full.
func (s sales) scan(b *value.Batch, d *value.Decoder, use func(stored []kv.Value)) {
	for rest := s.rows; len(rest) > 0; {
		b.Reset()
		n := 0
		for ; n < len(rest) && !b.Full(); n++ {
			d.Decode(b, b.AddRow(), rest[n], nil)
		}
		use(rest[:n])
		rest = rest[n:]
	}
}

var capacities = []int{1, 16, value.BatchRows, 1024}

// BenchmarkPointRead decodes every column of one row at a time.
func BenchmarkPointRead(b *testing.B) {
	const want = "255622"
	s, ctx := newSales(), b.Context()
	boxed, r := s.format.Decoder(s.all()), make(sql.Row, len(s.columns))
	s.each(b, "boxed", want, func() any {
		var total int64
		for _, stored := range s.rows {
			boxed.DecodeInto(ctx, r, stored.Data(), nil, nil)
			total += int64(r[quantity].(int32))
		}
		return total
	})
	batch, decoder := s.newBatch(s.all(), 1), must(value.NewDecoder(s.columns, s.all()))
	s.each(b, "unboxed", want, func() any {
		var total int64
		s.scan(batch, decoder, func([]kv.Value) { total += batch.At(quantity, 0).Int() })
		return total
	})
}

// BenchmarkFilter is SELECT * WHERE quantity < 2, which one row in 50 passes.
func BenchmarkFilter(b *testing.B) {
	const want = "183918502"
	s, ctx := newSales(), b.Context()
	first, rest := s.all(), s.all()
	for i := range first {
		first[i] = value.Skip
	}
	first[quantity], rest[quantity] = quantity, value.Skip
	order, r := expr.OrderOf(s.boxed[quantity].Type), make(sql.Row, len(s.columns))
	for name, ordinals := range map[string][2][]int{"boxed": {s.all()}, "boxed-late": {first, rest}} {
		early, late := s.format.Decoder(ordinals[0]), s.format.Decoder(ordinals[1])
		s.each(b, name, want, func() any {
			var total int64
			for _, stored := range s.rows {
				early.DecodeInto(ctx, r, stored.Data(), nil, nil)
				if must(order.Compare(nil, row.Unbox(r[quantity]), value.Int(2))) < 0 {
					late.DecodeInto(ctx, r, stored.Data(), nil, nil)
					total += r[0].(int64)
				}
			}
			return total
		})
	}
	early, late := must(value.NewDecoder(s.columns, first)), must(value.NewDecoder(s.columns, rest))
	for _, capacity := range capacities {
		batch := s.newBatch(s.all(), capacity)
		s.each(b, fmt.Sprint("unboxed-", capacity), want, func() any {
			var total int64
			s.scan(batch, early, func(stored []kv.Value) {
				quantities := batch.Column(quantity)
				batch.Filter(func(row int) bool { return quantities[row].Int() < 2 })
				late.DecodeSelected(batch, stored, nil)
				for _, row := range batch.Selection() {
					total += batch.At(0, row).Int()
				}
			})
			return total
		})
	}
}

// BenchmarkDecimalSum is SELECT SUM(price * (1 - discount)).
func BenchmarkDecimalSum(b *testing.B) {
	const want = "473472842.2318"
	s, ctx, ordinals := newSales(), b.Context(), []int{price, discount}
	boxed, r, one := s.format.Decoder(ordinals), make(sql.Row, 2), apd.New(1, 0)
	s.each(b, "boxed", want, func() any {
		total := new(apd.Decimal)
		for _, stored := range s.rows {
			boxed.DecodeInto(ctx, r, stored.Data(), nil, nil)
			r[1] = wide.Add(new(apd.Decimal), one, r[1].(*apd.Decimal), true)
			wide.Add(total, total, wide.Multiply(r[0].(*apd.Decimal), r[1].(*apd.Decimal)), false)
		}
		return total
	})
	decoder := must(value.NewDecoder(s.columns, ordinals))
	for _, capacity := range capacities {
		batch := s.newBatch(ordinals, capacity)
		s.each(b, fmt.Sprint("unboxed-", capacity), want, func() any {
			var sum value.Sum
			s.scan(batch, decoder, func([]kv.Value) {
				prices, discounts := batch.Column(0), batch.Column(1)
				for _, row := range batch.Selection() {
					sum.Add(value.MultiplyDecimal(prices[row], value.SubtractDecimal(value.Decimal(100, 2), discounts[row])))
				}
			})
			return sum.Total().Wide()
		})
	}
}
