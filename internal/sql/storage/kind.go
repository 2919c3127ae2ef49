package storage

import (
	"bytes"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/fulltext"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

// indexKind is what differs between kinds of index. Writes, builds, imports and checks know an index only by
// the entries that it gives a row, and reads and estimates by the selection that it makes of a plan's ranges.
type indexKind interface {
	// entries returns what the index holds for a row. The same row always has the same entries.
	entries(ctx *sql.Context, r value.Row, locator []byte) (entrySet, error)
	// describe completes what the optimiser is told of the index.
	describe(*plan.Index)
	// admit fails if a row cannot be added to the index.
	admit(ctx *sql.Context, r value.Row) error
	// find evaluates ranges.
	find(env *expr.Env, ranges []plan.Range) (selection, error)
	// reaches reports whether a read of a selection would come to a row, which has its indexed columns.
	reaches(ctx *sql.Context, s selection, r value.Row, rowKey []byte) (bool, error)
}

// indexEntry is one key of a secondary index.
type indexEntry struct {
	index *index
	kv.Write
	exclusive bool // no other row may have this key
}

func compareEntries(a, b indexEntry) int { return bytes.Compare(a.Key, b.Key) }

// entrySet is a row's entries in one index. It has room for one, so that an ordinary write allocates no list.
type entrySet struct {
	one  [1]indexEntry
	many []indexEntry // in the order of their keys, which all differ
}

func (s *entrySet) list() []indexEntry {
	if s.one[0].index != nil {
		return s.one[:]
	}
	return s.many
}

// selection is the part of an index that some ranges stand for in one execution.
type selection struct {
	spans []indexSpan
	// quorum is how many of a row's entries must be in the spans. It is 0 if one is enough, and no row can have more.
	quorum int
	query  *fulltext.Query // a full-text index has this instead
}

func (ix *index) entriesOf(ctx *sql.Context, r value.Row, rowKey []byte) (entrySet, error) {
	return ix.kind.entries(ctx, r, rowKey[len(ix.table.primary.prefix):])
}

// newEntries is entriesOf for a row that is being added.
func (ix *index) newEntries(ctx *sql.Context, r value.Row, rowKey []byte) (entrySet, error) {
	if err := ix.kind.admit(ctx, r); err != nil {
		return entrySet{}, err
	}
	return ix.entriesOf(ctx, r, rowKey)
}

func kindOf(ix *index) (indexKind, error) {
	switch {
	case ix.def.FullText != 0:
		return newFullText(ix)
	case ix.def.ArrayPart() >= 0:
		return newMultiValued(ix)
	}
	return ordered{ix}, nil
}

func (ix *index) isOrdinary() bool {
	_, is := ix.kind.(ordered)
	return is
}

// ordered is the ordinary kind. A row has one entry, whose key sorts as its parts do.
type ordered struct{ *index }

func (k ordered) entries(ctx *sql.Context, r value.Row, locator []byte) (s entrySet, err error) {
	s.one[0], err = k.entry(ctx, r, locator)
	return s, err
}

func (ordered) describe(*plan.Index) {}

func (ordered) admit(*sql.Context, value.Row) error { return nil }

func (k ordered) find(env *expr.Env, ranges []plan.Range) (s selection, err error) {
	s.spans, err = k.spansOf(env, ranges)
	return s, err
}

func (k ordered) reaches(ctx *sql.Context, s selection, r value.Row, rowKey []byte) (bool, error) {
	entries, err := k.entriesOf(ctx, r, rowKey)
	if err != nil {
		return false, err
	}
	held := 0
	for _, e := range entries.list() {
		if k.holds(s.spans, e.Key) {
			held++
		}
	}
	return held >= max(s.quorum, 1), nil
}

// entryBytes is about what an indexEntry takes while a row's are gathered, without its key.
const entryBytes = 256

// gathering is a loop that may be long, and may keep much.
type gathering struct {
	ctx          *sql.Context
	steps, bytes int
}

// add counts a step that has kept so many more bytes. Now and then it waits for room, and looks whether the statement has been ended.
func (g *gathering) add(bytes int) error {
	const stepsBetweenChecks = 1024
	g.steps, g.bytes = g.steps+1, g.bytes+bytes
	if g.steps%stepsBetweenChecks != 0 {
		return nil
	}
	if budget, ok := g.ctx.Session.(expr.Budget); ok {
		if err := budget.Afford(g.ctx, int64(g.bytes)); err != nil {
			return err
		}
	}
	return expr.Proceed(g.ctx)
}
