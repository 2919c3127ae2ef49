package sim

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// The fastest clock gains 9.4% on the slowest, and a successor allows for 10%.
const slowestRate, fastestRate = 0.955, 1.045

// badClock is as wrong as a process's clock is allowed to be: its time of day is
// anything at all, and its monotonic time runs fast or slow.
type badClock struct {
	started time.Time
	uptime  time.Duration // at started
	rate    float64
	skew    atomic.Int64 // a time.Duration
}

func drawClock(d dice) *badClock {
	c := &badClock{
		started: time.Now(),
		uptime:  oneOf(d, ms, d.between(ms, 1000*time.Hour)),
		rate:    oneOf(d, slowestRate, 1, fastestRate),
	}
	c.jump(d)
	return c
}

func (c *badClock) jump(d dice) {
	most := oneOf(d, 0, time.Second, time.Hour)
	c.skew.Store(int64(d.between(-most, most)))
}

func (c *badClock) Wall() time.Time { return time.Now().Add(time.Duration(c.skew.Load())) }

func (c *badClock) Now() clock.Instant {
	return clock.Instant(c.uptime + time.Duration(c.rate*float64(time.Since(c.started))))
}

// checkedClock is a process's clock in a run whose store tells the time. Its time of day
// drifts along with its monotonic clock, and often errs by little, which is the hardest to see.
type checkedClock struct {
	*clock.Faulty
	rate float64
}

func (c *checkedClock) jump(d dice) {
	most := oneOf(d, 0, 3*time.Second, 3*time.Second, 50*time.Second, 5*time.Hour)
	c.Set(d.between(-most, most), c.rate-1)
}

// rightClock never errs.
type rightClock struct{ clock.Clock }

func (rightClock) jump(dice) {}

// ntpClock is right, and its kernel says so. What errs is the dates that its process gets from the store.
type ntpClock struct {
	clock.Sampled
	dates *clock.Faulty
}

func (c *ntpClock) jump(d dice) {
	most := oneOf(d, 0, time.Second, 3*time.Second, 50*time.Second)
	c.dates.Set(d.between(-most, most), 0)
}

// clocks is which kind a run's processes have.
type clocks string

const (
	unchecked    clocks = "unchecked" // the store does not tell the time
	checked      clocks = "checked"
	right        clocks = "right"        // the store tells the time, and every process has it too
	synchronised clocks = "synchronised" // every process has the time from NTP, and the store tells a wrong one
)

// machineClock is a process's clock, which a fault can make jump.
type machineClock interface {
	clock.Clock
	jump(dice)
}

// draw returns a new clock, and the rate of its monotonic time.
func (kind clocks) draw(d dice) (_ machineClock, rate float64) {
	switch bad := drawClock(d); kind {
	case checked:
		c := &checkedClock{Faulty: clock.NewFaulty(clock.Runtime()), rate: bad.rate}
		c.jump(d)
		return c, c.rate
	case right:
		return rightClock{clock.Runtime()}, 1
	case synchronised:
		c := &ntpClock{Sampled: clock.Sampled{Clock: clock.Runtime(), Every: oneOf(d, 2*time.Second, 4*time.Second)}, dates: clock.NewFaulty(clock.Runtime())}
		c.jump(d)
		return c, 1
	default:
		return bad, bad.rate
	}
}

// setClock does what a starting node and its operator do: the node asks the store for the
// time, and does not go on until a clock that is far out has been put right.
func (p *process) setClock() {
	c, ok := p.clock.(*checkedClock)
	for (ok || p.world.plan.clocks == synchronised) && p.ctx.Err() == nil {
		vouched, err := p.env.CheckClock()
		switch {
		case vouched:
			return
		case err == nil:
		case !ok:
			p.world.fail("needless refusal: %s does not start: %v", p.name, err)
			return
		default:
			p.world.count("clocks: too wrong to start", 1)
			c.Set(0, c.rate-1)
		}
		p.env.Store.List(p.ctx, "probe/", "", 1)
	}
}

// checkCommitTime wants a commit's time to be near the true time at which it was made, which
// is what a restore goes by: within clock.MaxError, and with right clocks within the operation.
func (w *world) checkCommitTime(o *op) {
	if w.plan.clocks == unchecked || o.commit.Time == 0 {
		return
	}
	limit := clock.MaxError
	if w.plan.clocks != checked {
		limit = ms // commits of one instant are a microsecond apart
	}
	at := o.commit.Time.Time()
	wrongBy := max(o.at.Sub(at), time.Until(at), 0)
	if wrongBy > limit {
		w.fail("wrong time: %v has the time %v, which is out by %v", o, o.commit.Time, wrongBy)
	}
	w.count(fmt.Sprintf("clocks: %s commits within %v", w.plan.clocks, (wrongBy+500*ms).Truncate(500*ms)), 1)
}
