// Package spinlock has a mutex for sections of a few microseconds that every
// transaction passes through.
//
// A sync.Mutex parks its caller at once if other goroutines are ready to run, as
// on a busy node they always are. Once woken, the caller may wait milliseconds for
// a processor. If it holds a hot row meanwhile, so does everyone who wants that row.
package spinlock

import (
	"sync"

	"golang.org/x/sys/cpu"
)

// tries take some tens of microseconds. A holder who is slower has probably lost its processor.
const tries = 20_000

// Mutex is a sync.Mutex that tries for a while before it parks. It has a cache line
// to itself, or those who try would keep taking from the holder the line that it is writing.
type Mutex struct {
	_ cpu.CacheLinePad
	sync.Mutex
	_ cpu.CacheLinePad
}

// Lock locks m.
func (m *Mutex) Lock() {
	for range tries {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
