// Package workload is the clients of a run. They use a stock MySQL driver, judge
// nothing, never retry, and record everything.
package workload

import (
	"context"
	"database/sql"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/lab/bench/load"
	"github.com/varvedb/varve/internal/lab/verify/record"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

// Node is a server that clients can reach.
type Node struct {
	Address string
	Dial    func(ctx context.Context, network, address string) (net.Conn, error) // may be nil
}

// Config is what the clients need.
type Config struct {
	Nodes       []Node
	Password    string // root's
	Database    string // which must not exist
	Rate        float64
	Crowded     bool          // keep to a few thousand keys, whatever the rate
	Pipelined   bool          // see pipeline.go
	Replicas    int           // of the database; most sessions then read from them
	BusyReads   bool          // many reads meet commits, and no row is bound by the store, so the owner dates commits ahead
	HotRows     hotrows.Level // of the database; not with Pipelined or Provisional
	Provisional bool          // most sessions ask for provisional reads; otherwise every read is held to be durable
	Duration    time.Duration // roughly
	Seed        uint64
	Patience    time.Duration
	Record      *record.Writer

	pastReads *pastReads // made by New, and shared by the workloads that start from a copy of its Config
}

// Workload is a set of clients, and the little that they tell each other.
type Workload struct {
	Config
	// Restoring and Indexing say that a node is doing such work for a client now.
	Restoring, Indexing atomic.Bool

	pools    [][2]*sql.DB // by node: for text, and for prepared statements
	accounts *load.Zipf
	lastID   atomic.Int64

	actors, spareKeys atomic.Int64 // how many have been handed out

	mu      sync.Mutex
	served  []time.Duration // by node: the latest start of a commit that it acknowledged
	newest  record.Key      // written by the commit that was last acknowledged
	serving int             // the node that acknowledged it
	moments []moment        // some commits, oldest first

	kept    *replica // an early restore, to be read again at the end
	discard []string // copies yet to be dropped
}

// New returns clients that have not yet connected.
func New(cfg Config) (*Workload, error) {
	if cfg.pastReads == nil {
		cfg.pastReads = new(pastReads)
	}
	w := &Workload{Config: cfg, accounts: load.NewZipf(bookSize, 0.7), served: make([]time.Duration, len(cfg.Nodes))}
	for _, node := range cfg.Nodes {
		text, err := OpenPool(node, "root", cfg.Password, true, replyLimit)
		if err != nil {
			return nil, err
		}
		prepared, err := OpenPool(node, "root", cfg.Password, false, replyLimit)
		if err != nil {
			return nil, err
		}
		w.pools = append(w.pools, [2]*sql.DB{text, prepared})
	}
	return w, nil
}

// Close ends every connection.
func (w *Workload) Close() {
	for _, pair := range w.pools {
		pair[0].Close()
		pair[1].Close()
	}
}

// Prepare creates the database.
func (w *Workload) Prepare(ctx context.Context) error {
	rows := make([]string, w.books()*bookSize)
	for i := range rows {
		rows[i] = fmt.Sprintf("(%d, 0)", i)
	}
	c := w.newClient(ctx, 0)
	statements := []string{
		"CREATE DATABASE IF NOT EXISTS " + w.Database,
		"USE " + w.Database,
		"CREATE TABLE IF NOT EXISTS lists (id BIGINT PRIMARY KEY, items MEDIUMTEXT NOT NULL, tail BIGINT NOT NULL)",
		"CREATE TABLE IF NOT EXISTS images (list BIGINT, writer BIGINT, bytes LONGBLOB NOT NULL, PRIMARY KEY (list, writer))",
		"CREATE TABLE IF NOT EXISTS accounts (id BIGINT PRIMARY KEY, balance BIGINT NOT NULL)",
		"INSERT IGNORE INTO accounts VALUES " + strings.Join(rows, ","),
	}
	if w.HotRows != "" {
		statements = append(statements, fmt.Sprintf("CALL varve.set_hot_rows('%s', '%s')", w.Database, w.HotRows))
	}
	if w.Replicas > 0 {
		statements = append(statements, w.SetReplicas())
	}
	return w.persist(ctx, func() error {
		err := c.connect()
		for i := 0; i < len(statements) && err == nil; i++ {
			err = c.say(statements[i])
		}
		c.moveOn()
		return err
	})
}

// SetReplicas returns the statement that gives the database its replicas.
func (c Config) SetReplicas() string {
	return fmt.Sprintf("CALL varve.set_replicas('%s', %d)", c.Database, c.Replicas)
}

// persist calls try until it succeeds, or patience runs out.
func (w *Workload) persist(ctx context.Context, try func() error) error {
	for began := time.Now(); ; {
		err := try()
		if err == nil || time.Since(began) > w.Patience || clock.Sleep(ctx, 200*time.Millisecond) != nil {
			return err
		}
	}
}

// Run drives load until finish is closed.
func (w *Workload) Run(ctx context.Context, finish <-chan struct{}) {
	b := w.newBackground(ctx, finish)
	defer b.wait()
	// In a stall every ordinary client ends up waiting for a commit. These stay with
	// one node, and the slower readers are still free to ask when a stall is old.
	for node := range w.Nodes {
		b.repeat(node, 100*time.Millisecond, (*client).appendAlone)
		for i := range 8 {
			b.repeat(node, 25*time.Millisecond<<i, (*client).readNewest)
		}
	}
	// A database's branches can pin 256 checkpoints, and a dropped one counts until its retention ends.
	b.repeat(-1, max(5*time.Second, w.Duration/150), (*client).copyDatabase)
	b.repeat(-1, 10*time.Second, (*client).readAsOf)
	b.repeat(-1, 15*time.Second, (*client).buildIndex)
	w.crowd(ctx, finish)
}

// RunQuietly is Run for a quiet tenant. A restless one keeps moving between its own log and a shared one.
func (w *Workload) RunQuietly(ctx context.Context, finish <-chan struct{}, restless bool) {
	b := w.newBackground(ctx, finish)
	defer b.wait()
	for node := range w.Nodes {
		b.repeat(node, time.Second, (*client).appendAlone)
		b.repeat(node, 200*time.Millisecond, (*client).readNewest)
		b.repeat(node, 3*time.Second, (*client).readNewest)
	}
	b.repeat(-1, 20*time.Second, (*client).readAsOf)
	if restless {
		b.repeat(-1, 4*time.Second, (*client).changePace)
	}
	w.crowd(ctx, finish)
}

// background is the clients that each do one thing, again and again.
type background struct {
	w       *Workload
	ctx     context.Context
	finish  <-chan struct{}
	clients sync.WaitGroup
	started uint64
	stopped chan time.Duration // tells when finish was closed
}

func (w *Workload) newBackground(ctx context.Context, finish <-chan struct{}) *background {
	b := &background{w: w, ctx: ctx, finish: finish, stopped: make(chan time.Duration, 1)}
	b.clients.Go(func() {
		select {
		case <-finish:
			b.stopped <- w.Record.Now()
		case <-ctx.Done():
		}
	})
	return b
}

// wait lets the clients finish, which must take no longer than Patience once the load has ended, since no fault is then in force.
func (b *background) wait() {
	b.clients.Wait()
	select {
	case ended := <-b.stopped:
		if late := b.w.Record.Now() - ended; late > b.w.Patience {
			b.w.Record.Alarm("service returns", "the clients of %s were busy for %.1fs after the load had ended", b.w.Database, late.Seconds())
		}
	case <-b.ctx.Done():
	}
}

// repeat starts a client that keeps to a node, unless that is negative.
func (b *background) repeat(node int, pause time.Duration, do func(*client)) {
	b.started++
	c := b.w.newClient(b.ctx, 1<<32+b.started)
	if node >= 0 {
		c.node, c.pinned = node, true
	}
	b.clients.Go(func() { c.repeat(b.finish, pause, do) })
}

// crowd sends the bulk of the transactions.
func (w *Workload) crowd(ctx context.Context, finish <-chan struct{}) {
	perSecond := w.Rate / writingShare
	clients := make([]*client, 50+int(perSecond/2))
	schedule := load.Schedule{PerSecond: perSecond, Duration: math.MaxInt64, Workers: len(clients), Seed: w.Seed, Finish: finish}
	schedule.Run(ctx, func(worker int, due time.Time) error {
		if time.Since(due) > time.Second { // its user has given up
			return nil
		}
		if clients[worker] == nil {
			clients[worker] = w.newClient(ctx, uint64(1+worker))
		}
		clients[worker].doSomething()
		return nil
	})
	for _, c := range clients {
		if c != nil {
			c.hangUp()
		}
	}
}

func (w *Workload) newClient(ctx context.Context, stream uint64) *client {
	random := rand.New(rand.NewPCG(w.Seed, stream))
	return &client{w: w, ctx: ctx, random: random, node: random.IntN(len(w.Nodes))}
}

// Served reports how many nodes have acknowledged a commit that began after since.
func (w *Workload) Served(since time.Duration) (nodes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, start := range w.served {
		if start > since {
			nodes++
		}
	}
	return nodes
}

// acknowledged tells the other clients of a commit.
func (w *Workload) acknowledged(op *record.Op) {
	const spacing = 20_000 // microseconds between moments
	w.mu.Lock()
	defer w.mu.Unlock()
	w.served[op.Node] = max(w.served[op.Node], op.Start)
	w.newest, w.serving = op.Appends[0], op.Node
	if n := len(w.moments); op.Stamp != 0 && (n == 0 || op.Stamp > w.moments[n-1].stamp+spacing) {
		w.moments = append(w.moments, moment{op.ID, op.Stamp})
	}
}

// Latest returns a list that the last commit wrote, and the node that acknowledged it.
func (w *Workload) Latest() (key record.Key, node int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.newest, w.serving
}
