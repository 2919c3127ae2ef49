package storage

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// find returns the row that an old image stands for, or one without Values. Like a MySQL replica, it goes by the
// primary key. In a table that has none, it takes any row with all the image's values: by an index, or else by a scan.
func (a *applier) find(w *imageWriter, image value.Row) (plan.StoredRow, error) {
	if !w.keyless() {
		key, _, err := w.primary.key(w.ctx, image, 0)
		if err != nil {
			return plan.StoredRow{}, err
		}
		return w.Fetch(key, false, 0)
	}
	digest, err := w.digestOf(image)
	if err != nil {
		return plan.StoredRow{}, err
	}
	for _, ix := range w.byRank { // the unique ones come first
		var values []any
		for _, p := range ix.parts {
			values = append(values, w.sought(w.ctx, p.ordinal, image[p.ordinal]))
		}
		if !slices.Contains(values, nil) {
			return w.findByIndex(ix, values, digest)
		}
	}
	if found, err := w.takeCandidate(digest); err != nil || found.Values != nil {
		return found, err
	} else if err := a.findByScan(w); err != nil {
		return found, err
	}
	return w.takeCandidate(digest)
}

type rowDigest = xxh3.Uint128

func (w *imageWriter) digestOf(r value.Row) (_ rowDigest, err error) {
	var fields []byte
	for i := 0; i < len(r) && err == nil; i++ {
		v := r[i]
		if w.format[i].Type.Kind == value.KindJSON && !v.IsNull() && !row.IsLarge(v) { // which an earlier release may have spelled otherwise
			var root any
			root, err = row.Parse(w.ctx, v)
			v = row.Document(root)
		}
		if !w.schema[i].Virtual && err == nil {
			fields, err = w.format.AppendField(w.ctx, fields, i, v)
		}
	}
	return xxh3.Hash128(fields), err
}

// fetchIf returns the row at a key, if it has a digest.
func (w *imageWriter) fetchIf(key []byte, digest rowDigest) (plan.StoredRow, error) {
	found, err := w.Fetch(key, false, 0)
	if err != nil || found.Values == nil {
		return found, err
	}
	if has, err := w.digestOf(found.Values); err != nil || has != digest {
		return plan.StoredRow{}, err
	}
	return found, nil
}

func (w *imageWriter) findByIndex(ix *index, values []any, digest rowDigest) (found plan.StoredRow, _ error) {
	err := ix.eachMatch(w.ctx, w.tx, values, txn.Access{}, func(key []byte, _ kv.Value) (err error) {
		if found, err = w.fetchIf(slices.Clone(key), digest); found.Values != nil {
			return errStop
		}
		return err
	})
	return found, err
}

// findByScan finds, in one scan, the keys of all the table's rows that the rest of the step will change.
func (a *applier) findByScan(w *imageWriter) error {
	wanted := map[rowDigest]int{}
	for _, c := range a.rows {
		if c.imageWriter == w && c.Old != nil {
			digest, err := w.digestOf(c.Old)
			if err != nil {
				return err
			}
			wanted[digest]++
		}
	}
	w.candidates = map[rowDigest][][]byte{}
	return each(w.tx.Scan(w.ctx, w.primary.span(), kv.Ascending, txn.Access{}), func(key []byte, stored kv.Value) error {
		r, err := w.decode(w.ctx, w.whole, stored, w.tx)
		if err != nil {
			return err
		}
		digest, err := w.digestOf(r)
		if count := wanted[digest]; count > 0 {
			if w.candidates[digest] = append(w.candidates[digest], slices.Clone(key)); len(w.candidates[digest]) == count {
				delete(wanted, digest)
			}
		}
		if err == nil && len(wanted) == 0 {
			return errStop
		}
		return cmp.Or(err, expr.Proceed(w.ctx))
	})
}

// takeCandidate passes over those that have changed since the scan.
func (w *imageWriter) takeCandidate(digest rowDigest) (found plan.StoredRow, err error) {
	for len(w.candidates[digest]) > 0 && found.Values == nil && err == nil {
		found, err = w.fetchIf(w.candidates[digest][0], digest)
		w.candidates[digest] = w.candidates[digest][1:]
	}
	return found, err
}
