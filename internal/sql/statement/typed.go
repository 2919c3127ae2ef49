package statement

import (
	"fmt"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/mend"
)

// withTypedLiterals spells DATE '2020-01-02' as a cast. The parser would keep only the string.
// At one that is invalid it stops, and leaves the rest of the text as it is.
func withTypedLiterals(text string, options sqlparser.ParserOptions) (_ string, invalid error) {
	if !mayHaveTypedLiteral(text) {
		return text, nil
	}
	var spelled strings.Builder
	var before, keyword token
	done := 0
	for t := range tokens(text, options) {
		name := map[int]string{sqlparser.DATE: "DATE", sqlparser.TIME: "TIME", sqlparser.TIMESTAMP: "DATETIME"}[keyword.kind]
		start := keyword.end - len(keyword.text)
		// A default must be a literal, and a time to go back to is read as a string.
		if t.kind == sqlparser.STRING && name != "" && before.kind != sqlparser.DEFAULT && before.kind != sqlparser.OF && before.kind != '.' &&
			start >= done && t.end <= len(text) && keyword.end < t.end && strings.EqualFold(text[start:keyword.end], string(keyword.text)) {
			if invalid = mend.CheckLiteral(name, string(t.text)); invalid != nil {
				break
			}
			if _, fraction, ok := strings.Cut(string(t.text), "."); ok && name != "DATE" {
				name += fmt.Sprintf("(%d)", min(len(fraction)-len(strings.TrimLeft(fraction, "0123456789")), 6))
			}
			fmt.Fprintf(&spelled, "%sCAST(%s AS %s) ", text[done:start], strings.TrimSpace(text[keyword.end:t.end]), name)
			done = t.end
		}
		before, keyword = keyword, t
	}
	return spelled.String() + text[done:], invalid
}

// mayHaveTypedLiteral spares most statements a pass of the tokenizer.
func mayHaveTypedLiteral(text string) bool {
	for part := range strings.SplitSeq(text, "'") {
		if part = strings.TrimRight(part, " \t\r\n"); len(part) >= len("date") {
			if end := part[len(part)-len("date"):]; strings.EqualFold(end, "date") || strings.EqualFold(end, "time") || strings.EqualFold(end, "tamp") {
				return true
			}
		}
	}
	return false
}
