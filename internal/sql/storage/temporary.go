package storage

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/sequence"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/txn"
)

// Temporary is one version of a temporary table. The table is alone in a Database that has no Manager, and whose keys
// are a txn.Private. So it is read, written and altered by the same code as any other, and nothing of it reaches the store.
//
// It is for one session's goroutine. Its rows and its description never change.
type Temporary struct {
	*Table
	keys     txn.Private
	lastAuto uint64
	log      *exportLog
	exports  int // how often the table had been exported when this version, or the one that it comes from, was
}

// privateState is what the versions of a temporary table share.
type privateState struct {
	id       uint64   // is the same on every node
	defining *txn.Txn // stands for the session's transaction while the table is being made

	ids    *sequence.Counter
	auto   *sequence.Counter
	autoOf catalog.Counter
}

// exportLog is shared by the versions too, but is kept from cached plans, which outlast the table.
type exportLog struct {
	exports    int
	unexported txn.Changes // in any version since the last export
}

func newPrivate(name string, id uint64) *Database {
	return &Database{name: name, private: &privateState{id: id, ids: sequence.InMemory(0)}}
}

// NewTemporary has define make the one table of a new database, which has d's name and collation.
func (d *Database) NewTemporary(ctx *sql.Context, define func(in *Database)) (*Temporary, error) {
	if err := d.m.DB().ClusterVersion().Require(version.Release030, "A temporary table"); err != nil {
		return nil, err
	}
	in, tx := newPrivate(d.name, rand.Uint64()), new(txn.Private).Begin(nil)
	in.private.defining = tx
	if err := in.SetCollation(ctx, d.GetCollation(ctx)); err != nil {
		return nil, err
	}
	define(in)
	in.private.defining = nil
	return in.versionIn(tx, &exportLog{unexported: txn.Changes{All: true}}, 0), nil
}

// IsTemporary reports whether d is that of a Temporary.
func (d *Database) IsTemporary() bool { return d.private != nil && d.shadow == nil }

func (p *privateState) counter(def catalog.Counter) *sequence.Counter {
	if def.ID == 0 {
		return p.ids
	} else if def != p.autoOf {
		p.auto, p.autoOf = sequence.InMemory(def.After), def
	}
	return p.auto
}

// Bytes estimates the memory that the table takes.
func (t *Temporary) Bytes() int64 {
	const overheadBytes = 4 << 10
	return overheadBytes + decodedPerStoredByte*int64(len(t.stored)) + t.keys.Bytes()
}

// Begin starts the transaction that Session.Txn is to return for the table's Database.
func (t *Temporary) Begin(afford func(context.Context, int64) error) *txn.Txn {
	if def := t.Stored().Counter; def.ID != 0 {
		t.db.private.counter(def).Pass(t.lastAuto)
	}
	return t.keys.Begin(afford)
}

// After returns the version that such a transaction has made, which is t if it has written nothing.
func (t *Temporary) After(tx *txn.Txn) *Temporary {
	if !tx.Wrote() {
		return t
	}
	return t.db.versionIn(tx, t.log, t.exports)
}

func (d *Database) versionIn(tx *txn.Txn, log *exportLog, exports int) *Temporary {
	keys, changes := tx.Outcome()
	log.unexported.Add(changes, keys.Len())
	t := &Temporary{keys: keys, log: log, exports: exports}
	err := each(tx.Scan(context.Background(), catalog.Entries, kv.Ascending, txn.Access{}), func(key []byte, stored kv.Value) error {
		e, err := d.cachedEntry(key, stored)
		if err == nil {
			t.Table = e.shared
		}
		return err
	})
	if t.Table == nil {
		panic(fmt.Sprintf("storage: a temporary table has no description: %v", err))
	}
	if def := t.Stored().Counter; def.ID != 0 {
		t.lastAuto = d.private.counter(def).Last()
	}
	return t
}

// TemporaryUpdate is a Temporary on its way to another node. Its fields' names are part of the protocol.
type TemporaryUpdate struct {
	ID, LastID, LastAuto uint64
	Database             string
	Whole                bool // or else Writes change the version that the two nodes last agreed on
	Writes               []kv.Write
	InDoubt              bool // see temporary.Tables.InDoubt; release 0.3.0 ignores it
}

// Export returns what the other node lacks of t, and takes it that this arrives.
func (t *Temporary) Export(whole bool) TemporaryUpdate {
	p := t.db.private
	changes := t.log.unexported
	changes.All = changes.All || whole || t.exports != t.log.exports
	t.agree()
	return TemporaryUpdate{p.id, p.ids.Last(), t.lastAuto, t.db.name, changes.All, t.keys.Writes(changes), false}
}

// NoteDropped has the next Export be whole, since a drop that has reached the other node may yet be undone.
func (t *Temporary) NoteDropped() { t.log.unexported = txn.Changes{All: true} }

func (t *Temporary) agree() {
	t.log.exports++
	t.exports, t.log.unexported = t.log.exports, txn.Changes{}
}

// ID is the same for all versions of the table, on all nodes.
func (t *Temporary) ID() uint64 { return t.db.private.id }

// Apply returns the version that was exported, given this node's of the same ID, or nil.
func (u *TemporaryUpdate) Apply(ctx context.Context, to *Temporary) (*Temporary, error) {
	var d *Database
	var tx *txn.Txn
	log := new(exportLog)
	switch {
	case u.Whole:
		d, tx = newPrivate(u.Database, u.ID), new(txn.Private).Begin(nil)
	case to != nil && to.exports == to.log.exports:
		d, tx, log = to.db, to.Begin(nil), to.log
	default:
		return nil, fmt.Errorf("changes to a version of temporary table %x that this node does not have", u.ID)
	}
	for _, w := range u.Writes {
		if err := tx.Put(ctx, w.Key, w.Value); err != nil {
			return nil, err
		}
	}
	d.private.ids.Pass(u.LastID)
	t := d.versionIn(tx, log, 0)
	t.lastAuto = u.LastAuto
	t.agree()
	return t, nil
}

// clearIndexes is discard for a temporary table, which has no other writers to hold up.
func clearIndexes(ctx context.Context, tx *txn.Txn, ids []catalog.ID) error {
	for _, id := range ids {
		if err := tx.Clear(ctx, kv.Prefix(id.DataPrefix())); err != nil {
			return err
		}
	}
	return nil
}

// ErrFullTextInTemporary is MySQL's.
var ErrFullTextInTemporary = sqlerr.Code{Number: 1796, State: "HY000"}.New("Cannot create FULLTEXT index on temporary InnoDB table")
