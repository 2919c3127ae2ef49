package session

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/variable"
)

// parser parses the session's statements, and stored definitions, through the node's cache of syntax trees.
type parser struct {
	*core
	// The running statement keeps what it has planned or called until it ends, but not what it has only described.
	used, described heldTrees
}

// heldTrees has definitions that are too large for the node's cache. A statement pays for each once.
type heldTrees map[storedText]*parse.Statement

type storedText struct {
	text    string
	options sqlparser.ParserOptions
}

// parse takes a client's text. The rest is as it was sent, since the first statement may change the character set.
func (p *parser) parse(text string, several bool) (st *parse.Statement, args []sqltypes.Value, rest string, err error) {
	first, taken, err := p.recode(text)
	if err != nil {
		return nil, nil, "", err
	} else if !several {
		return p.parseUTF8(first+text[taken:], false)
	}
	st, args, rest, err = p.parseUTF8(first, true)
	if p.vars.Encoding == variable.Latin1 {
		rest = parse.RestOf(text, first, taken, len(rest))
	}
	return st, args, rest, err
}

// recode is parse.Recode for the client's character set.
func (p *parser) recode(text string) (recoded string, taken int, err error) {
	if p.vars.Encoding != variable.Latin1 {
		return text, len(text), nil
	}
	recoded, taken = parse.Recode(text, p.vars.Parser, p.vars.Encoding.Decode)
	if len(recoded) > taken {
		err = p.memory.Afford(p.process.Context(), int64(len(recoded)))
	}
	return recoded, taken, err
}

func (p *parser) parseUTF8(text string, several bool) (st *parse.Statement, args []sqltypes.Value, rest string, err error) {
	hasRoom := func(beginning string) bool {
		err = p.affordParsing(p.process.Context(), beginning)
		return err == nil
	}
	st, rest = parse.AbridgeIf(text, p.vars.Parser, hasRoom)
	if err != nil {
		return nil, nil, "", err
	} else if st != nil && (several || rest == "") {
		return st, nil, rest, nil
	}
	if st, args = p.engine.statements.Match(text, p.vars.Parser); st != nil {
		return st, args, "", nil
	}
	if err := p.affordParsing(p.process.Context(), text); err != nil {
		return nil, nil, "", err
	}
	if several {
		st, rest, err = parse.Parse(text, p.vars.Parser)
	} else {
		rest = ""
		st, err = parse.ParseOne(text, p.vars.Parser)
	}
	if err == nil {
		st, err = p.withoutOriginalName(st)
	}
	return st, nil, rest, err
}

// affordParsing waits for room for a statement's tree and plan, which can be a hundred times its text.
// A short one does not ask, so that a transaction which has all the memory that it can get can still be ended.
func (p *parser) affordParsing(ctx context.Context, text string) error {
	if len(text) <= harmlessTextBytes {
		return nil
	}
	return p.memory.Afford(ctx, parse.TreeBytes(text, p.vars.Parser))
}

// refuseOtherEncodings refuses text that is not ASCII, unless it is UTF-8 or has been converted.
func (p *parser) refuseOtherEncodings(req *request) error {
	if p.vars.Encoding != variable.UTF8 && p.vars.Encoding != variable.Latin1 && req.dependsOnEncoding() {
		return sqlerr.Unsupported.New("Text that is not ASCII must be sent as UTF-8; use SET NAMES utf8mb4")
	}
	return nil
}

// dependsOnEncoding reports whether the statement, or an argument that is not binary, has text that is not ASCII.
func (req *request) dependsOnEncoding() bool {
	for _, arg := range req.args {
		if !arg.IsBinary() && !variable.IsASCII(arg.ToString()) {
			return true
		}
	}
	return !variable.IsASCII(req.statement.Text)
}

// stored parses the statement that made a view, a trigger or a procedure, once there is room.
func (p *parser) stored(ctx context.Context, held *heldTrees, text, sqlMode string) (*parse.Statement, error) {
	key := storedText{text, sql.NewSqlModeFromString(sqlMode).ParserOptions()}
	if st := (*held)[key]; st != nil {
		return st, nil
	} else if p.engine.statements.Has(text, key.options) {
		return p.engine.statements.Stored(text, key.options)
	}
	if err := p.memory.Afford(ctx, int64(len(text))+parse.TreeBytes(text, key.options)); err != nil {
		return nil, err
	}
	st, err := p.engine.statements.Stored(text, key.options)
	if err != nil || p.engine.statements.Has(text, key.options) {
		return st, err
	}
	if err := p.memory.Hold(ctx, st.Bytes()); err != nil {
		return nil, err
	}
	if *held == nil {
		*held = heldTrees{}
	}
	(*held)[key] = st
	return st, nil
}

func (p *parser) releaseDescribed() {
	for _, st := range p.described {
		p.memory.Release(st.Bytes())
	}
	p.described = nil
}

// definition parses the stored statement that made a view or a procedure.
func (p *parser) definition(ctx context.Context, text, sqlMode string) (*sqlparser.DDL, error) {
	st, err := p.stored(ctx, &p.used, text, sqlMode)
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
	definition, err := p.definition(ctx, stored.Create, stored.SQLMode)
	if err != nil {
		return bind.Relation{}, err
	}
	view := bind.ViewOf(definition.ViewSpec, stored.Collations)
	view.Definer = plan.Definer{Account: stored.Definer, MadeIn: stored.MadeIn}
	return bind.Relation{View: view}, nil
}
