package storage

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqlmode"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/zone"
	"github.com/varvedb/varve/internal/txn/job"
)

// This file turns one row of a table into its entries in the indexes that a build fills.

// derivation is where one goroutine's rows get their large values from, and send their entries to.
type derivation struct {
	db       *Database
	ctx      *sql.Context
	asWriter *sql.Context // for a build that rewrites no row: unlike ctx, it has the statement's time zone and sql_mode
	blobs    row.Blobs
	uploader row.Uploader
	emit     func(job.Entry)
}

// derive fails if the row breaks a rule of the new description.
func (b *build) derive(d derivation, stored kv.Write, rowNumber int) error {
	if b.reshaper == nil {
		r, err := b.to.decodeWhole(d.ctx, nil, stored.Value, d.blobs)
		if err == nil {
			err = b.admitUnchanged(d, stored.Value, r, rowNumber)
		}
		if err == nil && b.confirmer != nil {
			err = b.confirmer.confirm(d.asWriter, stored.Value, rowNumber, d.blobs)
		}
		if err != nil {
			return err
		}
		return d.emitSecondaries(b.targets, r, stored.Key)
	}
	r, err := b.reshaper.reshape(d.ctx, stored.Value, rowNumber, d.blobs)
	if err == nil {
		err = b.admit(d.ctx, r)
	}
	if err != nil {
		return err
	}
	var locator []byte
	if b.to.keyless() && b.from.keyless() {
		locator = stored.Key[len(b.from.primary.prefix):]
	} else if b.to.keyless() {
		locator = sortkey.AppendUint(nil, uint64(rowNumber))
	}
	return d.emitRow(b.to, r, locator, stored.Value.Blobs())
}

// admitUnchanged judges a row that is not rewritten as a write of it by the statement's session
// would be judged. inUTC is the row as its index entries are made from it.
func (b *build) admitUnchanged(d derivation, stored kv.Value, inUTC value.Row, rowNumber int) (err error) {
	r := inUTC
	if zone.Of(d.asWriter) != nil && (b.evaluatesChecks() || b.to.indexVirtual) {
		if r, err = b.to.decodeWhole(d.asWriter, b.to.zone(d.asWriter), stored, d.blobs); err == nil {
			_, err = b.to.generateIn(&expr.Env{Ctx: d.asWriter}, r, b.to.virtualColumns, 0)
		}
		if err != nil {
			return err
		}
	}
	for _, ix := range b.targets {
		for _, p := range ix.parts {
			if !b.to.schema[p.ordinal].Virtual {
				continue
			}
			env := &expr.Env{Ctx: d.asWriter}
			misfit, err := b.to.generateIn(env, slices.Clone(inUTC), []int{p.ordinal}, rowNumber)
			isRebuilt := slices.ContainsFunc(b.from.def.Indexes, func(old catalog.Index) bool { return old.Name == ix.def.Name })
			misfit = cmp.Or(misfit, expr.StrictError(env))
			if isRebuilt || !sql.LoadSqlMode(d.asWriter).Strict() { // what a lenient write has kept must not stop a rebuild
				misfit = nil
			}
			if err = cmp.Or(err, misfit); err != nil {
				return err
			}
		}
	}
	return b.admit(d.asWriter, r)
}

// emitRow emits a row and all its index entries. locator is for a table with no primary key.
// Large values may stay in the blobs held.
func (d derivation) emitRow(l *layout, r value.Row, locator []byte, held []base.BlobRef) error {
	r, err := l.conform(d.ctx, r)
	if err == nil {
		r, err = l.prepare(d.ctx, r)
	}
	if err == nil {
		err = d.db.RequireWholeDates(r)
	}
	if err != nil {
		return err
	}
	key, _, err := l.primary.key(d.ctx, r, len(locator))
	if err != nil {
		return err
	}
	e := job.Entry{Write: kv.Write{Key: append(key, locator...)}, Unique: !l.keyless()}
	if e.Value, err = l.format.Encode(d.ctx, r, held, d.uploader); err != nil {
		return err
	}
	if err := e.Check(); err != nil && !row.KeepsInRow(d.uploader) {
		return err
	}
	d.emit(e)
	return d.emitSecondaries(l.secondaries, r, e.Key)
}

func (d derivation) emitSecondaries(indexes []*index, r value.Row, rowKey []byte) error {
	for _, ix := range indexes {
		entries, err := ix.newEntries(d.ctx, r, rowKey)
		if err != nil {
			return err
		}
		for _, e := range entries.list() {
			if err := e.Check(); err != nil {
				return err
			}
			d.emit(job.Entry{Write: e.Write, Unique: e.exclusive})
		}
	}
	return nil
}

// needsSession reports whether rows must be derived in the statement's own session, and so one at a time.
func (b *build) needsSession() bool {
	return b.reshaper != nil && (b.reshaper.numbers || len(b.reshaper.evaluatedDefaults()) > 0)
}

// mapper returns derive, for a job.
func (b *build) mapper(statement *sql.Context) job.Mapper {
	settings, needsSession := conversionSettingsOf(statement), b.needsSession()
	memory := &jobMemory{statement: session(statement), largeRow: make(chan struct{}, 1)}
	return func(ctx context.Context, batch job.Batch, emit func(int, job.Entry)) (err error) {
		var i int
		w := &worker{memory: memory}
		defer w.finishRow()
		d := derivation{db: b.db, blobs: BlobSource(b.db.m.DB().ReadBlob), uploader: batch.Uploads, emit: func(e job.Entry) { emit(i, e) }}
		switch {
		case b.reshaper == nil: // an index must not depend on the settings of who builds it
			d.ctx, d.asWriter = w.adopt(defaultContext(ctx)), w.adopt(settings.newContext(ctx))
		case needsSession:
			d.ctx = statement.WithContext(ctx)
		default:
			d.ctx = w.adopt(settings.newContext(ctx))
		}
		for ; i < len(batch.Rows) && err == nil && !batch.IsFull(i); i++ {
			err = b.derive(d, batch.Rows[i], int(batch.Before)+i+1)
			w.finishRow()
		}
		return err
	}
}

// conversionSettings are all of a session that bears on converting a value to another type.
type conversionSettings struct {
	SQLMode, TimeZone any
	zone              *zone.Zone
}

// MarshalJSON spells the mode as release 0.2.0 would have, since a job is resumed only if its digest is the same.
func (s conversionSettings) MarshalJSON() ([]byte, error) {
	mode, _ := s.SQLMode.(string)
	return json.Marshal(struct{ SQLMode, TimeZone any }{sqlmode.AsEarlier(mode), s.TimeZone})
}

func conversionSettingsOf(ctx *sql.Context) conversionSettings {
	s := conversionSettings{zone: zone.Of(ctx)}
	s.SQLMode, _ = ctx.GetSessionVariable(ctx, sql.SqlModeSessionVar) // both always exist
	s.TimeZone, _ = ctx.GetSessionVariable(ctx, "time_zone")
	return s
}

// newContext returns a context with those settings, for one goroutine.
func (s conversionSettings) newContext(ctx context.Context) *sql.Context {
	if s.zone != nil {
		s.zone = new(*s.zone) // it notes what it has shown
	}
	worker := sql.NewContext(ctx, sql.WithSession(zonedSession{sql.NewBaseSession(), s.zone}))
	worker.SetSessionVariable(worker, sql.SqlModeSessionVar, s.SQLMode)
	worker.SetSessionVariable(worker, "time_zone", s.TimeZone)
	return worker
}

type zonedSession struct {
	sql.Session
	zone *zone.Zone
}

// Zone is for zone.Of.
func (s zonedSession) Zone() *zone.Zone { return s.zone }

// explainDuplicate returns MySQL's error for an entry whose key is taken.
func (b *build) explainDuplicate(ctx *sql.Context, e job.Entry) error {
	ix := b.to.indexOfKey(e.Key)
	if !ix.isPrimary() && !ix.coversItsParts() {
		if r := b.rowOfEntry(ctx, ix, e); r != nil {
			return ix.duplicate(ctx, r)
		}
	}
	return ix.duplicateOf(ctx, e.Write, b.db.blobs())
}

// blobs reads large values outside any transaction. A temporary table has none.
func (d *Database) blobs() BlobSource {
	if d.private != nil {
		return nil
	}
	return d.m.DB().ReadBlob
}

// latest reads a row for a build, whose own transaction may not see it.
func (d *Database) latest(ctx *sql.Context, key []byte) (kv.Value, error) {
	if d.private != nil {
		return d.get(ctx, key)
	}
	return d.peek(ctx, key)
}

// rowOfEntry returns the row that an entry was made from, or nil if that has changed or cannot be found.
func (b *build) rowOfEntry(ctx *sql.Context, ix *index, e job.Entry) (r value.Row) {
	locator, _, err := ix.splitEntry(e.Key, e.Value)
	if err != nil {
		return nil
	}
	stored, err := b.db.latest(ctx, slices.Concat(b.from.primary.prefix, locator))
	if err != nil || !stored.Exists() {
		return nil
	}
	blobs := b.db.blobs()
	if b.reshaper == nil {
		r, err = b.to.decodeWhole(ctx, nil, stored, blobs)
	} else if r, err = b.reshaper.reshape(ctx, stored, 0, blobs); err == nil {
		r, err = b.to.conform(ctx, r)
	}
	if err != nil {
		return nil
	}
	if key, _, err := ix.key(ctx, r, 0); err != nil || !bytes.Equal(key, e.Key) {
		return nil
	}
	return r
}

// indexOfKey returns the index that a key is in, which must be one of l's.
func (l *layout) indexOfKey(key []byte) *index {
	if i := slices.IndexFunc(l.secondaries, func(ix *index) bool { return bytes.HasPrefix(key, ix.prefix) }); i >= 0 {
		return l.secondaries[i]
	}
	return l.primary
}

func (ix *index) coversItsParts() bool {
	return !slices.ContainsFunc(ix.parts, func(p part) bool { return !slices.Contains(ix.covered, p.ordinal) })
}

// duplicateOf is duplicate for a caller that has only the entry, which may not show the values.
func (ix *index) duplicateOf(ctx *sql.Context, e kv.Write, blobs row.Blobs) (err error) {
	r := make(value.Row, len(ix.table.schema))
	switch {
	case ix.isPrimary():
		r, err = ix.table.decodeIndexed(ctx, e.Value, blobs)
	case ix.coversItsParts():
		err = ix.decodeEntry(ctx, ix.table.whole, r, e.Key, e.Value)
	default:
		return sqlerr.Duplicate.New("Duplicate entry '...' for key '%s.%s'", ix.table.def.Name, ix.def.Name)
	}
	if err != nil {
		return err
	}
	return ix.duplicate(ctx, r)
}
