package mend

import (
	"cmp"
	"fmt"
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
)

// jsonColumn is a column of JSON_TABLE, or a NESTED PATH, or the whole table.
type jsonColumn struct {
	*plan.JSONTableColOpts // nil unless it is a column
	path                   document.Path
	nested                 []jsonColumn
	first, end             int // where it is in the row
	onEmpty, onError       any
}

func newJSONColumn(ctx *sql.Context, def plan.JSONTableCol, first int, outer sql.Row) (c jsonColumn, err error) {
	c = jsonColumn{JSONTableColOpts: def.Opts, first: first, end: first}
	if def.Opts == nil || !c.ForOrd {
		c.path, err = document.ParsePath(def.Path)
	}
	if def.Opts != nil && err == nil {
		c.end++
		if c.onEmpty, err = c.DefEmptyVal.Eval(ctx, outer); err == nil {
			c.onError, err = c.DefErrorVal.Eval(ctx, outer)
		}
	}
	for i := 0; i < len(def.NestedCols) && err == nil; i++ {
		var inner jsonColumn
		inner, err = newJSONColumn(ctx, def.NestedCols[i], c.end, outer)
		c.nested, c.end = append(c.nested, inner), inner.end
	}
	return c, err
}

func buildJSONTable(ctx *sql.Context, n *plan.JSONTable, outer sql.Row) (sql.RowIter, error) {
	table, err := newJSONColumn(ctx, plan.JSONTableCol{Path: n.RootPath, NestedCols: n.Cols}, 0, outer)
	if err != nil {
		return nil, err
	}
	v, err := n.DataExpr.Eval(ctx, outer)
	if err == nil {
		v, err = sql.UnwrapAny(ctx, v)
	}
	if err != nil || v == nil {
		return sql.RowsToRowIter(), err
	}
	doc, err := documentOf(ctx, v, "json_table", 1)
	return &jsonRows{levels: []jsonLevel{{of: &table, values: table.path.Values(doc)}}, row: make(sql.Row, table.end)}, err
}

// jsonRows walks a document depth first. A value makes a row of its own if its nested paths find nothing.
type jsonRows struct {
	levels []jsonLevel // still to be read, the last first
	row    sql.Row
}

type jsonLevel struct {
	of     *jsonColumn
	values []any
	done   int
}

func (r *jsonRows) Next(ctx *sql.Context) (_ sql.Row, err error) {
	for len(r.levels) > 0 {
		depth := len(r.levels)
		level := &r.levels[depth-1]
		if level.done == len(level.values) {
			clear(r.row[level.of.first:level.of.end])
			r.levels = r.levels[:depth-1]
			continue
		}
		level.done++
		columns, v, ordinal := level.of.nested, level.values[level.done-1], level.done
		for i := len(columns) - 1; i >= 0; i-- {
			if c := &columns[i]; c.JSONTableColOpts != nil {
				if r.row[c.first], err = c.value(ctx, v, ordinal); err != nil {
					return nil, err
				}
			} else if values := c.path.Values(v); len(values) > 0 {
				r.levels = append(r.levels, jsonLevel{of: c, values: values})
			}
		}
		if len(r.levels) == depth {
			return r.row.Copy(), nil
		}
	}
	return nil, io.EOF
}

func (*jsonRows) Close(*sql.Context) error { return nil }

func (c *jsonColumn) value(ctx *sql.Context, doc any, ordinal int) (any, error) {
	found := c.path.Values(doc)
	switch {
	case c.ForOrd:
		return ordinal, nil
	case c.Exists:
		return c.convert(ctx, min(len(found), 1))
	case len(found) == 0 && c.ErrorOnEmpty:
		return nil, fmt.Errorf("missing value for JSON_TABLE column '%s'", c.Name)
	case len(found) == 0:
		return c.fallBack(ctx, c.onEmpty)
	case len(found) > 1:
		found = []any{found}
	}
	v, err := c.convert(ctx, found[0])
	if err != nil && !c.ErrorOnError {
		return c.fallBack(ctx, c.onError)
	}
	return v, err
}

// fallBack converts a DEFAULT, which should be JSON text.
func (c *jsonColumn) fallBack(ctx *sql.Context, v any) (any, error) {
	if v == nil {
		return nil, nil
	} else if doc, err := documentOf(ctx, v, "json_table", 1); err == nil {
		v = doc
	}
	return c.convert(ctx, v)
}

func (c *jsonColumn) convert(ctx *sql.Context, v any) (_ any, err error) {
	if types.IsJSON(c.Type) {
		return types.JSONDocument{Val: v}, nil
	}
	switch v.(type) {
	case []any, map[string]any:
		return nil, fmt.Errorf("can't store an array or an object in the scalar JSON_TABLE column '%s'", c.Name)
	case bool, float64:
		if types.IsText(c.Type) {
			v, err = types.JSONDocument{Val: v}.JSONString()
		}
	}
	convert := c.Type.Convert
	if number, ok := c.Type.(sql.RoundingNumberType); ok {
		convert = number.ConvertRound
	}
	converted, inRange, invalid := convert(ctx, v)
	if cmp.Or(err, invalid) != nil || inRange != sql.InRange {
		return nil, sql.ErrInvalidJSONText.New(1, "JSON_TABLE", "Invalid value.")
	}
	return converted, nil
}
