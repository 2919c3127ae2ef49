package sharedlog

// A database's weight is how many bytes of its commits are on their way to the store, on average: its rate of
// bytes times its wait. Every segment carries those bytes, so that is what the database costs the other members.
// A database shares a log for as long as its weight fits. journal/busy-databases-in-one-log.md has the measurements.
const (
	// Under lightWeight a database always fits, and is not counted, so that an idle one needs no timer.
	lightWeight = 16 << 10
	// A member may weigh memberWeight, and all of them together logWeight. At full stretch a segment can carry twice as much.
	memberWeight = 256 << 10
	logWeight    = 4 * memberWeight
	// To come back takes room to spare, so that a load near a limit does not move to and fro.
	returnMargin = 0.75
	// Beyond memberWeight, which no member reaches alone, the log's limit on requests grows with its weight, up to this factor.
	maxStretch = 2
)

// Booking is the room that one database has in its node's shared log. Its user must Cancel it at the end.
type Booking struct {
	pool *Pool
	// These are guarded by Pool.mu.
	weight  int64
	refused bool // the last time
}

// NewBooking returns an empty Booking.
func (p *Pool) NewBooking() *Booking { return &Booking{pool: p} }

// Light reports whether a weight needs no booking. Any other must be booked again as it changes.
func Light(weight int64) bool { return weight < lightWeight }

// Book replaces the booking, and reports whether the weight fits. If it does not, nothing is booked.
// When the log is too heavy, a member stays if it is lighter than the others are on average.
func (b *Booking) Book(weight int64) (fits bool) {
	p := b.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if b.weight > 0 {
		p.weight, p.bookings, b.weight = p.weight-b.weight, p.bookings-1, 0
	}
	if b.refused {
		fits = weight <= memberWeight*returnMargin && p.weight+weight <= logWeight*returnMargin
	} else {
		fits = weight <= memberWeight && (p.weight+weight <= logWeight || weight*p.bookings < p.weight)
	}
	b.refused = !fits && !Light(weight)
	if fits && !Light(weight) {
		p.weight, p.bookings, b.weight = p.weight+weight, p.bookings+1, weight
	}
	if p.current != nil {
		pace := p.Pace
		pace.Max *= min(max(float64(p.weight)/memberWeight, 1), maxStretch)
		p.current.shared.SetPace(pace)
	}
	return !b.refused
}

// Cancel gives the room up.
func (b *Booking) Cancel() { b.Book(0) }
