package parse

import "testing"

func TestStoredTextLosesItsVersionComments(t *testing.T) {
	const dumped = "/*!50001 CREATE*/ /*!50001 VIEW v AS SELECT 1 AS a*/, /* it's plain */ '/*!1 */' AS `*/`"
	const want = "CREATE    VIEW v AS SELECT 1 AS a , /* it's plain */ '/*!1 */' AS `*/`"
	if got := mustParse(t, dumped).Text; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
