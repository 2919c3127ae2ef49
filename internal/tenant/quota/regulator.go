package quota

import (
	"context"
	"runtime"
	"time"
)

// Go's scheduler is fair to goroutines, so a tenant with a thousand busy
// connections gets a thousand times the processor of one with a single quiet one,
// whose every statement queues behind them all. A fixed limit on each tenant would
// waste the node when it is alone. So there is none until the processors are
// saturated while several tenants are active. Then whoever runs the most is held
// to fewer statements at once, until they are not.
const (
	// Processors are saturated when a goroutine waits this long for one. To insist that
	// none waited at all left a third of them idle when several tenants were busy.
	tolerance = time.Millisecond
	// Commits are acknowledged in bursts, so saturation must last to count.
	sampleEvery     = 10 * time.Millisecond
	samplesPerRound = 5
	// activeRounds is how long a tenant counts as active after a statement.
	activeRounds = 100
	// idleRound is the pause between rounds when there is nobody to protect.
	idleRound = 200 * time.Millisecond
)

// Regulate shares the processors until ctx ends.
func (s *Shares) Regulate(ctx context.Context) {
	r := regulator{shares: s}
	for ctx.Err() == nil {
		if !r.census() {
			time.Sleep(idleRound)
			continue
		}
		saturated := 0
		for range samplesPerRound {
			time.Sleep(sampleEvery)
			if waitForProcessor() > tolerance {
				saturated++
			}
		}
		r.adjust(saturated, int64(runtime.GOMAXPROCS(0)))
	}
}

// waitForProcessor times what a statement that had just arrived would wait.
func waitForProcessor() time.Duration {
	began := time.Now()
	runtime.Gosched()
	return time.Since(began)
}

type regulator struct {
	shares *Shares
	active map[*tenant]int // to the rounds for which it still counts
}

// census reports whether several tenants are active, and otherwise lifts every limit.
func (r *regulator) census() (contended bool) {
	if r.active == nil {
		r.active = map[*tenant]int{}
	}
	r.shares.mu.Lock()
	for _, t := range r.shares.tenants {
		if t.active.Swap(false) || t.gate.running.Load() > 0 {
			r.active[t] = activeRounds
		}
	}
	r.shares.mu.Unlock()
	for t := range r.active {
		r.active[t]--
		if r.active[t] == 0 {
			delete(r.active, t)
			t.gate.setLimit(0)
		}
	}
	for t := range r.active {
		if len(r.active) == 1 {
			t.gate.setLimit(0)
		}
	}
	return len(r.active) > 1
}

// adjust is told in how many of a round's samples the processors were saturated.
func (r *regulator) adjust(saturated int, processors int64) {
	switch {
	case saturated >= samplesPerRound-1:
		r.restrain(processors)
	case saturated <= 1:
		for t := range r.active {
			if limit := t.gate.limit.Load(); limit > 2*processors && t.gate.backlog() == 0 {
				t.gate.setLimit(0)
			} else if limit > 0 {
				t.gate.setLimit(limit + 1 + limit/8)
			}
		}
	}
}

// restrain lowers the limit of whoever would otherwise go on running the most.
func (r *regulator) restrain(processors int64) {
	var greediest *tenant
	var most int64
	for t := range r.active {
		running := t.gate.running.Load()
		if limit := t.gate.limit.Load(); limit > 0 {
			running = min(running, limit)
		}
		if running > most {
			greediest, most = t, running
		}
	}
	// Below an equal part of the processors, it is not the tenant that saturates them.
	if floor := max(1, processors/int64(len(r.active))); most > floor {
		greediest.gate.setLimit(max(floor, min(most*3/4, processors)))
	}
}
