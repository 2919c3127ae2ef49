package storage

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
)

// Configure corrects what go-mysql-server's executor would get wrong with these
// tables. Every engine that uses them needs it. It sets the priority builder.
func Configure(a *analyzer.Analyzer) {
	a.ExecBuilder.PriorityBuilder = executor{a.ExecBuilder}
}

// executor is offered each node first. It returns nil to leave one to base. To
// correct one it has base build a copy, which it is offered in turn and must
// recognise. It never changes a plan, for that may be cached.
type executor struct {
	base *rowexec.BaseBuilder
}

func (x executor) Build(ctx *sql.Context, n sql.Node, r sql.Row) (sql.RowIter, error) {
	switch n := n.(type) {
	case *plan.IndexedTableAccess:
		return x.buildSearch(ctx, n, r)
	case *plan.JoinNode:
		if source, ok := n.Left().(*updatedRows); ok {
			return source.BuildRowIter(ctx, x.base, r)
		}
	case *plan.UpdateSource:
		if source := sourceOf(n); source != nil && source.readFirst {
			source.readFirst = false // it was made for this run
			return buffered{n}.BuildRowIter(ctx, x.base, r)
		}
	case *plan.Update:
		if source, ok := rowSource(n.Child).(*plan.UpdateSource); ok && sourceOf(source) == nil {
			return x.buildUpdate(ctx, *n, source, r)
		}
	case *plan.DeleteFrom:
		if source := rowSource(n.Child); !isBuffered(source) && !readsOnce(ctx, source) {
			corrected := *n
			corrected.Child = replaceRowSource(n.Child, buffered{source})
			return x.base.Build(ctx, &corrected, r)
		}
	case *plan.InsertInto:
		return x.buildInsert(ctx, n, r)
	case *plan.Set:
		if corrected := correctSet(ctx, n); corrected != nil {
			return x.base.Build(ctx, corrected, r)
		}
	case *plan.ShowCreateTable:
		return x.buildShowCreate(ctx, n, r)
	}
	return nil, nil
}

// buildSearch undoes a search that was made from a condition on another mention
// of the table: a subquery's filter may hold one on the outer query's row, and
// LookupForExpressions cannot tell. The filter is still there to do the work.
func (x executor) buildSearch(ctx *sql.Context, n *plan.IndexedTableAccess, r sql.Row) (sql.RowIter, error) {
	search, ok := n.Index().(*equalitySearch)
	if !ok || !n.IsStatic() || search.source == n.Id() || search.values == nil {
		return nil, nil
	}
	lookup, _, err := n.GetLookup(ctx, r)
	if err != nil {
		return nil, err
	}
	lookup.Index = &equalitySearch{index: search.index}
	whole, err := plan.NewStaticIndexedAccessForTableNode(ctx, n.TableNode, lookup)
	if err != nil {
		return nil, err
	}
	return x.base.Build(ctx, whole, r)
}

func (x executor) buildUpdate(ctx *sql.Context, n plan.Update, source *plan.UpdateSource, r sql.Row) (sql.RowIter, error) {
	schema, err := source.GetChildSchema(ctx)
	if err != nil {
		return nil, err
	}
	rows := &updatedRows{Node: source.Child, schema: exactSchema(schema), readFirst: !readsOnce(ctx, source)}
	rows.UpdatableTable, _ = plan.GetUpdatable(source.Child) // a join has none, and needs none
	corrected := *source
	corrected.Child, corrected.UpdateExprs = rows, correctAssignments(ctx, source.UpdateExprs, source.Ignore)
	// The update of an outer join looks for the join, to tell a missing row from one of NULLs.
	if join := topJoin(source.Child); join != nil {
		corrected.Child = plan.NewJoin(ctx, rows, plan.NewEmptyTableWithSchema(nil), join.Op, join.Filter)
	}
	n.Child = replaceRowSource(n.Child, &corrected)
	if handler, ok := n.Child.(*plan.ForeignKeyHandler); ok {
		handler.Sch = exactSchema(handler.Sch)
	}
	return x.base.Build(ctx, &n, r)
}

func (x executor) buildInsert(ctx *sql.Context, n *plan.InsertInto, r sql.Row) (sql.RowIter, error) {
	if _, done := n.Destination.(*destination); done {
		return nil, nil
	}
	target, err := plan.GetInsertable(n.Destination)
	if err == nil {
		err = refuseWrongTriggers(ctx, n)
	}
	if err != nil {
		return nil, err
	}
	source := rowSource(n.Source)
	if exact := correctValues(ctx, n, source); exact != nil {
		corrected := *n
		corrected.Source = replaceRowSource(n.Source, exact)
		return x.base.Build(ctx, &corrected, r)
	}
	readFirst, upsert := reads(ctx, source, target.Name()), n.OnDupExprs.HasUpdates()
	if ahead := lookingAhead(ctx, n, source); ahead != nil && !readFirst {
		corrected := *n
		corrected.Source = replaceRowSource(n.Source, ahead)
		return x.base.Build(ctx, &corrected, r)
	}
	if !readFirst && !upsert {
		return nil, nil
	}
	corrected := *n
	corrected.Destination = &destination{n.Destination, target, exactSchema(n.Destination.Schema(ctx))}
	if readFirst {
		corrected.Source = replaceRowSource(n.Source, lookAhead{Node: buffered{source}, table: destinationOf(ctx, n)})
	}
	if upsert {
		corrected.OnDupExprs = correctAssignments(ctx, n.OnDupExprs, n.Ignore)
	}
	return x.base.Build(ctx, &corrected, r)
}

// destinationOf returns the table that an INSERT writes, or nil if that is none of ours.
func destinationOf(ctx *sql.Context, n *plan.InsertInto) (found *table) {
	eachNode(ctx, n.Destination, func(n sql.Node) {
		if t, ok := n.(sql.TableNode); ok && found == nil {
			found, _ = t.UnderlyingTable().(*table)
		}
	})
	return found
}

// rowSource returns the node that yields a write's rows, beneath its BEFORE triggers and foreign keys.
func rowSource(n sql.Node) sql.Node {
	switch n := n.(type) {
	case *plan.TriggerExecutor:
		return rowSource(n.Left())
	case *plan.ForeignKeyHandler:
		return rowSource(n.OriginalNode)
	case *plan.UpdateJoin:
		return rowSource(n.Child)
	}
	return n
}

// replaceRowSource returns a copy of n with another rowSource.
func replaceRowSource(n, source sql.Node) sql.Node {
	switch n := n.(type) {
	case *plan.TriggerExecutor:
		return plan.NewTriggerExecutor(replaceRowSource(n.Left(), source), n.Right(), n.TriggerEvent, n.TriggerTime, n.TriggerDefinition)
	case *plan.ForeignKeyHandler:
		handler := *n
		handler.OriginalNode = replaceRowSource(n.OriginalNode, source)
		return &handler
	case *plan.UpdateJoin:
		return plan.NewUpdateJoin(n.UpdateTargets, replaceRowSource(n.Child, source))
	}
	return source
}

func topJoin(n sql.Node) *plan.JoinNode {
	if join, ok := n.(*plan.JoinNode); ok {
		return join
	}
	if _, derived := n.(*plan.SubqueryAlias); !derived && len(n.Children()) == 1 {
		return topJoin(n.Children()[0])
	}
	return nil
}
