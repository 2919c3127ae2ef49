package status

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

// Store is what the system database says of the whole store.
type Store struct {
	ClusterVersion version.Cluster `json:"cluster_version"`
	// LatestVersion is the highest that the node which answered supports.
	LatestVersion version.Cluster `json:"latest_cluster_version"`
	// RetentionSeconds is the default retention, or zero while each node goes by its flag.
	RetentionSeconds float64 `json:"retention_seconds"`
	ReadOnly         bool    `json:"read_only"`
	SuperReadOnly    bool    `json:"super_read_only"`
	// LogStores are the URLs of the stores that the cluster has chosen for a quick log.
	LogStores []string `json:"log_stores,omitempty"`
}

func (s *Status) describeStore(state *system.State) {
	s.Store = Store{
		ClusterVersion: state.ClusterVersion(), LatestVersion: version.Latest, RetentionSeconds: state.Cluster.Retention.Seconds(),
		ReadOnly: state.Cluster.ReadOnly, SuperReadOnly: state.Cluster.SuperReadOnly,
	}
	if s.Store.SuperReadOnly {
		s.warn("super_read_only is on, so no account can write")
	} else if s.Store.ReadOnly {
		s.warn("read_only is on, so only accounts with SUPER can write")
	}
}

func (s Store) write(out io.Writer) {
	if s.ClusterVersion == 0 {
		return
	}
	fmt.Fprintf(out, "Store    cluster version %d", s.ClusterVersion)
	if s.ClusterVersion < s.LatestVersion {
		fmt.Fprintf(out, `, not yet finalised at %d: see "varve upgrade --dry-run"`, s.LatestVersion)
	}
	if s.RetentionSeconds > 0 {
		fmt.Fprintf(out, "; default retention %s", formatRetention(time.Duration(s.RetentionSeconds)*time.Second))
	}
	fmt.Fprintln(out)
	if len(s.LogStores) > 0 {
		fmt.Fprintln(out, "Log     ", strings.Join(s.LogStores, "\n         "))
	}
}

func formatRetention(retention time.Duration) string {
	const day = 24 * time.Hour
	if retention%day == 0 {
		return fmt.Sprintf("%dd", retention/day)
	}
	return retention.String()
}

func (d *Database) takeSettings(settings system.Settings) {
	level := settings.HotRows.Level()
	d.ReadOnly, d.HotRowsLevel = settings.ReadOnly, string(level)
	if level == hotrows.Pipelined {
		d.PipelineHotRows = "on"
	} else if level != "" {
		d.PipelineHotRows = "off"
	}
}

func (d Database) stateAndMode() string {
	text := d.State
	if d.ReadOnly {
		text += ", read-only"
	}
	if d.HotRowsLevel != "" {
		text += ", hot rows " + d.HotRowsLevel
	}
	return text
}
