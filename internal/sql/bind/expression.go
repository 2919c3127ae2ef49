package bind

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// scalar binds an expression that has one value.
func (b *binder) scalar(s *scope, ast sqlparser.Expr) expr.Expr {
	b.enter()
	e := b.scoped(s, ast)
	if e == nil {
		e = must(b.translator(s).translate(ast))
		if !s.confined {
			e = must(e, expr.RequireFit(e))
		}
	}
	b.depth--
	return e
}

func (b *binder) translator(s *scope) translator {
	return translator{b.contexts, func(ast sqlparser.Expr) expr.Expr { return b.scalar(s, ast) }}
}

// stopIfKilled belongs in every step that a statement can repeat at will, since many search a list that grows with it.
func (b *binder) stopIfKilled() {
	if err := b.ctx.Err(); err != nil {
		fail(err)
	}
}

func (b *binder) enter() {
	b.stopIfKilled()
	b.charge(bytesPerExpression)
	b.depth++
	if b.depth > maxDepth {
		fail(sqlerr.TooDeep.New("The statement is nested more than %d deep", maxDepth))
	}
}

// scoped binds the expressions whose meaning depends on the scope. For others it returns nil.
func (b *binder) scoped(s *scope, ast sqlparser.Expr) expr.Expr {
	if s.intercept != nil {
		if e := s.intercept(s, ast); e != nil {
			return e
		}
	}
	switch ast := ast.(type) {
	case readyExpr:
		return ast.bound
	case *sqlparser.ParenExpr:
		return b.scalar(s, ast.Expr)
	case *sqlparser.ColName:
		if v, ok := variableOf(ast); ok {
			return b.variable(s, v)
		}
		return b.resolve(s, ast)
	case parse.TypedLiteral:
		if err := expr.CheckLiteral(b.ctx, strings.ToUpper(ast.Type.Type), string(ast.Expr.(*sqlparser.SQLVal).Val)); err != nil {
			fail(err)
		}
		return b.scalar(s, ast.ConvertExpr)
	case parse.Assign:
		return b.assignVariable(s, ast)
	case *sqlparser.SQLVal:
		if ast.Type == sqlparser.ValArg {
			return b.placeholder(s, ast)
		}
	case sqlparser.ValTuple:
		if len(ast) != 1 {
			fail(operandColumns(1))
		}
		return b.scalar(s, ast[0])
	case *sqlparser.Subquery:
		return b.scalarSubquery(s, ast)
	case *sqlparser.ExistsExpr:
		return &plan.Subquery{Kind: plan.Exists, Plan: b.subquery(s, ast.Subquery).node}
	case *sqlparser.ComparisonExpr:
		return b.rowComparison(s, ast)
	case *sqlparser.FuncExpr:
		if len(s.views) > 0 && b.build.TraitsOf(ast.Name.Lowered(), len(ast.Exprs))&expr.ActsAsSession != 0 {
			refuse("%s() is not supported in a view, since it would act with the session and the privileges of whoever reads that", strings.ToUpper(ast.Name.String()))
		}
		if ast.Name.Lowered() == "current_user" && len(ast.Exprs) == 0 && s.definer != (plan.Definer{}) {
			return must(b.build.AccountName(s.definer.User, s.definer.Host))
		}
		return b.call(s, ast)
	case *sqlparser.GroupConcatExpr:
		return b.aggregate(s, "group_concat", ast.Exprs, ast.Distinct != "", ast)
	case *sqlparser.Default:
		return b.defaultOf(s, &sqlparser.ColName{Name: sqlparser.NewColIdent(ast.ColName)})
	case parse.DefaultOf:
		return b.defaultOf(s, ast.ColName)
	case *sqlparser.MatchExpr:
		return b.match(s, ast)
	case *sqlparser.IsExpr:
		return b.isNullOrZeroDate(s, ast)
	case *sqlparser.ValuesFuncExpr: // outside ON DUPLICATE KEY UPDATE
		b.scalar(s, ast.Name)
		return expr.Null
	case parse.Quantified, parse.Rollup:
		refuse("%s is not supported here", sqlparser.String(ast))
	}
	return nil
}

func (b *binder) scalarSubquery(s *scope, ast *sqlparser.Subquery) expr.Expr {
	rel := b.subquery(s, ast)
	if len(rel.columns) != 1 {
		fail(operandColumns(1))
	}
	if row, ok := givenRow(rel); ok {
		return row.value
	}
	return scalarOf(rel)
}

// scalarOf returns the value of a subquery that has one column. MySQL puts the expression of one with no FROM in its place.
func scalarOf(rel relation) *plan.Subquery {
	value := nullable(rel.columns[0].Column)
	value.Merged = rel.from != nil && len(rel.from.block.ast.From) == 0
	return &plan.Subquery{Kind: plan.Scalar, Plan: rel.node, Value: expr.WithoutMembers(value)}
}

// isNullOrZeroDate binds IS NULL in a WHERE, of a DATE or DATETIME column that is declared NOT NULL.
// As MySQL's manual says, that finds the zero date too. For any other test it returns nil.
func (b *binder) isNullOrZeroDate(s *scope, ast *sqlparser.IsExpr) expr.Expr {
	name, ok := unwrap(ast.Expr).(*sqlparser.ColName)
	if !ok || ast.Operator != sqlparser.IsNullStr || s.block.clause != inWhere || b.localVariable(s, name) != nil {
		return nil
	}
	c := s.visible.find(name, inWhere)
	if c == nil || c.table == nil || c.table.Schema().Columns[c.ordinal].Nullable || c.T.Type() != sqltypes.Date && c.T.Type() != sqltypes.Datetime {
		return nil
	}
	date := b.use(s, c)
	return expr.AnyOf(&expr.IsNull{Operand: date}, must(b.build.Compare(expr.NullSafeEqual, date, &expr.Literal{Value: value.Time(types.ZeroTime), T: c.T})))
}

func nullable(c *expr.Column) *expr.Column {
	c = new(*c)
	c.Null = true
	return c
}

// subquery binds a query in an expression. Every column that it returns is one of its plan's outputs.
func (b *binder) subquery(s *scope, ast *sqlparser.Subquery) relation {
	if s.storedWithTable {
		refuse("A subquery is not supported in a default, a generated column or a check")
	}
	rel := b.query(s, ast.Select)
	outputs := plan.SetOf(rel.node.Outputs()...)
	var computed []plan.Assignment
	for _, c := range rel.columns {
		if !outputs.Has(c.ID) {
			c.Column = b.define(&computed, c.Name, c.Column)
		}
	}
	rel.node = project(rel.node, computed)
	return rel
}

// call binds stored functions, and those that see more than one row. For others it returns nil.
func (b *binder) call(s *scope, ast *sqlparser.FuncExpr) expr.Expr {
	name := strings.ToLower(ast.Name.String())
	_, needsWindow := windowFunctions[name]
	switch {
	case !ast.Qualifier.IsEmpty():
	case ast.Over != nil:
		return b.windowCall(s, name, ast)
	case needsWindow:
		fail(sqlerr.Syntax.New("%s needs an OVER clause", name))
	case name == "grouping":
		return b.groupingFunction(s, ast.Exprs)
	case name == "any_value" && len(ast.Exprs) == 1:
		e := b.arguments(s, ast.Exprs)[0]
		s.block.anyValue = s.block.anyValue.Union(plan.Reads(e))
		return must(b.build.Call("coalesce", e)) // which it is in MySQL
	case expr.IsAggregate(name):
		return b.aggregate(s, name, ast.Exprs, ast.Distinct, nil)
	}
	return b.storedCall(s, ast)
}

func (b *binder) arguments(s *scope, list sqlparser.SelectExprs) []expr.Expr {
	return b.translator(s).operands(argumentsOf(list)...)
}

// readyExpr is syntax for an expression that has been bound, so that the binder can write a formula around one.
type readyExpr struct {
	*sqlparser.NullVal
	bound expr.Expr
}

func ready(e expr.Expr) sqlparser.Expr { return readyExpr{bound: e} }

// variableName is that of @name, or of @@name if it has a system scope: "session", "global" or "default".
type variableName struct{ name, system string }

// variableOf recognises a variable, which the parser takes for a column.
func variableOf(name *sqlparser.ColName) (v variableName, ok bool) {
	text, ok := strings.CutPrefix(spell(name), "@")
	if !ok {
		return v, false
	}
	if text, ok = strings.CutPrefix(text, "@"); ok {
		v.system = "default"
		scope, rest, _ := strings.Cut(strings.ToLower(text), ".")
		if slices.Contains([]string{"session", "local", "global"}, scope) {
			v.system, text = strings.Replace(scope, "local", "session", 1), rest
		}
	}
	v.name = strings.Trim(text, "`\"'")
	return v, true
}

// VariableNamed returns the name of a user variable without its @, or that of a system variable with one.
func VariableNamed(name *sqlparser.ColName) (string, bool) {
	v, ok := variableOf(name)
	if v.system != "" {
		return "@" + v.name, ok
	}
	return v.name, ok
}

func (b *binder) variable(s *scope, v variableName) expr.Expr {
	if s.storedWithTable {
		refuse("A variable is not supported in a default, a generated column or a check")
	}
	if v.system != "" {
		return must(b.build.SystemVariable(v.name, v.system))
	}
	b.out.Variables = append(b.out.Variables, must(expr.TypeOfVariable(b.ctx, strings.ToLower(v.name))))
	return b.afterInto(s, "@"+v.name, must(b.build.UserVariable(v.name)))
}

func (b *binder) assignVariable(s *scope, ast parse.Assign) expr.Expr {
	if s.storedWithTable {
		refuse("A variable is not supported in a default, a generated column or a check")
	}
	b.out.Unshared, b.changes = true, true
	b.noteUse(s, "@"+ast.Name)
	return must(b.build.AssignVariable(ast.Name, b.scalar(s, ast.Expr)))
}

// ParseExpression parses the stored text of a default, a generated column or a CHECK.
func ParseExpression(text string) (sqlparser.Expr, error) {
	st, err := parse.ParseOne("SELECT ("+text+")", sqlparser.ParserOptions{})
	if err != nil {
		return nil, err
	}
	if query, ok := st.AST.(*sqlparser.Select); ok && len(query.SelectExprs) == 1 {
		if selected, ok := query.SelectExprs[0].(*sqlparser.AliasedExpr); ok {
			return selected.Expr, nil
		}
	}
	return nil, sqlerr.Syntax.New("This is not an expression: %.80s", text)
}
