package fernleaf

import (
	"fmt"
	"io"
	"time"

	"github.com/varvedb/varve/internal/lab/bench/load"
)

// Report is the result of a run in which every answer was right. The parts that
// its workload did not have are nil.
type Report struct {
	Workload      Workload    `json:"workload"`
	Seed          uint64      `json:"seed"`
	Load          *Throughput `json:"load,omitzero"`
	IndexRangesMs []float64   `json:"index_ranges_ms,omitzero"`
	Scan          *Throughput `json:"scan,omitzero"`
	Traffic       *Traffic    `json:"traffic,omitzero"`
	Audited       int64       `json:"sales_audited,omitzero"`
	AuditSeconds  float64     `json:"audit_seconds,omitzero"`
}

// Throughput describes bulk work.
type Throughput struct {
	Rows        int64   `json:"rows"`
	Seconds     float64 `json:"seconds"`
	MBPerSecond float64 `json:"mb_per_second"`
}

func newThroughput(rows, bytes int64, took time.Duration) *Throughput {
	return &Throughput{Rows: rows, Seconds: took.Seconds(), MBPerSecond: float64(bytes) / 1e6 / took.Seconds()}
}

// Traffic describes the measured time, which follows the warm-up.
type Traffic struct {
	Seconds          float64 `json:"seconds"`
	CommitsPerSecond float64 `json:"commits_per_second"`
	ReadsPerSecond   float64 `json:"reads_per_second"`
	Counts
	// TurnedAwayPercent is of the transactions that ended. Those are in no rate, and among no waits.
	TurnedAwayPercent float64 `json:"turned_away_percent"`
	// Unsent arrivals were still in the backlog when the run gave up on it. If
	// there are any, the waits are too low.
	Unsent int64 `json:"unsent"`

	DistanceMs float64 `json:"distance_ms,omitzero"` // the mean that was in fact added to a round trip

	Plain        Waits  `json:"sales,omitzero"` // transactions with no image, no cold read and no flooded row
	Edits        Waits  `json:"edits,omitzero"`
	Cooler       Waits  `json:"sales_of_cooler_rows,omitzero"` // all but the hottestPhotos
	PlainReaders Waits  `json:"sales_with_plain_reads,omitzero"`
	Batches      Waits  `json:"batches,omitzero"`
	OtherWriters Waits  `json:"other_writers,omitzero"`
	Images       Waits  `json:"sales_with_image,omitzero"`
	Cold         Waits  `json:"sales_with_cold_read,omitzero"`
	PlainOrCold  Waits  `json:"sales_cold_or_not,omitzero"`
	Quiet        Waits  `json:"sales_in_quieter_half,omitzero"` // of the databases
	Flooded      Waits  `json:"sales_of_flooded_row,omitzero"`
	ReadWaits    Waits  `json:"point_reads,omitzero"`
	Cost         *Cost  `json:"cost,omitzero"`
	Timeline     []Tick `json:"timeline"`
}

// Waits are counted from when a request was due, and include its retries.
type Waits struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Most  float64 `json:"max_ms"`
}

func take(waits *load.Waits) Waits {
	s := waits.Take()
	return Waits{s.Count, milliseconds(s.P50), milliseconds(s.P99), milliseconds(s.P999), milliseconds(s.Most)}
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// Tick is one step of the timeline, which includes the warm-up.
type Tick struct {
	At      float64 `json:"at_seconds"`
	Seconds float64 `json:"seconds"`
	Counts
	Waits       Waits  `json:"waits"`
	LastFailure string `json:"last_failure,omitzero"`
}

func (t Tick) String() string {
	line := fmt.Sprintf("%5.0f s %6.0f commits/s %6.0f reads/s  p50 %6.1f  p99 %6.1f ms  %d retries",
		t.At, float64(t.Commits)/t.Seconds, float64(t.Reads)/t.Seconds, t.Waits.P50, t.Waits.P99, t.Conflicts+t.Failures)
	if t.LastFailure != "" {
		line += fmt.Sprintf("  (%.100s)", t.LastFailure)
	}
	return line
}

// Print writes the report for people.
func (r *Report) Print(out io.Writer) {
	r.Load.print(out, "load")
	if r.IndexRangesMs != nil {
		fmt.Fprintf(out, "index ranges    %.0f ms, of about %d scattered rows each\n", r.IndexRangesMs, shelfRows)
	}
	r.Scan.print(out, "table scan")
	if r.Traffic != nil {
		r.Traffic.print(out, r.Workload)
		fmt.Fprintf(out, "audit           the books balance: %d transactions, checked in %.1f s\n", r.Audited, r.AuditSeconds)
	}
}

func (t *Throughput) print(out io.Writer, name string) {
	if t != nil {
		fmt.Fprintf(out, "%-15s %d rows in %.1f s, %.1f MB/s\n", name, t.Rows, t.Seconds, t.MBPerSecond)
	}
}

func (t *Traffic) print(out io.Writer, workload Workload) {
	fmt.Fprintf(out, "rate            %.0f commits/s, %.0f reads/s\n", t.CommitsPerSecond, t.ReadsPerSecond)
	if t.Unsent > 0 {
		fmt.Fprintf(out, "FELL BEHIND     %d arrivals were never sent, so the waits are too low\n", t.Unsent)
	}
	if t.DistanceMs > 0 {
		fmt.Fprintf(out, "distance        %.2f ms a round trip, as measured\n", t.DistanceMs)
	}
	t.printWaits(out, workload)
	t.printCost(out, workload)
}

func (t *Traffic) printWaits(out io.Writer, workload Workload) {
	plain, reads := "sales", "point reads"
	if workload.isMix() {
		plain, reads = "transactions", "reads"
	}
	t.Plain.print(out, plain)
	t.Edits.print(out, "edits")
	t.Cooler.print(out, "cooler sales")
	t.PlainReaders.print(out, "plain readers")
	t.Batches.print(out, "batches")
	t.OtherWriters.print(out, "other writers")
	t.Quiet.print(out, "quieter half")
	t.Flooded.print(out, "flooded row")
	t.Images.print(out, "with image")
	t.Cold.print(out, "with cold read")
	t.PlainOrCold.print(out, "with or without")
	t.ReadWaits.print(out, reads)
	fmt.Fprintf(out, "retries         %d after conflicts (%.2f%% of commits), %d after failures, %d unknown outcomes resolved\n",
		t.Conflicts, 100*float64(t.Conflicts)/float64(max(t.Commits, 1)), t.Failures, t.Unknown)
	if workload.isMix() {
		fmt.Fprintf(out, "retried         %.2f%% of commits\n", 100*float64(t.Retried)/float64(max(t.Commits, 1)))
		fmt.Fprintf(out, "turned away     %d transactions (%.2f%%), which count in no figure above; hot rows refused %d tries\n", t.TurnedAway, t.TurnedAwayPercent, t.Refusals)
	}
}

func (t *Traffic) printCost(out io.Writer, workload Workload) {
	c, unit, perSecond := t.Cost, "commit", t.CommitsPerSecond
	if c == nil {
		return
	}
	if workload == PointReads {
		unit, perSecond = "read", t.ReadsPerSecond
	}
	fmt.Fprintf(out, "%-15s client CPU %.0f us", "per "+unit, c.ClientCPUMicros)
	if c.ServerCPUMicros > 0 {
		fmt.Fprintf(out, ", server CPU %.0f us", c.ServerCPUMicros)
	}
	if c.ZoneBytes > 0 {
		fmt.Fprintf(out, ", %.0f bytes across zones", c.ZoneBytes)
	}
	if c.Dollars > 0 {
		const secondsInMonth = 30 * 24 * 3600
		fmt.Fprintf(out, ", %.3f restarts in the server\n", c.Restarts)
		fmt.Fprintf(out, "%15s %.4f PUTs, %.4f GETs, %.0f bytes written, %.0f read, $%.2g\n", "", c.Puts, c.Gets, c.BytesWritten, c.BytesRead, c.Dollars)
		fmt.Fprintf(out, "store           %.0f PUT/s, %.0f GET/s, $%.0f a month in requests", c.Puts*perSecond, c.Gets*perSecond, c.Dollars*perSecond*secondsInMonth)
		if c.LogPuts > 0 {
			fmt.Fprintf(out, "\nlog stores      %.0f PUT/s, %.0f GET/s, $%.0f a month in requests and bytes", c.LogPuts*perSecond, c.LogGets*perSecond, c.LogDollars*perSecond*secondsInMonth)
		}
	}
	fmt.Fprintln(out)
}

func (w Waits) print(out io.Writer, name string) {
	if w.Count > 0 {
		fmt.Fprintf(out, "%-15s p50 %.1f, p99 %.1f, p99.9 %.1f, most %.1f ms, of %d\n", name, w.P50, w.P99, w.P999, w.Most, w.Count)
	}
}
