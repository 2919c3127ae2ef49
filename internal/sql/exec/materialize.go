package exec

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

// sources is all that may change the rows of a node during one execution.
type sources struct {
	outer columns
	scans []*plan.CTEScan // of the CTEs that are defined above it
	ctes  []*cte
}

// stamp is what some sources were when rows were made from them.
type stamp struct {
	values   []value.Value
	versions []int64
	recorded bool
}

func (c *compiler) sourcesOf(n plan.Node) *sources {
	s := &sources{outer: plan.OuterColumns(n).IDs()}
	var inside []*plan.CTE
	plan.Walk(n, func(n plan.Node) {
		switch n := n.(type) {
		case *plan.With:
			inside = append(inside, n.CTEs...)
		case *plan.CTEScan:
			if !slices.Contains(inside, n.CTE) {
				s.scans, s.ctes = append(s.scans, n), append(s.ctes, c.ctes[n.CTE])
			}
		}
	})
	return s
}

func (s *sources) record(x *execution, into *stamp) {
	*into = stamp{s.outer.save(x, into.values[:0]), into.versions[:0], true}
	for i, scan := range s.scans {
		into.versions = append(into.versions, s.ctes[i].state(x).version(scan))
	}
}

// unchanged compares values exactly: 'a' and 'A' may be equal, and still give different rows.
func (s *sources) unchanged(x *execution, since *stamp) bool {
	if !since.recorded {
		return false
	}
	for i, id := range s.outer {
		if !expr.Identical(x.Columns[id], since.values[i]) {
			return false
		}
	}
	for i, scan := range s.scans {
		if s.ctes[i].state(x).version(scan) != since.versions[i] {
			return false
		}
	}
	return true
}

type materialized struct {
	rows  *Rows
	stamp stamp
}

func (m *materialized) close() {
	m.rows.Close()
	m.stamp.recorded = false
}

// materialize keeps a node's rows or, unless most is 0, so many of the first.
func (c *compiler) materialize(n plan.Node, above plan.ColumnSet, most int) operator {
	input, kept := c.compileWhole(n, above), c.outputsIn(n, above)
	sources, slot, enough := c.sourcesOf(n), c.newSlot(), &stop{"a cached subquery"}
	fill := func(x *execution, rows *Rows) error {
		var row []value.Value
		return enough.caught(input(x, func() error {
			row = kept.save(x, row[:0])
			if err := rows.Add(row); err != nil || rows.count != most {
				return err
			}
			return enough
		}))
	}
	return func(x *execution, yield func() error) error {
		m := slotOf[materialized](x, slot)
		if !sources.unchanged(x, &m.stamp) {
			m.close()
			m.rows = newRows(x, len(kept))
			if err := fill(x, m.rows); err != nil {
				return err
			}
			sources.record(x, &m.stamp)
		}
		return m.rows.Each(func(row []value.Value) error {
			kept.restore(x, row)
			return yield()
		})
	}
}
