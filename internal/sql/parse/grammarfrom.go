package parse

import "github.com/dolthub/vitess/go/vt/sqlparser"

// from parses what follows the FROM of a query.
func (g *grammar) from() sqlparser.TableExprs {
	if !g.ahead(1).Is(".") && g.take("dual") {
		return nil
	}
	return g.tables()
}

// table parses an operand of a join.
func (g *grammar) table() sqlparser.TableExpr {
	switch {
	case g.ahead(1).Is("."):
	case g.take("lateral"):
		return g.derivedTable(true)
	case g.opensDerivedTable():
		return g.derivedTable(false)
	case g.take("("):
		return g.tablesUpTo(")")
	case g.take("{"): // ODBC's {oj a LEFT JOIN b ON c}
		g.token(Word)
		return g.tablesUpTo("}")
	case g.take("json_table"):
		return g.jsonTable()
	case g.ahead(1).Is("(") && g.atIdentifier(): // which the binder refuses
		call := callOf(g.identifier())
		g.arguments(call, anyArguments)
		return &sqlparser.TableFuncExpr{Name: call.Name.String(), Exprs: call.Exprs, Alias: g.tableAlias()}
	}
	table := &sqlparser.AliasedTableExpr{Expr: g.wholeTable()}
	table.AsOf, table.As, table.Hints = g.history(), g.tableAlias(), g.indexHints()
	return table
}

func (g *grammar) tablesUpTo(end string) sqlparser.TableExpr {
	tables := &sqlparser.ParenTableExpr{Exprs: g.tables()}
	g.expect(end)
	return tables
}

// wholeTable parses the name of a table where MySQL lets some of its partitions be chosen.
func (g *grammar) wholeTable() sqlparser.TableName {
	name := g.tableName()
	g.refusePartitions()
	return name
}

func (g *grammar) refusePartitions() {
	if g.sees("partition (") {
		g.refuse("Tables have no partitions; use WHERE instead")
	}
}

// tableAlias returns an empty name if there is none.
func (g *grammar) tableAlias() sqlparser.TableIdent {
	if g.take("as") || g.atIdentifier() && !g.sees("full join") && !g.sees("full outer") && !g.startsClause("returning") {
		return g.tableIdent()
	}
	return sqlparser.TableIdent{}
}

func (g *grammar) requiredAlias() sqlparser.TableIdent {
	if !g.take("as") && !g.atIdentifier() {
		g.failWith("Every derived table must have its own alias")
	}
	return g.tableIdent()
}

// opensDerivedTable tells ((SELECT 1)) a from ((SELECT 1) a) and ((t)).
func (g *grammar) opensDerivedTable() bool {
	open := g.next
	if !g.sees("(") {
		return false
	}
	if !g.at(g.closing(open) + 1).Is(")") { // or else it has no alias, and a run of parentheses would be passed once for each
		for g.closing(open+1) > 0 && g.closing(open+1) == g.closing(open)-1 {
			open++
		}
	}
	return g.opensQuery(open) || g.at(open+1).Is("values") && g.at(open+2).Is("(")
}

func (g *grammar) derivedTable(lateral bool) sqlparser.TableExpr {
	table := &sqlparser.AliasedTableExpr{Lateral: lateral, Expr: g.derivedRows(), As: g.requiredAlias()}
	switch columns := g.optionalColumns(g.columnIdent); rows := table.Expr.(type) {
	case *sqlparser.Subquery:
		rows.Columns = columns
	case *sqlparser.ValuesStatement:
		rows.Columns = columns
	}
	return table
}

// derivedRows parses a subquery, or (VALUES (1), (2)) as MariaDB writes it.
func (g *grammar) derivedRows() sqlparser.SimpleTableExpr {
	if !g.sees("( values (") {
		return g.subquery()
	}
	g.next++
	rows := g.valuesStatement()
	g.expect(")")
	return rows
}

// asOf parses AS OF and its time, or returns nil.
func (g *grammar) asOf() sqlparser.Expr {
	if g.takeOne("as of", "for system_time as of", "for version as of") == "" {
		return nil
	}
	g.skipLiteralType()
	return g.value()
}

// history parses AS OF, or one of the standard's ranges of time, which the binder refuses.
func (g *grammar) history() *sqlparser.AsOf {
	if time := g.asOf(); time != nil {
		return &sqlparser.AsOf{Time: time}
	}
	if g.takeOne("for system_time", "for version") == "" && !(g.ahead(1).Is("all", "between", "from", "contained") && g.take("versions")) {
		return nil
	}
	switch g.expect("all", "between", "from", "contained in") {
	case "between", "from":
		g.value()
		g.expect("and", "to")
		g.value()
	case "contained in":
		enclosed(g, g.value)
	}
	return &sqlparser.AsOf{}
}

var hintTypes = []phrase[string]{{"use", sqlparser.UseStr}, {"force", sqlparser.ForceStr}, {"ignore", sqlparser.IgnoreStr}}

// indexHints returns the first of a table's hints that is about finding rows. No answer depends on the rest.
func (g *grammar) indexHints() (kept *sqlparser.IndexHints) {
	for kind, ok := takePhrase(g, hintTypes); ok; kind, ok = takePhrase(g, hintTypes) {
		g.expect("index", "key")
		findsRows := !g.take("for") || g.expect("join", "order by", "group by") == "join"
		if g.take("( )") {
			continue
		}
		indexes := enclosed(g, g.anyColumnIdent)
		if findsRows && kept == nil {
			kept = &sqlparser.IndexHints{Type: kind, Indexes: indexes}
		}
	}
	return kept
}

func (g *grammar) jsonTable() sqlparser.TableExpr {
	g.expect("(")
	table := &sqlparser.JSONTableExpr{Data: g.expr()}
	g.expect(",")
	table.Spec = g.jsonColumns()
	g.expect(")")
	table.Alias = g.requiredAlias()
	return table
}

// jsonColumns parses a path, and the columns that are found under it.
func (g *grammar) jsonColumns() *sqlparser.JSONTableSpec {
	outer, spec := g.descend(1), &sqlparser.JSONTableSpec{Path: g.quoted()}
	g.expect("columns")
	spec.Columns = enclosed(g, g.jsonColumn)
	g.ascend(outer)
	return spec
}

func (g *grammar) jsonColumn() *sqlparser.JSONTableColDef {
	if g.take("nested path") || g.ahead(1).Kind == String && g.take("nested") {
		return &sqlparser.JSONTableColDef{Spec: g.jsonColumns()}
	}
	c := &sqlparser.JSONTableColDef{Name: g.anyColumnIdent()}
	if g.take("for ordinality") {
		c.Type = sqlparser.ColumnType{Type: "int", Unsigned: true, Autoincrement: true}
		return c
	}
	c.Type, c.Opts.Exists = g.declaredType(), g.take("exists")
	g.expect("path")
	c.Opts.Path = g.quoted()
	for seen := map[string]bool{}; !c.Opts.Exists && g.peek().Is("null", "default", "error"); {
		value := g.jsonFallback()
		event := g.expect("on empty", "on error")
		g.require(!seen[event])
		seen[event] = true
		if event == "on empty" {
			c.Opts.ValOnEmpty, c.Opts.ErrorOnEmpty = value, value == nil
		} else {
			c.Opts.ValOnError, c.Opts.ErrorOnError = value, value == nil
		}
	}
	return c
}

// jsonFallback returns nil for ERROR.
func (g *grammar) jsonFallback() sqlparser.Expr {
	if g.take("error") {
		return nil
	}
	g.take("default")
	g.skipLiteralType()
	return g.nullOrLiteral()
}
