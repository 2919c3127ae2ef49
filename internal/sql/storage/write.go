package storage

import (
	"cmp"
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/mend"
)

// Write is an INSERT, REPLACE, UPDATE or DELETE. go-mysql-server plans it, finds its rows
// and follows its foreign keys. What becomes of each row is decided here, in MySQL's
// order: conversion, BEFORE triggers, generated columns, constraints, AFTER triggers.
// It may be cached, so all that changes is in a writing.
type Write struct {
	sql.Node // as it was planned

	source    sql.Node
	targets   []*target
	step      func(*writing, *sql.Context, sql.Row) (written sql.Row, err error) // for each row of source
	ignore    bool
	updates   bool
	postpones bool // it works out every new row before it writes any, as that reads the table
	setsID    bool // it calls LAST_INSERT_ID(x)
	returning []sql.Expression
}

// planWrite returns nil unless n writes to our tables. go-mysql-server refuses other writes, or finds no rows.
func planWrite(ctx *sql.Context, n sql.Node) (w *Write, err error) {
	switch n := n.(type) {
	case *plan.InsertInto:
		w, err = planInsert(ctx, n, true)
	case *plan.Update:
		w, err = planUpdate(ctx, n)
	case *plan.DeleteFrom:
		w, err = planDelete(ctx, n)
	case *plan.Truncate:
		w, err = planTruncate(ctx, n)
	}
	return w, err
}

func callsLastInsertID(ctx *sql.Context, assignments *plan.UpdateExprs) (calls bool) {
	for _, e := range assignments.AllExpressions() {
		calls = calls || transform.InspectExpr(ctx, e, func(_ *sql.Context, e sql.Expression) bool {
			_, is := e.(*function.LastInsertId)
			return is && len(e.Children()) > 0
		})
	}
	return calls
}

// Children implements sql.Node.
func (w *Write) Children() []sql.Node { return []sql.Node{w.Node} }

// Schema implements sql.Node.
func (w *Write) Schema(ctx *sql.Context) sql.Schema {
	if len(w.returning) == 0 {
		return types.OkResultSchema
	}
	if n, ok := w.Node.(*plan.InsertInto); ok && n.IsReplace { // whose own is two whole rows, whatever it returns
		insert := *n
		insert.IsReplace = false
		return insert.Schema(ctx)
	}
	return w.Node.Schema(ctx)
}

// BuildRowIter implements sql.ExecBuilderNode.
func (w *Write) BuildRowIter(ctx *sql.Context, builder sql.NodeExecBuilder, r sql.Row) (sql.RowIter, error) {
	run := &writing{Write: w, judged: session(ctx).EarlierWarnings(), edits: make([]edit, len(w.targets))}
	for _, t := range w.targets {
		if err := t.refuseReentry(ctx); err != nil {
			return nil, err
		}
	}
	var err error
	if run.rows, err = builder.Build(ctx, w.source, r); err != nil {
		return nil, err
	}
	for i, t := range w.targets {
		run.edits[i] = t.begin(run)
		run.edits[i].rows.StatementBegin(ctx)
	}
	return run, nil
}

// writing is one run of a Write.
type writing struct {
	*Write
	rows  sql.RowIter
	edits []edit // one for each target
	done  bool

	postponed [][2]sql.Row // old and new; no more than the source has buffered

	number            int // of the source's row, from 1
	matched, affected int
	judged            int    // how many of the session's warnings are no reason to fail
	insertID          uint64 // for the client
	generated         bool   // insertID is the first number that was drawn and stored
}

func (w *writing) Next(ctx *sql.Context) (sql.Row, error) {
	for !w.done {
		r, err := w.rows.Next(ctx)
		if w.done = err == io.EOF; w.done {
			return w.finish(ctx)
		}
		if w.number++; err == nil {
			r, err = w.step(w, ctx, r)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if r != nil && len(w.returning) > 0 {
			return evalAll(ctx, w.returning, r)
		}
	}
	return nil, io.EOF
}

func evalAll(ctx *sql.Context, all []sql.Expression, r sql.Row) (values sql.Row, err error) {
	values = make(sql.Row, len(all))
	for i := 0; i < len(all) && err == nil; i++ {
		values[i], err = all[i].Eval(ctx, r)
	}
	return values, err
}

func (w *writing) finish(ctx *sql.Context) (sql.Row, error) {
	for _, rows := range w.postponed {
		if err := w.edits[0].updateCounting(ctx, rows[0], rows[1]); err != nil {
			return nil, err
		}
	}
	if err := w.judge(ctx); err != nil {
		return nil, err
	}
	info := ctx.GetLastQueryInfo()
	result := types.OkResult{RowsAffected: uint64(w.affected), InsertID: w.insertID}
	if w.generated {
		info.LastInsertId.Store(int64(w.insertID))
	} else if w.setsID && w.matched > 0 {
		result.InsertID = uint64(info.LastInsertId.Load())
	}
	if w.updates {
		info.FoundRows.Store(int64(w.matched))
		if result.Info = (plan.UpdateInfo{Matched: w.matched, Updated: w.affected}); countsFoundRows(ctx) {
			result.RowsAffected = uint64(w.matched)
		}
	}
	info.RowCount.Store(int64(result.RowsAffected))
	if len(w.returning) > 0 {
		return nil, io.EOF
	}
	return sql.Row{result}, nil
}

func countsFoundRows(ctx *sql.Context) bool {
	return ctx.Client().Capabilities&mysql.CapabilityClientFoundRows != 0
}

// judge fails a strict write that has been warned of a bad value.
func (w *writing) judge(ctx *sql.Context) error {
	if w.ignore || int(ctx.WarningCount()) == w.judged {
		return nil
	}
	err := mend.StrictError(ctx, w.judged)
	w.judged = int(ctx.WarningCount())
	return err
}

// Close leaves it to the session to undo a statement that failed.
func (w *writing) Close(ctx *sql.Context) error {
	err := w.rows.Close(ctx)
	for _, e := range w.edits {
		err = cmp.Or(err, e.rows.Close(ctx))
	}
	return err
}
