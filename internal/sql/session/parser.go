package session

import (
	"context"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/process"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/variable"
)

// parser parses the session's statements, and stored definitions, through the node's cache of syntax trees.
type parser struct {
	process *process.Process
	vars    *variable.Set
	memory  *memoryAccount

	statements *parse.Cache
}

func (p *parser) parse(text string, several bool) (st *parse.Statement, args []sqltypes.Value, rest string, err error) {
	if st, rest := parse.Abridge(text, p.vars.Parser); st != nil && (several || rest == "") {
		return st, nil, rest, nil
	}
	if st, args = p.statements.Match(text, p.vars.Parser); st != nil {
		return st, args, "", nil
	}
	if err := p.affordParsing(p.process.Context(), text); err != nil {
		return nil, nil, "", err
	}
	if several {
		st, rest, err = parse.Parse(text, p.vars.Parser)
	} else {
		st, err = parse.ParseOne(text, p.vars.Parser)
	}
	if err == nil {
		st, err = p.withoutOriginalName(st)
	}
	return st, nil, rest, err
}

// affordParsing waits for room for a statement's tree and plan, which can be a hundred times its text.
func (p *parser) affordParsing(ctx context.Context, text string) error {
	return p.memory.Afford(ctx, parse.TreeBytes(text, p.vars.Parser))
}

// refuseOtherEncodings is @@character_set_client. Statements are always read as UTF-8, so one in
// another encoding is run only if it is all ASCII. Refusing the variable instead would break
// dumps, which set it to latin1 around each trigger and view that such a client made.
func (p *parser) refuseOtherEncodings(req *request) error {
	if !p.vars.ASCIIOnly {
		return nil
	}
	misread := strings.ContainsFunc(req.statement.Text, func(r rune) bool { return r >= utf8.RuneSelf })
	for _, arg := range req.args { // one that is not valid UTF-8 is taken for bytes
		misread = misread || utf8.Valid(arg.Raw()) && utf8.RuneCount(arg.Raw()) < arg.Len()
	}
	if misread {
		return sqlerr.Unsupported.New("Text that is not ASCII must be sent as UTF-8; use SET NAMES utf8mb4")
	}
	return nil
}

// definition parses the stored statement that made a view or a procedure.
func (p *parser) definition(text, sqlMode string) (*sqlparser.DDL, error) {
	st, err := p.statements.Stored(text, sql.NewSqlModeFromString(sqlMode).ParserOptions())
	if err != nil {
		return nil, err
	}
	return st.AST.(*sqlparser.DDL), nil
}

func (p *parser) view(ctx *sql.Context, d *storage.Database, name string) (bind.Relation, error) {
	stored, err := d.View(ctx, name)
	if err != nil {
		return bind.Relation{}, err
	} else if stored == nil {
		return bind.Relation{}, sql.ErrTableNotFound.New(name)
	}
	definition, err := p.definition(stored.Create, stored.SQLMode)
	if err != nil {
		return bind.Relation{}, err
	}
	spec := definition.ViewSpec
	return bind.Relation{View: bind.ViewOf(spec)}, nil
}
