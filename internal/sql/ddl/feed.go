package ddl

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/binlog"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/describe"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/storage"
)

// announce puts the statement in its database's feed, once, as a text that has the same effect in MySQL.
func (r *runner) announce(text string) {
	if r.opened != nil && !r.announced {
		r.announced = true
		check(r.opened.NoteDefinition(r.ctx, text))
	}
}

// announceTable stands a table's whole definition for a statement that took it from other tables, which a replica may lack.
func (r *runner) announceTable(named string) {
	if must(r.opened.FeedIsOn(r.ctx)) {
		r.announce(must(describe.CreateTable(r.ctx, r.opened, named)))
	}
}

// nameDefiner has the feed say who the definer is. A replica insists on one, and it may not be the one that the statement named.
func (r *runner) nameDefiner(definer catalog.Account) {
	place := r.st.Header().Definer
	if place.End == 0 {
		next := r.st.Tokens[slices.IndexFunc(r.st.Tokens, func(t parse.Token) bool { return t.Is("sql", "view", "trigger", "procedure", "function") })]
		place = parse.Extent{Start: next.Start, End: next.Start}
	}
	edits := parse.Edits{place: "DEFINER=" + quoteName(definer.User) + "@" + quoteName(definer.Host) + " "}
	if spec := r.st.AST.(*sqlparser.DDL).ProcedureSpec; spec != nil {
		end := r.st.Header().Characteristics.End
		edits[parse.Extent{Start: end, End: end}] = assuranceFor(parse.ObjectOf(spec), parse.CharacteristicsOf(spec.Characteristics))
	}
	r.feedText = r.st.ForReplica(edits)
}

// assuranceFor returns the characteristic without which a MySQL replica that has a log of its own would stop at a
// function, with error 1418. MySQL does not hold the function to it. It guards logs of statements, and the feed has rows.
func assuranceFor(of parse.Object, c parse.Characteristics) string {
	if of != parse.FunctionObject || c.Deterministic || c.Access == "NO SQL" || c.Access == "READS SQL DATA" {
		return ""
	}
	return "\nREADS SQL DATA "
}

// refuseUnrepeatable refuses, before any work is done, the statements that the feed cannot carry.
func (r *runner) refuseUnrepeatable() {
	var clauses []parse.Clause
	mariaDBs := false
	switch ast := r.st.AST.(type) {
	case *parse.Import:
		if ast.Verb != "cancel" {
			check(r.opened.RefuseWithFeed(r.ctx, "an import, whose rows are not in the log", "use INSERT or LOAD DATA"))
		}
	case *parse.CreateTable:
		clauses = ast.Clauses
		if ast.Query != nil && len(only[*parse.ForeignKeyClause](clauses)) > 0 {
			check(r.opened.RefuseWithFeed(r.ctx, "a foreign key in CREATE TABLE ... SELECT", "add it afterwards"))
		}
	case *parse.AlterTable:
		clauses = ast.Clauses
	case *sqlparser.DDL:
		mariaDBs = ast.ViewSpec != nil && r.st.Header().IfNotExists.End > 0
	}
	if mariaDBs || slices.ContainsFunc(clauses, isConditional) {
		check(r.opened.RefuseWithFeed(r.ctx, "IF EXISTS or IF NOT EXISTS where MySQL has none", "leave those words out"))
	}
}

func isConditional(clause parse.Clause) bool {
	switch c := clause.(type) {
	case *parse.IndexClause:
		return c.IfNotExists
	case *parse.DropClause:
		return c.IfExists
	}
	return false
}

// refuseIf is for what MySQL takes to define another column. An import is held to its own source instead.
func (e *edit) refuseIf(differs bool, what, instead string) {
	if differs && !storage.IsImport(e.ctx) {
		check(e.db.RefuseWithFeed(e.ctx, what, instead))
	}
}

// refuseOtherConversion precedes CONVERT TO. MySQL keeps the bytes of members, and sizes a TEXT of the same statement by its old character set.
func (e *edit) refuseOtherConversion(c *catalog.Column, to sql.CharacterSetID) {
	members := strings.Join(c.Type.Members, "")
	e.refuseIf(expr.EncodeIn(to, members) != expr.EncodeIn(charsetOf(c), members), "CONVERT TO for the members of "+c.Name, "first MODIFY that column")
	e.refuseIf(e.declared[c.ID] != nil && types.IsTextBlob(must(c.Type.SQL())), "CONVERT TO beside a definition of "+c.Name, "use two statements")
}

// refuseOtherLiterals is for the defaults and members that MySQL drops, or decodes otherwise.
func (e *edit) refuseOtherLiterals() {
	connection := e.ctx.GetCollation().CharacterSet()
	for i := range e.To.Columns {
		c := &e.To.Columns[i]
		clause := e.declared[c.ID]
		if clause == nil {
			continue
		}
		isLiteral := true
		switch clause.Default.(type) {
		case nil, *sqlparser.NullVal, *sqlparser.ParenExpr:
			isLiteral = false
		}
		t, texts := must(c.Type.SQL()), strings.Join(c.Type.Members, "")+c.Default+c.Generated
		e.refuseIf(isLiteral && (types.IsTextBlob(t) || types.IsJSON(t)), "the default of "+c.Name, "put it in parentheses")
		unconverted := connection == sql.CharacterSet_binary && c.Type.Collation != "" && expr.EncodeIn(charsetOf(c), texts) != texts
		replaced := connection == sql.CharacterSet_utf8mb3 && strings.ContainsFunc(texts, func(r rune) bool { return utf8.RuneLen(r) == utf8.UTFMax })
		e.refuseIf(unconverted || replaced, "the text in the definition of "+c.Name, "use SET NAMES utf8mb4")
	}
}

// refuseWideRows leaves alone a table that was too wide already, which a replica can only have in another engine.
func (e *edit) refuseWideRows() {
	e.refuseIf(!must(binlog.FitsInnoDB(e.To)) && must(binlog.FitsInnoDB(e.from)), "rows that are too wide for InnoDB", "use TEXT for CHAR, or fewer columns")
}
