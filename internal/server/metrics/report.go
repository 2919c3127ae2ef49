package metrics

import (
	"math"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/txn"
)

// Activity is what happened in a stretch of time.
type Activity struct {
	Elapsed time.Duration `json:"elapsed"`
	Waits   txn.Waits     `json:"waits,omitzero"`
	Dollars float64       `json:"dollars,omitzero"` // for requests to the store
}

// PerSecond turns an amount that built up in this time into a rate.
func (a Activity) PerSecond(amount float64) float64 {
	if a.Elapsed <= 0 {
		return 0
	}
	return amount / a.Elapsed.Seconds()
}

// Timeline is consecutive steps, of which the last has just ended.
type Timeline []Activity

func (t Timeline) then(step Activity, limit int) Timeline {
	return append(t[max(0, len(t)+1-limit):], step)
}

// Last returns the sum of the steps that cover d.
func (t Timeline) Last(d time.Duration) (sum Activity) {
	for _, step := range t[max(0, len(t)-int(d/Step)):] {
		sum = Activity{sum.Elapsed + step.Elapsed, sum.Waits.Plus(step.Waits), sum.Dollars + step.Dollars}
	}
	return sum
}

// Beside adds up two nodes' timelines. It lines them up by their ends, so it trusts neither's time of day.
func (t Timeline) Beside(other Timeline) Timeline {
	if len(t) < len(other) {
		t, other = other, t
	}
	sum := slices.Clone(t)
	for i, step := range other {
		s := &sum[len(t)-len(other)+i]
		*s = Activity{max(s.Elapsed, step.Elapsed), s.Waits.Plus(step.Waits), s.Dollars + step.Dollars}
	}
	return sum
}

// Report is a node's recent past.
type Report struct {
	Timeline  Timeline                           `json:"timeline"`
	Databases map[base.DatabaseID]DatabaseReport `json:"databases"`
}

// Waits are reported over a short time, to be current. Cost is reported over a long
// one, because checkpoints spend in bursts.
const (
	WaitsOver = 10 * time.Second
	CostOver  = time.Minute
)

// DatabaseReport is an open database's recent past.
type DatabaseReport struct {
	Recent, Spending Activity // over WaitsOver and CostOver
	Rates            []int    // of commits a second, in each step
	CheckpointLag    time.Duration
	Warm             bool
	LongestLockWait  time.Duration `json:",omitempty"` // of those that have not ended
	// Corruption has a sentence for each table or index that cannot be read in full.
	Corruption []string `json:",omitempty"`
	HotRows    []HotRow `json:",omitempty"`
}

// Report returns what has been sampled.
func (m *Monitor) Report() Report {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := Report{Timeline: slices.Clone(m.timeline), Databases: map[base.DatabaseID]DatabaseReport{}}
	for id, w := range m.databases {
		stats := w.manager.DB().Stats()
		d := DatabaseReport{Recent: w.timeline.Last(WaitsOver), Spending: w.timeline.Last(CostOver), CheckpointLag: stats.CheckpointLag, Warm: stats.Warm}
		d.Spending.Waits = txn.Waits{}
		d.Corruption, d.HotRows = describeCorruption(w.manager.DB()), w.hotRows
		for _, oldest := range w.manager.Blocked(1) {
			d.LongestLockWait = time.Since(oldest.Since)
		}
		for _, step := range w.timeline {
			d.Rates = append(d.Rates, int(math.Ceil(step.PerSecond(float64(step.Waits.Commits.Total())))))
		}
		r.Databases[id] = d
	}
	return r
}

func describeCorruption(d *db.DB) (lines []string) {
	if err := d.Stuck(); err != nil {
		lines = append(lines, err.Error())
	}
	for _, c := range d.Corruption() {
		lines = append(lines, c.Err.Error())
	}
	return lines
}
