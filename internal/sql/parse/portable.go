package parse

import (
	"errors"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// origin is what, besides its text, decides how a statement was parsed.
type origin byte

const (
	ansiQuotes origin = 1 << iota
	pipesAsConcat
	forShare // release 0.1.0 sent it, with FOR UPDATE written for FOR SHARE
	prepared
)

func (o origin) with(flag origin, set bool) origin {
	if set {
		return o | flag
	}
	return o
}

func originOf(options sqlparser.ParserOptions) origin {
	return origin(0).with(ansiQuotes, options.AnsiQuotes).with(pipesAsConcat, options.PipesAsConcat)
}

func (o origin) options() sqlparser.ParserOptions {
	return sqlparser.ParserOptions{AnsiQuotes: o&ansiQuotes != 0, PipesAsConcat: o&pipesAsConcat != 0}
}

// Use returns the statement that makes a database the current one.
func Use(name string) *Statement {
	table := sqlparser.NewTableIdent(name)
	return &Statement{Text: "use " + backquote(name), AST: &sqlparser.Use{DBName: table}, Kind: Control}
}

// Reusable reports whether the statement was made to be run many times.
func (s *Statement) Reusable() bool { return s.origin&prepared != 0 }

// Append appends what Decode needs to make the same statement in another process.
func (s *Statement) Append(dst []byte) []byte { return append(append(dst, byte(s.origin)), s.Text...) }

// EncodedBytes returns how much Append appends.
func (s *Statement) EncodedBytes() int { return 1 + len(s.Text) }

// Decode is the inverse of Append.
func Decode(data []byte) (*Statement, error) {
	if len(data) == 0 {
		return nil, errors.New("a statement is missing")
	}
	from, text := origin(data[0]), string(data[1:])
	if from&prepared == 0 {
		if s, rest := Abridge(text, from.options()); s != nil && rest == "" {
			return s, nil
		}
	}
	return parseOne(text, from)
}
