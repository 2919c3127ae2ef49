package storage

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// A release may correct the answers of expressions, and no confirmation rests on predicting which tables that affects. Every table that keeps
// an earlier release's answers is unconfirmed, and stays in use. Once the upgrade is finalised, so that every
// writer computes alike, ALTER TABLE ... WITH VALIDATION reads it while writers go on. That compares each stored generated
// value with this build's, builds the indexes on virtual columns anew, and stamps the table. If a value differs it
// fails, and the table must be rewritten. Any rewrite stamps it too, and any other alteration leaves it unconfirmed.

func (l *layout) isUnconfirmed() bool {
	return keepsAny(l.def) && l.def.Semantics < version.LatestExpressions && !l.isStale()
}

// Distrusts implements plan.Generator. While two releases write an index on a virtual column, it may lack an entry or keep one
// too many. So until it is built anew it serves queries only if its expression is known to be unchanged.
func (t *Table) Distrusts(ctx *sql.Context, index *plan.Index, sought func(ordinal int) []any) bool {
	l := t.layout
	if !l.indexVirtual || !l.isUnconfirmed() {
		return false
	}
	bound, err := l.rules(ctx)
	return slices.ContainsFunc(index.Parts, func(i int) bool {
		if !l.schema[i].Virtual {
			return false
		} else if err != nil || l.mayHaveChanged(bound, i) {
			return true
		}
		respelled := l.respelled(bound, i)
		return respelled != nil && (sought(i) == nil || slices.ContainsFunc(sought(i), respelled))
	})
}

// mayHaveChanged reports whether the previous release may compute a generated column otherwise, apart from its respelled values.
func (l *layout) mayHaveChanged(r *rules, ordinal int) bool {
	return slices.ContainsFunc(r.steps[ordinal], func(i int) bool {
		return !expr.IsUnchanged(r.generated[i], l.schema[i].Type) || i != ordinal && l.respelled(r, i) != nil
	})
}

func (l *layout) respelled(r *rules, ordinal int) func(value any) bool {
	return expr.Respelled(r.generated[ordinal], l.schema[ordinal].Type)
}

// mayHaveOtherKey reports whether the previous release may have given r's values another key in an index, or their key to other values.
func (l *layout) mayHaveOtherKey(ix *index, r value.Row) bool {
	if !l.indexVirtual || !ix.isOrdinary() || !l.isUnconfirmed() {
		return false
	}
	bound := l.bound.Load() // as r has been computed
	return slices.ContainsFunc(ix.parts, func(p part) bool {
		if !l.schema[p.ordinal].Virtual {
			return false
		} else if l.mayHaveChanged(bound, p.ordinal) {
			return true
		}
		respelled := l.respelled(bound, p.ordinal)
		return respelled != nil && respelled(l.sought(nil, p.ordinal, r[p.ordinal]))
	})
}

func validateStatement(t *catalog.Table) string {
	return "ALTER TABLE " + quoteName(t.Name) + " WITH VALIDATION"
}

// newConfirmer returns the reshaper that would rewrite a table for nothing but its computed values.
func newConfirmer(l *layout) (*reshaper, error) {
	stamped := *l.def
	stamped.Semantics = version.LatestExpressions
	confirmed, err := newLayout(l.database, &stamped)
	if err != nil {
		return nil, err
	}
	confirmed.bound.Store(l.bound.Load())
	s := newReshaper(l, confirmed, 0)
	return s, s.preserve(nil, true)
}

// confirm fails if a rewrite would change a stored generated value of the row.
func (s *reshaper) confirm(ctx *sql.Context, stored kv.Value, rowNumber int, blobs row.Blobs) error {
	l := s.from
	was, err := l.decodeWhole(ctx, l.zone(ctx), stored, blobs)
	if err != nil {
		return err
	}
	now, err := s.reshape(ctx, stored, rowNumber, blobs)
	if err == nil {
		now, err = l.fit(ctx, now)
	}
	if err != nil {
		return err
	}
	for _, i := range l.generatedColumns {
		if isStored(l.schema[i]) && l.differ(ctx, i, was[i], now[i]) {
			return errUnsupported("confirming column %s of table %s, as this release computes another value for row %d; rebuild it with %s",
				l.schema[i].Name, l.def.Name, rowNumber, forceStatement(l.def))
		}
	}
	return nil
}

// storedEntries returns the entries of a stored row, which is about to be changed. In an unconfirmed table another release
// may have given one another key. The change is then refused, as it would leave that entry behind.
func (w *writer) storedEntries(ctx *sql.Context, ix *index, r value.Row, old storedRow) (entrySet, error) {
	entries, err := ix.entriesOf(ctx, r, old.key)
	if err != nil || !w.indexVirtual || w.def.Semantics == version.LatestExpressions || !isOnVirtual(w.def, *ix.def) {
		return entries, err
	}
	for _, e := range entries.list() {
		if err := w.requireEntry(ctx, e, old); err != nil {
			return entrySet{}, err
		}
	}
	return entries, nil
}

func (w *writer) requireEntry(ctx *sql.Context, e indexEntry, old storedRow) error {
	if stored, err := w.tx.Get(ctx, e.Key, forWrite); err != nil || stored.Exists() {
		return err
	}
	if now, err := w.tx.Get(ctx, old.key, forWrite); err != nil {
		return err
	} else if !bytes.Equal(now, old.value) {
		return txn.ErrConflict // the row has been changed since it was read
	}
	return errUnsupported("changing a row whose entry in index %s of table %s another release computed differently; rebuild it with %s",
		e.index.def.Name, w.def.Name, forceStatement(w.def))
}

// noteUnconfirmed counts, for a Verifier, what would be corruption in a table that this release had computed.
func noteUnconfirmed(violations map[string]int64, l *layout, what string) {
	violations[fmt.Sprintf("table %s, %s: values that this release computes differently, and that varve upgrade will correct", l.def.Name, what)]++
}
