package wal_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/bench/load"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// traffic is either clients that each commit again 1-3 ms after an answer, or commits that arrive at random.
type traffic struct {
	clients   int
	perSecond float64
	bytes     int
}

// cost is what some traffic came to, on virtual time.
type cost struct {
	p50, p99      time.Duration
	commits, puts float64 // a second
}

func (c cost) String() string {
	return fmt.Sprintf("%3d / %3d ms, %5.1f PUT/s", c.p50.Milliseconds(), c.p99.Milliseconds(), c.puts)
}

// drive spreads traffic over some writers.
func (w *world) drive(t traffic, d time.Duration, writers ...*writer) cost {
	var waits load.Waits
	var clients sync.WaitGroup
	commit := func(random *rand.Rand) {
		payload, to, start := make([]byte, t.bytes), writers[random.IntN(len(writers))], time.Now()
		for i := range payload {
			payload[i] = byte(random.Uint32())
		}
		entry, err := to.Admit(w.Context(), payload)
		w.must(err)
		c, err := to.Append(entry)
		w.must(err)
		w.must(to.WaitDurable(w.Context(), c.Seq))
		waits.Record(time.Since(start))
	}
	count := func() (commits, puts float64) {
		for _, each := range writers {
			commits += float64(each.Durable())
		}
		return commits / d.Seconds(), float64(w.store.Stats().Usage.Puts) / d.Seconds()
	}
	commitsBefore, putsBefore := count()
	end, arrivals := time.Now().Add(d), rand.New(rand.NewPCG(1, 2))
	for range t.clients {
		random := rand.New(rand.NewPCG(arrivals.Uint64(), 0))
		clients.Go(func() {
			for time.Now().Before(end) {
				time.Sleep(time.Millisecond + time.Duration(random.Int64N(int64(2*time.Millisecond))))
				commit(random)
			}
		})
	}
	for t.perSecond > 0 && time.Now().Before(end) {
		time.Sleep(time.Duration(arrivals.ExpFloat64() / t.perSecond * float64(time.Second)))
		random := rand.New(rand.NewPCG(arrivals.Uint64(), 0))
		clients.Go(func() { commit(random) })
	}
	clients.Wait()
	commits, puts := count()
	all := waits.Take()
	return cost{all.P50, all.P99, commits - commitsBefore, puts - putsBefore}
}

func typicalBut(change func(*simstore.Faults)) simstore.Faults {
	faults := simstore.Typical()
	change(&faults)
	return faults
}

var (
	oneClient    = traffic{clients: 1, bytes: 300}
	eightClients = traffic{clients: 8, bytes: 300}
	fiftyASecond = traffic{perSecond: 50, bytes: 300}
)

// inEachLog runs a test with one database in its own log, and with twenty in a shared one.
func inEachLog(t *testing.T, test func(w *world, writers []*writer)) {
	t.Run("own", func(t *testing.T) { inWorld(t, func(w *world) { test(w, []*writer{w.newWriter(1)}) }) })
	t.Run("shared", func(t *testing.T) {
		inWorld(t, func(w *world) {
			shared, members := w.newShared(), make([]*writer, 20)
			for i := range members {
				members[i] = w.newMember(shared, byte(i+1))
			}
			test(w, members)
		})
	})
}

func TestAFewClientsWaitForTheQuickestOfSeveralRequests(t *testing.T) {
	inEachLog(t, func(w *world, writers []*writer) {
		for _, load := range []traffic{oneClient, eightClients} {
			got := w.drive(load, time.Minute, writers...)
			w.Logf("%+v: %v", load, got)
			if got.p50 > 100*time.Millisecond {
				w.Error("that is not much less than the 125 ms of one request")
			}
		}
		time.Sleep(time.Second)
		before := w.store.Stats().Usage.Puts
		time.Sleep(time.Hour)
		if sent := w.store.Stats().Usage.Puts - before; sent > 0 {
			w.Errorf("an idle log sent %d requests", sent)
		}
	})
}

func TestRacingEndsWithTheSavingsAndEightClientsThenShareEachSegment(t *testing.T) {
	inEachLog(t, func(w *world, writers []*writer) {
		pace := wal.DefaultPace
		if got := w.drive(fiftyASecond, time.Minute, writers...); got.puts > pace.Max {
			w.Errorf("with savings: %v", got)
		}
		w.drive(fiftyASecond, 10*time.Minute, writers...)
		if got := w.drive(fiftyASecond, time.Minute, writers...); got.puts > 1.15*(pace.Base+got.commits/pace.CommitsPerSegment) {
			w.Errorf("without savings: %v", got)
		}
		if got := w.drive(eightClients, 2*time.Minute, writers...); got.p50 > 150*time.Millisecond {
			w.Errorf("eight clients without savings: %v", got)
		}
	})
}

func TestALogHardlyRacesWhereThatWouldNotPay(t *testing.T) {
	narrow := typicalBut(func(f *simstore.Faults) { f.TotalBandwidth = 125e3 })
	for name, c := range map[string]struct {
		faults        simstore.Faults
		load          traffic
		putsPerCommit float64
	}{
		"a quick store":                {simstore.Quick(), oneClient, 1.05},
		"latencies that move together": {simstore.Correlated(), oneClient, 2.5},
		"throttling":                   {typicalBut(func(f *simstore.Faults) { f.Throttled = 0.1 }), oneClient, 1.6},
		"large commits":                {simstore.Typical(), traffic{clients: 1, bytes: 20_000}, 1.3},
		"a narrow link":                {narrow, fiftyASecond, 0.65},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.store.SetFaults(c.faults)
				got := w.drive(c.load, time.Minute, w.newWriter(1))
				w.Log(got)
				if got.puts > c.putsPerCommit*got.commits {
					w.Errorf("that is too many for %.1f commits a second", got.commits)
				}
			})
		})
	}
}
