package sim

import (
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// ntpClock is right, and its kernel says so. What errs is the dates that its process gets from the store.
//
// It also knows when the process may refuse work for that: from a date that has leapt ahead, until the dates have
// come back, or NTP has taken two samples since they last changed. A process learns of either only through replies.
type ntpClock struct {
	clock.Sampled
	dates *clock.Faulty

	mu        sync.Mutex
	run       dateRun
	calm      dateRun       // the replies since the last that looked like a freeze
	trusted   time.Duration // the error of the dates from which a leap counts
	changed   time.Time     // when a reply first had the present error
	leapt     bool
	heldUntil time.Time // when leapt was last true
}

// dateRun is the latest replies, whose dates all have the same error.
type dateRun struct {
	ahead       time.Duration
	first, last time.Time
	replies     int
	bound       time.Duration // the kernel's, at the last reply
	samples     int           // that showed at replies after the run was established
}

// established reports whether the run is too long to be put down to one wrong server.
func (r dateRun) established() bool { return r.replies >= 3 && r.last.Sub(r.first) >= time.Second }

func (c *ntpClock) jump(d dice) {
	most := oneOf(d, 0, time.Second, 3*time.Second, 50*time.Second)
	c.dates.Set(d.between(-most, most), 0)
}

// noteReply takes note of a dated reply, which has just come, to a request sent at the given time.
func (c *ntpClock) noteReply(sent time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, ahead, r := time.Now(), time.Until(c.dates.Wall()), &c.run
	if r.replies == 0 && ahead > time.Second { // less than that may not show in the first dates
		c.trusted = ahead
	}
	if ahead != r.ahead {
		c.changed, *r = now, dateRun{ahead: ahead, first: now}
	}
	if !r.established() && (now.Sub(r.last) > 10*time.Second || c.hidesLeap(ahead, now.Sub(sent))) {
		*r = dateRun{ahead: ahead, first: now}
	}
	bound, _ := c.ErrorBound()
	if r.established() && bound < r.bound {
		r.samples++
	}
	r.last, r.replies, r.bound = now, r.replies+1, bound
	if ahead < c.trusted || r.samples >= 2 {
		c.trusted = ahead
	}

	if c.leapt {
		c.heldUntil = now
	}
	if c.looksFrozen(ahead, now.Sub(sent)) {
		c.leapt, c.calm = true, dateRun{first: now}
	} else if sent.After(c.calm.first) { // or its date might be from before the freeze
		c.calm.last, c.calm.replies = now, c.calm.replies+1
		c.leapt = c.leapt && !(r.established() && c.calm.established())
	}
}

// hidesLeap reports whether a reply may fit the dates from before a leap too, and so break the run of those that show it.
// It does so only until the allowance for drift, a twentieth of the time that passes, has covered the leap.
func (c *ntpClock) hidesLeap(ahead, roundTrip time.Duration) bool {
	left := ahead - c.trusted - time.Since(c.changed)/20
	return 0 < left && left < time.Second+roundTrip*21/20+time.Second/2
}

// looksFrozen reports whether a reply fits a leap of over clock.MaxError. Its date is good only to
// a second and its round trip, and the process knows the error of earlier dates only to half a second.
func (c *ntpClock) looksFrozen(ahead, roundTrip time.Duration) bool {
	leap := ahead - c.trusted
	if leap == 0 {
		return false
	}
	if c.trusted != 0 {
		leap += time.Second / 2
	}
	return leap+time.Second+roundTrip*21/20 > clock.MaxError
}

// mayHaveHeldSince reports whether the dates have looked like a freeze at any moment since the given one.
func (c *ntpClock) mayHaveHeldSince(began time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.leapt || !c.heldUntil.Before(began)
}
