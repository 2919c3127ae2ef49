package metrics

import (
	"maps"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/varvedb/varve/internal/txn"
)

// Series sends Prometheus metrics that share a prefix and some labels.
type Series struct {
	out    chan<- prometheus.Metric
	prefix string
	labels prometheus.Labels
}

// NewSeries returns the Series of a whole node.
func NewSeries(out chan<- prometheus.Metric) Series { return Series{out: out, prefix: "varve_"} }

func (s Series) with(label, value string) Series {
	labels := prometheus.Labels{label: value}
	maps.Copy(labels, s.labels)
	s.labels = labels
	return s
}

func (s Series) describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc(s.prefix+name, help, nil, s.labels)
}

// Counter sends a value that only rises.
func (s Series) Counter(name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help), prometheus.CounterValue, value)
}

// Gauge sends a value that may also fall.
func (s Series) Gauge(name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help), prometheus.GaugeValue, value)
}

// Flag sends a gauge that is 1 or 0.
func (s Series) Flag(name, help string, set bool) {
	value := 0.0
	if set {
		value = 1
	}
	s.Gauge(name, help, value)
}

// Times sends a gauge of Unix time for each value of a label.
func (s Series) Times(name, help, label string, times map[string]time.Time) {
	for key, at := range times {
		s.with(label, key).Gauge(name, help, float64(at.Unix()))
	}
}

func (s Series) counters(name, help, label string, values map[string]int64) {
	for key, value := range values {
		s.with(label, key).Counter(name, help, float64(value))
	}
}

// waitBuckets are in milliseconds. They are some of package histogram's, since each is a series.
var waitBuckets = []time.Duration{10, 25, 50, 100, 150, 200, 250, 300, 500, 1000, 2000, 5000, 30000}

func (s Series) waits(w txn.Waits) {
	var sum time.Duration
	for cause := range txn.Causes {
		sum += w.Causes[cause]
		s.with("cause", cause.String()).Counter("commit_cause_seconds_total", "What acknowledged commits waited for.", w.Causes[cause].Seconds())
	}
	buckets := map[float64]uint64{}
	for _, limit := range waitBuckets {
		buckets[float64(limit)/1000] = w.Commits.AtMost(limit * time.Millisecond)
	}
	desc := s.describe("commit_wait_seconds", "How long acknowledged commits waited for locks, uploads, backpressure and the log.")
	s.out <- prometheus.MustNewConstHistogram(desc, w.Commits.Total(), sum.Seconds(), buckets)
	s.counters("commit_failures_total", "Commits that failed, other than by a conflict.", "outcome",
		map[string]int64{"not_committed": int64(w.NotCommitted), "unknown": int64(w.Unknown)})
}
