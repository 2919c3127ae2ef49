package sim

import (
	"fmt"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
)

// outcome is what a client was told.
type outcome string

const (
	acknowledged outcome = "acknowledged"
	refused      outcome = "refused"
	unknown      outcome = "unknown"
	// confirmed and unconfirmed are for operations that did not try to commit.
	confirmed   outcome = "confirmed"
	unconfirmed outcome = "unconfirmed"
)

// tick orders events that virtual time may put in the same instant.
type tick int

// op is one attempt at a transaction, as its client saw it.
type op struct {
	id           int
	node         string
	epoch        base.Epoch
	at, endedAt  time.Time
	began, ended tick
	// superseded says that a later epoch was already serving when it began.
	superseded bool
	// transaction says that it ran in package txn, which promises every commit whose time has come. db.Snapshot does not.
	transaction bool

	steps   []step
	outcome outcome
	commit  base.Commit // if the client was told
}

func (o *op) String() string {
	return fmt.Sprintf("%s op %d (on %s in epoch %d, at %s)", o.outcome, o.id, o.node, o.epoch, o.at.Format("4:05.000"))
}

// history is the record of one tenant's clients.
type history struct {
	mu     sync.Mutex
	now    tick
	newest base.Epoch // that has begun to serve
	ops    []*op      // in the order that they began; an op's id is its index
}

func (h *history) serving(epoch base.Epoch) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.newest = max(h.newest, epoch)
}

func (h *history) begin(node string, epoch base.Epoch) *op {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.now++
	o := &op{id: len(h.ops), node: node, epoch: epoch, at: time.Now(), began: h.now, superseded: epoch < h.newest}
	h.ops = append(h.ops, o)
	return o
}

func (h *history) end(o *op, result outcome) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.now++
	o.ended, o.endedAt, o.outcome = h.now, time.Now(), result
}
