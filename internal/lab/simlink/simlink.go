// Package simlink is a connection between two simulated nodes. It works on virtual time.
package simlink

import (
	"encoding/json"
	"io"
	"sync"
)

// End is one end of a link. It implements db.Link.
type End struct {
	// Delay, if it is not nil, is called before each message is received, and may wait.
	Delay func()

	in, out chan []byte
	closed  chan struct{}
	close   func()
}

// New returns the ends of a link that has room for a few messages each way.
func New() (a, b *End) {
	const room = 16
	there, back, closed := make(chan []byte, room), make(chan []byte, room), make(chan struct{})
	hangUp := sync.OnceFunc(func() { close(closed) })
	return &End{in: back, out: there, closed: closed, close: hangUp}, &End{in: there, out: back, closed: closed, close: hangUp}
}

// SendJSON waits for room.
func (e *End) SendJSON(v any) error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	select {
	case e.out <- data:
		return nil
	case <-e.closed:
		return io.ErrClosedPipe
	}
}

// ReceiveJSON waits for the next message.
func (e *End) ReceiveJSON(v any) error {
	select {
	case data := <-e.in:
		if e.Delay != nil {
			e.Delay()
		}
		return json.Unmarshal(data, v)
	case <-e.closed:
		return io.ErrClosedPipe
	}
}

// Close ends the link. Messages that are on their way may or may not arrive.
func (e *End) Close() { e.close() }
