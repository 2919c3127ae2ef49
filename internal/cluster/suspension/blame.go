package suspension

import (
	"slices"
	"time"
)

const (
	// A process is swelling for swellTime after it has become peakStepBytes larger than it ever was. Only then can
	// it pass a limit that it knows nothing of, such as that of a program which kills whatever grows too large.
	swellTime     = 2 * time.Second
	peakStepBytes = 1 << 20
)

// sampleMemory comes after the statements have been sampled, so that one which
// filled the memory within its first tick is seen to have begun before the shortage.
func (m *Monitor) sampleMemory() {
	short := m.cfg.ShortOfMemory()
	if m.cfg.MemoryInUse != nil {
		m.usedBytes.Store(m.cfg.MemoryInUse())
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if used := m.usedBytes.Load(); used >= m.peakBytes+peakStepBytes {
		m.peakBytes, m.peaked = used, time.Now()
		m.advanceLocked()
	}
	if wasShort := !m.shortSince.IsZero(); short == wasShort {
		return
	}
	m.shortSince = time.Time{}
	if short {
		m.shortSince = time.Now()
	}
	m.advanceLocked()
}

// blamedLocked returns what would count against which statement if the node died now, the gravest first.
func (m *Monitor) blamedLocked() (blamed []suspect) {
	short, used := !m.shortSince.IsZero(), m.usedBytes.Load()
	var possible []sighting
	for t, s := range m.suspects {
		switch held := t.heldBytes(); {
		case short && held > used/4: // which is more than all sessions together may have of --memory, so it cannot be chance
			blamed = append(blamed, s.as(suspect{ShortOfMemory: true}))
		case short && !s.seen.After(m.shortSince): // a shortage slows every statement, so those that began during it are its victims
			possible = append(possible, s)
		case !short && time.Since(m.peaked) < swellTime && held > max(used/8, hugeAllocationBytes): // with room to spare, most of a heap is garbage
			blamed = append(blamed, s.as(suspect{Swelled: true}))
		}
	}
	if blamed != nil || possible == nil {
		return blamed
	}
	return blameByTiming(possible, used)
}

// blameByTiming is for memory that nothing counts. The likeliest cause is the last statement to have begun before most of the growth.
func blameByTiming(possible []sighting, usedBytes int64) []suspect {
	var growth int64
	for _, s := range possible {
		growth = max(growth, usedBytes-s.bytesBefore)
	}
	slices.SortFunc(possible, func(a, b sighting) int { return b.seen.Compare(a.seen) })
	cause := slices.IndexFunc(possible, func(s sighting) bool { return max(0, usedBytes-s.bytesBefore) >= growth/4*3 })
	blamed := []suspect{possible[cause].as(suspect{ShortOfMemory: true})}
	for _, s := range slices.Delete(possible, cause, cause+1) {
		blamed = append(blamed, s.as(suspect{BesideShortage: true}))
	}
	return blamed
}

// as puts a statement's name to some evidence.
func (s sighting) as(evidence suspect) suspect {
	evidence.Account, evidence.Shape, evidence.Age = s.account, s.shape, time.Since(s.seen)
	return evidence
}
