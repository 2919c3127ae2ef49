package metrics

import (
	"log/slog"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/txn"
)

const (
	// SlowCommit is a p99 wait that someone should look into.
	SlowCommit    = time.Second
	complainEvery = time.Minute
)

// advice is the next step when commits wait mostly for one cause.
var advice = [txn.Causes]string{
	txn.ForLocks:        "look for long transactions in SHOW PROCESSLIST",
	txn.ForUploads:      "large values are slow to reach the store; check the link to it",
	txn.ForBackpressure: "writes outrun checkpoints or the log; give the node more --memory, or move a database",
	txn.ForLog:          "the store is slow or throttling; run varve doctor",
}

// Blame returns why commits were slow. Every commit waits for the log, so only
// its excess over a usual commit is set against the other causes.
func Blame(w txn.Waits) txn.Cause {
	w.Causes[txn.ForLog] -= time.Duration(w.Commits.Total()) * min(w.Commits.Quantile(0.5), SlowCommit/4)
	return txn.Cause(slices.Index(w.Causes[:], slices.Max(w.Causes[:])))
}

// complain logs that a database's commits are slow, and why, for those who have no Prometheus.
func (w *watched) complain(log *slog.Logger, now time.Time) {
	recent := w.timeline.Last(WaitsOver).Waits
	p99 := recent.Commits.Quantile(0.99)
	if p99 <= SlowCommit || now.Sub(w.complained) < complainEvery {
		return
	}
	w.complained = now
	cause := Blame(recent)
	log.Warn("commits are slow", "db", w.manager.DB().ID(), "p99", p99.Round(time.Millisecond), "cause", cause.String(), "next", advice[cause])
}
