package storage_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/storage"
)

func TestNameRow(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (a int, b varchar(9), c int, d longtext, primary key (a, b), unique (c))",
		`insert into t values (-1, 'X\ny', 3, repeat('z', 100000))`, "create table keyless (a int)", "insert into keyless values (1)")
	snap, err := f.db().Snapshot()
	if err != nil {
		t.Fatal(err)
	}
	defer snap.Close()
	var names []string
	for it := snap.Scan(t.Context(), catalog.Data, kv.Ascending); it.Next(); {
		table, row := storage.NameRow(t.Context(), snap, it.Key())
		if strings.HasPrefix(row, "key ") {
			row = "its bytes"
		}
		names = append(names, table+": "+row)
	}
	if want := []string{`t: a = "-1", b = "X\ny"`, `t: a = "-1", b = "X\ny"`, "keyless: its bytes"}; !slices.Equal(names, want) {
		t.Errorf("got %q, want %q", names, want)
	}
	if table, row := storage.NameRow(t.Context(), snap, []byte("cv")); table != "" || row != "key 6376" {
		t.Errorf("a key of no table is %q of %q", row, table)
	}
}
