package objstore

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"
)

// rejections decides which of the store's rejections are worth another try. Wrong credentials or a wrong
// policy show in the first request of a kind. Once such a request has been served, a rejection is
// more likely to be a passing fault: a key being rotated, a policy being deployed, a proxy restarting.
type rejections struct {
	patience time.Duration
	logger   *slog.Logger
	served   [kinds]atomic.Bool
	loggedAt atomic.Int64 // in seconds since 1970
}

const rejectionLogEvery = 10 // seconds

type hintKey struct{}

// AsHint returns a context for requests whose caller can do without an answer. Their first rejection is final.
func AsHint(ctx context.Context) context.Context { return context.WithValue(ctx, hintKey{}, true) }

// mayPass reports whether a reply is a rejection after which r should be sent again.
func (j *rejections) mayPass(ctx context.Context, r *request, got reply) bool {
	if !got.rejected() || !j.served[r.kind].Load() || ctx.Value(hintKey{}) != nil {
		return false
	}
	if r.firstRejected.IsZero() {
		r.firstRejected = time.Now()
	}
	if time.Since(r.firstRejected) >= j.patience {
		return false
	}
	// Statements will only say that the store is slow.
	if now, last := time.Now().Unix(), j.loggedAt.Load(); now-last >= rejectionLogEvery && j.loggedAt.CompareAndSwap(last, now) {
		j.logger.Warn("the store rejects requests of a kind that it has served before; trying again", "err", r.describe(got.err))
	}
	return true
}
