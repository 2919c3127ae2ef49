package storage

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/inbound"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/zone"
	"github.com/varvedb/varve/internal/txn"
)

// applier makes the changes of one step, as a replica does: no trigger fires, and no default or timestamp is filled in.
// Steps take turns only to write. They convert their values and load their pages side by side.
type applier struct {
	db      *Database
	tx      *txn.Txn
	env     *expr.Env
	rows    []rowChange // that are yet to be written
	writers map[imageWriterKey]*imageWriter
	counts  []int // of the rows of each change
	// mostBytes, unless it is zero, has cascades go ahead of their rows: see inboundcascade.go.
	mostBytes int64
}

type rowChange struct {
	*imageWriter
	plan.Change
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
	unchecked  []*reference           // the keys to its parents
}

func (d *Database) newApplier(ctx *sql.Context, tx *txn.Txn, changes []inbound.Change, heldBytes int64) (*applier, error) {
	if len(changes) > 0 && (zone.Of(ctx) != nil || !checksForeignKeys(ctx)) {
		return nil, errBadStep(errors.New("rows need a session in UTC, with foreign_key_checks on"))
	}
	a := &applier{db: d, tx: tx, env: &expr.Env{Ctx: ctx}, writers: map[imageWriterKey]*imageWriter{}}
	const bytesPerValue, holdEvery = 32, 256 << 10
	unheld := -int(heldBytes)
	for _, c := range changes {
		earlier := len(a.rows)
		w, err := a.writer(c)
		for r := codec.NewReader(c.Images); r.Len() > 0 && err == nil; {
			err = a.readRow(w, &c, r)
			unheld += bytesPerValue * (bits.OnesCount8(uint8(c.Flags&(inbound.HasOld|inbound.HasNew)))*len(w.schema) + 2)
			if unheld >= holdEvery && err == nil {
				err, unheld = cmp.Or(expr.Proceed(ctx), session(ctx).Hold(ctx, int64(unheld))), 0
			}
		}
		if err != nil {
			return nil, inTable(c.Table, err)
		}
		a.counts = append(a.counts, len(a.rows)-earlier)
	}
	if session(ctx).ImportChunk() >= 0 {
		return a, nil
	}
	return a, a.prefetch()
}

func (a *applier) write() error {
	for ; len(a.rows) > 0; a.rows = a.rows[1:] {
		if err := cmp.Or(expr.Proceed(a.env.Ctx), a.apply(a.rows[0].imageWriter, a.rows[0].Change)); err != nil {
			return inTable(a.rows[0].def.Name, err)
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

func (a *applier) writer(c inbound.Change) (_ *imageWriter, err error) {
	key := imageWriterKey{c.Table, c.Flags&inbound.NoCascades == 0}
	w := a.writers[key]
	if w == nil {
		if w, err = a.newWriter(key); err != nil {
			return nil, err
		}
	}
	if !c.Fits(len(w.logged)) {
		return nil, errOtherColumns.New("Table '%s' has %d columns, but %d in the source", c.Table, len(w.logged), c.Columns)
	} else if c.Flags&(inbound.HasOld|inbound.HasNew) == 0 {
		return nil, errBadStep(errors.New("a change has no image"))
	}
	return w, nil
}

func (a *applier) newWriter(key imageWriterKey) (*imageWriter, error) {
	t, err := a.db.importedTable(a.env.Ctx, key.table)
	if err != nil {
		return nil, err
	}
	w := new(imageWriter)
	if w.tableWriter, err = t.newWriter(a.env); err != nil {
		return nil, err
	}
	w.unchecked, w.parents = w.parents, nil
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

func (a *applier) readRow(w *imageWriter, c *inbound.Change, r *codec.Reader) (err error) {
	var images plan.Change
	if c.Flags&inbound.HasOld != 0 {
		images.Old, err = w.readImage(r, c.Columns)
	}
	if c.Flags&inbound.HasNew != 0 && err == nil {
		images.New, err = w.readImage(r, c.Columns)
	}
	a.rows = append(a.rows, rowChange{w, images})
	return err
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
		if gone, err := w.hasLostParent(c.Old); err != nil || gone && c.New == nil {
			return err
		}
		return errRowNotFound.New("Table '%s' lacks a row that the source has changed", w.def.Name)
	case a.mostBytes > 0:
		return a.changeFromBelow(w.tableWriter, old, c.New, nil)
	case c.New == nil:
		return w.sink.Delete(old)
	}
	return w.sink.Update(old, c.New)
}

// hasLostParent reports whether a cascade would have deleted a row. A DELETE that names both tables logs the row even so, after its parent.
func (w *imageWriter) hasLostParent(image value.Row) (bool, error) {
	for _, ref := range w.unchecked {
		if ref.OnDelete != cascadeAction || !ref.applies(w.ctx, image, nil) {
			continue
		} else if err := w.resolve(ref, true); err != nil {
			return false, err
		} else if found, err := w.hasMatch(ref, image); err != nil || !found {
			return true, err
		}
	}
	return false, nil
}

// prefetch passes over a row that has no valid key. The write itself will say what is wrong with it.
func (a *applier) prefetch() error {
	var keys [][]byte
	for _, c := range a.rows {
		if c.Old != nil && !c.keyless() {
			if key, _, err := c.primary.key(c.ctx, c.Old, 0); err == nil {
				keys = append(keys, key)
			}
		}
		if c.New != nil {
			keys = c.appendUniqueKeys(keys, c.Change)
		}
	}
	return a.tx.Prefetch(a.env.Ctx, keys)
}

// readImage keeps the source's stored generated values, which may depend on the time zone of whoever wrote them.
func (w *imageWriter) readImage(r *codec.Reader, columns int) (_ value.Row, err error) {
	image := make(value.Row, len(w.schema))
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
	for range columns - len(w.logged) {
		inbound.ReadValue(r)
	}
	if len(w.virtualColumns) > 0 {
		_, err = w.generateIn(w.env, image, w.virtualColumns, 1)
	}
	return image, err
}

// valueOf returns a value as a column stores it, or fails if that would change it.
func (w *imageWriter) valueOf(ordinal int, v inbound.Value) (value.Value, error) {
	var given value.Value
	var from sql.Type
	switch to := w.schema[ordinal].Type; {
	case v.Kind == inbound.Float:
		given, from = value.Float(math.Float64frombits(v.Bits)), types.Float64
	case v.Kind == inbound.Integer && types.IsEnum(to): // as its own type, since no other gives the member 0
		given, from = value.Uint(uint64(uint16(v.Bits))), to
	case v.Kind == inbound.Integer && sqltypes.IsSigned(to.Type()):
		given, from = value.Int(int64(v.Bits)), types.Int64
	case v.Kind == inbound.Integer && sqltypes.IsUnsigned(to.Type()):
		given, from = value.Uint(withoutSign(v.Bits, counterLimit(to))), types.Uint64
	case v.Kind == inbound.Integer:
		given, from = value.Uint(v.Bits), types.Uint64
	case types.IsJSON(to):
		doc, err := row.ParseSentJSON(v.Bytes)
		if err != nil {
			return value.Null, errBadStep(fmt.Errorf("column %s: %w", w.schema[ordinal].Name, err))
		}
		given, from = row.Document(doc.Val), to
	case types.IsTextOnly(to) && readsAsUTF8(to.(sql.StringType).CharacterSet(), v.Bytes):
		given, from = value.Bytes(v.Bytes), types.LongText
	case types.IsText(to) || types.IsGeometry(to):
		given, from = value.Bytes(v.Bytes), types.LongBlob
	default:
		given, from = value.Bytes(v.Bytes), types.LongText
	}
	stored, misfit, err := w.Convert(ordinal, given, from, 1)
	return stored, cmp.Or(err, misfit)
}

// readsAsUTF8 reports whether text in a character set needs no conversion, which costs more than all else that is done with it.
func readsAsUTF8(charset sql.CharacterSetID, text []byte) bool {
	return charset == sql.CharacterSet_utf8mb4 || charset == sql.CharacterSet_utf8mb3 ||
		charset == sql.CharacterSet_latin1 && !slices.ContainsFunc(text, func(b byte) bool { return b >= utf8.RuneSelf })
}

// withoutSign undoes the extension of the sign of an unsigned integer that is at most largest.
func withoutSign(n, largest uint64) uint64 {
	if bits.LeadingZeros64(^n) > bits.LeadingZeros64(largest) {
		return n & largest
	}
	return n
}
