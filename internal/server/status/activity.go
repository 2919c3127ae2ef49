package status

import (
	"context"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/tenant/activity"
)

const (
	// activityLimit is longer than askLimit, since a node may have to read the names of rows.
	activityLimit = 2 * time.Second
	// firstSizesLimit is how long a query waits for the sizes of databases that have never been measured.
	firstSizesLimit = 10 * time.Second
)

// Activity merges what every node says that it is doing.
func (g *Gatherer) Activity(ctx context.Context, request activity.Request) (merged activity.Report) {
	if request.Wants(activity.Databases) {
		merged.Databases = g.databases(ctx, request)
	}
	if !request.Wants(^activity.Databases) {
		return merged
	}
	ctx, cancel := context.WithTimeout(ctx, activityLimit)
	defer cancel()
	members := g.Cluster()
	reports := askAll(ctx, members, func(ctx context.Context, node rpc.ID) (activity.Report, error) {
		return g.AskActivity(ctx, node, request)
	})
	for _, n := range members.Nodes {
		if report, answered := reports[n.ID]; answered {
			merged.Add(n.Name, report)
		} else {
			merged.Missing = append(merged.Missing, n.Name)
		}
	}
	merged.Trim(request.Limit)
	return merged
}

func (g *Gatherer) databases(ctx context.Context, request activity.Request) (all []activity.Database) {
	failureTimeout, cancel := context.WithTimeout(ctx, firstSizesLimit)
	defer cancel()
	g.sizes.get(failureTimeout, g.databaseIDs(), g.Size)
	for _, d := range g.Gather(ctx).Databases {
		all = append(all, activity.Database{
			DB: d.id, State: d.State, Node: d.Owner, CommitsPerSecond: d.CommitsPerSecond, P50: fromMillis(d.P50Millis), P99: fromMillis(d.P99Millis),
			Size: d.Size, RequestDollars: d.DollarsPerMonth, StorageDollars: storageDollars(d.Size),
		})
	}
	return slices.DeleteFunc(all, func(d activity.Database) bool { return !request.Covers(d.DB) })
}

func (g *Gatherer) databaseIDs() (ids []base.DatabaseID) {
	for _, d := range g.System.Last().WithSystem() {
		ids = append(ids, d.ID)
	}
	return ids
}

func fromMillis(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }
