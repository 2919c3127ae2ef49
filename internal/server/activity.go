package server

import (
	"context"
	"encoding/json"
	"strconv"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/activity"
)

const askActivity = rpc.Method[activity.Request, activity.Report]("activity")

func (p *Process) askActivity(ctx context.Context, node rpc.ID, request activity.Request) (activity.Report, error) {
	if p.cluster == nil || node == p.cluster.Peers.Self() {
		return p.activity(ctx, request), nil
	}
	return askActivity.Call(ctx, p.cluster.Peers, node, request)
}

// activity reports what this node is doing.
func (p *Process) activity(ctx context.Context, request activity.Request) (report activity.Report) {
	if !p.hasSQL.Load() {
		return report
	}
	report = p.engine.Recorder().Report(request, time.Now())
	p.monitor.Contention(ctx, request, p.engine.Party, &report)
	if request.Wants(activity.RunningStatements) {
		report.RunningStatements = p.engine.Running(request)
	}
	if request.Wants(activity.Jobs) {
		for _, job := range append(p.engine.Jobs(), p.lifecycleManager.Restores()...) {
			if request.Covers(job.DB) {
				report.Jobs = append(report.Jobs, job)
			}
		}
	}
	report.Trim(request.Limit)
	return report
}

// forgetDropped keeps the statistics of databases that are gone from piling up.
func (p *Process) forgetDropped(ctx context.Context) {
	for clock.Sleep(ctx, time.Minute) == nil {
		names := p.databaseNames()
		p.engine.Recorder().Forget(func(id base.DatabaseID) bool { return names[id] != "" })
	}
}

// top is the procedure behind varve top. Its arguments are a database or "", and the most rows in a list.
func (p *Process) top(ctx context.Context, args []string) ([][]string, error) {
	limit, err := strconv.Atoi(args[1])
	if err != nil || limit < 1 {
		return nil, sqlerr.WrongArguments.New("%q is not a number of rows", args[1])
	}
	if _, exists := p.system.Last().Lookup(args[0]); args[0] != "" && !exists {
		return nil, sqlerr.UnknownDatabase.New("no database is called %q; varve status lists them", args[0])
	}
	text, err := json.Marshal(p.gatherer.Top(ctx, args[0], limit).For(viewerOf(ctx)))
	return [][]string{{string(text)}}, err
}
