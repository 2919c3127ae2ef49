package statement

import (
	"iter"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

type token struct {
	kind int
	text []byte
	end  int // the offset just past it
}

// tokens yields the tokens of text, without comments, up to the first error.
func tokens(text string, options sqlparser.ParserOptions) iter.Seq[token] {
	return func(yield func(token) bool) {
		newTokenizer := sqlparser.NewStringTokenizer
		if options.AnsiQuotes {
			newTokenizer = sqlparser.NewStringTokenizerForAnsiQuotes
		}
		for tokenizer := newTokenizer(text); ; {
			kind, value := tokenizer.Scan()
			if kind == 0 || kind == sqlparser.LEX_ERROR {
				return
			}
			if kind != sqlparser.COMMENT && !yield(token{kind, value, tokenizer.Position - 1}) {
				return
			}
		}
	}
}

// Converts reports whether an ALTER TABLE says CONVERT TO, of which its tree keeps no trace.
func (s *Statement) Converts(options sqlparser.ParserOptions) bool {
	previous := 0
	for token := range tokens(s.Text, options) {
		if previous == sqlparser.CONVERT && token.kind == sqlparser.TO {
			return true
		}
		previous = token.kind
	}
	return false
}
