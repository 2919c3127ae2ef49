// Package anysql checks strict serializability with an application's SQL: joins, secondary
// indexes, cascades, upserts, triggers and large values, while indexes are built, tables
// rewritten and rows imported.
//
// The rows of one database are divided among shops, and a transaction keeps to one shop. Each
// writer ends by taking its shop's next serial number and entering itself in a journal. The
// journal so gives the commit order and settles every commit in doubt, with no reliance on the
// nodes' clocks. The transactions are then run again in that order, one at a time, on a
// reference server that has no faults and no optimiser. Every reply must be the same.
package anysql

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/lab/verify/workload"
)

// The rules, as docs/promises.md names them.
const (
	sameAsSerial   = "same as a serial run"
	wholeJobs      = "jobs are whole or absent"
	tenantsApart   = "tenants are kept apart"
	tableLocksHold = "table locks hold"
	noLostCommit   = "no lost commit"
	refusedMeansNo = "refused means never applied"
	noStaleRead    = "no stale read"
	exactRestore   = "exact restore"
	indexesAgree   = "indexes agree"
	knownErrors    = "documented errors"
	serviceReturns = "service returns"
)

// Config is what the clients need. Of the embedded fields, Rate and Crowded are not used.
type Config struct {
	workload.Config
	Shops int
	// Reference is the address of a server with the same root password, which suffers no faults.
	Reference string
}

// Application is the clients of one database, and their judge.
type Application struct {
	Config
	pools     [][2]*sql.DB // by node: for text, and for prepared statements
	reference *sql.DB
	shops     []*shop
	lastID    atomic.Int64
	// uploaders counts the open transactions that have sent a large value.
	uploaders atomic.Int64
	// restoring puts off reviews, so that the reference does not pass the moment of the restore.
	restoring atomic.Bool
	// finishingSince is when Run was told to finish, by the record's clock. It is zero before then, and once Run has returned.
	finishingSince atomic.Int64

	commits, inDoubt, replies, indexes, rewrites, imports, restores, snapshots, tickets, attacks atomic.Int64
}

// New returns clients that have not yet connected.
func New(cfg Config) (_ *Application, err error) {
	a := &Application{Config: cfg}
	for _, node := range cfg.Nodes {
		var pair [2]*sql.DB
		for i := range pair {
			if pair[i], err = openPool(node, "root", cfg.Password, i == 0); err != nil {
				return nil, err
			}
		}
		a.pools = append(a.pools, pair)
	}
	a.reference, err = openPool(workload.Node{Address: cfg.Reference}, "root", cfg.Password, true)
	return a, err
}

// Close ends every connection.
func (a *Application) Close() {
	for _, s := range a.shops {
		s.conn.Close()
	}
	for _, pair := range a.pools {
		pair[0].Close()
		pair[1].Close()
	}
	a.reference.Close()
}

// Prepare creates the database, and one on the reference server for each shop.
func (a *Application) Prepare(ctx context.Context) error {
	c := a.newClient(ctx)
	defer c.hangUp()
	err := c.persist(func() error {
		if err := c.connect(""); err != nil {
			return err
		}
		if err := c.say("DROP DATABASE IF EXISTS " + a.Database); err != nil {
			return err
		}
		return createSchema(ctx, c.conn, a.Database)
	})
	if err == nil && a.Replicas > 0 {
		err = c.persist(func() error {
			if err := c.connect(""); err != nil {
				return err
			}
			return c.say(a.SetReplicas())
		})
	}
	if err == nil {
		err = c.persist(func() error { return c.importBallast("photo", ballastRows) })
	}
	for id := 0; id < a.Shops && err == nil; id++ {
		var s *shop
		if s, err = a.openShop(c, id); err == nil {
			a.shops = append(a.shops, s)
		}
	}
	return err
}

// Run drives load, and judges it as it goes, until finish is closed.
func (a *Application) Run(ctx context.Context, finish <-chan struct{}) {
	var clients sync.WaitGroup
	defer a.finishingSince.Store(0)
	defer clients.Wait()
	repeat := func(pause time.Duration, do func(*client)) {
		c := a.newClient(ctx)
		clients.Go(func() {
			defer c.hangUp()
			for pauseUnless(ctx, finish, time.Duration(c.random.Int64N(int64(2*pause)))) {
				do(c)
			}
		})
	}
	for _, s := range a.shops {
		repeat(100*time.Millisecond, func(c *client) { s.trade(c, finish) })
	}
	repeat(3*time.Second, (*client).alterTable)
	repeat(15*time.Second, (*client).importTable)
	repeat(max(10*time.Second, a.Duration/100), (*client).restoreDatabase)
	repeat(time.Second, (*client).attack)
	repeat(time.Second, func(c *client) { c.failed(c.holdSnapshot(finish)) })
	for range 3 {
		repeat(time.Second, func(c *client) { c.failed(c.takeTicket()) })
	}
	select {
	case <-finish:
		a.finishingSince.Store(int64(a.Record.Now()))
	case <-ctx.Done():
	}
}

// checkFinishing wants the cluster to have done all of the clients' work within Patience of the
// load's end, since when no fault has been in force. The reference may take longer.
func (a *Application) checkFinishing(work string) {
	since := time.Duration(a.finishingSince.Load())
	if late := a.Record.Now() - since; since != 0 && late > a.Patience {
		a.Record.Alarm(serviceReturns, "%.1fs after the load had ended, a client was still busy with %.200s", late.Seconds(), work)
	}
}

// Audit compares all that the database holds with the reference. Call it last.
func (a *Application) Audit(ctx context.Context) {
	var audits sync.WaitGroup
	for _, s := range a.shops {
		audits.Go(func() {
			c := a.newClient(ctx)
			defer c.hangUp()
			s.review(c, true)
		})
	}
	audits.Wait()
	c := a.newClient(ctx)
	defer c.hangUp()
	c.insist("the last reading of the indexes", func() error { return c.checkTables(a.Database) })
}

// Summary says how much was checked.
func (a *Application) Summary() string {
	return fmt.Sprintf("any SQL: %d commits, %d of them in doubt, and %d replies compared; %d index builds, %d rewrites, %d imports, %d restores, %d long snapshots, %d table locks, %d attacks",
		a.commits.Load(), a.inDoubt.Load(), a.replies.Load(), a.indexes.Load(), a.rewrites.Load(), a.imports.Load(), a.restores.Load(),
		a.snapshots.Load(), a.tickets.Load(), a.attacks.Load())
}

func (a *Application) newClient(ctx context.Context) *client {
	return &client{app: a, ctx: ctx, random: rand.New(rand.NewPCG(^a.Seed, uint64(a.lastID.Add(1))))}
}

// pauseUnless reports whether the pause ran its course.
func pauseUnless(ctx context.Context, finish <-chan struct{}, pause time.Duration) bool {
	select {
	case <-finish:
		return false
	default:
	}
	select {
	case <-finish:
		return false
	case <-ctx.Done():
		return false
	case <-time.After(pause):
		return true
	}
}

// persist calls try until it succeeds, or has been failing for as long as service may take to return.
func (c *client) persist(try func() error) error {
	var deadline time.Time
	for {
		err := try()
		if err == nil {
			return nil
		}
		c.failed(err)
		if deadline.IsZero() {
			deadline = time.Now().Add(c.app.Patience)
		}
		if time.Now().After(deadline) || clock.Sleep(c.ctx, 200*time.Millisecond) != nil {
			return err
		}
	}
}

// insist is persist for when no fault is in force.
func (c *client) insist(what string, try func() error) {
	if err := c.persist(try); err != nil {
		c.app.Record.Alarm(serviceReturns, "with no fault in force, %s kept failing: %v", what, err)
	}
}
