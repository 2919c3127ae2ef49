package storage_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/page"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

const day = 24 * time.Hour

// leaveToCollector closes the database, and lets time pass on a node that has a retention of one day and no client.
func (f *fixture) leaveToCollector(duration time.Duration) {
	defer f.moveToCollector(day)()
	time.Sleep(duration)
	f.client = f.connect()
}

// moveToCollector closes the database, and goes on with a node that has a collector.
func (f *fixture) moveToCollector(retention time.Duration) (stop func()) {
	d := f.db()
	f.engine.Close()
	if err := d.Close(f.t.Context()); err != nil {
		f.t.Fatal(err)
	}
	env := dbtest.NewEnv(f.t, f.bucket)
	engine, node := sqltest.NewEngineIn(f.t, env)
	names := system.NewCache(system.Local{Opener: node}, env.Clock)
	collector := lifecycle.Start(lifecycle.Config{
		Env: env, Host: node, System: names, Retention: retention, HasLeftovers: storage.HasLeftovers, Clean: engine.Clean,
	})
	f.engine = engine
	return func() {
		collector.Close()
		names.Close()
	}
}

func (f *fixture) storedBlobs() (names []string) {
	for after := ""; ; {
		entries, err := f.bucket.List(f.t.Context(), "", after, objstore.MaxBatch)
		if err != nil {
			f.t.Fatal(err)
		}
		if len(entries) == 0 {
			return names
		}
		for _, entry := range entries {
			if strings.Contains(entry.Name, "/blob/") {
				names = append(names, entry.Name)
			}
		}
		after = entries[len(entries)-1].Name
	}
}

func (f *fixture) expectCollected(blobs []string) {
	f.t.Helper()
	if len(blobs) == 0 {
		f.t.Fatal("there never was a blob")
	}
	for _, name := range f.storedBlobs() {
		if slices.Contains(blobs, name) {
			f.t.Errorf("the store still has %s", name)
		}
	}
}

// rowsWith counts the stored values that contain some text, and says whether any work is left for the background.
func (f *fixture) rowsWith(text string) (rows int, leftovers bool) {
	state, err := f.db().Latest()
	if err != nil {
		f.t.Fatal(err)
	}
	defer state.Close()
	it := state.Scan(f.t.Context(), catalog.Data, kv.Ascending)
	defer it.Close()
	for it.Next() {
		if strings.Contains(string(it.Value()), text) {
			rows++
		}
	}
	if leftovers, err = storage.HasLeftovers(f.t.Context(), state); err != nil || it.Err() != nil {
		f.t.Fatal(err, it.Err())
	}
	return rows, leftovers
}

func (f *fixture) expectStripped(text string) {
	f.t.Helper()
	if rows, leftovers := f.rowsWith(text); rows > 0 || leftovers {
		f.t.Errorf("%d rows still have %q; work is left: %t", rows, text, leftovers)
	}
}

func TestImagesLeaveTheStoreHoweverTheyAreDropped(t *testing.T) {
	by := func(statements ...string) func(*fixture) { return func(f *fixture) { f.exec(statements...) } }
	for name, remove := range map[string]func(*fixture){
		"dropped column": by("alter table photos drop image"),
		"renamed table":  by("alter table photos drop image, add image longblob", "rename table photos to p", "rename table p to photos"),
		"rewrite":        by("alter table photos drop image, force"),
		"by an earlier build": func(f *fixture) {
			f.redescribe("photos", func(t *catalog.Table) { t.Columns = slices.Delete(t.Columns, 1, 2) })
		},
		"dropped table whose node died before it was reaped": func(f *fixture) {
			f.exec("create table kept select id, raw from photos")
			f.database().Close()
			f.exec("drop table photos", "rename table kept to photos")
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				f.exec("create table photos (id int primary key, image longblob, raw longblob)", "insert into photos values (1, repeat('x', 100000), null)")
				image := f.storedBlobs()
				f.exec("update photos set raw = repeat('y', 100000)")
				remove(f)
				f.leaveToCollector(3 * day)
				f.expectCollected(image)
				f.crash()
				f.expect("select raw = repeat('y', 100000) from photos", "1")
				f.verify()
			})
		})
	}
}

func TestAPausedJobKeepsNothingInADatabaseThatNobodyUses(t *testing.T) {
	withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
		f.exec("create table images (b longblob)", "insert into images values (repeat('x', 100000))")
		image := f.storedBlobs()
		f.interruptJob("reading rows")
		f.exec("delete from images")
		f.leaveToCollector(day / 2)
		if holds := f.db().Manifest().Jobs; len(holds) != 1 {
			t.Fatalf("after half a day the holds are %v", holds)
		}
		f.leaveToCollector(3 * day)
		f.expectCollected(image)
		f.expectNoJob()
	})
}

func TestStrippedValuesStayForThoseWhoSeeTheirColumn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.exec("create table p (id int primary key, secret text, image longblob, n int)", "insert into p values (1, 'hush', repeat('x', 100000), null)",
			"alter table p add later int default 5", "update p set later = null")
		before, reader := f.answer("select last_commit_time()"), f.connect()
		reader.exec("start transaction read only", "select id from p")
		f.exec("alter table p drop secret, drop image")
		time.Sleep(2 * time.Minute)
		f.expectStripped("hush")
		f.expect("select * from p", "1 | NULL | NULL")
		reader.expect("select secret, image = repeat('x', 100000) from p", "hush | 1")
		reader.exec("commit")
		f.leaveToCollector(day / 2)
		f.expect("select secret, image = repeat('x', 100000) from p as of '"+before+"'", "hush | 1")

		// A second column is stripped from the rows that the first was.
		f.exec("alter table p add s text", "update p set s = 'again'", "alter table p drop s")
		time.Sleep(2 * time.Minute)
		f.expectStripped("again")
	})
}

// The transaction has used a named lock, so a conflict could not be hidden by a replay.
func TestStrippingDisturbsNoTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.exec("create table p (id int primary key, n int, s text, image longblob)",
			"insert into p values (1, 0, 'hush', null), (2, 0, 'hush', repeat('x', 100000)), (3, 0, 'hush', null), (4, 0, 'hush', null)", "alter table p drop s")
		holder := f.connect()
		holder.exec("begin", "select get_lock('migration', 0)", "select sum(n) from p", "select n from p where id = 2 for update", "update p set n = n + 1 where id = 3")
		time.Sleep(70 * time.Second)
		f.expectStripped("hush")
		f.expect("select n from p where id = 2 for update nowait", "error 3572")
		holder.exec("select n from p for update nowait", "update p set n = n + 1 where id < 4", "commit")
		f.expectStripped("hush")
		f.crash()
		f.expect("select n, length(image) from p", "1 | NULL\n1 | 100000\n2 | NULL\n0 | NULL")
	})
}

// The row still refers to the blob when it is updated, but is stripped, and the blob collected, before the commit.
func TestAValueRecoveredFromADroppedColumnOutlivesItsBlob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.exec("create table p (id int primary key, image longblob, recovered longblob)", "insert into p values (1, repeat('x', 100000), null)")
		image := f.storedBlobs()
		defer f.moveToCollector(10 * time.Minute)()
		f.client = f.connect()
		f.exec("create table other (n int)")
		before := f.answer("select last_commit_time()")
		f.exec("alter table p drop image", "begin", "update p join p as of '"+before+"' old using (id) set p.recovered = old.image")
		other := f.connect()
		for range 12 {
			time.Sleep(10 * time.Minute)
			f.exec("select id from p")
			other.exec("insert into other values (1)")
		}
		f.expectCollected(image)
		f.exec("commit")
		f.crash()
		f.expect("select recovered = repeat('x', 100000) from p", "1")
		f.verify()
	})
}

func TestAProceduresVariableOutlivesItsBlob(t *testing.T) {
	for name, assign := range map[string]string{
		"parameter": "set @unused = 0",
		"into":      "select image into x from p",
		"set":       "set x = (select image from p)",
		"as of":     "set @at = last_commit_time(); select image into x from p as of @at",
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				f.exec("create table p (id int primary key, image longblob)", "insert into p values (1, repeat('x', 100000))")
				image := f.storedBlobs()
				defer f.moveToCollector(10 * time.Minute)()
				f.client = f.connect()
				f.exec("create procedure move(x longblob) begin " + assign + "; delete from p; set @slept = sleep(7200); insert into p values (2, x); end")
				if name == "parameter" {
					f.exec("call move((select image from p))")
				} else {
					f.exec("call move(null)")
				}
				f.expectCollected(image)
				f.expect("select id, image = repeat('x', 100000) from p", "2 | 1")
			})
		})
	}
}

func TestStrippingLosesNoWriteAndOutlastsCrashesAndJobs(t *testing.T) {
	withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
		f.exec("update t set k = 0", "alter table t drop s")
		increments := 0
		increment := func() {
			for range 3 {
				f.exec(fmt.Sprintf("update t set k = k + 1 where id %% 50 = %d", rand.IntN(50)))
				increments += bigRows / 50
			}
		}
		clean := func() {
			if err := f.database().Clean(); err != nil {
				t.Error(err)
			}
		}
		clean()
		increment()
		f.crash()
		clean()
		built := f.inBackground("create index k on t (k)")
		increment()
		if answer := built(); answer != "ok 0" {
			t.Fatal(answer)
		}
		time.Sleep(time.Minute)
		f.expect("select count(*), sum(k), sum(u = id) from t", fmt.Sprint(bigRows, " | ", increments, " | ", bigRows))
		f.expectNoJob()
		f.expectStripped("row ")

		f.exec("drop table t")
		f.expectNoJob()
		const rowsOfT = catalog.ID(1)
		tx := f.database().Manager().Begin(txn.Options{ReadOnly: true})
		defer tx.Abort()
		if progress, err := tx.Get(t.Context(), rowsOfT.StrippedKey(), txn.Access{}); err != nil || progress.Exists() {
			t.Errorf("the dropped table has left %q (%v)", progress, err)
		}
	})
}

func TestStrippingWaitsWhileAReadOnlyModeIsSet(t *testing.T) {
	for _, mode := range []string{"alter database d read only = ", "set global read_only = "} {
		onSlowStore(t, func(f *fixture, store *simstore.Store) {
			f.exec("alter table t drop s")
			f.must(f.database().Clean())
			f.exec(mode + "1")
			last := f.db().Last()
			time.Sleep(2 * time.Minute)
			if now := f.db().Last(); now != last {
				f.t.Errorf("%s1: the last commit was %v, and is %v", mode, last, now)
			}
			store.SetFaults(simstore.Faults{})
			before, _ := f.rowsWith("row ")
			f.leaveToCollector(time.Hour)
			if after, _ := f.rowsWith("row "); after != before {
				f.t.Errorf("%s1: the collector had %d rows stripped", mode, before-after)
			}
			f.exec(mode + "0")
			f.leaveToCollector(time.Hour)
			f.expectStripped("row ")
		})
	}
}

func TestAUserVariableThatATriggerSetsOutlivesItsBlob(t *testing.T) {
	for _, assign := range []string{"set @v = old.image", "select old.image into @v", "set @unused = (@v := old.image)", "call give(old.image, @v)"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.exec("create table p (id int primary key, image longblob)", "insert into p values (1, repeat('x', 100000))",
				"create procedure give(x longblob, out y longblob) set y = x", "create trigger keep after delete on p for each row "+assign)
			image := f.storedBlobs()
			defer f.moveToCollector(10 * time.Minute)()
			f.client = f.connect()
			f.exec("delete from p")
			time.Sleep(2 * time.Hour)
			f.expectCollected(image)
			f.expect("select @v = repeat('x', 100000)", "1")
		})
	}
}

func TestStrippingOutlastsPlannedMoves(t *testing.T) {
	onSlowStore(t, func(f *fixture, _ *simstore.Store) {
		f.exec("update t set k = 0", "alter table t drop s")
		const moves = 4
		for i := range moves {
			f.must(f.database().Clean())
			f.exec(fmt.Sprintf("update t set k = k + 1 where id %% 50 = %d", i))
			time.Sleep(rand.N(200 * time.Millisecond))
			f.must(f.db().Close(f.t.Context()))
			f.start()
		}
		f.must(f.database().Clean())
		time.Sleep(time.Minute)
		f.expectStripped("row ")
		f.expect("select count(*), sum(k), sum(u = id) from t", fmt.Sprint(bigRows, " | ", moves*bigRows/50, " | ", bigRows))
		f.verify()
	})
}

func TestStrippingStopsAtACorruptPageAndGoesOnOnceItIsPutBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCorruptFixture(t)
		f.exec("create table z (id int primary key, s text)", "insert into z values (1, 'hush')")
		putBack := f.corrupt(theRows, page.Leaf, false)
		f.exec("alter table t drop pad", "alter table z drop s")
		time.Sleep(5 * time.Minute)
		if err := f.database().Clean(); !base.IsCorruption(err) {
			t.Errorf("the stripper reported %v", err)
		}
		time.Sleep(time.Minute)
		f.exec("insert into other (n) values (1)")
		f.checkpoint()
		f.must(putBack())
		f.crash()
		if rows, _ := f.rowsWith("hush"); rows > 0 {
			t.Error("one table's corrupt page kept another table from being stripped")
		}
		f.must(f.database().Clean())
		time.Sleep(time.Minute)
		f.expectStripped("yyyyyyyy")
		f.expect("select count(*), sum(length(k)) from t", fmt.Sprint(wideRows, " | ", wideRows*1409))
		f.verify()
	})
}
