package storage

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// reader is a plan.Scan made ready to run. Sessions share it.
type reader struct {
	table  *Table
	scan   *plan.Scan
	paths  []accessPath
	access txn.Access // the scan's, with the columns that it has no use for

	sieve   plan.Sieve
	sifts   bool // the sieve reads only columns that are ready once the decoder has begun
	derives bool // it has more to do for a row than to decode it
	first   expr.ColumnID
	decoder *value.Decoder     // of the stored columns, straight into expr.Env.Columns from the first on
	zoned   []expr.ColumnID    // those that are TIMESTAMPs
	copies  [][2]expr.ColumnID // to and from, for a column that is asked for twice
	virtual []plan.ScanColumn
	recipe  atomic.Pointer[virtualRecipe] // made on first use, as binding needs a context

	// readsComputed says that it depends on what a release computed: see stale.go. A virtual column may be made from a stored one.
	readsComputed bool
}

type accessPath struct {
	plan.Path
	index     *index
	needsRows bool // each entry leads to a row that must be read as well
	covers    bool // each entry has all that is wanted of its row
	point     bool // the path is one whole unique key
}

func (p *accessPath) direction() kv.Direction {
	if p.Descending {
		return kv.Descending
	}
	return kv.Ascending
}

// Read implements plan.Table.
func (t *Table) Read(env *expr.Env, scan *plan.Scan, yield func() error) error {
	return t.newReader(scan, plan.Sieve{Passes: func(*expr.Env) (bool, error) { return true, nil }}).read(env, yield)
}

// Prepare implements plan.Preparer.
func (t *Table) Prepare(scan *plan.Scan, sieve plan.Sieve) func(*expr.Env, func() error) error {
	return t.newReader(scan, sieve).read
}

func (t *Table) newReader(scan *plan.Scan, sieve plan.Sieve) *reader {
	l := t.layout
	r := &reader{table: t, scan: scan, sieve: sieve, paths: l.accessPaths(scan)}
	r.addDecoder()
	r.access = scan.Access
	if r.virtual == nil && len(r.paths) == 1 { // or it decodes other columns than the scan's
		r.access.Unused = txn.AllParts
		for _, c := range scan.Columns {
			r.access.Unused &^= txn.Part(c.Ordinal)
		}
		if r.paths[0].point {
			r.access.Ignored = r.access.Unused // it does not even decode them
		}
	}
	for _, path := range r.paths {
		isGenerated := func(p part) bool { return l.schema[p.ordinal].Generated != nil }
		r.readsComputed = r.readsComputed || slices.ContainsFunc(path.index.parts, isGenerated)
	}
	return r
}

func (r *reader) addDecoder() {
	l, columns := r.table.layout, r.scan.Columns
	var ordinals, early []int // the first is by ColumnID, from the scan's first
	if len(columns) > 0 {
		r.first = slices.MinFunc(columns, func(a, b plan.ScanColumn) int { return cmp.Compare(a.ID, b.ID) }).ID
	}
	for _, c := range columns {
		column := l.schema[c.Ordinal]
		r.readsComputed = r.readsComputed || column.Generated != nil && slices.ContainsFunc(l.schema, isStored)
		switch earlier := slices.Index(ordinals, c.Ordinal); {
		case column.Virtual:
			r.virtual = append(r.virtual, c)
		case earlier >= 0:
			r.copies = append(r.copies, [2]expr.ColumnID{c.ID, r.first + expr.ColumnID(earlier)})
		default:
			for len(ordinals) <= int(c.ID-r.first) {
				ordinals = append(ordinals, value.Skip)
			}
			ordinals[c.ID-r.first] = c.Ordinal
			if l.format[c.Ordinal].Type.Kind == value.KindTimestamp {
				r.zoned = append(r.zoned, c.ID)
			}
			if r.sieve.Reads.Has(c.ID) {
				early = append(early, c.Ordinal)
			}
		}
	}
	r.decoder = value.NewDecoder(l.format, ordinals, early...)
	r.derives = r.virtual != nil || r.zoned != nil || r.copies != nil || r.scan.RowKey != 0
	r.sifts = r.virtual == nil && r.copies == nil && !r.sieve.Reads.Has(r.scan.RowKey) && !slices.ContainsFunc(r.zoned, r.sieve.Reads.Has)
}

func (l *layout) accessPaths(scan *plan.Scan) (paths []accessPath) {
	if len(scan.Paths) == 0 {
		return []accessPath{{Path: plan.Path{Ranges: make([]plan.Range, 1)}, index: l.primary}}
	}
	all := withRangesApart(scan.Paths)
	for i, path := range all {
		ix := l.indexOf(path.Index)
		uncovered := func(c plan.ScanColumn) bool { return !slices.Contains(ix.covered, c.Ordinal) }
		// A locking read must lock the row itself, as that is what writers lock.
		// A later path needs the row in order to tell whether an earlier one has yielded it.
		needsRows := !ix.isPrimary() && (i > 0 || scan.Access.Mode != txn.Plain || slices.ContainsFunc(scan.Columns, uncovered))
		paths = append(paths, accessPath{path, ix, needsRows, !needsRows && !ix.isPrimary(), len(all) == 1 && ix.isOneKey(path.Ranges)})
	}
	return paths
}

// withRangesApart gives a path of its own to each range that is more than a set of keys: a query, or all of some elements.
func withRangesApart(planned []plan.Path) (paths []plan.Path) {
	for _, path := range planned {
		apart := path.Index.Kind == plan.FullText ||
			path.Index.Kind == plan.MultiValued && slices.ContainsFunc(path.Ranges, func(r plan.Range) bool { return r.Equal[path.Index.ArrayPart][0].All })
		for apart && len(path.Ranges) > 1 {
			paths, path.Ranges = append(paths, plan.Path{Index: path.Index, Ranges: path.Ranges[:1]}), path.Ranges[1:]
		}
		paths = append(paths, path)
	}
	return paths
}

func (ix *index) isOneKey(ranges []plan.Range) bool {
	return ix.planned.Unique && ix.isOnePrefix(ranges) && len(ranges[0].Equal) == len(ix.parts)
}

func (r *reader) read(env *expr.Env, yield func() error) error {
	t, use := r.table, tablelock.Read
	if r.access.Explicit && r.access.Mode == txn.Update {
		use = tablelock.ForUpdate
	}
	tx, err := t.open(env.Ctx, use)
	if err == nil && r.access.Explicit {
		err = tx.CheckWayToLocks(env.Ctx, t.key)
	}
	if err != nil {
		return err
	}
	tx.UseCopies(t.layout.place())
	if r.readsComputed && !t.db.isPast && t.isStale() {
		return errStale(t.Table)
	}
	if r.paths[0].point {
		return r.readPoint(env, tx, &r.paths[0], yield)
	}
	var few [2]selection
	selected := few[:0]
	for _, path := range r.paths {
		ofPath, err := path.index.kind.find(env, path.Ranges)
		if err != nil {
			return err
		}
		selected = append(selected, ofPath)
	}
	if r.locksLate() {
		return r.readSorted(env, tx, selected[0].spans, yield)
	}
	view := tx.Freeze()
	for i := range r.paths {
		if err := r.readPath(env, tx, view, selected[:i+1], yield); err != nil {
			return err
		}
	}
	return nil
}

// readPath takes the selections of the first paths, and yields the rows that only the last of them has.
func (r *reader) readPath(env *expr.Env, tx *txn.Txn, view txn.Frozen, selected []selection, yield func() error) error {
	i := len(selected) - 1
	path := &r.paths[i]
	visit := func(key []byte, stored kv.Value) error {
		if i > 0 {
			if seen, err := r.reached(env.Ctx, tx, selected[:i], key, stored); err != nil || seen {
				return err
			}
		}
		return r.emit(env, tx, path, key, stored, yield)
	}
	if q := selected[i].query; q != nil {
		return r.search(env, tx, view, path, q, visit)
	}
	w := indexWalk{accessPath: path, ctx: env.Ctx, tx: tx, view: view, access: r.access, demand: r.scan.Demand, exhaustive: r.sieve.Exhaustive, window: firstPrefetchRows(r.scan)}
	if needed := selected[i].quorum; needed > 0 {
		w.quorum = &quorum{needed, map[string]int{}, gathering{ctx: env.Ctx}}
	}
	return w.run(selected[i].spans, visit)
}

// visitor is shown a row or, from a covering index, its entry. The two are not one struct, which Go would copy through memory at each call.
type visitor func(key []byte, stored kv.Value) error

// readPoint is the way that most statements take, so it allocates little but the key.
func (r *reader) readPoint(env *expr.Env, tx *txn.Txn, path *accessPath, yield func() error) error {
	ix, ctx := path.index, env.Ctx
	key, possible, err := ix.prefixOf(env, &path.Ranges[0])
	if !possible {
		return err
	}
	if r.guarded(tx) != 0 {
		return r.readGuarded(env, tx, key, yield)
	}
	var stored kv.Value
	if ix.isPrimary() {
		stored, err = r.getRow(ctx, tx, key)
	} else {
		stored, err = tx.Get(ctx, key, r.access)
	}
	if err == nil && stored.Exists() && path.needsRows {
		entryKey := key
		key, err = ix.rowKey(key, stored)
		if err == nil {
			tx.NoteIndexEntry(entryKey, key, r.access)
			stored, err = r.getRow(ctx, tx, key)
		}
	}
	if err != nil || !stored.Exists() {
		return err
	}
	return r.emit(env, tx, path, key, stored, yield)
}

// reached reports whether a row is in the selections of the first paths. Working that out
// from the row takes no memory, as a set of the keys yielded so far would.
func (r *reader) reached(ctx *sql.Context, tx *txn.Txn, selected []selection, key []byte, stored kv.Value) (reached bool, err error) {
	var indexed value.Row
	for i := 0; i < len(selected) && !reached && err == nil; i++ {
		ix := r.paths[i].index
		if ix.isPrimary() {
			reached = ix.holds(selected[i].spans, key)
			continue
		}
		if indexed == nil {
			indexed, err = ix.table.decodeIndexed(ctx, stored, tx)
		}
		if err == nil {
			reached, err = ix.kind.reaches(ctx, selected[i], indexed, key)
		}
	}
	return reached, err
}

// emit writes the scan's columns to env, and yields if they pass the sieve.
func (r *reader) emit(env *expr.Env, tx *txn.Txn, path *accessPath, key []byte, stored kv.Value, yield func() error) (err error) {
	columns := env.Columns[r.first:]
	var fields value.Fields
	if path.covers {
		err = path.index.decodeEntry(env.Ctx, r.decoder, columns, key, stored)
	} else {
		fields.Data, fields.Refs = stored.Split()
		fields.Blobs = tx
		err = r.decoder.Begin(columns, &fields)
	}
	if err != nil {
		return row.Failed(env.Ctx, err)
	}
	if r.sifts {
		if passes, err := r.sieve.Passes(env); err != nil || !passes {
			return err
		}
	}
	if err := r.decoder.Finish(columns, &fields); err != nil {
		return row.Failed(env.Ctx, err)
	}
	if r.derives {
		if err := r.derive(env, tx, path, key, stored); err != nil {
			return err
		}
	}
	if !r.sifts {
		if passes, err := r.sieve.Passes(env); err != nil || !passes {
			return err
		}
	}
	return yield()
}

// derive completes the columns that are not just as they are stored.
func (r *reader) derive(env *expr.Env, tx *txn.Txn, path *accessPath, key []byte, stored kv.Value) (err error) {
	if r.virtual != nil {
		if err := r.computeVirtual(env, tx, stored); err != nil {
			return err
		}
	}
	if r.zoned != nil {
		r.showInZone(env)
	}
	for _, pair := range r.copies {
		env.Columns[pair[0]] = env.Columns[pair[1]]
	}
	switch {
	case r.scan.RowKey == 0:
		return nil
	case path.covers:
		key, err = path.index.rowKey(key, stored)
	case !path.point: // the key may be part of a page, which a buffered row must not pin
		key = slices.Clone(key)
	}
	env.Columns[r.scan.RowKey] = value.Bytes(key)
	return err
}

func (r *reader) showInZone(env *expr.Env) {
	z := r.table.layout.zone(env.Ctx)
	for _, id := range r.zoned {
		if instant := env.Columns[id]; !instant.IsNull() && z != nil {
			env.Columns[id] = value.Time(z.Show(instant.Time()))
		}
	}
}
