package db_test

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// freeze stops both of the machine's clocks for d, and returns a moment in the middle of that.
// Nothing of a frozen node runs, so the store's clock keeps the true time, and moves on in an instant.
func (s timed) freeze(d time.Duration) base.Timestamp {
	time.Sleep(time.Millisecond)
	synctest.Wait()
	middle := s.store.Wall().Add(d / 2)
	s.store.Set(time.Until(s.store.Wall())+d, 0)
	return base.TimestampOf(middle)
}

// setClock gives the machine the store's time, and lets the node notice.
func (s timed) setClock() {
	s.machine.Set(time.Until(s.store.Wall()), 0)
	time.Sleep(3 * time.Second)
}

// successor opens a database on a new machine, which has the store's time.
func (s timed) successor(id base.DatabaseID) timed {
	s.machine = clock.NewFaulty(clock.Runtime())
	s.machine.Set(time.Until(s.store.Wall()), 0)
	client := objstore.NewClient(simstore.Dated{Bucket: s.bucket, Now: s.store.Wall}, objstore.Config{Clock: s.machine})
	env := db.NewEnv(db.EnvConfig{Store: client, Cache: dbtest.NewEnv(s.t, s.bucket).Cache})
	s.source = &source{t: s.t, bucket: s.bucket, env: env, DB: dbtest.OpenIn(s.t, env, id, db.Options{})}
	return s
}

func (s timed) write(value string) base.Timestamp {
	return s.set(s.DB, "k", kv.NewValue([]byte(value))).Time
}

func (s timed) prepare(d *db.DB, value string) *db.Prepared {
	p, err := d.Prepare(s.t.Context(), kv.Batch{Writes: []kv.Write{{Key: []byte("k"), Value: kv.NewValue([]byte(value))}}})
	s.ok(err)
	return p
}

func (s timed) wantAsOf(at base.Timestamp, want string) {
	s.t.Helper()
	view, err := s.ViewAt(s.t.Context(), at, fortnight)
	s.ok(err)
	defer view.Close()
	if got := s.value(view.Snapshot, "k"); string(got.Data()) != want {
		s.t.Errorf("as of %v the value is %q, and not %q", at, got.Data(), want)
	}
}

func (s timed) wantDoubt(at base.Timestamp) *history.DoubtError {
	s.t.Helper()
	_, err := s.restore(at)
	doubt, refused := errors.AsType[*history.DoubtError](err)
	if !refused {
		s.t.Fatalf("a restore to a moment in the freeze gave %v", err)
	}
	if _, err := s.ViewAt(s.t.Context(), at, fortnight); !errors.As(err, new(*history.DoubtError)) {
		s.t.Fatalf("a view of a moment in the freeze gave %v", err)
	}
	return doubt
}

func TestNoRestoreToAFreezeHasACommitThatCameAfterIt(t *testing.T) {
	for name, sequel := range map[string]func(s timed) timed{
		"its clock is set at once": func(s timed) timed {
			s.setClock()
			return s
		},
		"its clock is set after a day": func(s timed) timed {
			time.Sleep(24 * time.Hour)
			s.setClock()
			return s
		},
		"it hands over at once": func(s timed) timed {
			s.ok(s.Close(s.t.Context()))
			return s.successor(s.ID())
		},
		"it dies at once": func(s timed) timed {
			s.Abort()
			return s.successor(s.ID())
		},
		"it dies after a second": func(s timed) timed {
			time.Sleep(time.Second)
			s.Abort()
			return s.successor(s.ID())
		},
	} {
		for _, frozenFor := range []time.Duration{2500 * time.Millisecond, 30 * time.Second, time.Hour} {
			t.Run(name+"/"+frozenFor.String(), func(t *testing.T) {
				withClocks(t, func(s timed) {
					before := s.write("before")
					during := s.freeze(frozenFor)
					s.write("thawed")
					s = sequel(s)
					after := s.write("after")
					for range 2 {
						doubt := s.wantDoubt(during)
						s.wantAsOf(doubt.From-1, "before")
						s.wantAsOf(before, "before")
						s.wantAsOf(after, "after")
						if doubt.Until < after {
							s.wantAsOf(doubt.Until, "thawed")
						}
						s.Abort()
						s = s.successor(s.ID())
					}
				})
			})
		}
	}
}

// thawAndAppend returns a moment in a freeze, once a commit from after it is in the store.
func (s timed) thawAndAppend() (during base.Timestamp, _ base.Commit) {
	s.write("before")
	during = s.freeze(30 * time.Second)
	commit, err := s.Append(s.prepare(s.DB, "thawed"))
	s.ok(err)
	for s.Visible() < commit.Seq {
		time.Sleep(time.Millisecond)
	}
	return during, commit
}

func TestNoReadShowsAnEarlyCommitBeforeItsDoubtIsStored(t *testing.T) {
	withClocks(t, func(s timed) {
		during, _ := s.thawAndAppend()
		s.ok(s.Confirm(s.t.Context(), 0)) // a reader names only what was not yet durable
		s.Abort()
		s.successor(s.ID()).wantDoubt(during)
	})
}

func TestAnEarlyCommitIsAcknowledgedOnlyIfItsDoubtIsStored(t *testing.T) {
	for name, c := range map[string]struct {
		stop func(timed)
		want error
	}{
		"hands over":  {func(s timed) { s.ok(s.Close(s.t.Context())) }, nil},
		"dies":        {func(s timed) { s.Abort() }, base.ErrUnknownOutcome},
		"is replaced": {func(s timed) { s.successor(s.ID()) }, base.ErrUnknownOutcome},
	} {
		t.Run(name, func(t *testing.T) {
			withClocks(t, func(s timed) {
				_, commit := s.thawAndAppend()
				outcome := make(chan error, 1)
				go func() { outcome <- s.WaitVisible(s.t.Context(), commit.Seq) }()
				c.stop(s)
				if err := <-outcome; !errors.Is(err, c.want) {
					s.t.Errorf("the commit got %v, and not %v", err, c.want)
				}
				s.ok(s.WaitVisible(s.t.Context(), commit.Seq-1))
			})
		})
	}
}

// The late reply breaks the run of those that show the freeze, and the next one is some seconds in coming.
func TestALateReplyAndASilenceLeaveEarlyCommitsInDoubt(t *testing.T) {
	withClocks(t, func(s timed) {
		s.write("before")
		checked := s.env.Store.Clock()
		sent, dated := checked.Now(), s.store.Wall()
		during := s.freeze(30 * time.Second)
		for range 6 {
			checked.Observe(s.store.Wall(), checked.Now())
		}
		checked.Observe(dated, sent)
		time.Sleep(4 * time.Second)
		s.commitTrulyOrInDoubt(s.store.Wall())
		s.Abort()
		s.successor(s.ID()).wantDoubt(during)
	})
}

func TestAFreezeIsRecordedByEachMemberOfASharedLog(t *testing.T) {
	withClocks(t, func(s timed) {
		env := db.NewEnv(db.EnvConfig{Store: s.env.Store, Cache: s.env.Cache, Sharing: new(sharedlog.Config)})
		node := &sharingNode{Env: env}
		for i := range 4 {
			node.dbs = append(node.dbs, dbtest.OpenIn(s.t, env, tenantID(i), db.Options{}))
		}
		time.Sleep(2 * time.Second)
		for _, d := range node.dbs {
			s.set(d, "k", kv.NewValue([]byte("before")))
			if !d.Stats().SharedLog {
				s.t.Fatal("a database has its own log")
			}
		}
		during := s.freeze(30 * time.Second)
		var commits []base.Commit
		var prepared []*db.Prepared
		for _, d := range node.dbs[1:] {
			prepared = append(prepared, s.prepare(d, "thawed"))
		}
		for i, d := range node.dbs[1:] {
			commit, err := d.Append(prepared[i])
			s.ok(err)
			commits = append(commits, commit)
		}
		for i, d := range node.dbs[1:] {
			s.ok(d.WaitVisible(s.t.Context(), commits[i].Seq))
		}
		node.crash()
		s.successor(tenantID(0)).wantAsOf(during, "before")
		for _, d := range node.dbs[1:] {
			s.successor(d.ID()).wantDoubt(during)
		}
	})
}

// withSlowReplies opens the database again. While slow is set, each reply takes d to come back.
func (s timed) withSlowReplies(d time.Duration) (_ timed, slow *atomic.Bool) {
	s.ok(s.Close(s.t.Context()))
	slow = new(atomic.Bool)
	date := func() time.Time {
		now := s.store.Wall()
		if slow.Load() {
			time.Sleep(d)
		}
		return now
	}
	client := objstore.NewClient(simstore.Dated{Bucket: s.bucket, Now: date, Stamp: s.store.Wall}, objstore.Config{Clock: s.machine})
	s.env = db.NewEnv(db.EnvConfig{Store: client, Cache: s.env.Cache})
	s.DB = dbtest.OpenIn(s.t, s.env, s.ID(), db.Options{})
	return s, slow
}

// Slow replies end the wait, but do not renew the estimate, which has meanwhile expired.
func TestACommitThatHasWaitedOutWrongDatesIsNotRefused(t *testing.T) {
	withClocks(t, func(s timed) {
		s, slow := s.withSlowReplies(1500 * time.Millisecond)
		s.write("before")
		slow.Store(true)
		s.store.Set(30*time.Second, 0)
		time.AfterFunc(12*time.Second, func() { s.store.Set(0, 0) })
		s.write("meanwhile")
		s.write("held up")
		slow.Store(false)
		time.Sleep(2 * time.Second) // for the replies that are on their way
	})
}

// The reply to the early commit's segment takes longer than the freeze did, so its date fits either clock.
func TestASlowReplyDoesNotHideAFreeze(t *testing.T) {
	withClocks(t, func(s timed) {
		s, slow := s.withSlowReplies(6 * time.Second)
		s.write("before")
		during := s.freeze(5 * time.Second)
		slow.Store(true)
		s.write("thawed")
		slow.Store(false)
		time.Sleep(10 * time.Second)
		s.setClock()
		s.write("after")
		s.wantDoubt(during)
	})
}

func TestAFreezeWithNoEarlyCommitRefusesNoRestore(t *testing.T) {
	withClocks(t, func(s timed) {
		s.write("before")
		during := s.freeze(30 * time.Second)
		_, err := s.env.Store.List(s.t.Context(), "other/", "", 1)
		s.ok(err)
		s.setClock()
		s.write("after")
		s.wantAsOf(during, "before")
	})
}

func TestWrongDatesThatEndRefuseNoRestore(t *testing.T) {
	for _, wrongFor := range []time.Duration{time.Millisecond, 2 * time.Second, 18 * time.Second} {
		withClocks(t, func(s timed) {
			s.write("before")
			s.freeze(30 * time.Second) // the node cannot tell that from this
			at := s.write("meanwhile")
			time.Sleep(wrongFor)
			s.store.Set(0, 0)
			time.Sleep(5 * time.Second)
			s.Abort()
			s = s.successor(s.ID())
			s.wantAsOf(at-1, "before")
			s.wantAsOf(at, "meanwhile")
		})
	}
}

// One server of the store is ahead. There is nearly always a doubt, but none lasts for over 100 ms.
func TestDoubtsThatAreSoonWithdrawnCostNoManifest(t *testing.T) {
	withClocks(t, func(s timed) {
		s.write("before")
		time.Sleep(time.Second)
		var prepared []*db.Prepared
		for range 30 {
			prepared = append(prepared, s.prepare(s.DB, "meanwhile"))
		}
		checked, manifests := s.env.Store.Clock(), s.Stats().Manifest
		s.store.Set(30*time.Second, 0)
		var waiters sync.WaitGroup
		for _, p := range prepared {
			time.Sleep(time.Millisecond)
			commit, err := s.Append(p)
			s.ok(err)
			waiters.Go(func() {
				ctx, cancel := context.WithTimeout(s.t.Context(), 250*time.Millisecond)
				defer cancel()
				if err := s.WaitVisible(ctx, commit.Seq); err != nil {
					s.t.Errorf("commit %d waited for doubts about later ones: %v", commit.Seq, err)
				}
			})
			time.Sleep(96 * time.Millisecond)
			synctest.Wait()
			checked.Observe(time.Now(), checked.Now())
			checked.Observe(s.store.Wall(), checked.Now())
		}
		waiters.Wait()
		if n := s.Stats().Manifest - manifests; n > 0 {
			s.t.Errorf("they cost %d manifests", n)
		}
	})
}

// A hypervisor may set the time of day as it thaws a machine, but leave its monotonic clock behind.
func TestAMachineWhoseClockIsSetAsItThawsDatesNoCommitEarly(t *testing.T) {
	for _, frozenFor := range []time.Duration{2500 * time.Millisecond, 30 * time.Second, time.Hour} {
		withClocks(t, func(s timed) {
			s.write("before")
			during := s.freeze(frozenFor)
			s.machine.Set(frozenFor, 0)
			thawed := base.TimestampOf(s.store.Wall())
			if at := s.write("thawed"); at < thawed {
				s.t.Errorf("a commit after %v is dated %v", thawed, at)
			}
			s.wantAsOf(during, "before")
		})
	}
}

// No machine is frozen. The store's dates are wrong until the database has another owner, so the doubt is never withdrawn.
func TestEveryCommitInADoubtCanBeRestoredByItsOwnTime(t *testing.T) {
	withClocks(t, func(s timed) {
		s.write("before")
		time.Sleep(time.Millisecond)
		values, times := []string{"first", "second", "third"}, []base.Timestamp{}
		var prepared []*db.Prepared
		for _, value := range values {
			prepared = append(prepared, s.prepare(s.DB, value))
		}
		s.store.Set(30*time.Second, 0)
		for _, p := range prepared {
			commit, err := s.Append(p)
			s.ok(err)
			times = append(times, commit.Time)
			time.Sleep(time.Millisecond)
		}
		s.ok(s.Close(s.t.Context()))
		s.store.Set(0, 0)
		time.Sleep(time.Hour)
		s = s.successor(s.ID())

		for i, at := range times {
			s.wantAsOf(at, values[i])
			_, err := s.restore(at)
			s.ok(err)
			if doubt := s.wantDoubt(at + 999); !strings.Contains(doubt.Error(), at.String()) {
				s.t.Errorf("the refusal does not lead to the commit at %v: %v", at, doubt)
			}
		}
	})
}

func TestACopyKeepsTheDoubtAboutItsLastCommit(t *testing.T) {
	withClocks(t, func(s timed) {
		s.write("before")
		during := s.freeze(30 * time.Second)
		s.write("thawed")
		s.setClock()
		branch := base.NewDatabaseID()
		_, err := s.Branch(s.t.Context(), branch)
		s.ok(err)
		restored, err := s.restore(s.wantDoubt(during).Until)
		s.ok(err)
		s.successor(branch).wantDoubt(during)
		s.successor(restored).wantDoubt(during)
	})
}

func TestDoubtsOutlastTheClocksMemoryOfThem(t *testing.T) {
	withClocks(t, func(s timed) {
		var moments []base.Timestamp
		for range 20 {
			s.write("before")
			moments = append(moments, s.freeze(10*time.Second))
			s.write("thawed")
			s.setClock()
		}
		for _, during := range moments {
			s.wantDoubt(during)
		}
	})
}

func TestNoDoubtIsStoredBeforeTheUpgrade(t *testing.T) {
	withClocks(t, func(s timed) {
		s.ok(s.Close(s.t.Context()))
		gate := new(version.Gate)
		gate.Raise(version.Doubts - 1)
		s.env = db.NewEnv(db.EnvConfig{Store: s.env.Store, Cache: s.env.Cache, Version: gate})
		s.DB = dbtest.OpenIn(s.t, s.env, s.ID(), db.Options{})
		s.write("before")
		during := s.freeze(30 * time.Second)
		s.write("thawed")
		s.setClock()
		s.write("after")
		s.wantDoubt(during)
		if doubts := s.Manifest().Doubts; len(doubts) > 0 {
			s.t.Errorf("the manifest has %v", doubts)
		}
	})
}

// This bucket has a doubt that has ended, and one that its owner left open when it died.
func TestWriteDoubtBucket(t *testing.T) {
	if *writeBucket == "" {
		t.Skip("run with -write-bucket NAME")
	}
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, objects: simstore.NewMemory()}
		s := timed{source: &source{t: t, bucket: w.objects}, store: clock.NewFaulty(clock.Runtime())}.successor(base.DatabaseID{1})
		s.write("before")
		s.freeze(time.Hour)
		s.write("thawed")
		s.setClock()
		s.write("between")
		s.freeze(time.Hour)
		s.write("thawed again")
		time.Sleep(time.Second)
		s.Abort()
		w.saveBucket(filepath.Join("testdata", "doubts", *writeBucket+".zip"))
	})
}

func TestOldDoubtsAreStillRead(t *testing.T) {
	paths, _ := filepath.Glob("testdata/doubts/*.zip")
	if len(paths) == 0 {
		t.Fatal("there are no buckets")
	}
	for _, path := range paths {
		synctest.Test(t, func(t *testing.T) {
			w := &world{T: t, objects: simstore.NewMemory()}
			w.loadBucket(path)
			start := time.Now() // as when the bucket was written
			time.Sleep(3 * time.Hour)
			s := timed{source: &source{t: t, bucket: w.objects}, store: clock.NewFaulty(clock.Runtime())}.successor(base.DatabaseID{1})
			s.wantAsOf(s.wantDoubt(base.TimestampOf(start.Add(30*time.Minute))).From-1, "before")
			s.wantAsOf(s.wantDoubt(base.TimestampOf(start.Add(90*time.Minute))).From-1, "between")
		})
	}
}

// The replies after the second freeze disagree with those after the first, and so begin a new run.
func TestASecondFreezeLeavesEarlyCommitsInDoubt(t *testing.T) {
	withClocks(t, func(s timed) {
		s.write("before")
		checked := s.env.Store.Clock()
		s.freeze(20 * time.Second)
		for range 6 {
			checked.Observe(s.store.Wall(), checked.Now())
		}
		during := s.freeze(20 * time.Second)
		time.Sleep(4 * time.Second)
		s.commitTrulyOrInDoubt(s.store.Wall())
		s.Abort()
		s.successor(s.ID()).wantDoubt(during)
	})
}
