package suspension

import (
	"context"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// A node keeps a connection to each of its witnesses. It sends a report whenever something
// has changed, and otherwise as a heartbeat, and the witness answers each one. Both add
// their ledger if that has changed since they last sent it on the connection.
const (
	service   = "suspects/1"
	heartbeat = 250 * time.Millisecond
	// silenceLimit is when a witness gives a node up. It is only for machines that vanish:
	// the connections of a process that ends are closed at once.
	silenceLimit = 2 * time.Second

	maxSuspects          = 32 // in a report
	maxSuspectsOfAccount = 4  // so that no account can crowd another out
)

type report struct {
	Seq      uint64
	Suspects []suspect `json:",omitempty"`
	Leaving  bool      `json:",omitempty"` // the node is hanging up on purpose
	Ledger   []record  `json:",omitempty"`
}

// witnessesOf returns the members that are 1, 2, 3, 4, 8, 16... places after self, in a ring. So
// a cluster of five is fully connected, and in any other news takes a logarithmic number of hops.
func witnessesOf(self rpc.ID, members []rpc.ID) (witnesses []rpc.ID) {
	ring := slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(members), self))))
	at := slices.Index(ring, self)
	for distance := 1; distance < len(ring); distance++ {
		if distance == 3 || distance&(distance-1) == 0 {
			witnesses = append(witnesses, ring[(at+distance)%len(ring)])
		}
	}
	return witnesses
}

func (m *Monitor) witnesses() []rpc.ID { return witnessesOf(m.cfg.Peers.Self(), m.cfg.Members()) }

// keepWitnesses follows the membership, starting from the witnesses that it is given.
func (m *Monitor) keepWitnesses(wanted []rpc.ID) {
	current := map[rpc.ID]context.CancelFunc{}
	for {
		for witness, dismiss := range current {
			if !slices.Contains(wanted, witness) {
				dismiss()
				delete(current, witness)
			}
		}
		for _, witness := range wanted {
			if current[witness] == nil {
				ctx, dismiss := context.WithCancel(m.running)
				current[witness] = dismiss
				m.workers.Go(func() { m.keepReporting(ctx, witness) })
			}
		}
		if clock.Sleep(m.running, heartbeat) != nil {
			return
		}
		wanted = m.witnesses()
	}
}

func (m *Monitor) keepReporting(ctx context.Context, witness rpc.ID) {
	for {
		conn, err := m.cfg.Peers.Dial(ctx, witness, service)
		if err == nil {
			m.reportOn(ctx, conn)
			conn.Close()
		}
		m.editAcks(func() { delete(m.acked, witness) })
		if clock.Sleep(ctx, heartbeat) != nil {
			return
		}
	}
}

// reportOn returns when the connection fails, or ctx has ended and the witness has been told so.
func (m *Monitor) reportOn(ctx context.Context, conn *rpc.Conn) {
	defer context.AfterFunc(ctx, func() { time.AfterFunc(spreadLimit, conn.Close) })()
	var sentEdition uint64
	for {
		r, changed := m.nextReport(&sentEdition)
		r.Leaving = ctx.Err() != nil
		var answer report
		if conn.SendJSON(r) != nil || conn.ReceiveJSON(&answer) != nil || r.Leaving {
			return
		}
		m.mergeLedger(answer.Ledger)
		m.editAcks(func() { m.acked[conn.Peer] = r.Seq })
		select {
		case <-changed:
		case <-time.After(heartbeat):
		case <-ctx.Done():
		}
	}
}

func (m *Monitor) nextReport(sentEdition *uint64) (_ report, changed <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := report{Seq: m.seq, Ledger: m.newsLocked(sentEdition)}
	shapes := map[string][]string{} // by account
	for _, s := range m.blamedLocked() {
		listed := shapes[s.Account]
		if len(r.Suspects) < maxSuspects && len(listed) < maxSuspectsOfAccount && !slices.Contains(listed, s.Shape) {
			shapes[s.Account] = append(listed, s.Shape)
			r.Suspects = append(r.Suspects, s)
		}
	}
	return r, m.changed.wait()
}

// nextAnswer leaves out this node's refutation of its own death. That goes only to a witness, with the
// current suspects. A node that froze for a while may yet die, and nobody else would record that.
func (m *Monitor) nextAnswer(sentEdition *uint64) report {
	m.mu.Lock()
	defer m.mu.Unlock()
	isOwn := func(r record) bool { return r.Node == m.cfg.Peers.Self() }
	return report{Ledger: slices.DeleteFunc(m.newsLocked(sentEdition), isOwn)}
}

// newsLocked returns the ledger, unless that edition of it has been sent.
func (m *Monitor) newsLocked(sentEdition *uint64) (records []record) {
	if *sentEdition == m.edition {
		return nil
	}
	*sentEdition = m.edition
	for _, r := range m.ledger {
		r.Ago = time.Since(r.at)
		records = append(records, r)
	}
	return records
}

func (m *Monitor) mergeLedger(records []record) {
	now := time.Now()
	m.editLedger(func(l ledger) (changed bool) {
		for _, r := range records {
			r.at = now.Add(-r.Ago)
			changed = l.merge(r, now) || changed
		}
		return changed
	})
}

// witness listens to one node, and records its last report if it goes without saying that it is leaving.
// It does not wait to be sure: the client's retry is on its way, and a node that lives will refute it.
func (m *Monitor) witness(_ context.Context, conn *rpc.Conn) {
	silence := time.AfterFunc(silenceLimit, conn.Close)
	defer silence.Stop()
	var last report
	var heard time.Time
	var sentEdition uint64
	for !last.Leaving {
		var r report
		if err := conn.ReceiveJSON(&r); err != nil {
			break
		}
		last, heard = r, time.Now()
		silence.Reset(silenceLimit)
		m.mergeLedger(r.Ledger)
		conn.SendJSON(m.nextAnswer(&sentEdition)) // if this fails, so will the next read
	}
	if !last.Leaving && !heard.IsZero() && m.running.Err() == nil {
		m.mergeLedger([]record{{Node: conn.Peer, Seq: last.Seq, Dead: true, Suspects: last.Suspects, Ago: time.Since(heard)}})
	}
}

func (m *Monitor) editAcks(edit func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	edit()
	m.heard.fire()
}

// awaitWitnesses returns when all that are connected have heard of every change so far, or after spreadLimit.
func (m *Monitor) awaitWitnesses() {
	timer := time.NewTimer(spreadLimit)
	defer timer.Stop()
	m.mu.Lock()
	for seq := m.seq; ; m.mu.Lock() {
		heard := 0
		for _, acked := range m.acked {
			if acked >= seq {
				heard++
			}
		}
		done, next := heard == len(m.acked), m.heard.wait()
		m.mu.Unlock()
		if done {
			return
		}
		select {
		case <-next:
		case <-timer.C:
			return
		}
	}
}
