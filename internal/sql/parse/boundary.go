package parse

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Begin is the AST of BEGIN and START TRANSACTION. It and End stand in for the
// parser's nodes, which forget the options.
type Begin struct {
	sqlparser.Begin
	ReadOnly, ReadWrite, Snapshot bool
}

// End is the AST of COMMIT and ROLLBACK.
type End struct {
	sqlparser.Commit
	Keep           bool // it is a COMMIT
	Chain, Release bool
}

// parseBoundary recognises the usual spellings of the statements that begin and
// end a transaction. They are a third of all statements, and the parser is slow
// to start. It also cannot read START TRANSACTION with two options.
func parseBoundary(text string) (s *Statement, rest string) {
	const longest = 80
	first, _, _ := strings.Cut(text[:min(len(text), longest)], ";")
	if len(first) == longest {
		return nil, ""
	}
	var ast sqlparser.Statement
	switch {
	case strings.EqualFold(first, "begin"):
		ast = &Begin{}
	case strings.EqualFold(first, "commit"):
		ast = &End{Keep: true}
	case strings.EqualFold(first, "rollback"):
		ast = &End{}
	case len(first) >= len(startTransaction) && strings.EqualFold(first[:len(startTransaction)], startTransaction):
		begin, ok := parseStartOptions(first[len(startTransaction):])
		if !ok {
			return nil, ""
		}
		ast = begin
	default:
		return nil, ""
	}
	return (&Statement{Text: first, AST: ast}).classified(), strings.TrimLeft(text[len(first):], separators)
}

const startTransaction = "start transaction"

func parseStartOptions(options string) (begin *Begin, ok bool) {
	if options == "" {
		return &Begin{}, true
	}
	var words []string
	for option := range strings.SplitSeq(strings.ToLower(options), ",") {
		switch fields := strings.Fields(option); strings.Join(fields, " ") {
		case "read only", "read write", "with consistent snapshot":
			words = append(words, fields...)
		default:
			return nil, false
		}
	}
	begin = beginFrom(words)
	return begin, !(begin.ReadOnly && begin.ReadWrite)
}

// isBoundaryWithOptions may be asked anywhere in a routine, where START and COMMIT can also be names.
func (g *grammar) isBoundaryWithOptions() bool {
	if g.take("start transaction") {
		return g.takeOne("read only", "read write", "with consistent snapshot") != ""
	}
	if g.takeOne("commit", "rollback") == "" {
		return false
	}
	g.take("work")
	return g.takeOne("and chain", "and no chain", "release", "no release") != "" && (g.peek().Is(";", "release", "no") || g.next >= len(g.tokens))
}

func beginFrom(words []string) *Begin {
	return &Begin{
		ReadOnly:  slices.Contains(words, "only"),
		ReadWrite: slices.Contains(words, "write"),
		Snapshot:  slices.Contains(words, "snapshot"),
	}
}

func endFrom(keep bool, words []string) *End {
	asked := func(option string) bool {
		i := slices.Index(words, option)
		return i > 0 && words[i-1] != "no"
	}
	return &End{Keep: keep, Chain: asked("chain"), Release: asked("release")}
}

// withOptions replaces the parser's BEGIN, COMMIT and ROLLBACK with nodes that keep their options.
func withOptions(ast sqlparser.Statement, tokens []Token) sqlparser.Statement {
	words := func() (all []string) {
		for _, t := range tokens {
			all = append(all, strings.ToLower(t.Text))
		}
		return all
	}
	switch ast.(type) {
	case *sqlparser.Begin:
		return beginFrom(words())
	case *sqlparser.Commit:
		return endFrom(true, words())
	case *sqlparser.Rollback:
		return endFrom(false, words())
	}
	return ast
}
