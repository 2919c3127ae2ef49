package exec

import (
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

// window sorts its input, gathers one partition at a time, and goes through that once. Each function
// has cursors of its own in the partition, which mostly move forward, so a partition may spill.
//
// Every expression is evaluated once, as its row comes. A row has the columns that are kept, then
// the values of those expressions, and last the key of its ORDER BY: or, while it is being sorted,
// the length of its partition's key.
type window struct {
	input                operator
	partitionBy, orderBy keyMaker
	kept                 columns
	values               []expr.Expr
	calls                []windowCall
}

type windowCall struct {
	*plan.WindowCall
	args       int // where its arguments are in a row
	start, end frameBound
	order      expr.Order // of the argument of MIN or MAX
}

func (c *compiler) window(n *plan.Window, above, below plan.ColumnSet) operator {
	w := &window{input: c.compileWhole(n.Input, below), partitionBy: keyOf(n.Partition), orderBy: sortKeyOf(n.OrderBy), kept: c.outputsIn(n.Input, above)}
	for i := range n.Calls {
		call := windowCall{WindowCall: &n.Calls[i]}
		if call.Aggregate != nil {
			call.args = w.place(call.Aggregate.Args...)
		} else {
			call.args = w.place(call.Args...)
		}
		if call.Name == "min" || call.Name == "max" {
			call.order = expr.OrderOf(call.Aggregate.Args[0].Type())
		}
		call.start, call.end = w.frameBound(call.Frame, call.Frame.Start), w.frameBound(call.Frame, call.Frame.End)
		w.calls = append(w.calls, call)
	}
	return w.run
}

// place adds values to each row, and returns the position of the first.
func (w *window) place(values ...expr.Expr) int {
	w.values = append(w.values, values...)
	return len(w.kept) + len(w.values) - len(values)
}

func (w *window) run(x *execution, yield func() error) error {
	width := len(w.kept) + len(w.values)
	s, rows := newSorter(x, width+1), newRows(x, width+1)
	defer s.close()
	defer rows.Close()
	if err := w.sortInput(x, s); err != nil {
		return err
	}
	var runs keyRuns
	err := s.each(func(key []byte, row []value.Value) error {
		partitionBytes := row[width].Int()
		if runs.begins(key[:partitionBytes]) && rows.count > 0 {
			if err := w.yieldPartition(x, rows, yield); err != nil {
				return err
			}
		}
		row[width] = value.Text(string(key[partitionBytes:]))
		return rows.Add(row)
	})
	if err != nil {
		return err
	}
	return w.yieldPartition(x, rows, yield)
}

func (w *window) sortInput(x *execution, s *sorter) error {
	var key []byte
	var row []value.Value
	return w.input(x, func() (err error) {
		key, err = w.partitionBy.append(x, key[:0])
		partitionBytes := len(key)
		if err == nil {
			key, err = w.orderBy.append(x, key)
		}
		if err == nil {
			row, err = evalAll(x, w.values, w.kept.save(x, row[:0]))
		}
		if err != nil {
			return err
		}
		row = append(row, value.Int(int64(partitionBytes)))
		return s.add(key, row)
	})
}

// partition is the place of the current row in its partition.
type partition struct {
	*window
	x    *execution
	rows *Rows

	at  int
	row []value.Value
	// The peers of a row are those that tie with it in the window's order.
	firstPeer, endOfPeers, peerGroups int
	ahead                             cursor
}

func (w *window) yieldPartition(x *execution, rows *Rows, yield func() error) error {
	defer rows.Close()
	p := &partition{window: w, x: x, rows: rows, at: -1, ahead: cursor{rows: rows}}
	frames := make([]frame, len(w.calls))
	for i := range frames {
		frames[i] = newFrame(p, &w.calls[i])
		defer frames[i].memory.release()
	}
	return rows.Each(func(row []value.Value) error {
		err := p.moveTo(row)
		for i := 0; i < len(frames) && err == nil; i++ {
			x.Columns[w.calls[i].ID], err = frames[i].value()
		}
		if err != nil {
			return err
		}
		w.kept.restore(x, row)
		return yield()
	})
}

func (p *partition) moveTo(row []value.Value) error {
	p.at, p.row = p.at+1, row
	if p.at < p.endOfPeers {
		return nil
	}
	p.firstPeer, p.peerGroups = p.at, p.peerGroups+1
	for p.endOfPeers++; p.endOfPeers < p.rows.count; p.endOfPeers++ {
		if next, err := p.ahead.at(p.endOfPeers); err != nil || next[len(next)-1].Text() != row[len(row)-1].Text() {
			return err
		}
	}
	return nil
}

// value returns the function's value for the current row.
func (f *frame) value() (value.Value, error) {
	switch rows := f.rows.count; f.call.Name {
	case "row_number":
		return value.Uint(uint64(f.at + 1)), nil
	case "rank":
		return value.Uint(uint64(f.firstPeer + 1)), nil
	case "dense_rank":
		return value.Uint(uint64(f.peerGroups)), nil
	case "percent_rank":
		return value.Float(float64(f.firstPeer) / float64(max(rows-1, 1))), nil
	case "cume_dist":
		return value.Float(float64(f.endOfPeers) / float64(rows)), nil
	case "ntile":
		return f.tile()
	case "lag", "lead":
		return f.neighbour()
	}
	start, end, err := f.bounds()
	switch {
	case err != nil:
		return value.Null, err
	case f.call.Aggregate != nil:
		return f.aggregate(start, end)
	case f.call.Name == "last_value":
		return f.argumentAt(end-1, start, end, value.Null)
	case f.call.Name == "first_value":
		return f.argumentAt(start, start, end, value.Null)
	}
	n, err := f.positive(f.row[f.call.args+1])
	if err != nil {
		return value.Null, err
	}
	return f.argumentAt(start+n-1, start, end, value.Null)
}

func (f *frame) positive(v value.Value) (int, error) {
	n, err := countOf(f.x, v, f.call.Name)
	if n == 0 && err == nil {
		_, err = countOf(f.x, value.Null, f.call.Name)
	}
	return int(n), err
}

// tile gives one more row to each of the first tiles, until the remainder is used up.
func (f *frame) tile() (value.Value, error) {
	tiles, err := f.positive(f.row[f.call.args])
	if err != nil {
		return value.Null, err
	}
	size, larger := f.rows.count/tiles, f.rows.count%tiles
	if f.at < larger*(size+1) {
		return value.Uint(uint64(f.at/(size+1) + 1)), nil
	}
	return value.Uint(uint64((f.at-larger)/size + 1)), nil
}

func (f *frame) neighbour() (value.Value, error) {
	n, err := countOf(f.x, f.row[f.call.args+1], f.call.Name)
	if err != nil {
		return value.Null, err
	}
	if f.call.Name == "lag" {
		n = -n
	}
	return f.argumentAt(f.at+int(n), 0, f.rows.count, f.row[f.call.args+2])
}

// argumentAt returns the first argument in row i, or a default if i is not within the bounds.
func (f *frame) argumentAt(i, start, end int, otherwise value.Value) (value.Value, error) {
	if i < start || i >= end {
		return otherwise, nil
	}
	row, err := f.head.at(i)
	if err != nil {
		return value.Null, err
	}
	return row[f.call.args], nil
}
