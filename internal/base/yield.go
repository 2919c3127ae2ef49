package base

import "context"

// YieldBytes is about how many bytes work that yields may decode or copy in one turn.
const YieldBytes = 256 << 10

type yieldKey struct{}

// WithYield returns a context for work that nobody is waiting for. Its calls of Yield call await.
func WithYield(ctx context.Context, await func(context.Context)) context.Context {
	return context.WithValue(ctx, yieldKey{}, await)
}

// Yield waits until such work may use a processor for a millisecond or so, or until ctx ends. Other work does not wait.
func Yield(ctx context.Context) {
	if await, ok := ctx.Value(yieldKey{}).(func(context.Context)); ok {
		await(ctx)
	}
}

// Yielder calls Yield once for each YieldBytes of work, and before the first. It is for one goroutine.
type Yielder struct{ leftBytes int }

// Spend comes before work on so many bytes.
func (y *Yielder) Spend(ctx context.Context, bytes int) {
	if y.leftBytes <= 0 {
		Yield(ctx)
		y.leftBytes = YieldBytes
	}
	y.leftBytes -= bytes
}
