package row

import (
	"bytes"
	"context"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/value/field"
)

// memoryBlobs numbers its blobs from 0, as every database does.
type memoryBlobs struct{ data [][]byte }

func (m *memoryBlobs) Upload(_ context.Context, data []byte) (base.BlobRef, error) {
	m.data = append(m.data, data)
	return blob.Describe(base.ObjectID{Number: uint64(len(m.data) - 1)}, data), nil
}

func (m *memoryBlobs) BlobReader(ref base.BlobRef) base.ChunkReader {
	return func(_ context.Context, c base.Chunks) ([]byte, error) { return c.Of(m.data[ref.ID.Number]), nil }
}

var samples = []struct {
	sql.Type
	value any
}{
	{types.Int8, int8(-128)}, {types.Int16, int16(-1)}, {types.Int24, int32(1 << 22)}, {types.Int64, int64(math.MinInt64)},
	{types.Uint8, uint8(255)}, {types.Uint16, uint16(65535)}, {types.Uint32, uint32(math.MaxUint32)}, {types.Uint64, uint64(math.MaxUint64)},
	{types.Float32, float32(-0.1)}, {types.Float64, math.MaxFloat64}, {types.InternalDecimalType, apd.New(-1500, -3)},
	{types.DatetimeMaxPrecision, time.Date(1000, 1, 2, 3, 4, 5, 6000, time.UTC)}, {types.Date, types.ZeroTime}, {types.Time, types.Timespan(-1)},
	{types.LongText, ""}, {types.LongText, nil}, {types.LongText, strings.Repeat("é", 100)}, {types.LongBlob, []byte{0, 0xff}},
	{types.JSON, types.JSONDocument{Val: []any{int64(1<<62 + 1), uint64(math.MaxUint64), 0.1, "\"\\\n\x01<"}}},
	{types.GeometryType{}, types.LineString{Points: []types.Point{{X: 1}, {Y: 2}}}},
}

func formatOf(t testing.TB, columns ...Column) (*Format, *Decoder) {
	f, err := NewFormat(columns)
	if err != nil {
		t.Fatal(err)
	}
	all := make([]int, len(columns))
	for i := range all {
		all[i] = i
	}
	return f, f.Decoder(all)
}

func encodeSamples(t testing.TB) (kv.Value, *Decoder) {
	var columns []Column
	var r sql.Row
	for i, s := range samples {
		columns, r = append(columns, Column{ID: ColumnID(3 * i), Type: s.Type}), append(r, s.value)
	}
	f, d := formatOf(t, columns...)
	return mustEncode(t, f, r, nil, nil), d
}

func mustEncode(t testing.TB, f *Format, r sql.Row, held []base.BlobRef, up Uploader) kv.Value {
	stored, err := f.Encode(t.Context(), r, held, up)
	if err != nil {
		t.Fatal(err)
	}
	return stored
}

func mustDecode(t testing.TB, d *Decoder, stored kv.Value, blobs Blobs) sql.Row {
	r, err := d.Decode(t.Context(), stored.Data(), stored.Blobs(), blobs)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestEveryKindComesBack(t *testing.T) {
	stored, d := encodeSamples(t)
	for i, got := range mustDecode(t, d, stored, nil) {
		if order, err := samples[i].Compare(t.Context(), got, samples[i].value); err != nil || order != 0 || !Same(t.Context(), got, samples[i].value) {
			t.Errorf("%s: %#v came back as %#v (%v)", samples[i].Type, samples[i].value, got, err)
		}
	}
}

func TestFillIsForRowsOlderThanTheColumn(t *testing.T) {
	first, added := Column{ID: 1, Type: types.Int64}, Column{ID: 2, Type: types.LongText}
	before, _ := formatOf(t, first)
	during, _ := formatOf(t, added)
	added.Fill, _ = during.AppendField(t.Context(), nil, 0, "fill")
	after, d := formatOf(t, added, first)
	if r := mustDecode(t, d, mustEncode(t, before, sql.Row{int64(7)}, nil, nil), nil); r[0] != "fill" || r[1] != int64(7) {
		t.Errorf("old row: %v", r)
	}
	if r := mustDecode(t, d, mustEncode(t, after, sql.Row{nil, nil}, nil, nil), nil); r[0] != nil || r[1] != nil {
		t.Errorf("row of NULLs: %v", r)
	}
}

func TestOnlyAHeldBlobIsReused(t *testing.T) {
	f, d := formatOf(t, Column{ID: 1, Type: types.LongBlob})
	var here, there memoryBlobs
	ours := mustEncode(t, f, sql.Row{bytes.Repeat([]byte("a"), field.MaxInlineBytes+1)}, nil, &here)
	theirs := mustEncode(t, f, sql.Row{bytes.Repeat([]byte("b"), field.MaxInlineBytes+1)}, nil, &there)
	mustEncode(t, f, mustDecode(t, d, ours, &here), ours.Blobs(), &here)
	if len(here.data) != 1 {
		t.Error("a held blob was uploaded again")
	}
	mustEncode(t, f, mustDecode(t, d, ours, &here), nil, &here)
	if len(here.data) != 2 {
		t.Error("a blob that nothing holds was reused")
	}
	mustEncode(t, f, mustDecode(t, d, theirs, &there), ours.Blobs(), &here)
	if len(here.data) != 3 || here.data[2][0] != 'b' {
		t.Error("another database's blob was taken for ours, which has the same ID and size")
	}
	if _, err := f.Encode(t.Context(), sql.Row{make([]byte, MaxValueBytes+1)}, nil, &here); !errors.Is(err, base.ErrTooLarge) {
		t.Errorf("oversized value: %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	stored, d := encodeSamples(f)
	f.Add(stored.Data())
	f.Fuzz(func(t *testing.T, data []byte) {
		d.Decode(t.Context(), data, []base.BlobRef{{}}, &memoryBlobs{})
	})
}
