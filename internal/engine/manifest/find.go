package manifest

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/objstore"
)

// Newest returns the newest manifest that it can find. A newer one may exist:
// only creating the next proves otherwise.
func Newest(ctx context.Context, store *objstore.Client, db base.DatabaseID) (*Manifest, error) {
	m, err := Listed(ctx, store, db)
	if err != nil {
		return nil, err
	}
	return After(ctx, store, m)
}

// After returns the newest manifest that it can find by looking on from m,
// which may be m itself. Its steps double, so a start far behind costs little.
func After(ctx context.Context, store *objstore.Client, m *Manifest) (*Manifest, error) {
	for step := uint64(1); step > 0; {
		later, err := Peek(ctx, store, m.DB, m.Number+step)
		switch {
		case err == nil:
			m, step = later, step*2
		case errors.Is(err, objstore.ErrNotFound):
			step /= 2
		default:
			return nil, err
		}
	}
	return m, nil
}

// lookAhead is how many manifests catchUp asks for at once.
const lookAhead = 8

// catchUp is After for a claimant, who must get ahead of a writer that may still be making
// manifests. After takes a round trip for each of its last steps, in which that writer moves
// on. So this goes by doubling steps only while it is far behind.
func catchUp(ctx context.Context, store *objstore.Client, m *Manifest) (*Manifest, error) {
	for {
		newest, err := peekNext(ctx, store, m)
		if err != nil || newest.Number < m.Number+lookAhead {
			return newest, err
		}
		for step := uint64(lookAhead); err == nil; step *= 2 {
			m = newest
			newest, err = Peek(ctx, store, m.DB, m.Number+step)
		}
		if !errors.Is(err, objstore.ErrNotFound) {
			return nil, err
		}
	}
}

// peekNext asks for the lookAhead manifests after m. It returns as soon as it has the last of
// them, or one whose successor was not found, which may be m itself.
func peekNext(ctx context.Context, store *objstore.Client, m *Manifest) (*Manifest, error) {
	type look struct {
		number uint64
		found  *Manifest
		err    error
	}
	var looking sync.WaitGroup
	defer looking.Wait()
	lookCtx, stop := context.WithCancel(ctx)
	defer stop()
	looks, db, last := make(chan look, lookAhead), m.DB, m.Number+lookAhead
	for number := m.Number + 1; number <= last; number++ {
		looking.Go(func() {
			found, err := Peek(lookCtx, store, db, number)
			looks <- look{number, found, err}
		})
	}
	for missing := map[uint64]bool{}; m.Number < last && !missing[m.Number+1]; {
		switch l := <-looks; {
		case errors.Is(l.err, objstore.ErrNotFound):
			missing[l.number] = true
		case l.err != nil:
			return nil, l.err
		case l.number > m.Number:
			m = l.found
		}
	}
	return m, nil
}

// Listed reads the newest manifest that a listing shows, or else the first.
func Listed(ctx context.Context, store *objstore.Client, db base.DatabaseID) (*Manifest, error) {
	return ListedExpecting(ctx, store, db, 0)
}

// ListedExpecting is Listed, but takes one round trip instead of two if that manifest has the expected number. Zero expects none.
func ListedExpecting(ctx context.Context, store *objstore.Client, db base.DatabaseID, expected uint64) (*Manifest, error) {
	var early *Manifest
	var peeking sync.WaitGroup
	defer peeking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if expected > 0 {
		peeking.Go(func() { early, _ = Peek(ctx, store, db, expected) })
	}
	entries, err := store.List(ctx, layout.ManifestPrefix(db), "", 1)
	if err != nil {
		return nil, err
	}
	number := uint64(1)
	if len(entries) > 0 {
		if n, ok := layout.ParseManifest(db, entries[0].Name); ok {
			number = n
		}
	}
	if number == expected {
		peeking.Wait()
		if early != nil {
			return early, nil
		}
	}
	return Read(ctx, store, db, number)
}

// Read returns a manifest that is known to exist.
func Read(ctx context.Context, store *objstore.Client, db base.DatabaseID, number uint64) (m *Manifest, err error) {
	_, err = store.Read(ctx, layout.Manifest(db, number), objstore.Range{}, decodeInto(db, number, &m))
	return m, err
}

// Peek returns a manifest that may exist, or objstore.ErrNotFound, which is a hint.
func Peek(ctx context.Context, store *objstore.Client, db base.DatabaseID, number uint64) (m *Manifest, err error) {
	_, err = store.Peek(ctx, layout.Manifest(db, number), objstore.Range{}, decodeInto(db, number, &m))
	return m, err
}

// decodeInto returns a check for the store client that decodes into *into.
func decodeInto(db base.DatabaseID, number uint64, into **Manifest) func([]byte) error {
	return func(data []byte) error {
		m, err := Decode(data)
		if err != nil {
			return err
		}
		if m.DB != db || m.Number != number {
			return fmt.Errorf("holds manifest %d of database %v", m.Number, m.DB)
		}
		*into = m
		return nil
	}
}
