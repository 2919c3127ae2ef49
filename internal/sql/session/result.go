package session

import (
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/sql/mend"
	"github.com/varvedb/varve/internal/sql/timespan"
)

// batchBytes is how much of a result is gathered before any is sent. Until
// then a statement can still be replayed, or fail, without the client knowing.
const batchBytes = 256 << 10

// Result is what a statement returns, or one batch of that.
type Result struct {
	Schema sql.Schema
	Rows   []sql.Row       // a write has one, which holds a types.OkResult
	Wire   sqltypes.Result // the same, encoded; it has no Fields if it is a mere OK
}

// output gathers a statement's result.
type output struct {
	session *Session
	stream  func(*Result) error // nil to gather everything
	batch   *Result
	tab     tab // the bytes in batch

	hashing bool
	digest  digest
	discard bool // only the digest is wanted
}

func (o *output) begin(ctx *sql.Context, schema sql.Schema) {
	o.beginWith(schema, fieldsOf(ctx, schema))
}

func (o *output) beginWith(schema sql.Schema, fields []*querypb.Field) {
	o.batch = &Result{Schema: schema, Wire: sqltypes.Result{Fields: fields}}
	if o.hashing {
		for _, field := range fields {
			o.digest.addString(field.Name)
			o.digest.addNumber(uint64(field.Type))
		}
	}
}

func (o *output) drain(ctx *sql.Context, rows sql.RowIter) (err error) {
	defer func() {
		if closeErr := rows.Close(ctx); err == nil {
			err = closeErr
		}
	}()
	for ctx.Err() == nil {
		row, err := rows.Next(ctx)
		if err == io.EOF {
			return nil
		}
		if err == nil {
			err = o.add(ctx, row)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (o *output) add(ctx *sql.Context, row sql.Row) error {
	if types.IsOkResult(row) {
		o.addOK(row)
		return nil
	}
	if o.batch.Wire.Fields == nil {
		return nil
	}
	if err := o.makeRoom(ctx); err != nil {
		return err
	}
	row = slices.Clone(row)
	values := make([]sqltypes.Value, len(o.batch.Schema))
	for i, column := range o.batch.Schema {
		const wireBytes = 24
		var err error
		// A large value is read now, while its transaction is there to read it.
		if row[i], err = sql.UnwrapAny(ctx, row[i]); err == nil {
			err = o.tab.add(ctx, wireBytes+valueBytes(row[i]))
		}
		if err == nil && row[i] != nil {
			values[i], err = mend.Encode(ctx, column.Type, row[i])
		}
		if err != nil {
			return err
		}
		if o.hashing {
			o.digest.addValue(values[i])
		}
	}
	o.batch.Rows, o.batch.Wire.Rows = append(o.batch.Rows, row), append(o.batch.Wire.Rows, values)
	return nil
}

func (o *output) addOK(row sql.Row) {
	ok := row[0].(types.OkResult)
	o.batch.Rows, o.batch.Wire = []sql.Row{row}, sqltypes.Result{RowsAffected: ok.RowsAffected, InsertID: ok.InsertID}
	if ok.Info != nil {
		o.batch.Wire.Info = ok.Info.String()
	}
	if o.hashing {
		o.digest.addNumber(ok.RowsAffected)
		o.digest.addNumber(ok.InsertID)
		o.digest.addString(o.batch.Wire.Info)
	}
}

// makeRoom sends the batch if it is full. The rows of an autocommit statement that
// has written are all held, because they are not true until it commits.
func (o *output) makeRoom(ctx *sql.Context) error {
	s := o.session
	switch {
	case o.tab < batchBytes:
		return nil
	case o.discard:
	case o.stream == nil, !s.tx.open && s.tx.wrote():
		return nil
	default:
		if err := s.confirm(ctx); err != nil {
			return err
		}
		s.run.streamed = true
		s.process.spoke()
		if err := o.stream(o.batch); err != nil {
			return err
		}
	}
	o.batch = &Result{Schema: o.batch.Schema, Wire: sqltypes.Result{Fields: o.batch.Wire.Fields}}
	o.tab.settle(ctx)
	return nil
}

// fieldsOf returns nil for a mere OK.
func fieldsOf(ctx *sql.Context, schema sql.Schema) []*querypb.Field {
	if len(schema) == 0 || types.IsOkResultSchema(schema) {
		return nil
	}
	fields := make([]*querypb.Field, len(schema))
	for i, column := range schema {
		fields[i] = fieldOf(ctx, column)
	}
	return fields
}

func fieldOf(ctx *sql.Context, column *sql.Column) *querypb.Field {
	field := &querypb.Field{
		Name: column.Name, OrgName: column.Name,
		Table: column.Source, OrgTable: column.Source,
		Database:     column.DatabaseSource,
		Type:         column.Type.Type(),
		ColumnLength: column.Type.MaxTextResponseByteLength(ctx),
		Charset:      uint32(sql.Collation_binary),
	}
	// Drivers hand over as bytes any string that has no character set.
	if text, ok := column.Type.(sql.TypeWithCollation); ok && !types.IsBinaryType(column.Type) {
		field.Charset = resultCharset(ctx, text.Collation())
	} else if _, ok := column.Type.(sql.SystemVariableType); ok && sqltypes.IsText(field.Type) {
		field.Charset = resultCharset(ctx, sql.Collation_Default)
	}
	switch t := column.Type.(type) {
	case sql.NumberType:
		if t.DisplayWidth() > 0 { // drivers know a BOOLEAN by its width of 1
			field.ColumnLength = uint32(t.DisplayWidth())
		}
	case sql.DecimalType:
		field.Decimals = uint32(t.Scale())
	case timespan.Type:
		field.Decimals = uint32(t.Digits)
	case sql.DatetimeType:
		field.Decimals = uint32(t.Precision())
	}
	flag := func(is bool, flag querypb.MySqlFlag) {
		if is {
			field.Flags |= uint32(flag)
		}
	}
	// Any flag stops the protocol layer from adding those that the type implies.
	_, implied := sqltypes.TypeToMySQL(field.Type)
	field.Flags = uint32(implied)
	flag(!column.Nullable, querypb.MySqlFlag_NOT_NULL_FLAG)
	flag(column.PrimaryKey, querypb.MySqlFlag_PRI_KEY_FLAG)
	flag(column.AutoIncrement, querypb.MySqlFlag_AUTO_INCREMENT_FLAG)
	flag(types.IsUnsigned(column.Type), querypb.MySqlFlag_UNSIGNED_FLAG)
	return field
}

func resultCharset(ctx *sql.Context, collation sql.CollationID) uint32 {
	if results := ctx.GetCharacterSetResults(); results != sql.CharacterSet_Unspecified {
		return uint32(results)
	}
	return uint32(collation.CharacterSet())
}
