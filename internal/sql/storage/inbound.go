package storage

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/inbound"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/txn"
)

// This is the server's side of package inbound: who may write to a database that is moving in, and from which position.

// arrival is under catalog.ArrivalKey.
type arrival struct {
	// Database is where the import began. A copy has inherited the key, and ignores it.
	Database base.DatabaseID `json:"database"`
	Source   inbound.Source  `json:"source"`
	Importer string          `json:"importer"`
	// Opened is a commit with all that was imported, and with nothing that has been written since.
	Opened base.Seq `json:"opened"`
}

func (a arrival) admits(step *inbound.Step) bool {
	if step.Verb == inbound.Begin {
		return a == arrival{}
	}
	return a.Importer != "" && a.Importer == step.Importer
}

func readDescription(ctx context.Context, tx *txn.Txn, key []byte, access txn.Access, description any) error {
	stored, err := tx.Get(ctx, key, access)
	return cmp.Or(err, catalog.Decode(stored, description))
}

func (d *Database) arrival(ctx context.Context, tx *txn.Txn) (a arrival, _ error) {
	if err := readDescription(ctx, tx, catalog.ArrivalKey, txn.Access{}, &a); err != nil || a.Database != d.m.DB().ID() {
		return arrival{}, err
	}
	return a, nil
}

// ImportStatus also returns the commit after which the feed has all that has been written since the cutover, or zero if it has not.
func (d *Database) ImportStatus(ctx context.Context, storeTimeout time.Duration) (s inbound.Status, opened base.Seq, err error) {
	_, err = d.m.Run(ctx, txn.Options{StoreTimeout: storeTimeout}, func(tx *txn.Txn) error {
		a, err := d.arrival(ctx, tx)
		s, opened = (inbound.Status{Source: a.Source, Importer: a.Importer}), 0
		if err != nil || a == (arrival{}) {
			return err
		}
		feed, err := d.Feed(ctx, tx)
		if err == nil && feed.Covers(a.Opened) {
			opened = a.Opened
		}
		return cmp.Or(err, readDescription(ctx, tx, catalog.SourcePositionKey, txn.Access{}, &s.Position), readDescription(ctx, tx, catalog.ImporterNoteKey, txn.Access{}, &s.Note))
	})
	return s, opened, err
}

// asImporter marks the context of a step.
type asImporter struct{}

func isImporter(ctx context.Context) bool { return ctx.Value(asImporter{}) != nil }

// IsImport reports whether a statement comes from another server, or from a dump that varve import is loading.
func IsImport(ctx *sql.Context) bool { return isImporter(ctx) || session(ctx).Staging() }

// RefuseWhileMovingIn precedes any change. The transaction cannot commit if an import begins.
func (d *Database) RefuseWhileMovingIn(ctx *sql.Context) error {
	tx, err := d.txn(ctx)
	if err != nil || isImporter(ctx) {
		return err
	}
	a, err := d.arrival(ctx, tx)
	if a.Importer != "" {
		return sqlerr.ReadOnlyDatabase.New("Schema '%s' is in read only mode. It is being imported from another server, until varve cutover", d.name)
	}
	return err
}

// refuseWhileMovingIn asks only until a table has once been open, since an import begins only where there is no table.
func (t *Table) refuseWhileMovingIn(ctx *sql.Context) error {
	if t.takesWrites.Load() || t.db.private != nil || isImporter(ctx) {
		return nil
	}
	err := t.db.RefuseWhileMovingIn(ctx)
	t.takesWrites.Store(err == nil)
	return err
}

// ImportStep makes a step in the session's transaction. It has define run the step's definition.
func (d *Database) ImportStep(ctx *sql.Context, step *inbound.Step, define func(*sql.Context) error) error {
	ctx = ctx.WithContext(context.WithValue(ctx.Context, asImporter{}, true))
	tx, err := d.txn(ctx)
	if err != nil {
		return err
	}
	d.awaitPosition(ctx, tx, step, step.Defined)
	a, err := d.arrival(ctx, tx)
	if err != nil {
		return err
	} else if !a.admits(step) {
		return sqlerr.NotCommitted.New("Database '%s' has another importer, or has been cut over", d.name)
	}
	switch step.Verb {
	case inbound.Begin:
		a = arrival{Database: d.m.DB().ID(), Source: step.Source, Importer: step.Successor}
		err = d.beginImport(ctx, tx)
	case inbound.Claim:
		a.Source, a.Importer = step.Source, step.Successor
	case inbound.Open:
		err = cmp.Or(d.checkPosition(ctx, tx, step.From), d.raiseCounters(ctx, tx, step.Counters))
		a.Importer, a.Opened = "", tx.Seen()
	case inbound.Note:
		return tx.Put(ctx, catalog.ImporterNoteKey, catalog.Encode(step.Note))
	case inbound.Apply:
		return d.applyStep(ctx, tx, step, define)
	case inbound.Advance:
		return d.advanceStep(ctx, tx, step)
	default:
		err = errBadStep(errors.New("unknown verb"))
	}
	if err != nil {
		return err
	}
	return tx.Put(ctx, catalog.ArrivalKey, catalog.Encode(a))
}

func errBadStep(cause error) error {
	return sqlerr.WrongArguments.New("This step of an import is malformed: %v", cause)
}

func (d *Database) beginImport(ctx *sql.Context, tx *txn.Txn) error {
	if err := d.m.DB().ClusterVersion().Require(version.Release030, "An import from another server"); err != nil {
		return err
	}
	objects, err := d.Objects(ctx)
	if err != nil {
		return err
	}
	functions, err := d.Routines(ctx, parse.FunctionObject)
	if err != nil {
		return err
	}
	if procedures, err := d.Routines(ctx, parse.ProcedureObject); err != nil || len(objects)+len(functions)+len(procedures) > 0 {
		return cmp.Or[error](err, sqlerr.Unsupported.New("Database '%s' is not empty; import into a new one", d.name))
	}
	return cmp.Or(tx.Delete(ctx, catalog.SourcePositionKey), tx.Delete(ctx, catalog.ImporterNoteKey)) // which a copy may have inherited
}

// awaitPosition orders steps that were sent on several connections. It decides nothing: the step is checked afterwards.
// It gives up if the position stands still, since an earlier step may have been lost, or may need this one's memory.
func (d *Database) awaitPosition(ctx *sql.Context, waiting *txn.Txn, step *inbound.Step, awaited inbound.Position) {
	const patience, pause = 10 * time.Second, time.Millisecond
	if !step.Early || awaited == (inbound.Position{}) {
		return
	}
	defer waiting.Refresh()
	defer ctx.Session.(expr.Sharer).BeginSleep()() // or it would keep the processor from the step that it waits for
	var last inbound.Position
	for moved := time.Now(); time.Since(moved) < patience; {
		var at inbound.Position
		tx := d.m.Begin(txn.Options{LockTimeout: patience})
		a, err := d.arrival(ctx, tx)
		err = cmp.Or(err, readDescription(ctx, tx, catalog.SourcePositionKey, txn.Access{}, &at))
		behind := err == nil && a.Importer == step.Importer && at.Before(awaited)
		if behind { // which sleeps for as long as another step is writing
			_ = tx.Lock(ctx, kv.Point(catalog.SourcePositionKey), txn.Access{Mode: txn.Share, Explicit: true})
		}
		tx.Abort()
		if !behind || clock.Sleep(ctx, pause) != nil {
			return
		} else if at != last {
			last, moved = at, time.Now()
		}
	}
}

func (d *Database) checkPosition(ctx context.Context, tx *txn.Txn, expected inbound.Position) error {
	var at inbound.Position
	err := readDescription(ctx, tx, catalog.SourcePositionKey, txn.Access{}, &at)
	if err == nil && at != expected {
		return sqlerr.NotCommitted.New("The import into '%s' is at %v, and not at %v", d.name, at, expected)
	}
	return err
}

// applyStep leaves the position unlocked if it does not move it, so the steps of the first copy run side by side.
func (d *Database) applyStep(ctx *sql.Context, tx *txn.Txn, step *inbound.Step, define func(*sql.Context) error) error {
	const growth = 8 // of images, once they are converted
	var wanted int64
	for _, c := range step.Changes {
		wanted += growth * int64(len(c.Images))
	}
	spare := session(ctx).HoldSpare(wanted)
	if spare < wanted {
		d.awaitPosition(ctx, tx, step, step.From)
	}
	rows, err := d.newApplier(ctx, tx, step.Changes, spare)
	if err != nil {
		return err
	}
	d.awaitPosition(ctx, tx, step, step.From)
	err = d.checkPosition(ctx, tx, step.From)
	if err == nil && step.Definition != nil {
		err = define(ctx)
	}
	if err == nil && step.To != step.From {
		tx.Chain()
		err = tx.Put(ctx, catalog.SourcePositionKey, catalog.Encode(step.To))
	}
	if err != nil {
		return err
	}
	return rows.write()
}

// raiseCounters passes the numbers that the source has given to rows which were rolled back or deleted.
func (d *Database) raiseCounters(ctx *sql.Context, tx *txn.Txn, next map[string]uint64) error {
	for name, n := range next {
		t, err := d.importedTable(ctx, name)
		if err != nil {
			return err
		} else if t.layout.auto < 0 || n == 0 {
			continue
		}
		counter, err := d.counter(ctx, t.Table.Counter)
		if err == nil {
			err = counter.Use(ctx, tx, n-1, counterLimit(t.layout.schema[t.layout.auto].Type))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *Database) importedTable(ctx *sql.Context, name string) (*Table, error) {
	t, err := d.Table(ctx, name)
	if t == nil && err == nil {
		err = sql.ErrTableNotFound.New(name)
	}
	return t, err
}
