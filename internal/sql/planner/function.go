package planner

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/value"
)

// StoredFunction is what a plan keeps of a function that it calls.
type StoredFunction struct {
	*catalog.Routine
	In      *storage.Database
	Caller  *Query
	AsOf    any // the time at which the view that calls it is read, or nil
	Writes  bool
	InView  bool
	Invoker plan.Definer // that view's definer, or the zero Definer
}

// RunsAsDefiner reports whether a routine has its definer's privileges. It is false for text that says neither, which an earlier release stored.
func RunsAsDefiner(stored *catalog.Routine, spec *sqlparser.ProcedureSpec) bool {
	return stored.Definer != (catalog.Account{}) && parse.CharacteristicsOf(spec.Characteristics).AsDefiner()
}

// CallsFunctions reports whether the plan calls any stored function.
func (q *Query) CallsFunctions() bool { return q.routineBytes > 0 }

// NeedsOwner reports whether the query, or one of those, may come to something that no replica can do.
func (q *Query) NeedsOwner() bool { return q.ReadsCatalog || q.effects&bind.NeedsOwner != 0 }

// CallsLocker reports whether one of those has a locking clause.
func (q *Query) CallsLocker() bool { return q.effects&bind.Locks != 0 }

// FunctionCaller is a session that runs stored functions.
type FunctionCaller interface {
	CallFunction(f *StoredFunction, args *expr.Arguments) (value.Value, error)
}

// Function implements bind.Catalog.
func (c *resolver) Function(ctx *sql.Context, name bind.Name) (_ *bind.Function, err error) {
	if c.functions[name] == nil {
		if c.functions == nil {
			c.functions = map[bind.Name]*bind.Function{}
		}
		c.functions[name], err = c.findFunction(ctx, name)
	}
	return c.functions[name], err
}

func (c *resolver) findFunction(ctx *sql.Context, name bind.Name) (*bind.Function, error) {
	pl, found := c.planner, &bind.Function{}
	if !privilege.IsStored(name.Database) {
		return nil, nil
	} else if err := pl.Access.AuthorizeCall(ctx, name.Database, name.Table, true); err != nil && !name.Trusted {
		return nil, err
	}
	d, err := pl.Databases.Open(ctx, name.Database)
	then := d
	if err == nil && name.AsOf != nil && !c.presentOnly {
		then, found.Past, err = pl.Databases.OpenPast(ctx, d, name.AsOf)
	} else if err == nil {
		err = c.dependOn(ctx, d)
	}
	if err == nil {
		found.Routine, err = then.Routine(ctx, parse.FunctionObject, name.Table)
	}
	if err != nil || found.Routine == nil {
		return nil, err
	}
	definition, err := pl.Definition(ctx, parse.FunctionObject, found.Name, found.Create, found.SQLMode)
	if err != nil {
		return nil, err
	}
	found.Spec = definition.ProcedureSpec
	if err := pl.findEffects(ctx, then, found); err != nil {
		return nil, err
	}
	q, stored := c.query, StoredFunction{Routine: found.Routine, In: d, Caller: c.query, AsOf: name.AsOf, Writes: found.Effects&bind.Writes != 0}
	if stored.Writes && then != d {
		return nil, sqlerr.Unsupported.New("Function %s may write, so a view that calls it cannot be read AS OF a time", found.Name)
	} else if found.Effects&(bind.ReadsRows|bind.Writes) != 0 && then == d && !slices.Contains(q.RowSources, d) {
		q.RowSources = append(q.RowSources, d)
	}
	q.CallsWriter, q.routineBytes = q.CallsWriter || stored.Writes, q.routineBytes+int64(len(found.Create))
	q.effects |= found.Effects
	found.Runner = stored.runner
	return found, nil
}

func (f StoredFunction) runner(inView bool, invoker plan.Definer) func(*expr.Arguments) (value.Value, error) {
	f.InView, f.Invoker = inView, invoker
	return func(args *expr.Arguments) (value.Value, error) {
		return args.Env.Ctx.Session.(FunctionCaller).CallFunction(&f, args)
	}
}

// effectFinder reads a function's body, and those of all the routines and views that it names. It need
// not read triggers, which only a write sets off. What does not exist has no effect but an error.
type effectFinder struct {
	*bind.Function
	ctx    *sql.Context
	seen   map[mention]bool
	unread []mention
}

type mention struct {
	of   parse.Object
	name string
}

func (pl *Planner) findEffects(ctx *sql.Context, d *storage.Database, of *bind.Function) error {
	f := &effectFinder{Function: of, ctx: ctx, seen: map[mention]bool{}}
	for parse.Inspect(of.Spec.Body, f.visit); len(f.unread) > 0; f.unread = f.unread[1:] {
		definition, err := pl.definitionOf(ctx, d, f.unread[0])
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		parse.Inspect(definition, f.visit)
	}
	return nil
}

// definitionOf returns nil if there is no such view or routine.
func (pl *Planner) definitionOf(ctx *sql.Context, d *storage.Database, m mention) (*sqlparser.DDL, error) {
	if m.of == parse.ViewObject {
		view, err := d.View(ctx, m.name)
		if view == nil {
			return nil, err
		}
		return pl.Definition(ctx, m.of, view.Name, view.Create, view.SQLMode)
	}
	routine, err := d.Routine(ctx, m.of, m.name)
	if routine == nil {
		return nil, err
	}
	return pl.Definition(ctx, m.of, routine.Name, routine.Create, routine.SQLMode)
}

func (f *effectFinder) follow(of parse.Object, name string) {
	if m := (mention{of, catalog.Fold(name)}); !f.seen[m] {
		f.seen[m], f.unread = true, append(f.unread, m)
	}
}

func (f *effectFinder) addIf(condition bool, more bind.Effects) {
	if condition {
		f.Effects |= more
	}
}

func (f *effectFinder) visit(node any) {
	switch node := node.(type) {
	case sqlparser.Insert, sqlparser.Update, sqlparser.Delete:
		f.Effects |= bind.Writes
	case parse.Nested:
		f.addIf(node.Inner.Is(parse.Writes), bind.Writes)
	case sqlparser.Lock:
		f.addIf(parse.ForUpdate(node), bind.Writes)
		f.addIf(node.Type != "", bind.Locks)
	case sqlparser.AliasedTableExpr:
		if table, ok := node.Expr.(sqlparser.TableName); ok && table.Name.String() != "dual" {
			f.Effects |= bind.ReadsRows
			f.addIf(node.AsOf != nil || strings.EqualFold(table.DbQualifier.String(), sql.InformationSchemaDatabaseName), bind.NeedsOwner)
			f.follow(parse.ViewObject, table.Name.String())
		}
	case sqlparser.Call:
		for _, argument := range node.Params {
			if name, ok := argument.(*sqlparser.ColName); ok { // it may be for an OUT parameter
				f.assigns(name.Name.String())
			}
		}
		f.follow(parse.ProcedureObject, node.ProcName.Name.String())
	case sqlparser.FuncExpr:
		f.visitCall(&node)
	case sqlparser.ColName:
		if name, isVariable := bind.VariableNamed(&node); isVariable {
			f.Effects, f.Reads = f.Effects|bind.ReadsSession, append(f.Reads, name)
		}
	default:
		f.visitAssignment(node)
	}
}

func (f *effectFinder) visitCall(call *sqlparser.FuncExpr) {
	if bind.IsStoredCall(f.ctx, call) {
		f.follow(parse.FunctionObject, call.Name.String())
		return
	}
	traits := (&expr.Builder{Ctx: f.ctx}).TraitsOf(call.Name.Lowered(), len(call.Exprs))
	f.addIf(traits&expr.Varies != 0, bind.Varies)
	f.addIf(traits&expr.ReadsSession != 0, bind.ReadsSession)
	f.addIf(traits&expr.ActsAsSession != 0, bind.ChangesSession|bind.NeedsOwner)
}

func (f *effectFinder) visitAssignment(node any) {
	switch node := node.(type) {
	case parse.Assign:
		f.assigns("@" + node.Name)
	case parse.DiagnosticsItem:
		f.assigns(node.Variable)
	case sqlparser.Into:
		for _, name := range node.Variables {
			f.assigns(name.String())
		}
	case sqlparser.SetVarExpr:
		_, _, isSystems := sql.SystemVariables.GetGlobal(node.Name.Name.Lowered())
		f.addIf(isSystems || node.Scope != sqlparser.SetScope_None, bind.ChangesSession)
		if node.Scope == sqlparser.SetScope_User {
			f.assigns("@" + node.Name.Name.String())
		}
	}
}

// assigns passes over the routine's own variables.
func (f *effectFinder) assigns(variable string) {
	if name, isUsers := strings.CutPrefix(variable, "@"); isUsers {
		f.Effects, f.Assigns = f.Effects|bind.ChangesSession, append(f.Assigns, strings.ToLower(strings.Trim(name, "`")))
	}
}

// survey learns what its functions must know of a plan, before the optimiser has left anything out.
func (q *Query) survey() {
	const perOperator, perExpressionByte = 1 << 10, 3
	q.StackBytes = perExpressionByte * expressionBytes(q.Root)
	plan.Walk(q.Root, func(n plan.Node) {
		q.StackBytes += perOperator
		switch n := n.(type) {
		case *plan.Scan:
			q.Tables = append(q.Tables, n.Table)
		case *plan.Write:
			for _, target := range n.Targets {
				q.Tables = append(q.Tables, target.Table)
			}
		}
	})
}
