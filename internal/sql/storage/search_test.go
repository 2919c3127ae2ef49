package storage_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/storage"
)

func TestAFullTextIndexNeedsAFinalisedUpgrade(t *testing.T) {
	f, gate := newFixtureAt(t, version.Release030-1)
	f.exec("create table t (body text)")
	f.expect("create table u (body text, fulltext (body))", "error 1235")
	f.expect("alter table t add fulltext (body)", "error 1235")
	gate.Raise(version.Release030)
	f.exec("alter table t add fulltext (body)")
	snapshot, err := f.db().Latest()
	f.must(err)
	defer snapshot.Close()
	if stored, err := snapshot.Get(t.Context(), catalog.EntryKey("t")); err != nil || stored.Data()[0] != 6 {
		t.Errorf("the previous release would take this for a table that it can write: %q, %v", stored, err)
	}
}

func TestAFullTextIndexIsBuiltWhileRowsChange(t *testing.T) {
	defer storage.SortEveryJob()()
	synctest.Test(t, func(t *testing.T) {
		store := simstore.New(simstore.NewMemory(), 1)
		t.Cleanup(store.Close)
		f, w := newFixtureOn(t, store.Bucket("node")), writing{rand.New(rand.NewPCG(1, 2))}
		f.exec("create table t (id int primary key, body mediumtext)", "insert into t values (0, concat(repeat('large value ', 30000), 'needle'))")
		f.load("t", 3000, func(i int) string { return fmt.Sprint(i, ",", quoted(w.text(5))) })
		store.SetFaults(simstore.Typical())
		for _, statement := range []string{"create fulltext index words on t (body)", "alter table t convert to character set utf8mb4 collate utf8mb4_bin"} {
			answer := f.inBackground(statement)
			for range 30 {
				f.exec(fmt.Sprintf("update t set body = %s where id = %d", quoted(w.text(4)), 1+w.IntN(20)), fmt.Sprint("delete from t where id = ", 21+w.IntN(2000)))
			}
			if answer := answer(); !strings.HasPrefix(answer, "ok") {
				t.Fatal(answer)
			}
			f.expect(`select id from t where match (body) against ('"value needle"')`, "0")
			f.verify()
		}
	})
}

func TestASearchDoesNotConflictWithOtherWords(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, body text, fulltext (body))", "insert into t values (1, 'old fern'), (2, 'old oak'), (3, 'fern moss')")
	other, restarts := f.connect(), f.database().Manager().Stats().Restarts
	f.exec("begin", "insert into t values (4, 'old pine')")
	f.expect("select count(*) from t where match (body) against ('moss')", "1")
	f.expect("select id, match (body) against ('oak') > 0 from t where match (body) against ('oak')", "2 | 1")
	other.exec("insert into t values (5, 'old pine')", "update t set body = 'moss by a river' where id = 3") // which leaves the entry of moss alone
	f.exec("commit")
	if now := f.database().Manager().Stats().Restarts; now != restarts {
		t.Errorf("%d transactions were run again", now-restarts)
	}
	f.verify()
}

func TestASearchIsRankedWithoutItsRows(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, body text, fulltext words (body))")
	plan := f.answer("explain format=tree select id from t where match (body) against ('+fern' in boolean mode) order by match (body) against ('fern oak') desc limit 5")
	if !strings.Contains(plan, "Full-text covering index search") || strings.Contains(plan, "Sort") {
		t.Error(plan)
	}
}
