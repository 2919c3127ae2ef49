package quota

import (
	"sync/atomic"
	"testing"
	"time"
)

// warm keeps a thousand goroutines busy for a time, and returns how long they have computed by its end.
func (n *node) warm(length time.Duration) time.Duration {
	spare, end := n.shares.Spare(n), time.Now().Add(length)
	var computed atomic.Int64
	for range 1000 {
		n.clients.Go(func() {
			for spare.Await(n.Context()); time.Now().Before(end); spare.Await(n.Context()) {
				n.compute(slice)
				computed.Add(int64(slice))
			}
		})
	}
	time.Sleep(length)
	return time.Duration(computed.Load())
}

func TestWarmingTakesOnlyWhatStatementsLeave(t *testing.T) {
	simulate(t, func(n *node) {
		const length = 5 * time.Second
		sales := n.traffic("shop", 2*smallPool, 300*time.Microsecond, 300*time.Microsecond).offer(ms, length)
		computed := n.warm(length)
		n.clients.Wait()
		if sales.refused > 0 || sales.p99() > 20*ms || computed < length*35/100 {
			n.Errorf("%d sales were refused, and their p99 was %v; warming computed for %v", sales.refused, sales.p99(), computed)
		}
	})
}

func TestWarmingGoesOnUnderOverload(t *testing.T) {
	simulate(t, func(n *node) {
		const length = 5 * time.Second
		n.traffic("shop", 0, 500*time.Microsecond).loop(50, length)
		if computed := n.warm(length); computed < length/10 || computed > length*3/10 {
			n.Errorf("warming computed for %v of %v", computed, length)
		}
	})
}
