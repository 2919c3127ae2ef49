package objstore

import "github.com/varvedb/varve/internal/base/invariants"

// window is how many requests one tenant may have in flight in one lane. As in
// TCP, it shrinks by a factor and grows by steps. Unlike TCP it answers to the
// share of requests that are refused, not to each refusal, because stores
// refuse a few at any load and sending less does not make those go away.
type window struct {
	shape laneShape
	size  float64 // Invariant: shape.floor <= size <= shape.requests.
	// refusals is a moving average of the share of requests refused.
	refusals float64
	// cuts counts decreases. Requests sent before the last one say nothing
	// about whether it was enough.
	cuts uint64
}

const (
	refusalMemory = 64 // answers
	cutFactor     = 0.7
)

func newWindow(shape laneShape) window {
	return window{shape: shape, size: float64(shape.requests)}
}

// throttled reports whether more requests are being refused than a store refuses at any load.
func (w *window) throttled() bool { return w.refusals >= w.shape.tolerance/4 }

// served records an answer.
func (w *window) served() {
	w.refusals -= w.refusals / refusalMemory
	switch {
	case !w.throttled():
		w.size += 0.5 // half as much again each round trip
	case w.refusals < w.shape.tolerance:
		w.size += 2 / w.size // two more each round trip
	}
	w.size = min(w.size, float64(w.shape.requests))
	if invariants.Enabled {
		invariants.Must("objstore", w.check())
	}
}

// refused records that a request was throttled. It was sent when w.cuts was
// sentAt, and is one of inFlight.
func (w *window) refused(sentAt uint64, inFlight int) {
	// The ceiling makes a long outage as quick to forget as a short one.
	w.refusals = min(w.refusals+(1-w.refusals)/refusalMemory, 1.25*w.shape.tolerance)
	if w.refusals > w.shape.tolerance {
		w.cut(cutFactor, sentAt, inFlight)
	}
}

// halve answers a sign of overload that is not down to chance.
func (w *window) halve(sentAt uint64, inFlight int) {
	w.refusals = max(w.refusals, w.shape.tolerance)
	w.cut(0.5, sentAt, inFlight)
}

func (w *window) cut(factor float64, sentAt uint64, inFlight int) {
	if sentAt == w.cuts {
		w.cuts++
		w.size = max(factor*min(w.size, float64(inFlight)), float64(w.shape.floor))
	}
	if invariants.Enabled {
		invariants.Must("objstore", w.check())
	}
}
