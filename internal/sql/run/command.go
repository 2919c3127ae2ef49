package run

import (
	"context"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// commandSchema is the name under which commands are called: CALL varve.move(...).
const commandSchema = "varve"

// Command is an administrative procedure. It is part of no transaction.
type Command struct {
	Args int
	// Optional is how many more arguments may follow. Run gets an empty string for each that was left out.
	Optional int
	Columns  []string // none, if it answers with a mere OK
	// Staff are the privileges that may call it, besides SUPER.
	Staff account.Staff
	// ForTenants means that its first argument names a database, and that ALTER on that does in place of SUPER.
	ForTenants bool
	Run        func(ctx context.Context, args []string) (rows [][]string, err error)
}

// command returns the command that a request calls, if it calls one.
func (a *administrator) command(req *Request) (Command, bool) {
	call, ok := req.Statement.AST.(*sqlparser.Call)
	if !ok || !strings.EqualFold(call.ProcName.Qualifier.String(), commandSchema) {
		return Command{}, false
	}
	command, ok := a.engine.commands[call.ProcName.Name.Lowered()]
	return command, ok
}

func (a *administrator) runCommand(ctx *sql.Context, req *Request, command Command) (*Result, error) {
	switch {
	case !command.ForTenants && !a.access.IsStaff(command.Staff):
		return nil, sqlerr.NeedsPrivilege.New("Access denied; you need the %v privilege for this operation", command.Staff)
	case req.Describe:
		return &Result{}, nil
	case a.tx.main != nil:
		return nil, sqlerr.InTransaction.New("This command cannot be run inside a transaction")
	}
	args, err := a.commandArguments(ctx, req, command)
	if err == nil && command.ForTenants {
		err = a.access.AuthorizeDatabase(ctx, args[0], sql.PrivilegeType_Alter)
	}
	if err != nil {
		return nil, err
	}
	caller := a.caller()
	caller.IsSuper = a.access.HasGlobal(ctx, sql.PrivilegeType_Super)
	rows, err := command.Run(context.WithValue(system.WithGuard(ctx, a.modes.AllowCommand), callerKey{}, caller), args)
	if err != nil {
		return nil, err
	}
	var schema sql.Schema
	for _, name := range command.Columns {
		schema = append(schema, &sql.Column{Name: name, Type: types.LongText})
	}
	var all []sql.Row
	for _, texts := range rows {
		row := make(sql.Row, len(texts))
		for i, text := range texts {
			row[i] = text
		}
		all = append(all, row)
	}
	out := output.NewBuffer(a.memory.Account, output.Options{})
	err = out.AddAll(ctx, schema, all)
	return out.Batch, err
}

func (a *administrator) commandArguments(ctx *sql.Context, req *Request, command Command) (args []string, _ error) {
	bound, _, err := a.planner.Arguments(ctx, &req.Input)
	if err != nil {
		return nil, err
	}
	call := req.Statement.AST.(*sqlparser.Call)
	wrong := sqlerr.WrongArguments.New("%s takes %d constants or placeholders", call.ProcName.Name, command.Args)
	if len(call.Params) < command.Args || len(call.Params) > command.Args+command.Optional {
		return nil, wrong
	}
	for _, param := range call.Params {
		value, ok := param.(*sqlparser.SQLVal)
		if !ok {
			return nil, wrong
		}
		text := string(value.Val)
		if value.Type == sqlparser.ValArg {
			number, _ := strconv.Atoi(strings.TrimPrefix(text, ":v"))
			if number < 1 || number > len(bound) {
				return nil, wrong
			}
			boxed, _ := row.Box(ctx, types.LongText, bound[number-1])
			converted, _, err := types.LongText.Convert(ctx, boxed)
			if text, ok = converted.(string); err != nil || !ok {
				return nil, wrong
			}
		}
		args = append(args, text)
	}
	return append(args, make([]string, command.Args+command.Optional-len(args))...), nil
}

// CallsCommand reports whether a request calls a Command, which any node can run.
func (s *Local) CallsCommand(req *Request) bool {
	_, ok := s.admin.command(req)
	return ok
}
