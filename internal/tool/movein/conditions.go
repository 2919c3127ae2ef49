package movein

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
)

// clause is a part of an ALTER TABLE, or a whole CREATE or DROP INDEX. MariaDB lets it depend on whether a column or an index exists, and logs it either way.
type clause struct {
	text       string // without the condition
	kind, name string // of what that asks for, if there is one
	mustExist  bool
}

// conditional is a statement that has such a condition.
type conditional struct {
	table, head string
	clauses     []clause
}

// conditional returns nil if the statement is not one.
func (s statement) conditional() *conditional {
	var c conditional
	first := 0
	switch kind := s.kind(); {
	case s.at(kind).Is("index"):
		c.table = s.names(kind)[0].name
	case s.at(0).Is("alter") && s.at(kind).Is("table"):
		name := s.names(kind)[0]
		c.table, c.head, first = name.name, s.text[:s.at(name.end).Start], name.end
	default:
		return nil
	}
	for _, part := range s.from(first).list() {
		c.clauses, first = append(c.clauses, s.clause(first, first+len(part.tokens)-1)), first+len(part.tokens)+1
	}
	if !slices.ContainsFunc(c.clauses, func(c clause) bool { return c.kind != "" }) {
		return nil
	}
	return &c
}

// clause leaves any other condition in the text, for Varve to refuse.
func (s statement) clause(first, last int) clause {
	start, end := s.at(first).Start, s.at(last).End()
	i, kind := first+1, "column"
	for ; s.at(i).Is("unique", "index", "key"); i++ {
		kind = "index"
	}
	if s.at(i).Is("column") {
		i++
	}
	name := s.at(s.skipCondition(i))
	mayBeNew := s.at(first).Is("modify", "change", "rename", "alter") &&
		slices.ContainsFunc(s.tokens[:first], func(t parse.Token) bool { return catalog.SameName(t.Value(), name.Value()) })
	if !s.at(i).Is("if") || name.Kind > parse.Name || name.Is("using") || mayBeNew {
		return clause{text: s.text[start:end]}
	}
	return clause{s.text[start:s.at(i).Start] + s.text[name.Start:end], kind, name.Value(), s.at(i + 1).Is("exists")}
}

// settle rewords DDL by what its table has, once all DDL before it has run.
func (f *follower) settle(ctx context.Context, def *definition) error {
	if def == nil {
		return nil
	}
	for f.reachedSoFar().Before(f.defined) {
		if err := clock.Sleep(ctx, 5*time.Millisecond); err != nil {
			return err
		}
	}
	s, table := def.lexed(), object{kind: "TABLE"}
	if kind := s.kind(); s.at(kind).Is("index") || s.at(0).Is("alter") && s.at(kind).Is("table") {
		table.name = s.names(kind)[0].name
		if err := f.target.describe(ctx, &table); err != nil && !isOfSchemaChange(err) {
			return err
		} else if s.namesDoubtfulIndex(table.lexed()) {
			return def.failed(errDoubtfulIndex)
		}
	}
	if !f.source.isMariaDB() {
		return nil
	} else if s.cutsFractions(table.lexed()) {
		return def.failed(errCutsFractions)
	} else if err := f.settleConditions(ctx, def); err != nil {
		return err
	}
	return f.settleChecks(ctx, def, table)
}

// settleConditions gives a definition the clauses that apply. It leaves no text if none does.
func (f *follower) settleConditions(ctx context.Context, def *definition) error {
	all := def.lexed().conditional()
	if all == nil {
		return nil
	}
	const ofTable = " WHERE TABLE_SCHEMA = ? AND LOWER(TABLE_NAME) = BINARY LOWER(?)"
	existing, err := f.target.texts(ctx, "SELECT 'column', COLUMN_NAME FROM information_schema.COLUMNS"+ofTable+
		" UNION ALL SELECT 'index', INDEX_NAME FROM information_schema.STATISTICS"+ofTable, f.Database, all.table, f.Database, all.table)
	var kept []string
	for _, c := range all.clauses {
		if c.mustExist == slices.ContainsFunc(existing, func(e []string) bool { return e[0] == c.kind && catalog.SameName(e[1], c.name) }) {
			kept = append(kept, c.text)
		}
	}
	def.Text = ""
	if kept != nil {
		def.Text = all.head + strings.Join(kept, ", ")
	}
	return err
}
