package run

import (
	"context"
	"strconv"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/activity"
	"github.com/varvedb/varve/internal/tenant/system"
)

// jobUnits says what each phase of a job counts.
var jobUnits = map[string]string{
	"reading rows": "rows", "receiving rows": "rows", "merging runs": "runs", "writing pages": "entries", "catching up": "commits",
}

// Jobs lists those of the databases that are open here.
func (e *Engine) Jobs() (jobs []activity.Job) {
	for _, d := range e.catalog.Opened() {
		for _, j := range d.Jobs() {
			jobs = append(jobs, activity.Job{
				DB: d.ID(), ID: j.ID, Kind: j.Kind, Object: j.Table, Phase: j.Phase, Done: j.Done, Total: j.Total, Unit: jobUnits[j.Phase], Started: j.Started,
			})
		}
	}
	return jobs
}

// Clean is for lifecycle.Config.Clean: see tenant.Catalog.Clean.
func (e *Engine) Clean(ctx context.Context, id base.DatabaseID) error {
	return e.catalog.Clean(ctx, id)
}

// cancelJob is the command varve.cancel_job(database, id).
func (e *Engine) cancelJob(ctx context.Context, args []string) ([][]string, error) {
	id, err := strconv.ParseUint(args[1], 10, 64)
	if err != nil {
		return nil, sqlerr.WrongArguments.New("%.40q is not the ID of a job; information_schema.VARVE_JOBS lists them", args[1])
	}
	entry, exists := e.system.Last().Lookup(args[0])
	if !exists {
		return nil, sqlerr.UnknownDatabase.New("Unknown database '%.200s'", args[0])
	}
	d, err := e.catalog.OpenEntry(ctx, entry)
	if err != nil {
		return nil, err
	}
	if err := d.CancelJob(ctx, id, system.StoreTimeout(ctx)); err != nil {
		return nil, err
	}
	caller := CallerOf(ctx)
	e.log.Info("a job was cancelled", "account", caller.Account, "client", caller.Client, "db", entry.ID, "job", id)
	return nil, nil
}
