package clock

import (
	"testing"
	"time"
)

func TestAnAnchorEndsWhenTheTimeOfDayLeaps(t *testing.T) {
	anchor := reading{wall: time.Unix(1e9, 0), at: 7}
	if at, ok := anchor.after(time.Millisecond, anchor.wall.Add(time.Millisecond)); !ok || at.Sub(anchor.at) != time.Millisecond {
		t.Errorf("with both clocks in step: %v, %v", at, ok)
	}
	if _, ok := anchor.after(time.Millisecond, anchor.wall.Add(time.Minute)); ok {
		t.Error("the anchor outlived a suspend")
	}
}

func TestALeaseEndsAnAnchorThatHasMissedASuspend(t *testing.T) {
	lastAnchor.Store(&reading{wall: time.Now(), at: sinceBoot().Add(-time.Minute)})
	exact := System{}.Now()
	if behind := exact.Sub(NewChecked(System{}).glance().at); behind >= minStep {
		t.Errorf("a reading is %v behind an earlier one", behind)
	}
}
