package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// index maps rows to keys. A row's locator is its primary key's parts, or a
// number if the table has no primary key:
//
//	primary            | prefix | locator |          ->  the row
//	unique, no NULLs   | prefix | parts |            ->  | length | locator | fields |
//	any other          | prefix | parts | locator |  ->  | 0 | fields |
//
// The fields are those of the parts and the locator that cannot be read back
// from a key. With them, an entry answers for all those columns without its row.
type index struct {
	def    *catalog.Index
	kind   indexKind
	table  *layout
	prefix []byte
	parts  []part

	planned    *plan.Index
	keyParts   []keyPart // all that a search can constrain: see describe
	statistics indexStatistics

	carried []int // the ordinals of the fields
	covered []int // the ordinals of all columns that an entry holds

	prefixes []uint16 // nil unless some part is a prefix
	loose    bool     // equal values may have different keys: see loose.go
	outdated bool     // it is loose because its keys have a weight for each character

	isTwin   bool // it only keeps another index unique: see twin.go
	twinless bool // it needs a twin, but was made before there were any
}

type part struct {
	ordinal  int
	prefix   int
	keyCodec          // orders values as they compare
	stored   keyCodec // makes the keys: the same, unless the index is loose
}

func newIndex(l *layout, def *catalog.Index) (_ *index, err error) {
	ix := &index{def: def, table: l, prefix: def.ID.DataPrefix()}
	for _, p := range def.Parts {
		i := l.def.ColumnWithID(p.Column)
		if i < 0 {
			return nil, fmt.Errorf("index %s is on a column that does not exist", def.Name)
		}
		c := l.schema[i]
		exact, ok := sortkey.For(c.Type)
		if p.Elements != nil {
			exact, ok = sortkey.For(types.LongBlob)
		}
		if !ok {
			return nil, errUnsupported("an index on column %s, which is of type %s", c.Name, c.Type)
		}
		stored := exact
		switch {
		case def.WholeStrings, !def.IsOrdinary():
		case def.Padded:
			stored = exact.ByCharacter()
		default:
			stored = exact.Unpadded()
		}
		ix.loose, ix.outdated = ix.loose || stored.Loose(), ix.outdated || stored.Outdated()
		ix.parts = append(ix.parts, part{i, p.Prefix, newKeyCodec(exact, l.format[i].Type), newKeyCodec(stored, l.format[i].Type)})
		ix.prefixes = append(ix.prefixes, uint16(p.Prefix))
	}
	if !slices.ContainsFunc(ix.parts, func(p part) bool { return p.prefix > 0 }) {
		ix.prefixes = nil
	}
	ix.twinless = def.Unique && def.WholeStrings && !def.Counted && slices.ContainsFunc(ix.parts, part.mayOverrun)
	if l.primary != nil && def.FullText == 0 {
		ix.cover(ix.parts)
		ix.cover(l.primary.parts)
	}
	ix.kind, err = kindOf(ix)
	return ix, err
}

func (ix *index) cover(parts []part) {
	for _, p := range parts {
		c := ix.table.schema[p.ordinal]
		if p.prefix > 0 || c.Virtual || types.IsTextBlob(c.Type) || slices.Contains(ix.covered, p.ordinal) {
			continue
		}
		ix.covered = append(ix.covered, p.ordinal)
		if !p.Reversible() {
			ix.carried = append(ix.carried, p.ordinal)
		}
	}
}

func (ix *index) isPrimary() bool { return ix == ix.table.primary }
func (ix *index) span() kv.Span   { return kv.Prefix(ix.prefix) }

// coarse reports whether its keys say too little to tell which rows are wanted, or their order.
func (ix *index) coarse() bool { return ix.prefixes != nil || ix.loose || !ix.isOrdinary() }

// key returns the prefix and the parts of r's key, and whether one of them is NULL.
func (ix *index) key(ctx *sql.Context, r value.Row, spareBytes int) (key []byte, hasNull bool, err error) {
	key = append(make([]byte, 0, len(ix.prefix)+10*len(ix.parts)+spareBytes), ix.prefix...)
	for i := range ix.parts {
		hasNull = hasNull || r[ix.parts[i].ordinal].IsNull()
	}
	if ix.isTwin {
		key, err = ix.appendCounted(ctx, key, r)
		return key, hasNull, err
	}
	for i := range ix.parts {
		p := &ix.parts[i]
		if key, err = p.stored.appendPart(ctx, key, r[p.ordinal], p.prefix); err != nil {
			return nil, false, err
		}
	}
	if ix.def.Counted && !hasNull {
		key, err = ix.distinguish(ctx, key, r)
	}
	return key, hasNull, err
}

// differs reports whether the parts of two rows are not stored alike.
func (ix *index) differs(ctx *sql.Context, a, b value.Row) bool {
	for i := range ix.parts {
		if ordinal := ix.parts[i].ordinal; !row.Same(ctx, a[ordinal], b[ordinal]) {
			return true
		}
	}
	return false
}

// bareEntry is the value of most entries. It is shared: values are never modified.
var bareEntry = kv.NewValue([]byte{0})

func (ix *index) entry(ctx *sql.Context, r value.Row, locator []byte) (indexEntry, error) {
	key, hasNull, err := ix.key(ctx, r, len(locator))
	if err != nil {
		return indexEntry{}, err
	}
	e := indexEntry{ix, kv.Write{Key: key, Value: bareEntry}, ix.def.Unique && !hasNull}
	if !e.exclusive {
		e.Key, locator = append(key, locator...), nil
		if len(ix.carried) == 0 {
			return e, nil
		}
	}
	var buf [64]byte
	data := codec.AppendBytes(buf[:0], locator)
	for _, i := range ix.carried {
		if data, err = ix.table.format.AppendField(ctx, data, i, r[i]); err != nil {
			return indexEntry{}, err
		}
	}
	e.Value = kv.NewValue(data)
	return e, nil
}

var errMalformedEntry = errors.New("malformed index entry")

func (ix *index) splitEntry(key []byte, value kv.Value) (locator, fields []byte, err error) {
	in := codec.NewReader(value.Data())
	if locator = in.Bytes(); len(locator) == 0 {
		locator = key[len(ix.prefix):]
		for range ix.parts {
			_, locator = sortkey.Cut(locator)
		}
	}
	if in.Err() != nil || len(locator) == 0 {
		return nil, nil, fmt.Errorf("%w in %s", errMalformedEntry, ix.def.Name)
	}
	return locator, in.Take(in.Len()), nil
}

// rowKey returns the key of the row that an entry points to.
func (ix *index) rowKey(key []byte, value kv.Value) ([]byte, error) {
	locator, _, err := ix.splitEntry(key, value)
	return slices.Concat(ix.table.primary.prefix, locator), err
}

// decodeEntry reads a row's covered columns into r.
func (ix *index) decodeEntry(ctx *sql.Context, d *value.Decoder, r value.Row, key []byte, entry kv.Value) error {
	locator, data, err := ix.splitEntry(key, entry)
	if err != nil {
		return err
	}
	fields := value.Fields{Data: data}
	if err = d.Begin(r, &fields); err == nil {
		err = d.Finish(r, &fields)
	}
	ix.decodeKey(d, r, key[len(ix.prefix):])
	ix.table.primary.decodeKey(d, r, locator)
	return row.Failed(ctx, err)
}

func (ix *index) decodeKey(d *value.Decoder, r value.Row, rest []byte) {
	for i := range ix.parts {
		var encoded []byte
		encoded, rest = sortkey.Cut(rest)
		if ix.parts[i].Reversible() {
			d.SetFromKey(r, ix.def.Parts[i].Column, encoded)
		}
	}
}

// duplicate returns MySQL's error for a row, as it is stored, that collides with another.
func (ix *index) duplicate(ctx *sql.Context, r value.Row) error {
	if z := ix.table.zone(ctx); z != nil {
		r = slices.Clone(r)
		show(z, ix.table.schema, r)
	}
	values := make([]string, len(ix.parts))
	for i, p := range ix.parts {
		values[i] = quoteKeyPart(ctx, r[p.ordinal], ix.table.schema[p.ordinal].Type, p.prefix)
	}
	return sqlerr.Duplicate.New("Duplicate entry '%.64s' for key '%s.%s'", strings.Join(values, "-"), ix.table.def.Name, ix.def.Name)
}

// quoteKeyPart reads no large value from the store.
func quoteKeyPart(ctx *sql.Context, v value.Value, t sql.Type, prefix int) string {
	const longest = 64
	if row.IsLarge(v) {
		return "..."
	}
	text, _ := expr.Text(&expr.Env{Ctx: ctx}, v, t)
	length := min(cmp.Or(prefix, longest), longest)
	if !types.IsBinaryType(t) && !types.IsBit(t) {
		return fmt.Sprintf("%.*s", length, text)
	}
	var quoted []byte
	for _, b := range []byte(text[:min(len(text), length)]) {
		if ' ' <= b && b <= '~' {
			quoted = append(quoted, b)
		} else {
			quoted = fmt.Appendf(quoted, `\x%02X`, b)
		}
	}
	return string(quoted)
}
