package verify

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/lab/simstore/service"
	"github.com/varvedb/varve/internal/lab/verify/judge"
	"github.com/varvedb/varve/internal/lab/verify/record"
	"github.com/varvedb/varve/internal/lab/verify/workload"
)

const (
	// quietRate is the commits a second of each quiet tenant's crowd.
	quietRate = 5
	// One in so many quiet tenants keeps changing logs.
	restlessShare = 4
	// checksAtOnce limits the processes of varve check.
	checksAtOnce = 32
	// quietRecords matches the quiet tenants' records, which lie beside the main one.
	quietRecords = "quiet-*.json.gz"
)

// quietTenants are small databases beside the main one. A node's quiet databases share a
// log, so a fault that is aimed at one strikes them all. Each has a record of its own.
type quietTenants []*workload.Workload

// startQuietTenants creates them. The caller must close the result, even after an error.
func (r *run) startQuietTenants(ctx context.Context, main workload.Config, header record.Header) (tenants quietTenants, _ error) {
	// Faults last only until the main database has recovered, so these need not commit on every node in between.
	header.EveryNode = false
	for i := 0; i < r.QuietTenants && len(r.Drills) == 0; i++ {
		cfg := main
		cfg.Database, cfg.Rate, cfg.Seed = fmt.Sprintf("%s_quiet%d", main.Database, i+1), quietRate, main.Seed+uint64(i)+1
		var err error
		cfg.Record, err = r.record.Beside(filepath.Join(r.Dir, strings.Replace(quietRecords, "*", fmt.Sprint(i+1), 1)), header)
		if err != nil {
			return tenants, err
		}
		tenant, err := workload.New(cfg)
		if err != nil {
			return tenants, err
		}
		tenants = append(tenants, tenant)
	}
	return tenants, tenants.each(func(_ int, tenant *workload.Workload) error { return tenant.Prepare(ctx) })
}

func (q quietTenants) each(do func(i int, tenant *workload.Workload) error) error {
	var group errgroup.Group
	for i, tenant := range q {
		group.Go(func() error { return do(i, tenant) })
	}
	return group.Wait()
}

func (q quietTenants) run(ctx context.Context, finish <-chan struct{}) {
	q.each(func(i int, tenant *workload.Workload) error {
		tenant.RunQuietly(ctx, finish, i%restlessShare == restlessShare-1)
		return nil
	})
}

func (q quietTenants) close() {
	for _, tenant := range q {
		tenant.Close()
	}
}

// auditQuietTenants reads them back, and has the store checked.
func (r *run) auditQuietTenants(ctx context.Context) {
	checking := make(chan struct{}, checksAtOnce)
	r.quiet.each(func(_ int, tenant *workload.Workload) error {
		tenant.Audit(ctx)
		if r.StoreURL != "" {
			checking <- struct{}{}
			r.checkStore(ctx, tenant.Config)
			<-checking
		}
		return nil
	})
	if r.Simstore == "" || len(r.quiet) == 0 {
		return
	}
	stats, err := service.Control{Endpoint: r.Simstore}.Stats(ctx)
	if err == nil {
		fmt.Fprintf(r.Out, "%d writes went to shared logs, and %d to the databases' own\n", stats.ByKind["slot"].Puts, stats.ByKind["log"].Puts)
	}
}

// reviewQuietTenants adds to a verdict those of the quiet tenants' records in a directory.
func reviewQuietTenants(dir string, verdict *judge.Verdict) error {
	paths, err := filepath.Glob(filepath.Join(dir, quietRecords))
	if err != nil {
		return err
	}
	for _, path := range paths {
		r, err := record.Load(path)
		if err != nil {
			return err
		}
		verdict.AddTenant(filepath.Base(path), judge.Judge(r))
	}
	return nil
}
