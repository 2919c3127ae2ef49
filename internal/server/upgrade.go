package server

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/server/upgrade"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// addUpgradeCommands adds the procedures behind varve upgrade: see docs/upgrading.md.
func (p *Process) addUpgradeCommands(commands map[string]session.Command) {
	u := upgrade.Upgrader{
		System: p.system, Members: p.status,
		OlderSpares: func(ctx context.Context) ([]string, error) {
			if p.cluster != nil {
				return nil, nil
			}
			return p.spares.Older(ctx)
		},
		Outline: func(ctx context.Context, d system.Database) (*storage.Outline, error) {
			return p.engine.Outline(ctx, d)
		},
		RetentionFlag: func(ctx context.Context, node rpc.ID) (time.Duration, error) {
			report, err := p.ask(ctx, node)
			return report.RetentionFlag, err
		},
	}
	commands["upgrade_plan"] = session.Command{Columns: []string{"json"}, Run: func(ctx context.Context, _ []string) ([][]string, error) {
		plan, err := u.Plan(ctx)
		if err != nil {
			return nil, err
		}
		text, err := json.Marshal(plan)
		return [][]string{{string(text)}}, err
	}}
	commands["finalise_upgrade"] = session.Command{Run: func(ctx context.Context, _ []string) ([][]string, error) {
		if p.cluster != nil && !p.cluster.Directory.Loaded() {
			return nil, sqlerr.Failed.New("This node has started without etcd, and so cannot tell whether older nodes are running")
		}
		return nil, u.Finalise(ctx)
	}}
}

// recordRetention gives a new store this node's --retention, and otherwise says so if the flag is not what counts.
func (p *Process) recordRetention(ctx context.Context) error {
	stored, err := p.lifecycleManager.RecordRetention(ctx)
	if err != nil {
		return fmt.Errorf("recording the default retention: %w", err)
	}
	if flag := p.lifecycleManager.Retention; flag != stored && flag != system.DefaultRetention {
		p.cfg.Logger.Warn(`--retention is ignored, as the store has a default of its own; "varve retain --default" changes that`,
			"flag", flag, "stored", stored)
	}
	return nil
}
