package db_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// commitTrulyOrInDoubt wants a commit to succeed. If it is dated before the true time, it must have
// the machine's time, and so be no earlier than the freeze explains. The manifest must already say so.
func (s timed) commitTrulyOrInDoubt(truth time.Time) {
	s.t.Helper()
	began := s.machine.Wall()
	commit, err := s.Commit(s.t.Context(), kv.Batch{})
	s.ok(err)
	if at := commit.Time.Time(); at.Before(began.Truncate(time.Microsecond)) || at.After(truth.Add(s.machine.Wall().Sub(began)+time.Millisecond)) {
		s.t.Fatalf("a commit at %v, when the machine's clock said %v, is dated %v", truth, began, commit.Time)
	}
	early := truth.Sub(commit.Time.Time())
	admits := func(d manifest.Doubt) bool {
		return d.Covers(commit.Time) && d.Covers(base.TimestampOf(truth)) && d.Within >= early
	}
	if doubts := s.Manifest().Doubts; early > time.Millisecond && !slices.ContainsFunc(doubts, admits) {
		s.t.Fatalf("a commit is dated %v early, at %v, and the doubts are %v", early, commit.Time, doubts)
	}
}

// withSlowStore is withClocks, on a store whose faults a test can set.
func withSlowStore(t *testing.T, seed uint64, test func(timed, *simstore.Store)) {
	synctest.Test(t, func(t *testing.T) {
		bucket := simstore.NewMemory()
		store := simstore.New(bucket, seed)
		t.Cleanup(store.Close)
		s := timed{source: &source{t: t, bucket: bucket}, way: store.Bucket("a"), store: clock.NewFaulty(clock.Runtime())}
		test(s.takeOver(base.NewDatabaseID()), store)
	})
}

// The node dies before it has stored its doubt, and so before it has acknowledged the commit.
func TestASegmentThatLandedLongAfterItsDateLeavesADoubt(t *testing.T) {
	withClocks(t, func(s timed) {
		during, commit := s.thawAndAppend()
		for range 2 { // the second successor finds no segment
			s.Abort()
			s = s.successor(s.ID())
			doubt := s.wantDoubt(during)
			s.wantAsOf(doubt.From-1, "before")
			s.wantAsOf(commit.Time, "thawed")
			s.wantAsOf(doubt.Until, "thawed")
		}
	})
}

// Every clock is right. The late segment would not have been archived for some seconds yet.
func TestACrashSoonAfterAnOutageLeavesNoDoubt(t *testing.T) {
	withSlowStore(t, 1, func(s timed, store *simstore.Store) {
		time.Sleep(time.Second)
		store.SetFaults(simstore.Faults{Outage: simstore.Refuse})
		time.AfterFunc(3*time.Second, func() { store.SetFaults(simstore.Faults{}) })
		at := s.write("late")
		s.writeFor(2 * time.Second)
		s.Abort()
		s.successor(s.ID()).wantAsOf(at+1, "late")
	})
}

// Each member goes to a node of its own, so all but the first would read the log's digest.
func TestALateSegmentOfASharedLogLeavesADoubtInEachMember(t *testing.T) {
	withClocks(t, func(s timed) {
		node := &sharingNode{Env: db.NewEnv(db.EnvConfig{Store: s.env.Store, Cache: s.env.Cache, Sharing: new(sharedlog.Config)})}
		for i := range 12 {
			node.dbs = append(node.dbs, dbtest.OpenIn(s.t, node.Env, tenantID(i), db.Options{}))
		}
		time.Sleep(2 * time.Second)
		for range 40 { // for long enough that the log plans a digest
			for _, d := range node.dbs {
				_, err := d.Append(s.prepare(d, "meanwhile"))
				s.ok(err)
			}
			time.Sleep(150 * time.Millisecond)
		}
		var prepared []*db.Prepared
		for _, d := range node.dbs {
			s.set(d, "k", kv.NewValue([]byte("before")))
			prepared = append(prepared, s.prepare(d, "thawed"))
		}
		during := s.freeze(30 * time.Second)
		for i, d := range node.dbs {
			_, err := d.Append(prepared[i])
			s.ok(err)
		}
		for _, d := range node.dbs {
			for d.Visible() < d.Last().Seq {
				time.Sleep(time.Millisecond)
			}
			if !d.Stats().SharedLog || len(d.Manifest().Doubts) > 0 {
				s.t.Fatal("a database has its own log, or has stored its doubt")
			}
		}
		node.crash()
		successors := make(chan timed)
		for _, d := range node.dbs {
			go func() { successors <- s.successor(d.ID()) }()
		}
		for range node.dbs {
			(<-successors).wantDoubt(during)
		}
	})
}

// Each reply takes longer than the freeze did, so its date fits the late clock.
func TestASlowStoreHidesNoFreezeFromARestore(t *testing.T) {
	for name, stop := range map[string]func(timed){
		"dies at once": func(s timed) { s.Abort() },
		"hands over":   func(s timed) { s.ok(s.Close(s.t.Context())) },
		"dies once the commit is archived": func(s timed) {
			time.Sleep(time.Minute)
			s.Abort()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withClocks(t, func(s timed) {
				s, slow := s.withSlowReplies(4 * time.Second)
				s.write("before")
				during := s.freeze(3 * time.Second)
				slow.Store(true)
				s.write("thawed")
				stop(s)
				time.Sleep(time.Minute)
				s.successor(s.ID()).wantDoubt(during)
			})
		})
	}
}

// No two replies agree, which is also what a node sees of a store whose dates are wild.
func TestSixFreezesInARowLeaveADoubt(t *testing.T) {
	withClocks(t, func(s timed) {
		s.write("before")
		checked := s.env.Store.Clock()
		for range 5 {
			s.freeze(5 * time.Second)
			checked.Observe(s.store.Wall(), checked.Now())
			time.Sleep(time.Second)
		}
		during := s.freeze(5 * time.Second)
		s.write("thawed")
		s.Abort()
		s.successor(s.ID()).wantDoubt(during)
	})
}

// The reply to the one commit does not show the shorter freeze, and NTP's next sample is yet to come.
func TestARestoreToAShortFreezeIsRefused(t *testing.T) {
	for _, frozen := range []time.Duration{400 * time.Millisecond, 1500 * time.Millisecond} {
		for _, set := range []bool{false, true} {
			test := func(s timed) {
				s.write("before")
				during := s.freeze(frozen)
				s.write("thawed")
				if set {
					s.setClock()
				}
				s.wantDoubt(during)
			}
			withClocks(t, test)
			withNTP(t, 0, func(s timed, _ *kernel) { test(s) })
		}
	}
}

// Without NTP nothing shows which clock is wrong. By either, the commit could be on the other side of the moment.
func TestARestoreIsRefusedWhereClocksThatNeverAgreedDiffer(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ machine, store, idle time.Duration }{
		{store: 30 * time.Second}, {store: 700 * ms}, {machine: 900 * ms}, {store: 30 * time.Second, idle: 7 * 24 * time.Hour},
	} {
		t.Run(fmt.Sprint(c.machine, c.store, c.idle), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, bucket := timed{machine: clock.NewFaulty(clock.Runtime()), store: clock.NewFaulty(clock.Runtime())}, simstore.NewMemory()
				s.machine.Set(c.machine, 0)
				if c.idle == 0 {
					s.store.Set(c.store, 0)
				}
				client := objstore.NewClient(simstore.Dated{Bucket: bucket, Now: s.store.Wall}, objstore.Config{Clock: s.machine})
				env := db.NewEnv(db.EnvConfig{Store: client, Cache: dbtest.NewEnv(t, bucket).Cache})
				s.source = &source{t: t, bucket: bucket, env: env, DB: dbtest.OpenIn(t, env, base.NewDatabaseID(), db.Options{})}
				s.writeFor(time.Minute)
				time.Sleep(c.idle)
				s.store.Set(c.store, 0)

				own := s.write("acknowledged")
				at := base.TimestampOf(time.Now().Add(250 * ms))
				time.Sleep(10 * time.Minute)
				for range 2 {
					s.wantDoubt(at)
					s.wantAsOf(own, "acknowledged")
					s.wantAsOf(base.TimestampOf(at.Time().Add(5*time.Minute)), "acknowledged") // which is far from any commit
					s.Abort()
					s = s.successor(s.ID())
				}
			})
		})
	}
}

// No machine is frozen, and every commit time is right. The store's dates are ahead until the database has been given up.
func TestAWithdrawnDoubtReachesALaterOwnerAndItsCopies(t *testing.T) {
	withClocks(t, func(s timed) {
		former, at := s.env, s.closeInDoubt()+1_000_000
		s.store.Set(0, 0)
		s = s.successor(s.ID())
		branch := base.NewDatabaseID()
		_, err := s.Branch(s.t.Context(), branch)
		s.ok(err)
		time.Sleep(time.Minute)
		s.wantDoubt(at)

		s.ok(former.LeaveNotes(s.t.Context()))
		s.wantAsOf(at, "during")
		s.successor(branch).wantAsOf(at, "during")
		synctest.Wait() // for the manifest: no read waits until a withdrawal is stored
		if doubts := s.Manifest().Doubts; len(doubts) > 0 {
			s.t.Errorf("the manifest still has %v", doubts)
		}
	})
}

// The freeze is too short for the replies to show, and NTP finds it once the database has moved.
func TestADoubtThatArisesAfterAMoveReachesTheOwnerItsCopiesAndItsBackups(t *testing.T) {
	withNTP(t, 0, func(s timed, _ *kernel) {
		s.write("before")
		during := s.freeze(400 * time.Millisecond)
		s.write("thawed")
		branch := base.NewDatabaseID()
		_, err := s.Branch(s.t.Context(), branch)
		s.ok(err)
		s.ok(s.Close(s.t.Context()))
		next := s.successor(s.ID())
		if doubts := next.Manifest().Doubts; len(doubts) > 0 {
			s.t.Fatalf("the manifest already has %v", doubts)
		}
		s.setClock()
		s.ok(s.env.LeaveNotes(s.t.Context()))

		cut, err := next.Cut(s.t.Context())
		s.ok(err)
		cut.Release()
		if doubts := cut.Manifest.Doubts; !slices.ContainsFunc(doubts, func(d manifest.Doubt) bool { return d.Covers(during) }) {
			s.t.Errorf("a backup would have %v", doubts)
		}
		next.wantDoubt(during)
		next.successor(branch).wantDoubt(during)
	})
}

// event is a commit of a value, between two true times.
type event struct {
	value        string
	began, acked base.Timestamp
	dated        base.Timestamp
}

// writeEvent takes the store's clock for the true time.
func (s timed) writeEvent(events []event) []event {
	e := event{value: fmt.Sprint(len(events)), began: base.TimestampOf(s.store.Wall())}
	e.dated = s.write(e.value)
	e.acked = base.TimestampOf(s.store.Wall())
	return append(events, e)
}

// isRefused fails unless the past is refused, or has each commit that was acknowledged slack before it, and none that began slack after.
func (s timed) isRefused(events []event, at base.Timestamp, slack time.Duration) bool {
	s.t.Helper()
	view, err := s.ViewAt(s.t.Context(), at, fortnight)
	if errors.As(err, new(*history.DoubtError)) {
		return true
	}
	s.ok(err)
	defer view.Close()
	got, margin := string(s.value(view.Snapshot, "k").Data()), base.Timestamp(slack.Microseconds())
	i := slices.IndexFunc(events, func(e event) bool { return e.value == got })
	if i >= 0 && events[i].began > at+margin || i+1 < len(events) && events[i+1].acked <= at-margin {
		s.t.Fatalf("as of %v the value is %q, among %v; the doubts are %v", at, got, events[max(i, 0):min(i+2, len(events))], s.Manifest().Doubts)
	}
	return false
}

// Every clock is right. The store is by turns slow, throttled and out, and the database is handed over in each state.
func TestWithRightClocksNoSecondIsRefused(t *testing.T) {
	usual := simstore.Fixed(120 * time.Millisecond)
	weathers := []simstore.Faults{{Latency: usual}, {Latency: simstore.Fixed(1500 * time.Millisecond)}, {Latency: simstore.Fixed(4 * time.Second)}, {Latency: usual, Throttled: 0.6}}
	for seed := range uint64(12) {
		withSlowStore(t, seed, func(s timed, store *simstore.Store) {
			random, nodes := rand.New(rand.NewPCG(seed, 0)), []*db.Env{s.env}
			var events []event
			for range 40 {
				weather := weathers[random.IntN(len(weathers))]
				store.SetFaults(weather)
				switch random.IntN(6) {
				case 0:
					store.SetFaults(simstore.Faults{Outage: simstore.Refuse})
					time.AfterFunc(time.Duration(1+random.IntN(20))*time.Second, func() { store.SetFaults(weather) })
				case 1:
					s.ok(s.Close(s.t.Context()))
					s = s.takeOver(s.ID())
					nodes = append(nodes, s.env)
				}
				events = s.writeEvent(events)
				time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
			}
			store.SetFaults(simstore.Faults{Latency: usual})
			time.Sleep(time.Minute)
			for _, node := range nodes {
				s.ok(node.LeaveNotes(s.t.Context()))
			}
			for at := events[0].began; at < events[len(events)-1].acked; at += 1_000_000 {
				if s.isRefused(events, at, 0) {
					s.t.Fatalf("seed %d: %v is refused; the doubts are %v", seed, at, s.Manifest().Doubts)
				}
			}
		})
	}
}

// The store's dates are right. The machines freeze, are set, drift, crash and hand over.
func TestWithWrongClocksARestoreIsExactOrRefused(t *testing.T) {
	// unseen is the error that one date cannot show, and a node that crashes may have had no other.
	const unseen = time.Second + clock.Tolerance
	answered, refused := 0, 0
	for seed := range uint64(100) {
		withClocks(t, func(s timed) {
			defer func() {
				if s.t.Failed() {
					s.t.Log("seed", seed)
				}
			}()
			random := rand.New(rand.NewPCG(seed, 0))
			upTo := func(limits ...time.Duration) time.Duration {
				return time.Duration(random.Int64N(int64(limits[random.IntN(len(limits))])))
			}
			var events []event
			for range 30 {
				switch wrongBy := s.machine.Wall().Sub(s.store.Wall()); random.IntN(12) {
				case 0, 1:
					if wrongBy > -15*time.Second {
						s.freeze(upTo(3*time.Second, 15*time.Second))
					}
				case 2:
					s.machine.Set(time.Until(s.store.Wall())+upTo(20*time.Second)-10*time.Second, 0)
				case 3:
					s.machine.Set(time.Until(s.machine.Wall()), 0.08*random.Float64()-0.04)
				case 4:
					s.machine.Set(time.Until(s.store.Wall()), 0)
				case 5:
					s.ok(s.Close(s.t.Context()))
					fallthrough
				case 6:
					s.Abort()
					s = s.successor(s.ID())
				}
				events = s.writeEvent(events)
				time.Sleep(upTo(100*time.Millisecond, 3*time.Second, 20*time.Second))
			}
			time.Sleep(time.Minute)
			s.Abort()
			s = s.successor(s.ID())
			for _, e := range events {
				s.wantAsOf(e.dated, e.value)
				for _, at := range []base.Timestamp{e.dated - 1, e.dated + 1, e.began - 1_200_000, e.acked + 1_200_000} {
					switch {
					case slices.ContainsFunc(events, func(e event) bool { return e.dated == at }):
					case s.isRefused(events, at, unseen):
						refused++
					default:
						answered++
					}
				}
			}
		})
	}
	t.Log(answered, "answered, and", refused, "refused")
	if answered == 0 || refused == 0 {
		t.Fail()
	}
}
