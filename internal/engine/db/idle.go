package db

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/engine/manifest"
)

// firstPagesLimit bounds the wait for pages that an open does not need.
const firstPagesLimit = 500 * time.Millisecond

type idleAtKey struct{}

// WithIdleAt tells an Open the number of the manifest at which the database was last seen idle, or zero.
// It is a hint. If it is right, the first query takes two round trips fewer, and if not, no more.
func WithIdleAt(ctx context.Context, number uint64) context.Context {
	return context.WithValue(ctx, idleAtKey{}, number)
}

func idleAt(ctx context.Context) uint64 {
	number, _ := ctx.Value(idleAtKey{}).(uint64)
	return number
}

// readFirstPages caches those on the way to the lowest keys, which hold the schema that every statement starts with.
// Of a small database it reads only the root, since the rest comes all at once when the database has opened.
func (r *replayer) readFirstPages(ctx context.Context, m *manifest.Manifest, small bool) {
	ctx, cancel := context.WithTimeout(ctx, firstPagesLimit)
	defer cancel()
	if small {
		r.pages.Read(ctx, m.Checkpoint.Data.Page)
	} else {
		m.Checkpoint.Keys(r.pages).Get(ctx, []byte{0})
	}
}

// fetchesWhole reports whether a database is small enough for Options.WholeBytes, and has more than one page.
func (o *Options) fetchesWhole(m *manifest.Manifest) bool {
	return m.Checkpoint.Data.Level > 0 && m.Checkpoint.Data.Bytes <= o.WholeBytes && o.WholeBytes > 0
}
