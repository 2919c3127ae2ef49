package storage

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
)

// Tally sums up the entries of an index, in any order.
type Tally struct {
	Entries int64
	Sum     uint64
}

func tallyOf(key []byte, value kv.Value) Tally { return Tally{1, xxh3.HashSeed(value, xxh3.Hash(key))} }

func (t Tally) plus(other Tally) Tally { return Tally{t.Entries + other.Entries, t.Sum + other.Sum} }

// Tallies is what a Verifier has learned from some keys. It is plain data, which a caller may save.
type Tallies struct {
	Found    map[catalog.ID]Tally // by index
	Wanted   map[catalog.ID]Tally // by secondary index, as its table's rows have it
	Hidden   []kv.Span            // keys that a corrupt page kept from being read
	Problems []string

	Violations map[string]int64 // rows, by the constraint that they break
}

func newTallies() Tallies {
	return Tallies{Found: map[catalog.ID]Tally{}, Wanted: map[catalog.ID]Tally{}, Violations: map[string]int64{}}
}

func (t *Tallies) add(other Tallies) {
	for id, tally := range other.Found {
		t.Found[id] = t.Found[id].plus(tally)
	}
	for id, tally := range other.Wanted {
		t.Wanted[id] = t.Wanted[id].plus(tally)
	}
	for what, rows := range other.Violations {
		t.Violations[what] += rows
	}
	t.Hidden = append(t.Hidden, other.Hidden...)
}

func (t *Tallies) hides(span kv.Span) bool { return slices.ContainsFunc(t.Hidden, span.Overlaps) }

// VerifierPart checks some of a view's keys. Parts may be used in parallel, each by one goroutine.
type VerifierPart struct {
	Tallies
	verifier *Verifier
	ctx      *sql.Context
}

// NewPart returns a part that has seen no keys.
func (v *Verifier) NewPart(ctx context.Context) *VerifierPart {
	return &VerifierPart{newTallies(), v, defaultContext(ctx)}
}

// Add takes in one key. It passes over any that is not a row or an entry of an index.
func (p *VerifierPart) Add(key []byte, value kv.Value) {
	if !catalog.Data.Contains(key) {
		return
	}
	id, _ := catalog.CutID(catalog.Data, key)
	ix := p.verifier.indexes[id]
	if ix == nil {
		return
	}
	if !ix.isPrimary() {
		p.Found[id] = p.Found[id].plus(tallyOf(key, value))
		return
	}
	p.Found[id] = p.Found[id].plus(Tally{Entries: 1})
	entries, err := checkRow(p.ctx, ix.table, p.verifier.blobs, key, value)
	if err != nil && len(p.Problems) < maxProblems {
		p.Problems = append(p.Problems, fmt.Sprintf("table %s, row %x: %v", ix.table.def.Name, key, err))
	}
	p.checkRules(ix.table, key, value)
	for _, e := range entries {
		p.Wanted[e.index.def.ID] = p.Wanted[e.index.def.ID].plus(tallyOf(e.Key, e.Value))
	}
}

// checkRow returns the entries that a row should have in the secondary indexes.
func checkRow(ctx *sql.Context, l *layout, blobs BlobSource, key []byte, stored kv.Value) (entries []indexEntry, _ error) {
	r, err := l.decode(ctx, l.whole, stored, blobs)
	for i := 0; i < len(r) && err == nil; i++ {
		if kind := l.format[i].Type.Kind; kind == value.KindJSON || kind == value.KindGeometry { // which a decoder does not parse
			_, err = row.Box(ctx, l.schema[i].Type, r[i])
		}
	}
	if err == nil && l.indexVirtual {
		err = l.generateVirtual(ctx, r)
	}
	if err == nil {
		err = l.checkNulls(r, false)
	}
	if err != nil {
		return nil, err
	}
	if own, _, err := l.primary.key(ctx, r, 0); err != nil {
		return nil, err
	} else if !l.keyless() && !bytes.Equal(key, own) {
		return nil, fmt.Errorf("its key should be %x", own)
	}
	for _, ix := range l.secondaries {
		own, err := ix.entriesOf(ctx, r, key)
		if err != nil {
			return nil, err
		}
		entries = append(entries, own.list()...)
	}
	return entries, nil
}
