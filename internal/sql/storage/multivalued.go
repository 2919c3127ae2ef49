package storage

import (
	"bytes"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// multiValued is an index of which one part is a JSON array. For each different element, a row has the entry that an ordinary
// index would have if that part were the element's document.AppendKey, as a binary string. So two elements share a key just when
// the JSON functions take them for equal. The declared type limits what may be stored. An index with CastElements
// also has the entry of what each element is in that type, so that "1" and 1 are duplicates. It so finds too many rows.
//
// An empty array has one entry, with NULL, since JSON_CONTAINS can be true of it. A row whose array is NULL has none.
type multiValued struct {
	ordered
	at       int // the position of that part
	declared sql.Type
}

func newMultiValued(ix *index) (indexKind, error) {
	at := ix.def.ArrayPart()
	declared, err := ix.def.Parts[at].Elements.SQL()
	return multiValued{ordered{ix}, at, declared}, err
}

func (k multiValued) describe(planned *plan.Index) {
	planned.Kind, planned.ArrayPart = plan.MultiValued, k.at
	planned.Unique, planned.UniqueElements = false, k.def.Unique
}

func (k multiValued) entries(ctx *sql.Context, r value.Row, locator []byte) (s entrySet, _ error) {
	ordinal := k.parts[k.at].ordinal
	if r[ordinal].IsNull() {
		return s, nil
	}
	elements, err := expr.Elements(&expr.Env{Ctx: ctx}, r[ordinal])
	if k.def.CastElements {
		elements = k.withCasts(ctx, elements)
	}
	r, memory := slices.Clone(r), gathering{ctx: ctx}
	r[ordinal] = value.Null
	for i := 0; i < max(len(elements), 1) && err == nil; i++ {
		if i < len(elements) {
			r[ordinal] = value.Bytes(document.AppendKey(nil, elements[i]))
		}
		var e indexEntry
		if e, err = k.entry(ctx, r, locator); err == nil {
			s.many, err = append(s.many, e), memory.add(entryBytes+len(e.Key))
		}
	}
	slices.SortFunc(s.many, compareEntries)
	s.many = slices.CompactFunc(s.many, func(a, b indexEntry) bool { return bytes.Equal(a.Key, b.Key) })
	return s, err
}

// withCasts adds what each element is in the declared type. Only a row that admit refuses has one that is nothing there.
func (k multiValued) withCasts(ctx *sql.Context, elements []any) []any {
	all, env := slices.Clone(elements), (&expr.Env{Ctx: ctx, InUTC: true}).Quiet()
	for _, element := range elements {
		if cast := expr.CastElement(env, element, k.declared); cast != nil {
			all = append(all, cast)
		}
	}
	return all
}

var (
	errElementTruncated = sqlerr.Code{Number: 3751, State: "01000"}
	errElementRange     = sqlerr.Code{Number: 3752, State: "22003"}
	errElementInvalid   = sqlerr.Code{Number: 3903, State: "22018"}
	errElementTooLong   = sqlerr.Code{Number: 3907, State: "22001"}
	errElementNested    = sqlerr.Code{Number: 3908, State: "HY000"}
)

func (k multiValued) admit(ctx *sql.Context, r value.Row) error {
	array, env := r[k.parts[k.at].ordinal], (&expr.Env{Ctx: ctx, InUTC: true}).Quiet()
	if array.IsNull() {
		return nil
	}
	elements, err := expr.Elements(env, array)
	for i := 0; i < len(elements) && err == nil; i++ {
		err = k.admitElement(env, elements[i])
	}
	return err
}

func (k multiValued) admitElement(env *expr.Env, element any) error {
	switch element.(type) {
	case []any, map[string]any:
		return errElementNested.New("Cannot store an array or an object in a scalar key part of the index '%s'.", k.def.Name)
	case nil:
		return errElementInvalid.New("Invalid JSON value for CAST for functional index '%s'.", k.def.Name)
	}
	_, err := expr.StoreScalar(env, document.Scalar(element), k.declared)
	_, isText := element.(string)
	switch _, misfit := errors.AsType[*expr.Misfit](err); {
	case !misfit:
		return err
	case types.IsText(k.declared):
		return errElementTooLong.New("Data too long for functional index '%s'.", k.def.Name)
	case isText:
		return errElementTruncated.New("Data truncated for functional index '%s'", k.def.Name)
	}
	return errElementRange.New("Value is out of range for functional index '%s'", k.def.Name)
}

func (k multiValued) find(env *expr.Env, ranges []plan.Range) (selection, error) {
	s, err := k.ordered.find(env, ranges)
	if len(s.spans) == 0 {
		return s, err
	}
	switch wanted := s.spans[0].filters[0][k.at]; {
	case len(wanted) > 1 && ranges[0].Equal[k.at][0].All: // it is the only range: see withRangesApart
		s.quorum = len(wanted)
	case len(ranges) > 1 || len(wanted) > 1 || !wanted[0].single:
		s.quorum = 1
	}
	return s, err
}

// elements is points for the part that is an array.
func (p *keyPart) elements(env *expr.Env, point plan.Point) (set partSet, _ error) {
	v, err := point.Value.Eval(env)
	if err != nil || v.IsNull() {
		return nil, err
	}
	elements, err := expr.Elements(env, v)
	if point.All && len(elements) == 0 {
		return anyValue, err
	}
	for i := 0; i < len(elements) && err == nil; i++ {
		set, err = p.equalTo(env.Ctx, set, document.AppendKey(nil, elements[i]), 1)
	}
	return unite(set), err
}

// quorum counts the entries of each row that a walk has come to.
type quorum struct {
	needed int
	counts map[string]int // by locator
	memory gathering
}

// isMetBy counts an entry, and reports whether its row now has just enough. So a row passes at most once.
func (q *quorum) isMetBy(ix *index, key []byte, entry kv.Value) (bool, error) {
	locator, _, err := ix.splitEntry(key, entry)
	if err != nil {
		return false, err
	}
	count := q.counts[string(locator)] + 1
	q.counts[string(locator)] = count
	return count == q.needed, q.memory.add(postingBytes + len(locator))
}
