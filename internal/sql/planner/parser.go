package planner

import (
	"context"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/process"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/sql/workmem"
)

// Parser parses one session's statements, and stored definitions.
type Parser struct {
	Cache   *Cache
	Process *process.Process
	Vars    *variable.Set
	Memory  *workmem.Account

	// The running statement keeps what it has planned or called until it ends, but not what it has only described.
	used, described heldTrees
}

// HarmlessTextBytes is the length up to which a statement is parsed without asking for memory, or being tracked.
const HarmlessTextBytes = 1 << 10

// FinishStatement lets go of the definitions that the last statement has paid for.
func (p *Parser) FinishStatement() { p.used, p.described = nil, nil }

// Prepare parses a client's statement that may have placeholders.
func (p *Parser) Prepare(text string) (*parse.Statement, error) {
	text = parse.LowerVersions(text, p.Vars.Parser.AnsiQuotes)
	first, taken, err := p.recode(text)
	if err != nil {
		return nil, err
	}
	text = first + text[taken:]
	if err := p.Afford(p.Process.Context(), text); err != nil {
		return nil, err
	}
	return p.Cache.Statements.Prepare(text, p.Vars.Parser)
}

// Describe parses a stored definition that is only to be shown. ReleaseDescribed gives its memory back.
func (p *Parser) Describe(text, sqlMode string) (*parse.Statement, error) {
	return p.stored(p.Process.Context(), &p.described, text, sqlMode)
}

// heldTrees has definitions that are too large for the node's cache. A statement pays for each once.
type heldTrees map[storedText]*parse.Statement

type storedText struct {
	text    string
	options sqlparser.ParserOptions
}

// Parse takes a client's text. The rest is as it was sent, since the first statement may change the character set.
func (p *Parser) Parse(text string, several bool) (st *parse.Statement, args []sqltypes.Value, rest string, err error) {
	st, args, rest, err = p.parseFirst(text, several)
	// Only now is it known where the statement ends, so that those which follow need not be searched each time.
	if lowered := parse.LowerVersions(text[:len(text)-len(rest)], p.Vars.Parser.AnsiQuotes); !strings.HasPrefix(text, lowered) {
		return p.parseFirst(lowered+rest, several)
	}
	return st, args, rest, err
}

func (p *Parser) parseFirst(text string, several bool) (st *parse.Statement, args []sqltypes.Value, rest string, err error) {
	first, taken, err := p.recode(text)
	if err != nil {
		return nil, nil, "", err
	} else if !several {
		return p.parseUTF8(first+text[taken:], false)
	}
	st, args, rest, err = p.parseUTF8(first, true)
	if p.Vars.Encoding == variable.Latin1 {
		rest = parse.RestOf(text, first, taken, len(rest))
	}
	return st, args, rest, err
}

// recode is parse.Recode for the client's character set.
func (p *Parser) recode(text string) (recoded string, taken int, err error) {
	if p.Vars.Encoding != variable.Latin1 {
		return text, len(text), nil
	}
	recoded, taken = parse.Recode(text, p.Vars.Parser, p.Vars.Encoding.Decode)
	if len(recoded) > taken {
		err = p.Memory.Afford(p.Process.Context(), int64(len(recoded)))
	}
	return recoded, taken, err
}

func (p *Parser) parseUTF8(text string, several bool) (st *parse.Statement, args []sqltypes.Value, rest string, err error) {
	hasRoom := func(beginning string) bool {
		err = p.Afford(p.Process.Context(), beginning)
		return err == nil
	}
	st, rest = parse.AbridgeIf(text, p.Vars.Parser, hasRoom)
	if err != nil {
		return nil, nil, "", err
	} else if st != nil && (several || rest == "") {
		return st, nil, rest, nil
	}
	if st, args, rest = p.Cache.Statements.Match(text, p.Vars.Parser); st != nil && (several || rest == "") {
		return st, args, rest, nil
	}
	if err := p.Afford(p.Process.Context(), text); err != nil {
		return nil, nil, "", err
	}
	if several {
		st, rest, err = parse.Parse(text, p.Vars.Parser)
	} else {
		rest = ""
		st, err = parse.ParseOne(text, p.Vars.Parser)
	}
	if err == nil {
		st, err = p.withoutOriginalName(st)
	}
	return st, nil, rest, err
}

// Afford waits for room for a statement's tree and plan, which can be a hundred times its text.
func (p *Parser) Afford(ctx context.Context, text string) error {
	return p.AffordTree(ctx, parse.TreeBytes(text, p.Vars.Parser))
}

// AffordTree takes a result of parse.TreeBytes. A small tree does not ask, so that
// a transaction which has all the memory that it can get can still be ended.
func (p *Parser) AffordTree(ctx context.Context, bytes int64) error {
	if bytes <= parse.SmallTreeBytes {
		return nil
	}
	return p.Memory.Afford(ctx, bytes)
}

// RefuseOtherEncodings refuses text that is not ASCII, unless it is UTF-8 or has been converted.
func (p *Parser) RefuseOtherEncodings(in *Input) error {
	if p.Vars.Encoding != variable.UTF8 && p.Vars.Encoding != variable.Latin1 && in.dependsOnEncoding() {
		return sqlerr.Unsupported.New("Text that is not ASCII must be sent as UTF-8; use SET NAMES utf8mb4")
	}
	return nil
}

// dependsOnEncoding reports whether the statement, or an argument that is not binary, has text that is not ASCII.
func (in *Input) dependsOnEncoding() bool {
	for _, arg := range in.Args {
		if !arg.IsBinary() && !variable.IsASCII(arg.ToString()) {
			return true
		}
	}
	return !variable.IsASCII(in.Statement.Text)
}

// stored parses the statement that made a view, a trigger or a procedure, once there is room.
func (p *Parser) stored(ctx context.Context, held *heldTrees, text, sqlMode string) (*parse.Statement, error) {
	key := storedText{text, sql.NewSqlModeFromString(sqlMode).ParserOptions()}
	if st := (*held)[key]; st != nil {
		return st, nil
	} else if p.Cache.Statements.Has(text, key.options) {
		return p.Cache.Statements.Stored(text, key.options)
	}
	if err := p.Memory.Afford(ctx, int64(len(text))+parse.TreeBytes(text, key.options)); err != nil {
		return nil, err
	}
	st, err := p.Cache.Statements.Stored(text, key.options)
	if err != nil || p.Cache.Statements.Has(text, key.options) {
		return st, err
	}
	if err := p.Memory.Hold(ctx, st.Bytes()); err != nil {
		return nil, err
	}
	if *held == nil {
		*held = heldTrees{}
	}
	(*held)[key] = st
	return st, nil
}

// ReleaseDescribed follows Describe.
func (p *Parser) ReleaseDescribed() {
	for _, st := range p.described {
		p.Memory.Release(st.Bytes())
	}
	p.described = nil
}

// Definition parses the stored statement that made a view, a trigger or a routine.
func (p *Parser) Definition(ctx context.Context, of parse.Object, name, text, sqlMode string) (*sqlparser.DDL, error) {
	st, err := p.stored(ctx, &p.used, text, sqlMode)
	if sqlerr.Syntax.Is(err) {
		return nil, storage.UnparsableRoutine(of, name, err)
	} else if err != nil {
		return nil, err
	}
	return st.AST.(*sqlparser.DDL), nil
}

// View returns a view, parsed.
func (p *Parser) View(ctx *sql.Context, d *storage.Database, name string) (bind.Relation, error) {
	stored, err := d.View(ctx, name)
	if err != nil {
		return bind.Relation{}, err
	} else if stored == nil {
		return bind.Relation{}, sql.ErrTableNotFound.New(name)
	}
	definition, err := p.Definition(ctx, parse.ViewObject, stored.Name, stored.Create, stored.SQLMode)
	if err != nil {
		return bind.Relation{}, err
	}
	view := bind.ViewOf(definition.ViewSpec, stored.Collations)
	view.Name, view.Definer = stored.Name, plan.Definer{Account: stored.Definer, MadeIn: stored.MadeIn}
	return bind.Relation{View: view}, nil
}

// withoutOriginalName makes a definition that names the dump's original database apply to the current one.
func (p *Parser) withoutOriginalName(st *parse.Statement) (*parse.Statement, error) {
	original := p.Vars.Staging.Original
	if original == "" || st.Kind != parse.Define {
		return st, nil
	}
	text, err := bind.Unqualified(nil, st, original)
	if err != nil || text == st.Text {
		return st, err
	}
	return parse.ParseOne(text, p.Vars.Parser)
}
