package quota

import (
	"context"
	"time"
)

// spareShare is the inverse of the share of saturated processors that Spare hands out. It is not nothing,
// since a statement that misses the cache costs several times as much as one that does not.
const spareShare = 4

// Spare gives the processor time that statements leave to work that nobody is waiting for, such as warming a cache.
// Such work must not simply run. The dispatcher begins a round only when a processor is idle, so
// statements would get next to nothing. See journal/warm-up.md.
type Spare struct {
	shares  *Shares
	machine Machine
	// turns holds the number that may begin without another wait. Whoever has taken it may use machine.
	turns chan int
}

// Spare needs a Machine other than the dispatcher's.
func (s *Shares) Spare(m Machine) *Spare {
	spare := &Spare{shares: s, machine: m, turns: make(chan int, 1)}
	spare.turns <- 0
	return spare
}

// Await waits for a turn of about one slice, or until ctx ends. Turns are not counted, so none need be given back.
func (s *Spare) Await(ctx context.Context) {
	select {
	case turns := <-s.turns:
		if turns == 0 {
			turns = s.earn()
		}
		s.turns <- turns - 1
	case <-ctx.Done():
	}
}

// earn waits for an idle processor, and lets several go by if statements are queueing. A long wait earns several turns.
func (s *Spare) earn() (turns int) {
	var waited time.Duration
	for idles := 0; idles < spareShare || waited < spareShare*slice; idles++ {
		waited += s.shares.awaitIdle(s.machine)
		if s.shares.Stats().Waiting == 0 {
			break
		}
	}
	return max(1, s.machine.Processors()*int(min(waited/spareShare, maxRound))/int(slice))
}
