package clock

import "time"

// A peer's clocks are read to within a round trip between nodes, where a date is good only to a second. They serve in two ways.
//
//   - A peer's monotonic clock cannot leap. If it gets ahead of this machine's, this machine was frozen, and for that
//     long. That is proof, so the time of day is put forward at once.
//   - A peer's time of day may be the wrong one. So it only raises a doubt, which the dates or NTP can refute.
//
// A peer that agrees may have been frozen along with this machine. So it never excuses dates that are ahead.

// peerMemory is for how long what a peer said, or what the dates ruled out, is weighed against the other.
const peerMemory = 3 * time.Second

// PeerTime is a peer's time of day, at some moment between two instants.
type PeerTime struct {
	Asked, Heard Instant
	Told         time.Time
	// Elsewhere says that the peer is known to be on another machine.
	Elsewhere bool
}

// peerWatch is what the peers have shown.
type peerWatch struct {
	agreed  Instant       // when one on another machine last had the clock's time
	refuted time.Duration // a difference that the dates have shown to be the peer's error
	thawed  Instant       // when one last showed a freeze
}

// vouches reports whether a peer has lately shown that the clock is not ahead.
func (w *peerWatch) vouches(now Instant) bool {
	return w.agreed != 0 && now.Sub(w.agreed) <= peerMemory
}

// OwnTime returns the time of day to tell a peer, or false if the clock has none but the store's.
func (c *Checked) OwnTime() (time.Time, bool) {
	wall, status := c.read()
	return wall, status.State == Agreed || status.State == Upheld
}

func (a *audit) offsetOf(p PeerTime) offset {
	return offset{p.Told.Sub(a.told.carriedTo(p.Heard)), p.Told.Sub(a.told.carriedTo(p.Asked))}
}

// AgreesWith reports whether a peer has the clock's time. If so, dates that lag by up to a second are the store's error.
func (c *Checked) AgreesWith(p PeerTime) bool {
	a, unlock := c.review()
	defer unlock()
	o := a.offsetOf(p)
	if a.told.at == 0 || !o.fits(0) {
		return a.told.at == 0
	}
	c.peers.refuted = 0
	if p.Elsewhere && -o.least <= 2*Tolerance {
		if ch := a.open; ch != nil && !c.peers.vouches(a.told.at) && ch.moved == 0 && ch.slow == 0 && ch.fast <= dateResolution {
			a.open = nil
		}
		c.peers.agreed = p.Asked
		a.fast.note(-o.least, reading{a.told.carriedTo(p.Asked), p.Asked})
	}
	return true
}

// DiffersFrom takes in the time of one peer, when no peer that has answered agrees with the clock.
func (c *Checked) DiffersFrom(p PeerTime) {
	a, unlock := c.review()
	defer unlock()
	o := a.offsetOf(p)
	if a.told.at == 0 || c.ntp.synchronised() || o.fits(0) || o.less(c.peers.refuted).fits(0) {
		return
	}
	if alibi := a.alibiAgainst(o); alibi.at != 0 && a.told.at.Sub(alibi.at) <= peerMemory {
		c.peers.refuted = (o.least + o.most) / 2
	} else if o.distance() <= MaxError { // the dates show any larger error by themselves
		a.accuse(o)
	}
}

// heedWitness takes in a witness's last two readings, which may show that this machine was frozen in between.
func (c *Checked) heedWitness(w account) {
	n := len(w.kept)
	if w.last.resolution != 0 || n < 2 || w.kept[n-1].told != w.last.told {
		return
	}
	before := w.kept[n-2]
	counted := w.last.heard.Sub(before.asked)
	if frozen := w.last.told.Sub(before.told) - counted; frozen > Tolerance+counted/5 { // a fifth is twice what both clocks may drift
		c.thaw(frozen, before)
	}
}

// thaw puts the time of day forward over a freeze that came after a witness's reading.
func (c *Checked) thaw(frozen time.Duration, after testimony) {
	a, unlock := c.review()
	defer unlock()
	b, now := c.belief.Load(), a.told.at
	if b == nil || after.asked < c.peers.thawed { // another witness has shown this freeze
		return
	}
	c.peers.thawed = now
	c.leaps.Add(1)
	if a.lastMove.at >= after.asked { // a hypervisor, NTP or the dates have been quicker
		frozen -= a.lastMove.by
	}
	if frozen <= Tolerance {
		return
	}
	next, truth := *b, reading{a.told.wall.Add(frozen), now}
	if !b.contains(truth.wall, now) || b.at <= after.heard { // so the estimate is from before the freeze
		next.earliest, next.latest = b.earliest.Add(frozen), b.latest.Add(frozen+Tolerance)
	}
	if followsDates := b.judge(c.readMachine()).State == Corrected && !b.bearsOutSteady(now) && !b.synchronised; !followsDates {
		next.steady, next.thawedAt, next.storeJumped, next.trialEnd = truth, now, false, 0
	}
	c.rival = rival{}
	c.belief.Store(&next)
	a.accuse(offset{frozen, frozen})
	c.reviewLocked(c.readMachine())
}
