package quota

import (
	"container/list"
	"io"
	"sync"
)

// Lobby holds connections whose clients are unknown, in their order of arrival. When there are too many it is the oldest that
// must go: a real client needs only a moment, so a flood of idle connections cannot keep it out. The zero Lobby is empty.
type Lobby struct {
	mu          sync.Mutex
	connections list.List // of io.Closer
	capacity    int       // zero, unless files have run short since the lobby was last nearly empty
}

// Enter adds a connection. It is harmless to call leave twice, or after the connection has been closed.
func (l *Lobby) Enter(conn io.Closer) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	place := l.connections.PushBack(conn)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.connections.Remove(place)
	}
}

// Thin closes the oldest connections, until there are at most so many.
func (l *Lobby) Thin(most int) {
	var oldest []io.Closer
	l.mu.Lock()
	for l.connections.Len() > most {
		oldest = append(oldest, l.connections.Remove(l.connections.Front()).(io.Closer))
	}
	l.mu.Unlock()
	for _, conn := range oldest {
		conn.Close()
	}
}

// SpareFiles is called after each Enter, with that connection's FilesInUse. Once files run short, which is before CheckFiles
// refuses anybody, the lobby stops growing. It must remember that, as the next connection gets the low number of one that was closed.
func (l *Lobby) SpareFiles(inUse, limit int) {
	few := max(1, limit/50)
	l.mu.Lock()
	if inUse > limit-limit/10 {
		l.capacity = max(few, l.connections.Len()-2)
	} else if l.connections.Len() < few {
		l.capacity = 0
	}
	capacity := l.capacity
	l.mu.Unlock()
	if capacity > 0 {
		l.Thin(capacity)
	}
}
