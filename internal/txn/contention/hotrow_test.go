package contention

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/txn/lock"
)

// The backlog of an outage fills the pool, and so looks like an overload. Here the clients retry at once,
// and each error takes a ten-thousandth of a second from the only processor, which the row's holder needs too.
func TestRetriesLeaveAHotRowMostOfItsRate(t *testing.T) {
	const (
		connections, turnsPerSecond = 1400, 1000
		step, errorTime, length     = time.Millisecond, 100 * time.Microsecond, 20 * time.Second
	)
	var (
		h       hotRow
		queue   lock.Queue
		paced   []time.Time // when each of those who have been turned away gets its error
		turn    float64     // how far the holder has got
		refused int
	)
	began := time.Now()
	for now := began; now.Sub(began) < length; now = now.Add(step) {
		spare := step
		for ; len(paced) > 0 && !paced[0].After(now) && spare > 0; spare -= errorTime {
			paced = paced[1:]
		}
		turn += turnsPerSecond * max(spare, step/50).Seconds()
		if turn >= 1 && queue.Waiters > 0 {
			turn, queue.Waiters, queue.Turns = turn-1, queue.Waiters-1, queue.Turns+1
		}
		for range connections - queue.Waiters - len(paced) {
			queue.AllWaiters = queue.Waiters
			if h.admit(now, arrival{Queue: queue, gap: longGap, connections: connections, expendable: true}) {
				queue.Waiters++
			} else {
				paced, refused = append(paced, now.Add(h.pace(now))), refused+1
			}
		}
	}
	if rate := float64(queue.Turns) / length.Seconds(); refused == 0 || rate < turnsPerSecond*2/3 {
		t.Errorf("the row took %.0f transactions a second, and turned %d away", rate, refused)
	}
}

func TestAStoreBoundRowIsJudgedBeforeItsQueueIsLongAndThenKeepsOneWaiter(t *testing.T) {
	const arrivalsPerSecond, turnsPerSecond, connections = 14, 10, 30
	var (
		h                        hotRow
		queue                    lock.Queue
		atFirstRefusal, mostLate int
	)
	began := time.Now()
	for i := range 20 * arrivalsPerSecond {
		if i*turnsPerSecond/arrivalsPerSecond > queue.Turns {
			queue.Waiters, queue.Turns = max(queue.Waiters-1, 0), queue.Turns+1
		}
		queue.AllWaiters = queue.Waiters
		now := began.Add(time.Duration(i) * time.Second / arrivalsPerSecond)
		if h.admit(now, arrival{Queue: queue, gap: longGap, connections: connections, expendable: true, storeBound: true}) {
			queue.Waiters++
		} else if atFirstRefusal == 0 {
			atFirstRefusal = queue.Waiters
		}
		if i > 10*arrivalsPerSecond {
			mostLate = max(mostLate, queue.Waiters)
		}
	}
	if atFirstRefusal != minStandingWaiters || mostLate != 1 {
		t.Errorf("shedding began at %d waiters, and kept up to %d", atFirstRefusal, mostLate)
	}
}

func TestTheLastPlaceAtAStoreBoundRowOpensHalfwayThroughTheHoldersWait(t *testing.T) {
	for waited, want := range map[time.Duration]bool{40 * time.Millisecond: false, 60 * time.Millisecond: true} {
		var h hotRow
		now := time.Now()
		a := arrival{Queue: lock.Queue{StoreWait: now.Add(-waited)}, gap: longGap, connections: 100, expendable: true, storeBound: true}
		if !h.admit(now, a) {
			t.Errorf("%v into the wait, an arrival was refused though no row is overloaded", waited)
		}
		a.siblingPerSecond = 10
		if h.admit(now, a) != want {
			t.Errorf("%v into the wait, admitted: %v", waited, !want)
		}
	}
}
