package simstore

import "sync"

// nameLocks lets one writer at a time work on each name. It waits on channels,
// so a lock may be held across I/O, on virtual time too.
type nameLocks struct {
	mu   sync.Mutex
	held map[string]chan struct{} // closed on release
}

func (l *nameLocks) lock(name string) {
	for {
		l.mu.Lock()
		released, busy := l.held[name]
		if !busy {
			if l.held == nil {
				l.held = map[string]chan struct{}{}
			}
			l.held[name] = make(chan struct{})
			l.mu.Unlock()
			return
		}
		l.mu.Unlock()
		<-released
	}
}

func (l *nameLocks) unlock(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	close(l.held[name])
	delete(l.held, name)
}

// await returns once the writer that holds name now, if any, is done.
func (l *nameLocks) await(name string) {
	l.mu.Lock()
	released, busy := l.held[name]
	l.mu.Unlock()
	if busy {
		<-released
	}
}
