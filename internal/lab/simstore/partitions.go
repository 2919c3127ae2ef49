package simstore

import (
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// partitions throttles ranges of names, as a real bucket does. A new store is one range, however its names are spread.
// A range that has throttled for long enough splits, at the median of the names that were last asked for.
type partitions struct {
	mu  sync.Mutex
	all []*partition // in order; the first starts at the empty name
}

type partition struct {
	start         string
	writes, reads *rate.Limiter
	recent        []string // a ring of up to recentNames
	asked         int
	strain        time.Duration // a second for each in which it has throttled
	strainedAt    time.Time
}

const recentNames = 1000

// allow counts each name of a batch as a request, against the partition of the first.
func (ps *partitions) allow(f *Faults, op operation, name string, names int) (allowed, split bool) {
	perSecond := f.PartitionReads
	if op.writes() {
		perSecond = f.PartitionWrites
	}
	if perSecond == 0 {
		return true, false
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.all == nil {
		ps.all = []*partition{{}}
	}
	i := sort.Search(len(ps.all), func(i int) bool { return ps.all[i].start > name }) - 1
	p := ps.all[i]
	p.remember(name)
	if limiter := p.limiter(op, perSecond); limiter.Allow() {
		for range names - 1 { // as a debt, or a large batch would never get its turn
			limiter.Reserve()
		}
		return true, false
	}
	if time.Since(p.strainedAt) < time.Second {
		return false, false
	}
	p.strain, p.strainedAt = p.strain+time.Second, time.Now()
	if f.SplitAfter.Min == 0 || p.strain <= f.SplitAfter.Min {
		return false, false
	}
	median := slices.Sorted(slices.Values(p.recent))[len(p.recent)/2]
	if median == p.start {
		return false, false
	}
	ps.all = slices.Replace(ps.all, i, i+1, &partition{start: p.start}, &partition{start: median})
	return false, true
}

func (p *partition) remember(name string) {
	if len(p.recent) < recentNames {
		p.recent = append(p.recent, name)
	} else {
		p.recent[p.asked%recentNames] = name
	}
	p.asked++
}

// limiter allows a burst of one second's worth.
func (p *partition) limiter(op operation, perSecond int) *rate.Limiter {
	limiter := &p.reads
	if op.writes() {
		limiter = &p.writes
	}
	if *limiter == nil || (*limiter).Burst() != perSecond {
		*limiter = rate.NewLimiter(rate.Limit(perSecond), perSecond)
	}
	return *limiter
}
