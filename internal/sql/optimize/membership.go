package optimize

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// memberships returns what a condition says of the arrays that multi-valued indexes have.
func (p *termParser) memberships(c expr.Expr) (terms []*term) {
	for _, index := range p.scan.Table.Schema().Indexes {
		if index.Kind != plan.MultiValued {
			continue
		}
		ordinal := index.Parts[index.ArrayPart]
		for _, m := range expr.Memberships(c) {
			if copyable(m.Elements) && !plan.Reads(m.Elements).Meets(p.own) && p.spellsOut(m.Array, ordinal) {
				terms = append(terms, &term{ordinal: ordinal, points: []plan.Point{{Value: m.Elements, All: m.All}}, exact: !m.All && !index.UniqueElements})
			}
		}
	}
	return terms
}

// spellsOut reports whether e is the expression of one of the table's generated columns.
func (p *termParser) spellsOut(e expr.Expr, ordinal int) bool {
	generated := p.scan.Table.(plan.Generator).Generated(p.ctx, ordinal)
	return generated != nil && expr.Same(e, substitute(generated, func(c *expr.Column) expr.Expr {
		read := expr.Column{T: c.T} // which is the same as no other
		if i := slices.IndexFunc(p.scan.Columns, func(s plan.ScanColumn) bool { return s.Ordinal == int(c.ID)-1 }); i >= 0 {
			read.ID = p.scan.Columns[i].ID
		}
		return &read
	}))
}
