package storage

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/subject"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// While a database's feed is on, each change of a row and each statement that changes the schema
// leaves a note in its transaction. Whatever would change rows without one is refused, and a commit checks that no writer has.

// wantsNotes reports whether the feed is on. The transaction cannot commit if that changes.
func (d *Database) wantsNotes(ctx context.Context, tx *txn.Txn) (bool, error) {
	if !tx.MayNote() || tx.Noted() {
		return tx.Noted(), nil
	}
	f, err := d.Feed(ctx, tx)
	if err == nil && !f.On {
		tx.RuleOutNotes()
	}
	return err == nil && f.On, err
}

// FeedIsOn is wantsNotes for the session's transaction.
func (d *Database) FeedIsOn(ctx *sql.Context) (bool, error) {
	tx, err := d.txn(ctx)
	if err != nil {
		return false, err
	}
	return d.wantsNotes(ctx, tx)
}

// RefuseWithFeed fails if the feed is on. It precedes something that a replica could not reproduce.
func (d *Database) RefuseWithFeed(ctx *sql.Context, what, instead string) error {
	on, err := d.FeedIsOn(ctx)
	if on {
		return sqlerr.Unsupported.New("The feed of '%s' is on, and a replica could not reproduce %s; %s", d.name, what, instead)
	}
	return err
}

func (d *Database) note(ctx *sql.Context, tx *txn.Txn, n txn.Note) error {
	if !tx.Noted() {
		client := ctx.Client()
		origin := subject.Origin{Database: d.name, Account: catalog.Account{User: client.User, Host: client.Address}}
		if err := tx.Note(ctx, txn.Note{Subject: origin.Encode()}); err != nil {
			return err
		}
	}
	return tx.Note(ctx, n)
}

// NoteDefinition follows a statement on the schema. It does nothing if that changed nothing.
func (d *Database) NoteDefinition(ctx *sql.Context, text string) error {
	tx, err := d.txn(ctx)
	if err != nil || !tx.Wrote() {
		return err
	}
	if wanted, err := d.wantsNotes(ctx, tx); !wanted {
		return err
	} else if !utf8.ValidString(text) {
		return d.RefuseWithFeed(ctx, "a definition that is not valid text", "write such bytes in hexadecimal")
	}
	return d.note(ctx, tx, txn.Note{Subject: subject.Definition{
		Text: text, Began: base.TimestampOf(ctx.QueryTime()), SQLMode: sql.LoadSqlMode(ctx).String(),
		TimeZone: timeZoneOf(ctx), Collation: ctx.GetCollation(), ForeignKeyChecks: checksForeignKeys(ctx),
	}.Encode()})
}

// noteRow follows the change of a row. Either value may be absent.
func (w *writer) noteRow(ctx *sql.Context, key []byte, before, after kv.Value) (err error) {
	if wanted, err := w.db.wantsNotes(ctx, w.tx); !wanted {
		return err
	}
	of, err := w.subjectOfRows(ctx, after.Exists())
	if err != nil {
		return err
	}
	n := txn.Note{Subject: of, Key: key, Before: before, After: after}
	if len(w.virtualColumns) > 0 && !w.def.Columns[w.virtualColumns[0]].ForIndex {
		if err := w.vouchFor(ctx, key); err != nil {
			return err
		}
		n.Key = nil
		if n.Before, err = w.withVirtual(ctx, before); err != nil {
			return err
		} else if n.After, err = w.withVirtual(ctx, after); err != nil {
			return err
		}
	}
	return w.db.note(ctx, w.tx, n)
}

// requireNotes precedes a writer's first change.
func (w *writer) requireNotes(ctx *sql.Context) error {
	wanted, err := w.db.wantsNotes(ctx, w.tx)
	if wanted {
		w.tx.RequireNotes(w.primary.span())
	}
	return err
}

// vouchFor says that the notes tell of a key, or of the cleared span that it begins, though none of them has it.
func (w *writer) vouchFor(ctx *sql.Context, key []byte) error {
	if wanted, err := w.db.wantsNotes(ctx, w.tx); !wanted || key == nil {
		return err
	}
	return w.db.note(ctx, w.tx, txn.Note{Key: key})
}

// subjectOfRows adds the hints for a replica, which computes nothing for a row that it deletes.
func (w *writer) subjectOfRows(ctx *sql.Context, computes bool) ([]byte, error) {
	var hints subject.Hints
	if w.keyless() {
		hints.Search = subject.Together
		if slices.ContainsFunc(w.def.Indexes[1:], func(ix catalog.Index) bool { return ix.Unique }) {
			hints.Search = subject.TogetherUnique
		}
	}
	if computes && len(w.generatedColumns)+len(w.def.Checks) > 0 {
		bound, err := w.rules(ctx)
		if err != nil {
			return nil, err
		}
		if slices.Contains(bound.local, true) || slices.ContainsFunc(bound.violations, func(e expr.Expr) bool { return e != nil && w.isLocal(bound, e, types.Boolean) }) {
			hints.TimeZone = timeZoneOf(ctx)
		}
	}
	if w.hinted == nil || hints != w.hints {
		w.hinted, w.hints = w.subject(), hints
		if w.db.writesFormatsOf(version.Release040) {
			w.hinted = hints.After(w.hinted)
		}
	}
	return w.hinted, nil
}

func timeZoneOf(ctx *sql.Context) string {
	name, _ := ctx.GetSessionVariable(ctx, "time_zone")
	return fmt.Sprint(name)
}

// refuseKeptValues fails if the feed is on, and a cascade leaves a row with a stored value from another time zone. A replica would compute it in this one.
func (w *tableWriter) refuseKeptValues(r value.Row) error {
	if !slices.Contains(w.bound.Load().local, true) || isImporter(w.ctx) {
		return nil
	} else if wanted, err := w.db.wantsNotes(w.ctx, w.tx); !wanted {
		return err
	}
	anew := slices.Clone(r)
	if _, err := w.generateIn(w.env, anew, w.generatedColumns, 1); err != nil {
		return err
	} else if !slices.ContainsFunc(w.generatedColumns, func(i int) bool { return !row.Same(w.ctx, r[i], anew[i]) }) {
		return nil
	}
	return w.db.RefuseWithFeed(w.ctx, "a cascade to a row of "+w.def.Name+" whose stored value was computed in another time zone", "first UPDATE that row in this one")
}

// refuseConversion fails if the feed is on, and MySQL converts some values between two types otherwise, or not at all.
func (d *Database) refuseConversion(ctx *sql.Context, old, now *catalog.Column, from, to sql.Type) error {
	if convertsAlike(old, now, from, to) && !keepsSpaces(from, to) || isImporter(ctx) {
		return nil
	}
	return d.RefuseWithFeed(ctx, "the conversion of column "+now.Name, "add another column, and fill it with UPDATE")
}

func convertsAlike(old, now *catalog.Column, from, to sql.Type) bool {
	isTime := func(t sql.Type) bool { return types.IsTime(t) || t.Type() == sqltypes.Time }
	switch {
	case types.IsJSON(to):
		return types.IsTextOnly(from) || types.IsEnum(from) || types.IsSet(from)
	case types.IsText(to):
		return from.Type() != sqltypes.Float32 || old.Bounds() != ""
	case types.IsJSON(from):
		return false
	case types.IsFloat(from): // MySQL does not round one that is only given places
		return (from.Type() != to.Type() || !strings.Contains(now.Bounds(), ",")) && !types.IsBit(to) && !types.IsYear(to) && !isTime(to)
	case types.IsYear(to), to.Type() == sqltypes.Float32:
		return !isTime(from)
	case isTime(to):
		return !types.IsNumber(from) && !types.IsYear(from)
	}
	return true
}

// keepsSpaces reports whether MySQL makes a BINARY of a CHAR by copying its bytes, padding and all.
func keepsSpaces(from, to sql.Type) bool {
	return from.Type() == sqltypes.Char && to.Type() == sqltypes.Binary && from.(sql.StringType).MaxByteLength() == to.(sql.StringType).MaxByteLength()
}

// withVirtual adds a field for each virtual column, which a reader of the log could not compute.
func (w *writer) withVirtual(ctx *sql.Context, stored kv.Value) (kv.Value, error) {
	if !stored.Exists() {
		return nil, nil
	}
	r, err := w.decodeWhole(ctx, nil, stored, w.tx)
	if err == nil {
		r, err = w.fit(ctx, r)
	}
	data, blobs := stored.Split()
	data = slices.Clip(data)
	for _, i := range w.virtualColumns {
		if err == nil && !w.def.Columns[i].ForIndex {
			data, err = w.format.AppendField(ctx, data, i, r[i])
		}
	}
	return kv.NewValue(data, blobs...), err
}
