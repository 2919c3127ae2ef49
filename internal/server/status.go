package server

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/server/status"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/tenant/activity"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
)

const (
	// silenceWarning is far longer than the store should take over anything.
	silenceWarning = 3 * time.Second
	refreshLimit   = 500 * time.Millisecond
)

const askReport = rpc.Method[struct{}, status.Report]("report")

func (p *Process) startStatus() {
	p.gatherer = &status.Gatherer{Sources: status.Sources{
		Cluster: p.statusWithAbsent, Ask: p.ask, AskActivity: p.askActivity, Size: p.lifecycleManager.Size,
		Notices: p.suspensionWarnings, LogStores: p.logKeeper.URLs, System: p.system, Pace: int(p.cfg.Options.Pace.Max),
		Windows: func(ctx context.Context) ([]lifecycle.Window, error) { return p.lifecycleManager.Windows(ctx, "") },
	}}
	if p.cluster != nil {
		askReport.ServeQuery(p.cluster.Peers, func(context.Context, rpc.ID, struct{}) (status.Report, error) { return p.report(), nil })
		askActivity.ServeQuery(p.cluster.Peers, func(ctx context.Context, _ rpc.ID, request activity.Request) (activity.Report, error) {
			return p.activity(ctx, request), nil
		})
	}
}

func (p *Process) ask(ctx context.Context, node rpc.ID) (status.Report, error) {
	if p.cluster == nil || node == p.cluster.Peers.Self() {
		return p.report(), nil
	}
	return askReport.Call(ctx, p.cluster.Peers, node, struct{}{})
}

func (p *Process) report() status.Report {
	r := status.Report{Report: p.monitor.Report(), Version: version.String(), CachedBytes: map[base.DatabaseID]int64{}}
	r.RetentionFlag, r.Backups = p.lifecycleManager.Retention, p.backups.report()
	if p.ready.Load() {
		r.Connections = p.server.Connections()
	}
	pages := p.cache.Stats()
	for id, usage := range pages.Databases {
		r.CachedBytes[id] = max(usage.DiskBytes, usage.MemoryBytes)
	}
	warn := func(format string, args ...any) { r.Warnings = append(r.Warnings, fmt.Sprintf(format, args...)) }
	if pages.Disk.Failure != "" {
		warn("the disk cache cannot be written: %s", pages.Disk.Failure)
	}
	if silence := p.store.Silence(); silence > silenceWarning {
		warn("the store has not answered for %v", silence.Round(time.Second))
	}
	if warning := clockWarning(p.store.Clock().Status()); warning != "" {
		warn("%s", warning)
	}
	r.Warnings = append(r.Warnings, p.logKeeper.Report().Warnings()...)
	if p.env.SharedLogStats().OnMainStore {
		warn("its commits go to the main store, as too few log stores are taking them")
	}
	return r
}

func (p *Process) addOperatorCommands(commands map[string]session.Command) map[string]session.Command {
	commands["status"] = session.Command{Columns: []string{"json"}, Run: p.describe}
	commands["top"] = session.Command{Args: 2, Columns: []string{"json"}, Run: p.top}
	commands["set_pace"] = session.Command{Args: 2, Run: coded(p.setPace)}
	commands["log_stores"] = session.Command{Columns: []string{"json"}, Run: p.describeLogStores}
	commands["set_log_stores"] = session.Command{Args: 1, Run: p.setLogStores}
	commands["set_hot_rows"] = session.Command{Args: 2, Run: coded(p.setHotRows)}
	return commands
}

// viewerOf returns how much the caller of a command may see.
func viewerOf(ctx context.Context) status.Viewer {
	if session.CallerOf(ctx).IsSuper {
		return status.Super
	}
	return status.Staff
}

func (p *Process) describe(ctx context.Context, _ []string) ([][]string, error) {
	brief, cancel := context.WithTimeout(ctx, refreshLimit)
	defer cancel()
	p.system.Refresh(brief) // if it fails, the names that it has will do
	s := p.gatherer.Gather(ctx).For(viewerOf(ctx))
	text, err := json.Marshal(s.WithoutPlots())
	return [][]string{{string(text)}}, err
}
