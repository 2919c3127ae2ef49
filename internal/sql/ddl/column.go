package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/storage"
)

// column returns one that must exist.
func (e *edit) column(named string) *catalog.Column {
	i := e.find(parse.ColumnObject, named)
	if i < 0 {
		fail(errUnknownColumn.New("Unknown column '%s' in '%s'", named, e.To.Name))
	}
	return &e.To.Columns[i]
}

// withID returns nil for a column that has been dropped.
func (e *edit) withID(id row.ColumnID) *catalog.Column {
	if i := e.To.ColumnWithID(id); i >= 0 {
		return &e.To.Columns[i]
	}
	return nil
}

// successor returns what has become of the column that had a name before the statement, or nil.
func (e *edit) successor(oldName string) *catalog.Column {
	if i := e.from.ColumnNamed(oldName); i >= 0 {
		return e.withID(e.from.Columns[i].ID)
	}
	return nil
}

// claim returns the column that a clause changes or renames. As in MySQL, that goes by the
// name which it had before the statement, so two columns can swap theirs, and each is changed once.
func (e *edit) claim(oldName string) *catalog.Column {
	c := e.successor(oldName)
	if c == nil || c.ForIndex || slices.Contains(e.claimed, c.ID) {
		fail(errUnknownColumn.New("Unknown column '%s' in '%s'", oldName, e.To.Name))
	}
	e.claimed = append(e.claimed, c.ID)
	return c
}

func (e *edit) addColumn(c catalog.Column) *catalog.Column {
	const maxColumns = 4096
	if len(e.To.Columns) == maxColumns {
		fail(errTooManyColumns.New("Too many columns"))
	}
	e.To.LastColumn++
	c.ID = e.To.LastColumn
	e.To.Columns = append(e.To.Columns, c)
	return e.withID(c.ID)
}

// defineColumns gives the table its new list of columns, as yet without their new expressions.
func (e *edit) defineColumns(clauses []parse.Clause) {
	var defined []row.ColumnID
	for _, clause := range clauses {
		switch clause := clause.(type) {
		case *parse.RenameClause:
			if clause.Object == parse.ColumnObject {
				e.claim(clause.From).Name = checkColumnName(clause.To)
			}
		case *parse.ColumnClause:
			defined = append(defined, e.defineColumn(clause))
		}
	}
	for i, clause := range only[*parse.ColumnClause](clauses) {
		if clause.First || clause.After != "" {
			e.place(defined[i], clause.After)
		}
	}
	for _, result := range e.selected {
		e.addSelected(result)
	}
	e.putHiddenLast()
	seen := map[string]bool{}
	for _, c := range e.To.Columns {
		if seen[strings.ToLower(c.Name)] {
			fail(errDuplicateColumn.New("Duplicate column name '%s'", c.Name))
		}
		seen[strings.ToLower(c.Name)] = true
	}
}

func checkColumnName(named string) string {
	checkName(errColumnName, parse.ColumnObject, named)
	if strings.Contains(strings.ToLower(named), sql.HiddenSystemColumnPrefix) {
		fail(errColumnName.New("Incorrect column name '%s'", named))
	}
	return named
}

func (e *edit) defineColumn(clause *parse.ColumnClause) row.ColumnID {
	c := catalog.Column{
		Name: checkColumnName(clause.Name), Nullable: !clause.NotNull && !clause.AutoIncrement, AutoIncrement: clause.AutoIncrement,
		Virtual: clause.Generated != nil && !clause.Stored, Hidden: clause.Invisible,
		Comment: checkComment(errLongColumnComment, clause.Name, clause.Comment, 1024),
	}
	e.declareType(&c, clause.Type)
	if clause.Old == "" {
		e.checkNewMembers(&c, new(catalog.Column))
		c.ID = e.addColumn(c).ID
	} else {
		old := e.claim(clause.Old)
		e.checkNewMembers(&c, old)
		c.ID, c.Fill = old.ID, old.Fill
		*old = c
	}
	e.declared[c.ID] = clause
	return c.ID
}

// place moves a column after another, or to the front.
func (e *edit) place(id row.ColumnID, after string) {
	moved, from := *e.withID(id), e.To.ColumnWithID(id)
	e.To.Columns = slices.Delete(e.To.Columns, from, from+1)
	to := 0
	if after != "" {
		to = e.To.ColumnWithID(e.column(after).ID) + 1
	}
	e.To.Columns = slices.Insert(e.To.Columns, to, moved)
}

// putHiddenLast lets the expression of an index read any generated column, as those are computed in order.
func (e *edit) putHiddenLast() {
	rank := map[bool]int{true: 1}
	slices.SortStableFunc(e.To.Columns, func(a, b catalog.Column) int { return rank[a.ForIndex] - rank[b.ForIndex] })
}

// addSelected adds a column of CREATE TABLE ... SELECT at the end. If the statement declares it too, that definition is used.
func (e *edit) addSelected(result plan.Result) {
	if i := e.find(parse.ColumnObject, result.Name); i >= 0 && e.declared[e.To.Columns[i].ID] != nil {
		c := e.To.Columns[i]
		e.To.Columns = append(slices.Delete(e.To.Columns, i, i+1), c)
		return
	}
	c := catalog.Column{Type: e.typeOfValue(result.Value.T)}
	if table, ok := result.Table.(*storage.Table); ok && table.Schema().Columns[result.Ordinal].Type.Equals(result.Value.T) {
		original := table.Table.Columns[result.Ordinal]
		c = catalog.Column{Type: original.Type, Zerofill: original.Zerofill, Width: original.Width, Comment: original.Comment, OnUpdate: original.OnUpdate}
		c.Default, c.NoDefault = original.Default, original.NoDefault // as in MySQL, a default reads the new table's columns by name
		setExtra(&c, original.Bounds())
		if original.AutoIncrement {
			c.Default = "0"
		}
	} else if !result.Value.Null {
		c.Default = zeroOf(must(c.Type.SQL()))
	}
	c.Name, c.Nullable = checkColumnName(result.Name), result.Value.Null
	e.addColumn(c)
}

// zeroOf returns the default that MySQL gives to a selected expression that is never NULL, or "" if it gives none.
func zeroOf(t sql.Type) string {
	switch {
	case types.IsNumber(t):
		return "0"
	case types.IsText(t) && !types.IsTextBlob(t):
		return "''"
	case t.Type() == sqltypes.Time:
		return "'00:00:00'"
	}
	return ""
}

// checkColumns checks the rules that span the table's columns.
func (e *edit) checkColumns() {
	t, visible, stored, auto := e.To, 0, 0, 0
	for _, c := range t.Columns {
		if !c.Hidden && !c.ForIndex {
			visible++
		}
		if !c.ForIndex {
			stored++
		}
		if c.AutoIncrement {
			auto++
		}
	}
	if len(e.declared) > 0 {
		checkRowSize(t)
	}
	// Behind another part, MyISAM would count for each value of that part. A table that an earlier release accepted can still be altered.
	isIndexed := func(ix catalog.Index) bool { return ix.Has(t.Columns[t.AutoColumn()].ID) }
	isKeyed := auto == 0 || leadsWithAutoColumn(t) || e.from.AutoColumn() >= 0 && !leadsWithAutoColumn(e.from) && slices.ContainsFunc(t.Indexes, isIndexed)
	switch {
	case stored == 0 && e.from.Name != "":
		fail(errLastColumn.New("You can't delete all columns with ALTER TABLE; use DROP TABLE instead"))
	case stored == 0:
		fail(errNoColumns.New("A table must have at least 1 column"))
	case visible == 0:
		fail(errAllInvisible.New("A table must have at least one visible column."))
	case auto > 1 || !isKeyed:
		fail(errAutoColumn.New("Incorrect table definition; there can be only one auto column and it must be the first column of a key: add KEY (column)"))
	}
}

func leadsWithAutoColumn(t *catalog.Table) bool {
	id := t.Columns[t.AutoColumn()].ID
	return slices.ContainsFunc(t.Indexes, func(ix catalog.Index) bool { return ix.IsOrdinary() && len(ix.Parts) > 0 && ix.Parts[0].Column == id })
}

// setExtra writes what release 0.1.0 shows as a column's Extra, and the bounds.
func setExtra(c *catalog.Column, bounds string) {
	c.Extra = map[bool]string{true: "auto_increment"}[c.AutoIncrement]
	if bounds != "" {
		c.Extra += "[" + bounds + "]"
	}
}

// collation is the table's default.
func (e *edit) collation() sql.CollationID {
	return cmp.Or(must(catalog.ParseCollation(e.To.Collation)), catalog.DefaultCollation)
}
