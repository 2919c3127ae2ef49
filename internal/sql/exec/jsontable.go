package exec

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/json"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

var (
	errMissingJSONValue = sqlerr.Code{Number: 3665, State: "22035"}
	errNotJSONScalar    = sqlerr.Code{Number: 3666, State: "2203F"}
)

// jsonRows is a JSON_TABLE, or a NESTED PATH in one.
type jsonRows struct {
	path    document.Path
	columns []jsonColumn
	nested  []jsonRows
	outputs columns // nested ones included
}

type jsonColumn struct {
	plan.JSONColumn
	path document.Path
}

func (c *compiler) jsonTable(n *plan.JSONTable) operator {
	table := c.jsonRows(&n.Rows)
	return func(x *execution, yield func() error) error {
		v, err := n.Document.Eval(x.Env)
		if err != nil || v.IsNull() {
			return err
		}
		memory := charge{x: x}
		defer memory.release()
		if err := memory.addDocument(v); err != nil {
			return err
		}
		doc, err := documentOf(x, v, n.Document.Type())
		if err != nil {
			return err
		}
		table.outputs.setNull(x)
		_, err = table.run(x, doc, yield)
		return err
	}
}

func (c *compiler) jsonRows(def *plan.JSONRows) jsonRows {
	parse := func(text string) document.Path {
		path, err := document.ParsePath(text)
		c.fail(err)
		return path
	}
	r := jsonRows{path: parse(def.Path), outputs: def.Outputs()}
	for _, column := range def.Columns {
		r.columns = append(r.columns, jsonColumn{JSONColumn: column})
		if !column.Ordinality {
			r.columns[len(r.columns)-1].path = parse(column.Path)
		}
	}
	for i := range def.Nested {
		r.nested = append(r.nested, c.jsonRows(&def.Nested[i]))
	}
	return r
}

// addDocument waits for room to parse v.
func (c *charge) addDocument(v value.Value) error {
	bytes, err := expr.DocumentBytes(c.x.Env, v)
	if err != nil {
		return err
	}
	return c.add(bytes)
}

func documentOf(x *execution, given value.Value, t sql.Type) (any, error) {
	v, err := row.Box(x.Ctx, t, given)
	if err == nil {
		v, err = sql.UnwrapAny(x.Ctx, v)
	}
	if err != nil {
		return nil, err
	}
	if raw, ok := v.([]byte); ok {
		v = string(raw)
	}
	text, isText := v.(string)
	if isText && !expr.IsJSONText(text) {
		return nil, sql.ErrInvalidJSONText.New(1, "json_table", text)
	}
	v = row.KeepIntegers(v)
	doc, err := json.GetJSONFromWrapperOrCoercibleString(x.Ctx, v, "json_table", 1)
	if text, ok := v.(string); ok && err != nil {
		err = sql.ErrInvalidJSONText.New(1, "json_table", text)
	} else if isText && err == nil {
		err = expr.CheckDepth(doc)
	}
	return doc, err
}

// run walks a document depth first, and reports whether its path found anything. A value
// makes a row of its own if its nested paths find nothing. It leaves its columns NULL.
func (r *jsonRows) run(x *execution, doc any, yield func() error) (found bool, err error) {
	matches := r.path.Values(doc)
	for i, match := range matches {
		err := x.step()
		for j := 0; j < len(r.columns) && err == nil; j++ {
			x.Columns[r.columns[j].ID], err = r.columns[j].value(x, match, i+1)
		}
		yielded := false
		for j := 0; j < len(r.nested) && err == nil; j++ {
			found, err = r.nested[j].run(x, match, yield)
			yielded = yielded || found
		}
		if !yielded && err == nil {
			err = yield()
		}
		if err != nil {
			return false, err
		}
	}
	r.outputs.setNull(x)
	return len(matches) > 0, nil
}

func (c *jsonColumn) value(x *execution, doc any, ordinal int) (value.Value, error) {
	if c.Ordinality {
		return c.convert(x, int64(ordinal))
	}
	found := c.path.Values(doc)
	switch {
	case c.Exists:
		return c.convert(x, int64(min(len(found), 1)))
	case len(found) == 0 && c.FailOnEmpty:
		return value.Null, errMissingJSONValue.New("Missing value for JSON_TABLE column '%s'", c.Name)
	case len(found) == 0:
		return c.fallBack(x, c.OnEmpty)
	case len(found) > 1:
		found = []any{found}
	}
	v, err := c.convert(x, found[0])
	if err != nil && !c.FailOnError {
		return c.fallBack(x, c.OnError)
	}
	return v, err
}

// fallBack converts a DEFAULT, which should be JSON text.
func (c *jsonColumn) fallBack(x *execution, e expr.Expr) (value.Value, error) {
	if e == nil {
		return value.Null, nil
	}
	v, err := e.Eval(x.Env)
	if err != nil || v.IsNull() {
		return value.Null, err
	}
	memory := charge{x: x}
	defer memory.release()
	if err := memory.addDocument(v); err != nil {
		return value.Null, err
	}
	if doc, err := documentOf(x, v, e.Type()); err == nil {
		return c.convert(x, doc)
	}
	boxed, err := row.Box(x.Ctx, e.Type(), v)
	if err != nil {
		return value.Null, err
	}
	return c.convert(x, boxed)
}

func (c *jsonColumn) convert(x *execution, v any) (value.Value, error) {
	if types.IsJSON(c.Type) && v != nil {
		return row.Document(v), nil
	}
	v = document.Scalar(v)
	switch v.(type) {
	case []any, map[string]any:
		return value.Null, errNotJSONScalar.New("Can't store an array or an object in the scalar column '%s' of JSON_TABLE", c.Name)
	}
	stored, err := expr.StoreScalar(x.Env, v, c.Type)
	stored, fits := c.Bounds.Apply(stored, c.Type)
	if err != nil || !fits {
		return value.Null, sql.ErrInvalidJSONText.New(1, "JSON_TABLE", "Invalid value.")
	}
	return stored, nil
}
