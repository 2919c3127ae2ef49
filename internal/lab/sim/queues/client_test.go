package queues

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/tenant/quota"
	"github.com/varvedb/varve/internal/txn"
)

// slack is how much longer than its budget a request may be seen to wait. A commit also waits for its log.
const slack = 20 * ms

// These clients have parts of their own.
const (
	elder     = iota // its transactions are older than all others, as if they had come from another node
	bystander        // it uses only its own rows
)

// client never rests, and does with its transactions what a session would.
type client struct {
	*node
	id      int
	rng     *rand.Rand
	bearer  ticket.Bearer
	seat    *quota.Seat
	account *workmem.Account
	history txn.Client

	// These are of the open transaction.
	tx     *txn.Txn
	ticket ticket.Ticket
	access txn.Access
	keys   [][]byte
	calls  bool // all its statements are one request

	// These are of the running request, and are kept apart from the bearer's.
	budget, queued time.Duration
	wasOldest      bool
}

// shape is the one shape of all statements.
type shape struct{}

func (shape) Fingerprint() string { return "" }

func (n *node) newClient(seed uint64, id int) *client {
	c := &client{node: n, id: id, rng: rand.New(rand.NewPCG(seed, uint64(id+1))), seat: n.shares.NewSeat(), account: n.memory.NewAccount(func(bool) {})}
	c.history.Connections = c.seat.Neighbours
	c.seat.Move("flooded")
	c.seat.Bear(&c.bearer)
	c.account.Bear(&c.bearer)
	c.account.WorkFor(workmem.Tenant{Database: "flooded"})
	return c
}

func (c *client) run() {
	defer c.seat.Close()
	defer c.account.Close()
	for time.Now().Before(c.end) {
		time.Sleep(time.Duration(1 + c.rng.Int64N(int64(10*ms))))
		c.begin()
		c.judge(c.transact())
		c.tx.Abort()
		c.mu.Lock()
		delete(c.births, c)
		c.mu.Unlock()
	}
}

func (c *client) begin() {
	var age time.Duration
	c.budget = []time.Duration{100 * ms, time.Second, 15 * time.Second, 15 * time.Second}[c.rng.IntN(4)]
	if c.id == elder {
		age = time.Hour
	}
	c.ticket, c.calls, c.keys = ticket.Aged(age), c.rng.IntN(5) == 0, nil
	c.access = txn.Access{Mode: txn.Update, Explicit: c.id == elder || c.rng.IntN(2) == 0}
	own := c.id == bystander || c.rng.Float64() < c.elsewhere
	for i := range c.locks {
		key := fmt.Append(nil, "row ", c.rng.IntN(c.rows))
		if own {
			key = fmt.Append(nil, "own ", c.id, " ", i)
		}
		c.keys = append(c.keys, key)
	}
	c.mu.Lock()
	c.births[c] = time.Now().Add(-age)
	c.mu.Unlock()
	c.beginRequest()
	c.open(0)
}

func (c *client) open(restarts int) {
	c.history.Patient = c.calls
	c.tx = c.manager.Begin(txn.Options{Bearer: &c.bearer, LockTimeout: c.budget, Client: &c.history, Restarts: restarts})
}

func (c *client) beginRequest() {
	c.bearer.Begin(c.ticket, c.budget)
	c.queued, c.wasOldest = 0, c.isOldest()
}

func (c *client) isOldest() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for other, born := range c.births {
		if other != c && !born.After(c.births[c]) {
			return false
		}
	}
	return true
}

// queue runs a call that takes no time but for its waits in queues.
func (c *client) queue(where string, call func() error) error {
	began := time.Now()
	err := call()
	c.queued += time.Since(began)
	if c.queued > c.budget+slack {
		c.fail("past its deadline: a request has queued for %v of %v, last for %s", c.queued, c.budget, where)
	}
	if c.id == bystander && where == "a row" && time.Since(began) > 0 {
		c.fail("waited for others' rows: for %v", time.Since(began))
	}
	return err
}

// transact runs the transaction's statements, and runs them again after whatever a session would hide from its client.
func (c *client) transact() error {
	for next, sent, tries := 0, 0, 0; ; {
		if next > sent && !c.calls {
			time.Sleep(time.Duration(c.rng.Int64N(int64(c.hold))))
			c.beginRequest()
		}
		sent = max(sent, next)
		err := c.step(next, next == 0 && tries == 0)
		deadlocked := errors.Is(err, txn.ErrDeadlock)
		switch {
		case err == nil && next == len(c.keys):
			return nil
		case err == nil && c.calls && c.rng.IntN(20) == 0: // its database has moved
			c.count("moved")
			c.tx.Abort()
			c.bearer.Begin(ticket.Aged(c.ticket.Age()), c.bearer.Left())
			c.open(0)
		case err == nil:
			next++
			continue
		case !txn.Restartable(err), deadlocked && !c.calls && (c.access.Explicit || tries == 0), deadlocked && c.wasOldest && c.access.Explicit:
			return err
		case c.calls:
			c.count("started over")
			c.tx.Restart()
			c.tx.Abort()
			c.open(tries + 1)
		default:
			c.tx.Restart()
		}
		next, tries = 0, tries+1
	}
}

// step runs one statement, or else the commit.
func (c *client) step(i int, standing quota.Standing) error {
	if i == len(c.keys) {
		return c.queue("a commit", func() error {
			_, err := c.tx.Commit(c.ctx)
			return err
		})
	}
	if err := c.queue("a turn", func() error { return c.seat.Begin(c.ctx, shape{}, standing) }); err != nil {
		return err
	}
	defer c.seat.End()
	c.work(c.compute)
	c.seat.StallBegan()
	defer c.seat.StallEnded()
	if err := c.useMemory(); err != nil {
		return err
	}
	err := c.queue("a row", func() error {
		if _, err := c.tx.Get(c.ctx, c.keys[i], c.access); err != nil {
			return err
		}
		return c.tx.Put(c.ctx, c.keys[i], kv.NewValue(fmt.Append(nil, c.rng.Uint32())))
	})
	if err == nil && c.calls {
		time.Sleep(time.Duration(c.rng.Int64N(int64(c.hold))))
	}
	return err
}

func (c *client) useMemory() error {
	defer c.account.FinishStatement()
	err := c.queue("memory", func() error { return c.account.Hold(c.ctx, c.memoryBytes) })
	if err == nil && c.memoryBytes > 0 {
		time.Sleep(20 * ms)
	}
	return err
}

var outcomes = []struct {
	err          error
	event        string
	sparesOldest bool
}{
	{txn.ErrDeadlock, "deadlock", true},
	{txn.ErrShed, "shed", true},
	{quota.ErrOverloaded, "overloaded", true},
	{txn.ErrLockTimeout, "no time left for a lock", false},
	{ticket.ErrExpired, "no time left for a turn", false},
	{workmem.ErrExhausted, "no time left for memory", false},
}

// judge hears how a transaction has ended.
func (c *client) judge(err error) {
	if err == nil {
		c.count("committed")
		if c.wasOldest {
			c.count("committed by the oldest")
		}
		return
	}
	for _, o := range outcomes {
		if !errors.Is(err, o.err) {
			continue
		}
		c.count(o.event)
		if o.sparesOldest && c.wasOldest && c.isOldest() {
			c.fail("the oldest was a victim: %s", o.event)
		} else if !o.sparesOldest && c.queued < c.budget-slack {
			c.fail("before its deadline: %s, after %v of %v", o.event, c.queued, c.budget)
		}
		return
	}
	c.fail("unexpected error: %v", err)
}
