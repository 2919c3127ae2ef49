package status

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/histogram"
	"github.com/varvedb/varve/internal/cluster"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/server/metrics"
	"github.com/varvedb/varve/internal/tenant/activity"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

func reportOf(commits int, wait time.Duration) Report {
	var h histogram.Histogram
	for range commits {
		h.Observe(wait)
	}
	return Report{Report: metrics.Report{Timeline: metrics.Timeline{{Elapsed: metrics.Step, Waits: txn.Waits{Commits: h.Counts()}}}}}
}

func TestStatusComesPromptlyWhenNodesAndTheStoreDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := cluster.Status{Databases: map[base.DatabaseID]placement.Assignment{base.SystemDatabase: {Owner: "paused"}}}
		for _, name := range []string{"busy", "slow", "paused", "dead"} {
			members.Nodes = append(members.Nodes, cluster.NodeStatus{Node: placement.Node{ID: rpc.ID(name), Name: name}, State: "up"})
		}
		members.Nodes[3].State = "down"
		reports := map[rpc.ID]Report{"busy": reportOf(1960, 100*time.Millisecond), "slow": reportOf(40, 2*time.Second)}
		g := &Gatherer{Sources: Sources{
			Cluster: func() cluster.Status { return members }, System: system.NewCache(nil, clock.Runtime()),
			Ask: func(ctx context.Context, id rpc.ID) (Report, error) {
				if r, ok := reports[id]; ok {
					return r, nil
				}
				<-ctx.Done()
				return Report{}, ctx.Err()
			},
			Size: func(ctx context.Context, _ base.DatabaseID) (activity.Size, error) {
				<-ctx.Done()
				return activity.Size{}, ctx.Err()
			},
			Windows: func(ctx context.Context) ([]lifecycle.Window, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			},
		}}
		began := time.Now()
		s := g.Gather(t.Context())
		if took := time.Since(began); took > askLimit {
			t.Errorf("took %v", took)
		}
		if want := []string{"paused did not answer, so its figures are left out", "dead is down"}; !slices.Equal(s.Warnings, want) {
			t.Errorf("warned of %q", s.Warnings)
		}
		// The p99 is of all commits, and not some mean of the nodes' own.
		if s.CommitsPerSecond != 1000 || s.P50Millis > 100 || s.P99Millis < 1500 || s.Databases[0].State != "unknown" {
			t.Errorf("got %s", s)
		}
		time.Sleep(time.Hour)
	})
}

func TestAnOpenPageRarelyReadsTheWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c windowCache
		var readings atomic.Int64
		began := base.TimestampOf(time.Now())
		read := func(context.Context) ([]lifecycle.Window, error) {
			readings.Add(1)
			return []lifecycle.Window{{Retention: time.Minute, Earliest: began}, {Dropped: true, Retention: time.Minute, Earliest: began, Latest: began}}, nil
		}
		var got []Window
		for range 120 {
			time.Sleep(2 * time.Second)
			got = c.get(t.Context(), 1, read)
		}
		if readings.Load() != 1 || len(got) != 1 || time.Since(got[0].Earliest) != time.Minute || !got[0].Latest.Equal(time.Now()) {
			t.Errorf("after %d readings: %+v", readings.Load(), got)
		}
		c.get(t.Context(), 2, read)
		if readings.Load() != 2 {
			t.Error("a change to the databases was not followed")
		}
	})
}

func TestStatusShowsZonesAndPressureAndWarnsOfTooLittleRoom(t *testing.T) {
	members := cluster.Status{
		Nodes: []cluster.NodeStatus{{Node: placement.Node{ID: "n", Name: "n", Zone: "west"}, State: "slow", Pressure: placement.Pressure{Scarcest: placement.Link, Share: 0.7}}},

		VitalZones: map[string]placement.Pressure{"west": {Scarcest: placement.CPU, Share: 1.05}},
	}
	g := &Gatherer{Sources: Sources{
		Cluster: func() cluster.Status { return members }, System: system.NewCache(nil, clock.Runtime()),
		Ask:     func(context.Context, rpc.ID) (Report, error) { return Report{}, nil },
		Size:    func(context.Context, base.DatabaseID) (activity.Size, error) { return activity.Size{}, nil },
		Windows: func(context.Context) ([]lifecycle.Window, error) { return nil, nil },
	}}
	text := g.Gather(t.Context()).String()
	for _, want := range []string{"west  70% link", "no room for the loss of zone west: the other nodes would need 105% of their cpu", "n has lately been far slower"} {
		if !strings.Contains(text, want) {
			t.Errorf("%q is not in:\n%s", want, text)
		}
	}
}
