package session

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/sql/describe"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/rerun"
)

// batchBytes is how much of a result is gathered before any is sent. Until
// then a statement can still be replayed, or fail, without the client knowing.
const batchBytes = 256 << 10

// Result is what a statement returns, or one batch of that.
type Result struct {
	Wire sqltypes.Result // it has no Fields if it is a mere OK

	// These are the same unencoded. A result that is streamed, or comes from another node, has no Rows.
	Schema sql.Schema
	Rows   []sql.Row
	OK     types.OkResult

	// A CALL that returns several result sets has all but the last here, in the same two forms. It is not streamed.
	EarlierWire []sqltypes.Result
	Earlier     []procedure.Result
}

// output gathers a statement's result.
type output struct {
	sender   *txnManager         // needed only with stream
	stream   func(*Result) error // nil to gather everything
	batch    *Result
	reserved reservation // the bytes in batch

	wireOnly, unencoded bool // only one form of the rows is wanted

	hashing bool
	digest  digest
	discard bool // only the digest is wanted
}

// begin takes no columns for a mere OK.
func (o *output) begin(schema sql.Schema, fields []*querypb.Field) {
	o.batch = &Result{Schema: schema, Wire: sqltypes.Result{Fields: fields}}
	if o.hashing {
		for _, field := range fields {
			o.digest.addString(field.Name)
			o.digest.addNumber(uint64(field.Type))
		}
	}
}

// addAll is begin and add, for a whole result.
func (o *output) addAll(ctx *sql.Context, schema sql.Schema, rows []sql.Row) (err error) {
	o.begin(schema, fieldsOf(ctx, schema))
	env := &expr.Env{Ctx: ctx}
	for i := 0; i < len(rows) && err == nil; i++ {
		err = o.add(env, rows[i])
	}
	return err
}

// addResultSets is addAll for the reply to a CALL.
func (o *output) addResultSets(ctx *sql.Context, r procedure.Result) error {
	if len(r.Earlier) > 0 {
		o.stream = nil
	}
	var wire []sqltypes.Result
	for i := 0; i < len(r.Earlier) && !o.unencoded; i++ {
		if err := o.addAll(ctx, r.Earlier[i].Schema, r.Earlier[i].Rows); err != nil {
			return err
		}
		wire = append(wire, o.batch.Wire)
	}
	if err := o.addAll(ctx, r.Schema, r.Rows); err != nil {
		o.begin(nil, nil) // a caller that handles the error must not pass on some of the rows
		return err
	}
	o.batch.EarlierWire, o.batch.Earlier = wire, r.Earlier
	return nil
}

// addResults adds the row that a plan has just yielded.
func (o *output) addResults(env *expr.Env, results []plan.Result) error {
	if !o.wireOnly {
		return o.add(env, resultRow(env, results))
	}
	var few [8]any
	return o.encode(env, appendResults(few[:0], env, results))
}

func resultRow(env *expr.Env, results []plan.Result) sql.Row {
	return appendResults(make(sql.Row, 0, len(results)), env, results)
}

func appendResults(row sql.Row, env *expr.Env, results []plan.Result) sql.Row {
	for _, result := range results {
		row = append(row, env.Columns[result.Value.ID])
	}
	return row
}

// add keeps the row that it is given.
func (o *output) add(env *expr.Env, row sql.Row) error {
	err := o.encode(env, row)
	if !o.wireOnly {
		o.batch.Rows = append(o.batch.Rows, row)
	}
	return err
}

// encode fetches a row's large values, while its transaction is there to read them, and adds it in the wire's form.
func (o *output) encode(env *expr.Env, row sql.Row) error {
	const wireBytes = 24
	if err := o.makeRoom(env.Ctx); err != nil {
		return err
	}
	values := make([]sqltypes.Value, len(row))
	for i, column := range o.batch.Schema {
		var err error
		if row[i], err = sql.UnwrapAny(env.Ctx, row[i]); err == nil {
			err = o.reserved.add(env.Ctx, wireBytes+expr.ValueBytes(row[i]))
		}
		if err == nil && row[i] != nil && !o.unencoded {
			values[i], err = expr.Encode(env, row[i], column.Type)
			if field := o.batch.Wire.Fields[i]; !sqltypes.IsFloat(field.Type) { // see ShowFloats
				values[i] = padded(values[i], field)
			}
		}
		if err != nil {
			return err
		}
		if o.hashing {
			o.digest.addValue(values[i])
		}
	}
	if !o.unencoded {
		o.batch.Wire.Rows = append(o.batch.Wire.Rows, values)
	}
	return nil
}

func padded(v sqltypes.Value, field *querypb.Field) sqltypes.Value {
	padding := describe.PaddingOf(field)
	if v.IsNull() || padding == (expr.Padding{}) && field.Type != sqltypes.Float32 {
		return v
	}
	return sqltypes.MakeTrusted(v.Type(), []byte(padding.Pad(v.ToString(), field.Type)))
}

// ShowFloats rounds, in place, the floating-point numbers of a result that goes out in the text protocol.
// A Result has all their digits, since the binary protocol sends them exactly.
func ShowFloats(result *sqltypes.Result) {
	for i, field := range result.Fields {
		if sqltypes.IsFloat(field.Type) {
			for _, row := range result.Rows {
				row[i] = padded(row[i], field)
			}
		}
	}
}

func okResult(rows int) types.OkResult { return types.NewOkResult(rows) }

func (o *output) addOK(ok types.OkResult) {
	o.batch.OK, o.batch.Wire = ok, sqltypes.Result{RowsAffected: ok.RowsAffected, InsertID: ok.InsertID}
	if ok.Info != nil {
		o.batch.Wire.Info = ok.Info.String()
	}
	if o.hashing {
		o.digest.addNumber(ok.RowsAffected)
		o.digest.addNumber(ok.InsertID)
		o.digest.addString(o.batch.Wire.Info)
	}
}

// makeRoom sends the batch if it is full, and may be sent.
func (o *output) makeRoom(ctx *sql.Context) error {
	switch {
	case o.reserved < batchBytes:
		return nil
	case o.discard:
	case o.stream == nil, !o.sender.maySend():
		return nil
	default:
		if err := o.sender.send(ctx, o.batch, o.stream); err != nil {
			return err
		}
	}
	o.batch = &Result{Schema: o.batch.Schema, Wire: sqltypes.Result{Fields: o.batch.Wire.Fields}}
	o.reserved.release(ctx)
	sessionOf(ctx).memory.NoteSent()
	return nil
}

// reservation is the bytes of working memory that one part of a statement holds.
type reservation int64

func (t *reservation) add(ctx *sql.Context, bytes int64) error {
	if bytes == 0 { // Hold would still fail if the session is over its budget
		return nil
	}
	err := sessionOf(ctx).memory.Hold(ctx, bytes)
	if err == nil {
		*t += reservation(bytes)
	}
	return err
}

func (t *reservation) release(ctx *sql.Context) {
	sessionOf(ctx).memory.Release(int64(*t))
	*t = 0
}

// describeResults returns the columns of a plan's result, or nil for a mere OK.
func describeResults(ctx *sql.Context, results []plan.Result) (schema sql.Schema, fields []*querypb.Field) {
	for _, result := range results {
		schema = append(schema, &sql.Column{Name: result.Name, Type: result.Value.T, Nullable: result.Value.Null, Source: result.Alias})
		fields = append(fields, describe.Field(ctx, result))
	}
	return schema, fields
}

// fieldsOf returns nil for a mere OK.
func fieldsOf(ctx *sql.Context, schema sql.Schema) []*querypb.Field {
	if len(schema) == 0 || types.IsOkResultSchema(schema) {
		return nil
	}
	fields := make([]*querypb.Field, len(schema))
	for i, column := range schema {
		fields[i] = describe.PlainField(ctx, column)
	}
	return fields
}

// maySend is false for an autocommit statement that has written, whose rows are not true until it commits.
func (tx *txnManager) maySend() bool { return tx.mode.Open() || !tx.wrote() }

// send sends a batch of rows ahead of a reply, once they are as safe to tell as the reply would be.
func (tx *txnManager) send(ctx context.Context, batch *Result, stream func(*Result) error) error {
	if err := tx.holdDatabase(tx.databaseInUse()); err != nil {
		return err
	}
	if err := tx.awaitPending(); err != nil {
		return err
	}
	if err := tx.checkCurrent(nil); err != nil {
		return err
	}
	if err := tx.confirm(ctx, false); err != nil {
		return err
	}
	tx.run.Add(rerun.Streamed)
	tx.meter.work.RowsReturned += int64(len(batch.Wire.Rows))
	tx.process.NoteRowsSent()
	return tx.admission.AwaitClient(ctx, func() error { return stream(batch) })
}
