package mend

import (
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// loadIter yields the rows of LOAD DATA LOCAL. go-mysql-server's ends a line inside
// quotes or after an escape, keeps doubled quotes, takes any "NULL" for a NULL,
// ignores the character set, and gives SET the wrong columns.
type loadIter struct {
	*plan.LoadData
	file    io.Closer
	lines   *delimited
	charset sql.CharacterSetID // of the file, if the statement names one
	named   []int              // the ordinals of the columns that the INSERT expects, in its order
	fed     []int              // those of them that fields go to
}

func buildLoad(ctx *sql.Context, n *plan.LoadData) (_ sql.RowIter, err error) {
	if _, allowed, _ := sql.SystemVariables.GetGlobal("local_infile"); allowed == int8(0) {
		return nil, sqlerr.NoFileAccess.New("Loading local data is disabled, as local_infile is 0")
	}
	it := &loadIter{LoadData: n}
	if it.charset, err = sql.ParseCharacterSet(n.Charset); err != nil {
		return nil, err
	} else if n.Charset != "" && it.charset.Encoder() == nil {
		return nil, sql.ErrCharSetNotYetImplementedTemp.New(n.Charset)
	}
	for _, name := range n.ColNames {
		it.named = append(it.named, n.DestSch.IndexOfColName(name))
	}
	if it.fed = it.named; len(it.named) == 0 {
		for i := range n.DestSch {
			it.named = append(it.named, i)
		}
		if !slices.ContainsFunc(n.UserVars, func(e sql.Expression) bool { return e != nil }) {
			it.fed = it.named
		}
	}
	file, err := ctx.LoadInfile(n.File)
	if err != nil {
		return nil, err
	}
	it.file, it.lines = file, newDelimited(n, file)
	for left := n.IgnoreNum; left > 0 && !it.lines.atEnd(); left-- {
		it.lines.skipLine()
	}
	return it, nil
}

// ignoreGeneratedFields has a LOAD DATA compute a generated column, not take it from the file.
// With its name blanked, the INSERT passes over that field.
func ignoreGeneratedFields(n *plan.InsertInto) {
	load, ok := n.Source.(*plan.LoadData)
	if !ok || len(load.ColNames) > 0 { // the planner refuses a list that names one
		return
	}
	n.ColumnNames = make([]string, len(load.DestSch))
	for i, c := range load.DestSch {
		if c.Generated == nil {
			n.ColumnNames[i] = c.Name
		}
	}
}

func (it *loadIter) Next(ctx *sql.Context) (sql.Row, error) {
	fields, err := it.lines.line(len(it.UserVars))
	if err != nil {
		return nil, err
	}
	r, err := it.assign(ctx, fields)
	for i, set := range it.SetExprs {
		if set != nil && err == nil {
			r[i], err = set.Eval(ctx, r)
		}
	}
	ordered := make(sql.Row, len(r))
	for position, i := range it.named {
		ordered[position] = r[i]
	}
	return ordered, err
}

// assign gives each field to its variable or its column, and returns a row of the table.
// A column that gets no field has its default.
func (it *loadIter) assign(ctx *sql.Context, fields []any) (r sql.Row, err error) {
	r, given, columns := make(sql.Row, len(it.DestSch)), make([]bool, len(it.DestSch)), it.fed
	for position := 0; position < len(it.UserVars) && err == nil; position++ {
		var field any
		if position < len(fields) {
			field = fields[position]
		}
		if set, ok := it.UserVars[position].(*expression.SetField); ok {
			err = ctx.SetUserVariable(ctx, set.LeftChild.(*expression.UserVar).Name, it.valueOf(field, types.LongText), types.LongText)
		} else if len(columns) > 0 {
			i := columns[0]
			r[i], given[i], columns = it.valueOf(field, it.DestSch[i].Type), position < len(fields), columns[1:]
		}
	}
	for _, i := range it.named {
		if c := it.DestSch[i]; !given[i] && err == nil {
			if r[i], err = c.Default.Eval(ctx, r); r[i] == nil && !c.Nullable && !c.AutoIncrement {
				r[i] = c.Type.Zero()
			}
		}
	}
	return r, err
}

func (it *loadIter) valueOf(field any, t sql.Type) any {
	switch text, ok := field.(string); {
	case ok && text == "" && types.IsNumber(t):
		return t.Zero()
	case ok && it.Charset != "" && (types.IsTextOnly(t) || hasMembers(t) || types.IsJSON(t)):
		if decoded, ok := it.charset.Encoder().Decode([]byte(text)); ok {
			return string(decoded)
		}
	}
	return field
}

func (it *loadIter) Close(*sql.Context) error { return it.file.Close() }
