package bind

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/txn"
)

// forWrite queues a write behind others of the rows that it finds.
var forWrite = txn.Access{Mode: txn.Update}

func (b *binder) update(top *scope, ast *sqlparser.Update) {
	outer := b.with(top, ast.With)
	node, visible := b.from(outer, ast.TableExprs, tables{})
	w := &plan.Write{Kind: plan.Update, Ignore: ast.Ignore != ""}
	targets := map[*source]*target{}
	for _, assignment := range ast.Exprs {
		c := columnNamed(visible, assignment.Name)
		if c.source == nil {
			fail(errAmbiguous.New("Column '%s' in field list is ambiguous", c.name))
		}
		if c.source.under != nil && c.table == nil {
			fail(errNotAColumn.New("Column '%s' is not updatable", c.name))
		}
		t := targets[c.source]
		if t == nil {
			t = b.target(c.source, plan.Update, sql.PrivilegeType_Update)
			targets[c.source] = t
		}
		b.set(outer.inner(t.within(visible)), t, c.ordinal, assignment.Expr)
	}
	for _, found := range visible.sources {
		if found.scan != nil && !found.past {
			found.scan.Access = forWrite
		}
		if t := targets[found]; t != nil {
			t.refuseOutdatedColumns()
			b.findRows(w, t)
		}
	}
	refuseMovingTwice(w.Targets)
	tells := tellsValues(ast)
	for _, t := range targets {
		t.found.scan.Access.Explicit = tells
		b.returningFound(outer, w, t, ast.Returning)
	}
	w.Input = b.chooseRows(outer.inner(visible), node, ast.Where, ast.OrderBy, ast.Limit)
	b.out.Root = outer.defineCTEs(w)
}

// tellsValues reports whether an UPDATE hands a value to its client, through LAST_INSERT_ID(n + 1). It is then a locking
// read too, and must not skip a crowded row's queue, since no replay would give the same value.
func tellsValues(ast *sqlparser.Update) (tells bool) {
	parse.Inspect(ast, func(node any) {
		if call, ok := node.(sqlparser.FuncExpr); ok && len(call.Exprs) > 0 && call.Name.Lowered() == "last_insert_id" {
			tells = true
		}
	})
	return tells
}

// refuseMovingTwice is for a table that is updated under two names. If one changed a row's key, the other would lose it.
func refuseMovingTwice(targets []*plan.Target) {
	for _, t := range targets {
		key := t.Table.Schema().Indexes[0].Parts
		twin := slices.IndexFunc(targets, func(other *plan.Target) bool { return other != t && other.Table == t.Table })
		if twin >= 0 && slices.ContainsFunc(t.Set, func(set plan.Set) bool { return slices.Contains(key, set.Ordinal) }) {
			fail(errKeyUpdatedTwice.New("Primary key/partition key update is not allowed since the table is updated both as '%s' and '%s'.",
				t.Alias, targets[twin].Alias))
		}
	}
}

// within returns the tables that the target's assignments see: its own row as they have
// left it so far, and the others as they were before the statement.
func (t *target) within(all tables) tables {
	seen := tables{sources: slices.Clone(all.sources), columns: slices.Clone(all.columns)}
	seen.sources[slices.Index(all.sources, t.found)] = t.row
	for i, c := range all.columns {
		if c.source == t.found {
			seen.columns[i] = t.row.columns[slices.Index(t.found.columns, c)]
		}
	}
	return seen
}

// findRows adds a target whose rows are those that its scan finds.
func (b *binder) findRows(w *plan.Write, t *target) {
	key := b.newColumn(t.Alias+".<key>", types.LongBlob, true)
	t.found.scan.RowKey, t.found.scan.Access, t.Key = key.ID, forWrite, key
	w.Targets = append(w.Targets, t.Target)
}

// returningFound binds the RETURNING of an UPDATE or a DELETE, which makes that a locking read too: see tellsValues.
func (b *binder) returningFound(outer *scope, w *plan.Write, t *target, list sqlparser.SelectExprs) {
	if len(list) == 0 {
		return
	} else if len(w.Targets) > 1 {
		refuse("RETURNING is not supported in a statement that changes several tables")
	}
	t.found.scan.Access.Explicit = true
	if t.row == nil {
		b.nameRow(t)
	}
	b.returning(outer, w, t, list)
	for _, c := range t.row.columns {
		if c.table == nil && slices.ContainsFunc(w.Returning, func(a plan.Assignment) bool { return plan.Reads(a.Value).Has(c.ID) }) {
			refuse("RETURNING cannot read column '%s', which view '%s' computes. Name its table", c.name, t.found.table)
		}
	}
}

func (b *binder) chooseRows(s *scope, node plan.Node, where *sqlparser.Where, order sqlparser.OrderBy, limit *sqlparser.Limit) plan.Node {
	node = b.where(s, node, where)
	if filter, ok := node.(*plan.Filter); ok && where != nil { // MySQL tests these first, which spares a row that they reject its other bad values
		slices.SortStableFunc(filter.Conditions, func(x, y expr.Expr) int { return turnOf(x) - turnOf(y) })
	}
	s.block.clause = inOrderBy
	node, _ = b.limit(s, sorted(node, b.sortKeys(s, order)), limit)
	return node
}

// turnOf is 0 for the equality of a column and a constant, and 1 for any other condition.
func turnOf(condition expr.Expr) int {
	if c, ok := condition.(*expr.Comparison); ok && c.Op == expr.Equal && expr.IsGiven(c.Right) {
		if _, isColumn := c.Left.(*expr.Column); isColumn {
			return 0
		}
	}
	return 1
}

func (b *binder) delete(top *scope, ast *sqlparser.Delete) {
	outer := b.with(top, ast.With)
	node, visible := b.from(outer, ast.TableExprs, tables{})
	w := &plan.Write{Kind: plan.Delete, Ignore: parse.Ignores(ast)}
	targets := visible.sources
	if len(ast.Targets) > 0 {
		targets = deleteTargets(visible, ast.Targets)
	}
	var others, parents []*target // parents go last, so that their children in the same statement are no obstacle
	for _, found := range targets {
		if t := b.target(found, plan.Delete, sql.PrivilegeType_Delete); t.Table.Referenced() {
			parents = append(parents, t)
		} else {
			others = append(others, t)
		}
	}
	for _, t := range append(others, parents...) {
		b.findRows(w, t)
		b.returningFound(outer, w, t, ast.Returning)
	}
	w.Input = b.chooseRows(outer.inner(visible), node, ast.Where, ast.OrderBy, ast.Limit)
	if limit, ok := w.Input.(*plan.Limit); ok && ast.Limit != nil && limit.Offset == nil && len(w.Targets) == 1 &&
		indexGivesOrder(targets[0], ast.OrderBy) && must(w.Targets[0].Table.CascadesToItself(b.ctx)) {
		w.Limit, limit.Advisory = limit, true
	}
	b.out.Root = outer.defineCTEs(w)
}

// indexGivesOrder reports whether MySQL may read a table in some order without a sort.
func indexGivesOrder(found *source, order sqlparser.OrderBy) bool {
	var table plan.Table
	var ordinals []int
	for _, key := range order {
		name, isName := unwrap(key.Expr).(*sqlparser.ColName)
		if !isName {
			return false
		}
		c := tables{[]*source{found}, found.columns}.find(name, inOrderBy)
		if c == nil || c.table == nil {
			return false
		}
		table, ordinals = c.table, append(ordinals, c.ordinal)
	}
	return table == nil || slices.ContainsFunc(table.Schema().Indexes, func(ix *plan.Index) bool {
		return !slices.ContainsFunc(ordinals, func(i int) bool { return !slices.Contains(ix.Parts, i) })
	})
}

func deleteTargets(visible tables, names sqlparser.TableNames) (targets []*source) {
	for _, name := range names {
		i := slices.IndexFunc(visible.sources, func(s *source) bool { return s.names(name) })
		switch {
		case i < 0:
			fail(errUnknownTarget.New("Unknown table '%s' in MULTI DELETE", name.Name))
		case slices.Contains(targets, visible.sources[i]):
			fail(errDuplicateAlias.New("Not unique table/alias: '%s'", name.Name))
		}
		targets = append(targets, visible.sources[i])
	}
	return targets
}
