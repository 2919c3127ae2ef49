package wal

import (
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// A commit waits for the quickest of the segments that carry it. A busy log has many of those, and a quiet
// log would have one. So a quiet log races: it sends each commit at once, to several slots, and pays out of
// its savings. To a reader the copies are like any hedge. journal/raced-commits.md has the measurements.

const (
	// raceWidth is how many segments a lone commit is sent in.
	raceWidth = 4
	// maxRacingBytes bounds what racing puts in flight, and so the queue that it can make on a
	// narrow link: 26 ms at 10 Mbit/s. It also keeps a large commit from being sent twice.
	maxRacingBytes = 32 << 10
	// Below minScatter the store is quick, or its latencies move together, and a copy would gain too little.
	minScatter = 15 * time.Millisecond
	// Racing stops for racePause when a request fails, as it may have been throttled, and when it does not pay.
	racePause = 5 * time.Second
)

// racer is what a pipeline keeps to decide whether to race.
type racer struct {
	lastLatency  time.Duration
	scatter      time.Duration // smoothed difference between the latencies of one win and the next
	plain        time.Duration // smoothed latency of the segments that were sent clear of any race
	winning      time.Duration // and of those that won a race
	pausedUntil  clock.Instant
	crowdedUntil clock.Instant // a segment sent before this may queue behind raced ones

	began    clock.Instant // when the last record was first sent
	entrants int           // how many segments have carried that record
}

// observe takes in a segment that has landed. first says that it made records durable.
func (r *racer) observe(now clock.Instant, latency time.Duration, raced, first bool) {
	if r.lastLatency == 0 {
		r.lastLatency, r.plain = latency, latency
	}
	r.scatter += ((latency - r.lastLatency).Abs() - r.scatter) / 16
	r.lastLatency = latency
	switch {
	case !raced:
		r.plain += (latency - r.plain) / 8
		r.winning = r.plain * 3 / 4 // the benefit of the doubt
	case first:
		r.winning += (latency - r.winning) / 8
	}
	if r.winning > r.plain { // the copies are queueing behind one another, or the store has slowed
		r.pausedUntil = now.Add(racePause)
	}
}

// enter takes in a new segment. fresh says that it has a record that no earlier one had.
func (r *racer) enter(now clock.Instant, fresh bool) {
	if fresh {
		r.began, r.entrants = now, 0
	}
	r.entrants++
}

// raceFrom returns from when a segment may be sent out of spare savings.
func (p *pipeline) raceFrom() clock.Instant {
	if p.racer.scatter < minScatter || p.failures > 0 || p.windowFull() || p.flyingBytes()+groupsBytes(p.groups...) > maxRacingBytes {
		return never
	}
	return max(p.pacer.nextSpare(), p.racer.pausedUntil)
}

// copyFrom returns from when the records in flight should be sent once more. A copy that starts far behind seldom wins.
func (p *pipeline) copyFrom() clock.Instant {
	if p.durable < p.sent && p.racer.entrants < raceWidth {
		if at := p.raceFrom(); at <= p.racer.began.Add(p.latency/4) {
			return at
		}
	}
	return never
}
