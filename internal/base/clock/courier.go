package clock

import (
	"sync"
	"time"
)

// A statement that another node forwards brings a reading of that node's clock, taken after the client's request had arrived.
// If that is under courierSpan later than a reading which came before some question was put, the request arrived under courierSpan
// after that question, however long this machine has been frozen since. Every Horizon allows for so much, so the request need not
// ask. A busy peer's requests thus share a few questions a second, and wait for none. See model/frozen.

const (
	// courierGrace is how long after a question its answer still vouches for a request's arrival. Leases seem older by as much.
	courierGrace = 50 * time.Millisecond
	// courierSpan allows for a slow clock, and courierRenewal for the trip of the next question.
	courierSpan, courierRenewal = courierGrace * 9 / 10, courierGrace / 3
)

// Courier is the clock of one process that forwards requests, and that cannot be frozen along with this machine. It is safe for concurrent use.
type Courier struct {
	mu             sync.Mutex
	answered, next anchor
}

// anchor is a question that was put after a courier's clock had read told.
type anchor struct {
	told     Instant
	question *Question
}

// ArrivalBy is Arrival for a request that brings a courier's reading. The question may have been answered already.
// With no courier, or a zero reading, it is just Arrival.
func (p *Panel) ArrivalBy(c *Courier, told Instant) *Question {
	arrival := p.Arrival()
	if c == nil || told == 0 || arrival == nil {
		return arrival
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if q := c.next.question; q != nil && q.Answered() {
		if q.answer.isOfPeer() { // the store answers if every peer shares this machine, whatever their zones say
			c.answered = c.next
		}
		c.next = anchor{}
	}
	age := told.Sub(c.answered.told)
	if c.next.question == nil && age >= courierRenewal {
		c.next = anchor{told, arrival}
		p.Ask(arrival)
	}
	if c.answered.question != nil && age < courierSpan {
		return c.answered.question
	}
	return arrival
}
