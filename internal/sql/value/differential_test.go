package value_test

import (
	"bytes"
	"context"
	"reflect"
	"slices"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/value/field"
)

func typeOf(t sql.Type) value.Type {
	c := catalog.Column{Type: must(catalog.TypeOf(t, catalog.DefaultCollation)), Nullable: true}
	return must(c.ValueType())
}

// table has both the boxed and the unboxed description of some columns.
type table struct {
	boxed   []row.Column
	format  *row.Format
	columns []value.StoredColumn
}

func tableOf(boxed []row.Column) table {
	tb := table{boxed: boxed, format: must(row.NewFormat(boxed))}
	for _, c := range boxed {
		tb.columns = append(tb.columns, value.StoredColumn{ID: c.ID, Type: typeOf(c.Type), Virtual: c.Virtual, Fill: c.Fill})
	}
	return tb
}

func (tb table) all() (ordinals []int) {
	for i := range tb.columns {
		ordinals = append(ordinals, i)
	}
	return ordinals
}

// decode stops halfway, as a scan with a filter does, and checks that it has the filter's columns by then.
func (tb table) decode(ordinals []int, stored kv.Value, blobs value.Blobs) ([]value.Value, error) {
	early := ordinals[len(ordinals)/4 : len(ordinals)/2]
	d, r, fields := must(value.NewDecoder(tb.columns, ordinals, early...)), make([]value.Value, len(ordinals)), value.FieldsOf(stored, blobs)
	if err := d.Begin(r, &fields); err != nil {
		return nil, err
	}
	begun := slices.Clone(r)
	err := d.Finish(r, &fields)
	for i, ordinal := range ordinals {
		if err == nil && slices.Contains(early, ordinal) && !value.Identical(begun[i], r[i]) && !hasTwoFieldsForAColumn(stored.Data()) {
			panic("an early column was read late")
		}
	}
	return r, err
}

// checkDecoding checks that both decoders refuse a row, or else give the same values.
func (tb table) checkDecoding(t *testing.T, ordinals []int, stored kv.Value, blobs value.Blobs) {
	want, wantErr := tb.format.Decoder(ordinals).Decode(t.Context(), stored.Data(), stored.Blobs(), blobs)
	values, err := tb.decode(ordinals, stored, blobs)
	got := make(sql.Row, len(values))
	for i := 0; i < len(values) && err == nil; i++ {
		got[i], err = row.Box(t.Context(), tb.boxed[max(ordinals[i], 0)].Type, values[i])
	}
	if err != nil || wantErr != nil {
		if wantErr == nil || err == nil && !hasTwoFieldsForAColumn(stored.Data()) {
			t.Fatalf("got the error %v, want %v", err, wantErr)
		}
		return
	}
	for i := range want {
		if reflect.TypeOf(got[i]) != reflect.TypeOf(want[i]) || !row.Same(t.Context(), got[i], want[i]) && !isNaN(want[i]) {
			t.Fatalf("column %d: got %#.40v, want %#.40v", ordinals[i], got[i], want[i])
		}
	}
}

// hasTwoFieldsForAColumn finds the damage that hides a malformed document from a decoder that does not parse.
func hasTwoFieldsForAColumn(data []byte) bool {
	seen := map[uint64]bool{}
	for f, size := field.Read(data); size > 0; f, size = field.Read(data) {
		if seen[f.ID()] {
			return true
		}
		seen[f.ID()], data = true, data[size:]
	}
	return false
}

func isNaN(v any) bool {
	f, ok := v.(float32)
	return ok && f != f
}

func unboxRow(r sql.Row) (values []value.Value) {
	for _, v := range r {
		values = append(values, row.Unbox(v))
	}
	return values
}

func fuzzSeeds(f *testing.F, seeds uint64, check func(*testing.T, *dice)) {
	for seed := range seeds {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		d := newDice(seed)
		d.partial = true
		check(t, d)
	})
}

func FuzzRowsAreThoseOfBoxedValues(f *testing.F) {
	columns := sampleColumns()
	fuzzSeeds(f, 100, func(t *testing.T, d *dice) {
		var ours, theirs memoryBlobs
		written := slices.Clone(columns)
		written[d.below(len(written))].Virtual = true // so that readers need its fill
		writer, reader, r := tableOf(written), tableOf(columns), drawRow(d)
		stored := must(writer.format.Encode(t.Context(), r, nil, &theirs))
		if got := must(value.EncodeRow(t.Context(), writer.columns, unboxRow(r), nil, &ours)); !bytes.Equal(got, stored) {
			t.Fatalf("got %.200x, want %.200x", got, stored)
		}
		some := []int{value.Skip}
		for _, i := range reader.all() {
			if d.below(4) == 0 {
				some = slices.Insert(some, d.below(len(some)), i)
			}
		}
		reader.checkDecoding(t, some, stored, &ours)
		reader.checkDecoding(t, reader.all(), stored, &ours)
		if ours.reads > 0 {
			t.Fatal("a decoder fetched a blob")
		}

		// An update keeps some of the row's blobs, and copies the others.
		held := stored.Blobs()[:d.below(len(stored.Blobs())+1)]
		r = must(reader.format.Decoder(reader.all()).Decode(t.Context(), stored.Data(), stored.Blobs(), &theirs))
		want := must(reader.format.Encode(t.Context(), r, held, &theirs))
		values := must(reader.decode(reader.all(), stored, &ours))
		if got := must(value.EncodeRow(t.Context(), reader.columns, values, held, &ours)); !bytes.Equal(got, want) {
			t.Fatalf("after an update: got %.200x, want %.200x", got, want)
		}
		for i, v := range unboxRow(r) {
			if v.Form() != value.FormDocument && !value.Identical(v, values[i]) {
				t.Fatalf("column %d differs when it is unboxed", i)
			}
		}
	})
}

func FuzzDamagedRows(f *testing.F) {
	tb, d := tableOf(sampleColumns()), newDice(2)
	for range 100 {
		data := must(tb.format.Encode(context.Background(), drawRow(d), nil, new(memoryBlobs))).Data()
		data = slices.Clone(data[:d.below(min(len(data), 400))+1])
		data[d.below(len(data))] = byte(d.integer())
		f.Add(data, uint8(d.below(len(samples))))
	}
	f.Fuzz(func(t *testing.T, data []byte, column uint8) {
		stored := kv.NewValue(data, base.BlobRef{})
		tb.checkDecoding(t, tb.all(), stored, new(memoryBlobs))
		tb.checkDecoding(t, []int{int(column) % len(samples)}, stored, new(memoryBlobs))
	})
}

// checkPair checks the keys, the order and the hashes of two values against the boxed keys and order.
func checkPair(t *testing.T, boxed sql.Type, a, b any, prefix int) {
	typ, x, y := typeOf(boxed), row.Unbox(a), row.Unbox(b)
	if codec, ok := sortkey.For(boxed); ok {
		want := must(codec.Append(t.Context(), []byte("k"), a, prefix))
		if got := value.AppendKey([]byte("k"), &typ, x, prefix); !bytes.Equal(got, want) {
			t.Fatalf("%s: %.40v has the key %.40x, want %.40x", boxed, a, got, want)
		}
		if back, ok := value.FromKey(&typ, want[1:]); ok != codec.Reversible() || ok && !value.Identical(back, x) {
			t.Fatalf("%s: %v does not come back from its key", boxed, a)
		}
	}
	order := value.Compare(&typ, x, y)
	if a != nil && b != nil {
		env := &expr.Env{Ctx: new(sql.Context), Rules: expr.OldTableRules}
		if typ.Kind == value.KindTimestamp {
			boxed = types.DatetimeMaxPrecision // whose order needs no session
		}
		if want := must(expr.OrderOf(boxed).Compare(env, row.Unbox(a), row.Unbox(b))); order != want {
			t.Fatalf("%s: %.40v and %.40v compare %d, want %d", boxed, a, b, order, want)
		}
	}
	checkAgreement(t, &typ, x, y, order)
}

func checkAgreement(t *testing.T, typ *value.Type, x, y value.Value, order int) {
	var h value.Hasher
	first, second := value.AppendSortKey(nil, typ, x), value.AppendSortKey(nil, typ, y)
	sameHash := h.Hash(7, typ, x) == h.Hash(7, typ, y)
	if bytes.Compare(first, second) != order || value.Compare(typ, y, x) != -order || sameHash != (order == 0) {
		t.Fatalf("%+v: the keys %.40x and %.40x are of values that compare %d; same hash: %t", *typ, first, second, order, sameHash)
	}
	if value.Identical(x, y) && order != 0 {
		t.Fatalf("%+v: the keys %.40x and %.40x are of identical values", *typ, first, second)
	}
}

func FuzzKeysOrdersAndHashesAgree(f *testing.F) {
	fuzzSeeds(f, 200, func(t *testing.T, d *dice) {
		for _, s := range samples {
			if s.Type != types.JSON && s.Type.Type() != sqltypes.Geometry {
				checkPair(t, s.Type, s.drawOrNull(d), s.drawOrNull(d), pick(d, 0, 0, 1, 2))
			}
		}
		// A computed DATETIME(6) may be partial, though no column's is.
		typ := typeOf(types.DatetimeMaxPrecision)
		date, moment := d.date(), d.moment()
		checkAgreement(t, &typ, value.Time(date), value.Time(moment), date.Compare(moment))
	})
}

func TestEveryCollation(t *testing.T) {
	d, all := newDice(3), sql.NewCollationsIterator()
	for known, ok := all.Next(); ok; known, ok = all.Next() {
		typ, err := types.CreateString(sqltypes.VarChar, 9, known.ID)
		if err != nil || known.ID == sql.Collation_Unspecified {
			continue
		}
		if c := typeOf(typ).Collation; c.Name != known.Name || c.ID != uint16(known.ID) || c.Charset != known.CharacterSet.Name() {
			t.Errorf("%s is %+v", known.Name, c)
		}
		for range 100 {
			checkPair(t, typ, d.text(), d.text(), d.below(3))
		}
	}
}

func TestAnUploadOutlivesItsBatch(t *testing.T) {
	var blobs memoryBlobs
	packet := bytes.Repeat([]byte("a"), field.MaxInlineBytes+1)
	tb := tableOf([]row.Column{{ID: 1, Type: types.LongBlob}})
	must(value.EncodeRow(t.Context(), tb.columns, []value.Value{value.Bytes(packet)}, nil, &blobs))
	clear(packet)
	if blobs.data[0][0] != 'a' {
		t.Error("the upload borrows the value's bytes")
	}
}

func TestARowHoldsAtMost256KiBOfItsValues(t *testing.T) {
	const fieldBytes = 4 + 60_000 // with its tag and its length
	var columns []row.Column
	for id := range row.ColumnID(5) {
		columns = append(columns, row.Column{ID: id, Type: types.LongBlob})
	}
	for blobs, total := range []int{256 << 10, 256<<10 + 1} {
		values := slices.Repeat([]value.Value{value.Bytes(make([]byte, 60_000))}, 5)
		values[0] = value.Bytes(make([]byte, total-4*fieldBytes))
		if stored := must(value.EncodeRow(t.Context(), tableOf(columns).columns, values, nil, new(memoryBlobs))); len(stored.Blobs()) != blobs {
			t.Errorf("a row of %d bytes has %d blobs", total, len(stored.Blobs()))
		}
	}
}

func TestDecodingAllocatesNothing(t *testing.T) {
	s := newSales()
	r, decoder := make([]value.Value, len(s.columns)), must(value.NewDecoder(s.columns, s.all()))
	var key []byte
	allocations := testing.AllocsPerRun(10, func() {
		decoder.Decode(r, s.rows[0], nil)
		key = key[:0]
		for i, v := range r {
			key = value.AppendKey(key, &s.columns[i].Type, v, 0)
		}
	})
	if allocations != 0 || r[0].IsNull() {
		t.Errorf("%v allocations", allocations)
	}
}
