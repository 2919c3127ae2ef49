package movein

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
)

// In MariaDB a column has a check of its own, which goes when the column is defined anew. Varve keeps those under names that it
// makes up, as MySQL does. It tells them from the table's other checks because each of those is given the name that it has in MariaDB.
// A schema that was once in MySQL has such names there too, so the source is asked.

var madeUpName = regexp.MustCompile(`_chk_\d+$`)

// settleChecks has a CREATE TABLE or an ALTER TABLE do to the table's checks what it did in MariaDB.
func (f *follower) settleChecks(ctx context.Context, def *definition, table object) error {
	_, clauses := def.lexed().tableClauses()
	if len(clauses) == 0 {
		return nil
	}
	named, err := f.source.texts(ctx, `SELECT TABLE_NAME, CONSTRAINT_NAME FROM information_schema.CHECK_CONSTRAINTS
		WHERE CONSTRAINT_SCHEMA = ? AND CONSTRAINT_NAME LIKE '%chk%'`, f.source.database)
	if err != nil {
		return ofSource(err)
	}
	edits, taken := parse.Edits{}, map[string]bool{}
	for _, part := range slices.Concat(table.lexed().inside().list(), clauses) {
		if constraint := part.after("constraint"); len(constraint.tokens) > 0 {
			taken[catalog.Fold(constraint.at(constraint.skipCondition(0)).Value())] = !part.at(0).Is("drop")
		}
	}
	for _, clause := range clauses {
		for _, check := range ownChecks(table.lexed(), clause.replacedColumn()) {
			isNamed := func(row []string) bool { // Varve's has followed any rename of its table
				return catalog.SameName(row[1], check.Value()) || catalog.SameName(row[0], table.name) && strings.HasSuffix(row[1], madeUpName.FindString(check.Value()))
			}
			if !slices.ContainsFunc(named, isNamed) {
				edits[before(clause.at(0))] += "DROP CHECK " + check.Text + ", "
			}
		}
		if at := clause.find("check"); clause.at(at).Is("check") && (at == 0 || clause.at(at-1).Is("add", "constraint")) {
			n := 1
			for taken[fmt.Sprint("constraint_", n)] {
				n++
			}
			taken[fmt.Sprint("constraint_", n)] = true
			if !clause.has("constraint") {
				edits[before(clause.at(at))] = "CONSTRAINT "
			}
			edits[before(clause.at(at))] += fmt.Sprintf("CONSTRAINT_%d ", n)
		}
	}
	def.Text = edits.Apply(def.Text)
	return nil
}

// replacedColumn returns the one that a clause drops or defines anew, or "".
func (s statement) replacedColumn() string {
	if !s.at(0).Is("modify", "change", "drop") || s.at(1).Is("index", "key", "primary", "foreign", "constraint", "partition") {
		return ""
	} else if s.at(1).Is("column") {
		return s.at(2).Value()
	}
	return s.at(1).Value()
}

// ownChecks returns the names of a column's, in Varve's SHOW CREATE TABLE. Such a check cannot read a later column.
func ownChecks(create statement, column string) (names []parse.Token) {
	for _, check := range create.inside().list() {
		if !check.at(2).Is("check") || !madeUpName.MatchString(check.at(1).Value()) {
			continue
		}
		owner := ""
		for _, c := range create.columns() {
			if slices.ContainsFunc(check.inside().tokens, func(t parse.Token) bool { return t.Text == c.at(0).Text }) {
				owner = c.at(0).Value()
			}
		}
		if column != "" && catalog.SameName(owner, column) {
			names = append(names, check.at(1))
		}
	}
	return names
}
