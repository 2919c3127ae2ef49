package clock_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

const ms = time.Millisecond

// bench is the true time, a machine's clock and a store's, all moved by hand.
type bench struct {
	*testing.T
	*clock.Checked
	elapsed   time.Duration
	machine   *clock.Faulty
	storeSkew time.Duration
	random    *rand.Rand
}

type trueClock struct{ *bench }

func (c trueClock) Wall() time.Time    { return c.truth() }
func (c trueClock) Now() clock.Instant { return clock.Instant(time.Hour + c.elapsed) }

func newBench(t *testing.T, seed uint64) *bench {
	b := &bench{T: t, random: rand.New(rand.NewPCG(seed, 0))}
	b.machine = clock.NewFaulty(trueClock{b})
	b.Checked = clock.NewChecked(b.machine)
	b.elapsed = b.upTo(time.Second)
	return b
}

func (b *bench) truth() time.Time { return time.Unix(1_800_000_000, 0).Add(b.elapsed) }
func (b *bench) upTo(most time.Duration) time.Duration {
	return time.Duration(b.random.Int64N(int64(most)))
}

// ask makes requests that take up to 200 ms each.
func (b *bench) ask(requests int) {
	for range requests {
		sent := b.Now()
		b.elapsed += b.upTo(100 * ms)
		date := b.truth().Add(b.storeSkew).Truncate(time.Second)
		b.elapsed += b.upTo(100 * ms)
		b.Observe(date, sent)
	}
}

func (b *bench) expect(state clock.State, within time.Duration) {
	b.Helper()
	if got, wrongBy := b.Status().State, b.Wall().Sub(b.truth()); got != state || wrongBy.Abs() > within {
		b.Fatalf("the clock is in state %d and wrong by %v; want state %d, within %v", got, wrongBy, state, within)
	}
}

func TestARightClockIsUsedExactly(t *testing.T) {
	b := newBench(t, 1)
	b.expect(clock.Unchecked, 0)
	for range 10_000 {
		b.ask(1)
		b.elapsed += b.upTo([]time.Duration{ms, 5 * time.Second, time.Hour}[b.random.IntN(3)])
		b.expect(clock.Agreed, 0)
	}
}

// Some servers renew their Date header once a second, so it lags by up to a second more.
func TestABusyNodeBearsALaggingDate(t *testing.T) {
	b := newBench(t, 1)
	b.storeSkew = -999 * ms
	b.ask(20)
	for range 1000 {
		b.ask(1)
		b.expect(clock.Agreed, 0)
	}
}

func TestAJumpIsCorrectedAtOnceAndLeavesNoTrace(t *testing.T) {
	for _, jump := range []time.Duration{3 * time.Second, 50 * time.Second, 5 * time.Hour} {
		for _, idle := range []time.Duration{0, 24 * time.Hour} {
			for _, sign := range []time.Duration{1, -1} {
				b := newBench(t, uint64(jump))
				b.ask(1)
				b.elapsed += idle
				b.machine.Set(sign*jump, 0)
				b.expect(clock.Corrected, 700*ms)
				b.ask(100)
				b.expect(clock.Corrected, 200*ms)
				b.machine.Set(0, 0)
				b.expect(clock.Agreed, 0)
			}
		}
	}
}

func TestAFreshClockIsNeverOutByMoreThanMaxError(t *testing.T) {
	var worst time.Duration
	for seed := range uint64(300) {
		b := newBench(t, seed)
		b.ask(1)
		for range 300 {
			if b.random.IntN(10) == 0 {
				b.machine.Set(b.upTo(8*time.Second)-4*time.Second, 0.09*b.random.Float64()-0.045)
			}
			b.elapsed += b.upTo([]time.Duration{100 * ms, 12 * time.Second, time.Hour}[b.random.IntN(3)])
			if b.FreshFor() < 0 || b.random.IntN(2) == 0 {
				b.ask(1)
			}
			for more := 0; more < 2 && b.FreshFor() < 0; more++ {
				b.ask(1) // one reply alone may not move the time
			}
			if b.FreshFor() < 0 {
				t.Fatalf("seed %d: three true replies were set aside", seed)
			}
			worst = max(worst, b.Wall().Sub(b.truth()).Abs())
		}
	}
	t.Logf("the worst error was %v", worst)
	if worst > clock.MaxError {
		t.Fail()
	}
}

func TestAMachineThatStartsWrong(t *testing.T) {
	b := newBench(t, 1)
	b.machine.Set(-50*time.Second, 0)
	b.ask(1)
	if b.FreshFor() >= 0 {
		t.Error("a clock that the only reply contradicts is fit to stamp a commit")
	}
	b.ask(2)
	b.expect(clock.Corrected, 700*ms)

	b = newBench(t, 1)
	b.machine.Set(time.Hour, 0)
	b.ask(100)
	b.expect(clock.Disputed, time.Hour) // it could as well be the store that is wrong
	b.machine.Set(0, 0)
	b.expect(clock.Agreed, 0)
}

func TestOneWrongServerOfTheStoreIsIgnored(t *testing.T) {
	b := newBench(t, 1)
	for range 100 {
		b.storeSkew = 0
		b.ask(1)
		b.storeSkew = 30 * time.Second
		b.ask(3)
		b.expect(clock.Agreed, 0)
	}
}

// The allowance for drift grows while a node is idle, until it admits a date that is far out.
func TestOneWrongDateNeverMovesTheTime(t *testing.T) {
	for seed := range uint64(2000) {
		b := newBench(t, seed)
		state, within := clock.Agreed, time.Duration(0)
		if earlier := b.random.IntN(20); earlier > 0 { // or else the wrong date is the very first
			b.ask(earlier)
			if b.random.IntN(2) == 0 {
				b.machine.Set(5*time.Hour, 0)
				state, within = clock.Corrected, clock.MaxError
			}
		}
		b.elapsed += b.upTo([]time.Duration{10 * time.Second, 20 * time.Minute, 48 * time.Hour}[b.random.IntN(3)])
		b.storeSkew = b.upTo([]time.Duration{3 * time.Second, time.Minute, time.Hour}[b.random.IntN(3)])
		if b.random.IntN(2) == 0 {
			b.storeSkew = -b.storeSkew
		}
		b.ask(1)
		if b.Status().State != clock.Unchecked {
			b.expect(state, within)
		}
		b.storeSkew = 0
		for range 20 {
			b.ask(1)
			b.expect(state, within)
		}
	}
}

func TestAStoreWhoseClockJumpsFarIsNotFollowed(t *testing.T) {
	b := newBench(t, 1)
	b.ask(10)
	b.storeSkew = 365 * 24 * time.Hour
	b.ask(30)
	b.expect(clock.Disputed, 0)
	b.storeSkew = 0
	b.ask(30)
	b.expect(clock.Agreed, 0)
	b.machine.Set(time.Hour, 0)
	b.expect(clock.Corrected, 700*ms)
}

// Only the store's dates can show such a clock to be wrong. One that is ahead looks the same as a Date that lags.
func TestHowFarOutABusyNodeIsIfItsClockWasNeverRight(t *testing.T) {
	var behind, ahead time.Duration
	for seed := range uint64(300) {
		b := newBench(t, seed)
		b.machine.Set(b.upTo(4*time.Second)-2*time.Second, 0)
		b.ask(100)
		for range 100 {
			b.ask(1)
			wrongBy := b.Wall().Sub(b.truth())
			behind, ahead = max(behind, -wrongBy), max(ahead, wrongBy)
		}
	}
	t.Logf("it was up to %v behind, and %v ahead", behind, ahead)
	if behind > 400*ms || ahead > 1300*ms {
		t.Fail()
	}
}

func TestAClockThatIsSetRightIsUsedOnceTheDatesShowIt(t *testing.T) {
	b := newBench(t, 1)
	b.machine.Set(700*ms, 0)
	b.ask(100)
	b.machine.Set(0, 0)
	b.ask(30)
	b.expect(clock.Agreed, 0)
}

// The process is paused for an hour, with several requests under way. Its clocks run on.
func TestRepliesFromBeforeAPauseDoNotShiftACorrectedClock(t *testing.T) {
	b := newBench(t, 1)
	b.machine.Set(-20*time.Second, 0)
	b.ask(20)
	sent := b.Now()
	b.elapsed += time.Hour
	for range 5 {
		b.Observe(b.truth().Truncate(time.Second), sent)
		b.expect(clock.Corrected, 700*ms)
	}
}
