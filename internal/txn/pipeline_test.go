package txn

import (
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/txn/contention"
)

// TestRandomPipelinesAreStrictlySerializable puts chains before the oracle. Every attempt whose COMMIT
// or ROLLBACK succeeded must fit, and so must every other that never read a leader's write.
func TestRandomPipelinesAreStrictlySerializable(t *testing.T) {
	seeds := uint64(48)
	if testing.Short() {
		seeds = 12
	}
	var followed, ousted uint64
	for seed := range max(seeds, *pipelineSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				fuzz(w, seed, true)
				followed, ousted = followed+w.Stats().Locks.Follows, ousted+w.Stats().Locks.Oustings
			})
		})
	}
	t.Logf("%d followed, %d ousted", followed, ousted)
	if followed == 0 || ousted == 0 {
		t.Error("chains were not tested")
	}
}

var pipelineSeeds = flag.Uint64("pipeline-seeds", 0, "run the oracle on pipelined transactions with this many seeds")

// tryPipelined is try for a client that mostly reads and amends three hot keys, in any order.
func (f *fuzzer) tryPipelined(think bool) (base.Commit, error) {
	for step := range 1 + f.IntN(6) {
		if think {
			time.Sleep(time.Duration(f.IntN(2000)) * time.Microsecond)
		}
		act := f.act
		if step == 0 || f.IntN(3) == 0 {
			act = f.sell
		}
		err := act()
		if err == nil {
			err = f.txn.EndStatement(f.ctx)
		}
		if Restartable(err) && f.IntN(4) > 0 || err != nil && !Restartable(err) && !errors.Is(err, ErrLocked) {
			return base.Commit{}, err
		}
	}
	contention.ForgetSetbacks(&f.txn.m.contention, []byte(f.hotKey())) // or nothing would be handed on for long
	switch n := f.IntN(100); {
	case n < 10:
		return base.Commit{}, f.txn.Rollback(f.ctx)
	case n < 13:
		time.Sleep(time.Second)
	}
	return f.txn.Commit(f.ctx)
}

func (f *fuzzer) hotKey() string { return fmt.Sprintf("k%02d", f.IntN(1+f.IntN(3))) }

// sell writes few different values, so that two leaders often write the same bytes.
func (f *fuzzer) sell() error {
	key, data := f.hotKey(), fmt.Sprint(f.IntN(5))
	f.preparePrediction(key, data)
	if err := f.getKey(key, []Access{explicit, explicit, forUpdate, {}, {Mode: Update, Wait: NoWait}}[f.IntN(5)]); err != nil || f.IntN(6) == 0 {
		return err
	}
	if f.txn.opts.Extrapolate != nil { // a prediction is made between the statements
		if err := f.txn.EndStatement(f.ctx); err != nil {
			return err
		}
	}
	err := f.txn.Amend(f.ctx, []byte(key), value(data))
	if err == nil {
		f.attempt.did(func(s *solo) bool {
			s.data[key] = data
			return true
		}, "amend %s %s", key, data)
	}
	return err
}

// Each case collapses without pipelining, or without one of its tactics.
func TestPipelinesDoNotCollapse(t *testing.T) {
	for _, c := range []struct {
		workload
		minPerSecond, maxRetried float64
	}{
		{workload{name: "a row passes when it is written", perSecond: 1200, roundTrip: ms, oneRow: true, locksFirst: true, mixed: true}, 1050, 0.005},
		{workload{name: "a stalled leader is evicted", perSecond: 400, roundTrip: ms, oneRow: true, locksFirst: true, misses: 0.05}, 340, 0.3},
		{workload{name: "a follower yields to its leader", perSecond: 2000, roundTrip: ms, locksFirst: true, hotAccount: true, eitherWay: true}, 1800, 0.01},
		{workload{name: "a row that is written twice stays", perSecond: 800, roundTrip: loopback, oneRow: true, locksFirst: true, rewrites: 1}, 700, 0.05},
	} {
		t.Run(c.name, func(t *testing.T) {
			c.pipelined = true
			inWorld(t, func(w *world) {
				if got := c.run(w, 1, time.Second); got.appendedPerSecond < c.minPerSecond || got.retried > c.maxRetried || got.p99 > 400*ms {
					w.Error(got)
				}
			})
		})
	}
}

// pipelineSurvey is of clients that see the counter which they update. Each is run with pipelining and without.
var pipelineSurvey = []workload{
	{name: "lock, LAN", perSecond: 5000, roundTrip: lan, locksFirst: true},
	{name: "lock, 1 ms", perSecond: 5000, roundTrip: ms, locksFirst: true},
	{name: "lock, 2 ms", perSecond: 5000, roundTrip: 2 * ms, locksFirst: true},
	{name: "rollbacks and pauses", perSecond: 5000, roundTrip: ms, locksFirst: true, rollbacks: 0.005, dawdles: 0.002},
	{name: "and a hot account", perSecond: 5000, roundTrip: ms, locksFirst: true, rollbacks: 0.005, dawdles: 0.002, hotAccount: true},
	{name: "1% images", perSecond: 5000, roundTrip: ms, locksFirst: true, uploads: 0.01},
	{name: "5% misses", perSecond: 5000, roundTrip: ms, locksFirst: true, misses: 0.05},
	{name: "5% roll back", perSecond: 5000, roundTrip: ms, locksFirst: true, rollbacks: 0.05},
	{name: "all write twice, LAN", perSecond: 3000, roundTrip: lan, locksFirst: true, rewrites: 1},
	{name: "two rows, either order", perSecond: 2000, roundTrip: ms, locksFirst: true, hotAccount: true, eitherWay: true},
	{name: "plain read, 1 ms", perSecond: 5000, roundTrip: ms, readFirst: true},
	{name: "half browse, LAN", perSecond: 5000, roundTrip: lan, readFirst: true, browsers: 0.5},
	{name: "lock, or browse, 1 ms", perSecond: 10000, roundTrip: ms, locksFirst: true, browsers: 0.5},
	{name: "price only, 1 ms", perSecond: 5000, roundTrip: ms, readPrice: true},
	{name: "read after, 1 ms", perSecond: 5000, roundTrip: ms, readAfter: true},
	{name: "one row, mixed", perSecond: 3000, roundTrip: loopback, oneRow: true, locksFirst: true, mixed: true},
	{name: "one row, mixed, 1 ms", perSecond: 1200, roundTrip: ms, oneRow: true, locksFirst: true, mixed: true},
	{name: "one row, blind, LAN", perSecond: 3000, roundTrip: lan, oneRow: true},
	{name: "one row, price, LAN", perSecond: 3000, roundTrip: lan, oneRow: true, readPrice: true},
}

func TestSurveyPipelining(t *testing.T) {
	if *surveySeed == 0 {
		t.Skip("needs -survey SEED")
	}
	for _, wl := range pipelineSurvey {
		for _, wl.pipelined = range []bool{false, true} {
			name, wl := fmt.Sprintf("%-24s pipelined=%-5v", wl.name, wl.pipelined), wl
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				inWorld(t, func(w *world) { fmt.Println(name, wl.run(w, *surveySeed, 5*time.Second)) })
			})
		}
	}
}
