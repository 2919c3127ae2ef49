package storage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/tree"
)

// View is one unchanging state of a database, such as a db.Snapshot or a checkpoint's tree.
type View interface {
	Get(ctx context.Context, key []byte) (kv.Value, error)
	Scan(context.Context, kv.Span, kv.Direction) kv.Iterator
	Prefetch(ctx context.Context, keys [][]byte) error
}

// BlobSource reads a blob. Verify needs only those that an index is made from.
type BlobSource func(context.Context, base.BlobRef) ([]byte, error)

// BlobReader implements row.Blobs.
func (read BlobSource) BlobReader(ref base.BlobRef) func(context.Context) ([]byte, error) {
	return func(ctx context.Context) ([]byte, error) { return read(ctx, ref) }
}

// Report is what Verify found.
type Report struct {
	Tables, Rows, Entries int64
	Jobs                  int      // of DDL, running or waiting to be reaped
	Unportable            []string // tables that the previous release computed, and that this one refuses until they are rebuilt
	Problems              []string // the first maxProblems
}

const (
	maxProblems = 100
	verifyBatch = 1 << 15
)

// Verify checks that every row can be read and is under its own key, that each
// index has exactly the entries of its table's rows, and that all keys belong to
// some table or job. Its memory does not grow with the data. The error is about
// reading the view; what is wrong with the contents is in the report.
func Verify(ctx context.Context, view View, blobs BlobSource) (Report, error) {
	v := &verifier{ctx: sql.NewContext(ctx), view: view, blobs: blobs, owned: map[catalog.ID]bool{0: true}}
	err := each(view.Scan(ctx, catalog.Entries, kv.Ascending), v.checkEntry)
	if err == nil {
		err = each(view.Scan(ctx, catalog.Jobs, kv.Ascending), v.checkJob)
	}
	for _, span := range []kv.Span{catalog.Data, catalog.Marks} {
		if err == nil {
			err = v.checkOwners(span)
		}
	}
	return v.Report, cmp.Or(err, v.damage)
}

type verifier struct {
	Report
	ctx    *sql.Context
	view   View
	blobs  BlobSource
	owned  map[catalog.ID]bool
	damage error // the first that ended the check of a table
}

func (v *verifier) problem(format string, args ...any) {
	if len(v.Problems) < maxProblems {
		v.Problems = append(v.Problems, fmt.Sprintf(format, args...))
	}
}

func (v *verifier) own(id catalog.ID) {
	if id != 0 && v.owned[id] {
		v.problem("ID %d has two owners", id)
	}
	v.owned[id] = true
}

func (v *verifier) checkJob(key []byte, stored kv.Value) error {
	var job catalog.Job
	if err := catalog.Decode(stored, &job); err != nil {
		v.problem("job %q: %v", key, err)
	}
	for _, id := range slices.Concat(job.Indexes, job.Counters) {
		v.own(id)
	}
	v.Jobs++
	return nil
}

func (v *verifier) checkEntry(key []byte, stored kv.Value) error {
	e, err := decodeEntry("", key, stored)
	if err != nil {
		v.problem("%v", err)
	}
	if err != nil || e.layout == nil {
		return nil
	}
	v.Tables++
	if e.layout.isStale(latestExpressions - 1) {
		v.Unportable = append(v.Unportable, e.Table.Name)
	}
	v.own(e.Table.Counter.ID)
	for _, ix := range e.Table.Indexes {
		v.own(ix.ID)
	}
	err = v.checkTable(e.layout)
	if base.IsDamage(err) { // the other tables can still be checked
		v.damage, err = cmp.Or(v.damage, err), nil
	}
	return err
}

// tally sums up entries, in any order.
type tally struct {
	entries int64
	sum     uint64
}

func (t *tally) add(key []byte, value kv.Value) {
	t.entries++
	t.sum += xxh3.HashSeed(value, xxh3.Hash(key))
}

// checkTable compares a tally of each index with one of the entries that the rows should
// have. That takes only scans, where looking each entry up would wait for the store each time.
func (v *verifier) checkTable(l *layout) error {
	before, want := v.Rows, make([]tally, len(l.secondaries))
	err := each(v.view.Scan(v.ctx, l.primary.span(), kv.Ascending), func(key []byte, value kv.Value) error {
		entries, err := v.checkRow(l, key, value)
		if v.Rows++; err != nil {
			v.problem("table %s, row %x: %v", l.def.Name, key, err)
		}
		for i, e := range entries {
			want[i].add(e.Key, e.Value)
		}
		return nil
	})
	for i := 0; i < len(want) && err == nil; i++ {
		err = v.checkIndex(l, i, v.Rows-before, want[i])
	}
	return err
}

func (v *verifier) checkIndex(l *layout, i int, rows int64, want tally) error {
	ix, found := l.secondaries[i], tally{}
	err := each(v.view.Scan(v.ctx, ix.span(), kv.Ascending), func(key []byte, value kv.Value) error {
		found.add(key, value)
		return nil
	})
	if v.Entries += found.entries; err != nil || found == want {
		return err
	}
	if found.entries != rows {
		v.problem("table %s, index %s: %d entries for %d rows", ix.table.def.Name, ix.def.Name, found.entries, rows)
	} else {
		v.problem("table %s, index %s: its entries are not those of the rows", ix.table.def.Name, ix.def.Name)
	}
	return v.nameWrongEntries(l, i)
}

// nameWrongEntries looks up each row's entry in one index.
func (v *verifier) nameWrongEntries(l *layout, i int) error {
	var pending []indexEntry
	err := each(v.view.Scan(v.ctx, l.primary.span(), kv.Ascending), func(key []byte, value kv.Value) error {
		if len(v.Problems) == maxProblems {
			return errStop
		}
		if entries, err := v.checkRow(l, key, value); err == nil { // or else it has been reported
			pending = append(pending, entries[i])
		}
		if len(pending) < verifyBatch {
			return nil
		}
		defer func() { pending = pending[:0] }()
		return v.lookUp(pending)
	})
	if err != nil {
		return err
	}
	return v.lookUp(pending)
}

// checkRow returns the entries that a row should have, one for each secondary index.
func (v *verifier) checkRow(l *layout, key []byte, value kv.Value) (entries []indexEntry, _ error) {
	r, err := decode(v.ctx, l.whole, value, v.blobs)
	if err == nil && l.indexVirtual {
		err = l.generateVirtual(v.ctx, r)
	}
	if err == nil {
		err = l.checkNulls(r, false)
	}
	if err != nil {
		return nil, err
	}
	if own, _, err := l.primary.key(v.ctx, r, 0); err != nil {
		return nil, err
	} else if !l.keyless() && !bytes.Equal(key, own) {
		return nil, fmt.Errorf("its key should be %x", own)
	}
	for _, ix := range l.secondaries {
		e, err := ix.entry(v.ctx, r, key)
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

func (v *verifier) lookUp(entries []indexEntry) error {
	keys := make([][]byte, len(entries))
	for i, e := range entries {
		keys[i] = e.Key
	}
	if err := v.view.Prefetch(v.ctx, keys); err != nil {
		return err
	}
	for _, e := range entries {
		if found, err := v.view.Get(v.ctx, e.Key); err != nil {
			return err
		} else if !bytes.Equal(found, e.Value) {
			v.problem("table %s, index %s: entry %x is %x and should be %x", e.index.table.def.Name, e.index.def.Name, e.Key, found, e.Value)
		}
	}
	return nil
}

// checkOwners reads one key for each ID in span.
func (v *verifier) checkOwners(span kv.Span) error {
	for rest, more := span, true; more; {
		more = false
		err := each(v.view.Scan(v.ctx, rest, kv.Ascending), func(key []byte, _ kv.Value) error {
			id, prefix := catalog.CutID(span, key)
			if !v.owned[id] {
				v.problem("the keys that begin with %x belong to no table", prefix)
			}
			rest.Start, more = kv.PrefixEnd(prefix), true
			return errStop
		})
		// What is left of a corrupt page after its index has been dropped holds nobody's keys.
		if hidden, ok := tree.DamagedKeys(err); ok {
			rest.Start, more = hidden.End, true
		} else if err != nil {
			return err
		}
	}
	return nil
}
