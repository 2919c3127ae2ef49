package parse

import "github.com/dolthub/vitess/go/vt/sqlparser"

// rewordSkipped has each version comment that the lexer skips changed in place.
func rewordSkipped(text string, options sqlparser.ParserOptions, reword func(comment []byte)) string {
	reworded, l := []byte(text), newLexer(text, options)
	l.onSkipped = func(start int) { reword(reworded[start:]) }
	for more := true; more; {
		_, more = l.next()
	}
	return string(reworded)
}
