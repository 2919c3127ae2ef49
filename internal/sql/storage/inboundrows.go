package storage

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/inbound"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/zone"
	"github.com/varvedb/varve/internal/txn"
)

// applier makes the changes of one step, as a replica does: no trigger fires, and no default or timestamp is filled in.
type applier struct {
	db      *Database
	env     *expr.Env
	changes []inbound.Change // from the one that is being made
	writers map[imageWriterKey]*imageWriter
}

type imageWriterKey struct {
	table    string
	cascades bool
}

// imageWriter writes a table's rows as the source's log has them.
type imageWriter struct {
	*tableWriter
	sink       plan.Writer            // the tableWriter, or a chunk of the first copy
	logged     []int                  // the ordinals of the columns that an image has
	candidates map[rowDigest][][]byte // see findByScan
}

func (d *Database) applyChanges(ctx *sql.Context, tx *txn.Txn, changes []inbound.Change) error {
	if zone.Of(ctx) != nil || !checksForeignKeys(ctx) {
		return errBadStep(errors.New("rows need a session in UTC, with foreign_key_checks on"))
	}
	a := &applier{db: d, env: &expr.Env{Ctx: ctx}, changes: changes, writers: map[imageWriterKey]*imageWriter{}}
	for stalls, prefetched := tx.Stalls(), false; len(a.changes) > 0; a.changes = a.changes[1:] {
		err := a.eachRow(a.changes[:1], func(w *imageWriter, c plan.Change) error {
			if !prefetched && tx.Stalls() > stalls && session(ctx).ImportChunk() < 0 {
				prefetched = true
				a.prefetch()
			}
			return cmp.Or(expr.Proceed(ctx), a.apply(w, c))
		})
		if err != nil {
			return inTable(a.changes[0].Table, err)
		}
	}
	for _, w := range a.writers {
		if err := w.sink.Finish(); err != nil {
			return err
		}
	}
	return nil
}

// inTable names the table in an error that is about a row.
func inTable(name string, err error) error {
	coded := sqlerr.Translate(err)
	if sqlerr.EndsTransaction(err) || coded.State[0] != '2' && coded.State[0] != '0' {
		return err
	}
	return sqlerr.Code{Number: coded.Num, State: coded.State}.New("In table '%s': %s", name, coded.Message)
}

func (a *applier) writer(c inbound.Change) (*imageWriter, error) {
	key := imageWriterKey{c.Table, c.Flags&inbound.NoCascades == 0}
	if w := a.writers[key]; w != nil {
		return w, nil
	}
	t, err := a.db.importedTable(a.env.Ctx, c.Table)
	if err != nil {
		return nil, err
	}
	w := new(imageWriter)
	if w.tableWriter, err = t.newWriter(a.env); err != nil {
		return nil, err
	}
	w.parents = nil
	if !key.cascades { // the source has looked for the parents
		w.children = nil
	}
	for i, column := range w.def.Columns {
		if !column.ForIndex {
			w.logged = append(w.logged, i)
		}
	}
	a.writers[key] = w
	w.sink, err = w.orChunk()
	return w, err
}

var (
	errRowNotFound  = sqlerr.Code{Number: 1032, State: "HY000"}
	errOtherColumns = sqlerr.Code{Number: 1535, State: "HY000"}
)

func (a *applier) eachRow(changes []inbound.Change, visit func(*imageWriter, plan.Change) error) error {
	for _, c := range changes {
		w, err := a.writer(c)
		if err != nil {
			return err
		} else if c.Columns != len(w.logged) {
			return errOtherColumns.New("Table '%s' has %d columns, but %d in the source", c.Table, len(w.logged), c.Columns)
		} else if c.Flags&(inbound.HasOld|inbound.HasNew) == 0 {
			return errBadStep(errors.New("a change has no image"))
		}
		for r := codec.NewReader(c.Images); r.Len() > 0; {
			var images plan.Change
			if c.Flags&inbound.HasOld != 0 {
				images.Old, err = w.readImage(r)
			}
			if c.Flags&inbound.HasNew != 0 && err == nil {
				images.New, err = w.readImage(r)
			}
			if err == nil {
				err = visit(w, images)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *applier) apply(w *imageWriter, c plan.Change) error {
	if c.Old == nil {
		return w.sink.Insert(c.New)
	}
	old, err := a.find(w, c.Old)
	switch {
	case err != nil:
		return err
	case old.Values == nil:
		return errRowNotFound.New("Table '%s' lacks a row that the source has changed", w.def.Name)
	case c.New == nil:
		return w.sink.Delete(old)
	}
	return w.sink.Update(old, c.New)
}

// prefetch loads side by side the pages that the rest of the step will need. Any error will come again in its turn.
func (a *applier) prefetch() {
	var keys [][]byte
	var tx *txn.Txn
	_ = a.eachRow(a.changes, func(w *imageWriter, c plan.Change) error {
		tx = w.tx
		if c.Old != nil && !w.keyless() {
			key, _, err := w.primary.key(w.ctx, c.Old, 0)
			if err != nil {
				return err
			}
			keys = append(keys, key)
		}
		if c.New != nil {
			keys = w.appendUniqueKeys(keys, c)
		}
		return nil
	})
	_ = tx.Prefetch(a.env.Ctx, keys)
}

// readImage keeps the source's stored generated values, which may depend on the time zone of whoever wrote them.
func (w *imageWriter) readImage(r *codec.Reader) (_ sql.Row, err error) {
	image := make(sql.Row, len(w.schema))
	for _, i := range w.logged {
		v := inbound.ReadValue(r)
		if r.Err() != nil {
			return nil, errBadStep(r.Err())
		} else if v.Kind == inbound.Null || w.schema[i].Virtual {
			continue
		} else if image[i], err = w.valueOf(i, v); err != nil {
			return nil, err
		}
	}
	if len(w.virtualColumns) > 0 {
		_, err = w.generateIn(w.env, image, w.virtualColumns, 1)
	}
	return image, err
}

// valueOf returns a value as a column stores it, or fails if that would change it.
func (w *imageWriter) valueOf(ordinal int, v inbound.Value) (any, error) {
	var given any
	var from sql.Type
	switch to := w.schema[ordinal].Type; {
	case v.Kind == inbound.Float:
		given, from = math.Float64frombits(v.Bits), types.Float64
	case v.Kind == inbound.Integer && types.IsEnum(to): // as its own type, since no other gives the member 0
		given, from = uint16(v.Bits), to
	case v.Kind == inbound.Integer && sqltypes.IsSigned(to.Type()):
		given, from = int64(v.Bits), types.Int64
	case v.Kind == inbound.Integer && sqltypes.IsUnsigned(to.Type()):
		given, from = withoutSign(v.Bits, counterLimit(to)), types.Uint64
	case v.Kind == inbound.Integer:
		given, from = v.Bits, types.Uint64
	case types.IsJSON(to):
		doc, err := row.ParsePrintedJSON(v.Bytes)
		if err != nil {
			return nil, errBadStep(fmt.Errorf("column %s: %w", w.schema[ordinal].Name, err))
		}
		given, from = doc, to
	case types.IsText(to) || types.IsGeometry(to):
		given, from = slices.Clip(v.Bytes), types.LongBlob
	default:
		given, from = encodings.BytesToString(v.Bytes), types.LongText
	}
	stored, misfit, err := w.Convert(ordinal, given, from, 1)
	return stored, cmp.Or(err, misfit)
}

// withoutSign undoes the extension of the sign of an unsigned integer that is at most largest.
func withoutSign(n, largest uint64) uint64 {
	if bits.LeadingZeros64(^n) > bits.LeadingZeros64(largest) {
		return n & largest
	}
	return n
}
