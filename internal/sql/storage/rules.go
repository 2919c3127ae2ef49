package storage

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqlmode"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/zone"
	"github.com/varvedb/varve/internal/txn"
)

// rules are the expressions that a table declares, in which its column i has the ColumnID i+1.
// They are bound once for each version of the table, and shared by reads, writes and builds.
type rules struct {
	defaults, generated []expr.Expr // by ordinal; nil for a column that has none
	inputs              [][]int     // by ordinal: the columns that its generated expression reads
	violations          []expr.Expr // the negation of each check, or nil if it is not enforced

	constrained txn.Parts // the columns of checks, of foreign keys, and of unique keys other than the primary one

	rederived map[expr.Expr]int // the latest version that changed its collations, if any did

	parenthesised map[int]expr.Expr // by ordinal: the defaults in parentheses, before a constant is given its column's type

	// These are by ordinal, and follow the virtual columns that a generated one reads.
	steps        [][]int // those columns, and then itself, in the order in which they are computed
	instants     [][]int // the TIMESTAMP columns that it reads or is
	unrepeatable []bool  // it calls a function such as UUID or NOW, as release 0.1.0 let it
	ofToday      []bool  // it takes a TIME for a date

	forIndex    []bool // by ordinal: the column is virtual, and an index depends on it
	local       []bool // by ordinal: its expression may depend on the time zone or on the date
	ofWriter    []bool // by ordinal: whatever the row, it may take its writer's session or clock to compute it again
	unkeyed     []int  // the ordinals of those forIndex that a session outside UTC may see otherwise than the index
	uniqueInUTC []int  // those of them that a unique index depends on
	mixes       []bool // by ordinal, and then by check: see expr.Recheck
	correctedAt int    // the latest expression version that corrected what the table keeps, or 0
}

// RulesOf returns the rules that the QueryRules of a column or a check stand for.
func RulesOf(queryRules bool) expr.Rules {
	if queryRules {
		return expr.TableRules
	}
	return expr.OldTableRules
}

// DeclaresQueryRules reports whether a new expression is to have QueryRules, of which release 0.4.0 knows nothing.
func (d *Database) DeclaresQueryRules() bool { return d.writesFormatsOf(version.Release050) }

func (l *layout) rules(ctx *sql.Context) (*rules, error) {
	if bound := l.bound.Load(); bound != nil {
		return bound, nil
	}
	var failure error
	var neutral *sql.Context
	bound := &rules{rederived: map[expr.Expr]int{}, parenthesised: map[int]expr.Expr{}}
	bindText := func(text string, queryRules bool) expr.Expr {
		if text == "" || failure != nil {
			return nil
		} else if neutral == nil {
			neutral = NeutralContext(ctx)
		}
		e, correctedAt, err := bind.StoredTableExpression(neutral, l.planned, text, RulesOf(queryRules))
		failure = err
		if correctedAt != 0 {
			bound.rederived[e] = correctedAt
		}
		return e
	}
	for i, c := range l.def.Columns {
		declared := bindText(c.Default, c.QueryRules)
		if strings.HasPrefix(c.Default, "(") { // any other constant was converted before it was stored
			bound.parenthesised[i] = declared
		}
		bound.defaults = append(bound.defaults, l.convertedDefault(neutral, i, declared))
		bound.generated = append(bound.generated, bindText(c.Generated, c.QueryRules))
		bound.inputs = append(bound.inputs, ordinalsReadBy(bound.generated[i]))
	}
	for _, check := range l.def.Checks {
		var condition expr.Expr
		if check.Enforced {
			condition = bindText(check.Expression, check.QueryRules)
		}
		if condition != nil {
			condition, failure = violation(condition)
		}
		bound.violations = append(bound.violations, condition)
	}
	if failure != nil {
		return nil, failure
	}
	l.classify(bound)
	for _, e := range slices.Concat(bound.generated, bound.violations) {
		bound.mixes = append(bound.mixes, expr.MayMixNarrowText(e))
	}
	bound.constrained = l.constrainedColumns(bound.violations)
	l.bound.Store(bound)
	return bound, nil
}

// reads reports whether a generated column or an enforced check reads a column.
func (r *rules) reads(ordinal int) bool {
	return slices.ContainsFunc(slices.Concat(r.generated, r.violations), func(e expr.Expr) bool { return slices.Contains(ordinalsReadBy(e), ordinal) })
}

func (l *layout) constrainedColumns(violations []expr.Expr) (columns txn.Parts) {
	var ordinals []int
	for _, e := range violations {
		ordinals = append(ordinals, ordinalsReadBy(e)...)
	}
	for _, key := range l.def.ForeignKeys {
		ordinals = append(ordinals, l.ordinalsOf(key.Columns)...)
	}
	for _, ix := range l.secondaries {
		for _, p := range ix.parts {
			if ix.def.Unique {
				ordinals = append(ordinals, p.ordinal)
			}
		}
	}
	for _, ordinal := range ordinals {
		columns |= txn.Part(ordinal)
	}
	return columns
}

// ordinalsReadBy takes one of a table's expressions, or nil.
func ordinalsReadBy(e expr.Expr) (ordinals []int) {
	if e != nil {
		for _, id := range plan.Reads(e).IDs() {
			ordinals = append(ordinals, int(id)-1)
		}
	}
	return ordinals
}

func violation(check expr.Expr) (expr.Expr, error) {
	condition, err := expr.Condition(check)
	if err != nil {
		return nil, err
	}
	return expr.Negate(condition), nil
}

// neutralMode is fixed, whatever the default becomes.
var neutralMode = sql.DefaultSqlMode + "," + sql.ErrorForDivisionByZero

// NeutralContext has the stock settings. What a table computes must not depend on who first used it.
func NeutralContext(ctx *sql.Context) *sql.Context {
	neutral := sql.NewContext(ctx.Context)
	neutral.SetSessionVariable(neutral, sql.SqlModeSessionVar, neutralMode)
	neutral.SetSessionVariable(neutral, "collation_connection", catalog.DefaultCollation.Name())
	return neutral
}

// defaultContext has a new cluster's sql_mode. A bare context has the global one on a node, and the library's in any other process.
func defaultContext(ctx context.Context) *sql.Context {
	fresh := sql.NewContext(ctx)
	fresh.SetSessionVariable(fresh, sql.SqlModeSessionVar, sqlmode.Default)
	return fresh
}

// Default implements plan.Writable.
func (t *Table) Default(ctx *sql.Context, ordinal int) (expr.Expr, error) {
	bound, err := t.layout.rules(ctx)
	if err != nil {
		return nil, err
	}
	return bound.defaults[ordinal], nil
}

// convertedDefault gives a constant default its column's type, so that no row has to.
func (l *layout) convertedDefault(ctx *sql.Context, ordinal int, e expr.Expr) expr.Expr {
	if e != nil && types.IsJSON(l.schema[ordinal].Type) && !types.IsJSON(e.Type()) && !types.IsText(e.Type()) && e.Type() != types.Null {
		return (&expr.Builder{Ctx: ctx}).Convert(e, types.JSON) // a statement must cast such a value, but tables have them uncast
	}
	literal, ok := e.(*expr.Literal)
	if !ok {
		return e
	}
	v, misfit, err := l.convert(&expr.Env{Ctx: ctx}, ordinal, literal.Value, literal.T, 1)
	if misfit != nil || err != nil {
		return e // it is for each row to fail or to warn
	}
	converted := &expr.Literal{Value: v, T: l.schema[ordinal].Type}
	if types.IsTimestampType(converted.T) && strings.HasPrefix(l.def.Columns[ordinal].Default, "'") {
		return instant{converted}
	}
	return converted
}

// instant is a constant TIMESTAMP, which is stored in UTC and shown in the session's time zone.
type instant struct{ *expr.Literal }

func (i instant) WithChildren([]expr.Expr) expr.Expr { return i }

func (i instant) Eval(env *expr.Env) (value.Value, error) {
	if z := zone.Of(env.Ctx); z != nil {
		return value.Time(z.Show(i.Value.Time())), nil
	}
	return i.Value, nil
}

// convert is plan.Writer's Convert.
func (l *layout) convert(env *expr.Env, ordinal int, v value.Value, from sql.Type, rowNumber int) (_ value.Value, misfit, err error) {
	return convert(env, l.schema[ordinal], &l.bounds[ordinal], v, from, rowNumber)
}

// Convert returns the nearest value that a column could hold, and a misfit if that takes more than rounding.
func Convert(env *expr.Env, c *catalog.Column, v any, from sql.Type) (_ any, misfit, err error) {
	t, err := c.Type.SQL()
	if err != nil {
		return nil, nil, err
	}
	stored, misfit, err := convert(env, &sql.Column{Name: c.Name, Type: t}, new(boundsOf(c.Extra)), row.Unbox(v), from, 1)
	if err == nil {
		v, err = row.Box(env.Ctx, t, stored)
	}
	return v, misfit, err
}

func convert(env *expr.Env, c *sql.Column, b *bounds, v value.Value, from sql.Type, rowNumber int) (_ value.Value, misfit, err error) {
	if v, err = b.Store(env, v, from, c.Type); err != nil {
		nearest, ok := errors.AsType[*expr.Misfit](err)
		if !ok {
			return value.Null, nil, err
		}
		misfit = nearest.At(c.Name, rowNumber)
	}
	return v, misfit, nil
}

// enter has env show a row to the table's own expressions, and returns the columns to put back afterwards.
// The caller sets the Rules of each expression that it evaluates.
func enter(env *expr.Env, r value.Row) (outer []value.Value) {
	outer, env.Columns = env.Columns, make([]value.Value, 1+len(r))
	copy(env.Columns[1:], r)
	return outer
}

func leave(env *expr.Env, outer []value.Value) { env.Columns, env.Rules = outer, expr.QueryRules }

// generateIn computes, in place and in the given order, some generated columns of a whole row.
// A value that does not fit becomes the nearest that does, and the first such is reported.
// They are as the session sees them, unless env is InUTC.
func (l *layout) generateIn(env *expr.Env, r value.Row, ordinals []int, rowNumber int) (firstMisfit, err error) {
	return l.generateNoting(env, r, ordinals, rowNumber, nil)
}

// generateNoting is generateIn that tells rounded, unless it is nil, of each DECIMAL that it rounds.
func (l *layout) generateNoting(env *expr.Env, r value.Row, ordinals []int, rowNumber int, rounded func(ordinal int)) (firstMisfit, err error) {
	bound, err := l.rules(env.Ctx)
	if err != nil {
		return nil, err
	}
	defer leave(env, enter(env, r))
	var keptBytes int64
	forKeys := env.InUTC
	defer func() {
		env.ForIndex, env.ForSharedIndex, env.InUTC = false, false, forKeys
		env.Drop(keptBytes)
	}()
	for _, i := range ordinals {
		env.Rules = RulesOf(l.def.Columns[i].QueryRules)
		// A stale table is read as it was, so that an index which is now refused can be dropped.
		env.ForIndex = bound.forIndex[i] && !(bound.correctedAt > 0 && l.def.Semantics < version.CorrectedValues)
		env.InUTC = env.ForIndex && (forKeys || !bound.isUnkeyed(i))
		env.ForSharedIndex = env.Rules == expr.OldTableRules && bound.forIndex[i] && l.def.Semantics < version.LatestExpressions
		v, err := bound.generated[i].Eval(env)
		if err != nil {
			return nil, err
		} else if bound.mixes[i] && env.Rules == expr.OldTableRules {
			expr.Recheck(env, bound.generated[i])
		}
		exact, from := expr.AssignedPadding(bound.generated[i]).Assigned(v, bound.generated[i].Type(), l.schema[i].Type)
		v, misfit, err := l.convert(env, i, exact, from, rowNumber)
		if err != nil {
			return nil, err
		} else if rounded != nil && misfit == nil && expr.WasRounded(exact, from, v) {
			rounded(i)
		}
		r[i], env.Columns[i+1], firstMisfit = v, v, cmp.Or(firstMisfit, misfit)
		bytes, err := env.KeepComputed(v)
		if err != nil {
			return nil, err
		}
		keptBytes += bytes
	}
	return firstMisfit, nil
}

// generateVirtual computes, in place, the virtual columns of a whole row that is stored or about to be,
// for its index entries. It was for the write to refuse a value that does not fit.
func (l *layout) generateVirtual(ctx *sql.Context, r value.Row) error {
	_, err := l.generateIn(&expr.Env{Ctx: ctx, InUTC: true}, r, l.virtualColumns, 0)
	return err
}

// evalChecksIn fails if a check is false of a row that has its generated columns. Unless wanted is nil, it picks the checks.
func (l *layout) evalChecksIn(env *expr.Env, r value.Row, wanted func(expr.Expr) bool) error {
	bound, err := l.rules(env.Ctx)
	if err != nil {
		return err
	}
	defer leave(env, enter(env, r))
	for i, check := range bound.violations {
		if check == nil || wanted != nil && !wanted(check) {
			continue
		}
		failure := func() error {
			return sqlerr.CheckFailed.New("Check constraint '%s' is violated.", l.def.Checks[i].Name)
		}
		env.Rules = RulesOf(l.def.Checks[i].QueryRules)
		violated, err := expr.HoldsOrBlames(env, check, failure)
		if err != nil {
			return err
		} else if violated {
			return failure()
		} else if bound.mixes[len(bound.generated)+i] && env.Rules == expr.OldTableRules {
			expr.Recheck(env, check)
		}
	}
	return nil
}
