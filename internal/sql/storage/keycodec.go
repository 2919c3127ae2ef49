package storage

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/sql/value"
)

// keyCodec makes one part of an index's keys. Its sortkey.Codec places a value of any other type among the column's.
type keyCodec struct {
	sortkey.Codec
	typ *value.Type // the column's, with the weights of that Codec
}

func newKeyCodec(c sortkey.Codec, t value.Type) keyCodec {
	if t.Form() == value.FormBytes {
		t = value.Type{Kind: value.KindVarChar, Collation: &value.Collation{Weights: c.Weights()}}
	}
	return keyCodec{c, &t}
}

// appendPart appends the part for one of the column's values. If prefix is not 0, only that many characters of a string count.
func (c *keyCodec) appendPart(ctx *sql.Context, dst []byte, v value.Value, prefix int) (_ []byte, err error) {
	if v.Form() > value.FormBytes {
		if v, err = row.Stored(ctx, v); err != nil {
			return nil, err
		}
	}
	return value.AppendKey(dst, c.typ, v, prefix), nil
}

// appendEqualTo appends the part of the value that equals v, which is of type t, or returns false if the column can have none.
func (c *keyCodec) appendEqualTo(ctx *sql.Context, dst []byte, v value.Value, t sql.Type) (_ []byte, possible bool, _ error) {
	if form := v.Form(); c.typ.Kind == value.KindInt && (form == value.FormInt || form == value.FormUint) {
		return value.AppendKey(dst, c.typ, v, 0), true, nil // as integers of all sizes share one encoding
	} else if form == value.FormBytes && c.typ.Kind == value.KindVarChar && types.IsTextOnly(t) {
		return value.AppendKey(dst, c.typ, v, 0), true, nil
	}
	boxed, err := row.Box(ctx, t, v)
	if err != nil {
		return nil, false, err
	}
	return c.AppendEqual(ctx, dst, boxed)
}

// sought returns the value of an indexed column as a search takes it.
func (l *layout) sought(ctx *sql.Context, ordinal int, v value.Value) any {
	boxed, _ := row.Box(ctx, l.schema[ordinal].Type, v) // only a document or a geometry can be malformed, and those have no ordinary index
	return boxed
}
