package session

import (
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/parse"
)

// If the owner is lost under such a statement, the client must not be told that its transaction was not committed.
func TestForwardedStatementsThatMayCommitImplicitly(t *testing.T) {
	r := remote{flags: forward.Bound | forward.Wrote}
	for text, want := range map[string]bool{
		"analyze table t": true, "optimize table t": true, "flush tables": true, "drop table t": true, "set autocommit = 1": true,
		"drop temporary table t": false, "insert into t values (1)": false,
	} {
		st, err := parse.ParseOne(text, sqlparser.ParserOptions{})
		if err != nil {
			t.Fatal(err)
		}
		if got := r.mayCommit(st, false); got != want {
			t.Errorf("%s: got %v", text, got)
		}
	}
}
