package pack

import (
	"context"
	"errors"
)

// ErrNotCached is for a read, under CachedOnly, of a page that is neither in memory nor on local disk.
var ErrNotCached = errors.New("the page is not cached")

type cachedOnlyKey struct{}

// CachedOnly returns a context in which a read fails with ErrNotCached rather than send the store a request.
func CachedOnly(ctx context.Context) context.Context {
	return context.WithValue(ctx, cachedOnlyKey{}, true)
}

func isCachedOnly(ctx context.Context) bool { return ctx.Value(cachedOnlyKey{}) != nil }
