package storage

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// An index is loose if it was made under an older rule, by which equal values may have different keys.
// An unpadded index holds 'a' and 'a ' apart, and an outdated one 'ß' and 'ss'. A loose index keeps its keys,
// and is read like an index of prefixes: more widely than is wanted, in no useful order, checking each row.

func hasPartOf(t *catalog.Table, ix *catalog.Index, wanted func(sql.Type) bool) bool {
	return slices.ContainsFunc(ix.Parts, func(p catalog.Part) bool {
		typ, err := t.Columns[t.ColumnWithID(p.Column)].Type.SQL()
		return err == nil && wanted(typ) // newLayout reports the error
	})
}

// choosePadding is for an index that is about to be built.
func choosePadding(t *catalog.Table, ix *catalog.Index) { ix.Padded = hasPartOf(t, ix, sortkey.Pads) }

// chooseWeights is for the indexes that are about to be built. It must come before a job is described,
// so that one which an older build began is not resumed with other keys. Only tests run at the cluster
// versions that choose an older format, which is how they come by such indexes.
func (d *Database) chooseWeights(t *catalog.Table) {
	counts := d.writesFormatsOf(version.CountedPrefixes) // first, as it implies the other
	active := d.writesFormatsOf(version.WholeStrings)
	for i := range t.Indexes {
		if ix := &t.Indexes[i]; ix.ID == 0 {
			ix.WholeStrings = active && hasPartOf(t, ix, sortkey.HasWholeStringKeys)
			ix.Counted, ix.Twin = counts && needsTwin(t, ix), 0
			ix.CastElements = ix.Unique && ix.ArrayPart() >= 0 && d.writesFormatsOf(version.Release040)
		}
	}
}

// keepWeights is chooseWeights for indexes that are to be built again in the formats that they have.
func keepWeights(t *catalog.Table) {
	for i := range t.Indexes {
		ix := &t.Indexes[i]
		ix.Counted, ix.Twin = ix.Counted && needsTwin(t, ix), 0
	}
}

func (l *layout) isOutdated() bool {
	return l.primary.needsRebuild() || slices.ContainsFunc(l.secondaries, (*index).needsRebuild)
}

func (ix *index) needsRebuild() bool { return ix.loose || ix.twinless }

func forceStatement(t *catalog.Table) string { return "ALTER TABLE " + quoteName(t.Name) + " FORCE" }

func (ix *index) errOutdated(what string) error {
	t := ix.table.def
	return errUnsupported("%s in index %s of table %s, which is in an older format; rebuild it with varve upgrade, or after that with %s", what, ix.def.Name, t.Name, forceStatement(t))
}

// equalIn reports whether two rows would be duplicates in an index, were it rebuilt.
func (ix *index) equalIn(ctx *sql.Context, a, b value.Row) (bool, error) {
	ours, err := ix.appendCounted(ctx, nil, a)
	if err != nil {
		return false, err
	}
	theirs, err := ix.appendCounted(ctx, nil, b)
	return err == nil && bytes.Equal(ours, theirs), err
}

func (w *writer) equalsStored(ctx *sql.Context, ix *index, r value.Row, stored kv.Value) (bool, error) {
	other, err := w.decodeIndexed(ctx, stored, w.tx)
	if err != nil {
		return false, err
	}
	return ix.equalIn(ctx, r, other)
}

// claimLoosely fails if a row other than the one at ownKey has r's values in a unique index, under another key.
func (w *writer) claimLoosely(ctx *sql.Context, ix *index, r value.Row, ownKey []byte) (err error) {
	if ix.twinless || w.mayHaveOtherKey(ix, r) {
		return w.claimAmongAllRows(ctx, ix, r, ownKey)
	} else if !ix.loose {
		return nil
	}
	values := make([]any, len(ix.parts))
	for i, p := range ix.parts {
		v, err := p.counted(ctx, r)
		if err != nil {
			return err
		}
		values[i] = w.sought(ctx, p.ordinal, v)
	}
	return ix.eachCandidate(ctx, w.tx, values, forWrite, func(key []byte, stored kv.Value) error {
		if bytes.Equal(key, ownKey) {
			return nil
		}
		if equal, err := w.equalsStored(ctx, ix, r, stored); err != nil || !equal {
			return err
		}
		return w.duplicate(ctx, ix, r, key)
	})
}

// An outdated index may also give one key to different values, as it may take a combining accent for a space.
// So may a twinless one, as it may not count such an accent.

// claimIfRespelled is for a row that keeps its key in a unique index.
func (w *writer) claimIfRespelled(ctx *sql.Context, ix *index, old storedRow, r value.Row) error {
	if !ix.needsRebuild() {
		return nil
	}
	if equal, err := w.equalsStored(ctx, ix, r, old.value); err != nil || equal {
		return err
	}
	return w.claimLoosely(ctx, ix, r, old.key)
}

// keyTaken returns the error for a row whose key in a unique index is that of the row at existing.
// It is no duplicate unless the values are equal, as REPLACE would delete the other row.
func (w *writer) keyTaken(ctx *sql.Context, ix *index, r value.Row, existing []byte) error {
	if !ix.needsRebuild() && !w.mayHaveOtherKey(ix, r) {
		return w.duplicate(ctx, ix, r, existing)
	}
	stored, err := w.holder(ctx, ix, existing)
	if err != nil {
		return err
	} else if !stored.Exists() {
		return txn.ErrConflict // it has been deleted since its entry was read
	}
	if equal, err := w.equalsStored(ctx, ix, r, stored); err != nil {
		return err
	} else if !equal {
		return ix.errOutdated("two different values that have one key")
	}
	return w.duplicate(ctx, ix, r, existing)
}

// holder reads the row at key, whose key in a unique index has just been read and locked. Any change to the values
// in a secondary index writes the entry, so that lock covers them, and others may change the rest of the row.
func (w *writer) holder(ctx *sql.Context, ix *index, key []byte) (kv.Value, error) {
	if ix.isPrimary() {
		return w.tx.Get(ctx, key, forWrite)
	}
	return w.tx.Peek(ctx, key)
}

// refuseEqualParent comes before a cascade from old, which is to become r or to be deleted. It fails if an outdated
// unique index holds another parent that is equal to old, as the cascade would take that one's children too.
func (w *tableWriter) refuseEqualParent(ref *reference, old, r value.Row) error {
	if !w.isOutdated() {
		return nil
	}
	ix, order := w.indexOn(ref.own)
	if ix == nil || !ix.outdated {
		return nil
	}
	values := w.searchValues(&reference{own: ref.own, order: order}, old)
	return ix.eachMatch(w.ctx, w.tx, values, txn.Access{}, func(_ []byte, stored kv.Value) error {
		other, err := w.decodeIndexed(w.ctx, stored, w.tx)
		isOther := func(than value.Row) bool {
			return than == nil || slices.ContainsFunc(ix.parts, func(p part) bool {
				return p.stored.Outdated() && !row.Same(w.ctx, other[p.ordinal], than[p.ordinal])
			})
		}
		if err == nil && ix.def.Unique && isOther(old) && isOther(r) {
			return ix.errOutdated("a cascade from one of two equal values")
		}
		return err
	})
}

// collisions has a query for each unique index that needs a rebuild.
func (l *layout) collisions() (all []Collisions) {
	const maxGroups = 100
	for _, ix := range append([]*index{l.primary}, l.secondaries...) {
		if !ix.needsRebuild() || !ix.def.Unique {
			continue
		}
		var shown, present, keys []string
		for _, p := range ix.parts {
			c := l.def.Columns[p.ordinal]
			value := quoteName(c.Name)
			if c.ForIndex {
				value = "(" + c.Generated + ")"
			}
			shown, present = append(shown, "QUOTE(CAST("+value+" AS CHAR))"), append(present, value+" IS NOT NULL")
			if p.prefix > 0 {
				value = fmt.Sprintf("LEFT(%s, %d)", value, p.prefix)
			}
			keys = append(keys, value)
		}
		all = append(all, Collisions{ix.def.Name, fmt.Sprintf("SELECT GROUP_CONCAT(CONCAT_WS('-', %s) SEPARATOR ', ') FROM %s WHERE %s GROUP BY %s HAVING COUNT(*) > 1 LIMIT %d",
			strings.Join(shown, ", "), quoteName(l.def.Name), strings.Join(present, " AND "), strings.Join(keys, ", "), maxGroups)})
	}
	return all
}
