package simstore

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

func TestRequestsOfOnePeriodShareALatency(t *testing.T) {
	simulate(t, Correlated(), func(w world) {
		periods := map[time.Duration]bool{}
		for range 20 {
			var took [5]time.Duration
			var requests sync.WaitGroup
			next := time.Now().Add(250 * ms)
			for i := range took {
				requests.Go(func() {
					time.Sleep(time.Duration(i) * 10 * ms)
					start := time.Now()
					w.read(fmt.Sprint("missing", i))
					took[i] = time.Since(start)
				})
			}
			requests.Wait()
			for _, d := range took {
				w.equal(d, took[0])
			}
			periods[took[0]] = true
			time.Sleep(time.Until(next))
		}
		w.equal(len(periods), 20)
	})
}

func TestBandwidthMayBeGivenInBits(t *testing.T) {
	var b Bandwidth
	if err := b.UnmarshalText([]byte("300Mbit/s")); err != nil || b != 37_500_000 {
		t.Errorf("got %d bytes a second, %v", b, err)
	}
}
