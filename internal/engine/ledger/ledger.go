// Package ledger keeps a database's accounts: which packs and blobs are live,
// when the others died, and the checkpoints and archives that make its history.
// They are rows of a tree of their own, so they cost a checkpoint in proportion
// to what it changed, and are published atomically with the data.
//
// The technique is reference counting, with birth and death times as in ZFS. A pack's
// account counts its live bytes, and a blob's counts its references. An object dies in
// the checkpoint that brings its count to zero. Time in the ledger is the checkpoint Number.
//
// Invariants:
//   - Checkpoint K may need an object if Born <= K < Died, and never otherwise.
//   - No page is freed twice.
//   - No count goes below zero. One that would is reported as corruption.
package ledger

import (
	"context"
	"errors"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/quarantine"
)

// Number identifies a checkpoint; a commit does not, since a checkpoint may
// only do maintenance. The first is 1, and a branch goes on counting from its source.
type Number uint64

// Root names one version of a ledger. The zero Root is an empty one.
type Root struct {
	Tree btree.Root `json:"tree,omitzero"`
	// Carry is what writing Tree did to the accounts, which Tree cannot hold
	// without changing again. It is alone in a pack of CarryPackBytes.
	Carry          pack.Pointer `json:"carry,omitzero"`
	CarryPackBytes int64        `json:"carryPackBytes,omitzero"`
	// Detached counts the subtrees that wait to be released. Each checkpoint
	// releases some, so an idle database should checkpoint until there are none.
	Detached int64 `json:"detached,omitzero"`
}

// Checkpoint is a whole database as of a commit, in a few hundred bytes whatever
// its size. The zero Checkpoint is an empty one.
type Checkpoint struct {
	Number Number      `json:"number"`
	Commit base.Commit `json:"commit"`
	Data   btree.Root  `json:"data,omitzero"`
	Ledger Root        `json:"ledger,omitzero"`
	// Quarantine holds the subtrees that were taken out of Data because a page is corrupt.
	Quarantine quarantine.Root `json:"quarantine,omitzero"`
	// Ingested is the last checkpoint, up to this one, that took in pages which were never in the
	// log. A replay that started before that one would lack them.
	Ingested Number `json:"ingested,omitzero"`
}

// Ingests reports whether c itself took in pages that were never in the log.
func (c Checkpoint) Ingests() bool { return c.Number > 0 && c.Ingested == c.Number }

// Keys returns the checkpoint's data, including what is in quarantine. It reads nothing.
func (c Checkpoint) Keys(pages *pack.Store) quarantine.Tree {
	return quarantine.Open(pages, c.Data, c.Quarantine)
}

// Pack is the account of a pack that has live pages.
type Pack struct {
	ID        base.ObjectID
	Born      Number
	Bytes     int64
	LiveBytes int64 // the sum of the lengths of its live pages
}

// Blob is the account of a blob. It outlasts the last reference, so that a blob
// that is mentioned again is taken off the dead list and not entered twice.
type Blob struct {
	ID    base.ObjectID
	Born  Number
	Died  Number // zero while Refs is not
	Bytes int64
	Refs  int64
}

// Dead is an object that the newest checkpoint does not need.
type Dead struct {
	ID         base.ObjectID
	IsBlob     bool // or else a pack
	Born, Died Number
	Bytes      int64
	// Commit is that of checkpoint Died. No later log record mentions the blob.
	Commit base.Commit
}

// Ledger reads the accounts of one checkpoint.
type Ledger struct {
	pages *pack.Store
	of    Checkpoint
	tree  btree.Tree
}

// Open returns the ledger of a checkpoint. It reads nothing.
func Open(pages *pack.Store, of Checkpoint) Ledger {
	return Ledger{pages, of, btree.Open(pages, of.Ledger.Tree)}
}

// Packs visits the live packs in order of ID. Those of the ledger's own pages
// are one checkpoint behind: see Root.Carry.
func (l Ledger) Packs(ctx context.Context, visit func(Pack) error) error {
	return scan(ctx, l, packTable, visit)
}

// Live returns those of packs that have an account, and so are not on the dead list.
func (l Ledger) Live(ctx context.Context, packs []base.ObjectID) (live []base.ObjectID, err error) {
	for _, id := range packs {
		if _, found, err := get(ctx, l, packTable, Pack{ID: id}); err != nil {
			return nil, err
		} else if found {
			live = append(live, id)
		}
	}
	return live, nil
}

// Blobs visits the blobs in order of ID.
func (l Ledger) Blobs(ctx context.Context, visit func(Blob) error) error {
	return scan(ctx, l, blobTable, visit)
}

// Dead visits the dead packs and then the dead blobs, each in the order that they died.
func (l Ledger) Dead(ctx context.Context, visit func(Dead) error) error {
	return scan(ctx, l, deadTable, visit)
}

// DeadPacks visits the first part of Dead.
func (l Ledger) DeadPacks(ctx context.Context, visit func(Dead) error) error {
	return scanSpan(ctx, l, deadTable, kv.Span{Start: deadTable.key(Dead{}), End: deadTable.key(Dead{IsBlob: true})}, visit)
}

// DeadBlobs visits the second part of Dead.
func (l Ledger) DeadBlobs(ctx context.Context, visit func(Dead) error) error {
	return scanSpan(ctx, l, deadTable, deadTable.from(Dead{IsBlob: true}), visit)
}

// Checkpoints visits the checkpoints before this one, oldest first.
func (l Ledger) Checkpoints(ctx context.Context, visit func(Checkpoint) error) error {
	return scan(ctx, l, checkpointTable, visit)
}

// Archives visits the archives of the log, oldest first.
func (l Ledger) Archives(ctx context.Context, visit func(base.ArchiveRef) error) error {
	return scan(ctx, l, archiveTable, visit)
}

// ArchivesAfter visits the archives that hold any commit after the given one.
func (l Ledger) ArchivesAfter(ctx context.Context, seq base.Seq, visit func(base.ArchiveRef) error) error {
	return scanSpan(ctx, l, archiveTable, archiveTable.from(base.ArchiveRef{Last: base.Commit{Seq: seq + 1}}), visit)
}

// ErrStop ends a visit early, without an error.
var ErrStop = errors.New("stop")

func scan[R any](ctx context.Context, l Ledger, t table[R], visit func(R) error) error {
	return scanSpan(ctx, l, t, kv.Prefix([]byte{t.prefix}), visit)
}

func scanSpan[R any](ctx context.Context, l Ledger, t table[R], span kv.Span, visit func(R) error) error {
	it := l.tree.Scan(ctx, span, kv.Ascending)
	defer it.Close()
	for it.Next() {
		row, err := t.decode(it.Key(), it.Value())
		if err != nil {
			return l.corrupted(err)
		}
		if err := visit(row); errors.Is(err, ErrStop) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return it.Err()
}

// get returns the row that has the same key as like.
func get[R any](ctx context.Context, l Ledger, t table[R], like R) (row R, found bool, err error) {
	key := t.key(like)
	value, err := l.tree.Get(ctx, key)
	if err != nil || !value.Exists() {
		return row, false, err
	}
	if row, err = t.decode(key, value); err != nil {
		return row, false, l.corrupted(err)
	}
	return row, true, nil
}

// corrupted blames the ledger's root for accounts that make no sense.
func (l Ledger) corrupted(err error) error { return l.pages.Corrupted(l.of.Ledger.Tree.Page, err) }
