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

func ordinalsOf(f row.Format) (ordinals []int) {
	for i := range f {
		ordinals = append(ordinals, i)
	}
	return ordinals
}

// decode stops halfway, as a scan with a filter does, and checks that it has the filter's columns by then.
func decode(f row.Format, ordinals []int, stored kv.Value, blobs value.Blobs) ([]value.Value, error) {
	early := ordinals[len(ordinals)/4 : len(ordinals)/2]
	d, r, fields := value.NewDecoder(f, ordinals, early...), make([]value.Value, len(ordinals)), value.FieldsOf(stored, blobs)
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

// checkPart checks that a decoder of some columns gives what the decoder of all has given.
func checkPart(t *testing.T, f row.Format, ordinals []int, stored kv.Value, blobs value.Blobs, whole value.Row) {
	for i, got := range must(decode(f, ordinals, stored, blobs)) {
		if ordinals[i] != value.Skip && !value.Identical(got, whole[ordinals[i]]) {
			t.Fatalf("column %d: got %.40v, want %.40v", ordinals[i], got, whole[ordinals[i]])
		}
	}
}

// hasTwoFieldsForAColumn finds the damage that a decoder which stops early cannot see.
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

func FuzzRowsComeBack(f *testing.F) {
	columns := sampleColumns()
	fuzzSeeds(f, 100, func(t *testing.T, d *dice) {
		var blobs memoryBlobs
		written, absent, r := slices.Clone(columns), d.below(len(columns)), drawRow(d)
		written[absent].Virtual = true // so that readers need its fill
		stored := must(value.EncodeRow(t.Context(), written, row.UnboxAll(r), nil, &blobs))
		values := must(decode(columns, ordinalsOf(columns), stored, &blobs))
		some := []int{value.Skip}
		for i := range columns {
			if d.below(4) == 0 {
				some = slices.Insert(some, d.below(len(some)), i)
			}
		}
		checkPart(t, columns, some, stored, &blobs, values)
		if blobs.reads > 0 {
			t.Fatal("a decoder fetched a blob")
		}
		if fill := columns[absent].AppendField(nil, values[absent]); !bytes.Equal(fill, columns[absent].Fill) {
			t.Fatalf("column %d is %.40v, which is not its fill", absent, values[absent])
		}
		for i, v := range values {
			got := must(row.BoxFetched(t.Context(), samples[i].Type, v))
			if i != absent && (reflect.TypeOf(got) != reflect.TypeOf(r[i]) || !row.Same(t.Context(), row.Unbox(got), row.Unbox(r[i]))) {
				t.Fatalf("column %d: got %#.40v, want %#.40v", i, got, r[i])
			}
		}

		// An update keeps some of the row's blobs, and copies the others.
		held, uploads := stored.Blobs()[:d.below(len(stored.Blobs())+1)], len(blobs.data)
		updated := must(value.EncodeRow(t.Context(), columns, values, held, &blobs))
		if copied := len(blobs.data) - uploads; copied != len(updated.Blobs())-len(held) {
			t.Fatalf("an update that holds %d blobs of %d has uploaded %d", len(held), len(updated.Blobs()), copied)
		}
		for i, v := range must(decode(columns, ordinalsOf(columns), updated, &blobs)) {
			if !must(row.SameContents(t.Context(), v, values[i])) {
				t.Fatalf("column %d differs after an update", i)
			}
		}
	})
}

func FuzzDamagedRows(f *testing.F) {
	columns, d := sampleColumns(), newDice(2)
	for range 100 {
		data := must(columns.Encode(context.Background(), row.UnboxAll(drawRow(d)), nil, new(memoryBlobs))).Data()
		data = slices.Clone(data[:d.below(min(len(data), 400))+1])
		data[d.below(len(data))] = byte(d.integer())
		f.Add(data, uint8(d.below(len(samples))))
	}
	f.Fuzz(func(t *testing.T, data []byte, column uint8) {
		stored, one, blobs := kv.NewValue(data, base.BlobRef{}), []int{int(column) % len(samples)}, new(memoryBlobs)
		decode(columns, one, stored, blobs)
		whole, err := decode(columns, ordinalsOf(columns), stored, blobs)
		if err == nil && !hasTwoFieldsForAColumn(data) {
			checkPart(t, columns, one, stored, blobs, whole)
		}
		for len(data) > 0 && err == nil {
			_, size := field.Read(data)
			if size == 0 {
				t.Fatalf("a row that ends with %x is accepted", data)
			}
			data = data[size:]
		}
	})
}

// checkPair checks the keys and the order of two values against the boxed keys and order.
func checkPair(t *testing.T, boxed sql.Type, a, b any, prefix int) {
	typ, x, y := typeOf(boxed), row.Unbox(a), row.Unbox(b)
	if codec, ok := sortkey.For(boxed); ok {
		want := must(codec.Append(t.Context(), []byte("k"), a, prefix))
		if got := value.AppendKey([]byte("k"), &typ, x, prefix); !bytes.Equal(got, want) {
			t.Fatalf("%s: %.40v has the key %.40x, want %.40x", boxed, a, got, want)
		}
		var back [1]value.Value
		if codec.Reversible() {
			row.Format{{Type: typ}}.Whole().SetFromKey(back[:], 0, want[1:])
		}
		if codec.Reversible() && !value.Identical(back[0], x) {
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
	first, second := value.AppendSortKey(nil, typ, x), value.AppendSortKey(nil, typ, y)
	if bytes.Compare(first, second) != order || value.Compare(typ, y, x) != -order {
		t.Fatalf("%+v: the keys %.40x and %.40x are of values that compare %d", *typ, first, second, order)
	}
	if value.Identical(x, y) && order != 0 {
		t.Fatalf("%+v: the keys %.40x and %.40x are of identical values", *typ, first, second)
	}
}

func FuzzKeysAndOrdersAgree(f *testing.F) {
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

func TestARowHoldsAtMost256KiBOfItsValues(t *testing.T) {
	const fieldBytes = 4 + 60_000 // with its tag and its length
	var columns row.Format
	for id := range row.ColumnID(5) {
		columns = append(columns, value.StoredColumn{ID: id, Type: typeOf(types.LongBlob)})
	}
	for blobs, total := range []int{256 << 10, 256<<10 + 1} {
		values := slices.Repeat([]value.Value{value.Bytes(make([]byte, 60_000))}, 5)
		values[0] = value.Bytes(make([]byte, total-4*fieldBytes))
		if stored := must(value.EncodeRow(t.Context(), columns, values, nil, new(memoryBlobs))); len(stored.Blobs()) != blobs {
			t.Errorf("a row of %d bytes has %d blobs", total, len(stored.Blobs()))
		}
	}
}

func TestDecodingAllocatesNothing(t *testing.T) {
	s := newSales()
	r, decoder := make([]value.Value, len(s.columns)), value.NewDecoder(s.columns, ordinalsOf(s.columns))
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
