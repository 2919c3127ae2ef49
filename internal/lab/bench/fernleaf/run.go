package fernleaf

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/lab/bench/load"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Auditing is the phase that follows the traffic.
const Auditing = "auditing"

type run struct {
	*world
	admin    *pool // of connections with no database
	tenants  []*tenant
	distance *load.Distance // or nil
	inUse    chan struct{}  // has an element for each connection that a mix is using

	sales, reads   atomic.Int64 // how many have been begun, and so the number of the last
	neverCommitted numberSet    // transactions of a mix that were dropped
	tally          tally
}

// Run fills new databases, runs a workload on them, and audits them. It fails
// with ErrWrongAnswer at the first answer that is not right, and then leaves the
// databases as evidence.
func Run(ctx context.Context, cfg Config) (*Report, error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	r := &run{world: newWorld(cfg), inUse: make(chan struct{}, cfg.Connections)}
	defer r.close()
	if err := r.open(ctx); err != nil {
		return nil, err
	}
	report := &Report{Workload: cfg.Workload, Seed: cfg.Seed}
	if err := r.perform(ctx, report); err != nil {
		return nil, err
	}
	return report, ctx.Err()
}

func (r *run) open(ctx context.Context) (err error) {
	if r.Distance > 0 {
		if r.distance, err = load.NewDistance(r.Distance, r.Connections); err != nil {
			return err
		}
	}
	if r.admin, err = newPool(r.Config, "", r.distance); err != nil {
		return err
	}
	for i := range r.Databases {
		t := &tenant{
			name:   r.DatabaseName(i),
			counts: make([]counter, r.Photos+1), revenue: make([]atomic.Int64, r.Accounts+1),
			customers: make([]customerBooks, r.Accounts+1),
		}
		if err := r.openPools(t); err != nil {
			return err
		}
		r.tenants = append(r.tenants, t)
	}
	for rank := r.Databases; rank > (r.Databases+1)/2; rank-- {
		r.tenants[r.databases.OfRank(uint64(rank))].quiet = true
	}
	// A mistyped address should fail now, not when patience runs out.
	for range r.Servers {
		if err = attempt(ctx, r.admin, func(*conn) error { return nil }); err == nil {
			_, err = r.measureServers(ctx)
			return err
		}
	}
	return fmt.Errorf("connecting to %v: %w", r.Servers, err)
}

func (r *run) openPools(t *tenant) (err error) {
	t.pool, err = newPool(r.Config, t.name, r.distance)
	t.readPool = t.pool
	if err != nil || len(r.ReplicaServers) == 0 {
		return err
	}
	cfg := r.Config
	cfg.Servers, cfg.SessionSetup = r.ReplicaServers, append([]string{"SET varve_read_from = 'replica'"}, r.SessionSetup...)
	t.readPool, err = newPool(cfg, t.name, r.distance)
	return err
}

func (r *run) close() {
	for _, t := range r.tenants {
		t.pool.close()
		t.readPool.close()
	}
	if r.admin != nil {
		r.admin.close()
	}
	if r.distance != nil {
		r.distance.Close()
	}
}

func (r *run) perform(ctx context.Context, report *Report) (err error) {
	if !r.Loaded {
		r.announce("filling %d database(s) with %d photos each, seed %d", r.Databases, r.Photos, r.Seed)
		if err := r.forEachTenant(ctx, r.create); err != nil {
			return err
		}
		if report.Load, err = r.fill(ctx); err != nil {
			return err
		}
	}
	switch r.Workload {
	case Load:
		return nil
	case Scans:
		r.announce("scanning")
		err = r.scan(ctx, report)
	default:
		err = r.trade(ctx, report)
	}
	if err != nil || r.Keep {
		return err
	}
	return r.forEachTenant(ctx, r.drop)
}

func (r *run) trade(ctx context.Context, report *Report) (err error) {
	if r.HotRows != "" {
		if err := r.forEachTenant(ctx, r.setHotRows); err != nil {
			return err
		}
	}
	if r.Workload.isMix() {
		err = r.prepareMix(ctx)
	} else if r.Workload == Stock {
		err = r.prepareStock(ctx)
	}
	if err != nil {
		return err
	}
	if r.GeneratedPhotos > 0 && r.Workload != Vouchers { // as filling the table would have, this warms the cache
		r.announce("reading each of the %d photos in use", r.Photos)
		if err := r.check(ctx, r.photoAudit()); err != nil {
			return err
		}
	}
	if err := r.connectAll(ctx); err != nil {
		return err
	}
	r.announce("running %s for %v, after %v to warm up", r.Workload, r.Duration, r.Warmup)
	if report.Traffic, err = r.drive(ctx); err != nil {
		return err
	}
	r.announce(Auditing)
	start := time.Now()
	err = r.audit(ctx)
	report.Audited, report.AuditSeconds = r.sales.Load(), time.Since(start).Seconds()
	return err
}

func (r *run) setHotRows(ctx context.Context, t *tenant) error {
	return r.retry(ctx, r.admin, func(c *conn) error {
		_, err := c.exec("CALL varve.set_hot_rows(?, ?)", t.name, r.HotRows)
		return err
	})
}

// connectAll opens the connections beforehand, as an application's pool would have.
func (r *run) connectAll(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8 * bulkWorkers) // on a node with no peer, each statement that is prepared waits for the store
	for _, t := range r.tenants {
		t.pool.closeIdle()
		for range max(1, r.Connections/r.Databases) {
			group.Go(func() error {
				err := r.addConnection(ctx, t.pool)
				if err != nil && (remedyFor(err) == giveUp || codeOf(err) == sqlerr.TooManyConnections.Number) {
					return fmt.Errorf("opening %d connections: %w", r.Connections, err)
				}
				return nil // one server being down is no reason to stop
			})
		}
	}
	return group.Wait()
}

func (r *run) addConnection(ctx context.Context, p *pool) error {
	c, err := p.connect(ctx)
	if err != nil {
		return err
	}
	if r.Workload.isMix() {
		statements := mixStatements
		if r.Sale == OneCall {
			statements = append([]string{callSell}, statements...)
		}
		if err := c.prepare(statements); err != nil {
			c.raw.Close()
			return err
		}
	}
	p.give(c)
	return nil
}

func (r *run) announce(format string, args ...any) {
	if r.OnPhase != nil {
		r.OnPhase(fmt.Sprintf(format, args...))
	}
}
