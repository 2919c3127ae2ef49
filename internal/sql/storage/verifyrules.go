package storage

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
)

// This file has a Verifier compare rows with what their table declares: stored generated columns, checks and foreign keys.

// rowRules are those of a table's rules that give the same answer in every session. In an unconfirmed table
// they include the columns that do so for some rows, since an upgrade corrects those rows.
type rowRules struct {
	*rules
	stored, checks []int // ordinals of columns, and positions of checks
}

// verifiableRules returns nil if a table has none, or if this release may compute them differently than they were.
func (l *layout) verifiableRules(ctx *sql.Context) *rowRules {
	bound, err := l.rules(ctx)
	if err != nil || l.isStale() {
		return nil
	}
	r := &rowRules{rules: bound}
	for _, i := range l.generatedColumns {
		if !l.schema[i].Virtual && (!bound.local[i] || l.isUnconfirmed() && !bound.ofWriter[i]) {
			r.stored = append(r.stored, i)
		}
	}
	for i, check := range bound.violations {
		if check != nil && !l.isLocal(bound, check, check.Type()) {
			r.checks = append(r.checks, i)
		}
	}
	if r.stored == nil && r.checks == nil {
		return nil
	}
	return r
}

// checkRules passes over an expression that fails. It may need the writer's sql_mode, and what cannot be read is reported elsewhere.
func (p *VerifierPart) checkRules(l *layout, key []byte, value kv.Value) {
	rules := p.verifier.rules[l]
	if rules == nil {
		return
	}
	r, err := l.decodeWhole(p.ctx, nil, value, p.verifier.blobs)
	if err != nil {
		return
	}
	env := (&expr.Env{Ctx: p.ctx}).Quiet()
	for _, i := range rules.stored {
		again := slices.Clone(r)
		env.ReadLocally = false
		_, err := l.generateIn(env, again, rules.steps[i], 0)
		if err == nil {
			again, err = l.fit(p.ctx, again)
		}
		switch {
		case err != nil || env.ReadLocally || !l.differ(p.ctx, i, r[i], again[i]):
		case l.isUnconfirmed():
			noteUnconfirmed(p.Violations, l, "column "+l.schema[i].Name)
		case len(p.Problems) < maxProblems:
			p.Problems = append(p.Problems, fmt.Sprintf("table %s, row %x: generated column %s is not what its expression gives", l.def.Name, key, l.schema[i].Name))
		}
	}
	enter(env, r)
	for _, i := range rules.checks {
		env.Rules = RulesOf(l.def.Checks[i].QueryRules)
		if violated, err := expr.Holds(env, rules.violations[i]); err == nil && violated {
			p.Violations[fmt.Sprintf("table %s, check %s: rows that break it", l.def.Name, l.def.Checks[i].Name)]++
		}
	}
}

// differ compares two values of a column, and is false if either cannot be read. A document may have been stored without its types.
func (l *layout) differ(ctx *sql.Context, ordinal int, a, b value.Value) bool {
	values := [...]value.Value{a, b}
	for i, v := range values {
		boxed, err := row.BoxFetched(ctx, l.schema[ordinal].Type, v)
		if err == nil {
			boxed, _, err = row.WithoutTypes(ctx, boxed)
		}
		if err != nil {
			return false
		}
		values[i] = row.Unbox(boxed)
	}
	return !row.Same(ctx, values[0], values[1])
}

// checkParents counts the rows that have no parent by a foreign key. That takes a lookup for each row,
// so it leaves out a key of plain integers or of like strings, which no conversion can have changed.
func (v *Verifier) checkParents(l *layout, key *catalog.ForeignKey) error {
	at := slices.IndexFunc(v.tables, func(other *layout) bool { return catalog.SameName(other.def.Name, key.Parent) })
	if at < 0 {
		return nil
	}
	parent := v.tables[at]
	own, theirs := l.ordinalsOf(key.Columns), parent.ordinalsOf(key.ParentColumns)
	if own == nil || theirs == nil || slices.EqualFunc(own, theirs, func(i, j int) bool { return convertsExactly(l, i, parent, j) }) {
		return nil
	}
	ix, order := parent.indexOn(theirs)
	if ix == nil || ix.coarse() || v.sum.hides(ix.span()) || v.sum.hides(l.primary.span()) {
		return nil
	}
	var pending [][]byte
	var orphans int64
	flush := func() error {
		missing, err := v.countMissing(pending)
		orphans, pending = orphans+missing, pending[:0]
		return err
	}
	err := each(v.view.Scan(v.ctx, l.primary.span(), kv.Ascending), func(_ []byte, value kv.Value) error {
		r, err := l.decode(v.ctx, l.whole, value, v.blobs)
		if err != nil || slices.ContainsFunc(own, func(i int) bool { return r[i].IsNull() }) {
			return nil // a row that cannot be decoded has been reported
		}
		prefix, possible := slices.Clone(ix.prefix), true
		for i := 0; i < len(order) && possible; i++ {
			if prefix, possible, err = ix.keyParts[i].appendEqualTo(v.ctx, prefix, r[own[order[i]]], l.schema[own[order[i]]].Type); err != nil {
				return err
			}
		}
		if !possible {
			orphans++
			return nil
		}
		pending = append(pending, prefix)
		if len(pending) < verifyBatch {
			return nil
		}
		return flush()
	})
	if err == nil {
		err = flush()
	}
	if orphans > 0 {
		v.sum.Violations[fmt.Sprintf("table %s, foreign key %s: rows with no parent", l.def.Name, key.Name)] = orphans
	}
	return err
}

func convertsExactly(child *layout, i int, parent *layout, j int) bool {
	a, b := child.def.Columns[i], parent.def.Columns[j]
	t := child.schema[i].Type
	return a.Generated == "" && b.Generated == "" && (types.IsInteger(t) || types.IsText(t) && a.Type.Name == b.Type.Name && a.Type.Size == b.Type.Size)
}

// countMissing returns how many of the prefixes begin no key.
func (v *Verifier) countMissing(prefixes [][]byte) (missing int64, err error) {
	err = v.view.Prefetch(v.ctx, prefixes)
	for i := 0; i < len(prefixes) && err == nil; i++ {
		found := false
		err = each(v.view.Scan(v.ctx, kv.Prefix(prefixes[i]), kv.Ascending), func([]byte, kv.Value) error {
			found = true
			return errStop
		})
		if err == nil && !found {
			missing++
		}
	}
	return missing, err
}
