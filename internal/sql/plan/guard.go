package plan

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
)

// Guard is an expr.Threshold on a column of a Scan, which the statement uses for nothing but guards.
type Guard struct {
	ScanColumn
	Condition expr.Expr
}

// MarkGuards sets Scan.Guards, if a write's input is one filtered scan. The write reads the given columns of that.
func MarkGuards(input Node, read ColumnSet) {
	if limit, ok := input.(*Limit); ok {
		input = limit.Input
	}
	filter, ok := input.(*Filter)
	if !ok {
		return
	}
	scan, ok := filter.Input.(*Scan)
	if !ok {
		return
	}
	scan.Guards = nil
	for _, condition := range filter.Conditions {
		column := expr.Threshold(condition)
		if i := slices.IndexFunc(scan.Columns, func(c ScanColumn) bool { return column != nil && c.ID == column.ID }); i >= 0 {
			scan.Guards = append(scan.Guards, Guard{scan.Columns[i], condition})
		} else {
			read = read.Union(Reads(condition))
		}
	}
	scan.Guards = slices.DeleteFunc(scan.Guards, func(g Guard) bool {
		return slices.ContainsFunc(scan.Columns, func(c ScanColumn) bool { return c.Ordinal == g.Ordinal && read.Has(c.ID) })
	})
}
