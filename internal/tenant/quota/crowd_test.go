package quota

import (
	"sync/atomic"
	"testing"
	"time"
)

// crowd is admitted by an idle node, waits for its database to open, and then computes for so many slices.
func (n *node) crowd(size, slices int, beforeTheWait func(*Seat)) (refused int64) {
	var count atomic.Int64
	for _, seat := range seatsOf(n.T, n.shares, "moved", size) {
		n.clients.Go(func() {
			err := seat.Begin(n.Context(), cost(slices), Refusable)
			beforeTheWait(seat)
			seat.StallBegan()
			time.Sleep(time.Second)
			seat.StallEnded()
			for i := 0; i < slices && err == nil; i++ {
				n.compute(slice)
				err = seat.Yield(n.Context())
			}
			if atEnd := seat.End(); atEnd != err {
				n.Errorf("Yield gave %v, and End %v", err, atEnd)
			} else if err != nil {
				count.Add(1)
			}
		})
	}
	n.clients.Wait()
	return count.Load()
}

func TestACrowdThatWaitedForItsDatabaseIsAnsweredOrRefusedSoon(t *testing.T) {
	simulate(t, func(n *node) {
		began := time.Now()
		refused := n.crowd(1200, 50, func(*Seat) {})
		n.Logf("%d were refused, and the last was answered after %v", refused, time.Since(began))
		if time.Since(began) > 2*maxWait || refused == 1200 {
			n.Fail()
		}
	})
}

func TestWhichOfACrowdAreNeverRefusedOnceTheyHaveBegun(t *testing.T) {
	for name, c := range map[string]struct {
		size, slices int
		before       func(*Seat)
	}{
		"short ones":              {1200, longSlices, func(*Seat) {}},
		"those of a small pool":   {smallPool, 200, func(*Seat) {}},
		"those that have effects": {400, 50, (*Seat).Spare},
		"those that have got far": {400, 50, func(s *Seat) {
			for range earlyYields {
				s.Yield(t.Context())
			}
		}},
	} {
		simulate(t, func(n *node) {
			if refused := n.crowd(c.size, c.slices, c.before); refused > 0 {
				n.Errorf("%s: %d were refused", name, refused)
			}
		})
	}
}
