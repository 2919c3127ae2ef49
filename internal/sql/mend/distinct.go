package mend

import (
	"encoding/hex"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/codec"
	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/sortkey"
)

// go-mysql-server tells values apart by how they print. So 'a' and 'A' are two
// in any collation, and NULL is the same as '<nil>'.

// appendKey appends bytes that are the same for two values if they are equal in type t.
func appendKey(ctx *sql.Context, dst []byte, t sql.Type, v any) ([]byte, error) {
	v, err := sql.UnwrapAny(ctx, v)
	if err != nil || v == nil {
		return append(dst, 0), err
	}
	dst = append(dst, 1)
	if text, ok := v.(string); ok && types.IsTime(t) {
		v = compared(ctx, text)
	} else if types.IsJSON(t) {
		v, err = asDocument(ctx, v)
		return document.AppendKey(dst, v), err
	}
	if keys, ok := sortkey.For(t); ok {
		if key, _, err := keys.Locate(ctx, v, 0); err != nil || string(key) != sortkey.AboveNull {
			return append(dst, key...), err
		}
	}
	printed, err := t.SQL(ctx, nil, v)
	return codec.AppendBytes(dst, printed.Raw()), err
}

// keyType returns the type to give appendKey for the sides of an equality, or nil if there is none.
func keyType(ctx *sql.Context, left, right sql.Expression) sql.Type {
	switch l, r := left.Type(ctx), right.Type(ctx); {
	case types.IsTime(l) && (types.IsTime(r) || types.IsText(r)), types.IsText(l) && types.IsTime(r):
		return types.DatetimeMaxPrecision
	case types.IsJSON(l) || types.IsJSON(r):
		return types.JSON
	case l.Equals(r):
		return l
	case types.IsBinaryType(l) && types.IsBinaryType(r):
		return types.LongBlob
	}
	return commonType(ctx, []sql.Expression{left, right})
}

// keySet holds what appendKey returns.
type keySet map[string]struct{}

// add reports whether the key is new.
func (s keySet) add(key []byte) bool {
	before := len(s)
	s[string(key)] = struct{}{}
	return len(s) > before
}

func buildDistinct(ctx *sql.Context, builder sql.NodeExecBuilder, source sql.Node, row sql.Row) (sql.RowIter, error) {
	rows, err := builder.Build(ctx, source, row)
	if err != nil {
		return nil, err
	}
	return iters.NewDistinctIter(ctx, rows, &rowHasher{schema: source.Schema(ctx)}), nil
}

// NewHasher returns what gives equal rows, and no others, the same hash.
func NewHasher(schema sql.Schema) iters.DistinctHasher { return &rowHasher{schema: schema} }

type rowHasher struct {
	schema sql.Schema
	key    []byte
}

// HashOf leaves out the outer query's columns, which a subquery's rows may begin with.
func (h *rowHasher) HashOf(ctx *sql.Context, row sql.Row) (_ uint64, err error) {
	h.key = h.key[:0]
	for i, v := range row[max(0, len(row)-len(h.schema)):] {
		if h.key, err = appendKey(ctx, h.key, h.schema[i].Type, v); err != nil {
			return 0, err
		}
	}
	return xxh3.Hash(h.key), nil
}

func mendCountDistinct(count *aggregation.CountDistinct) sql.Expression {
	arguments := slices.Clone(count.Children())
	for i, e := range arguments {
		switch e.(type) {
		case *identity, *expression.Star:
			return nil
		}
		arguments[i] = &identity{e}
	}
	return aggregation.NewCountDistinct(arguments...).WithId(count.Id())
}

// identity is a short text that stands for all values equal to its expression's.
type identity struct{ sql.Expression }

func (*identity) Type(*sql.Context) sql.Type   { return types.Text }
func (e *identity) Children() []sql.Expression { return []sql.Expression{e.Expression} }

func (*identity) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &identity{children[0]}, nil
}

func (e *identity) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	v, err := e.Expression.Eval(ctx, row)
	if err != nil || v == nil {
		return nil, err
	}
	key, err := appendKey(ctx, nil, e.Expression.Type(ctx), v)
	sum := xxh3.Hash128(key).Bytes()
	return hex.EncodeToString(sum[:]), err
}
