package parse

import (
	"testing"
)

// Release 0.3.0 has stored such text, and parses what another node forwards.
func TestAVersionCommentMeansTheSameToEveryRelease(t *testing.T) {
	const stored = "SELECT 1 /*!80034 + 1 */"
	if tokens := Lex(stored); len(tokens) != 2 {
		t.Errorf("a comment that was skipped has become %v", tokens[2:])
	}
	if got := LowerVersions(stored, false); got != "SELECT 1 /*!80033 + 1 */" {
		t.Errorf("a client's text has become %s", got)
	}
}
