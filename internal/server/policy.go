package server

import (
	"context"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/server/metrics"
	"github.com/varvedb/varve/internal/server/status"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
)

// backupPolicy connects the node's lifecycle.Keeper to commands, the status and metrics: see docs/backups.md.
type backupPolicy struct {
	keeper *lifecycle.Keeper
	node   *hosting.Node
	system *system.Cache
}

// set takes a URL and a retention, and returns how many databases have yet to be checked or backed up.
func (b backupPolicy) set(ctx context.Context, args []string) ([][]string, error) {
	request, err := backupRequest("", args[0], args[1], "")
	if err != nil {
		return nil, err
	}
	state, err := b.keeper.SetPolicy(ctx, request.URL, request.Retention)
	if err != nil {
		return nil, err
	}
	return [][]string{{args[0], fmt.Sprint(len(state.Databases()))}}, nil
}

func (b backupPolicy) end(ctx context.Context, args []string) ([][]string, error) {
	err := b.keeper.EndPolicy(ctx, args[0])
	if err != nil {
		args[0] = "(refused)" // it may hold a secret
	}
	return nil, err
}

// report says how the backups of this node's databases stand.
func (b backupPolicy) report() status.BackupReport {
	report := status.BackupReport{Owed: b.keeper.Arrears(), Followed: map[base.DatabaseID]time.Duration{}}
	for id, manager := range b.node.All() {
		if manager.DB().IsFollowed() {
			report.Followed[id] = manager.DB().BackupLag()
		}
	}
	return report
}

// lags is metrics.Config.PolicyLags.
func (b backupPolicy) lags() map[base.DatabaseID]time.Duration {
	lags := map[base.DatabaseID]time.Duration{}
	for id, arrears := range b.keeper.Arrears() {
		if arrears.Lag > 0 {
			lags[id] = arrears.Lag
		}
	}
	return lags
}

func (b backupPolicy) collect(s metrics.Series) {
	s.Flag("backup_missing", "Whether the cluster has databases, but neither a backup policy nor a backup that follows them all.",
		b.system.Last().LacksBackup(base.TimestampOf(b.system.Now())))
	s.Counter("backup_failures_total", "Rounds of the backup policy that failed.", float64(b.keeper.Failures()))
}
