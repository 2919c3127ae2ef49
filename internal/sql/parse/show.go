package parse

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Show is the AST of SHOW and DESCRIBE. As in MySQL 8.0, each is a query of a table that is made for it.
type Show struct {
	sqlparser.Commit // only to make it a sqlparser.Statement

	Subject        string // one of the values of subjects
	Database, Name string // either may be empty
	Host           string // with Name, the account of SHOW GRANTS or SHOW CREATE USER
	Pattern        string // after LIKE

	Full, Global, IfNotExists, Count bool

	// Query selects from ShownTable, with the statement's AS OF, LIKE, WHERE and LIMIT.
	Query *sqlparser.Select
}

// These name the table that a Show's query reads, in information_schema, and its hidden column for LIKE.
const (
	ShownTable  = "varve:shown"
	LikedColumn = "varve:like"
)

// subjects gives each way to say what is to be shown, followed by the words of its grammar:
//
//	full, scope   may be preceded by FULL, or by GLOBAL or SESSION
//	name          is followed by the name of an object
//	table         is followed by FROM table
//	from          may go on with FROM database
//	as-of, like, where, limit
var subjects = []struct{ spellings, grammar string }{
	{"columns|fields", "full table from as-of like where"},
	{"index|indexes|keys", "table from where"},
	{"tables", "full from as-of like where"},
	{"table status", "from like where"},
	{"open tables", "from like where"},
	{"triggers", "full from like where"},
	{"events", "from like where"},
	{"databases|schemas", "like where"},
	{"procedure status", "like where"},
	{"function status", "like where"},
	{"variables", "scope like where"},
	{"status", "scope like where"},
	{"collation", "like where"},
	{"character set|charset|char set", "like where"},
	{"warnings", "limit"},
	{"errors", "limit"},
	{"processlist", "full"},
	{"create table", "name as-of"},
	{"create view", "name as-of"},
	{"create trigger", "name"},
	{"create procedure", "name"},
	{"create function", "name"},
	{"create event", "name"},
	{"create database|create schema", ""},
	{"create user", ""},
	{"grants", ""},
	{"profiles", ""},
	{"engines|storage engines", ""},
	{"plugins", ""},
	{"privileges", ""},
	{"binary logs|master logs", ""},
	{"master status|binary log status", ""},
	{"replica status|slave status", ""},
	{"replicas|slave hosts", ""},
}

// Maintain is the AST of ANALYZE TABLE, OPTIMIZE TABLE and CHECKSUM TABLE.
type Maintain struct {
	sqlparser.Commit // as in Show
	Operation        string
	Tables           []ObjectName
	Quick            bool // of a checksum
}

func (g *grammar) maintain() *Maintain {
	m := &Maintain{Operation: g.expect("analyze", "optimize", "checksum")}
	g.takeOne("no_write_to_binlog", "local")
	g.expect("table", "tables")
	g.list(func() { m.Tables = append(m.Tables, g.objectName()) })
	m.Quick = m.Operation == "checksum" && g.takeOne("quick", "extended") == "quick"
	if g.takeOne("update histogram", "drop histogram") != "" {
		g.refuse("Histograms are not supported: estimates come from the indexes, and are always current")
	}
	return m
}

// KeepsWarnings reports whether the statement shows those of the one before, which must not be cleared for it.
func (s *Statement) KeepsWarnings() bool {
	show, ok := s.AST.(*Show)
	_, gets := s.AST.(*GetDiagnostics)
	return gets || ok && (show.Subject == "warnings" || show.Subject == "errors")
}

// isShow tells DESCRIBE or EXPLAIN of a table from that of a statement.
func (g *grammar) isShow() bool {
	if g.peek().Is("describe", "desc", "explain") {
		return g.at(g.next+1).Kind <= Name && !g.at(g.next+2).Is("=") &&
			!g.at(g.next+1).Is("select", "insert", "update", "delete", "replace", "with", "table", "values", "analyze", "for") &&
			!g.at(g.next+2).Is("select", "insert", "update", "delete", "replace", "with", "(")
	}
	return g.peek().Is("show")
}

func (g *grammar) show() *Show {
	show := &Show{Query: &sqlparser.Select{
		SelectExprs: sqlparser.SelectExprs{&sqlparser.StarExpr{}},
		From:        sqlparser.TableExprs{&sqlparser.AliasedTableExpr{Expr: tableNamed("information_schema", ShownTable)}},
		Lock:        &sqlparser.Lock{},
	}}
	if !g.take("show") {
		g.next++
		g.shownObject(show)
		show.Subject = "columns"
		g.shownAsOf(show)
		if g.peek().Kind <= String {
			show.Pattern = g.token(Word, Name, String)
			like := &sqlparser.ComparisonExpr{Left: sqlparser.NewColName(LikedColumn), Operator: sqlparser.LikeStr, Right: g.constant(sqlparser.StrVal, show.Pattern)}
			show.Query.Where = sqlparser.NewWhere(sqlparser.WhereStr, like)
		}
		return show
	}
	return g.showSubject(show)
}

// showSubject parses what follows SHOW.
func (g *grammar) showSubject(show *Show) *Show {
	extended := g.take("extended")
	show.Full, show.Count = g.take("full"), g.take("count ( * )")
	scope := g.takeOne("global", "session", "local")
	show.Global = scope == "global"
	allows := g.subject(show)
	if (show.Full || extended && show.Subject != "index") && !allows("full") || scope != "" && !allows("scope") || show.Count && !allows("limit") {
		g.fail()
	}
	switch {
	case allows("table"):
		g.expect("from", "in")
		g.shownObject(show)
	case allows("name"):
		g.shownObject(show)
	case show.Subject == "create database":
		show.IfNotExists = g.take("if not exists")
		show.Database = g.name()
	case show.Subject == "grants" && g.take("for"), show.Subject == "create user":
		g.grantee(show)
	}
	if allows("from") && g.takeOne("from", "in") != "" {
		show.Database = g.name()
	}
	g.showClauses(show, allows)
	return show
}

// subject reads what is to be shown, and returns its grammar.
func (g *grammar) subject(show *Show) (allows func(string) bool) {
	for _, subject := range subjects {
		if spellings := strings.Split(subject.spellings, "|"); g.takeOne(spellings...) != "" {
			show.Subject = spellings[0]
			return func(word string) bool { return strings.Contains(subject.grammar, word) }
		}
	}
	if g.peek().Is("engine", "profile", "binlog", "relaylog", "create", "procedure", "function") {
		sqlerr.Abort(sqlerr.Unsupported.New("SHOW %s %.64s is not supported", strings.ToUpper(g.peek().Text), g.at(g.next+1).Text))
	}
	g.fail()
	return nil
}

func (g *grammar) shownObject(show *Show) {
	object := g.objectName()
	show.Database, show.Name = object.Database, object.Name
}

func (g *grammar) accountName() sqlparser.AccountName {
	account := sqlparser.AccountName{Name: g.token(Word, Name, String), Host: "%"}
	if host, ok := g.host(); ok {
		account.Host = host
	}
	return account
}

func (g *grammar) grantee(show *Show) {
	if g.takeOne("current_user ( )", "current_user") == "" {
		account := g.accountName()
		show.Name, show.Host = account.Name, account.Host
	}
	if g.take("using") {
		g.refuse("SHOW GRANTS ... USING is not supported; show the grants of each role")
	}
}

// showClauses parses the rest of the statement, as the end of its query.
func (g *grammar) showClauses(show *Show, allows func(string) bool) {
	if allows("as-of") {
		g.shownAsOf(show)
	}
	switch query := show.Query; {
	case allows("like") && g.take("like"):
		if g.peek().Kind == String && g.endsAt(g.next+1) {
			show.Pattern = g.peek().Value()
		}
		query.Where = sqlparser.NewWhere(sqlparser.WhereStr, g.like(sqlparser.NewColName(LikedColumn), sqlparser.LikeStr))
		query.OrderBy, query.Limit = g.orderBy(), g.limit()
	case allows("where") && g.sees("where"), allows("limit") && g.sees("limit"):
		query.Where, query.OrderBy, query.Limit = g.condition(sqlparser.WhereStr), g.orderBy(), g.limit()
	}
	g.require(g.statement.Kind == Read) // no subquery locks
}

func (g *grammar) shownAsOf(show *Show) {
	if time := g.asOf(); time != nil {
		show.Query.From[0].(*sqlparser.AliasedTableExpr).AsOf = &sqlparser.AsOf{Time: time}
	}
}
