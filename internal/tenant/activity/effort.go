package activity

import (
	"time"

	"github.com/varvedb/varve/internal/base"
)

// Go does not say how much processor time a goroutine has had, and a statement's own time includes its waits. So it is estimated.
const (
	effortPerCall        = 30 * time.Microsecond
	effortPerRowExamined = 500 * time.Nanosecond
	effortPerRowAffected = 10 * time.Microsecond
)

// Effort estimates the processor time that each database's statements have taken on this node so far.
func (r *Recorder) Effort() map[base.DatabaseID]time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	efforts := make(map[base.DatabaseID]time.Duration, len(r.databases))
	for id, d := range r.databases {
		sum := d.other.effort()
		for _, e := range d.entries {
			sum += e.effort()
		}
		efforts[id] = sum
	}
	delete(efforts, NoDatabase)
	return efforts
}

func (e *entry) effort() time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.earlier.effort() + e.recent.Previous.effort() + e.recent.Current.effort()
}

func (t *Totals) effort() time.Duration {
	return time.Duration(t.Calls)*effortPerCall + time.Duration(t.RowsExamined)*effortPerRowExamined + time.Duration(t.RowsAffected)*effortPerRowAffected
}
