package clock_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// hearPeer compares the clock with that of its only peer, which is so far ahead of the true time.
func (b *bench) hearPeer(ahead time.Duration) {
	p := clock.PeerTime{Asked: b.Now(), Heard: b.Now().Add(ms), Told: b.truth().Add(ahead), Elsewhere: true}
	b.elapsed += ms
	if !b.AgreesWith(p) {
		b.DiffersFrom(p)
	}
}

func TestAPeerShowsAnErrorThatCoarseDatesHide(t *testing.T) {
	for _, wrongBy := range []time.Duration{300 * ms, -300 * ms} {
		b := newBench(t, 1)
		b.machine.Set(wrongBy, 0)
		for range 10 {
			b.ObserveDate(clock.Date{Time: b.truth().Add(-time.Second), Dating: clock.Stale}, b.Now())
			b.elapsed += time.Second
		}
		if doubts := b.Doubts(); len(doubts) > 0 {
			t.Fatalf("the dates alone raised %v", doubts)
		}
		b.hearPeer(0)
		if len(b.Doubts()) != 1 {
			t.Errorf("a clock that is %v out has the doubts %v", wrongBy, b.Doubts())
		}
	}
}

func TestTheDatesRefuteAWrongPeerOnce(t *testing.T) {
	for _, ahead := range []time.Duration{600 * ms, -600 * ms} {
		b := newBench(t, 1)
		b.ask(1)
		for range 10 {
			b.hearPeer(ahead)
			b.ask(10)
		}
		for range 10 { // in which the node is idle
			b.elapsed += time.Minute
			b.hearPeer(ahead)
			b.expect(clock.Agreed, 0)
			if doubts := b.Doubts(); len(doubts) > 0 {
				t.Fatalf("a peer that is %v out leaves the doubts %v", ahead, doubts)
			}
		}
	}
}

// Both may have been frozen.
func TestAPeerThatAgreesExcusesNoDatesThatAreAhead(t *testing.T) {
	b := newBench(t, 1)
	b.ask(20)
	b.storeSkew = 500 * ms
	b.ask(20)
	raised := b.Doubts()
	b.hearPeer(0)
	if doubts := b.Doubts(); len(doubts) != 1 || doubts[0] != raised[0] {
		t.Errorf("the doubts went from %v to %v", raised, doubts)
	}
}
