// Package output gathers what a statement answers: its rows, which are encoded, charged to the session's memory and
// sent in batches; a digest of them, by which a replay is compared with the first run; and its warnings.
package output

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
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/workmem"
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

// Sender decides whether rows may go ahead of a reply, and sends them.
type Sender interface {
	MaySend() bool
	Send(ctx context.Context, batch *Result, stream func(*Result) error) error
}

// Options say what is wanted of a result.
type Options struct {
	Stream func(*Result) error // nil to gather everything
	Sender Sender              // needed only with Stream

	WireOnly, Unencoded bool // only one form of the rows is wanted
	Hashed              bool
	Discarded           bool // only the digest is wanted
}

// Buffer gathers a statement's result.
type Buffer struct {
	Batch  *Result // the rows that have not been sent
	Digest Digest

	options  Options
	memory   *workmem.Account
	reserved workmem.Reservation // the bytes in Batch
	rows     [][]sqltypes.Value  // its Wire.Rows, which are nil until there is one
	spare    []sqltypes.Value    // room for more of them
	text     value.Arena         // of their values
}

// NewBuffer returns a buffer on which Begin or AddAll must be called first.
func NewBuffer(memory *workmem.Account, options Options) Buffer {
	return Buffer{options: options, memory: memory, reserved: memory.Reserve()}
}

// Bytes returns the memory that the batch holds.
func (o *Buffer) Bytes() int64 { return o.reserved.Bytes() }

// Release gives that memory back.
func (o *Buffer) Release() { o.reserved.Release() }

// firstBatch has room for one short row, so that the result of a point read takes one allocation.
type firstBatch struct {
	Result
	rows   [1][]sqltypes.Value
	values [4]sqltypes.Value
	text   [128]byte
}

// Begin takes no columns for a mere OK.
func (o *Buffer) Begin(schema sql.Schema, fields []*querypb.Field) {
	if len(fields) == 0 {
		o.Batch = &Result{Schema: schema, Wire: sqltypes.Result{Fields: fields}}
		return
	}
	first := &firstBatch{Result: Result{Schema: schema, Wire: sqltypes.Result{Fields: fields}}}
	o.Batch, o.rows, o.spare, o.text = &first.Result, first.rows[:0], first.values[:], value.ArenaIn(first.text[:])
	if o.options.Hashed {
		for _, field := range fields {
			o.Digest.AddString(field.Name)
			o.Digest.AddNumber(uint64(field.Type))
		}
	}
}

// AddAll is Begin and add, for a whole result.
func (o *Buffer) AddAll(ctx *sql.Context, schema sql.Schema, rows []sql.Row) (err error) {
	o.Begin(schema, fieldsOf(ctx, schema))
	env := &expr.Env{Ctx: ctx}
	for i := 0; i < len(rows) && err == nil; i++ {
		err = o.add(env, rows[i])
	}
	return err
}

// AddResultSets is AddAll for the reply to a CALL.
func (o *Buffer) AddResultSets(ctx *sql.Context, r procedure.Result) error {
	if len(r.Earlier) > 0 {
		o.options.Stream = nil
	}
	var wire []sqltypes.Result
	for i := 0; i < len(r.Earlier) && !o.options.Unencoded; i++ {
		if err := o.AddAll(ctx, r.Earlier[i].Schema, r.Earlier[i].Rows); err != nil {
			return err
		}
		wire = append(wire, o.Batch.Wire)
	}
	if err := o.AddAll(ctx, r.Schema, r.Rows); err != nil {
		o.Begin(nil, nil) // a caller that handles the error must not pass on some of the rows
		return err
	}
	o.Batch.EarlierWire, o.Batch.Earlier = wire, r.Earlier
	return nil
}

// AddResults adds the row that a plan has just yielded.
func (o *Buffer) AddResults(env *expr.Env, results []plan.Result) error {
	if !o.options.WireOnly {
		boxed, err := RowOf(env, results)
		if err != nil {
			return err
		}
		return o.add(env, boxed)
	}
	var few [8]value.Value
	values := few[:0]
	for _, result := range results {
		values = append(values, env.Columns[result.Value.ID])
	}
	return o.encode(env, values)
}

// RowOf returns the row that a plan has just yielded. It borrows nothing from a page.
func RowOf(env *expr.Env, results []plan.Result) (_ sql.Row, err error) {
	boxed := make(sql.Row, len(results))
	for i := 0; i < len(results) && err == nil; i++ {
		v := env.Columns[results[i].Value.ID]
		if v.MayPin() {
			v = v.Clone()
		}
		boxed[i], err = row.Box(env.Ctx, results[i].Value.T, v)
	}
	return boxed, err
}

// add keeps the row that it is given.
func (o *Buffer) add(env *expr.Env, boxed sql.Row) (err error) {
	for i := 0; i < len(boxed) && err == nil; i++ {
		boxed[i], err = sql.UnwrapAny(env.Ctx, boxed[i])
	}
	if err == nil {
		err = o.encode(env, row.UnboxAll(boxed))
	}
	if !o.options.WireOnly {
		o.Batch.Rows = append(o.Batch.Rows, boxed)
	}
	return err
}

// encode adds a row in the wire's form. It fetches the large values, while their transaction is there to read them.
func (o *Buffer) encode(env *expr.Env, values []value.Value) (err error) {
	const wireBytes, chargedAtOnce = 24, 4 << 10
	if err := o.makeRoom(env.Ctx); err != nil {
		return err
	}
	printed, uncharged := o.newRow(len(values)), int64(0)
	for i, column := range o.Batch.Schema {
		v := values[i]
		if row.IsLarge(v) {
			v, err = row.Stored(env.Ctx, v)
		}
		uncharged += wireBytes + expr.ValueBytes(v)
		if err == nil && (uncharged >= chargedAtOnce || i == len(values)-1) {
			err, uncharged = o.reserved.Add(env.Ctx, uncharged), 0
		}
		if err == nil && !v.IsNull() && !o.options.Unencoded {
			printed[i], err = o.print(env, v, column.Type, o.Batch.Wire.Fields[i])
		}
		if err != nil {
			return err
		}
		if o.options.Hashed {
			o.Digest.addValue(printed[i])
		}
	}
	if !o.options.Unencoded {
		o.rows = append(o.rows, printed)
		o.Batch.Wire.Rows = o.rows
	}
	return nil
}

// newRow allocates for as many rows as the batch has already, and so ever more seldom.
func (o *Buffer) newRow(width int) (printed []sqltypes.Value) {
	const mostValuesAtOnce = 1024
	if len(o.spare) < width {
		o.spare = make([]sqltypes.Value, max(width, min(width*len(o.rows), mostValuesAtOnce)))
	}
	printed, o.spare = o.spare[:width:width], o.spare[width:]
	return printed
}

// print returns a value in the form of the text protocol. Its bytes are the buffer's own, unless they are many.
func (o *Buffer) print(env *expr.Env, v value.Value, t sql.Type, field *querypb.Field) (printed sqltypes.Value, err error) {
	if code := t.Type(); v.Form() < value.FormBytes && !sqltypes.IsText(code) && code != sqltypes.Enum && code != sqltypes.Set {
		var room [40]byte
		text := expr.AppendScalar(room[:0], v, t)
		printed = sqltypes.MakeTrusted(code, append(o.text.Reserve(len(text)), text...))
	} else {
		printed, err = expr.Encode(env, o.text.Unpin(v), t)
	}
	if !sqltypes.IsFloat(field.Type) { // see ShowFloats
		printed = padded(printed, field)
	}
	return printed, err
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

// AddOK makes the result a mere OK.
func (o *Buffer) AddOK(ok types.OkResult) {
	o.Batch.OK, o.Batch.Wire = ok, sqltypes.Result{RowsAffected: ok.RowsAffected, InsertID: ok.InsertID}
	if ok.Info != nil {
		o.Batch.Wire.Info = ok.Info.String()
	}
	if o.options.Hashed {
		o.Digest.AddNumber(ok.RowsAffected)
		o.Digest.AddNumber(ok.InsertID)
		o.Digest.AddString(o.Batch.Wire.Info)
	}
}

// makeRoom sends the batch if it is full, and may be sent.
func (o *Buffer) makeRoom(ctx *sql.Context) error {
	switch {
	case o.Bytes() < batchBytes:
		return nil
	case o.options.Discarded:
	case o.options.Stream == nil, !o.options.Sender.MaySend():
		return nil
	default:
		if err := o.options.Sender.Send(ctx, o.Batch, o.options.Stream); err != nil {
			return err
		}
	}
	o.Batch = &Result{Schema: o.Batch.Schema, Wire: sqltypes.Result{Fields: o.Batch.Wire.Fields}}
	o.rows, o.spare, o.text = make([][]sqltypes.Value, 0, len(o.rows)), nil, value.Arena{}
	o.reserved.Release()
	o.memory.NoteSent()
	return nil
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
