package exec

import (
	"bytes"

	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

type group struct {
	*plan.Group
	keys  keyMaker
	calls []aggregateCall
	kept  columns // of a group's first row
	whole columns // of a row that is yet to be aggregated
}

func (c *compiler) group(n *plan.Group, above, below plan.ColumnSet) operator {
	g := &group{Group: n, keys: keyOf(n.Keys), calls: aggregateCalls(n.Aggregates)}
	below = below.Union(g.keys.reads())
	g.kept, g.whole = c.outputsIn(n.Input, above), c.outputsIn(n.Input, below)
	c.limited = c.limited && n.Streaming && len(n.Keys) > 0
	input := c.compileFor(n.Exprs(), n.Input, below)
	switch {
	case n.Streaming || len(n.Keys) == 0:
	case n.Rollup != 0:
		input = sorted(input, g.keys, g.whole, nil)
	default:
		return func(x *execution, yield func() error) error { return g.hash(x, input, yield) }
	}
	return func(x *execution, yield func() error) error { return g.stream(x, input, yield) }
}

// hash aggregates the groups that fit in memory as their rows come. It sorts the rows of any others, and streams those.
func (g *group) hash(x *execution, input operator, yield func() error) error {
	a, overflow := newAggregator(x, g.calls), newSorter(x, len(g.whole))
	defer a.close()
	defer overflow.close()
	var numbers keyTable
	firstRows, full := rowList{width: len(g.kept)}, false
	var row []value.Value
	var key []byte
	err := input(x, func() (err error) {
		key, err = g.keys.append(x, key[:0])
		if err != nil {
			return err
		}
		if number := numbers.find(key); number >= 0 {
			return a.add(number)
		}
		if !full {
			row = g.kept.save(x, row[:0])
			fits, err := a.memory.tryAdd(keyEntryBytes + int64(len(key)+len(g.calls)*accumulatorBytes) + rowBytes(row))
			if err != nil {
				return err
			}
			full = !fits
		}
		if full {
			row = g.whole.save(x, row[:0])
			return overflow.add(key, row)
		}
		firstRows.add(row)
		a.addGroup()
		return a.add(numbers.add(key))
	})
	if err == nil {
		err = a.finish()
	}
	for i := 0; i < numbers.count && err == nil; i++ {
		g.kept.restore(x, firstRows.at(i))
		err = yieldGroup(x, a, i, yield)
	}
	if err != nil || !full {
		return err
	}
	numbers, firstRows = keyTable{}, rowList{}
	a.close()
	return g.stream(x, func(x *execution, yield func() error) error { return overflow.each(g.whole.yielder(x, yield)) }, yield)
}

func yieldGroup(x *execution, a *aggregator, number int, yield func() error) error {
	if err := x.step(); err != nil {
		return err
	}
	if err := a.results(number); err != nil {
		return err
	}
	return yield()
}

// groupStream aggregates rows that come one group after another.
type groupStream struct {
	*group
	x     *execution
	yield func() error
	// The first level is the group itself. With ROLLUP, level n is the total that leaves out the last n keys.
	levels    []groupLevel
	key, last []byte
	current   []value.Value
}

type groupLevel struct {
	*aggregator
	open     bool
	firstRow []value.Value
}

func (g *group) stream(x *execution, input operator, yield func() error) error {
	s := &groupStream{group: g, x: x, yield: yield}
	for len(s.levels) == 0 || g.Rollup != 0 && len(s.levels) <= len(g.Keys) {
		s.levels = append(s.levels, groupLevel{aggregator: newAggregator(x, g.calls)})
		defer s.levels[len(s.levels)-1].close()
	}
	if err := input(x, s.row); err != nil {
		return err
	}
	if !s.levels[0].open {
		if len(g.Keys) > 0 {
			return nil
		}
		g.kept.setNull(x)
		s.begin(&s.levels[0])
	}
	return s.end(len(s.levels))
}

func (s *groupStream) begin(level *groupLevel) {
	level.open, level.firstRow = true, s.kept.save(s.x, level.firstRow[:0])
	level.addGroup()
}

func (s *groupStream) row() (err error) {
	shared := 0 // with the last row, of the first keys
	s.key, s.last = s.last[:0], s.key
	for i := range s.keys {
		s.key, err = s.keys[i:i+1].append(s.x, s.key)
		if err != nil {
			return err
		}
		if bytes.HasPrefix(s.last, s.key) {
			shared++
		}
	}
	if s.levels[0].open && shared < len(s.keys) {
		s.current = s.whole.save(s.x, s.current[:0])
		if err := s.end(min(len(s.keys)-shared, len(s.levels))); err != nil {
			return err
		}
		s.whole.restore(s.x, s.current)
	}
	for i := 0; i < len(s.levels) && err == nil; i++ {
		if !s.levels[i].open {
			s.begin(&s.levels[i])
		}
		err = s.levels[i].add(0)
	}
	return err
}

// end yields the groups of so many of the first levels.
func (s *groupStream) end(levels int) error {
	for i := range s.levels[:levels] {
		level := &s.levels[i]
		if err := level.finish(); err != nil {
			return err
		}
		s.kept.restore(s.x, level.firstRow)
		if s.Rollup != 0 {
			s.x.Columns[s.Rollup] = value.Int(int64(i))
			for _, key := range s.Keys[len(s.Keys)-i:] {
				s.x.Columns[key.ID] = value.Null
			}
		}
		if err := yieldGroup(s.x, level.aggregator, 0, s.yield); err != nil {
			return err
		}
		level.close()
		level.open = false
	}
	return nil
}
