package fernleaf

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/lab/bench/load"
)

// tally counts what has happened since the run began.
type tally struct {
	commits, reads                atomic.Int64
	conflicts, failures, unknown  atomic.Int64
	retried, refusals, turnedAway atomic.Int64
	lastFailure                   atomic.Pointer[error]
}

// Counts is what happened in a stretch of time.
type Counts struct {
	Commits   int64 `json:"commits"`
	Reads     int64 `json:"reads"`
	Conflicts int64 `json:"conflicts"` // returned to the client, which retried
	Failures  int64 `json:"failures"`  // other errors that were retried
	Unknown   int64 `json:"unknown_outcomes"`
	// Only a mix counts these.
	Retried    int64 `json:"retried"`     // commits that took more than one try
	Refusals   int64 `json:"refusals"`    // tries that a hot row had no room for
	TurnedAway int64 `json:"turned_away"` // transactions that the client gave up on
}

func (t *tally) since(old Counts) Counts {
	return Counts{
		t.commits.Load() - old.Commits, t.reads.Load() - old.Reads,
		t.conflicts.Load() - old.Conflicts, t.failures.Load() - old.Failures, t.unknown.Load() - old.Unknown,
		t.retried.Load() - old.Retried, t.refusals.Load() - old.Refusals, t.turnedAway.Load() - old.TurnedAway,
	}
}

// driver sends the traffic. Rates and costs are of what finished between from
// and to; waits are of what was due then, however late it finished.
type driver struct {
	*run
	start, from, to time.Time

	plain, image, cold, flooded, read load.Waits
	plainOrCold                       load.Waits // only if there are cold reads
	quiet                             load.Waits // those of plain that were in the quieter half of the databases
	edit, cooler                      load.Waits // those of plain that were edits, and sales of other than the hottestPhotos
	batch, otherWriter, plainReader   load.Waits // those of plain that a Variety has changed
	recent                            load.Waits // of the workload's main kind, since the last tick
	unsent                            atomic.Int64
}

func (r *run) drive(ctx context.Context) (*Traffic, error) {
	d := &driver{run: r, start: time.Now()}
	d.from = d.start.Add(r.Warmup)
	d.to = d.from.Add(r.Duration)

	traffic := &Traffic{}
	var ticker sync.WaitGroup
	done := make(chan struct{})
	ticker.Go(func() { traffic.Timeline = d.tick(done) })

	group, ctx := errgroup.WithContext(ctx)
	send := func(rate float64, seed uint64, do func(context.Context, time.Time) error) {
		schedule := load.Schedule{PerSecond: rate, Duration: r.Warmup + r.Duration, Workers: r.Connections, Seed: seed, Finish: r.Finish}
		if r.Workload.isMix() && rate > 0 {
			schedule.Workers *= handlersPerConnection
		}
		group.Go(func() error {
			return schedule.Run(ctx, func(_ int, due time.Time) error {
				if time.Since(d.to) > r.Drain {
					d.unsent.Add(1)
					return nil
				}
				return do(ctx, due)
			})
		})
	}
	for i, s := range d.streams() {
		send(s.rate, r.Seed+uint64(i), s.send)
	}
	group.Go(func() error { return d.measure(ctx, traffic) })
	err := group.Wait()
	close(done)
	ticker.Wait()

	traffic.Unsent = d.unsent.Load()
	traffic.Plain, traffic.Images, traffic.Cold = take(&d.plain), take(&d.image), take(&d.cold)
	traffic.PlainOrCold, traffic.Quiet = take(&d.plainOrCold), take(&d.quiet)
	traffic.Flooded, traffic.ReadWaits = take(&d.flooded), take(&d.read)
	traffic.Edits, traffic.Cooler = take(&d.edit), take(&d.cooler)
	traffic.Batches, traffic.OtherWriters, traffic.PlainReaders = take(&d.batch), take(&d.otherWriter), take(&d.plainReader)
	if r.distance != nil {
		traffic.DistanceMs = milliseconds(r.distance.Mean())
	}
	return traffic, err
}

// stream is one kind of arrival.
type stream struct {
	rate float64
	send func(ctx context.Context, due time.Time) error
}

func (d *driver) streams() []stream {
	main, reads := stream{d.Rate, d.sendSale}, stream{d.ReadRate, d.sendRead}
	switch d.Workload {
	case PointReads:
		return []stream{{d.Rate, d.sendRead}}
	case Vouchers:
		return []stream{{d.Rate, d.sendVoucher}}
	case Stock:
		main.send = d.sendBid
	case Mix, OneRow:
		main.send, reads.send = d.sendTransaction, d.sendView
		if d.Rate == 0 && d.ReadRate > 0 { // or a faster server's commits would each bear the cost of fewer reads
			return []stream{{0, d.sendTransactionAndView}}
		}
	case FloodedRow:
		main, reads.send = stream{d.Rate + d.FloodRate, d.sendTransaction}, d.sendView
	}
	if reads.rate == 0 {
		return []stream{main}
	}
	return []stream{main, reads}
}

func (d *driver) sendTransactionAndView(ctx context.Context, due time.Time) error {
	if err := d.sendTransaction(ctx, due); err != nil {
		return err
	}
	return d.sendView(ctx, time.Now())
}

func (d *driver) sendSale(ctx context.Context, due time.Time) error {
	s := d.sale(d.sales.Add(1))
	if err := d.sell(ctx, s); err != nil {
		return err
	}
	d.tally.commits.Add(1)
	switch {
	case s.image != nil:
		d.record(&d.image, due)
	case s.archiveID != 0:
		d.record(&d.cold, due)
	default:
		d.recent.Record(d.record(&d.plain, due))
		if d.tenants[s.database].quiet {
			d.record(&d.quiet, due)
		}
	}
	return nil
}

// sendSimple is for a workload that has one database, and one kind of transaction.
func (d *driver) sendSimple(ctx context.Context, due time.Time, try func(*conn) error) error {
	err := d.retry(ctx, d.tenants[0].pool, try)
	if err == nil {
		d.tally.commits.Add(1)
		d.recent.Record(d.record(&d.plain, due))
	}
	return err
}

func (d *driver) sendRead(ctx context.Context, due time.Time) error {
	if err := d.browse(ctx, d.reads.Add(1)); err != nil {
		return err
	}
	d.tally.reads.Add(1)
	wait := d.record(&d.read, due)
	if d.Workload == PointReads {
		d.recent.Record(wait)
	}
	return nil
}

func (d *driver) record(waits *load.Waits, due time.Time) time.Duration {
	wait := time.Since(due)
	if !due.Before(d.from) {
		waits.Record(wait)
		if d.ColdShare > 0 && (waits == &d.plain || waits == &d.cold) {
			d.plainOrCold.Record(wait)
		}
	}
	return wait
}

// measure reads the counters of the client and the servers at both ends of the measured time.
func (d *driver) measure(ctx context.Context, traffic *Traffic) error {
	if err := d.sleepUntil(ctx, d.from); err != nil {
		return err
	}
	start, counts := time.Now(), d.tally.since(Counts{})
	before, errBefore := d.measureServers(ctx)
	if err := d.sleepUntil(ctx, d.to); err != nil {
		return err
	}
	traffic.Seconds, traffic.Counts = time.Since(start).Seconds(), d.tally.since(counts)
	traffic.CommitsPerSecond = float64(traffic.Commits) / traffic.Seconds
	traffic.ReadsPerSecond = float64(traffic.Reads) / traffic.Seconds
	traffic.TurnedAwayPercent = 100 * float64(traffic.TurnedAway) / float64(max(traffic.Commits+traffic.TurnedAway, 1))
	after, errAfter := d.measureServers(ctx)
	units := traffic.Commits
	if d.Workload == PointReads {
		units = traffic.Reads
	}
	// A server that is down or has restarted, as in a failover, leaves the costs unknown.
	if errBefore == nil && errAfter == nil && units > 0 {
		traffic.Cost = costOf(before, after, units)
	}
	return nil
}

func (d *driver) sleepUntil(ctx context.Context, t time.Time) error {
	select {
	case <-time.After(time.Until(t)):
		return nil
	case <-d.Finish:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (d *driver) tick(done <-chan struct{}) (timeline []Tick) {
	counts := d.tally.since(Counts{})
	for last, ticks := d.start, time.Tick(d.Interval); ; last = time.Now() {
		select {
		case <-ticks:
		case <-done:
			return timeline
		}
		tick := Tick{At: time.Since(d.start).Seconds(), Seconds: time.Since(last).Seconds(), Counts: d.tally.since(counts), Waits: take(&d.recent)}
		counts = d.tally.since(Counts{})
		if err := d.tally.lastFailure.Swap(nil); err != nil {
			tick.LastFailure = (*err).Error()
		}
		timeline = append(timeline, tick)
		if d.OnTick != nil {
			d.OnTick(tick)
		}
	}
}
