package storage

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
)

// conform returns r as it is to be stored. It does not modify r.
func (l *layout) conform(ctx *sql.Context, r value.Row) (value.Row, error) {
	r, err := l.fit(ctx, r)
	z := l.zone(ctx)
	if err != nil || z == nil {
		return r, err
	}
	r = slices.Clone(r)
	for i, c := range l.schema {
		if !r[i].IsNull() && l.format[i].Type.Kind == value.KindTimestamp && !c.Virtual {
			instant, err := z.Store(c.Name, r[i].Time())
			if err != nil {
				return nil, err
			}
			r[i] = value.Time(instant)
		}
	}
	return r, nil
}

// fit returns r with each value in its column's form, as keys and fields need it. Most rows are so already,
// but a rewrite, for one, hands an INT UNSIGNED to a BIGINT as it is. It does not modify r.
func (l *layout) fit(ctx *sql.Context, r value.Row) (_ value.Row, err error) {
	if len(r) != len(l.format) {
		return nil, sql.ErrUnexpectedRowLength.New(len(l.format), len(r))
	}
	copied := false
	for i, v := range r {
		t := &l.format[i].Type
		if t.Kind == value.KindChar && v.Form() == value.FormBytes && strings.HasSuffix(v.Text(), " ") {
			v = value.Text(strings.TrimRight(v.Text(), " ")) // a CHAR keeps no trailing spaces
		} else if suits(t, v) {
			continue
		}
		if !copied {
			r, copied = slices.Clone(r), true
		}
		if r[i], err = convertPlainly(ctx, l.schema[i].Type, v); err != nil {
			return nil, err
		}
	}
	return r, nil
}

// suits reports whether a value can be stored in a column as it is. A geometry or a vector must always be checked.
func suits(t *value.Type, v value.Value) bool {
	switch form := v.Form(); {
	case form == value.FormNull, form == value.FormBlob && t.Kind.CanBeLarge(), form == value.FormDocument && t.Kind == value.KindJSON:
		return true
	case form != t.Form():
		return false
	case t.Kind == value.KindInt && form == value.FormUint:
		return v.Uint()>>t.Bits == 0
	case t.Kind == value.KindInt:
		sign := v.Int() >> (t.Bits - 1)
		return sign == 0 || sign == -1
	case t.Kind == value.KindFloat:
		return float64(float32(v.Float())) == v.Float()
	}
	return t.Kind != value.KindGeometry && t.Kind != value.KindVector
}

// convertPlainly refuses a value that does not fit, whatever the sql_mode.
func convertPlainly(ctx *sql.Context, t sql.Type, v value.Value) (value.Value, error) {
	boxed, err := row.Box(ctx, t, v)
	if err != nil {
		return value.Null, err
	}
	converted, inRange, err := t.Convert(ctx, boxed)
	if err != nil {
		return value.Null, err
	} else if inRange != sql.InRange {
		return value.Null, sql.ErrValueOutOfRange.New(boxed, t)
	}
	return row.Unbox(converted), nil
}
