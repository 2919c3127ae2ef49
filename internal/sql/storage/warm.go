package storage

import (
	"context"

	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// Warm implements plan.Warmer. An estimate reads the interior pages above the two ends of its span.
func (s statistics) Warm(env *expr.Env, planned *plan.Index, ranges []plan.Range) {
	ix := s.table.layout.indexOf(planned)
	selected, err := ix.kind.find(env, ranges)
	if err != nil {
		return // the read reports it
	}
	spans := []kv.Span{s.table.layout.primary.span(), ix.span()}
	for _, span := range selected.spans[:min(len(selected.spans), estimatedSpans)] {
		spans = append(spans, span.Span)
	}
	if q := selected.query; q != nil {
		for i := range min(len(q.Terms), estimatedSpans) {
			spans = append(spans, ix.kind.(fullText).spanOf(&q.Terms[i]))
		}
	}
	ctx, cancel := context.WithTimeout(env.Ctx, interiorWait)
	defer cancel()
	loads := contain.NewGroup()
	load := func(key []byte) {
		loads.Go(func() error {
			s.look(func(snap *db.Snapshot) error {
				_, _, err := snap.Estimate(ctx, kv.Point(key))
				return err
			})
			return nil
		})
	}
	for _, span := range spans {
		load(span.Start)
		load(span.End)
	}
	loads.Wait()
}
