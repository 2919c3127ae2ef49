package wal

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// A quick log keeps its slots in three log stores, of which one may be cut off, be destroyed, or come back empty. Every
// step therefore needs a majority. That alone is not enough, because an emptied store has forgotten its seals and its segments,
// and accepts any create. So a store's answer counts only if its marker (see package logstore) is read there afterwards:
//
//   - The writer sends each segment to all the stores, and a proof decides when it has won the slot (proof.go).
//   - A successor seals the same window in a majority, and then reads their markers (sealer.go).
//   - A follower uses a segment only if it has the writer's proof, or a later segment builds on it (follow.go).
//
// Any two majorities share a store. A segment and a seal can both have been in one slot of that store only if it was
// emptied between them, and whoever came second, or looked afterwards, then missed the marker.
//
// A log in the main store is the case of one store, which is never emptied and so needs no marker.
// model/quick is the specification, and journal/quick-log.md has the alternatives.

// ErrLogStores marks the failure of work that needs more log stores than are answering. It is worth trying again.
var ErrLogStores = errors.New("too few log stores are available")

const (
	// storePatience is how long work waits for log stores before it says which it is waiting for.
	storePatience = 10 * time.Second
	// stragglerGrace is the least that the last store is given once a majority has answered.
	stragglerGrace = 100 * time.Millisecond
	// markerPause separates the tries of a marker's read.
	markerPause = 50 * time.Millisecond
)

var errSilent = errors.New("it has not answered")

func majority(stores int) int { return stores/2 + 1 }

// Quick reports whether the log's slots are in log stores.
func (l Log) Quick() bool { return len(l.LogStores) > 0 }

// copies returns the log as each store that holds its slots has it. Only the slots of a copy may be used.
func (l Log) copies() []Log {
	if !l.Quick() {
		return []Log{l}
	}
	copies := make([]Log, len(l.LogStores))
	for i, store := range l.LogStores {
		copies[i] = Log{Store: store.Client, Lineage: l.Lineage, marker: store}
	}
	return copies
}

// tooFewStores explains which stores have failed. It only quotes their errors, since no one store can show that the log is corrupt.
func (l Log) tooFewStores(errs []error) error {
	if !l.Quick() {
		return errs[0]
	}
	var reasons []string
	for i, err := range errs {
		if err != nil {
			reasons = append(reasons, fmt.Sprintf("%s: %v", l.LogStores[i].URL, err))
		}
	}
	return fmt.Errorf("%w: %s", ErrLogStores, strings.Join(reasons, "; "))
}

// askMajority calls ask on all of the log's copies at once, and succeeds if a majority
// of those calls do. It then waits only a little for the rest, and returns once all have ended.
func (l Log) askMajority(ctx context.Context, ask func(_ context.Context, in Log) error) error {
	if !l.Quick() {
		return ask(ctx, l)
	}
	asking, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	limit := time.AfterFunc(storePatience, func() { cancel(errSilent) })
	defer limit.Stop()

	var asks sync.WaitGroup
	var mu sync.Mutex
	began, errs, missing := time.Now(), make([]error, len(l.LogStores)), majority(len(l.LogStores))
	for i, in := range l.copies() {
		asks.Go(func() {
			errs[i] = ask(asking, in)
			mu.Lock()
			defer mu.Unlock()
			if errs[i] == nil {
				missing--
				if missing == 0 {
					limit.Reset(max(stragglerGrace, time.Since(began)))
				}
			}
		})
	}
	asks.Wait()
	if missing <= 0 {
		return nil
	} else if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return l.tooFewStores(errs)
}

// CheckMarkers returns nil if a majority of a quick log's stores show their markers.
func (l Log) CheckMarkers(ctx context.Context) error {
	return l.askMajority(ctx, func(ctx context.Context, in Log) error { return in.awaitMarker(ctx) })
}

// awaitMarker reads a copy's marker until its store answers.
func (l Log) awaitMarker(ctx context.Context) error {
	if l.marker == nil {
		return nil
	}
	for {
		err := l.marker.ReadMarker(ctx)
		if err == nil || errors.Is(err, logstore.ErrMarkerGone) || errors.Is(err, objstore.ErrRejected) || clock.Sleep(ctx, markerPause) != nil {
			return err
		}
	}
}
