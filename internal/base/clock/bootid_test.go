package clock_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

func TestOnlyAPeerOnThisMachineIsDismissed(t *testing.T) {
	const ms = time.Millisecond
	type answer struct{ ahead, trip time.Duration } // how far the peer's clock is ahead, and the round trip
	for name, c := range map[string]struct {
		bootID        []byte
		answers       []answer
		another, this bool
	}{
		"a container":                       {clock.BootID(), []answer{{0, 600 * ms}, {0, ms}}, false, true},
		"a container of an older release":   {nil, []answer{{0, ms}}, false, true},
		"booted in the same millisecond":    {[]byte("another"), []answer{{0, ms}}, len(clock.BootID()) > 0, len(clock.BootID()) == 0},
		"a clone that has a hiccup":         {clock.BootID(), []answer{{150 * ms, ms}, {150 * ms, 600 * ms}}, true, false},
		"a hiccup before anything is known": {nil, []answer{{150 * ms, 600 * ms}}, false, false},
		"a hiccup, and then a quick answer": {nil, []answer{{-150 * ms, 600 * ms}, {-150 * ms, ms}}, true, false},
	} {
		var machine clock.Machine
		var another bool
		for _, a := range c.answers {
			asked := clock.Instant(time.Hour)
			another = machine.IsAnother(c.bootID, asked, asked.Add(a.ahead+a.trip/2), asked.Add(a.trip))
		}
		if another != c.another || machine.IsThis() != c.this {
			t.Errorf("%s: another is %v, and this is %v", name, another, machine.IsThis())
		}
	}
}
