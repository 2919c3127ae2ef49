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

// Maintain is the AST of ANALYZE TABLE and OPTIMIZE TABLE.
type Maintain struct {
	sqlparser.Commit // as in Show
	Operation        string
	Tables           []ObjectName
}

func (g *grammar) maintain() *Maintain {
	m := &Maintain{Operation: g.expect("analyze", "optimize")}
	g.takeOne("no_write_to_binlog", "local")
	g.expect("table", "tables")
	g.list(func() { m.Tables = append(m.Tables, g.objectName()) })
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
	show := &Show{}
	if !g.take("show") {
		g.next++
		g.shownObject(show)
		show.Subject = "columns"
		query := g.asOf()
		if g.peek().Kind <= String {
			show.Pattern = g.token(Word, Name, String)
			query += " where " + backquote(LikedColumn) + " like " + quoteString(show.Pattern)
		}
		return g.withQuery(show, query)
	}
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
	return g.withQuery(show, g.showClauses(show, allows))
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
	if g.peek().Kind == AtName {
		account.Host = strings.Trim(g.token(AtName)[1:], "'\"`")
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

// showClauses returns the rest of the statement, as the end of a query.
func (g *grammar) showClauses(show *Show, allows func(string) bool) (query string) {
	if allows("as-of") {
		query = g.asOf()
	}
	switch {
	case allows("like") && g.take("like"):
		if g.peek().Kind == String && g.next == len(g.tokens)-1 {
			show.Pattern = g.peek().Value()
		}
		return query + " where " + backquote(LikedColumn) + " like " + g.textUpTo(len(g.tokens))
	case allows("where") && g.peek().Is("where"), allows("limit") && g.peek().Is("limit"):
		return query + " " + g.textUpTo(len(g.tokens))
	}
	return query
}

func (g *grammar) asOf() string {
	if !g.take("as of") {
		return ""
	}
	end := g.next
	for end < len(g.tokens) && !g.at(end).Is("like", "where") {
		end = max(end, g.closing(end)) + 1
	}
	return " as of " + g.textUpTo(end)
}

func (g *grammar) withQuery(show *Show, clauses string) *Show {
	if g.next < len(g.tokens) {
		g.fail()
	}
	inner, err := parseOne("select * from information_schema."+backquote(ShownTable)+clauses, g.statement.origin)
	if err != nil {
		sqlerr.Abort(err)
	}
	query, _ := inner.AST.(*sqlparser.Select)
	if query == nil || len(query.From) != 1 || query.Into != nil || inner.Kind != Read {
		g.fail()
	}
	show.Query, g.statement.Params, g.statement.Spatial = query, inner.Params, inner.Spatial
	return show
}

func quoteString(text string) string {
	return "'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(text) + "'"
}
