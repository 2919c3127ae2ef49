package suspension

import (
	"testing"
	"time"
)

// bench is a monitor with no network, whose ticks the test gives.
type bench struct {
	*Monitor
	*Tracker
}

func newBench(v *verdict) bench {
	m := &Monitor{suspects: map[*Tracker]sighting{}}
	m.verdict.Store(v)
	return bench{m, m.NewTracker("u@%", nil)}
}

// suspectAfter lets some ticks pass.
func (b bench) suspectAfter(ticks int) bool {
	for range ticks {
		b.sample(b.verdict.Load())
	}
	return len(b.suspects) > 0
}

func TestOnlyUnusualWorkIsSuspect(t *testing.T) {
	b := newBench(&verdict{})
	b.Begin("select sum(v) from t where day = ?")
	b.StallBegan()
	if b.suspectAfter(100) {
		t.Error("a statement that only waits is suspect")
	}
	b.StallEnded()
	if b.suspectAfter(minTicks-1) || !b.suspectAfter(1) || !b.suspectAfter(10-minTicks) {
		t.Errorf("the first of its shape is not suspect from %d ticks on", minTicks)
	}
	b.End(true)
	if b.suspectAfter(0) {
		t.Error("it is suspect after its end")
	}
	for range 2 { // the one that fails teaches nothing
		b.Begin("select sum(v) from t where day = ?")
		if b.suspectAfter(20) || !b.suspectAfter(1) {
			t.Error("the next is not suspect from twice the usual work on")
		}
		b.End(false)
	}
}

func TestASessionIsSampledWhileItWorksAndNotWhileItIdles(t *testing.T) {
	b := newBench(&verdict{})
	sampledAfter := func(ticks int) bool {
		b.suspectAfter(ticks)
		_, sampled := b.trackers.Load(b.Tracker)
		return sampled
	}
	for range 2 {
		if sampledAfter(sampledTicks) {
			t.Error("an idle session is sampled")
		}
		b.Begin("select f(?)")
		if !sampledAfter(0) || !sampledAfter(3*sampledTicks) {
			t.Error("a running statement is not sampled")
		}
		b.End(true)
	}
}

func TestAfterADeathAnUntriedStatementIsSuspectFromItsStart(t *testing.T) {
	b := newBench(&verdict{waryUntil: time.Now().Add(time.Hour)})
	b.Begin("select f(?)")
	if !b.suspectAfter(0) {
		t.Error("it was not suspect at once")
	}
	b.StallBegan()
	if b.suspectAfter(1) {
		t.Error("it is suspect while it waits for a takeover")
	}
	b.Resume()
	if !b.suspectAfter(0) {
		t.Error("it was not suspect again")
	}
	b.End(false)
	b.Begin("select f(?)")
	if b.suspectAfter(1) {
		t.Error("a shape that the node has outlived is suspect")
	}
}

func TestAShortageIsBlamedOnlyOnStatementsThatBeganBeforeIt(t *testing.T) {
	cause := newBench(&verdict{})
	victim := bench{cause.Monitor, cause.NewTracker("v@%", nil)}
	cause.cfg.ShortOfMemory = func() bool { return true }
	cause.Begin("select f(?)")
	cause.suspectAfter(minTicks)
	cause.sampleMemory()
	time.Sleep(time.Millisecond)
	victim.Begin("select ?")
	victim.suspectAfter(minTicks)
	r, _ := cause.nextReport(new(uint64))
	if len(r.Suspects) != 1 || r.Suspects[0].Account != "u@%" || !r.Suspects[0].ShortOfMemory {
		t.Errorf("the suspects are %+v", r.Suspects)
	}
}

func TestWitnessesHearOfNoSuspectWhileThereIsMemory(t *testing.T) {
	b := newBench(&verdict{})
	b.Begin("select count(*) from t a, t b, t c")
	b.suspectAfter(100)
	if r, _ := b.nextReport(new(uint64)); len(r.Suspects) > 0 {
		t.Errorf("the suspects are %+v", r.Suspects)
	}
}

func TestAShortageIsBlamedOnTheStatementThatHoldsTheMemory(t *testing.T) {
	for holds, want := range map[int64]int{600: 1, 100: 2} { // in the second, something that is not counted has it
		cause := newBench(&verdict{})
		bystander := bench{cause.Monitor, cause.NewTracker("v@%", nil)}
		cause.cfg.ShortOfMemory, cause.cfg.MemoryInUse = func() bool { return true }, func() int64 { return 1000 }
		bystander.CountMemory(func() int64 { return 200 })
		cause.CountMemory(func() int64 { return holds })
		bystander.Begin("select count(*) from t a, t b, t c")
		bystander.suspectAfter(100)
		cause.Begin("select f(?)")
		cause.suspectAfter(minTicks)
		cause.sampleMemory()
		r, _ := cause.nextReport(new(uint64))
		if len(r.Suspects) != want || want == 1 && r.Suspects[0].Account != "u@%" {
			t.Errorf("when the cause holds %d bytes, the suspects are %+v", holds, r.Suspects)
		}
	}
}
