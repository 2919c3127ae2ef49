package db_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// stamped is a slow bucket whose reads tell when their objects were written, as those of its Memory do.
type stamped struct {
	objstore.Bucket
	memory *simstore.Memory
}

func (b stamped) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	_, _ = b.memory.Get(ctx, name, r)
	return b.Bucket.Get(ctx, name, r)
}

// withEachHabit runs a test beside each service, at its usual latency, with NTP and without. start opens the database on a new node.
func withEachHabit(t *testing.T, test func(start func() timed)) {
	for _, habit := range simstore.Habits {
		for _, ntp := range []bool{false, true} {
			t.Run(fmt.Sprint(habit, " NTP ", ntp), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					bucket, id, dates := simstore.NewMemory(), base.NewDatabaseID(), clock.NewFaulty(clock.Runtime())
					store := simstore.New(bucket, 1)
					t.Cleanup(store.Close)
					store.SetFaults(simstore.Faults{Latency: simstore.Typical().Latency})
					test(func() timed {
						s := timed{machine: clock.NewFaulty(clock.Runtime()), store: dates}
						cfg := objstore.Config{Clock: s.machine}
						if ntp {
							cfg.Clock = clock.Sampled{Clock: s.machine, Every: 16 * time.Second}
						}
						client := objstore.NewClient(simstore.Dated{Bucket: stamped{store.Bucket("a"), bucket}, Now: dates.Wall, Habit: habit}, cfg)
						env := db.NewEnv(db.EnvConfig{Store: client, Cache: dbtest.NewEnv(t, bucket).Cache})
						s.source = &source{t: t, bucket: bucket, env: env, DB: dbtest.OpenIn(t, env, id, db.Options{})}
						s.ok(client.SyncClock(t.Context(), 0))
						return s
					})
				})
			})
		}
	}
}

func TestEverySecondOfABusyDatabaseRestoresBesideEachService(t *testing.T) {
	withEachHabit(t, func(start func() timed) {
		s := start()
		var events []event
		for range 2 {
			for began := time.Now(); time.Since(began) < 45*time.Second; {
				events = s.writeEvent(events)
				e := events[len(events)-1]
				if e.dated < e.began || e.dated > e.acked || e.acked-e.began > 450_000 {
					s.t.Fatalf("a commit was sent at %v, dated %v, and acknowledged at %v", e.began, e.dated, e.acked)
				}
			}
			s.Abort()
			s = start()
		}
		for at := events[0].acked/1e6*1e6 + 1e6; at < events[len(events)-1].acked; at += 1e6 {
			if s.isRefused(events, at, 0) {
				s.t.Fatalf("%v is refused; the doubts are %v", at, s.Manifest().Doubts)
			}
		}
	})
}

func TestNoServiceHidesAShortFreezeOfABusyNode(t *testing.T) {
	withEachHabit(t, func(start func() timed) {
		s := start()
		s.write("before")
		during := s.freeze(400 * time.Millisecond)
		for range 100 {
			s.write("thawed")
		}
		s.Abort()
		start().wantDoubt(during)
	})
}
