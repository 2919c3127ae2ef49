package ddl

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/describe"
	"github.com/varvedb/varve/internal/sql/parse"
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
	r.feedText = edits.Apply(r.st.Text)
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
