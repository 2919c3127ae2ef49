package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/quarantine"
)

// table is one kind of row. A key is the prefix and then some of the row's
// numbers, big-endian, for order. The value is the whole row.
type table[R any] struct {
	prefix byte
	order  func(R) []uint64
	append func([]byte, R) []byte
	read   func(*codec.Reader) R
}

func (t table[R]) key(row R) []byte {
	key := []byte{t.prefix}
	for _, n := range t.order(row) {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

// from returns the span from a row to the end of the table.
func (t table[R]) from(row R) kv.Span { return kv.Span{Start: t.key(row), End: []byte{t.prefix + 1}} }

func (t table[R]) encode(row R) kv.Write {
	return kv.Write{Key: t.key(row), Value: kv.NewValue(t.append(nil, row))}
}

func (t table[R]) decode(key []byte, value kv.Value) (R, error) {
	r := codec.NewReader(value.Data())
	row := t.read(r)
	if !bytes.Equal(key, t.key(row)) {
		r.Fail(errors.New("belongs under another key"))
	}
	if err := r.Finish(); err != nil {
		return row, fmt.Errorf("ledger row %x: %w", key, err)
	}
	return row, nil
}

var packTable = table[Pack]{
	prefix: 'p',
	order:  func(p Pack) []uint64 { return []uint64{uint64(p.ID.Epoch), p.ID.Number} },
	append: func(dst []byte, p Pack) []byte {
		return appendInts(codec.AppendObjectID(dst, p.ID), int64(p.Born), p.Bytes, p.LiveBytes)
	},
	read: func(r *codec.Reader) Pack { return Pack{r.ObjectID(), Number(readInt(r)), readInt(r), readInt(r)} },
}

var blobTable = table[Blob]{
	prefix: 'b',
	order:  func(b Blob) []uint64 { return []uint64{uint64(b.ID.Epoch), b.ID.Number} },
	append: func(dst []byte, b Blob) []byte {
		return appendInts(codec.AppendObjectID(dst, b.ID), int64(b.Born), int64(b.Died), b.Bytes, b.Refs)
	},
	read: func(r *codec.Reader) Blob {
		return Blob{r.ObjectID(), Number(readInt(r)), Number(readInt(r)), readInt(r), readInt(r)}
	},
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// Dead packs come before dead blobs, which can be far more numerous and go only
// from the front of their list, so that the collector need not read them all.
var deadTable = table[Dead]{
	prefix: 'd',
	order:  func(d Dead) []uint64 { return []uint64{bit(d.IsBlob), uint64(d.Died), uint64(d.ID.Epoch), d.ID.Number} },
	append: func(dst []byte, d Dead) []byte {
		return appendCommit(appendInts(codec.AppendObjectID(dst, d.ID), int64(bit(d.IsBlob)), int64(d.Born), int64(d.Died), d.Bytes), d.Commit)
	},
	read: func(r *codec.Reader) Dead {
		return Dead{r.ObjectID(), r.UvarintUpTo(1) == 1, Number(readInt(r)), Number(readInt(r)), readInt(r), readCommit(r)}
	},
}

// History is in order of time, which is how a restore looks for a checkpoint.
var checkpointTable = table[Checkpoint]{
	prefix: 'h',
	order:  func(c Checkpoint) []uint64 { return []uint64{uint64(c.Commit.Time), uint64(c.Number)} },
	append: func(dst []byte, c Checkpoint) []byte {
		dst = btree.AppendRoot(appendCommit(appendInts(dst, int64(c.Number)), c.Commit), c.Data)
		dst = pack.AppendPointer(btree.AppendRoot(dst, c.Ledger.Tree), c.Ledger.Carry)
		dst = appendInts(dst, c.Ledger.CarryPackBytes, c.Ledger.Detached)
		if c.Quarantine.IsZero() && c.Ingested == 0 {
			return dst
		}
		dst = btree.AppendRoot(btree.AppendRoot(dst, c.Quarantine.Layers), c.Quarantine.Tombstones)
		if c.Ingested == 0 {
			return dst
		}
		return appendInts(dst, int64(c.Ingested))
	},
	read: func(r *codec.Reader) Checkpoint {
		c := Checkpoint{
			Number: Number(readInt(r)), Commit: readCommit(r), Data: btree.ReadRoot(r),
			Ledger: Root{btree.ReadRoot(r), pack.ReadPointer(r), readInt(r), readInt(r)},
		}
		if r.Len() > 0 {
			c.Quarantine = quarantine.Root{Layers: btree.ReadRoot(r), Tombstones: btree.ReadRoot(r)}
		}
		if r.Len() > 0 {
			c.Ingested = Number(readInt(r))
		}
		return c
	},
}

// Archives are in order of their last commit, so the first at or after a Seq holds it.
var archiveTable = table[base.ArchiveRef]{
	prefix: 'a',
	order: func(a base.ArchiveRef) []uint64 {
		return []uint64{uint64(a.Last.Seq), uint64(a.ID.Epoch), a.ID.Number}
	},
	append: func(dst []byte, a base.ArchiveRef) []byte {
		dst = appendCommit(appendCommit(codec.AppendObjectID(dst, a.ID), a.First), a.Last)
		return appendInts(binary.LittleEndian.AppendUint64(appendInts(dst, a.Bytes), a.Sum), a.SpilledBytes)
	},
	read: func(r *codec.Reader) base.ArchiveRef {
		a := base.ArchiveRef{ID: r.ObjectID(), First: readCommit(r), Last: readCommit(r), Bytes: readInt(r), Sum: r.Uint64()}
		if r.Len() > 0 { // rows written under version 1 of the manifest end here
			a.SpilledBytes = readInt(r)
		}
		return a
	},
}

// Detached subtrees are in order of level, so the small ones are released first.
var detachedTable = table[btree.Root]{
	prefix: 's',
	order: func(r btree.Root) []uint64 {
		return []uint64{uint64(r.Level), uint64(r.Page.Pack.Epoch), r.Page.Pack.Number, uint64(r.Page.Offset)}
	},
	append: btree.AppendRoot,
	read:   btree.ReadRoot,
}

// A leaked subtree's row is there to explain why the accounts exceed a recount.
var leakedTable = table[btree.Root]{prefix: 'l', order: detachedTable.order, append: btree.AppendRoot, read: btree.ReadRoot}

var flushTable = table[FlushPass]{
	prefix: 'w',
	order:  func(d FlushPass) []uint64 { return []uint64{bit(d.BlobsOnly)} },
	append: func(dst []byte, d FlushPass) []byte {
		return codec.AppendBytes(appendInts(dst, int64(bit(d.BlobsOnly)), int64(d.Began), int64(d.Through)), d.Resume)
	},
	read: func(r *codec.Reader) FlushPass {
		return FlushPass{r.UvarintUpTo(1) == 1, base.Timestamp(r.Uvarint()), base.Seq(r.Uvarint()), r.Bytes()}
	},
}

// carryTable's rows are in the carry page, not in the tree.
var carryTable = table[packChange]{
	prefix: 'c',
	order:  func(c packChange) []uint64 { return []uint64{uint64(c.ID.Epoch), c.ID.Number} },
	append: func(dst []byte, c packChange) []byte {
		return appendInts(codec.AppendObjectID(dst, c.ID), c.Bytes, c.PageBytes, c.freedBytes)
	},
	read: func(r *codec.Reader) packChange {
		return packChange{pack.Info{ID: r.ObjectID(), Bytes: readInt(r), PageBytes: readInt(r)}, readInt(r)}
	},
}

func appendInts(dst []byte, ns ...int64) []byte {
	for _, n := range ns {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return dst
}

func readInt(r *codec.Reader) int64 { return int64(r.UvarintUpTo(math.MaxInt64)) }

func appendCommit(dst []byte, c base.Commit) []byte {
	return appendInts(dst, int64(c.Seq), int64(c.Time))
}

func readCommit(r *codec.Reader) base.Commit {
	return base.Commit{Seq: base.Seq(r.Uvarint()), Time: base.Timestamp(r.Uvarint())}
}
