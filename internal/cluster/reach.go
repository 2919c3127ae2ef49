package cluster

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/objstore"
)

// A node that was cut off is given nothing until the store has answered it for this many failure timeouts.
const failureTimeoutsToRecover = 5

// A store may answer a node and yet take none of its writes, or serve none of its reads. Those are slower
// than listings and a test of them costs more, so these times, in failure timeouts, are longer than those for silence.
const (
	stallToProbe  = 3
	probeLimit    = 2
	stallToCutOff = 8
	// slowProbeLimit is for a store that takes longer than probeLimit. An idle node has no other request to end its stall.
	slowProbeLimit = 128
	// probeBytes needs several packets, since a path may lose only the large ones.
	probeBytes = 4 << 10
)

// lossesWhenThrottled is how many tests others must pass, while a throttled node fails, for the fault to be its own.
const lossesWhenThrottled = 6

// The keys of jobs.
type (
	probing        struct{}
	probingObjects time.Duration // its limit
	deletingProbe  string
)

// reachLoop tells the others when the store stops answering this node, or taking its writes, or serving its reads. A few
// requests may always be stuck, so it tries more of its own before it says so.
// While nothing is asked of the store it sends nothing.
func (c *Cluster) reachLoop() {
	failureTimeout := c.cfg.FailureTimeout
	var cutOff bool
	var lastSilent time.Time
	for last := time.Now(); clock.Sleep(c.running, failureTimeout/8) == nil; last = time.Now() {
		silence := c.env.Store.Silence()
		if silence > failureTimeout/4 {
			c.job(probing{}, failureTimeout/8, func(ctx context.Context) { c.storeAnswers(ctx) })
		}
		if silence < failureTimeout && c.stall() > stallToProbe*failureTimeout {
			c.probeObjects()
		}
		if paused := time.Since(last) > failureTimeout/2; paused {
			clock.Sleep(c.running, failureTimeout/2) // the silence was this process's own
			continue
		}
		if silence > failureTimeout*3/4 || c.stalled() {
			lastSilent = time.Now()
		}
		if now := time.Since(lastSilent) < failureTimeoutsToRecover*failureTimeout; now != cutOff {
			cutOff = now
			if cutOff {
				c.log.Warn("the store does not answer; other nodes that can reach it will take this one's databases",
					"silence", silence, "no_write_for", c.env.Store.WriteStall(), "no_read_for", c.env.Store.ReadStall())
			} else {
				c.log.Info("the store answers again")
				c.mu.Lock()
				clear(c.streaks)
				c.mu.Unlock()
			}
			c.Peers.SetCutOff(cutOff)
			c.Directory.Announce(func(n *placement.Node) { n.CutOff = cutOff })
		}
		c.judgeSelf(cutOff)
	}
}

// probeObjects tests the store in the background, which ends a stall or begins one.
func (c *Cluster) probeObjects() {
	for _, limit := range []time.Duration{probeLimit, slowProbeLimit} {
		c.job(probingObjects(limit), c.cfg.FailureTimeout/2, func(ctx context.Context) { c.storeWorks(ctx, c.env.Store.Create, limit) })
	}
}

func (c *Cluster) storeAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(objstore.WithPriority(ctx, objstore.PriorityLog), c.cfg.FailureTimeout/2)
	defer cancel()
	_, err := c.env.Store.List(ctx, layout.ManifestPrefix(base.SystemDatabase), "", 1)
	return err == nil
}

// stall returns for how long no write, or no read, has succeeded.
func (c *Cluster) stall() time.Duration {
	return max(c.env.Store.WriteStall(), c.env.Store.ReadStall())
}

func (c *Cluster) stalled() bool { return c.stall() > stallToCutOff*c.cfg.FailureTimeout }

// createFunc is objstore.Client's Create or TryCreate.
type createFunc func(ctx context.Context, name string, data []byte, check func([]byte) error) error

// storeWorks writes an object, and reads it back. Each step has some failure timeouts.
func (c *Cluster) storeWorks(ctx context.Context, create createFunc, timeouts time.Duration) bool {
	limit, name, data := timeouts*c.cfg.FailureTimeout, objstore.ProbeName(), make([]byte, probeBytes)
	ctx = objstore.WithPriority(ctx, objstore.PriorityLog)
	writing, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if create(writing, name, data, nil) != nil {
		return false
	}
	defer c.job(deletingProbe(name), 0, func(ctx context.Context) { c.deleteProbe(ctx, name) })
	reading, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_, err := c.env.Store.Peek(reading, name, objstore.Range{}, func(stored []byte) error {
		if !bytes.Equal(stored, data) {
			return errors.New("it does not hold what was written")
		}
		return nil
	})
	return err == nil
}

func (c *Cluster) deleteProbe(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, probeLimit*c.cfg.FailureTimeout)
	defer cancel()
	_ = c.env.Store.Delete(ctx, []string{name}) // the next node to start deletes what is left
}

// passesStoreTest is the test for a node that would be preferred to another. It gets one try at the write.
func (c *Cluster) passesStoreTest(ctx context.Context) bool {
	return c.storeAnswers(ctx) && c.storeWorks(ctx, c.env.Store.TryCreate, probeLimit)
}

// stillCutOff tests the store again. A late answer to any other request counts too.
func (c *Cluster) stillCutOff(ctx context.Context) bool {
	if !c.storeAnswers(ctx) && c.env.Store.Silence() >= c.cfg.FailureTimeout {
		return true
	}
	return c.stalled() && !c.storeWorks(ctx, c.env.Store.Create, probeLimit) && c.stalled()
}

// losingStreak counts the tests that other nodes have passed during one stall of this node's.
type losingStreak struct {
	began time.Time
	count int
}

// aloneCutOff is called when another node has just passed the test of the store. It reports whether the fault
// is this node's own. A store that throttles nearly everything lets a node through now and then by luck,
// so a node that is being throttled must lose several times running. Each contest, which is a key, is counted apart.
func (c *Cluster) aloneCutOff(ctx context.Context, contest any) bool {
	start := time.Now()
	if !c.stillCutOff(ctx) {
		return false
	}
	if !c.env.Store.ThrottledWithin(max(time.Since(start), c.cfg.FailureTimeout)) {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	streak := c.streaks[contest]
	if time.Since(streak.began) > max(c.stall(), c.env.Store.Silence()) {
		streak = losingStreak{began: time.Now()}
	}
	streak.count++
	c.streaks[contest] = streak
	return streak.count >= lossesWhenThrottled
}

// evict asks a node to abandon a database if it is still cut off from the store.
const evict rpc.Method[base.DatabaseID, bool] = "evict/1"

// rescue takes a database from a node that is cut off. The store must work for this
// node and, after that, still fail the owner. So in an outage of the whole store
// nothing moves, not even as it ends.
func (c *Cluster) rescue(ctx context.Context, id base.DatabaseID, owner rpc.ID) {
	evicted := false
	if c.passesStoreTest(ctx) {
		evicted, _ = evict.Call(ctx, c.Peers, owner, id)
	}
	if !evicted {
		clock.Sleep(ctx, c.cfg.FailureTimeout/2)
		return
	}
	c.log.Warn("taking a database over", "db", id, "from", owner, "state", rpc.CutOff)
	c.setHint(id, hint{node: c.self}, hintLife)
	c.Open(ctx, id)
}

// evict runs on the owner, and fails its waiting clients at once. Being cut off, it could not learn from the store that it was replaced.
func (c *Cluster) evict(ctx context.Context, successor rpc.ID, id base.DatabaseID) (bool, error) {
	if !c.aloneCutOff(ctx, id) {
		return false, nil
	}
	if h, given := c.hint(id); given && h.node != successor && h.node != c.self {
		if health, _ := c.Peers.Check(ctx, h.node); health < rpc.CutOff { // or else that rescuer needs rescuing
			return false, nil
		}
	}
	c.fitness.loseStore()
	c.setHint(id, hint{node: successor}, hintLife)
	c.Abort(id)
	return true, nil
}
