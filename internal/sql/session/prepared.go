package session

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/variable"
)

// MaxPrepared is how many prepared statements of each protocol a session may have.
const MaxPrepared = 4096

// preparedStatements runs PREPARE, EXECUTE and DEALLOCATE. The statements are kept with the variables, so that they are forwarded.
type preparedStatements struct {
	vars    *variable.Set
	tracker *workTracker
	tx      *txnManager
	parser  *parser

	replayBudget *semaphore.Weighted
}

func (p *preparedStatements) prepare(ctx *sql.Context, prepare *sqlparser.Prepare) error {
	name, text := strings.ToLower(prepare.Name), prepare.Expr
	p.vars.SetPrepared(name, nil)
	if p.vars.PreparedCount() >= MaxPrepared {
		return sqlerr.TooManyPrepared.New("Can't create more than %d prepared statements in a session", MaxPrepared)
	}
	if holder, ok := strings.CutPrefix(text, "@"); ok {
		value, _, err := types.LongText.Convert(ctx, p.readUnreplayed(holder))
		if err != nil {
			return err
		}
		text, _ = value.(string)
	}
	var st *parse.Statement
	err := p.tracker.parsing(text, func() (err error) {
		if err = p.parser.affordParsing(ctx, text); err == nil {
			st, err = parse.Prepare(text, p.vars.Parser)
		}
		return err
	})
	if err != nil {
		return err
	}
	switch st.AST.(type) {
	case nil:
		return sql.ErrSyntaxError.New("the statement to prepare is empty")
	case *sqlparser.Prepare, *sqlparser.Execute, *sqlparser.Deallocate:
		return sql.ErrUnsupportedPreparedStatement.New()
	}
	p.vars.SetPrepared(name, st)
	return nil
}

// readUnreplayed returns a user variable to a statement that is never replayed. If the
// transaction set the variable, a replay could leave it with another value.
func (p *preparedStatements) readUnreplayed(name string) any {
	x := variable.User(name)
	if _, set := p.tx.log.variables[x]; set && p.tx.open {
		p.tx.log.forget(p.replayBudget)
	}
	return p.vars.Get(x).Raw()
}

func (p *preparedStatements) deallocate(ast *sqlparser.Deallocate) error {
	name := strings.ToLower(ast.Name)
	if p.vars.Prepared(name) == nil {
		return sql.ErrUnknownPreparedStatement.New(ast.Name)
	}
	p.vars.SetPrepared(name, nil)
	return nil
}

// resolveExecute turns an EXECUTE into the statement that it names.
func (p *preparedStatements) resolveExecute(req *request, execute *sqlparser.Execute) error {
	st := p.vars.Prepared(strings.ToLower(execute.Name))
	if st == nil {
		return sql.ErrUnknownPreparedStatement.New(execute.Name)
	}
	req.statement, req.using = st, nil
	for _, name := range execute.VarList {
		req.using = append(req.using, strings.TrimPrefix(name, "@"))
	}
	return nil
}
