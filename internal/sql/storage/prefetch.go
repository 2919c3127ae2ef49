package storage

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/txn"
)

const (
	// A trip to the store takes as long for hundreds of pages as for one.
	defaultPrefetchRows = 512
	maxPrefetchRows     = 4096
	prefetchGrowth      = 16
	// prefetchRowsPerSpan is how far each of many spans is followed. A Read of a longer one goes on by itself.
	prefetchRowsPerSpan = 64
)

func firstPrefetchRows(scan *plan.Scan) int {
	if scan.Demand > 0 {
		return int(min(scan.Demand, maxPrefetchRows))
	}
	return defaultPrefetchRows
}

// prefetch loads the first entries of each span, and then their rows if the path needs those.
// It is outside the read set, so what the statement does not consume is neither locked nor a cause of conflicts.
func (p *accessPath) prefetch(ctx *sql.Context, tx *txn.Txn, spans []indexSpan, perSpan int) error {
	plain := make([]kv.Span, len(spans))
	for i, s := range spans {
		plain[i] = s.Span
	}
	var rowKeys [][]byte
	err := tx.Preview(ctx, plain, p.direction(), perSpan, func(span int, key []byte, value kv.Value) bool {
		if p.needsRows && p.index.wants(&spans[span], key) {
			if rowKey, err := p.index.rowKey(key, value); err == nil { // or the read itself reports it
				rowKeys = append(rowKeys, rowKey)
			}
		}
		return len(rowKeys) < maxPrefetchRows
	})
	if err != nil || rowKeys == nil {
		return err
	}
	return tx.Prefetch(ctx, rowKeys)
}

// prefetcher implements plan.Prefetcher.
type prefetcher struct {
	table   *Table
	env     *expr.Env
	paths   []accessPath
	perSpan int
	spans   [][]indexSpan // for each path
}

// Prefetcher implements plan.Table.
func (t *Table) Prefetcher(env *expr.Env, scan *plan.Scan) plan.Prefetcher {
	if len(scan.Paths) == 0 {
		return nil
	}
	perSpan := min(firstPrefetchRows(scan), prefetchRowsPerSpan)
	return &prefetcher{t, env.Quiet(), t.layout.accessPaths(scan), perSpan, make([][]indexSpan, len(scan.Paths))}
}

func (p *prefetcher) Add() {
	for i, path := range p.paths {
		if len(p.spans[i]) < maxPrefetchRows {
			selected, _ := path.index.kind.find(p.env, path.Ranges) // the read itself reports an error, if it gets so far
			p.spans[i] = append(p.spans[i], selected.spans...)
		}
	}
}

func (p *prefetcher) Fetch() error {
	defer clear(p.spans)
	tx, err := p.table.db.txn(p.env.Ctx)
	for i := 0; err == nil && i < len(p.paths); i++ {
		if spans := mergeSpans(slices.Clip(p.spans[i])); len(spans) > 0 {
			err = p.paths[i].prefetch(p.env.Ctx, tx, spans, p.perSpan)
		}
	}
	return err
}
