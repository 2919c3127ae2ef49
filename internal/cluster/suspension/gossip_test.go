package suspension

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

type members struct {
	mu  sync.Mutex
	ids []rpc.ID
}

func (all *members) list() []rpc.ID {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.Clone(all.ids)
}

func (all *members) join(t *testing.T) *Monitor {
	peers := rpctest.Listen(t)
	all.mu.Lock()
	all.ids = append(all.ids, peers.Self())
	all.mu.Unlock()
	m := Start(Config{Peers: peers, Members: all.list, ShortOfMemory: func() bool { return false }, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(m.Close)
	return m
}

// hangUp has a witness lose a node whose last report named one suspect.
func hangUp(t *testing.T, from *rpc.Network, witness *Monitor, leaving bool) {
	conn, err := from.Dial(t.Context(), witness.cfg.Peers.Self(), service)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.SendJSON(report{Seq: 1, Suspects: []suspect{{Account: "u@%", Shape: "select ?", ShortOfMemory: true}}, Leaving: leaving})
	conn.ReceiveJSON(&report{})
}

func (m *Monitor) recordOf(node rpc.ID) (record, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r, ok := m.ledger[node]
	return r, ok
}

func TestHoldsAndReleasesReachEveryNode(t *testing.T) {
	var all members
	var nodes []*Monitor
	for range 12 {
		nodes = append(nodes, all.join(t))
	}
	everyNodeHolds := func(n int) func() bool {
		return func() bool {
			return !slices.ContainsFunc(nodes, func(m *Monitor) bool { return len(m.Holds()) != n })
		}
	}
	var interrupted atomic.Bool
	running := nodes[5].NewTracker("u@%", func(*Hold) { interrupted.Store(true) })
	running.Begin("select ?")
	running.StallBegan()

	hangUp(t, rpctest.Listen(t), nodes[0], false)
	time.Sleep(500 * time.Millisecond) // far more than the two deaths' times can shift in transit
	hangUp(t, rpctest.Listen(t), nodes[7], false)
	eventually(t, "every node holds the account off", everyNodeHolds(1))
	eventually(t, "its running statement is interrupted", interrupted.Load)
	nodes = append(nodes, all.join(t))
	eventually(t, "a new node does too", everyNodeHolds(1))
	if nodes[3].NewTracker("u@%", nil).Begin("select ?") == nil {
		t.Error("a statement began")
	}
	if nodes[3].NewTracker("u@%", nil).Begin("select now()") != nil {
		t.Error("a statement of another shape was refused")
	}
	if nodes[3].NewTracker("v@%", nil).Begin("select ?") != nil {
		t.Error("another account's statement of that shape was refused")
	}
	nodes[9].Release("u")
	eventually(t, "every node has released it", everyNodeHolds(0))
}

func TestOnlyARealDeathLeavesAMark(t *testing.T) {
	var all members
	witness, alive, stopping := all.join(t), all.join(t), rpctest.Listen(t)
	hangUp(t, stopping, witness, true)
	hangUp(t, alive.cfg.Peers, witness, false)
	eventually(t, "the node has refuted its death", func() bool {
		r, known := witness.recordOf(alive.cfg.Peers.Self())
		return known && !r.Dead
	})
	if _, known := witness.recordOf(stopping.Self()); known {
		t.Error("a node that said that it was leaving is on record")
	}
}

func TestAWitnessRecordsSilenceAndAHangUpAlike(t *testing.T) {
	var all members
	witness, silent, killed := all.join(t), rpctest.Listen(t), rpctest.Listen(t)
	conn, err := silent.Dial(t.Context(), witness.cfg.Peers.Self(), service)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.SendJSON(report{Seq: 1})
	hangUp(t, killed, witness, false)
	for _, node := range []rpc.ID{silent.Self(), killed.Self()} {
		eventually(t, "the death is on record", func() bool {
			r, known := witness.recordOf(node)
			return known && r.Dead
		})
	}
}

func TestEveryNodeIsWitnessed(t *testing.T) {
	for size, want := range map[int]int{1: 0, 2: 1, 3: 2, 5: 4, 1000: 11} {
		var ring []rpc.ID
		for i := range size {
			ring = append(ring, rpc.ID(fmt.Sprint(i)))
		}
		if got := witnessesOf(ring[0], ring); len(got) != want || slices.Contains(got, ring[0]) {
			t.Errorf("of %d nodes: %v", size, got)
		}
	}
}

func TestTwoDoubtfulKillsSuspendAStatementOnlyOnTheLastNode(t *testing.T) {
	var all members
	other, m := all.join(t), all.join(t)
	for _, ago := range []time.Duration{4 * time.Second, 0} {
		r := swelled(death(ago.String(), 0, "u x"))
		r.Ago = ago - time.Hour // so that no suspension lapses during the test
		m.mergeLedger([]record{r})
	}
	if holds := m.Holds(); holds != nil {
		t.Errorf("with a node to spare: %v", holds)
	}
	other.cfg.Peers.Close()
	eventually(t, "the last node refuses the statement", func() bool { return len(m.Holds()) == 1 })
	back := all.join(t)
	for _, node := range []*Monitor{m, back} {
		eventually(t, "the suspension outlasts a node's return", func() bool {
			v := node.verdict.Load()
			return !v.lastNode && len(v.holds()) == 1
		})
	}
}
