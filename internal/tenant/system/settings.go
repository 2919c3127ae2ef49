package system

import (
	"cmp"
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// ClusterSettings apply to every database. They are all zero before cluster version StoredSettings.
type ClusterSettings struct {
	// Retention is that of the databases that have none of their own.
	Retention time.Duration `json:"retention,omitempty"`
	// ReadOnly refuses the writes of accounts that lack SUPER, and SuperReadOnly, which implies it, those of all.
	//
	// Gain: once the statement has returned, no write that it forbids commits, on any node. That is safety, not speed,
	// and was not measured.
	// Off because it refuses the application's writes.
	// Turn it on to hold the data still, as for a migration or during an incident.
	// Journal: journal/upgrades.md, under "Read-only modes".
	ReadOnly      bool `json:"readOnly,omitempty"`
	SuperReadOnly bool `json:"superReadOnly,omitempty"`
	// LogStores is off by default: see --log-stores in cmd/varve/serve.go.
	LogStores LogStores `json:"logStores,omitzero"`
}

// ClusterChange replaces the ClusterSettings, which must be Old. If New is the same, it is only a condition.
type ClusterChange struct {
	Old ClusterSettings `json:"old"`
	New ClusterSettings `json:"new"`
}

func (c *ClusterChange) changes() bool { return c != nil && c.Old != c.New }

// DefaultRetention is that of a new store, unless its first node is given another.
const DefaultRetention = 14 * 24 * time.Hour

// ClusterRetention returns the retention of the databases that have none of their own.
// The node's flag, which may be zero, counts only in a store that has none recorded.
func (s *State) ClusterRetention(flag time.Duration) time.Duration {
	return cmp.Or(s.Cluster.Retention, flag, DefaultRetention)
}

// Retention returns how long a database's history is kept. See ClusterRetention for flag.
func (s *State) Retention(id base.DatabaseID, flag time.Duration) time.Duration {
	return cmp.Or(s.Settings(id).Retention, s.ClusterRetention(flag))
}

func applyCluster(ctx context.Context, w *writer, change Change) error {
	if change.Cluster == nil {
		return nil
	}
	return w.swap(ctx, []byte{clusterTag}, encodeCluster(change.Cluster.Old), encodeCluster(change.Cluster.New))
}

// encodeCluster returns nil for settings that need no entry.
func encodeCluster(settings ClusterSettings) kv.Value {
	if settings == (ClusterSettings{}) {
		return nil
	}
	return encode(settings)
}
