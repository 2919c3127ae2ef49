package value

import (
	"context"
	"fmt"
	"math"
	"strings"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/invariants"
)

// Form is the way in which a Value is held. Many kinds share one: see Type.Form.
type Form uint8

// Each form is listed with the accessors that read it. None of them takes NULL.
const (
	FormNull     Form = iota
	FormInt           // Int
	FormUint          // Uint
	FormDecimal       // Scaled, or else Wide
	FormFloat         // Float
	FormDatetime      // Civil and Time
	FormDuration      // Micros
	FormBytes         // Bytes and Text
	FormBlob          // Blob, or Fetch
	FormDocument      // Document, or Fetch
	forms
)

func (f Form) String() string {
	return [...]string{"NULL", "Int", "Uint", "Decimal", "Float", "Datetime", "Duration", "Bytes", "Blob", "Document"}[f]
}

// Row is the values of a table's row, by the ordinals of its columns.
type Row = []Value

// Null is SQL's NULL, of any type.
var Null Value

// bits returns the word of a number. A mistake here cannot touch memory, so only tests pay for the check.
func (v Value) bits(f Form) uint64 {
	if invariants.Enabled {
		v.mustBe(tagOf(f, 0))
	}
	return v.word
}

// Int returns a signed integer, of any size.
func Int(n int64) Value { return number(tagOf(FormInt, 0), uint64(n)) }

// Int reads a value of FormInt.
func (v Value) Int() int64 { return int64(v.bits(FormInt)) }

// Bool returns the signed integer 1 or 0, which is what a condition gives.
func Bool(b bool) Value {
	if b {
		return Int(1)
	}
	return Int(0)
}

// Uint returns an unsigned integer, a BIT, an ENUM or a SET.
func Uint(n uint64) Value { return number(tagOf(FormUint, 0), n) }

// Uint reads a value of FormUint.
func (v Value) Uint() uint64 { return v.bits(FormUint) }

// Float returns a DOUBLE, or a FLOAT if a float32 holds f exactly. SQL has no NaN and no infinity.
func Float(f float64) Value { return number(tagOf(FormFloat, 0), math.Float64bits(f)) }

// Float reads a value of FormFloat.
func (v Value) Float() float64 { return math.Float64frombits(v.bits(FormFloat)) }

// Duration returns a TIME of so many microseconds.
func Duration(micros int64) Value { return number(tagOf(FormDuration, 0), uint64(micros)) }

// Micros reads a value of FormDuration.
func (v Value) Micros() int64 { return int64(v.bits(FormDuration)) }

// Blobs is where large values are read from.
type Blobs interface {
	// BlobReader returns a function that fetches a blob. That may be called
	// from any goroutine, and at any later time.
	BlobReader(base.BlobRef) base.ChunkReader
}

// Blob is a large value that has not been fetched. It can be copied, sent on, or stored in its own row again without a read.
type Blob struct {
	Ref    base.BlobRef
	Source Blobs
	Read   base.ChunkReader // of all or part of it
	// Memo is for whoever reads it, to keep what it has fetched or has begun to.
	Memo atomic.Value
}

// InBlob returns the value whose bytes are in a blob.
func InBlob(ref base.BlobRef, source Blobs) Value {
	return object(tagOf(FormBlob, 0), &Blob{Ref: ref, Source: source, Read: source.BlobReader(ref)})
}

// Blob reads a value of FormBlob. The result must not be modified.
func (v Value) Blob() *Blob { return objectIn[Blob](v, tagOf(FormBlob, 0)) }

// Document is JSON that has been parsed or computed, so that a chain of functions need not print and parse it at each step.
// It never changes, and borrows nothing unless it is a BorrowingDocument.
type Document interface {
	// Stored returns the form that it has in a row.
	Stored(context.Context) ([]byte, error)
}

// BorrowingDocument is a Document that borrows its stored form, as a value of FormBytes would.
type BorrowingDocument interface {
	Document
	Borrowed() []byte
}

// Parsed returns the value of a document.
func Parsed(d Document) Value { return ParsedAt(&d) }

// ParsedAt is Parsed, but keeps the pointer. To save an allocation, that may be to a field of the document itself.
func ParsedAt(d *Document) Value { return object(tagOf(FormDocument, 0), d) }

// Document reads a value of FormDocument.
func (v Value) Document() Document { return *objectIn[Document](v, tagOf(FormDocument, 0)) }

// Fetch turns a blob or a document into FormBytes, and returns any other value as it is. It is the only
// method of a Value that can wait or fail. The caller first makes room in its budget for Blob.Ref.Bytes.
func (v Value) Fetch(ctx context.Context) (_ Value, err error) {
	var data []byte
	switch v.Form() {
	case FormBlob:
		data, err = v.Blob().Read(ctx, v.Blob().Ref.AllChunks())
	case FormDocument:
		data, err = v.Document().Stored(ctx)
	default:
		return v, nil
	}
	if err != nil {
		return Null, err
	}
	return Bytes(data), nil
}

// Clone returns v with bytes of its own, so that it keeps no page in memory.
func (v Value) Clone() Value {
	if v.Form() != FormBytes {
		return v
	}
	return Text(strings.Clone(v.Text()))
}

// String is for tests and logs. It is not how MySQL shows a value, which depends on the type.
func (v Value) String() string {
	switch v.Form() {
	case FormInt, FormUint, FormDecimal:
		return v.Wide().Text('f')
	case FormFloat:
		return fmt.Sprint(v.Float())
	case FormDatetime:
		c := v.Civil()
		return fmt.Sprintf("%04d-%02d-%02d %02d:%02d:%02d.%06d", c.Year, c.Month, c.Day, c.Hour, c.Minute, c.Second, c.Microsecond)
	case FormDuration:
		return fmt.Sprint(v.Micros(), "µs")
	case FormBytes:
		return fmt.Sprintf("%q", v.Text())
	}
	return v.Form().String()
}
