// Package status describes a cluster to a person: as a web page, as text, and as
// the JSON that both are made from.
package status

import (
	"math"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/server/metrics"
	"github.com/varvedb/varve/internal/tenant/activity"
	"github.com/varvedb/varve/internal/txn"
)

// Status is a cluster, or a node that serves alone, at one moment.
type Status struct {
	Time     time.Time `json:"time"`
	Warnings []string  `json:"warnings"`
	Store    Store     `json:"store"`
	Policy   *Policy   `json:"backup_policy"` // nil if there is none
	Figures
	// StoredBytes is what the databases that have names take of the store, as far as they have been measured.
	StoredBytes            int64   `json:"stored_bytes"`
	StorageDollarsPerMonth float64 `json:"storage_dollars_per_month"`
	// Timeline has a point for every StepSeconds up to Time. Only the page is sent it.
	Timeline    []Figures  `json:"timeline,omitempty"`
	StepSeconds float64    `json:"step_seconds,omitzero"`
	Nodes       []Node     `json:"nodes"`
	Databases   []Database `json:"databases"`
	Windows     []Window   `json:"restorable"`

	keyless map[string]string // for each warning that quotes the key of a row, the same without that
}

// Figures sum up some recent activity.
type Figures struct {
	CommitsPerSecond float64 `json:"commits_per_second"`
	FailedCommits    uint64  `json:"failed_commits"`
	P50Millis        float64 `json:"p50_ms"`
	P99Millis        float64 `json:"p99_ms"`
	// CauseMillis divides the mean wait between its causes.
	CauseMillis map[string]float64 `json:"cause_ms,omitempty"`
	// DollarsPerMonth is for requests, at S3's prices. Storage comes on top.
	DollarsPerMonth float64 `json:"dollars_per_month"`
}

// Node is one process. Load is in transactions a second, as roughly as placement needs it.
type Node struct {
	Name        string `json:"name"`
	State       string `json:"state"`
	MySQL       string `json:"mysql"`
	Peer        string `json:"peer"`
	Databases   int    `json:"databases"`
	Load        int64  `json:"load"`
	CachedBytes int64  `json:"cached_bytes"`
	CacheBytes  int64  `json:"cache_bytes"`
	Zone        string `json:"zone"`
	// Pressure is the share that its databases use of its scarcest resource.
	Pressure float64 `json:"pressure"`
	Scarcest string  `json:"scarcest"`
	// The rest is zero if it did not answer.
	Version     string `json:"version"`
	Connections int    `json:"connections"`
	Figures
}

// Database is one that has a name. If it is closed, it has no Owner.
type Database struct {
	Name        string `json:"name"`
	ID          string `json:"id"`
	State       string `json:"state"` // open, warming, closed, or unknown if its owner has not said
	Owner       string `json:"owner"`
	Standby     string `json:"standby"`
	Load        int64  `json:"load"`
	CachedBytes int64  `json:"cached_bytes"`
	Pace        int    `json:"pace"`
	ReadOnly    bool   `json:"read_only,omitempty"`
	Backup      Backup `json:"backup"`
	// HotRowsLevel is set if the database has one of its own. PipelineHotRows is then "on" or "off".
	HotRowsLevel    string `json:"hot_rows_level,omitempty"`
	PipelineHotRows string `json:"pipeline_hot_rows,omitempty"`
	Figures
	activity.Size
	StorageDollarsPerMonth float64          `json:"storage_dollars_per_month"`
	CheckpointLagSeconds   float64          `json:"checkpoint_lag_seconds"`
	HotRows                []metrics.HotRow `json:"hot_rows,omitempty"`
	Rates                  []int            `json:"rates,omitempty"` // commits a second in each step of the last minute

	id base.DatabaseID
}

// Window is the times to which a database can be restored.
type Window struct {
	Name             string    `json:"name"`
	ID               string    `json:"id"`
	Dropped          bool      `json:"dropped"`
	RetentionSeconds float64   `json:"retention_seconds"`
	Earliest         time.Time `json:"earliest"`
	Latest           time.Time `json:"latest"`
}

func figuresOf(recent, spending metrics.Activity) Figures {
	w := recent.Waits
	commits := w.Commits.Total()
	f := Figures{
		CommitsPerSecond: round(recent.PerSecond(float64(commits))), FailedCommits: w.NotCommitted + w.Unknown,
		P50Millis: millis(w.Commits.Quantile(0.5)), P99Millis: millis(w.Commits.Quantile(0.99)),
		DollarsPerMonth: round(spending.PerSecond(spending.Dollars) * objstore.BillingMonth.Seconds()),
	}
	if commits > 0 {
		f.CauseMillis = map[string]float64{}
		for cause := range txn.Causes {
			f.CauseMillis[cause.String()] = millis(w.Causes[cause] / time.Duration(commits))
		}
	}
	return f
}

func currentFigures(t metrics.Timeline) Figures {
	return figuresOf(t.Last(metrics.WaitsOver), t.Last(metrics.CostOver))
}

func millis(d time.Duration) float64 { return round(d.Seconds() * 1000) }
func round(x float64) float64        { return math.Round(x*100) / 100 }

// WithoutPlots leaves out what only the page draws.
func (s Status) WithoutPlots() Status {
	s.Timeline, s.StepSeconds, s.Databases = nil, 0, slices.Clone(s.Databases)
	for i := range s.Databases {
		s.Databases[i].Rates = nil
	}
	return s
}
