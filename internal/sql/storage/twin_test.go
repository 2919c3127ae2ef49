package storage_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/storage"
)

var prefixSeeds = flag.Uint64("prefix-seeds", 1, "how many seeds TestUniquePrefixesAgreeWithIndexesOnLeft runs")

// The oracle is a table in another database, whose unique index is on LEFT(s, 3), and which no query searches.
func TestUniquePrefixesAgreeWithIndexesOnLeft(t *testing.T) {
	shapes := []struct{ s, key, oracle string }{
		{"varchar(20)", "unique k (s(3))", "(left(s, 3))"},
		{"text", "unique k (s(3), n), unique (id)", "(left(s, 3)), n"},
		{"varchar(20) not null", "primary key (s(3)), key (n)", "(left(s, 3))"},
		{"varchar(20) not null", "primary key (n, s(3)), unique (id)", "n, (left(s, 3))"},
	}
	eachKindOfIndex(t, func(t *testing.T, f *fixture) {
		oracle := newFixture(t)
		for seed := range *prefixSeeds {
			for i, collation := range []string{"0900_ai_ci", "0900_as_cs", "unicode_ci", "czech_ci"} {
				for j, shape := range shapes {
					create := "create table t (id int not null, s " + shape.s + ", n int not null, %s) collate utf8mb4_" + collation
					f.exec("drop table if exists t", fmt.Sprintf(create, shape.key))
					oracle.exec("drop table if exists t", fmt.Sprintf(create, "unique ("+shape.oracle+")"))
					writeBoth(f, oracle, rand.New(rand.NewPCG(seed, uint64(10*i+j))))
					f.verify()
				}
			}
		}
	})
}

func writeBoth(f, oracle *fixture, random *rand.Rand) {
	pieces := []string{"e", "e", "E", "é", "\u0301", "\u0301", "\x01", "s", "ß", " ", "c", "h"}
	text := func() (s string) {
		for range random.IntN(6) {
			s += pieces[random.IntN(len(pieces))]
		}
		return "'" + s + "'"
	}
	const all, steps = "select id, hex(s), n from t order by id", 50
	for id := range steps {
		row := fmt.Sprintf(" t values (%d, %s, %d)", id, text(), random.IntN(2))
		statement := []string{
			"insert" + row, "insert ignore" + row, "replace" + row, "replace" + row,
			"insert" + row + " on duplicate key update id = values(id), s = " + text(),
			fmt.Sprintf("update t set s = %s where id = %d", text(), random.IntN(id+1)),
			"delete from t where s = " + text(),
		}[random.IntN(7)]
		got := f.answer(statement)
		if got == "error 1235" && f.report().Outdated != nil { // such an index may have no room for a value
			got = f.answer(all)
			oracle.expect(all, got)
			continue
		}
		oracle.expect(statement, got)
		if id == steps/2 {
			f.exec("alter table t force")
		}
		f.expect(all, oracle.answer(all))
		search := "select id from t where s " + []string{"=", ">=", "<"}[random.IntN(3)] + text() + " order by id"
		f.expect(search, oracle.answer(search))
	}
	const join = "select count(*) from t a left join t b on a.s = b.s and a.n = b.n"
	f.expect(join, oracle.answer(join))
}

func TestBuildsCountAccentsTowardsPrefixes(t *testing.T) {
	for name, rows := range map[string]int{"inline": 3, "job": 1100, "sorted": 1100} {
		t.Run(name, func(t *testing.T) {
			if name == "sorted" {
				defer storage.SortEveryJob()()
			}
			f := newFixture(t)
			f.exec("create table t (id int, s varchar(20) not null)")
			f.load("t", rows, func(i int) string { return fmt.Sprintf("%d, '%03x'", i, i) })
			f.exec("insert into t values (-1, 'ze\u0301xq'), (-2, 'zexq')")
			for add, drop := range map[string]string{"unique k": "key k", "primary key": "primary key"} {
				f.exec("insert into t values (-3, 'ze')")
				f.expect("alter table t add "+add+" (s(3))", "error 1062")
				f.exec("delete from t where id = -3", "alter table t add "+add+" (s(3))")
				f.expect("insert into t values (-3, 'ze')", "error 1062")
				f.expect("select id from t where s = 'zexq' order by id", "-2\n-1")
				f.verify()
				f.exec("alter table t drop " + drop)
			}
			f.verify()
		})
	}
}

func TestEveryAlterationKeepsATwinInStep(t *testing.T) {
	f := newFixture(t)
	for _, statement := range []string{
		"alter table t drop primary key, add primary key (k(3))", "alter table t rename key s to r", "alter table t modify s varchar(30)",
		"alter table t drop key s, add unique s (s(3))", "alter table t drop n", "alter table t add first int first", "alter table t alter index s invisible",
		"alter table t convert to character set utf8mb4 collate utf8mb4_bin", "truncate t", "delete from t",
		"create table u like t; drop table t; rename table u to t",
	} {
		f.exec("drop table if exists t", "create table t (k varchar(20), s varchar(20), n int default 0, primary key (k(3)), unique s (s(3), n))",
			"insert into t (k, s) values ('ae\u0301x', 'ae\u0301x'), ('aex', 'aex'), ('null', null)")
		f.exec(strings.Split(statement, "; ")...)
		f.verify()
		f.exec("insert ignore into t (k, s) values ('ae\u0301x', 'ae\u0301x'), ('ae\u0301y', 'b'), ('b', 'ae\u0301y')")
		f.expect("select count(*) from t where k = 'b' or s = 'b'", "0")
		f.verify()
	}
}

func TestAnIndexWithoutATwinLosesNoRowAndIsRebuilt(t *testing.T) {
	f, gate := newFixtureAt(t, version.CountedPrefixes-1)
	f.exec("create table t (id int primary key, s varchar(20), unique k (s(3)))", "create table p (s varchar(20), primary key (s(3)))",
		"create table unaffected (s varchar(20) unique, b varchar(20) collate utf8mb4_bin, key (s(3)), unique (b(3), s))",
		"create table other like t", "insert into t values (1, 'ae\u0301xq')", "insert into other values (2, 'ae\u0301y')", "insert into p values ('ae\u0301xq')")
	f.copyRows("other", "t")
	f.exec("drop table other")
	gate.Raise(version.Latest)
	for _, s := range []string{"aexq", "aexz"} {
		f.expect("replace into t values (3, '"+s+"')", "error 1235")
		f.expect("insert into t values (3, '"+s+"') on duplicate key update id = 9", "error 1235")
		f.expect("insert ignore into t values (3, '"+s+"')", "error 1235")
		f.expect("replace into p values ('"+s+"')", "error 1235")
	}
	f.expect("select id, s from t order by id", "1 | ae\u0301xq\n2 | ae\u0301y")
	f.expect("replace into p values ('ae\u0301xz')", "ok 2")
	f.expect("select s from p", "ae\u0301xz")
	f.expect("insert into t values (3, 'ae\u0301xz')", "error 1062")
	f.expect("select id from t where s = 'aexq'", "1")
	if got := f.verify().Outdated; !slices.Equal(got, []string{"p", "t"}) {
		t.Errorf("a check names %v", got)
	}
	survey := f.survey()
	if len(survey.Outdated) != 2 {
		t.Fatalf("a survey lists %v", survey.Outdated)
	}
	f.expect(survey.Outdated[1].Rebuild, "error 1062")
	f.expect(survey.Outdated[1].Collisions[0].Query, "'ae\u0301xq', 'ae\u0301y'")
	f.exec("delete from t where id = 2", survey.Outdated[0].Rebuild, survey.Outdated[1].Rebuild)
	f.expect("replace into t values (3, 'aexq')", "ok 1")
	f.expect("replace into p values ('aexq')", "ok 1")
	if got := f.verify().Outdated; got != nil {
		t.Errorf("a check still names %v", got)
	}
}

func TestAnIndexWithoutATwinAcceptsNoEqualPrefixes(t *testing.T) {
	for _, key := range []string{"unique", "primary key"} {
		f, _ := newFixtureAt(t, version.CountedPrefixes-1)
		f.exec("create table t (id int, s varchar(20), "+key+" (s(3)))", "insert into t values (1, 'ae\u0301x'), (2, 'aez')")
		f.expect("insert into t values (3, 'ae\u0301y')", "error 1062")
		f.expect("insert into t values (3, 'ae')", "error 1062")
		f.expect("update t set s = 'ae\u0301z' where id = 2", "error 1062") // which keeps its key
		f.expect("update t set s = 'ae\u0301q' where id = 1", "ok 1")
		f.expect("replace into t values (4, 'ae\u0301y')", "ok 2")
		f.expect("select id from t order by id", "2\n4")
		f.verify()
	}
}

func TestEqualValuesMayHaveDifferentPrefixes(t *testing.T) {
	eachKindOfIndex(t, func(t *testing.T, f *fixture) {
		f.exec("create table t (id int primary key, s varchar(20), unique (s(5)))", "insert into t values (1, 'Straße'), (2, 'Strasse')")
		f.expect("select count(*) from t a left join t b on a.s = b.s", "4")
		f.expect("select id from t where s = 'strasse' order by id", "1\n2")
		f.expect("select id from t where s = 'strasse' order by id desc limit 1", "2")
		f.expect("select a.id, b.id from t a join t b on a.s = b.s where a.s = 'strasse' order by b.id, a.id desc", "2 | 1\n1 | 1\n2 | 2\n1 | 2")
		f.expect("select distinct s = 'x' from t where s = 'strasse'", "0")
		f.expect("select (select id from t where s = 'strasse')", "error 1242")
		f.expect("update t set id = id + 1 where s = 'strasse' order by id desc", "ok 2")
	})
}

func TestAnOrderedLookupByAUniquePrefixLocksNoOtherRow(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, s varchar(20), n int, unique (s(5)), key (n))", "insert into t values (1, 'a', 0), (2, 'b', 0)",
		"begin", "select * from t where id = 1 for update")
	other := f.connect()
	other.expect("select id from t where s = 'b' and n = 0 order by id limit 1 for update nowait", "2")
}

func TestWorkersThatFindTheirQueueByAUniquePrefixEachGetAJob(t *testing.T) {
	f := newFixture(t)
	f.exec("create table queues (id int primary key, name varchar(20), unique (name(5)))", "create table jobs (id int primary key, queue int, key (queue))",
		"insert into queues values (0, 'mail'), (1, 'print')")
	f.load("jobs", 30, func(i int) string { return fmt.Sprintf("%d, %d", i, i%2) })
	for _, want := range []string{"2", "4", "6"} {
		worker := f.connect()
		worker.exec("begin")
		worker.expect("select j.id from jobs j join queues q on j.queue = q.id where q.name = 'mail' order by j.id limit 1 for update of j skip locked", want)
	}
}

func TestAJoinIsInOrderThoughAUniquePrefixFindsSeveralRows(t *testing.T) {
	f := newFixture(t)
	f.exec("create table queues (id int primary key, name varchar(20), unique (name(5)))", "create table jobs (id int primary key, queue int, n int, key (queue), key (queue, n))",
		"insert into queues values (0, 'Straße'), (1, 'Strasse'), (2, 'S\u0301trasse'), (9, 'S\u0301\u0301trasse')")
	f.load("jobs", 300, func(i int) string { return fmt.Sprintf("%d, %d, %d", i, i%5, i%2) })
	for _, locking := range []string{"", " for update of j skip locked"} {
		const from = " from queues q join jobs j on j.queue = q.id where q.name = 'strasse' "
		f.expect("select j.id, q.id"+from+"order by j.id desc limit 4"+locking, "300 | 0\n297 | 2\n296 | 1\n295 | 0")
		f.expect("select j.id"+from+"order by q.id desc, j.id desc limit 2"+locking, "297\n292")
		f.expect("select j.n, count(*)"+from+"group by j.n order by j.n"+locking, "0 | 90\n1 | 90")
		f.expect("select max(j.id)"+from+locking, "300")
		f.expect("select q.id from queues q left join jobs j on j.queue = q.id where q.name = 'strasse' order by j.id limit 1"+locking, "9")
	}
}

func TestAJoinThroughAUniquePrefixReadsNoMoreThanItsLimit(t *testing.T) {
	f := newFixture(t)
	f.exec("create table queues (id int primary key, name varchar(20), unique (name(5)))", "create table jobs (id int primary key, queue int, key (queue))",
		"insert into queues values (0, 'mail'), (1, 'print')")
	f.load("jobs", 30, func(i int) string { return fmt.Sprintf("%d, %d", i, i%2) })
	f.exec("begin", "select * from jobs where id = 20 for update")
	other := f.connect()
	for _, queues := range []string{"queues", "(select id, name, id + 1 next from queues)"} {
		other.expect("select j.id from jobs j join "+queues+" q on j.queue = q.id where q.name = 'mail' order by j.id limit 1 for update of j nowait", "2")
	}
}

func TestAJoinThroughAUniquePrefixMayBeOrderedByAComputedColumn(t *testing.T) {
	f := newFixture(t)
	f.exec("create table queues (id int primary key, name varchar(20), unique (name(5)))", "create table jobs (id int primary key, queue int, key (queue))",
		"insert into queues values (0, 'mail'), (1, 'Straße'), (2, 'Strasse')")
	f.load("jobs", 30, func(i int) string { return fmt.Sprintf("%d, %d", i, i%3) })
	const take = "select j.id from queues q join (select id, -id urgency from queues) u on u.id = q.id join jobs j on j.queue = q.id " +
		"where q.name = '%s' order by u.urgency, j.id limit 1 for update of j skip locked"
	f.expect(fmt.Sprintf(take, "strasse"), "2")
	f.exec("begin")
	f.expect(fmt.Sprintf(take, "mail"), "3")
	f.connect().expect(fmt.Sprintf(take, "mail"), "6")
}

func TestADuplicateWithoutATwinLocksOnlyTheEntry(t *testing.T) {
	f, _ := newFixtureAt(t, version.CountedPrefixes-1)
	f.exec("create table t (id int primary key, s varchar(20), n int, unique (s(3)))", "insert into t values (1, 'aexq', 0)", "begin", "update t set n = 1 where id = 1")
	other := f.connect()
	other.expect("insert into t values (2, 'aexz', 0)", "error 1062")
	f.exec("commit")
	other.exec("begin", "insert ignore into t values (2, 'aexz', 0)")
	f.expect("update t set n = 2 where id = 1", "ok 1")
	other.exec("commit")
}

func TestAReplaceWithoutATwinJudgesTheRowThatItWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newFixtureAt(t, version.CountedPrefixes-1)
		f.exec("create table t (id int primary key, s varchar(20), unique (s(3)))", "insert into t values (1, 'aexq')", "begin", "update t set s = 'ae\u0301xq' where id = 1")
		other, answer := f.connect(), make(chan string, 1)
		go func() { answer <- other.answer("replace into t values (2, 'aexz')") }()
		time.Sleep(time.Second)
		if len(answer) > 0 {
			t.Error("it did not wait")
		}
		f.exec("commit")
		if got := <-answer; got != "error 1235" {
			t.Errorf("it gave %s", got)
		}
		f.expect("select id from t", "1")
	})
}

func TestConcurrentWritersKeepPrefixesUniqueThroughARebuild(t *testing.T) {
	for _, key := range []string{"unique", "primary key"} {
		f := newFixture(t)
		f.exec("create table t (id int, s varchar(20) not null, " + key + " (s(3)))")
		f.load("t", 1100, func(i int) string { return fmt.Sprintf("0, '%03x'", i) })
		var writers sync.WaitGroup
		for i, ending := range []string{"", "\u0301", "\u0301x", "\u0301y"} { // all have one prefix, but not one key
			c := f.connect()
			writers.Go(func() {
				for n := range 64 {
					if got := c.answer(fmt.Sprintf("insert into t values (%d, '%c%d%s')", i+1, 's'+n/8, n%8, ending)); got != "ok 1" && got != "error 1062" {
						t.Error(got)
					}
				}
			})
		}
		f.exec("alter table t force")
		writers.Wait()
		f.expect("select count(*), count(distinct left(s, 3)) from t where id > 0", "64 | 64")
		f.verify()
	}
}

func TestAnImportCountsAccentsTowardsPrefixes(t *testing.T) {
	eachKindOfIndex(t, func(t *testing.T, f *fixture) {
		for _, key := range []string{"unique", "primary key"} {
			for second, want := range map[string]string{"aexq": "ok 2", "ae\u0301y": "error 1062"} {
				f.exec("drop table if exists t", "create table t (s varchar(20), "+key+" (s(3)))", "alter table t start import 'a'",
					"set varve_import_chunk = 0", "insert into t values ('ae\u0301xq'), ('"+second+"')", "set varve_import_chunk = -1")
				f.expect("alter table t finish import 'a' after 1 chunks", want)
				f.verify()
			}
		}
	})
}
