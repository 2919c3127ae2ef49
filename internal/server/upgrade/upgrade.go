// Package upgrade plans and finalises the move of a store to this build's cluster version.
// Package version describes the technique, and docs/upgrading.md the procedure.
//
// What makes a finalisation safe is a condition of one transaction on the system
// database: see package system. The checks here come first so that the operator hears of
// every obstacle at once, and of what the finalisation would affect.
package upgrade

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// parallelSurveys bounds how many databases are being opened at once.
const parallelSurveys = 16

// Plan says what a finalisation would do now.
type Plan struct {
	From    version.Cluster `json:"from"`
	To      version.Cluster `json:"to"`
	Changes []string        `json:"changes"`
	// OlderNodes must all be replaced, or stopped, first.
	OlderNodes []string   `json:"older_nodes"`
	Databases  []Database `json:"databases"` // those that have anything to list
	// SuperReadOnly, like a database's ReadOnly, keeps tables from being rebuilt.
	SuperReadOnly bool `json:"super_read_only"`
}

// Database is the survey of one database at cluster version Plan.To.
type Database struct {
	Name     string
	ReadOnly bool
	storage.Survey
	// Unqualify is the statement that takes the name out of the stored code, and gives it a definer, if some needs either.
	Unqualify string
	// Corrupt, unless it is empty, says why the schema cannot be read. The survey is then empty.
	Corrupt string
}

// Upgrader has what an upgrade needs of a node.
type Upgrader struct {
	System  *system.Cache
	Members func() cluster.Status
	Outline func(context.Context, system.Database) (*storage.Outline, error)
	// OlderSpares returns the hosts of the nodes that stand by with an older build.
	OlderSpares func(context.Context) ([]string, error)
	// RetentionFlag asks a node for its --retention.
	RetentionFlag func(context.Context, rpc.ID) (time.Duration, error)
}

// Plan changes nothing that is stored. It opens every database, which also takes each
// from an older node that has died or been paused with it.
func (u Upgrader) Plan(ctx context.Context) (Plan, error) {
	state, err := u.System.Refresh(ctx)
	if err != nil {
		return Plan{}, err
	}
	plan := Plan{From: state.ClusterVersion(), To: version.Latest, SuperReadOnly: state.Cluster.SuperReadOnly}
	if plan.From < plan.To {
		plan.Changes = []string{version.Changes}
	}
	if plan.Databases, err = u.survey(ctx, state); err == nil {
		plan.OlderNodes, err = u.olderNodes(ctx)
	}
	return plan, err
}

func (u Upgrader) survey(ctx context.Context, state *system.State) ([]Database, error) {
	entries := state.Databases()
	surveyed := make([]Database, len(entries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelSurveys)
	for i, entry := range entries {
		d := &surveyed[i]
		d.Name, d.ReadOnly = entry.Name, state.Settings(entry.ID).ReadOnly
		group.Go(func() error {
			outline, err := u.Outline(ctx, entry)
			if err == nil {
				d.Survey, err = outline.Survey()
			}
			qualified := false
			if err == nil {
				qualified, err = outline.NeedsUnqualifying(ctx, entry.Name, storage.Sources{State: state, Outline: u.Outline})
			}
			if qualified || len(d.NoDefiner) > 0 {
				d.Unqualify = storage.UpdateCodeStatement(entry.Name)
			}
			if sqlerr.Corrupted.Is(err) { // which must hold up no other database
				*d = Database{Name: entry.Name, Corrupt: sqlerr.Translate(err).Message}
			} else if err != nil {
				return errUnread(entry, err)
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(surveyed, func(d Database) bool {
		return len(d.Stale)+len(d.Outdated)+len(d.Unconfirmed)+len(d.Expressions)+len(d.Unqualify)+len(d.Corrupt) == 0
	}), err
}

func errUnread(entry system.Database, err error) error {
	// Not %w: a session would follow a *base.Elsewhere, and run the whole command there.
	return fmt.Errorf("reading the schema of database %s: %v", entry.Name, err)
}

// olderNodes lists those that are members, or answer although etcd has lost them, or stand by.
func (u Upgrader) olderNodes(ctx context.Context) (older []string, _ error) {
	hosts, err := u.OlderSpares(ctx)
	for _, host := range hosts {
		older = append(older, "a spare at "+host)
	}
	for _, n := range u.Members().Nodes {
		isMember := n.MySQL != ""
		if !n.ID.Supports(version.Latest) && (isMember || n.State != "down") {
			older = append(older, fmt.Sprintf("%s (%v)", n.Name, n.ID.Versions()))
		}
	}
	return older, err
}

// Finalise raises the store to version.Latest, for good. It returns once every node has heard.
func (u Upgrader) Finalise(ctx context.Context) error {
	if older, err := u.olderNodes(ctx); err != nil {
		return err
	} else if len(older) > 0 {
		return fmt.Errorf("%w: %s", version.ErrOlderNode, strings.Join(older, ", "))
	}
	// The schemas are read beforehand, so that the change itself is quick, and seldom has to be made again.
	outlines := map[base.DatabaseID]*storage.Outline{}
	state, err := u.System.Refresh(ctx)
	if err == nil {
		err = u.readGranted(ctx, state, outlines)
	}
	if err != nil {
		return err
	}
	return u.System.Update(ctx, func(state *system.State) (change system.Change, err error) {
		if !state.Active(version.Release030) {
			if change, err = u.upgradedAccounts(ctx, state, outlines); err != nil {
				return change, err
			}
		}
		change.Finalise = version.Latest
		if state.Cluster.Retention == 0 {
			change.Cluster = &system.ClusterChange{Old: state.Cluster, New: state.Cluster}
			change.Cluster.New.Retention, err = u.longestRetentionFlag(ctx)
		}
		return change, err
	})
}

// longestRetentionFlag is the one to store, so that the finalisation shortens no database's history.
func (u Upgrader) longestRetentionFlag(ctx context.Context) (longest time.Duration, _ error) {
	for _, n := range u.Members().Nodes {
		if n.State == "down" {
			continue
		}
		flag, err := u.RetentionFlag(ctx, n.ID)
		if err != nil {
			return 0, fmt.Errorf("asking node %s for its --retention: %v", n.Name, err)
		}
		longest = max(longest, flag)
	}
	return longest, nil
}
