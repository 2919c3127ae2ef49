package base

import "context"

// A StallObserver hears when a call that is usually served from memory has to
// wait for the store instead. Transactions use it to let go of rows that others
// are queueing for. Calls may nest and may come from several goroutines.
// StallEnded may wait for a turn on the processors, so its caller must hold nothing that others need.
type StallObserver interface {
	StallBegan()
	StallEnded()
}

type stallKey struct{}

// WithStallObserver returns a context whose stalls are reported to o.
func WithStallObserver(ctx context.Context, o StallObserver) context.Context {
	return context.WithValue(ctx, stallKey{}, o)
}

// Stall reports that the caller is about to wait for the store, until it calls end.
func Stall(ctx context.Context) (end func()) {
	o, ok := ctx.Value(stallKey{}).(StallObserver)
	if !ok {
		return func() {}
	}
	o.StallBegan()
	return o.StallEnded
}
