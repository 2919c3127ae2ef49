package session

import (
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/variable"
)

// MaxPrepared is how many prepared statements of each protocol a session may have.
const MaxPrepared = 4096

// control runs a statement that acts on the session, and so needs no plan.
func (s *Session) control(ctx *sql.Context, st *parse.Statement) error {
	switch ast := st.AST.(type) {
	case *parse.Begin:
		return s.begin(ctx, ast)
	case *parse.End:
		return s.end(ctx, ast)
	case *sqlparser.Set:
		return s.setNextTransaction(ast)
	case *parse.SetReadOnly:
		return s.setReadOnly(ctx, ast)
	case *parse.AlterReadOnly:
		return s.alterReadOnly(ctx, ast)
	case *sqlparser.LockTables:
		return s.lockTables(ctx, ast)
	case *sqlparser.UnlockTables:
		return s.unlockTables(ctx)
	case *sqlparser.Use:
		return s.use(ctx, ast.DBName.String())
	case *sqlparser.Kill:
		id, _ := strconv.ParseUint(sqlparser.String(ast.ConnID), 10, 32)
		if node := s.engine.nodeOf(uint32(id)); node != "" && !s.process.Forwarded {
			return s.router.killElsewhere(ctx, node, st)
		}
		return s.kill(ctx, uint32(id), ast.Connection)
	case *sqlparser.Prepare:
		return s.prepare(ctx, ast)
	case *sqlparser.Deallocate:
		if s.vars.Prepared(strings.ToLower(ast.Name)) == nil {
			return sql.ErrUnknownPreparedStatement.New(ast.Name)
		}
		s.vars.SetPrepared(strings.ToLower(ast.Name), nil)
	}
	return nil
}

func (s *Session) begin(ctx *sql.Context, begin *parse.Begin) error {
	if err := s.commit(ctx); err != nil {
		return err
	}
	s.releaseTables()
	readOnly := begin.ReadOnly || !begin.ReadWrite && s.defaultReadOnly()
	s.tx = transaction{open: true, explicit: true, readOnly: readOnly}
	if !begin.Snapshot {
		return nil
	}
	// Dump tools say this, not READ ONLY. A snapshot spares them a read set.
	s.tx.readOnly, s.tx.upgradable = true, !readOnly
	if err := s.takeSnapshot(ctx); err != nil {
		s.abort()
		return err
	}
	return nil
}

// takeSnapshot begins the transaction on the current database, if there is one, now.
func (s *Session) takeSnapshot(ctx *sql.Context) error {
	d, err := s.engine.catalog.Open(ctx, s.GetCurrentDatabase())
	if sql.ErrDatabaseNotFound.Is(err) {
		return nil
	} else if err != nil {
		return err
	}
	s.run.executing = true
	_, err = d.SchemaVersion(ctx)
	return err
}

func (s *Session) end(ctx *sql.Context, end *parse.End) (err error) {
	next := transaction{open: true, explicit: true, readOnly: s.tx.readOnly && !s.tx.upgradable}
	if end.Keep {
		err = s.commit(ctx)
	} else {
		err = s.rollback(ctx)
	}
	if err == nil && end.Chain {
		s.tx = next
	}
	s.released = err == nil && end.Release
	return err
}

// setNextTransaction runs SET TRANSACTION. Any isolation level gets serializable.
func (s *Session) setNextTransaction(set *sqlparser.Set) error {
	if s.tx.open {
		return sqlerr.InTransaction.New("Transaction characteristics can't be changed while a transaction is in progress")
	}
	for _, characteristic := range set.Exprs {
		if value, ok := characteristic.Expr.(*sqlparser.SQLVal); ok {
			if mode := string(value.Val); mode == sqlparser.TxReadOnly || mode == sqlparser.TxReadWrite {
				s.nextReadOnly = new(mode == sqlparser.TxReadOnly)
			}
		}
	}
	return nil
}

func (s *Session) use(ctx *sql.Context, name string) error {
	if err := s.access.CheckVisible(ctx, name, ""); err != nil {
		return err
	}
	name, err := s.canonicalName(ctx, name)
	if err == nil {
		err = s.admit(name)
	}
	if err == nil {
		s.SetCurrentDatabase(name)
	}
	return err
}

// canonicalName returns a database's name as its creator spelled it. It does not open
// the database, so a connection that does nothing costs its owner nothing.
func (s *Session) canonicalName(ctx *sql.Context, name string) (string, error) {
	if storedDatabase(name) {
		entry, err := s.engine.catalog.Find(ctx, name)
		return entry.Name, err
	}
	return strings.ToLower(name), nil
}

func (s *Session) prepare(ctx *sql.Context, prepare *sqlparser.Prepare) error {
	name, text := strings.ToLower(prepare.Name), prepare.Expr
	s.vars.SetPrepared(name, nil)
	if s.vars.PreparedCount() >= MaxPrepared {
		return sqlerr.TooManyPrepared.New("Can't create more than %d prepared statements in a session", MaxPrepared)
	}
	if holder, ok := strings.CutPrefix(text, "@"); ok {
		value, _, err := types.LongText.Convert(ctx, s.reveal(holder))
		if err != nil {
			return err
		}
		text, _ = value.(string)
	}
	var st *parse.Statement
	err := s.parsing(text, func() (err error) {
		if err = s.affordParsing(ctx, text); err == nil {
			st, err = parse.Prepare(text, s.ParserOptions())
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
	s.vars.SetPrepared(name, st)
	return nil
}

// reveal returns a user variable to a statement that is never replayed. If the
// transaction set the variable, a replay could leave it with another value.
func (s *Session) reveal(name string) any {
	x := variable.User(name)
	if _, set := s.tx.log.variables[x]; set && s.tx.open {
		s.tx.log.forget(s.engine.replayBudget)
	}
	return s.vars.Get(x).Raw()
}

// resolveExecute turns an EXECUTE into the statement that it names.
func (s *Session) resolveExecute(req *request, execute *sqlparser.Execute) error {
	st := s.vars.Prepared(strings.ToLower(execute.Name))
	if st == nil {
		return sql.ErrUnknownPreparedStatement.New(execute.Name)
	}
	req.statement, req.using = st, nil
	for _, name := range execute.VarList {
		req.using = append(req.using, strings.TrimPrefix(name, "@"))
	}
	return nil
}
