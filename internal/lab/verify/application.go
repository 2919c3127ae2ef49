package verify

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/verify/anysql"
	"github.com/varvedb/varve/internal/lab/verify/workload"
)

// startApplication creates the database for package anysql, and the server that is its
// reference, which has a store of its own. The caller must call stop, even after an error.
func (r *run) startApplication(ctx context.Context, main workload.Config) (stop func(), _ error) {
	if r.Shops == 0 || len(r.Drills) > 0 {
		return func() {}, nil
	}
	dir := filepath.Join(r.Dir, "reference")
	machine, err := localcluster.Start(ctx, r.Binary, dir, "--latency", "0s")
	if err != nil {
		return func() {}, err
	}
	stop = func() {
		if r.application != nil {
			r.application.Close()
		}
		machine.Kill()
		os.RemoveAll(dir)
	}
	reference, err := machine.StartNode(ctx, "reference", "--memory", "2GiB", "--cache-size", "256MiB", "--retention", "1m")
	if err != nil {
		return stop, err
	}
	main.Database += "sql"
	r.application, err = anysql.New(anysql.Config{Config: main, Shops: r.Shops, Reference: reference.MySQL})
	if err != nil {
		return stop, err
	}
	return stop, r.application.Prepare(ctx)
}

func (r *run) auditApplication(ctx context.Context) {
	if r.application == nil {
		return
	}
	r.application.Audit(ctx)
	if r.StoreURL != "" {
		r.checkStore(ctx, r.application.Config.Config)
	}
	fmt.Fprintln(r.Out, r.application.Summary())
}
