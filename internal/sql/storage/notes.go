package storage

import (
	"context"
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/subject"
	"github.com/varvedb/varve/internal/txn"
)

// While a database's feed is on, each change of a row and each statement that changes the schema
// leaves a note in its transaction. Whatever would change rows without one is refused.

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
	zone, err := ctx.GetSessionVariable(ctx, "time_zone")
	if err != nil {
		return err
	}
	return d.note(ctx, tx, txn.Note{Subject: subject.Definition{
		Text: text, Began: base.TimestampOf(ctx.QueryTime()), SQLMode: sql.LoadSqlMode(ctx).String(),
		TimeZone: zone.(string), Collation: ctx.GetCollation(), ForeignKeyChecks: checksForeignKeys(ctx),
	}.Encode()})
}

// noteRow follows the change of a row. Either value may be absent.
func (w *writer) noteRow(ctx *sql.Context, key []byte, before, after kv.Value) (err error) {
	if wanted, err := w.db.wantsNotes(ctx, w.tx); !wanted {
		return err
	}
	n := txn.Note{Subject: w.subject(), Key: key, Before: before, After: after}
	if len(w.virtualColumns) > 0 && !w.def.Columns[w.virtualColumns[0]].ForIndex {
		n.Key = nil
		if n.Before, err = w.withVirtual(ctx, before); err != nil {
			return err
		} else if n.After, err = w.withVirtual(ctx, after); err != nil {
			return err
		}
	}
	return w.db.note(ctx, w.tx, n)
}

// withVirtual adds a field for each virtual column, which a reader of the log could not compute.
func (w *writer) withVirtual(ctx *sql.Context, stored kv.Value) (kv.Value, error) {
	if !stored.Exists() {
		return nil, nil
	}
	r, err := w.decodeWhole(ctx, nil, stored, w.tx)
	if err == nil {
		r, err = w.format.Conform(ctx, r)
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
