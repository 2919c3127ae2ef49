package run

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/describe"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/tenant/system"
)

// MaxPrepared is how many prepared statements of each protocol a session may have.
const MaxPrepared = 4096

// preparedTextLimit is the size from which PREPARE refuses a statement. The binary protocol refuses one that fills a packet.
const preparedTextLimit = 16 << 20

// preparedStatements runs PREPARE, EXECUTE and DEALLOCATE. The statements are kept with the variables, so that they are forwarded.
//
// Invariant: a prepared statement, of either protocol, runs in the database that was current when it was prepared, or not at all.
type preparedStatements struct {
	*core
	tx     *txnManager
	parser *planner.Parser
}

func (p *preparedStatements) prepare(ctx *sql.Context, prepare *sqlparser.Prepare) error {
	name := strings.ToLower(prepare.Name)
	p.name(name, nil)
	if p.vars.PreparedCount() >= MaxPrepared {
		return sqlerr.TooManyPrepared.New("Can't create more than %d prepared statements in a session", MaxPrepared)
	}
	text, err := p.textOf(ctx, prepare)
	if err != nil {
		return err
	}
	if len(text) >= preparedTextLimit {
		return sqlerr.TooLarge.New("A prepared statement must be under 16 MiB; send large values as parameters")
	}
	var st *parse.Statement
	err = p.tracker.parsing(text, func() (err error) {
		if err = p.parser.Afford(ctx, text); err == nil {
			st, err = parse.Prepare(parse.LowerVersions(text, p.vars.Parser.AnsiQuotes), p.vars.Parser)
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
	st = st.InDatabase(p.state.GetCurrentDatabase()).InCollation(p.vars.Collation())
	if err := sessionOf(ctx).checkNames(ctx, st); err != nil {
		return err
	}
	p.name(name, st)
	return nil
}

// name gives a statement a name, or with nil frees the name, in a way that a retry can undo.
func (p *preparedStatements) name(name string, st *parse.Statement) {
	x := variable.Prepared(name)
	p.tx.undo.note(x, p.vars.Get(x))
	p.vars.SetPrepared(name, st)
}

// checkNames describes the statement of a PREPARE, which so fails where the binary protocol's would.
// If its database is on another node, the error sends the PREPARE there.
func (s *Local) checkNames(ctx *sql.Context, st *parse.Statement) error {
	if !IsDescribed(st) {
		return nil
	}
	outer := s.run.request
	req := &Request{Input: planner.Input{Statement: st, Describe: true}, record: record{time: outer.time}, rehearsed: outer.rehearsed}
	if s.run.depth == 0 {
		defer func() { outer.rehearsed = req.rehearsed }()
		defer s.tx.undo.unmark(s.tx.undo.mark(new(undoPoint))) // the old statement stays discarded
		var e entry
		defer s.leave(&e)
		_, err := s.admit(ctx, req, &e)
		if !e.enlisted {
			return err
		}
		return s.retrier.retry(e.ctx, &s.retrier.atStatement, nil, func() error {
			_, err := s.attempt(e.ctx, req, nil)
			return err
		})
	}
	return s.routines.transact(ctx, idle.statement, func() error {
		out := output.NewBuffer(s.memory.Account, output.Options{Discarded: true})
		defer out.Release()
		return s.runStatement(ctx, req, &out)
	})
}

// textOf returns the statement of a PREPARE. As in MySQL, it is read as if it had been sent in the connection's character set.
func (p *preparedStatements) textOf(ctx *sql.Context, prepare *sqlparser.Prepare) (string, error) {
	text, inLatin1 := prepare.Expr, p.vars.Collation().CharacterSet() == sql.CharacterSet_latin1
	if holder, ok := strings.CutPrefix(text, "@"); ok {
		value := p.readUnreplayed(holder)
		if raw, isBytes := value.([]byte); isBytes && inLatin1 {
			value = variable.Latin1.Decode(string(raw))
		}
		value, _, err := types.LongText.Convert(ctx, value)
		if err != nil {
			return "", err
		}
		text, _ = value.(string)
	}
	if inLatin1 {
		return parse.RestoreBytes(text, p.vars.Parser, variable.EncodeLatin1), nil
	}
	return text, nil
}

// readUnreplayed returns a user variable to a statement that is never replayed. If the
// transaction set the variable, a replay could leave it with another value.
func (p *preparedStatements) readUnreplayed(name string) any {
	x := variable.User(name)
	if _, set := p.tx.log.variables[x]; set && p.tx.mode().Open() {
		p.tx.log.forget(p.engine.replayBudget)
	}
	return p.vars.Get(x).Raw()
}

func (p *preparedStatements) deallocate(ast *sqlparser.Deallocate) error {
	name := strings.ToLower(ast.Name)
	if p.vars.Prepared(name) == nil {
		return sql.ErrUnknownPreparedStatement.New(ast.Name)
	}
	p.name(name, nil)
	return nil
}

// resolveExecute turns an EXECUTE into the statement that it names.
func (p *preparedStatements) resolveExecute(req *Request) error {
	execute, st := req.Statement.AST.(*sqlparser.Execute), p.vars.Prepared(req.Statement.Object)
	if st == nil {
		return sql.ErrUnknownPreparedStatement.New(execute.Name)
	}
	if own := p.access.ConfinedTo(); own != "" && !system.SameName(st.Database(own), own) {
		return sqlerr.DatabaseDenied.New("A procedure of '%s' cannot execute '%s', which was not prepared in that database", own, execute.Name)
	}
	req.Statement, req.Using = p.named(req.Statement), nil
	for _, name := range execute.VarList {
		req.Using = append(req.Using, strings.TrimPrefix(name, "@"))
	}
	return nil
}

// named returns the statement that an EXECUTE names, if there is one, and otherwise st.
func (p *preparedStatements) named(st *parse.Statement) *parse.Statement {
	if !st.Is(parse.Executes) {
		return st
	}
	named := cmp.Or(p.vars.Prepared(st.Object), st)
	if st.Is(parse.Writes) {
		return named.AsWrite()
	}
	return named
}

// IsDescribed reports whether a statement has columns or placeholders whose types are found when it is prepared.
func IsDescribed(st *parse.Statement) bool { return st.Kind == parse.Read || st.Kind == parse.Write }

// withPlaceholders adds to a description the types that this node has found for the placeholders.
// They go as a result set ahead of the columns, which is how they pass between nodes too.
func withPlaceholders(ctx *sql.Context, result *Result, wanted []sql.Type) *Result {
	var placeholders sqltypes.Result
	for _, t := range wanted {
		if t == nil {
			t = (&expr.Builder{Ctx: ctx}).TextType()
		}
		placeholders.Fields = append(placeholders.Fields, describe.PlainField(ctx, &sql.Column{Name: "?", Type: t, Nullable: true}))
	}
	return &Result{Wire: result.Wire, EarlierWire: []sqltypes.Result{placeholders}}
}

// describeExpressions finds the types of the placeholders of a DO or a SET.
func describeExpressions(ctx *sql.Context, pl *planner.Planner, in *planner.Input) (err error) {
	switch ast := in.Statement.AST.(type) {
	case *parse.Do:
		_, _, err = pl.Plan(ctx, in, ast, -1)
	case *sqlparser.Set:
		for _, assignment := range ast.Exprs {
			if assignment.Scope == sqlparser.SetScope_User && err == nil {
				_, _, err = pl.PlanExpression(ctx, in, &assignment.Expr)
			}
		}
	}
	return err
}

// describeCall does the same for a CALL.
func (h *routineHost) describeCall(ctx *sql.Context, req *Request, ast *sqlparser.Call) error {
	_, spec, _, err := h.findProcedure(ctx, ast)
	for i := 0; err == nil && i < len(spec.Params); i++ {
		_, _, err = h.queries.planner.PlanExpression(ctx, forParameter(req, spec.Params[i]), &ast.Params[i])
	}
	return err
}

// forParameter returns the input with which to plan an argument, so that its placeholders take the parameter's type.
func forParameter(req *Request, p sqlparser.ProcedureParam) *planner.Input {
	if req.Statement.IsPrepared() {
		req.ValueFor, _ = bind.DeclaredType(p.Type, sql.Collation_Default) // the call itself reports a type that is none
	}
	return &req.Input
}
