package simstore

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

// maxAttemptCounters bounds the memory of a store that runs for days.
const maxAttemptCounters = 1 << 18

// dice gives each request random numbers of its own. They depend on the seed,
// on what is asked and on how often it was asked before, but not on the order
// in which goroutines happen to run, so a seed replays.
type dice struct {
	seed uint64

	mu       sync.Mutex
	attempts map[uint64]uint32 // by hash of the request
	round    uint32            // how often attempts was emptied
}

// rollFor gives every caller the same numbers for the same moment.
func (d *dice) rollFor(moment time.Time) *rand.Rand {
	return rand.New(rand.NewPCG(d.seed, xxh3.HashStringSeed("period", uint64(moment.UnixNano()))))
}

func (d *dice) roll(client string, op operation, name string, offset int64) *rand.Rand {
	id := xxh3.HashStringSeed(client, d.seed)
	id = xxh3.HashStringSeed(name, id+uint64(offset)<<2+uint64(op))

	d.mu.Lock()
	if d.attempts == nil || len(d.attempts) >= maxAttemptCounters {
		d.attempts = map[uint64]uint32{}
		d.round++
	}
	d.attempts[id]++
	attempt := uint64(d.round)<<32 | uint64(d.attempts[id])
	d.mu.Unlock()

	// Spread the attempt over all bits, so that retries get unrelated streams.
	return rand.New(rand.NewPCG(id, xxh3.HashStringSeed(name, attempt)))
}
