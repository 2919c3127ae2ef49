package value_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/sql/partial"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/sql/value"
)

// This file draws boxed values of every type, and knows nothing of package value.

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// memoryBlobs keeps what it is given, as a transaction does.
type memoryBlobs struct {
	data  [][]byte
	reads int
}

func (m *memoryBlobs) Upload(_ context.Context, data []byte) (base.BlobRef, error) {
	m.data = append(m.data, data)
	return blob.Describe(base.ObjectID{Number: uint64(len(m.data) - 1)}, data), nil
}

func (m *memoryBlobs) BlobReader(ref base.BlobRef) base.ChunkReader {
	return func(_ context.Context, c base.Chunks) ([]byte, error) {
		m.reads++
		return c.Of(m.data[ref.ID.Number]), nil
	}
}

// dice draws values that are often equal, or at an edge.
type dice struct {
	source  *rand.PCG // whose output, unlike that of rand.Rand, is the same in every release of Go
	partial bool      // dates may be partial
}

func newDice(seed uint64) *dice { return &dice{source: rand.NewPCG(seed, 0)} }

func (d *dice) below(n int) int { return int(d.source.Uint64() % uint64(n)) }

func pick[T any](d *dice, from ...T) T { return from[d.below(len(from))] }

func (d *dice) integer() int64 {
	edge := pick[int64](d, 0, 1, 100, 1<<7, 1<<8, 1<<15, 1<<31, 1<<32, 1e18, math.MaxInt64)
	return pick(d, edge, -edge, edge+1, edge-1, int64(d.source.Uint64()), int64(d.source.Uint64())>>d.below(64))
}

func (d *dice) float() float64 {
	return pick(d, 0, math.Copysign(0, -1), 0.1, -1.5, 5e-324, math.MaxFloat32, float64(d.integer())/7)
}

func (d *dice) decimal() *apd.Decimal {
	n := apd.New(d.integer(), -pick[int32](d, 0, 0, 1, 2, 2, 2, 4, 18, 19, 30, 62, 63, -3))
	n.Coeff.Mul(&n.Coeff, apd.NewBigInt(pick[int64](d, 1, 1, 1, 2, 10, 1e18)))
	return n
}

func (d *dice) date() time.Time {
	if d.partial && d.below(2) == 0 {
		return pick(d, partial.Date(1961, 0, d.below(32)), partial.Date(1961, 1+d.below(2), 0), partial.Date(9999, 12, 0))
	}
	return pick(d, types.ZeroTime, time.Date(1961, 1, d.below(2), 0, 0, 0, 0, time.UTC), time.Unix(86400*int64(d.below(3_600_000)-700_000), 0).UTC())
}

func (d *dice) moment() time.Time {
	lastOfYear := time.Date(1960, 12, 31, 23, 59, 59, 1000*(999_999-d.below(40)), time.UTC)
	return pick(d, types.ZeroTime, lastOfYear, time.UnixMicro(d.integer()%6e16).UTC())
}

func (d *dice) text() (s string) {
	for range d.below(4) {
		s += pick(d, "a", "A", "á", "b", " ", " ", "\t", "\x00", "ß", "ss", "ch", "\u0301", "中", "😀")
	}
	return s
}

// long is sometimes large enough to be moved within its row, or out of it.
func (d *dice) long() string {
	return d.text() + strings.Repeat("x", pick(d, 0, 0, 0, 0, 127, 129, 60_000, 60_000, 64<<10, 70_000))
}

func (d *dice) document() any {
	return types.JSONDocument{Val: pick[any](d, nil, d.long(), []any{d.integer(), 0.1, true}, map[string]any{"k": d.text()})}
}

func (d *dice) point() types.Point { return types.Point{X: d.float(), Y: d.float()} }

type sample struct {
	sql.Type
	draw func(*dice) any
}

func of(spelling string, draw func(*dice) any) sample {
	return sample{must(planbuilder.ParseColumnTypeString(context.Background(), spelling)), draw}
}

func anyText(d *dice) any   { return d.text() }
func longText(d *dice) any  { return d.long() }
func longBytes(d *dice) any { return []byte(d.long()) }

var samples = []sample{
	of("tinyint", func(d *dice) any { return int8(d.integer()) }),
	of("smallint", func(d *dice) any { return int16(d.integer()) }),
	of("mediumint", func(d *dice) any { return int32(d.integer()) >> 8 }),
	of("int", func(d *dice) any { return int32(d.integer()) }),
	of("bigint", func(d *dice) any { return d.integer() }),
	of("tinyint unsigned", func(d *dice) any { return uint8(d.integer()) }),
	of("smallint unsigned", func(d *dice) any { return uint16(d.integer()) }),
	of("mediumint unsigned", func(d *dice) any { return uint32(d.integer()) >> 8 }),
	of("int unsigned", func(d *dice) any { return uint32(d.integer()) }),
	of("bigint unsigned", func(d *dice) any { return uint64(d.integer()) }),
	of("year", func(d *dice) any { return int16(1901 + d.below(255)) }),
	of("bit(64)", func(d *dice) any { return uint64(d.integer()) }),
	of("float", func(d *dice) any { return float32(d.float()) }),
	of("double", func(d *dice) any { return d.float() }),
	of("decimal(65,30)", func(d *dice) any { return d.decimal() }),
	of("date", func(d *dice) any { return d.date() }),
	of("datetime(6)", func(d *dice) any { return d.moment() }),
	of("timestamp(6)", func(d *dice) any { return d.moment() }),
	of("time(6)", func(d *dice) any { return types.Timespan(d.integer() % 3e12) }),
	of("enum('z','a','m') collate utf8mb4_bin", func(d *dice) any { return uint16(d.below(4)) }),
	of("set('z','a','m') collate utf8mb4_bin", func(d *dice) any { return uint64(d.below(8)) }),
	of("char(9) collate latin1_swedish_ci", anyText),
	of("varchar(9) collate latin1_german2_ci", anyText),
	of("varchar(9) collate utf8mb4_0900_ai_ci", anyText),
	of("varchar(9) collate utf8mb4_0900_as_cs", anyText),
	of("varchar(9) collate utf8mb4_0900_bin", anyText),
	of("varchar(9) collate utf8mb4_czech_ci", anyText),
	of("varchar(9) collate utf8mb4_general_ci", anyText),
	of("longtext collate utf8mb4_bin", longText),
	of("varchar(65535) collate ascii_bin", longText),
	of("text collate utf8mb4_bin", longText),
	of("binary(9)", func(d *dice) any { return []byte(d.text()) }),
	of("varbinary(65535)", longBytes),
	of("longblob", longBytes),
	of("json", (*dice).document),
	of("geometry", func(d *dice) any {
		return pick[any](d, d.point(), types.LineString{Points: []types.Point{d.point(), d.point()}})
	}),
	of("vector(64)", func(d *dice) any { return []byte(strings.Repeat("\x00\x00\x80\x3f", 64)) }),
}

func (s sample) drawOrNull(d *dice) any {
	if d.below(10) == 0 {
		return nil
	}
	return s.draw(d)
}

func drawRow(d *dice) (r sql.Row) {
	for _, s := range samples {
		r = append(r, s.drawOrNull(d))
	}
	return r
}

// sampleColumns has a column for each sample. The IDs fall, and some take two bytes. Every third column has a fill.
func sampleColumns() (columns row.Format) {
	d := newDice(0)
	for i, s := range samples {
		c := value.StoredColumn{ID: row.ColumnID(2 * (len(samples) - i)), Type: typeOf(s.Type)}
		if i%3 == 2 {
			c.Fill = must(row.Format{c}.AppendField(context.Background(), nil, 0, row.Unbox(s.draw(d))))
		}
		columns = append(columns, c)
	}
	return columns
}

// These digests are of what release 0.4.0 stores for the same values.
func TestRowsAndKeysNeverChange(t *testing.T) {
	format, d := sampleColumns(), newDice(1)
	rows, keys := sha256.New(), sha256.New()
	for range 200 {
		r := row.UnboxAll(drawRow(d))
		rows.Write(must(format.Encode(t.Context(), r, nil, new(memoryBlobs))))
		for i, s := range samples {
			if _, ok := sortkey.For(s.Type); ok {
				keys.Write(value.AppendKey(nil, &format[i].Type, r[i], pick(d, 0, 1, 2, 300)))
			}
		}
	}
	if got, want := fmt.Sprintf("rows %.8x, keys %.8x", rows.Sum(nil), keys.Sum(nil)), "rows 5e3df9de1c247ca6, keys 9208ac5e5f09180a"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
