package storage

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
)

// Survey is what an upgrade must know of one database's schema.
type Survey struct {
	Stale       []StaleTable
	Outdated    []StaleTable // those that have an index on text in an older format, and still will once they are not stale
	Unconfirmed []StaleTable // those that are not stale, but keep values that an earlier release computed
	Expressions []StoredExpression
	NoDefiner   []string // views and triggers: see adopt.go
}

// StaleTable is a table whose computed values, or whose keys, must be computed again.
type StaleTable struct {
	Name        string
	Rows        uint64   // an estimate
	Expressions []string // whose results it stores
	Rebuild     string   // the statement that does it, in the table's database
	// Confirm, if it is set, makes Rebuild needless if it succeeds.
	Confirm string
	// Collisions list the rows for which that statement would fail.
	Collisions []Collisions
}

// Collisions finds the rows that an outdated unique index holds apart, though they are equal.
type Collisions struct {
	Index string
	Query string // returns a row of text for each group of equal values, up to a limit
}

// StoredExpression is SQL text in the schema, which each release parses anew.
type StoredExpression struct {
	What  string // such as "CHECK positive of table stock"
	Query string // can be prepared, in its database, if and only if the text is understood
}

// Survey lists the stored expressions that may be refused, and the tables that await work.
// This build decides what is stale, so it takes no account of the cluster version.
func (o *Outline) Survey() (survey Survey, _ error) {
	neutral := NeutralContext(sql.NewEmptyContext())
	err := o.scan(catalog.Entries, func(key []byte, stored kv.Value) error {
		var e catalog.Entry
		if err := catalog.Decode(stored, &e); err != nil {
			return fmt.Errorf("description %q: %w", key, err)
		}
		if e.View != nil {
			survey.Expressions = append(survey.Expressions, StoredExpression{"view " + e.View.Name, "SELECT * FROM " + quoteName(e.View.Name)})
		}
		if e.Table == nil {
			return nil
		}
		l, err := newLayout("", e.Table)
		if err != nil {
			return fmt.Errorf("description %q: %w", key, err)
		}
		survey.Expressions = append(survey.Expressions, l.refusedExpressions(neutral)...)
		stale, collisions := l.isStale(), l.collisions()
		if stale {
			survey.Stale = append(survey.Stale, describeStale(l, o.Tables[e.Table.Name].Rows))
		}
		if l.isUnconfirmed() && !l.isOutdated() { // or else it is to be rewritten anyway
			t := describeStale(l, o.Tables[e.Table.Name].Rows)
			t.Confirm, t.Rebuild = validateStatement(e.Table), forceStatement(e.Table)
			survey.Unconfirmed = append(survey.Unconfirmed, t)
		}
		if l.isOutdated() && (!stale || collisions != nil) { // see change.keepsWeights
			survey.Outdated = append(survey.Outdated, StaleTable{Name: e.Table.Name, Rows: o.Tables[e.Table.Name].Rows, Rebuild: forceStatement(e.Table), Collisions: collisions})
		}
		return nil
	})
	if err == nil {
		survey.NoDefiner, err = o.withoutDefiner(neutral)
	}
	return survey, err
}

func describeStale(l *layout, rows uint64) StaleTable {
	t := l.def
	stale := StaleTable{Name: t.Name, Rows: rows, Rebuild: rebuildStatement(t), Collisions: l.collisions()}
	for _, c := range t.Columns {
		if keeps(t, c) {
			stale.Expressions = append(stale.Expressions, c.Generated)
		}
	}
	return stale
}

// refusedExpressions binds each expression as the table does, since a query is refused for some things that a table may have.
func (l *layout) refusedExpressions(neutral *sql.Context) (all []StoredExpression) {
	t := l.def
	add := func(kind, name, text string, queryRules bool) {
		if text == "" {
			return
		}
		if _, err := bind.TableExpression(neutral, l.planned, text, RulesOf(queryRules)); err != nil {
			all = append(all, StoredExpression{
				What:  fmt.Sprintf("%s %s of table %s", kind, name, t.Name),
				Query: fmt.Sprintf("SELECT %s FROM %s", text, quoteName(t.Name)),
			})
		}
	}
	for _, c := range t.Columns {
		add("generated column", c.Name, c.Generated, c.QueryRules)
		// A default that is not in parentheses is a constant or the current time.
		if len(c.Default) > 0 && c.Default[0] == '(' {
			add("default of column", c.Name, c.Default, c.QueryRules)
		}
	}
	for _, check := range t.Checks {
		add("CHECK", check.Name, check.Expression, check.QueryRules)
	}
	return all
}

func quoteName(name string) string { return sql.DefaultMySQLSchemaFormatter.QuoteIdentifier(name) }
