package objstore

import "context"

// Priority says who is waiting for a request. Each priority has a lane of its
// own, so none queues behind another and none can starve. The lower ones
// are the first to give way when the store throttles.
type Priority int

// The priorities, highest first.
const (
	// PriorityLog is for what commits and takeovers wait for. It is never
	// slowed by throttling: the log paces itself.
	PriorityLog Priority = iota
	// PriorityQuery, the default, is for what a client is waiting for.
	PriorityQuery
	// PriorityCheckpoint is for writing checkpoints.
	PriorityCheckpoint
	// PriorityBackground is for collection, and other upkeep.
	PriorityBackground
	// PriorityWarmUp is for filling a cold cache. Its lane is wide, since a scattered
	// working set takes a request for nearly every page, but it is the first to give way.
	PriorityWarmUp

	priorities
)

type priorityKey struct{}

// WithPriority returns a context whose requests have priority p.
func WithPriority(ctx context.Context, p Priority) context.Context {
	return context.WithValue(ctx, priorityKey{}, p)
}

// PriorityOf returns the priority of requests made under ctx.
func PriorityOf(ctx context.Context) Priority {
	if p, ok := ctx.Value(priorityKey{}).(Priority); ok {
		return p
	}
	return PriorityQuery
}

// laneShape is the room that one priority has on a node.
type laneShape struct {
	requests int
	// bytes bounds the lane on the widest link. For a narrower one, see link.go.
	bytes int64
	// floor is how many requests each tenant keeps however hard it is throttled.
	floor int
	// tolerance is the share of throttled requests that is put down to chance.
	tolerance float64
}

var laneShapes = [priorities]laneShape{
	PriorityLog:        {requests: 8192, bytes: 2 << 30, floor: 8192, tolerance: 1},
	PriorityQuery:      {requests: 4096, bytes: 1 << 30, floor: 16, tolerance: 0.16},
	PriorityCheckpoint: {requests: 1024, bytes: 256 << 20, floor: 8, tolerance: 0.12},
	PriorityBackground: {requests: 512, bytes: 128 << 20, floor: 4, tolerance: 0.08},
	PriorityWarmUp:     {requests: 2048, bytes: 128 << 20, floor: 4, tolerance: 0.08},
}
