package storage

import (
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/txn"
)

// Incremented lets the commit add to the latest values of those counters from which the table derives nothing.
func (w *tableWriter) Incremented(key []byte, counters txn.Parts) {
	bound, err := w.rules(w.ctx)
	if err != nil || w.stale || len(w.generatedColumns) > 0 {
		return
	}
	counters &^= bound.constrained | txn.LastPart
	for _, ix := range w.secondaries {
		for _, p := range ix.parts {
			counters &^= txn.Part(p.ordinal)
		}
	}
	w.tx.Incremented(key, counters, w.layout)
}

// Rebase implements txn.Incrementer.
func (l *layout) Rebase(counters txn.Parts, before, after, current kv.Value) kv.Value {
	if !current.Exists() || !sameBlobs(before, current) {
		return nil
	}
	return l.format.Rebase(counters, before, after, current, func(ordinal int) float64 { return expr.Headroom(l.schema[ordinal].Type) })
}
