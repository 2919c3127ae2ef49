package simstore

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/varvedb/varve/internal/objstore"
)

type operation int

const (
	opPut operation = iota
	opGet
	opList
	opDelete
)

func (op operation) writes() bool { return op == opPut || op == opDelete }

// request is one request's way through the faults:
//
//	sent ── upload ──► arrives ── before ──► takes effect ── after ── download ──► answered
//
// before + after is the latency.
type request struct {
	store  *Store
	client string
	op     operation
	name   string
	faults *Faults // as they were when it was sent; only outages are looked up again
	rng    *rand.Rand

	upload, download int  // bytes; the effect sets download
	names            int  // of a delete
	conditional      bool // a create, which may get a 409
	// arrived, if set, runs as soon as the store has the whole request.
	arrived func()
	// detach, if set, runs before the effect is left to outlive the call.
	detach func()
}

func (c *Conn) newRequest(op operation, name string, offset int64) *request {
	faults, _ := c.store.current()
	rng := c.store.dice.roll(c.client, op, name, offset)
	return &request{store: c.store, client: c.client, op: op, name: name, faults: faults, rng: rng}
}

// send runs effect at most once and returns what the client hears. The effect
// of a write may run after send has returned.
func (r *request) send(ctx context.Context, effect func() error) error {
	s := r.store
	if err := s.interrupted(ctx); err != nil {
		return err
	}
	s.meter.countRequest(r.op, r.name, r.upload)
	arrival, err := r.transfer(ctx, time.Now(), r.upload)
	if err != nil {
		return err
	}
	if r.arrived != nil {
		r.arrived()
	}
	latency := r.drawLatency(arrival)
	effectAt := arrival.Add(Delay{0, latency}.draw(r.rng))
	replyAt := arrival.Add(latency)

	result := r.refusal()
	if result == nil && r.op.writes() && r.suffers(r.faults.Late, "late") {
		r.abandon(replyAt.Add(r.faults.LateBy.draw(r.rng)), effect)
		result = ErrReset
	}
	if result == nil {
		if err := s.sleepUntil(ctx, effectAt); err != nil {
			// Giving up does not call back a request that the store already has.
			if r.op.writes() && !time.Now().Before(arrival) {
				r.abandon(effectAt, effect)
			}
			return err
		}
		if r.cutOff() {
			return r.waitOutOutage(ctx)
		}
		result = s.apply(effect)
	}
	return r.reply(ctx, replyAt, result)
}

func (r *request) drawLatency(arrival time.Time) time.Duration {
	rng := r.rng
	if period := r.faults.LatencyPeriod.Min; period > 0 {
		rng = r.store.dice.rollFor(arrival.Truncate(period))
	}
	draw := r.faults.Latency.draw
	if r.faults.Skewed {
		draw = r.faults.Latency.drawSkewed
	}
	latency := draw(rng)
	if r.suffers(r.faults.Slow, "slow") {
		latency += r.faults.SlowBy.draw(r.rng)
	}
	return latency
}

// refusal returns the error with which the store turns the request away, if any.
func (r *request) refusal() error {
	switch {
	case !r.store.limits.allow(r.faults, r.op, r.name):
		r.store.meter.countFault("prefix-limit")
		return objstore.ErrThrottled
	case r.overloadsPartition(), r.suffers(r.faults.Throttled, "throttled"):
		return objstore.ErrThrottled
	case r.suffers(r.faults.Failed, "failed"):
		return ErrInternal
	case r.conditional && r.suffers(r.faults.Conflicts, "conflicts"):
		return ErrConflict
	}
	return nil
}

func (r *request) overloadsPartition() bool {
	allowed, split := r.store.ranges.allow(r.faults, r.op, r.name, r.names)
	if split {
		r.store.meter.countFault("split")
	}
	if !allowed {
		r.store.meter.countFault("partition-limit")
	}
	return !allowed
}

func (r *request) reply(ctx context.Context, at time.Time, result error) error {
	s := r.store
	at, err := r.transfer(ctx, at, r.download)
	if err != nil {
		return err
	}
	if err := s.sleepUntil(ctx, at); err != nil {
		return err
	}
	if r.outage() != NoOutage {
		return r.waitOutOutage(ctx)
	}
	if r.suffers(r.faults.LostReplies, "lost-replies") {
		return ErrReset
	}
	s.meter.countDownload(r.name, r.download)
	return result
}

// abandon lets a write take effect when its client no longer waits for it.
func (r *request) abandon(at time.Time, effect func() error) {
	if r.cutOff() {
		return
	}
	if r.detach != nil {
		r.detach()
	}
	r.store.later(at, effect)
}

func (r *request) suffers(share float64, fault string) bool {
	if r.rng.Float64() >= share {
		return false
	}
	r.store.meter.countFault(fault)
	return true
}

func (r *request) outage() Outage {
	faults, _ := r.store.current()
	return faults.outageOf(r.client, r.op)
}

// cutOff reports whether an outage keeps the request from the store.
func (r *request) cutOff() bool {
	outage := r.outage()
	return outage == Refuse || outage == BlackHole
}

// waitOutOutage fails the request: at once if it is refused, and otherwise when
// the client gives up or the silence ends.
func (r *request) waitOutOutage(ctx context.Context) error {
	r.store.meter.countFault("outage")
	for {
		faults, changed := r.store.current()
		if outage := faults.outageOf(r.client, r.op); outage == NoOutage || outage == Refuse {
			return ErrReset
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case <-r.store.closing:
		}
		if err := r.store.interrupted(ctx); err != nil {
			return err
		}
	}
}

// spoil does to a body what a bad network would. It may modify it.
func (r *request) spoil(body []byte) []byte {
	if len(body) > 0 && r.suffers(r.faults.Corrupted, "damaged") {
		body[r.rng.IntN(len(body))] ^= 1 << r.rng.IntN(8)
	}
	if len(body) > 0 && r.suffers(r.faults.Truncated, "truncated") {
		body = body[:r.rng.IntN(len(body))]
	}
	return body
}
