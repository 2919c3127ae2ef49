package quarantine

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Most of a layer is readable if only a delta page is corrupt, and all of it once the object
// has been put back. Each Apply copies some of that to the main tree, within these bounds.
const (
	salvageBytes = 8 << 20
	// salvageTime is far less than it takes to find out again that a pack is missing.
	salvageTime = 3 * time.Second
)

// salvaged is what has been read out of the layers.
type salvaged struct {
	writes []kv.Write           // that nothing above their layer hides; in order once salvage returns
	spans  map[*layer][]kv.Span // that have been read in full, so that the layer is no longer needed for them
	bytes  int
}

// salvage reads the parts of the layers that no newer layer lies over.
func (t Tree) salvage(ctx context.Context, s *stack) (found salvaged, _ error) {
	if len(s.layers) == 0 {
		return found, nil
	}
	found.spans = make(map[*layer][]kv.Span)
	limited, cancel := context.WithTimeout(ctx, salvageTime)
	defer cancel()
	for _, l := range s.layers {
		for _, span := range l.spans {
			for _, top := range s.uncovered(span, l.number+1) {
				if err := t.salvageSpan(ctx, limited, l, top, &found); err != nil {
					return salvaged{}, err
				}
			}
		}
	}
	slices.SortFunc(found.writes, kv.ByKey)
	return found, nil
}

// salvageSpan reads one span of a layer, stepping over corrupt pages, until limited ends or enough is found.
func (t Tree) salvageSpan(ctx, limited context.Context, l *layer, span kv.Span, found *salvaged) error {
	for found.bytes < salvageBytes && limited.Err() == nil {
		run := readRun(limited, t.open(l.root), span, salvageBytes-found.bytes)
		visible, err := t.notHidden(ctx, run.entries)
		if err == nil && !run.complete.Empty() {
			found.writes, found.spans[l] = append(found.writes, visible...), append(found.spans[l], run.complete)
		} else if err != nil && !base.IsCorruption(err) {
			return err
		}
		found.bytes += run.bytes
		if len(run.resume) == 0 || !span.EndsAfter(run.resume) {
			break
		}
		span.Start = run.resume
	}
	return nil
}

// run is the readable start of a span.
type run struct {
	entries  []kv.Write
	bytes    int
	complete kv.Span // all of whose keys are in entries
	resume   []byte  // the key after the corrupt page that ended the run, if one did
}

func readRun(ctx context.Context, from btree.Tree, span kv.Span, maxBytes int) run {
	r := run{complete: span}
	reached := span.Start
	it := from.Scan(ctx, span, kv.Ascending)
	defer it.Close()
	for r.bytes < maxBytes && it.Next() {
		r.entries, r.bytes = append(r.entries, kv.Write{Key: it.Key(), Value: it.Value()}), r.bytes+len(it.Key())+len(it.Value())
	}
	if it.Err() == nil && r.bytes < maxBytes {
		return r
	}
	if len(r.entries) > 0 {
		reached = kv.Successor(r.entries[len(r.entries)-1].Key)
	}
	if corrupt, ok := btree.CorruptKeys(it.Err()); ok {
		r.resume = corrupt.End
		if bytes.Compare(corrupt.Start, reached) > 0 {
			reached = corrupt.Start
		}
	}
	r.complete.End = reached
	if len(reached) == 0 {
		r.complete = kv.Span{Start: []byte{0}, End: []byte{0}} // an empty End would mean no bound
	}
	return r
}

// notHidden returns those of a layer's entries that have been neither written nor deleted since.
func (t Tree) notHidden(ctx context.Context, entries []kv.Write) ([]kv.Write, error) {
	for _, above := range []btree.Tree{t.open(t.main), t.open(t.quarantine.Tombstones)} {
		keys := make([][]byte, len(entries))
		for i, e := range entries {
			keys[i] = e.Key
		}
		if err := above.Prefetch(ctx, keys); err != nil {
			return nil, err
		}
		var left []kv.Write
		for _, e := range entries {
			if value, err := above.Get(ctx, e.Key); err != nil {
				return nil, err
			} else if !value.Exists() {
				left = append(left, e)
			}
		}
		entries = left
	}
	return entries, nil
}
