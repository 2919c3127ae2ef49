package parse

import (
	"os"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// If the owner is lost under a statement that may commit, its client must not be told that nothing was committed.
func TestEachKindOfStatementHasItsTraits(t *testing.T) {
	names := strings.Fields("Writes Calls StandsAlone MayCommit CommitsItself Vouches ChangesSystem Administers Destroys UsesRows Locks LocksForUpdate UsesNamedLocks TakesNamedLock UsesSession")
	table, err := os.ReadFile("testdata/traits.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(table)) {
		text, want, _ := strings.Cut(line, " =>")
		s, err := ParseOne(text, sqlparser.ParserOptions{})
		if err != nil {
			t.Fatal(err)
		}
		var got []string
		for i, name := range names {
			if s.Is(1 << i) {
				got = append(got, name)
			}
		}
		if got := strings.Join(got, " "); got != strings.TrimSpace(want) {
			t.Errorf("%s => %s", text, got)
		}
	}
}
