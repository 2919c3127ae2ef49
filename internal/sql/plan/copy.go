package plan

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/expr"
)

// Copies are numbers that an INSERT ... SELECT only moves from the columns of a Scan to those of its new row.
// Unless a CHECK or a foreign key is on one of those, the statement's reply is the same whatever they are.
type Copies struct {
	Into    Writable
	Columns []Copy
}

// Copy has the ordinals of a column that is scanned, and of one that is inserted.
type Copy struct{ From, To int }

// MarkCopies sets Scan.Copies, if a write is a plain INSERT of the rows of one scan.
func MarkCopies(w *Write) {
	scan, used := onlyScan(w.Input)
	if scan == nil || !w.onlyInserts() {
		return
	}
	copies := Copies{Into: w.Targets[0].Table}
	from, into := scan.Table.Schema(), copies.Into.Schema()
	for i, value := range w.Rows[0] {
		column, _ := value.(*expr.Column)
		at := slices.IndexFunc(scan.Columns, func(c ScanColumn) bool { return column != nil && c.ID == column.ID })
		if at >= 0 && into.takesAny(w.Columns[i], from.Columns[scan.Columns[at].Ordinal]) {
			copies.Columns = append(copies.Columns, Copy{scan.Columns[at].Ordinal, w.Columns[i]})
		} else {
			used = used.Union(Reads(value))
		}
	}
	copies.Columns = slices.DeleteFunc(copies.Columns, func(moved Copy) bool {
		return slices.ContainsFunc(scan.Columns, func(c ScanColumn) bool { return c.Ordinal == moved.From && used.Has(c.ID) })
	})
	scan.Copies = copies
}

// onlyScan returns the scan under some filters and projections, and the columns that those read.
func onlyScan(n Node) (_ *Scan, used ColumnSet) {
	for {
		switch n := n.(type) {
		case *Scan:
			return n, used
		case *Filter, *Project, *Limit:
		default:
			return nil, nil
		}
		for _, e := range n.Exprs() {
			used = used.Union(Reads(*e))
		}
		n = *n.Inputs()[0]
	}
}

// onlyInserts reports whether nothing is computed from a new row, and no other row is changed.
func (n *Write) onlyInserts() bool {
	t := n.Targets[0]
	return n.Kind == Insert && t.Proposed == 0 && t.Triggers == nil && len(n.Returning) == 0 &&
		!slices.ContainsFunc(t.Table.Schema().Columns, func(c TableColumn) bool { return c.Generated != "" }) &&
		!slices.ContainsFunc(t.Defaults, func(e expr.Expr) bool { return e != nil && !Reads(e).Empty() })
}

// takesAny reports whether a column is in no unique key, and stores every number of another as it is.
func (s *Schema) takesAny(ordinal int, from TableColumn) bool {
	to := s.Columns[ordinal]
	keyed := slices.ContainsFunc(s.Indexes, func(ix *Index) bool { return (ix.Unique || ix == s.Indexes[0]) && slices.Contains(ix.Parts, ordinal) })
	switch {
	case keyed, to.AutoIncrement, from.Nullable && !to.Nullable, from.Bounds != to.Bounds:
		return false
	case types.IsInteger(from.Type) && types.IsInteger(to.Type):
		wider := expr.Headroom(to.Type) > expr.Headroom(from.Type) && (types.IsUnsigned(from.Type) || !types.IsUnsigned(to.Type))
		return wider || from.Type.Type() == to.Type.Type()
	}
	return types.IsDecimal(from.Type) && from.Type.Equals(to.Type)
}
