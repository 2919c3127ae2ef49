package session

import (
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
)

func TestStatementsThatWaitForOtherNodesAreToldApart(t *testing.T) {
	for text, want := range map[string]bool{
		"create database d":               true,
		"alter database d charset latin1": true,
		"drop database if exists d":       true,
		"revoke select on d.* from u":     true,
		"drop table t":                    false,
		"select 1":                        false,
	} {
		st, err := parse.ParseOne(text, sqlparser.ParserOptions{})
		if err != nil {
			t.Fatal(err)
		}
		if got := changesSystemDatabase(st); got != want {
			t.Errorf("%s: got %v", text, got)
		}
	}
}
