package storage_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/engine/btree/btreetest"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tool/check"
)

// The rows of t and the entries of its index are wide, so that a few thousand fill several interior pages.
const wideRows = 2500

func wide(n int) string { return fmt.Sprintf("concat(lpad(%d, 9, '0'), repeat('x', 1400))", n) }

// corruptFixture has a table t with an index k, and a table other.
type corruptFixture struct {
	*fixture
	objects *simstore.Memory
}

func newCorruptFixture(t *testing.T) *corruptFixture {
	objects := simstore.NewMemory()
	f := &corruptFixture{newFixtureOn(t, objects), objects}
	f.exec("create table other (id int primary key auto_increment, n int)",
		"create table t (id int primary key, k varbinary(1500), pad varbinary(2000), key k (k))")
	f.load("other", 3000, func(int) string { return "null, 0" })
	f.checkpoint() // so that the schema is in an older pack than t
	f.load("t", wideRows, func(i int) string { return fmt.Sprintf("%d, %s, repeat('y', 2000)", i, wide(i*1000)) })
	f.checkpoint()
	for id := 7; id < wideRows; id += 40 { // scattered, so that they wait in delta pages
		f.exec(fmt.Sprintf("update t set k = %s where id = %d", wide(id*1000+1), id))
	}
	f.checkpoint()
	return f
}

func (f *corruptFixture) eachPage(visit func(btreetest.Page, []db.Subject)) {
	ctx, d := f.t.Context(), f.db()
	snapshot, _ := d.Snapshot()
	defer snapshot.Close()
	env, namer := dbtest.NewEnv(f.t, f.objects), storage.NewNamer()
	for _, p := range btreetest.Pages(ctx, pack.NewStore(env.Store, env.Cache, d.Log().Lineage), d.Manifest().Checkpoint.Data) {
		if p.Kind == page.Delta {
			p.Keys = kv.Span{Start: p.First, End: kv.Successor(p.Last)}
		}
		visit(p, namer(ctx, snapshot, p.Keys))
	}
}

// corrupt spoils a page that holds only keys of one subject, and restarts with an empty cache.
func (f *corruptFixture) corrupt(subject string, kind page.Kind, remove bool) (putBack func() error) {
	var candidates []btreetest.Page
	f.eachPage(func(p btreetest.Page, subjects []db.Subject) {
		if p.Kind == kind && len(subjects) == 1 && subjects[0].Name == subject {
			candidates = append(candidates, p)
		}
	})
	if len(candidates) == 0 {
		f.t.Fatalf("%s has no %v page", subject, kind)
	}
	putBack, err := btreetest.Corrupt(f.t.Context(), f.objects, f.db().Log().Lineage, candidates[len(candidates)/2].Pointer, remove)
	if err != nil {
		f.t.Fatal(err)
	}
	f.crash()
	return putBack
}

// write moves t's rows about in its index and inserts into other, with checkpoints and a takeover in between.
// It returns the k that each changed row was acknowledged to have.
func (f *corruptFixture) write() map[int]int {
	var mu sync.Mutex
	var inserted atomic.Int64
	acknowledged := map[int]int{}
	for range 3 {
		var writers sync.WaitGroup
		for writer := range 4 {
			c := f.connect()
			writers.Go(func() {
				for range 10 {
					var ids []string
					k := rand.IntN(wideRows * 1000)
					for range 15 {
						ids = append(ids, fmt.Sprint(1+writer+4*rand.IntN(wideRows/4)))
					}
					c.exec("insert into other (n) values (1)")
					inserted.Add(1)
					if _, err := c.Query(fmt.Sprintf("update t set k = %s where id in (%s)", wide(k), strings.Join(ids, ","))); err != nil {
						// A statement may time out before it is sure that an object is missing.
						if !sqlerr.Corrupted.Is(err) && !sqlerr.NotCommitted.Is(err) {
							f.t.Error(err)
						}
						continue
					}
					mu.Lock()
					for _, id := range ids {
						var n int
						fmt.Sscan(id, &n)
						acknowledged[n] = k
					}
					mu.Unlock()
				}
			})
		}
		f.checkpoint()
		writers.Wait()
		f.checkpoint()
	}
	f.crash()
	f.expect("select sum(n) from other", fmt.Sprint(inserted.Load()))
	return acknowledged
}

func (f *corruptFixture) expectAcknowledged(acknowledged map[int]int) {
	f.t.Helper()
	for id, k := range acknowledged {
		f.expect(fmt.Sprintf("select left(k, 9) from t where id = %d", id), fmt.Sprintf("%09d", k))
	}
}

// expectNamed checks that a client, the status and varve check all name the subject and the cure.
func (f *corruptFixture) expectNamed(query, subject, cure string) {
	f.t.Helper()
	_, err := f.Query(query)
	if sqlerr.NotCommitted.Is(err) { // it timed out on a missing object, and the retry goes on from there
		_, err = f.Query(query)
	}
	time.Sleep(time.Minute)
	report, checkErr := check.Run(f.t.Context(), dbtest.NewEnv(f.t, f.objects), f.db().ID(), false)
	if !sqlerr.Corrupted.Is(err) || checkErr != nil {
		f.t.Fatalf("the query got %v, and the check %v", err, checkErr)
	}
	for source, text := range map[string]string{
		"the error": sqlerr.Translate(err).Message, "the status": f.listed(), "the check": fmt.Sprint(report.Problems),
	} {
		if !strings.Contains(text, subject) || !strings.Contains(text, cure) {
			f.t.Errorf("%s says %q", source, text)
		}
	}
}

func (f *corruptFixture) listed() (text string) {
	for _, c := range f.db().Corruption() {
		text += c.Err.Error() + "\n"
	}
	return text
}

func (f *corruptFixture) expectCured() {
	f.t.Helper()
	f.checkpoint()
	time.Sleep(2 * time.Minute)
	if listed := f.listed(); listed != "" {
		f.t.Errorf("the status still says %s", listed)
	}
	f.crash()
	f.verify()
}

func forEachKindOfPage(t *testing.T, test func(f *corruptFixture, kind page.Kind)) {
	for kind := range page.Kinds {
		t.Run(kind.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test(newCorruptFixture(t), kind) })
		})
	}
}

const (
	theIndex, scanIndex = "index `k` of table `t`", "select count(*) from t where k > ''"
	theRows, scanRows   = "the rows of table `t`", "select sum(length(pad)) from t"
)

func TestCorruptIndexCanBeRebuilt(t *testing.T) {
	forEachKindOfPage(t, func(f *corruptFixture, kind page.Kind) {
		f.corrupt(theIndex, kind, false)
		acknowledged := f.write()
		f.expectNamed(scanIndex, theIndex, "DROP INDEX `k`")
		f.exec("alter table t drop index k", "alter table t add index k (k)")
		f.expectCured()
		f.expect(scanIndex, fmt.Sprint(wideRows))
		f.expectAcknowledged(acknowledged)
	})
}

func TestCorruptTableCanBeTruncated(t *testing.T) {
	forEachKindOfPage(t, func(f *corruptFixture, kind page.Kind) {
		f.corrupt(theRows, kind, false)
		f.write()
		f.expectNamed(scanRows, theRows, "TRUNCATE")
		f.exec("truncate t", "insert into t values (1, 'a', 'b')")
		f.expectCured()
		f.expect(scanRows, "1")
	})
}

func TestMissingPackThatIsPutBackLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCorruptFixture(t)
		putBack := f.corrupt(theIndex, page.Delta, true)
		acknowledged := f.write()
		f.expectNamed(scanIndex, theIndex, "DROP INDEX `k`")
		if err := putBack(); err != nil {
			t.Fatal(err)
		}
		f.expectCured()
		f.expectAcknowledged(acknowledged)
	})
}

// The rows of a table that was just loaded are in few packs, so the neighbours of a lost page are lost too.
func TestTableInAMissingPackCanBeTruncated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCorruptFixture(t)
		f.corrupt(theRows, page.Leaf, true)
		f.expectNamed(scanRows, theRows, "TRUNCATE")
		f.exec("truncate t")
		f.checkpoint()
		f.exec("insert into t values (1, 'a', 'b')")
		f.expect(scanRows, "1")
	})
}

// Whichever leaf of an index is corrupt, the first and last included, nothing else is in it.
func TestEveryLeafHasOneSubject(t *testing.T) {
	f := newCorruptFixture(t)
	f.eachPage(func(p btreetest.Page, subjects []db.Subject) {
		if isData := p.Keys.Overlaps(catalog.Data); isData && p.Kind == page.Leaf && len(subjects) > 1 {
			t.Errorf("the leaf for %q has %d subjects: %s, %s", p.Keys, len(subjects), subjects[0].Name, subjects[1].Name)
		}
		if isRoot := len(p.Keys.Start)+len(p.Keys.End) == 0; p.Kind == page.Interior && !isRoot && p.First[0] != p.Last[0] {
			t.Errorf("an interior page has both %q and %q", p.First, p.Last)
		}
	})
}

// New indexes come after the newest one, so a job's pages go in beside that one's last.
func TestJobsWritePagesBesideACorruptOne(t *testing.T) {
	defer storage.SortEveryJob()()
	build := []string{"create index n on other (n)"}
	load := []string{
		"create table n (id int primary key)", "alter table n start import 'a'", "set varve_import_chunk = 0", "insert into n values (1), (2)",
		"set varve_import_chunk = -1", "alter table n finish import 'a' after 1 chunks",
	}
	for kind, statements := range map[page.Kind][]string{page.Delta: build, page.Leaf: load} {
		synctest.Test(t, func(t *testing.T) {
			f := newCorruptFixture(t)
			var last btreetest.Page
			f.eachPage(func(p btreetest.Page, subjects []db.Subject) {
				if p.Kind == kind && len(subjects) == 1 && subjects[0].Name == theIndex && string(p.Keys.Start) > string(last.Keys.Start) {
					last = p
				}
			})
			if _, err := btreetest.Corrupt(t.Context(), f.objects, f.db().Log().Lineage, last.Pointer, false); err != nil {
				t.Fatal(err)
			}
			f.crash()
			f.exec(statements...)
			f.exec("alter table t drop index k")
			f.expectCured()
		})
	}
}
