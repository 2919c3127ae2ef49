package txn

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/lab/simlink"
)

func (w *world) startReplica() *Manager {
	standby, err := db.Follow(w.Context(), w.env(), w.db.ID(), db.Options{})
	w.must(err)
	there, here := simlink.New()
	var ends sync.WaitGroup
	ends.Go(func() { w.ServeStandby(context.Background(), there) })
	ends.Go(func() { standby.Listen(context.Background(), here) })
	w.Cleanup(func() {
		here.Close()
		ends.Wait()
		standby.Close()
	})
	for !standby.Replica().Stats().Ready {
		time.Sleep(ms)
	}
	return NewReplicaManager(standby.Replica())
}

func (w *world) readFrom(replica *Manager, key string) string {
	reader := replica.Begin(Options{})
	defer w.commit(reader)
	return w.get(reader, key, Access{})
}

func TestAReplicaShowsACommitFromItsDateOn(t *testing.T) {
	inSlowWorld(t, func(w *world) {
		replica := w.startReplica()
		date, done := w.commitAhead(w.Context(), Options{})
		for i, at := range []time.Time{date.Add(-10 * time.Microsecond), date} {
			time.Sleep(time.Until(at))
			if got, want := w.readFrom(replica, "a"), strconv.Itoa(i+1); got != want {
				t.Errorf("%v before the date a read gave %s, want %s", date.Sub(at), got, want)
			}
		}
		w.must(<-done)
	})
}

func TestReadsThatWaitOnAReplicaHaveCommitsDatedAhead(t *testing.T) {
	inSlowWorld(t, func(w *world) {
		replica := w.startReplica()
		var clients sync.WaitGroup
		defer clients.Wait()
		for i := range 600 {
			clients.Go(func() { w.set("k"+strconv.Itoa(i), "1") })
			clients.Go(func() {
				began := time.Now()
				w.readFrom(replica, "a")
				if i > 300 && time.Since(began) > 5*ms {
					t.Errorf("read %d still waited for %v", i, time.Since(began))
				}
			})
			time.Sleep(5 * ms)
		}
	})
}

func TestTheLeadCoversMoreSegmentsWhileAReplicaIsRead(t *testing.T) {
	inSlowWorld(t, func(w *world) {
		replica := w.startReplica()
		for i := range 100 {
			w.setLatency(time.Duration(i) * ms)
			w.set("a", "1")
		}
		w.db.DateAhead(time.Hour)
		usual := w.db.Stats().Lead
		w.readFrom(replica, "a")
		w.db.DateAhead(time.Hour)
		if lead := w.db.Stats().Lead; lead <= usual {
			t.Errorf("the lead went from %v to %v", usual, lead)
		}
	})
}

func TestAReplicaPassesReadsOnIfAnExclusionOverlapsThem(t *testing.T) {
	inSlowWorld(t, func(w *world) {
		var ended atomic.Uint64
		w.ExcludeReplicas(func() (bool, uint64) { return ended.Load() == 0, ended.Load() })
		replica := w.startReplica()
		wantPassed := func() {
			reader := replica.Begin(Options{})
			defer reader.Abort()
			if _, err := reader.Get(w.Context(), []byte("a"), Access{}); !errors.As(err, new(*base.Elsewhere)) {
				t.Errorf("got %v", err)
			}
		}
		wantPassed()
		go w.set("a", "half done")
		time.Sleep(storeTrip / 4)
		time.AfterFunc(storeTrip/4, func() { ended.Add(1) }) // while the owner waits for that commit
		wantPassed()
		w.readFrom(replica, "a")
	})
}
