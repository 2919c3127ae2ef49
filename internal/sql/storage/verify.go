package storage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// View is one unchanging state of a database, such as a db.Snapshot or a checkpoint's tree.
type View interface {
	Get(ctx context.Context, key []byte) (kv.Value, error)
	Scan(context.Context, kv.Span, kv.Direction) kv.Iterator
	Prefetch(ctx context.Context, keys [][]byte) error
}

// BlobSource reads a blob. Verify needs only those that an index, a generated column or a check reads.
type BlobSource func(context.Context, base.BlobRef) ([]byte, error)

// BlobReader implements row.Blobs.
func (read BlobSource) BlobReader(ref base.BlobRef) base.ChunkReader {
	return base.CutFromWhole(func(ctx context.Context) ([]byte, error) { return read(ctx, ref) })
}

// Report is what Verify found.
type Report struct {
	Tables, Rows, Entries int64
	Jobs                  int      // of DDL, running or waiting to be reaped
	Unportable            []string // tables that a release before 0.2.0 computed, and that this one refuses until they are rebuilt
	Outdated              []string // tables with an index on text in an older format, which is slow or inexact until it is rebuilt
	Problems              []string // the first maxProblems
	// Violations count the rows that break a constraint. They are no corruption: foreign_key_checks = 0 lets a client write such rows.
	Violations []string
}

const (
	maxProblems = 100
	verifyBatch = 1 << 15
)

// Verifier checks that every row can be read and is under its own key, that each
// index has exactly the entries of its table's rows, that stored generated columns have
// their expressions' values, and that all keys belong to some table or job. Its memory does not grow with the data. Its errors are about
// reading the view; what is wrong with the contents is in the report.
//
// The caller shows every key of the view to one VerifierPart or another, and merges those in any order.
// Each index is compared as a tally with the entries that the rows should have. That takes
// only scans, where looking each entry up would wait for the store each time.
type Verifier struct {
	report  Report
	ctx     *sql.Context
	view    View
	blobs   BlobSource
	owned   map[catalog.ID]bool
	tables  []*layout
	indexes map[catalog.ID]*index
	rules   map[*layout]*rowRules
	sum     Tallies
}

// NewVerifier checks the schema.
func NewVerifier(ctx context.Context, view View, blobs BlobSource) (*Verifier, error) {
	v := &Verifier{
		ctx: defaultContext(ctx), view: view, blobs: blobs,
		owned: map[catalog.ID]bool{0: true}, indexes: map[catalog.ID]*index{}, rules: map[*layout]*rowRules{}, sum: newTallies(),
	}
	if err := each(view.Scan(ctx, catalog.Entries, kv.Ascending), v.checkEntry); err != nil {
		return nil, err
	}
	if err := each(view.Scan(ctx, catalog.Jobs, kv.Ascending), v.checkJob); err != nil {
		return nil, err
	}
	if err := each(view.Scan(ctx, catalog.Procedures, kv.Ascending), v.checkRoutine); err != nil {
		return nil, err
	}
	if err := each(view.Scan(ctx, catalog.Functions, kv.Ascending), v.checkRoutine); err != nil {
		return nil, err
	}
	if err := v.checkTriggers(); err != nil {
		return nil, err
	}
	return v, nil
}

// Verify runs a Verifier over all of a view's indexes, as one part.
func Verify(ctx context.Context, view View, blobs BlobSource) (Report, error) {
	v, err := NewVerifier(ctx, view, blobs)
	if err != nil {
		return Report{}, err
	}
	part := v.NewPart(ctx)
	for _, ix := range v.indexes {
		err := each(view.Scan(ctx, ix.span(), kv.Ascending), func(key []byte, value kv.Value) error {
			part.Add(key, value)
			return nil
		})
		if err != nil {
			return Report{}, err
		}
	}
	v.Merge(part.Tallies)
	return v.Finish()
}

// Merge takes in the result of a part. It is not safe for concurrent use.
func (v *Verifier) Merge(t Tallies) {
	v.sum.add(t)
	for _, problem := range t.Problems {
		v.problem("%s", problem)
	}
}

// Finish is called once every part has been merged.
func (v *Verifier) Finish() (Report, error) {
	var failure error // the other tables can still be checked
	for _, l := range v.tables {
		failure = cmp.Or(failure, v.checkTable(l))
	}
	failure = cmp.Or(failure, v.checkOwners(catalog.Data), v.checkOwners(catalog.Marks))
	for _, what := range slices.Sorted(maps.Keys(v.sum.Violations)) {
		v.report.Violations = append(v.report.Violations, fmt.Sprintf("%s: %d", what, v.sum.Violations[what]))
	}
	return v.report, failure
}

func (v *Verifier) problem(format string, args ...any) {
	if len(v.report.Problems) < maxProblems {
		v.report.Problems = append(v.report.Problems, fmt.Sprintf(format, args...))
	}
}

func (v *Verifier) own(id catalog.ID) {
	if id != 0 && v.owned[id] {
		v.problem("ID %d has two owners", id)
	}
	v.owned[id] = true
}

func (v *Verifier) checkJob(key []byte, stored kv.Value) error {
	var job catalog.Job
	if err := catalog.Decode(stored, &job); err != nil {
		v.problem("job %q: %v", key, err)
	}
	for _, id := range slices.Concat(job.Indexes, job.Counters) {
		v.own(id)
	}
	v.report.Jobs++
	return nil
}

func (v *Verifier) checkRoutine(key []byte, stored kv.Value) error {
	of := parse.ProcedureObject
	if catalog.Functions.Contains(key) {
		of = parse.FunctionObject
	}
	var p catalog.Routine
	if err := catalog.Decode(stored, &p); err != nil {
		v.problem("%s %q: %v", of, key, err)
	} else if _, err := parse.ParseOne(p.Create, parserOptions(p.SQLMode)); err != nil {
		v.problem("%s", sqlerr.Translate(UnparsableRoutine(of, p.Name, err)).Message)
	}
	return nil
}

func (v *Verifier) checkTriggers() error {
	stored, err := v.view.Get(v.ctx, catalog.TriggersKey)
	if err != nil || !stored.Exists() {
		return err
	}
	var routines []catalog.Routine
	if err := catalog.Decode(stored, &routines); err != nil {
		v.problem("triggers: %v", err)
	}
	for _, t := range parseTriggers(routines) {
		if t.Unparsable != nil {
			v.problem("%s", sqlerr.Translate(t.Unparsable).Message)
		}
	}
	return nil
}

func (v *Verifier) checkEntry(key []byte, stored kv.Value) error {
	e, err := decodeEntry("", key, stored)
	if err != nil {
		v.problem("%v", err)
	}
	if err == nil && e.View != nil {
		if _, _, err := parseDefinition(e.View.Create, e.View.SQLMode); err != nil {
			v.problem("The stored text of view %s does not parse; run DROP VIEW %s, and create it again (%v)", e.View.Name, quoteName(e.View.Name), err)
		}
	}
	if err != nil || e.layout == nil {
		return nil
	}
	v.report.Tables++
	if e.layout.isStale() {
		v.report.Unportable = append(v.report.Unportable, e.Table.Name)
	}
	if e.layout.isOutdated() {
		v.report.Outdated = append(v.report.Outdated, e.Table.Name)
	}
	v.own(e.Table.Counter.ID)
	for _, id := range e.Table.Keyspaces() {
		v.own(*id)
	}
	if e.layout, err = e.layout.withoutForeignIndexes(); err != nil {
		return err
	}
	v.tables = append(v.tables, e.layout)
	v.rules[e.layout] = e.layout.verifiableRules(v.ctx)
	v.indexes[e.layout.primary.def.ID] = e.layout.primary
	for _, ix := range e.layout.secondaries {
		v.indexes[ix.def.ID] = ix
	}
	return nil
}

func (v *Verifier) checkTable(l *layout) error {
	rows := v.sum.Found[l.primary.def.ID].Entries
	v.report.Rows += rows
	for _, ix := range l.secondaries {
		if err := v.checkIndex(l, ix, rows); err != nil {
			return err
		}
	}
	for i := range l.def.ForeignKeys {
		if err := v.checkParents(l, &l.def.ForeignKeys[i]); err != nil {
			return err
		}
	}
	return nil
}

func (v *Verifier) checkIndex(l *layout, ix *index, rows int64) error {
	found := v.sum.Found[ix.def.ID]
	v.report.Entries += found.Entries
	if found == v.sum.Wanted[ix.def.ID] || v.sum.hides(ix.span()) || v.sum.hides(l.primary.span()) {
		return nil
	}
	if found.Entries == rows && l.isUnconfirmed() && isOnVirtual(l.def, *ix.def) {
		noteUnconfirmed(v.sum.Violations, l, "index "+ix.def.Name)
		return nil
	} else if found.Entries != rows && ix.def.IsOrdinary() {
		v.problem("table %s, index %s: %d entries for %d rows", ix.table.def.Name, ix.def.Name, found.Entries, rows)
	} else {
		v.problem("table %s, index %s: its entries are not those of the rows", ix.table.def.Name, ix.def.Name)
	}
	return v.nameWrongEntries(l, ix)
}

// nameWrongEntries looks up each row's entries in one index.
func (v *Verifier) nameWrongEntries(l *layout, ix *index) error {
	var pending []indexEntry
	err := each(v.view.Scan(v.ctx, l.primary.span(), kv.Ascending), func(key []byte, value kv.Value) error {
		if len(v.report.Problems) == maxProblems {
			return errStop
		}
		if entries, err := checkRow(v.ctx, l, v.blobs, key, value); err == nil { // or else it has been reported
			pending = append(pending, slices.DeleteFunc(entries, func(e indexEntry) bool { return e.index != ix })...)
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

func (v *Verifier) lookUp(entries []indexEntry) error {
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
func (v *Verifier) checkOwners(span kv.Span) error {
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
		if hidden, ok := btree.CorruptKeys(err); ok {
			rest.Start, more = hidden.End, true
		} else if err != nil {
			return err
		}
	}
	return nil
}
