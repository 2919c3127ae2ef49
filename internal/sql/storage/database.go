// Package storage keeps SQL tables in a transactional key-value database, behind
// the interfaces of package plan.
//
// A table is a clustered index: its rows are stored under their primary keys, in an order-preserving
// encoding, and each secondary index is another range of keys. The schema is versioned data in the same
// tree, so a change of schema needs no metadata locks.
//
// Invariants:
//   - Nothing here holds a client's transaction: each call asks the Session for it.
//   - A write changes a row and its entries in the table's finished indexes in one transaction.
//   - The schema is read through the transaction like any other data. So a change of schema fails the
//     validation of whoever used the old one, and of nobody else.
package storage

import (
	"context"
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sequence"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// Session is what storage needs of a sql.Context's session.
type Session interface {
	// Txn returns the session's transaction on d, which begins on first use.
	Txn(ctx *sql.Context, d *Database) (*txn.Txn, error)

	// Past returns d as it was at a time, for the running statement to read.
	Past(ctx *sql.Context, d *Database, at base.Timestamp) (*Database, error)

	// Fire runs a trigger of d on a row. It may change now, which like old may be nil.
	Fire(ctx *sql.Context, d *Database, t *Trigger, columns []plan.TableColumn, old, now value.Row) error

	// UseTable waits for any LOCK TABLES that is in the way, and holds off later ones until the transaction ends.
	UseTable(ctx *sql.Context, d *Database, c tablelock.Claim) error

	// AutoIncrement returns the numbers that the session wants its new rows to have.
	AutoIncrement() sequence.Series

	// BeginRoutineWork says that if the node dies before end is called, the statement is not to blame.
	BeginRoutineWork() (end func())

	expr.Budget
	row.Meter

	// Hold waits until the running statement may keep so many more bytes, until it ends.
	Hold(ctx context.Context, bytes int64) error

	// Unhold gives back, before the statement ends, what Hold took.
	Unhold(bytes int64)

	// HoldSpare is Hold for work that can make do with less. It never waits, and returns how much the statement may use.
	HoldSpare(most int64) int64

	// ImportChunk returns the number under which the session's INSERTs go to an import, or -1.
	ImportChunk() int64

	// Staging reports whether the session loads a dump into a staging database, which nobody else writes.
	Staging() bool

	// Ended reports whether the session has been killed or closed, and not just its statement interrupted.
	Ended() bool

	// Draw returns next(), or, while the session replays statements after a
	// conflict, what the same call returned the first time. Values are never
	// replayed for another counter than the one they came from.
	Draw(counter uint64, next func() (uint64, error)) (uint64, error)
}

// Database is one database, shared by all sessions.
type Database struct {
	name    string
	m       *txn.Manager
	isPast  bool          // it is a view for AS OF
	private *privateState // in place of m, for a temporary table or a shadow
	shadow  *txn.Shadow   // nil unless it is one

	TableLocks tablelock.Manager

	isReadOnly func(context.Context) (bool, error)

	// A stand-in has these instead of m.
	outline   *Outline
	elsewhere *base.Elsewhere

	entries    entryCache
	procedures decodedCache[catalog.Routine]
	counters   sync.Map // by catalog.ID, a *sequence.Counter
	triggers   atomic.Pointer[triggerList]
	feed       atomic.Pointer[Feed] // the one most recently decoded
	jobs       jobList
	stripper   stripper
	receivers  sync.Map // by the catalog.ID of a table's primary index, the *receiver of an import into it
	lastRowID  atomic.Uint64
	analyses   atomic.Uint64

	mu         sync.Mutex
	ctx        context.Context // of background work; cancelled under mu
	cancel     context.CancelFunc
	background sync.WaitGroup
}

// NewDatabase returns the SQL view of m's data, of which there must be only one.
// In the background, it removes what an earlier owner's unfinished DDL left. It changes
// no row there while isReadOnly reports that a read-only mode covers the database.
func NewDatabase(name string, m *txn.Manager, isReadOnly func(context.Context) (bool, error)) *Database {
	d := &Database{name: name, m: m, isReadOnly: isReadOnly}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.jobs.tuning = defaultTuning
	m.CacheSchema(catalog.Schema)
	m.OnRelease(d.saveCounters)
	m.ExcludeReplicas(d.TableLocks.Exclusion)
	m.DB().SetNamer(NewNamer())
	d.spawn(d.reapLeftovers)
	return d
}

// NewReplica is NewDatabase for a Manager that is OnReplica.
func NewReplica(name string, m *txn.Manager) *Database {
	d := &Database{name: name, m: m}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	return d
}

// ID returns the ID of a database that is no stand-in.
func (d *Database) ID() base.DatabaseID { return d.m.Source().ID() }

// Err returns why such a database no longer serves here, or nil if it still does.
func (d *Database) Err() error {
	if d.shadow != nil {
		return nil
	}
	return d.m.Source().Err()
}

// OnReplica reports whether d is a replica of a database that another node owns.
func (d *Database) OnReplica() bool { return d.m != nil && d.m.OnReplica() }

// Name returns the name that the database was opened under.
func (d *Database) Name() string { return d.name }

// Manager returns the manager of d's transactions.
func (d *Database) Manager() *txn.Manager { return d.m }

// Close stops background work. What that has not done falls to the next owner.
func (d *Database) Close() {
	d.mu.Lock()
	d.cancel()
	d.mu.Unlock()
	d.background.Wait()
}

// spawn starts work of the database's own, for which no statement is to blame.
func (d *Database) spawn(work func(context.Context)) {
	d.trySpawn(func(ctx context.Context) {
		base.Detach()
		work(ctx)
	})
}

// trySpawn starts work whose crash counts against the running statement. It reports false, and does nothing, once d has been closed.
func (d *Database) trySpawn(work func(context.Context)) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ctx.Err() != nil {
		return false
	}
	d.background.Go(func() { work(d.ctx) })
	return true
}

func session(ctx *sql.Context) Session {
	s, ok := ctx.Session.(Session)
	if !ok {
		panic(fmt.Sprintf("storage: %T is not a Session", ctx.Session))
	}
	return s
}

func (d *Database) txn(ctx *sql.Context) (*txn.Txn, error) {
	if d.private != nil && d.private.defining != nil {
		return d.private.defining, nil
	}
	return session(ctx).Txn(ctx, d)
}

// SchemaVersion identifies the schema that the session's transaction sees. A
// plan may be used again under the version that it was made under.
//
// Asking does not tie the transaction to every table: a plan's tables check
// their own descriptions when they are read or written.
func (d *Database) SchemaVersion(ctx *sql.Context) (uint64, error) {
	tx, err := d.txn(ctx)
	if err != nil {
		return 0, err
	}
	routines, err := tx.Get(ctx, catalog.RoutineVersionKey, txn.Access{})
	if err != nil {
		return 0, err
	}
	entries, err := tx.Peek(ctx, catalog.EntryVersionKey)
	return catalog.Stamp(routines) ^ catalog.Stamp(entries), err
}

// SchemaStamp identifies the whole schema as tx sees it, and has tx conflict with any change to it.
// A stand-in needs no tx.
func (d *Database) SchemaStamp(ctx context.Context, tx *txn.Txn) (stamp uint64, err error) {
	for _, key := range [][]byte{catalog.RoutineVersionKey, catalog.EntryVersionKey} {
		var version kv.Value
		if d.outline != nil {
			version = d.outline.get(key)
		} else if version, err = tx.Get(ctx, key, txn.Access{}); err != nil {
			return 0, err
		}
		stamp = bits.RotateLeft64(stamp, 1) ^ catalog.Stamp(version)
	}
	return stamp, nil
}

// GetCollation returns the default for new tables and variables. If it cannot be
// read, the session's next read or its commit meets the same error.
func (d *Database) GetCollation(ctx *sql.Context) sql.CollationID {
	var name string
	if err := d.read(ctx, catalog.CollationKey, &name); err == nil && name != "" {
		if collation, err := catalog.ParseCollation(name); err == nil {
			return collation
		}
	}
	return catalog.DefaultCollation
}

// SetCollation changes that default.
func (d *Database) SetCollation(ctx *sql.Context, collation sql.CollationID) error {
	return d.write(ctx, catalog.CollationKey, collation.Name(), catalog.EntryVersionKey)
}
