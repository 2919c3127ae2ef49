package txn

import "sync/atomic"

// readers counts the open read-only transactions of several statements, by the era in which each began.
// So the long ones are found with no clock and no mutex.
type readers struct {
	era   atomic.Uint32
	byEra [2]atomic.Int64
	dumps atomic.Int64
}

// add counts a transaction, and returns the count that must be lowered when it ends.
func (r *readers) add(dump bool) *atomic.Int64 {
	count := &r.dumps
	if !dump {
		count = &r.byEra[r.era.Load()%2]
	}
	count.Add(1)
	return count
}

func (r *readers) anyOld() bool { return r.byEra[(r.era.Load()+1)%2].Load() > 0 }

// HasLongReader reports whether a dump is open, or a read-only transaction that is older than the last AgeReaders.
func (m *Manager) HasLongReader() bool { return m.readers.dumps.Load() > 0 || m.readers.anyOld() }

// AgeReaders has the read-only transactions that are open now count as long, unless earlier ones still do.
func (m *Manager) AgeReaders() {
	if !m.readers.anyOld() {
		m.readers.era.Add(1)
	}
}
