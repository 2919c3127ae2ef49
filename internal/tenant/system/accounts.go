package system

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"iter"

	"github.com/tidwall/btree"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn"
)

// Accounts holds every account and grant, as ordered rows that only SQL understands.
//
// They are changed by optimistic concurrency control. A statement reads this node's copy, and sends what it has Seen
// with the rows that it writes. So two statements conflict only if one writes a row where the other has looked.
type Accounts struct {
	Version Version `json:"version"` // counts changes to the accounts alone
	// Data, unless it is empty, takes the place of the rows: see Split.
	Data []byte `json:"data"`
	// Received is when this node read Data.
	Received base.Timestamp `json:"-"`

	rows  *btree.Map[string, string]
	seen  *[]Seen
	split *splitAccounts
}

// Seen is a condition of a Change: a span of the accounts' rows must hold what it did.
type Seen struct {
	kv.Span
	Digest []byte
}

// NewAccounts returns accounts that have just these rows.
func NewAccounts(version Version, rows []Row) Accounts {
	a := Accounts{Version: version, rows: new(btree.Map[string, string])}
	for _, row := range rows {
		a.apply(row)
	}
	return a
}

func (a Accounts) tree() *btree.Map[string, string] {
	if a.rows == nil {
		return new(btree.Map[string, string])
	}
	return a.rows
}

func (a Accounts) apply(row Row) {
	if row.Deleted {
		a.rows.Delete(string(row.Key))
	} else {
		a.rows.Load(string(row.Key), string(row.Value))
	}
}

// Noting returns the same accounts, each Scan of which adds to seen.
func (a Accounts) Noting(seen *[]Seen) Accounts {
	a.seen = seen
	return a
}

// Scan visits the keys and values in a span.
func (a Accounts) Scan(span kv.Span) iter.Seq2[string, string] {
	rows := func(yield func(key, value string) bool) {
		a.tree().Ascend(string(span.Start), func(key, value string) bool {
			return (len(span.End) == 0 || key < string(span.End)) && yield(key, value)
		})
	}
	if a.seen != nil {
		digest := sha256.New()
		for key, value := range rows {
			addToDigest(digest, []byte(key), []byte(value))
		}
		*a.seen = append(*a.seen, Seen{span, digest.Sum(nil)})
	}
	return rows
}

func addToDigest(digest hash.Hash, fields ...[]byte) {
	for _, field := range fields {
		digest.Write(binary.AppendUvarint(nil, uint64(len(field))))
		digest.Write(field)
	}
}

func accountKey(key []byte) []byte { return append([]byte{accountTag}, key...) }

func (s Seen) check(ctx context.Context, t *txn.Txn) error {
	span := kv.Span{Start: accountKey(s.Start), End: []byte{accountTag + 1}}
	if len(s.End) > 0 {
		span.End = accountKey(s.End)
	}
	it, digest := t.Scan(ctx, span, kv.Ascending, txn.Access{}), sha256.New()
	defer it.Close()
	for it.Next() {
		addToDigest(digest, it.Key()[1:], it.Value().Data())
	}
	if it.Err() == nil && !bytes.Equal(digest.Sum(nil), s.Digest) {
		return ErrStale
	}
	return it.Err()
}

func applyAccounts(ctx context.Context, w *writer, change Change) error {
	for _, seen := range change.Seen {
		if err := seen.check(ctx, w.txn); err != nil {
			return err
		}
	}
	for _, row := range change.AccountRows {
		value := kv.NewValue(row.Value)
		if row.Deleted {
			value = nil
		}
		if err := w.set(ctx, accountKey(row.Key), value); err != nil {
			return err
		}
	}
	return nil
}
