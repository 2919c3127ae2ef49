package parse

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// A comment such as /*!50003 ... */ is SQL to a server of that version or a later one. Text that is stored, or sent to another
// node, must mean the same to every release, so the lexer's version never changes. A client's text is reworded as it arrives.
const (
	lexerVersion    = 80033
	reportedVersion = 80400 // that of variable.Version
)

// LowerVersions gives the lexer's version to the comments that a client expects to be SQL. The text keeps its length.
func LowerVersions(text string, ansiQuotes bool) string {
	if !strings.Contains(text, "/*!8") {
		return text
	}
	return rewordSkipped(text, sqlparser.ParserOptions{AnsiQuotes: ansiQuotes}, func(comment []byte) {
		inside := comment[len("/*!"):]
		digits := inside[:len(inside)-len(bytes.TrimLeft(inside, "0123456789"))]
		if version, err := strconv.Atoi(string(digits)); err == nil && version <= reportedVersion {
			copy(digits, fmt.Sprintf("%0*d", len(digits), lexerVersion))
		}
	})
}

// rewordSkipped has each version comment that the lexer skips changed in place.
func rewordSkipped(text string, options sqlparser.ParserOptions, reword func(comment []byte)) string {
	reworded, l := []byte(text), newLexer(text, options)
	l.onSkipped = func(start int) { reword(reworded[start:]) }
	for more := true; more; {
		_, more = l.next()
	}
	return string(reworded)
}
