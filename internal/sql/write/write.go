// Package write runs INSERT, REPLACE, UPDATE, DELETE and LOAD DATA, row by row and in
// MySQL's order of events. Keys, indexes and constraints are left to a plan.Writer.
//
// Each row passes through two stages. It is prepared: its values are computed and converted.
// Then it is applied: BEFORE triggers, AUTO_INCREMENT, NOT NULL, generated columns, the
// write itself, AFTER triggers. A queue lies between the two, and is usually empty.
//
// Invariants:
//   - A statement never reads its own changes (the Halloween problem). If it could, every
//     row is prepared before any is applied. Or, in deleteUpToLimit, the changes are hidden while it reads on.
//   - Rows are also queued after a wait for the store, so that their pages can be prefetched.
//     That depends on the cache, so it must change no result, no error and no warning.
//   - A statement that fails is undone by the session, not here.
package write

import (
	"cmp"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/spelling"
	"github.com/varvedb/varve/internal/sql/value"
)

// Input runs the input of a plan.Write.
type Input func(env *expr.Env, yield func() error) error

// Memory is a session's share of the node's working memory.
type Memory interface {
	Hold(bytes int64) error
	Release(bytes int64)
	RowBytes(row value.Row) int64
}

// Program is a plan.Write that is ready to run. It is immutable, so sessions share it.
type Program struct {
	*plan.Write
	input   Input
	targets []target

	readsFirst    bool // every row is prepared before any is applied
	readsAhead    bool // preparing a row early changes nothing
	callsRoutines bool // a stored function may read its rows, or change them through a cascade
	repeatsRows   bool // a join may find one row many times
	wholeTable    bool // it is a DELETE of every row, and nothing needs to see them

	insertion
}

type target struct {
	*plan.Target
	columns      []plan.TableColumn
	auto         int  // the ordinal of the AUTO_INCREMENT column, or -1
	generates    bool // the table has a generated column
	readsVirtual bool
	exposure
}

// Compile takes the node after it has been optimised. The input is nil if the node has none.
func Compile(n *plan.Write, input Input) *Program {
	p := &Program{Write: n, input: input, callsRoutines: callsVolatileRoutine(n)}
	var read plan.ColumnSet
	for _, e := range n.Exprs() {
		read = read.Union(plan.Reads(*e))
	}
	for _, t := range n.Targets {
		made := newTarget(t, read)
		made.exposure = exposureOf(n, t)
		p.targets = append(p.targets, made)
	}
	scans, scansTarget := p.countScans()
	first := p.targets[0]
	switch n.Kind {
	case plan.Insert, plan.Replace:
		p.insertion = newInsertion(n, first)
		cascades := first.Table.Referenced() && (n.Kind == plan.Replace || first.Proposed != 0)
		p.readsFirst = scansTarget || scans > 0 && (first.Triggers != nil || cascades)
	default:
		p.readsFirst, p.repeatsRows = scans > 1, scans > 1
		scan, bare := n.Input.(*plan.Scan)
		p.wholeTable = n.Kind == plan.Delete && bare && readsAll(scan) && first.Triggers == nil && !first.Table.Referenced() && n.Returning == nil
	}
	p.readsAhead = !p.stagesInteract() || p.preparesPurely()
	return p
}

func newTarget(t *plan.Target, read plan.ColumnSet) target {
	columns := t.Table.Schema().Columns
	made := target{Target: t, columns: columns, readsVirtual: t.Triggers != nil}
	made.auto = slices.IndexFunc(columns, func(c plan.TableColumn) bool { return c.AutoIncrement })
	for i, c := range columns {
		made.generates = made.generates || c.Generated != ""
		if c.Generated != "" && t.Row != 0 && read.Has(t.Row+expr.ColumnID(i)) {
			made.readsVirtual = true
		}
	}
	return made
}

// countScans takes a CTE, whose definition is out of sight, for a scan of any table.
func (p *Program) countScans() (scans int, scansTarget bool) {
	plan.Walk(p.Write, func(n plan.Node) {
		switch n := n.(type) {
		case *plan.Scan:
			scans++
			scansTarget = scansTarget || sameTable(n.Table, p.Targets[0].Table)
		case *plan.CTEScan:
			scans, scansTarget = scans+1, true
		case *plan.Join: // which may run one scan many times
			scans++
		}
	})
	return scans, scansTarget
}

func sameTable(a, b plan.Table) bool {
	return a.Schema().Name == b.Schema().Name && a.Schema().Database == b.Schema().Database
}

func readsAll(scan *plan.Scan) bool {
	return !slices.ContainsFunc(scan.Paths, func(path plan.Path) bool {
		return !slices.ContainsFunc(path.Ranges, func(r plan.Range) bool {
			return len(r.Equal) == 0 && !r.IsBounded()
		})
	})
}

// stagesInteract reports whether applying a row may see what preparing another does, or the reverse:
// through a trigger, a stored function, a variable or the order of random numbers.
func (p *Program) stagesInteract() bool {
	t := p.Targets[0]
	observes := slices.ContainsFunc(p.Returning, func(c plan.Assignment) bool { return varies(c.Value) }) ||
		t.Proposed != 0 && slices.ContainsFunc(t.Set, func(set plan.Set) bool { return varies(set.Value) })
	return t.Triggers != nil || p.callsRoutines || observes && plan.Volatile(p.Write)
}

func callsVolatileRoutine(write *plan.Write) (calls bool) {
	isOne := func(e expr.Expr) bool { return expr.IsRoutine(e) && expr.Volatile(e) }
	plan.Walk(write, func(n plan.Node) {
		calls = calls || slices.ContainsFunc(n.Exprs(), func(e *expr.Expr) bool { return expr.Contains(*e, isOne) })
	})
	return calls
}

func varies(e expr.Expr) bool { return e != nil && !expr.Deterministic(e) }

// preparesPurely reports whether preparing a row has no effect, and depends on the statement alone.
func (p *Program) preparesPurely() bool {
	if p.input != nil || slices.ContainsFunc(p.Fields, func(f plan.Field) bool { return f.Variable != "" }) {
		return false
	}
	return !slices.ContainsFunc(p.Rows, func(row []expr.Expr) bool { return slices.ContainsFunc(row, varies) }) &&
		!slices.ContainsFunc(p.Targets[0].Defaults, func(e expr.Expr) bool { return e != nil && expr.Volatile(e) })
}

// run is one execution of a Program.
type run struct {
	*Program
	env    *expr.Env
	ctx    *sql.Context
	firing *sql.Context // for its triggers, once one has fired
	memory Memory
	yield  func() error
	left   int64  // how many more rows the Limit allows, if there is one
	edits  []edit // one for each target
	single [1]edit

	queue
	warnings
	counts
	numbering
}

// runs are reused, since the last statement's memory is still in the processor's cache.
var runs = sync.Pool{New: func() any { return new(run) }}

func (r *run) recycle() {
	*r = run{}
	runs.Put(r)
}

// Run writes, and calls yield for each row of RETURNING. limit is the count of the Write's Limit, if it has one.
func (p *Program) Run(env *expr.Env, memory Memory, limit int64, yield func() error) error {
	r := runs.Get().(*run)
	defer r.recycle()
	*r = run{Program: p, env: env, ctx: env.Ctx, memory: memory, left: limit, yield: yield}
	r.edits = r.single[:0]
	for i := range p.targets {
		t := &p.targets[i]
		if err := cmp.Or(refuseReentry(r.ctx, t.Table), r.checkSpelling(t)); err != nil {
			return err
		}
		writer, err := t.Table.Writer(env)
		if err != nil {
			return err
		}
		r.edits = append(r.edits, edit{target: t, run: r, rows: writer})
	}
	if p.File != nil && p.Kind == plan.Insert {
		if bulk, ok := r.edits[0].rows.(plan.BulkWriter); ok {
			loader, done := bulk.Loader(p.callsRoutines)
			defer done()
			r.edits[0].rows = loader
		}
	}
	r.setAsideWarnings()
	defer r.restoreWarnings()
	defer r.releaseMemory()

	if err := r.finishQueue(r.prepareAll()); err != nil {
		return err
	}
	if err := r.refuseWarnings(); err != nil {
		return err
	}
	for i := range r.edits {
		if err := r.edits[i].rows.Finish(); err != nil {
			return err
		}
	}
	r.report()
	return nil
}

func (r *run) checkSpelling(t *target) error {
	if r.Kind == plan.Truncate {
		return spelling.Remember(r.ctx, t.Misspelled)
	}
	return spelling.IfRefusedBefore(r.ctx, t.Misspelled)
}

func (r *run) prepareAll() (err error) {
	switch {
	case r.Kind == plan.Truncate:
		return r.edits[0].rows.Truncate()
	case r.wholeTable:
		r.deleted, err = r.edits[0].rows.DeleteAll()
		return err
	case r.Limit != nil:
		return r.deleteUpToLimit()
	case r.Kind == plan.Update, r.Kind == plan.Delete:
		return r.input(r.env, r.prepareFound)
	case r.File != nil:
		return r.readFile()
	case r.Literals != nil:
		return r.Literals.Each(r.ctx, func(values []value.Value, types []sql.Type) error { return r.prepareNew(values, types, nil) })
	case r.input != nil:
		return r.input(r.env, func() error { return r.prepareNew(nil, nil, r.Rows[0]) })
	}
	for _, values := range r.Rows {
		if err := r.prepareNew(nil, nil, values); err != nil {
			return err
		}
	}
	return nil
}

// apply is the second stage of a row.
func (r *run) apply(p *pending) (err error) {
	if err := expr.Proceed(r.ctx); err != nil {
		return err
	}
	r.applying = p.number
	r.keepWarnings(p.warnings)
	e := &r.edits[p.target]
	switch r.Kind {
	case plan.Update:
		err = e.applyUpdate(p)
	case plan.Delete:
		err = e.applyDelete(p)
	default:
		err = e.applyInsert(p)
	}
	if err != nil && !r.InShadow {
		return err
	}
	return r.judgeWarnings()
}
