package storage_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/storage"
)

// newFixtureAt returns a fixture at a cluster version, which the gate can raise.
func newFixtureAt(t *testing.T, at version.Cluster) (*fixture, *version.Gate) {
	return newFixtureAtOn(t, at, simstore.NewMemory())
}

func newFixtureAtOn(t *testing.T, at version.Cluster, bucket objstore.Bucket) (*fixture, *version.Gate) {
	f := &fixture{client: &client{t: t}, bucket: bucket}
	env := dbtest.NewEnv(t, f.bucket)
	env.Version = new(version.Gate)
	env.Version.Raise(at)
	f.engine, _ = sqltest.NewEngineIn(t, env)
	f.client = f.connect()
	f.exec("create database d")
	return f, env.Version
}

// copyRows copies the rows of a table, and their entries, into another like it, unchecked, as an earlier release would have taken them.
func (f *fixture) copyRows(from, to string) {
	snapshot, err := f.db().Latest()
	f.must(err)
	defer snapshot.Close()
	indexesOf := func(table string) []catalog.Index {
		var e catalog.Entry
		stored, err := snapshot.Get(f.t.Context(), catalog.EntryKey(table))
		f.must(cmp.Or(err, catalog.Decode(stored, &e)))
		return e.Table.Indexes
	}
	var batch kv.Batch
	for i, ix := range indexesOf(from) {
		rows := snapshot.Scan(f.t.Context(), kv.Prefix(ix.ID.DataPrefix()), kv.Ascending)
		defer rows.Close()
		for rows.Next() {
			key := slices.Concat(indexesOf(to)[i].ID.DataPrefix(), rows.Key()[len(ix.ID.DataPrefix()):])
			batch.Writes = append(batch.Writes, kv.Write{Key: key, Value: slices.Clone(rows.Value())})
		}
	}
	_, err = f.db().Commit(f.t.Context(), batch)
	f.must(err)
}

// eachKindOfIndex runs a test on tables that were made before the upgrade was finalised, and on tables made after.
func eachKindOfIndex(t *testing.T, test func(t *testing.T, f *fixture)) {
	for name, at := range map[string]version.Cluster{"outdated": version.WholeStrings - 1, "current": version.Latest} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, _ := newFixtureAt(t, at)
			test(t, f)
		})
	}
}

func TestUniqueKeysRefuseOtherSpellings(t *testing.T) {
	eachKindOfIndex(t, func(t *testing.T, f *fixture) {
		for i, collation := range []string{"utf8mb4_0900_ai_ci", "utf8mb4_unicode_ci"} {
			f.exec("drop table if exists c, t",
				"create table t (k varchar(20) primary key, u varchar(20), n int, unique (u, n)) collate "+collation,
				"create table c (k varchar(20), foreign key (k) references t (k) on delete cascade) collate "+collation,
				"insert into t values ('Straße', 'Jose\u0301', 1), ('Œuf', 'x', 2)", "insert into c values ('strasse'), ('oeuf')")
			f.expect("insert into t values ('Strasse', 'y', 3)", "error 1062")
			f.expect("insert into t values ('y', 'José', 1)", "error 1062")
			f.expect("update t set u = 'JOSE', n = 1 where n = 2", "error 1062")
			f.expect("insert into t values ('oeuf', 'z', 9) on duplicate key update n = 5", "ok 2")
			f.expect("select n from t order by k", "5\n1")
			f.expect("delete from t where k = 'STRASSE'", "ok 1")
			f.expect("select k from c", "oeuf")
			if report := f.verify(); report.Violations != nil {
				t.Errorf("collation %d: %v", i, report.Violations)
			}
		}
	})
}

func TestIndexesOnTextAgreeWithScans(t *testing.T) {
	pieces := []string{"s", "ss", "ß", "e", "É", "e\u0301", "œ", "o", " ", "\t", "\x01", "c", "h", "z", "中"}
	eachKindOfIndex(t, func(t *testing.T, f *fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		text := func() (s string) {
			for range random.IntN(4) {
				s += pieces[random.IntN(len(pieces))]
			}
			return s
		}
		for _, collation := range []string{"0900_ai_ci", "0900_as_cs", "unicode_ci", "czech_ci"} {
			f.exec("drop table if exists t",
				"create table t (id int primary key, s varchar(9), n int, key whole (s, n), key short (s(2), n), key late (n, s)) collate utf8mb4_"+collation)
			f.load("t", 150, func(i int) string { return fmt.Sprintf("%d, '%s', %d", i, text(), i%2) })
			for range 12 {
				a, b := text(), text()
				for _, condition := range []string{"s = 'A'", "s in ('A', 'B') and n = 1", "s > 'A' and n = 0", "s between 'A' and 'B'", "s like 'A%'", "s like 'A'"} {
					query := "select id from t %s where " + strings.NewReplacer("A", a, "B", b, "%", "%%").Replace(condition) + " order by s, id"
					want := f.answer(fmt.Sprintf(query, "use index ()"))
					for _, index := range []string{"whole", "short", "late"} {
						f.expect(fmt.Sprintf(query, "force index ("+index+")"), want)
					}
				}
			}
			f.expect("select count(*) from (select s from t force index (whole) group by s) g", f.answer("select count(distinct s) from t use index ()"))
			f.expect("select /*+ LOOKUP_JOIN(a,b) */ count(*) from t a join t b on a.s = b.s", f.answer("select count(*) from t a join t b on strcmp(a.s, b.s) = 0"))
			f.verify()
		}
	})
}

func TestOutdatedIndexesKeepTheirDuplicatesUntilRebuilt(t *testing.T) {
	f, gate := newFixtureAt(t, version.WholeStrings-1)
	f.exec("create table t (k varchar(20) primary key, n int)", "create table other like t",
		"create table c (k varchar(20), foreign key (k) references t (k) on delete cascade)",
		"insert into t values ('Straße', 1), ('x', 3)", "insert into other values ('Strasse', 2)", "insert into c values ('Straße'), ('x')")
	f.copyRows("other", "t")
	f.exec("drop table other", "alter table t force")
	before := f.answer("select now(6)")
	readsBoth := func(table string) {
		f.expect("select n from "+table+" where k = 'strasse' order by n", "1\n2")
		f.expect("select count(*) from "+table+" group by k order by k", "2\n1")
		f.expect("select count(*) from (select distinct k from "+table+") s", "2")
		f.expect("select count(*) from c left join "+table+" p on p.k = c.k", "3")
	}
	readsBoth("t")
	f.expect("update t set n = n + 10 where k = 'x'", "ok 1")
	f.expect("delete from t where n = 2", "error 1235") // or it would take the other row's child

	gate.Raise(version.Latest)
	readsBoth("t")
	if got := f.verify().Outdated; !slices.Equal(got, []string{"c", "t"}) {
		t.Errorf("a check names %v", got)
	}
	survey := f.survey()
	if len(survey.Outdated) != 2 {
		t.Fatalf("a survey lists %v", survey.Outdated)
	}
	child, parent := survey.Outdated[0], survey.Outdated[1]
	f.expect(parent.Rebuild, "error 1062")
	f.expect(parent.Collisions[0].Query, "'Strasse', 'Straße'")
	f.exec("set foreign_key_checks = 0", "update t set k = 'Strasse 2' where n = 2", "set foreign_key_checks = 1", parent.Rebuild, child.Rebuild)
	if got := f.verify().Outdated; got != nil {
		t.Errorf("a check still names %v", got)
	}
	f.expect("select n from t where k = 'strasse'", "1")
	readsBoth("t as of '" + before + "'")
}

func TestAnAccentIsNotTakenForASpace(t *testing.T) {
	f, gate := newFixtureAt(t, version.WholeStrings-1)
	f.exec("create table t (id int primary key, s varchar(20) collate utf8mb4_unicode_ci unique)", "insert into t values (1, 'Rene e'), (2, 'a b'), (3, 'ab')")
	const replace = "replace into t values (4, 'Rene\u0301e')"
	f.expect(replace, "error 1235") // the outdated index has no room for both
	f.expect("update t set s = 'a\u0301b' where id = 2", "error 1062")
	gate.Raise(version.Latest)
	f.exec("alter table t force", replace)
	f.expect("select id from t where s like 'Rene e'", "1")
	f.expect("select count(*) from t", "4")
}

func TestEveryAlterationKeepsKeysAndDescriptionInStep(t *testing.T) {
	for _, before := range []version.Cluster{version.WholeStrings - 1, version.Latest} {
		f, gate := newFixtureAt(t, before)
		statements := []string{
			"alter table @ force", "alter table @ drop primary key, add primary key (k)", "alter table @ add unique more (s(3), k)",
			"alter table @ rename key s to r", "alter table @ modify s varchar(30)", "alter table @ modify g varchar(9) collate utf8mb4_0900_ai_ci",
			"alter table @ convert to character set utf8mb4 collate utf8mb4_unicode_ci", "truncate @", "create table copy like @",
		}
		for i := range statements {
			f.exec(fmt.Sprintf("create table t%d (k varchar(20) primary key, s varchar(20), g varchar(9) collate utf8mb4_general_ci, key (s), key (g))", i))
			rows := 3
			if i == 0 {
				rows = 1100 // which takes a job
			}
			f.load(fmt.Sprint("t", i), rows, func(n int) string { return fmt.Sprintf("'ß%d', 'œ%d', 'ß'", n, n) })
		}
		gate.Raise(version.Latest)
		for i, statement := range statements {
			table := fmt.Sprint("t", i)
			f.exec(strings.ReplaceAll(statement, "@", table), "insert ignore into "+table+" values ('ss1', 'oe1', '')")
			f.expect("select count(*) from "+table+" where k = 'ß1'", "1")
			f.expect("select count(*) from "+table+" where s = 'oe1'", "1")
		}
		f.verify()
	}
}

func TestAJobIsNotResumedWithOtherKeys(t *testing.T) {
	defer storage.SortEveryJob()()
	synctest.Test(t, func(t *testing.T) {
		store := simstore.New(simstore.NewMemory(), 1)
		t.Cleanup(store.Close)
		f, gate := newFixtureAtOn(t, version.WholeStrings-1, store.Bucket("node"))
		f.exec("create table t (id int primary key, s varchar(20))")
		f.load("t", bigRows, func(i int) string { return fmt.Sprintf("%d, 'row %[1]d'", i) })
		store.SetFaults(simstore.Typical())
		answer := f.inBackground("create index s on t (s)")
		f.awaitPhase("writing pages", 1)
		gate.Raise(version.Latest)
		f.must(f.db().Close(t.Context())) // as in a move, after which the session runs the statement again
		if answer := answer(); answer != "ok 0" {
			t.Fatal(answer)
		}
		f.expect("select id from t force index (s) where s = 'row 7'", "7")
		if report := f.report(); report.Problems != nil || report.Outdated != nil {
			t.Errorf("%+v", report)
		}
	})
}

// inTwoTransactions runs a test in virtual time, on outdated indexes, with two clients that have each begun a transaction.
func inTwoTransactions(t *testing.T, test func(f *fixture, a, b *client)) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newFixtureAt(t, version.WholeStrings-1)
		f.exec("create table t (k varchar(20) primary key, u varchar(20) collate utf8mb4_unicode_ci unique, n int, s varchar(20), key (s, n))",
			"insert into t values ('Straße', 'a', 1, 'x'), ('Weg', 'b', 2, 'y')")
		a, b := f.connect(), f.connect()
		a.exec("begin")
		b.exec("begin")
		test(f, a, b)
	})
}

func TestWritersOfDifferentValuesInAnOutdatedIndexDoNotWait(t *testing.T) {
	for _, pair := range [][2]string{
		{"insert into t values ('Gasse', 'c', 3, 'z')", "insert into t values ('Platz', 'd', 4, 'z')"},
		{"update t set n = 5 where k = 'strasse'", "update t set n = 6 where k = 'weg'"},
		{"select * from t where u = 'a' for update", "select * from t where u = 'b' for update nowait"},
		{"delete from t where s = 'x'", "delete from t where s = 'y'"},
	} {
		inTwoTransactions(t, func(_ *fixture, a, b *client) {
			a.exec(pair[0])
			b.exec(pair[1], "commit")
			a.exec("commit")
		})
	}
}

func TestARowIsLockedByAnySpellingInAnOutdatedIndex(t *testing.T) {
	for _, spellings := range [][2]string{{"Straße", "strasse"}, {"strasse", "Straße"}, {"strasse", "stra\u0301sse"}} {
		inTwoTransactions(t, func(_ *fixture, a, b *client) {
			a.expect("select n from t where k = '"+spellings[0]+"' for update", "1")
			b.expect("select n from t where k = '"+spellings[1]+"' for update nowait", "error 3572")
			b.expect("select n from t where k = '"+spellings[1]+"' for update skip locked", "")
		})
	}
}

func TestTwoSpellingsCannotEnterAnOutdatedIndexAtOnce(t *testing.T) {
	for _, rows := range [][2]string{{"'Œuf', 'c'", "'oeuf', 'd'"}, {"'c', 'ß'", "'d', 'ss'"}} {
		inTwoTransactions(t, func(f *fixture, a, b *client) {
			a.exec("insert into t (k, u) values (" + rows[0] + ")")
			b.exec("insert into t (k, u) values (" + rows[1] + ")")
			a.exec("commit")
			b.expect("commit", "error 1213")
			f.expect("select count(*) from t", "3")
		})
	}
}

func TestAKeyOfTwoLongStringsInAnOutdatedIndexLocksOneRow(t *testing.T) {
	inTwoTransactions(t, func(f *fixture, a, b *client) {
		f.exec("create table pairs (tenant varchar(99), name varchar(99), primary key (tenant, name))")
		a.exec("insert into pairs values (sha2(0, 256), sha2(1, 256))")
		b.exec("insert into pairs values (sha2(0, 256), sha2(2, 256))", "commit")
		a.exec("commit")
	})
}

func TestALongListIsFoundInAnOutdatedIndexWithLittleMemory(t *testing.T) {
	f, _ := newFixtureAt(t, version.WholeStrings-1)
	value := func(i int, end string) string { return fmt.Sprintf("'%d%s%s'", i, strings.Repeat("x", 100), end) }
	f.exec("create table t (k varchar(200) primary key)", "insert into t values ("+value(7, "ß")+"), ("+value(8, "s")+")")
	var list []string
	for i := range 4000 {
		list = append(list, value(i, "ss"))
	}
	f.expect("select count(*) from t where k = "+list[7], "1") // which loads the tables of spellings
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.expect("select count(*) from t where k in ("+strings.Join(list, ", ")+") for update", "1")
	runtime.ReadMemStats(&after)
	if allocated := (after.TotalAlloc - before.TotalAlloc) >> 20; allocated > 300 {
		t.Errorf("the query allocated %d MiB", allocated)
	}
}

// A stale table refuses some writes, so its equal values must not keep it stale.
func TestAStaleTableWithEqualValuesCanBePutRight(t *testing.T) {
	f, gate := newFixtureAt(t, version.WholeStrings-1)
	f.exec("create table t (k varchar(20) primary key, n int, live int as (k = 'x') stored)", "create table other like t",
		"insert into t (k, n) values ('ß', 1)", "insert into other (k, n) values ('ss', 2)")
	f.copyRows("other", "t")
	f.exec("drop table other")
	f.redescribe("t", func(t *catalog.Table) { t.Semantics = version.OwnPlanner })
	gate.Raise(version.Latest)
	survey := f.survey()
	f.expect("insert into t (k, n) values ('y', 3)", "error 1235")
	f.exec(survey.Stale[0].Rebuild)
	if len(survey.Outdated) != 1 {
		t.Fatalf("a survey lists %v", survey.Outdated)
	}
	f.expect(survey.Outdated[0].Rebuild, "error 1062")
	f.exec("delete from t where n = 2", survey.Outdated[0].Rebuild)
	if got := f.verify().Outdated; got != nil {
		t.Errorf("a check still names %v", got)
	}
}

func TestWorkersThatSkipLockedRowsOfAnOutdatedIndexEachGetOne(t *testing.T) {
	for _, c := range []struct{ table, query, want string }{
		{"primary key (id), key (state)", "where state = 'strasse' order by id", "1 2 3"},
		{"primary key (id), key (state, name)", "where state = 'strasse' order by name desc", "3 1 2"},
		{"primary key (name)", "order by name", "4 2 1"},
		{"primary key (name), key (n)", "where n = 0 order by name", "2 1 3"},
		{"primary key (id), unique (name)", "where name > 'b' order by name", "2 1 3"},
		{"key (name)", "where name like 's%' order by name", "2 3"},
	} {
		for _, at := range []version.Cluster{version.WholeStrings - 1, version.Latest} {
			synctest.Test(t, func(t *testing.T) {
				f, _ := newFixtureAt(t, at)
				f.exec("create table jobs (id int, state varchar(9), name varchar(9), n int, "+c.table+")",
					"insert into jobs values (1, 'strasse', 'ßb', 0), (2, 'Straße', 'ssa', 0), (3, 'strasse', 'ssc', 0), (4, 'done', 'a', 1)")
				var workers []*client
				for _, want := range strings.Fields(c.want) {
					w := f.connect()
					w.exec("begin")
					w.expect("select id from jobs "+c.query+" limit 1 for update skip locked", want)
					workers = append(workers, w)
				}
				for _, w := range workers {
					w.exec("commit")
				}
			})
		}
	}
}

func TestWorkersOnAnOutdatedIndexFinishTheirJobsTogether(t *testing.T) {
	inTwoTransactions(t, func(f *fixture, a, b *client) {
		f.exec("create table jobs (id int primary key, state varchar(9), key (state))", "insert into jobs values (1, 'new'), (2, 'new'), (3, 'new')")
		const next = "select id from jobs where state = 'new' order by id limit 1 for update skip locked"
		a.expect(next, "1")
		b.expect(next, "2")
		b.exec("update jobs set state = 'done' where id = 2", "commit")
		a.exec("delete from jobs where id = 1")
		a.expect(next, "3")
		a.exec("commit")
	})
}

func TestSkippingLockedRowsOfAnOutdatedIndexLocksNoneOutsideItsRange(t *testing.T) {
	inTwoTransactions(t, func(_ *fixture, a, b *client) {
		a.expect("select n from t where k > 't' limit 1 for update skip locked", "2")
		b.expect("select n from t where k < 't' limit 1 for update skip locked", "1")
	})
}

func TestSkippingLockedRowsOfAnOutdatedIndexAllowsNoWriteSkew(t *testing.T) {
	inTwoTransactions(t, func(f *fixture, a, b *client) {
		const look = "select n from t where k > 'x' order by k limit 1 for update skip locked"
		a.expect(look, "")
		b.expect(look, "")
		done := make(chan bool)
		for name, c := range map[string]*client{"y": a, "z": b} {
			go func() {
				c.answer("insert into t (k) values ('" + name + "')")
				c.answer("commit")
				done <- true
			}()
		}
		<-done
		<-done
		f.expect("select count(*) from t where k > 'x'", "1")
	})
}

func TestWithNothingLockedSkipLockedChangesNoAnswerOfAnOutdatedIndex(t *testing.T) {
	f, _ := newFixtureAt(t, version.WholeStrings-1)
	random := rand.New(rand.NewPCG(1, 2))
	word := func() string {
		pieces := []string{"s", "ss", "ß", "a", "Æ", "e", "\u0301", " ", ""}
		return "'" + pieces[random.IntN(len(pieces))] + pieces[random.IntN(len(pieces))] + "'"
	}
	f.exec("create table t (k varchar(9) primary key, s varchar(9) collate utf8mb4_unicode_ci, n int, key (s, n), key (n))")
	for i := range 60 {
		if i == 30 {
			f.exec("begin")
		}
		f.answer(fmt.Sprintf("insert into t values (%s, nullif(%s, 'a'), %d)", word(), word(), i%3))
	}
	for range 30 {
		for _, where := range []string{"true", "s = " + word(), "n = 1", "s > " + word(), "k <= " + word(), "s is null", "s in (" + word() + ", " + word() + ")", "s like 's%'"} {
			order := []string{"k", "k desc", "n, k", "s, n, k", "s desc, n desc, k desc"}[random.IntN(5)]
			query := fmt.Sprintf("select k from t where %s order by %s limit %d", where, order, 1+random.IntN(6))
			f.expect(query+" for update skip locked", f.answer(query))
		}
	}
}
