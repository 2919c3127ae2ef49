package parse

import "github.com/dolthub/vitess/go/vt/sqlparser"

// queryOrWrite parses the statements that may begin with WITH.
func (g *grammar) queryOrWrite() sqlparser.Statement {
	with := g.with()
	verb := g.takeOne("insert", "update", "delete", "replace")
	if verb == "" {
		return g.queryAfter(with)
	}
	for g.takeOne("low_priority", "high_priority", "delayed") != "" { // these only advise
	}
	switch verb {
	case "update":
		return g.update(with)
	case "delete":
		return g.delete(with)
	}
	return g.insert(&sqlparser.Insert{With: with, Action: verb, Ignore: g.ignore()})
}

func (g *grammar) ignore() string {
	if g.take("ignore") {
		return sqlparser.IgnoreStr
	}
	return ""
}

func (g *grammar) insert(insert *sqlparser.Insert) sqlparser.Statement {
	g.take("high_priority")
	g.take("into")
	insert.Table = g.wholeTable()
	if g.take("set") {
		var row sqlparser.ValTuple
		for _, a := range g.assignments() {
			insert.Columns, row = append(insert.Columns, a.Name.Name), append(row, a.Expr)
		}
		insert.Rows = g.aliasedRows(sqlparser.Values{row})
	} else {
		insert.Columns, insert.Rows = g.insertedColumns(), g.insertedRows()
	}
	if g.take("on") {
		g.expect("duplicate key update")
		insert.OnDup = sqlparser.OnDup(g.assignments())
	}
	insert.Returning = g.returning()
	return insert
}

// insertedColumns returns nil if there is no list, or if the parenthesis that comes next is around the rows.
func (g *grammar) insertedColumns() sqlparser.Columns {
	if g.take("( )") {
		return sqlparser.Columns{}
	} else if g.ahead(1).Is("(", "select", "with", "table", "values", "value") && !g.ahead(2).Is(",", ")", ".") {
		return nil
	}
	return g.optionalColumns(g.targetColumn)
}

func (g *grammar) insertedRows() sqlparser.InsertRows {
	parentheses := 0
	for g.ahead(parentheses).Is("(") {
		parentheses++
	}
	if !g.ahead(parentheses).Is("values", "value") || g.opensQuery(g.next+parentheses-1) {
		return g.query()
	}
	g.next += parentheses + 1
	rows := separated(g, func() sqlparser.ValTuple {
		g.take("row")
		if g.take("( )") {
			return sqlparser.ValTuple{}
		}
		return enclosed(g, g.expr)
	})
	for range parentheses {
		g.expect(")")
	}
	return g.aliasedRows(rows)
}

// aliasedRows parses the names by which ON DUPLICATE KEY UPDATE may know a new row.
func (g *grammar) aliasedRows(rows sqlparser.Values) *sqlparser.AliasedValues {
	aliased := &sqlparser.AliasedValues{Values: rows, As: g.tableAlias()}
	if !aliased.As.IsEmpty() {
		aliased.Columns = g.optionalColumns(g.columnIdent)
	}
	return aliased
}

func (g *grammar) assignments() sqlparser.AssignmentExprs {
	return separated(g, func() *sqlparser.AssignmentExpr {
		name := g.columnName()
		g.expect("=", ":=")
		return &sqlparser.AssignmentExpr{Name: name, Expr: g.expr()}
	})
}

func (g *grammar) returning() sqlparser.SelectExprs {
	if !g.take("returning") {
		return nil
	}
	return separated(g, g.selectItem)
}

func (g *grammar) update(with *sqlparser.With) sqlparser.Statement {
	u := &sqlparser.Update{With: with, Ignore: g.ignore(), TableExprs: g.tables()}
	g.expect("set")
	u.Exprs, u.Where, u.OrderBy, u.Limit, u.Returning = g.assignments(), g.condition(sqlparser.WhereStr), g.orderBy(), g.limit(), g.returning()
	return u
}

func (g *grammar) delete(with *sqlparser.With) sqlparser.Statement {
	d := &sqlparser.Delete{With: with}
	for !g.ahead(1).Is(",", ".") && g.peek().Is("low_priority", "quick", "ignore") {
		if g.advance().Is("ignore") {
			d.Comments = sqlparser.Comments{[]byte(ignoreComment)}
		}
	}
	from := g.take("from")
	targets := separated(g, func() sqlparser.TableName {
		name := g.wholeTable()
		g.take(". *")
		return name
	})
	if g.take("using") || !from && g.take("from") {
		d.Targets, d.TableExprs, d.Where = targets, g.tables(), g.condition(sqlparser.WhereStr)
		return d
	}
	g.require(from && len(targets) == 1)
	d.TableExprs = sqlparser.TableExprs{&sqlparser.AliasedTableExpr{Expr: targets[0], As: g.tableAlias()}}
	g.refusePartitions()
	d.Where, d.OrderBy, d.Limit, d.Returning = g.condition(sqlparser.WhereStr), g.orderBy(), g.limit(), g.returning()
	return d
}

// load parses what follows LOAD.
func (g *grammar) load() sqlparser.Statement {
	g.expect("data")
	load := &sqlparser.Load{Local: sqlparser.BoolVal(g.take("local"))}
	g.expect("infile")
	load.Infile = g.quoted()
	if load.IgnoreOrReplace = g.ignore(); load.IgnoreOrReplace == "" {
		load.IgnoreOrReplace = g.takeOne(sqlparser.ReplaceStr)
	}
	g.expect("into table")
	load.Table, load.Charset, load.Fields, load.Lines = g.wholeTable(), g.optionalCharset(), g.fieldFormat(), g.lineFormat()
	if g.take("ignore") {
		load.IgnoreNum = g.wholeNumber()
		g.expect("lines", "rows")
	}
	load.Columns = g.optionalColumns(g.columnIdent)
	if g.take("set") {
		load.SetExprs = g.assignments()
	}
	return load
}

func (g *grammar) fieldFormat() *sqlparser.Fields {
	if g.takeOne("fields", "columns") == "" {
		return nil
	}
	for fields := new(sqlparser.Fields); ; {
		switch option := g.takeOne("terminated by", "escaped by", "enclosed by", "optionally enclosed by"); option {
		case "":
			return fields
		case "terminated by":
			fields.TerminatedBy = g.separator()
		case "escaped by":
			fields.EscapedBy = g.separator()
		default:
			fields.EnclosedBy = &sqlparser.EnclosedBy{Optionally: option != "enclosed by", Delim: g.separator()}
		}
	}
}

func (g *grammar) lineFormat() *sqlparser.Lines {
	if !g.take("lines") {
		return nil
	}
	for lines := new(sqlparser.Lines); ; {
		switch {
		case g.take("starting by"):
			lines.StartingBy = g.separator()
		case g.take("terminated by"):
			lines.TerminatedBy = g.separator()
		default:
			return lines
		}
	}
}

func (g *grammar) separator() *sqlparser.SQLVal {
	if g.peek().Kind == Bytes {
		return g.bytesLiteral()
	}
	return g.textLiteral()
}
