package storage_test

import (
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/catalog"
)

func TestAnswersOfAnotherReleaseAreNotTrusted(t *testing.T) {
	for _, kind := range []string{"virtual", "stored"} {
		f := newFixture(t)
		f.exec("create table t (id int primary key, n int, g int as (n + 1) "+kind+", key (g))", "insert into t (id, n) values (1, 1), (2, 2)")
		f.redescribe("t", func(t *catalog.Table) {
			t.Semantics, t.Columns[2].Generated = 0, strings.Replace(t.Columns[2].Generated, "1", "2", 1)
		})
		f.expect("select n from t where id = 1", "1")
		refused := []string{"select id from t where g = 3", "delete from t where id = 1", "insert into t (id, n) values (3, 3)"}
		if kind == "stored" {
			refused = append(refused, "select g from t", "select * from t")
		}
		for _, query := range refused {
			if _, err := f.Query(query); err == nil || !strings.Contains(err.Error(), "rebuild it with ALTER TABLE `t` COMMENT ''") {
				t.Errorf("%s, %s: %v", kind, query, err)
			}
		}
		f.exec("ALTER TABLE `t` COMMENT ''", "insert into t (id, n) values (3, 3)")
		f.expect("select id from t where g = 3", "1")
		f.verify()
	}
}

// Whoever has to rewrite an expression that this release refuses needs to see it.
func TestATableThatCannotBeBoundIsStillShown(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, n int default 7, check (n > 0))")
	f.redescribe("t", func(t *catalog.Table) { t.Checks[0].Expression = "no_such_function(n)" })
	f.expect("select column_default from information_schema.columns where table_name = 't' and column_name = 'n'", "7")
	if shown := f.answer("show create table t"); !strings.Contains(shown, "no_such_function(n)") {
		t.Error(shown)
	}
}
