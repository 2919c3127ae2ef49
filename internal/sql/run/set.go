package run

import (
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/ddl"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/sql/zone"
	"github.com/varvedb/varve/internal/tenant/system"
)

// assignment is one part of a SET, with its value worked out.
type assignment struct {
	name      string
	scope     sqlparser.SetScope
	value     any
	t         sql.Type
	toDefault bool
}

// setter runs SET.
type setter struct {
	*core
	tx         *txnManager
	boundaries *boundaries
	queries    *queryRunner
}

// runSet works out every value before it assigns any, and assigns all or none, as MySQL does.
func (st *setter) runSet(ctx *sql.Context, req *Request, assignments sqlparser.SetVarExprs) error {
	var all []assignment
	for _, ast := range assignments {
		settings, err := st.assignmentsOf(ctx, req, ast)
		if err != nil {
			return err
		}
		all = append(all, settings...)
	}
	for _, x := range all {
		if err := variable.CheckCharacterSet(x.name, x.value); err != nil && x.scope != sqlparser.SetScope_User {
			return err
		}
	}
	var before firstValues
	next := st.tx.next
	if err := st.applyAll(ctx, all, &before); err != nil {
		st.vars.Swap(before)
		st.tx.next = next
		return err
	}
	st.run.AddIf(st.run.depth == 0, rerun.TookEffect)
	st.state.GetLastQueryInfo().RowCount.Store(0)
	return nil
}

// applyAll first does what can be undone from before. It then commits, if it has turned autocommit on,
// or waits for the transaction's leaders, if it has turned pipelining off. Lastly it sets global variables.
func (st *setter) applyAll(ctx *sql.Context, all []assignment, before *firstValues) error {
	globals := system.GlobalsChange{}
	commits, wasPipelined := false, st.tx.main != nil && st.tx.pipelined()
	for _, x := range all {
		settings, err := withCounterpart(x)
		for i := 0; i < len(settings) && err == nil; i++ {
			wasOff := !st.vars.Autocommit
			if x.scope == sqlparser.SetScope_Global {
				err = variable.Global{Name: settings[i].name, Value: settings[i].value, ToDefault: x.toDefault}.AddTo(ctx, globals)
			} else if x.scope == parse.NextTransaction && parse.IsCharacteristic(x.name) {
				err = st.applyToNext(ctx, settings)
				break
			} else if x.scope != sqlparser.SetScope_User && parse.IsCharacteristic(x.name) {
				err = st.applyCharacteristic(ctx, settings[i], before)
			} else {
				err = st.apply(ctx, settings[i], before)
			}
			commits = commits || wasOff && st.vars.Autocommit
		}
		if err != nil {
			return err
		}
	}
	if commits {
		if err := st.boundaries.finish(ctx, txnmode.ImplicitCommit); err != nil {
			return err
		}
	} else if wasPipelined && st.run.depth == 0 { // a routine may turn it on again before its statement ends
		if err := st.tx.obeyPipelineSetting(ctx); err != nil {
			return err
		}
	}
	if len(globals) == 0 {
		return nil
	} else if err := st.tx.forbidReplay(); err != nil {
		return err
	}
	return st.engine.globals.Store(ctx, globals)
}

func (st *setter) assignmentsOf(ctx *sql.Context, req *Request, ast *sqlparser.SetVarExpr) (_ []assignment, err error) {
	x := assignment{name: strings.ToLower(ast.Name.Name.String()), scope: ast.Scope}
	if !ast.Name.Qualifier.IsEmpty() {
		x.name = strings.ToLower(ast.Name.Qualifier.Name.String()) + "." + x.name
	}
	if x.scope == sqlparser.SetScope_User {
		x.value, x.t, err = st.queries.evaluate(ctx, req, &ast.Expr, false)
		return []assignment{x}, err
	}
	if x.scope != sqlparser.SetScope_None && x.scope != sqlparser.SetScope_Session && x.scope != parse.NextTransaction && !st.access.HasGlobal(ctx, sql.PrivilegeType_Super) {
		return nil, sqlerr.NeedsPrivilege.New("Access denied; you need the SUPER privilege to set a global variable, and a trigger or procedure never has it")
	}
	if x.scope == sqlparser.SetScope_Persist { // every global variable is stored
		x.scope = sqlparser.SetScope_Global
	}
	_, x.toDefault = ast.Expr.(*sqlparser.Default)
	if x.value, err = st.settingValue(ctx, req, x, &ast.Expr); err != nil {
		return nil, err
	}
	with := func(name string, value any) assignment { return assignment{name: name, scope: x.scope, value: value} }
	switch words := strings.ToLower(fmt.Sprint(x.value)); x.name {
	case "names":
		return []assignment{with("character_set_client", x.value), with("character_set_connection", x.value), with("character_set_results", x.value)}, nil
	case "time_zone":
		if location, _ := zone.Parse(fmt.Sprint(x.value)); location != nil {
			x.value = location.String()
		}
	case "timestamp": // DEFAULT and 0 ask for the real time, which is all that a session ever has
		if (x.toDefault || words == "0") && (x.scope == sqlparser.SetScope_None || x.scope == sqlparser.SetScope_Session) {
			return nil, nil
		}
	case "charset":
		ofDatabase, err := ctx.GetSessionVariable(ctx, "character_set_database")
		return []assignment{with("character_set_client", x.value), with("character_set_results", x.value), with("character_set_connection", ofDatabase)}, err
	case sqlparser.TransactionStr:
		if level, ok := strings.CutPrefix(words, "isolation level "); ok {
			return []assignment{with("transaction_isolation", strings.ToUpper(strings.ReplaceAll(level, " ", "-")))}, nil
		}
		return []assignment{with("transaction_read_only", words == sqlparser.TxReadOnly)}, nil
	}
	return []assignment{x}, nil
}

// settingValue returns what a system variable is to be given. A bare word is a string there.
func (st *setter) settingValue(ctx *sql.Context, req *Request, x assignment, ast *sqlparser.Expr) (any, error) {
	switch e := (*ast).(type) {
	case *sqlparser.Default:
		return defaultOf(x)
	case *sqlparser.ColName:
		isLocal := req.Locals != nil && req.Locals.Find(e.Qualifier.Name.String(), e.Name.String()) != nil
		if e.Qualifier.IsEmpty() && !isLocal && !strings.HasPrefix(e.Name.String(), "@") {
			return e.Name.String(), nil
		}
	case *sqlparser.SQLVal:
		if e.Type == sqlparser.StrVal {
			return string(e.Val), nil
		}
	}
	v, t, err := st.queries.evaluate(ctx, req, ast, false)
	if v == nil || err != nil || types.IsFloat(t) {
		return v, err
	}
	text, err := expr.Text(&expr.Env{Ctx: ctx}, row.Unbox(v), t)
	switch {
	case err != nil || !types.IsInteger(t):
		return text, err
	case strings.EqualFold(x.name, sql.SqlModeSessionVar):
		return sql.ConvertSqlModeBitmask([]byte(text))
	case strings.HasPrefix(x.name, "collation_"):
		return sql.ConvertCollationID([]byte(text))
	}
	return v, nil
}

// withCounterpart returns what an assignment sets, unless there is no such variable.
func withCounterpart(x assignment) ([]assignment, error) {
	switch x.scope {
	case sqlparser.SetScope_User:
		return []assignment{x}, nil
	case sqlparser.SetScope_PersistOnly:
		return nil, sqlerr.Unsupported.New("SET PERSIST_ONLY is not supported; SET GLOBAL is stored for the whole cluster")
	}
	if _, _, known := sql.SystemVariables.GetGlobal(x.name); !known {
		return nil, sql.ErrUnknownSystemVariable.New(x.name)
	}
	counterpart, err := counterpartOf(x)
	if counterpart.name == "" {
		return []assignment{x}, err
	}
	return []assignment{x, counterpart}, err
}

// apply sets a variable of the session.
func (st *setter) apply(ctx *sql.Context, x assignment, before *firstValues) (err error) {
	name := variable.System(x.name)
	if x.scope == sqlparser.SetScope_User {
		name = variable.User(strings.Trim(x.name, "`"))
	}
	old := st.vars.Get(name)
	switch {
	case x.scope == sqlparser.SetScope_User:
		err = procedure.Assign(ctx, nil, "@"+x.name, procedure.Variable{Value: row.Unbox(x.value), Type: x.t})
	case x.name == sql.AutoCommitSessionVar && st.run.enclosed:
		err = ddl.ErrEnclosedAutocommit
	case st.run.inView && !st.vars.OfRoutine(name):
		err = errActsAsReader
	default:
		err = ctx.SetSessionVariable(ctx, x.name, x.value)
	}
	if err == nil {
		before.keep(name, old)
	}
	return err
}

// defaultOf returns a session's default, which is the global value.
func defaultOf(x assignment) (any, error) {
	if x.name == "names" || x.name == "charset" {
		x.name = "character_set_server"
	}
	_, global, ok := sql.SystemVariables.GetGlobal(x.name)
	if !ok {
		return nil, sql.ErrUnknownSystemVariable.New(x.name)
	}
	return global, nil
}

// counterpartOf returns the collation that goes with a character set, or the other way round, or a variable's other name.
func counterpartOf(x assignment) (assignment, error) {
	name, _ := x.value.(string)
	switch x.name {
	case "character_set_connection", "character_set_server", "character_set_database":
		charset, err := sql.ParseCharacterSet(name)
		return assignment{name: strings.Replace(x.name, "character_set", "collation", 1), value: charset.DefaultCollation().Name()}, err
	case "collation_connection", "collation_server", "collation_database":
		collation, err := sql.ParseCollation("", name, false)
		return assignment{name: strings.Replace(x.name, "collation", "character_set", 1), value: collation.CharacterSet().Name()}, err
	case "transaction_isolation", "transaction_read_only":
		return assignment{name: strings.Replace(x.name, "transaction", "tx", 1), value: x.value}, nil
	case "tx_isolation", "tx_read_only":
		return assignment{name: strings.Replace(x.name, "tx", "transaction", 1), value: x.value}, nil
	}
	return assignment{}, nil
}
