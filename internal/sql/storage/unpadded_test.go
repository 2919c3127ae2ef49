package storage_test

import (
	"testing"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
)

// unpad makes a table in utf8mb4_0900_bin into what an older release would have stored for
// one in utf8mb4_bin. The two weigh ASCII alike, and the first does not pad.
func (f *fixture) unpad(table string) {
	f.redescribe(table, func(t *catalog.Table) {
		for i, c := range t.Columns {
			if c.Type.Collation != "" {
				t.Columns[i].Type.Collation = "utf8mb4_bin"
			}
		}
	})
}

// redescribe changes a table's description, and leaves its rows and indexes as they are.
func (f *fixture) redescribe(table string, edit func(*catalog.Table)) {
	f.editEntry(table, func(e *catalog.Entry) { edit(e.Table) })
}

func (f *fixture) editEntry(table string, edit func(*catalog.Entry)) {
	snapshot, err := f.db().Latest()
	if err != nil {
		f.t.Fatal(err)
	}
	defer snapshot.Close()
	var e catalog.Entry
	stored, err := snapshot.Get(f.t.Context(), catalog.EntryKey(table))
	if err == nil {
		err = catalog.Decode(stored, &e)
	}
	if err != nil {
		f.t.Fatal(err)
	}
	edit(&e)
	if _, err := f.db().Commit(f.t.Context(), kv.Batch{Writes: []kv.Write{{Key: catalog.EntryKey(table), Value: catalog.Encode(e)}}}); err != nil {
		f.t.Fatal(err)
	}
	f.crash()
}

func TestUnpaddedIndexesAnswerRightly(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (k varchar(9) primary key, u varchar(9) unique, s varchar(9), n int, key (s, n)) collate utf8mb4_0900_bin",
		`insert into t values ('a ', 'x ', 'a', 1), ('a\t', 'y', 'a ', 2), ('a b', null, 'a\t', 3), ('b', null, 'a b', 4)`)
	f.unpad("t")
	if got := f.survey().Outdated; len(got) != 1 || len(got[0].Collisions) != 2 {
		t.Errorf("the upgrade would rebuild %+v", got)
	}
	check := func() {
		f.expect("select n from t where k = 'a'", "1")
		f.expect("select n from t where u = 'x' or u = 'y  ' order by n", "1\n2")
		f.expect("select n from t where s = 'a  ' order by n", "1\n2")
		f.expect("select n from t where s = 'a' and n = 2", "2")
		f.expect("select n from t where s < 'a'", "3")
		f.expect(`select n from t where s > 'a\t' order by n`, "1\n2\n4")
		f.expect("select n from t order by k", "2\n1\n3\n4")
		f.expect("select n from t where k >= 'a' order by k desc", "4\n3\n1")
		f.expect("select n from t where k = (select min(k) from t)", "2")
		f.expect("select /*+ LOOKUP_JOIN(a,b) */ count(*) from t a join t b on a.s = b.k", "4")
		f.expect("select /*+ MERGE_JOIN(a,b) */ count(*) from t a join t b on a.s = b.k", "4")
		f.exec("insert ignore into t values ('a', null, null, 5), ('b ', null, null, 6), ('c', 'x', null, 7)",
			"insert into t values ('a  ', null, null, 8) on duplicate key update k = 'a', u = 'x'")
		f.expect("select count(*), sum(k like 'a') from t", "4 | 1")
		f.verify()
	}
	check()
	f.exec("alter table t drop primary key", "alter table t add primary key (k)")
	check()
}
