// Package suspension refuses, for a while, the statements or the account that keep ending nodes.
//
// A client whose statement has ended a node will try the same statement on the next. But a kill from outside
// proves nothing about what was running, so a death counts against a statement only on one of two kinds of evidence.
// A node that is running out of memory tells a few others, its witnesses, which statements are suspect
// (tracker.go, blame.go), and a witness that loses the node records its last report. A node that crashes writes a report
// that names the statement (crash.go), which a child process passes to the witnesses (reporter.go). Deaths spread by gossip (gossip.go).
// Every node then applies the same rules (verdict.go) to the same ledger of deaths (ledger.go).
//
// Nothing here is needed for safety, and the ledger lasts only while any node or its disk does (saved.go). The invariants are that a node
// which is alive refutes its own death, so a pause or a partition leaves no mark, and that no statement waits for a witness.
package suspension

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/cluster/rpc"
)

const (
	// tick is how often running statements are sampled, and so the unit of their work.
	tick = 50 * time.Millisecond
	// spreadLimit is how long a start or a release waits to exchange ledgers with every witness.
	spreadLimit = time.Second
	// diskLimit is how long a start or a stop waits for the disk.
	diskLimit = 3 * time.Second
)

// Hold is a suspension of one shape of an account's statements, or of them all. It is also the error that they get.
type Hold struct {
	Account      string // USER@HOST
	WholeAccount bool
	Nodes        []string  // the addresses of those that died, in order
	Statement    string    // the shape of what the account was running on the last of them
	Since        time.Time // when that died
	Until        time.Time
}

func (h *Hold) Error() string {
	until, nodes := h.Until.UTC().Format(time.RFC3339), strings.Join(h.Nodes, ", ")
	if h.WholeAccount {
		return fmt.Sprintf("account %s is suspended until %s: nodes %s died one after another while running its statements, the last of which was: %s",
			h.Account, until, nodes, h.Statement)
	}
	return fmt.Sprintf("a statement of account %s is suspended until %s: the nodes that died while running it are %s: %s",
		h.Account, until, nodes, h.Statement)
}

// scope returns the shape that is refused, or "" if all are.
func (h *Hold) scope() string {
	if h.WholeAccount {
		return ""
	}
	return h.Statement
}

// Config is what a Monitor needs.
type Config struct {
	Peers *rpc.Network
	// Members returns the nodes that take part, in any order, with or without this one.
	Members func() []rpc.ID
	// ShortOfMemory reports whether the process is over its memory limit, or on its way to overflow a stack.
	ShortOfMemory func() bool
	// MemoryInUse returns the bytes that the process has. It may be nil.
	MemoryInUse func() int64
	// Reporter, if it is set, is the command line of a program that calls Report. Only one Monitor in a process may have one.
	//
	// Gain: a crash counts against its statement before the client can retry on another node. The gain was not measured.
	// The zero value is off because it needs a program to run, as a second process of 12 MiB.
	// Turn it on in every node of a cluster, as varve serve does.
	// Journal: journal/bugs/a-crash-counted-only-after-a-restart.md.
	Reporter []string
	// Dir, unless it is empty, is where deaths are kept for the next process on this machine.
	Dir string
	// Secret and AlsoSecret are the cluster's, with which the reporter reaches the witnesses.
	Secret, AlsoSecret string
	// CrashOn is for fault tests. If it is set, a statement that has it in its shape crashes the process, unless this is a release.
	CrashOn string
	Logger  *slog.Logger
}

// Monitor is one node's part. A nil Monitor is that of a node in no cluster, and holds nobody off.
type Monitor struct {
	cfg       Config
	trackers  sync.Map // the set of *Tracker that have lately had a statement
	usual     usualWork
	labels    labelCache
	verdict   atomic.Pointer[verdict] // stored under mu
	usedBytes atomic.Int64            // by the process, at the last tick

	running context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	// mu is taken after a Tracker's.
	mu         sync.Mutex
	suspects   map[*Tracker]sighting
	shortSince time.Time // when the process passed its memory limit; zero while it is within it
	peakBytes  int64
	peaked     time.Time
	ledger     ledger
	edition    uint64            // counts changes to the ledger
	seq        uint64            // counts changes to the ledger or to the suspects
	acked      map[rpc.ID]uint64 // the seq that each connected witness has heard
	changed    signal            // of seq
	heard      signal            // of acked
}

// Start returns once this node has its witnesses' ledgers, or has waited for a second.
func Start(cfg Config) *Monitor {
	m := &Monitor{cfg: cfg, suspects: map[*Tracker]sighting{}, ledger: ledger{}, edition: 1, seq: 1, acked: map[rpc.ID]uint64{}}
	m.running, m.stop = context.WithCancel(context.Background())
	m.verdict.Store(&verdict{})
	m.keepSaved()
	m.keepReporter()
	cfg.Peers.Handle(service, m.witness)
	witnesses := m.witnesses()
	for _, witness := range witnesses {
		m.acked[witness] = 0
	}
	m.workers.Go(func() { m.keepWitnesses(witnesses) })
	m.workers.Go(m.sampleLoop)
	m.awaitWitnesses()
	return m
}

// Close tells the witnesses that this node is not dying. Call it when no statement is running.
func (m *Monitor) Close() {
	m.stop()
	m.workers.Wait()
}

// Holds returns the suspensions in force, in order of account.
func (m *Monitor) Holds() []*Hold {
	if m == nil {
		return nil
	}
	return m.verdict.Load().holds()
}

// Release forgets the deaths so far that count against an account, given as USER@HOST
// or as USER. It returns the accounts that had any.
func (m *Monitor) Release(name string) (released []string) {
	if m == nil {
		return nil
	}
	m.editLedger(func(l ledger) bool {
		released = l.release(name)
		return len(released) > 0
	})
	m.awaitWitnesses()
	return released
}

// editLedger applies an edit, which reports whether it changed anything, and judges the ledger anew.
func (m *Monitor) editLedger(edit func(ledger) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !edit(m.ledger) {
		return
	}
	m.edition++
	m.advanceLocked()
	if self := m.cfg.Peers.Self(); m.ledger[self].Dead {
		m.ledger[self] = record{Node: self, Seq: m.seq, at: time.Now()}
		m.advanceLocked() // so that every later report outranks the refutation
	}
	m.verdict.Store(m.ledger.judge(time.Now(), m.isLastNodeLocked()))
}

func (m *Monitor) isLastNodeLocked() bool { return len(m.acked) == 0 }

func (m *Monitor) advanceLocked() {
	m.seq++
	m.changed.fire()
}

func (m *Monitor) sampleLoop() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	logged, started := &verdict{}, time.Now()
	for {
		select {
		case <-m.running.Done():
			return
		case <-ticker.C:
		}
		m.editLedger(func(l ledger) bool {
			v := m.verdict.Load()
			return m.isLastNodeLocked() && l.noteLastNode(started) || l.expire(time.Now()) || v.lapsed(time.Now()) || v.lastNode != m.isLastNodeLocked()
		})
		current := m.verdict.Load()
		for t := range m.trackers.Range {
			t.(*Tracker).sample(current)
		}
		m.sampleMemory()
		m.logChanges(logged, current)
		logged = current
	}
}

func (m *Monitor) logChanges(before, after *verdict) {
	if before == after {
		return
	}
	log := m.cfg.Logger
	for s := range after.strikes {
		if !before.strikes[s] {
			log.Warn("a node crashed in a statement, or ran out of memory while that ran", "lost", s.node.Address(), "account", s.account, "statement", s.shape)
		}
	}
	for _, hold := range after.holds() {
		if before.has(hold) {
			continue
		}
		message := "suspended a statement, which has crashed a node or keeps coinciding with the deaths of nodes"
		if hold.WholeAccount {
			message = "suspended an account, whose statements keep coinciding with the deaths of nodes"
		}
		log.Error(message, "account", hold.Account, "lost", hold.Nodes, "statement", hold.Statement, "until", hold.Until,
			"next", "find the cause in those nodes' logs; varve suspensions --release ends this early")
	}
	for _, hold := range before.holds() {
		if !after.has(hold) {
			log.Info("a suspension has ended", "account", hold.Account, "statement", hold.Statement)
		}
	}
}

// signal wakes all who wait for something to change. Monitor.mu guards it.
type signal struct{ next chan struct{} }

func (s *signal) wait() <-chan struct{} {
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.next
}

func (s *signal) fire() {
	if s.next != nil {
		close(s.next)
		s.next = nil
	}
}
