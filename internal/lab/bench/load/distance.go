package load

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Distance makes connections behave as if their server were further away. It is
// a delay line: each request is held for a whole round trip before it is sent,
// which a protocol of requests and replies cannot tell from half each way.
//
// time.Sleep will not do, since an idle Go process rounds its timers up to a
// millisecond. All requests wait equally long, so they fall due in the order in
// which they came, and one queue and one precise alarm serve every connection.
type Distance struct {
	roundTrip time.Duration
	alarm     *alarm
	queue     chan heldRequest
	stopped   sync.WaitGroup

	trips, heldNanos atomic.Int64
}

type heldRequest struct {
	due     time.Time
	release chan<- struct{}
}

// earlyBy is how much too soon a request may be released. It lets one alarm
// release several requests, and makes up for the time that they take to wake.
const earlyBy = 50 * time.Microsecond

// NewDistance returns a Distance for up to this many connections.
func NewDistance(roundTrip time.Duration, connections int) (*Distance, error) {
	alarm, err := newAlarm()
	if err != nil {
		return nil, err
	}
	d := &Distance{roundTrip: roundTrip, alarm: alarm, queue: make(chan heldRequest, connections)}
	d.stopped.Go(d.releaseInTurn)
	return d, nil
}

func (d *Distance) releaseInTurn() {
	for request := range d.queue {
		if left := time.Until(request.due); left > earlyBy {
			d.alarm.sleep(left - earlyBy/2)
		}
		request.release <- struct{}{}
	}
}

// Mean returns the round trip that requests have in fact been given, which is
// longer than the one asked for if the process is short of CPU.
func (d *Distance) Mean() time.Duration {
	return time.Duration(d.heldNanos.Load() / max(1, d.trips.Load()))
}

// Close must come after the last write to any of the connections.
func (d *Distance) Close() {
	close(d.queue)
	d.stopped.Wait()
	d.alarm.close()
}

// Wrap puts a connection at this distance.
func (d *Distance) Wrap(c net.Conn) net.Conn {
	return &distantConn{Conn: c, distance: d, released: make(chan struct{}, 1)}
}

type distantConn struct {
	net.Conn
	distance *Distance
	released chan struct{}
	// sending is set from a write until the next read. A request of many writes
	// travels as a whole, so only the first is held.
	sending atomic.Bool
}

func (c *distantConn) Read(p []byte) (int, error) {
	c.sending.Store(false)
	return c.Conn.Read(p)
}

func (c *distantConn) Write(p []byte) (int, error) {
	if !c.sending.Swap(true) {
		d, start := c.distance, time.Now()
		d.queue <- heldRequest{start.Add(d.roundTrip), c.released}
		<-c.released
		d.trips.Add(1)
		d.heldNanos.Add(int64(time.Since(start)))
	}
	return c.Conn.Write(p)
}
