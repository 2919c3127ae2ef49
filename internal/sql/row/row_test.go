package row

import (
	"bytes"
	"context"
	"errors"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/partial"
	"github.com/varvedb/varve/internal/sql/value"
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

var (
	bigint   = value.Type{Kind: value.KindInt, Bits: 64}
	longText = value.Type{Kind: value.KindText}
)

var samples = []struct {
	sql.Type
	stored value.Type
	value  any
}{
	{types.Int8, bigint, int8(-128)}, {types.Int16, bigint, int16(-1)}, {types.Int24, bigint, int32(1 << 22)}, {types.Int64, bigint, int64(math.MinInt64)},
	{types.Uint8, value.Type{Kind: value.KindBit}, uint8(255)}, {types.Uint16, value.Type{Kind: value.KindEnum}, uint16(65535)},
	{types.Uint32, value.Type{Kind: value.KindSet}, uint32(math.MaxUint32)},
	{types.Uint64, value.Type{Kind: value.KindInt, Unsigned: true}, uint64(math.MaxUint64)},
	{types.Float32, value.Type{Kind: value.KindFloat}, float32(-0.1)}, {types.Float64, value.Type{Kind: value.KindDouble}, math.MaxFloat64},
	{types.InternalDecimalType, value.Type{Kind: value.KindDecimal}, apd.New(-1500, -3)},
	{types.InternalDecimalType, value.Type{Kind: value.KindDecimal}, apd.New(math.MinInt64, -3)},
	{types.DatetimeMaxPrecision, value.Type{Kind: value.KindDatetime}, time.Date(1000, 1, 2, 3, 4, 5, 6000, time.UTC)},
	{types.Date, value.Type{Kind: value.KindDate}, types.ZeroTime}, {types.Time, value.Type{Kind: value.KindTime}, types.Timespan(-1)},
	{types.LongText, longText, ""}, {types.LongText, longText, nil}, {types.LongText, longText, strings.Repeat("é", 100)},
	{types.LongBlob, value.Type{Kind: value.KindBlob}, []byte{0, 0xff}},
	{types.JSON, value.Type{Kind: value.KindJSON}, types.JSONDocument{Val: []any{int64(1<<62 + 1), uint64(math.MaxUint64), 0.1, "\"\\\n\x01<"}}},
	{types.GeometryType{}, value.Type{Kind: value.KindGeometry}, types.LineString{Points: []types.Point{{X: 1}, {Y: 2}}}},
}

func encodeSamples(t testing.TB) (kv.Value, Format) {
	var f Format
	var r value.Row
	for i, s := range samples {
		f, r = append(f, value.StoredColumn{ID: ColumnID(3 * i), Type: s.stored}), append(r, Unbox(s.value))
	}
	return mustEncode(t, f, r, nil, nil), f
}

func mustEncode(t testing.TB, f Format, r value.Row, held []base.BlobRef, up Uploader) kv.Value {
	stored, err := f.Encode(t.Context(), r, held, up)
	if err != nil {
		t.Fatal(err)
	}
	return stored
}

func mustDecode(t testing.TB, f Format, stored kv.Value, blobs Blobs) value.Row {
	r := make(value.Row, len(f))
	if err := f.Whole().Decode(r, stored, blobs); err != nil {
		t.Fatal(err)
	}
	return r
}

func TestEveryKindComesBack(t *testing.T) {
	stored, f := encodeSamples(t)
	for i, v := range mustDecode(t, f, stored, nil) {
		got, err := Box(t.Context(), samples[i].Type, v)
		if err != nil {
			t.Fatal(err)
		}
		if order, err := samples[i].Compare(t.Context(), got, samples[i].value); err != nil || order != 0 || !Same(t.Context(), v, Unbox(samples[i].value)) {
			t.Errorf("%s: %#v came back as %#v (%v)", samples[i].Type, samples[i].value, got, err)
		}
	}
}

func TestEveryKindComesBackFromASpill(t *testing.T) {
	var packer Packer
	var blobs memoryBlobs
	ref, _ := blobs.Upload(t.Context(), []byte("large"))
	members := []any{nil, true, false, "text", 0.5, int64(-1), uint64(7), int8(3), WholeDouble(1), map[string]any{"a": []any{}},
		document.Typed{Type: document.Decimal, Value: apd.New(150, -2)}}
	values := value.Row{value.InBlob(ref, &blobs), value.Time(time.Unix(1e9, 0).In(value.SecondPass)), value.Time(partial.Date(1961, 0, 0)), Document(members)}
	for _, s := range samples {
		values = append(values, Unbox(s.value))
	}
	for _, v := range values {
		packed := packer.Append(nil, v)
		in := codec.NewReader(packed)
		got := packer.Read(in)
		clear(packed) // as a merge reads its next block into the same memory
		want, isDocument := DocumentOf(v)
		root, _ := DocumentOf(got)
		if in.Finish() != nil || !reflect.DeepEqual(root, want) || !isDocument && !value.Identical(got, v) {
			t.Errorf("%v came back as %v, with the document %#v", v, got, root)
		}
	}
}

func TestFillIsForRowsOlderThanTheColumn(t *testing.T) {
	first, added := value.StoredColumn{ID: 1, Type: bigint}, value.StoredColumn{ID: 2, Type: longText}
	added.Fill = added.AppendField(nil, value.Text("fill"))
	before, after := Format{first}, Format{added, first}
	if r := mustDecode(t, after, mustEncode(t, before, value.Row{value.Int(7)}, nil, nil), nil); r[0].Text() != "fill" || r[1].Int() != 7 {
		t.Errorf("old row: %v", r)
	}
	if r := mustDecode(t, after, mustEncode(t, after, make(value.Row, 2), nil, nil), nil); !r[0].IsNull() || !r[1].IsNull() {
		t.Errorf("row of NULLs: %v", r)
	}
}

func TestOnlyAHeldBlobIsReused(t *testing.T) {
	f := Format{{ID: 1, Type: longText}}
	var here, there memoryBlobs
	ours := mustEncode(t, f, value.Row{value.Bytes(bytes.Repeat([]byte("a"), field.MaxInlineBytes+1))}, nil, &here)
	theirs := mustEncode(t, f, value.Row{value.Bytes(bytes.Repeat([]byte("b"), field.MaxInlineBytes+1))}, nil, &there)
	mustEncode(t, f, mustDecode(t, f, ours, &here), ours.Blobs(), &here)
	if len(here.data) != 1 {
		t.Error("a held blob was uploaded again")
	}
	mustEncode(t, f, mustDecode(t, f, ours, &here), nil, &here)
	if len(here.data) != 2 {
		t.Error("a blob that nothing holds was reused")
	}
	mustEncode(t, f, mustDecode(t, f, theirs, &there), ours.Blobs(), &here)
	if len(here.data) != 3 || here.data[2][0] != 'b' {
		t.Error("another database's blob was taken for ours, which has the same ID and size")
	}
	if _, err := f.Encode(t.Context(), value.Row{value.Bytes(make([]byte, MaxValueBytes+1))}, nil, &here); !errors.Is(err, base.ErrTooLarge) {
		t.Errorf("oversized value: %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	stored, format := encodeSamples(f)
	f.Add(stored.Data())
	f.Fuzz(func(t *testing.T, data []byte) {
		r := make(value.Row, len(format))
		format.Whole().Decode(r, kv.NewValue(data, base.BlobRef{}), &memoryBlobs{})
		for i, v := range r {
			Box(t.Context(), samples[i].Type, v)
		}
	})
}

func TestADocumentThatHasBeenSearchedIsKeptWithoutItsPage(t *testing.T) {
	var arena value.Arena
	page := []byte(`{"a": 1}`)
	kept := arena.Unpin(Searchable(value.Bytes(page)))
	clear(page)
	if stored, err := Stored(t.Context(), kept); err != nil || stored.Text() != `{"a": 1}` {
		t.Errorf("got %v, %v", stored, err)
	}
}
