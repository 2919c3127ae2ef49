package expr

import (
	"context"
	"math"

	"github.com/dolthub/go-mysql-server/sql/encodings"

	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// Go cannot refuse an allocation, so whatever may allocate out of proportion to its operands
// first says how much. The session's memory account then waits for room, or fails the statement.

const (
	// MaxValueBytes is the size of the largest string that an expression may make.
	MaxValueBytes = 320 << 20

	// smallBytes is not worth counting.
	smallBytes = 32 << 10
	// cellBytes is an interface, and the small value or header that it points to.
	cellBytes = 32
	// unaffordable is the size of what must not be kept at any price.
	unaffordable = math.MaxInt64 >> 20
	// maxStoredDepth is the deepest that an earlier release let a stored document be.
	maxStoredDepth = 10_000
)

// Budget is a session that counts its memory. Expressions that are evaluated in the
// background have none, and are held only to fixed limits.
type Budget interface {
	// Afford waits until the statement may use so many bytes for a while.
	Afford(ctx context.Context, bytes int64) error
}

// afford asks for room for a value, beside those that are waiting to be used.
func (env *Env) afford(bytes int64) error {
	if bytes < smallBytes {
		return nil
	} else if err := Proceed(env.Ctx); err != nil {
		return err
	}
	if env.waitingBytes+bytes > 3*MaxValueBytes {
		return sqlerr.ResultTooLarge.New("The values in an expression could be larger than max_allowed_packet")
	}
	budget, ok := env.Ctx.Session.(Budget)
	if !ok {
		return nil
	}
	return budget.Afford(env.Ctx, env.waitingBytes+bytes)
}

// keep counts a value as waiting, and returns what to subtract from waitingBytes once it is dropped.
func (env *Env) keep(v value.Value) (bytes int64, err error) {
	if bytes = ValueBytes(v); bytes < smallBytes {
		return 0, nil
	} else if err := env.afford(bytes); err != nil {
		return 0, err
	}
	env.waitingBytes += bytes
	return bytes, nil
}

// KeepComputed counts a value that is kept while more are computed, such as a row's generated column, until Drop is given the result.
func (env *Env) KeepComputed(v value.Value) (bytes int64, err error) { return env.keep(v) }

// Drop undoes KeepComputed.
func (env *Env) Drop(bytes int64) { env.waitingBytes -= bytes }

// ValueBytes estimates the memory that a value holds. One that is still in the store holds little.
func ValueBytes(v value.Value) int64 {
	switch v.Form() {
	case value.FormBytes:
		return cellBytes + int64(len(v.Bytes()))
	case value.FormBlob:
		return 6 * cellBytes // with its reference, and what fetches it
	case value.FormDocument:
		if u := row.UnparsedOf(v); u != nil { // which may yet be parsed, and then keeps about a third of what that takes
			return cellBytes + int64(len(u.Text())) + parsedBytes(encodings.BytesToString(u.Text()))/3
		}
		doc, _ := row.DocumentOf(v)
		return cellBytes + memberBytes(doc)
	}
	return cellBytes
}

// memberBytes is ValueBytes for a parsed document, or a part of one.
func memberBytes(member any) (bytes int64) {
	addMemberBytes(&bytes, member, 1)
	return bytes
}

// addMemberBytes gives up early, as a document that shares its parts may be vast when spelled out.
func addMemberBytes(bytes *int64, v any, depth int) {
	*bytes += cellBytes
	if depth > maxStoredDepth || *bytes > 4*MaxValueBytes {
		*bytes = unaffordable
		return
	}
	switch v := v.(type) {
	case string:
		*bytes += int64(len(v))
	case document.Typed:
		addMemberBytes(bytes, v.Value, depth)
	case []any:
		for _, element := range v {
			addMemberBytes(bytes, element, depth+1)
		}
	case map[string]any:
		for key, element := range v {
			*bytes += cellBytes + int64(len(key))
			addMemberBytes(bytes, element, depth+1)
		}
	}
}
