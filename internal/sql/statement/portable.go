package statement

import (
	"errors"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// origin is what, besides its text, decides how a statement was parsed.
type origin byte

const (
	ansiQuotes origin = 1 << iota
	pipesAsConcat
	forShare // its text has been rewritten to say FOR UPDATE
	prepared
)

func (o origin) with(flag origin, set bool) origin {
	if set {
		return o | flag
	}
	return o
}

func originOf(options sqlparser.ParserOptions, share bool) origin {
	return origin(0).with(ansiQuotes, options.AnsiQuotes).with(pipesAsConcat, options.PipesAsConcat).with(forShare, share)
}

func (o origin) options() sqlparser.ParserOptions {
	return sqlparser.ParserOptions{AnsiQuotes: o&ansiQuotes != 0, PipesAsConcat: o&pipesAsConcat != 0}
}

// Use returns the statement that makes a database the current one.
func Use(name string) *Statement {
	table := sqlparser.NewTableIdent(name)
	return FromAST("use "+sqlparser.String(table), &sqlparser.Use{DBName: table})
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
	from, text, parse := origin(data[0]), string(data[1:]), ParseOne
	if from&prepared != 0 {
		parse = Prepare
	} else if s, rest := Abridge(text, from.options()); s != nil && rest == "" {
		return s, nil
	}
	s, err := parse(text, from.options())
	if err != nil {
		return nil, err
	}
	if s.origin = from; from&forShare != 0 {
		s.locks = findLocks(s.AST, true)
	}
	return s, nil
}
