package exec

import (
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

type frameBound struct {
	plan.FrameBound
	byRange bool
	values  int // for a distance in a RANGE, where Key and then Value are in a row
}

func (w *window) frameBound(f plan.Frame, b plan.FrameBound) frameBound {
	bound := frameBound{FrameBound: b, byRange: f.Range}
	if b.Key != nil {
		bound.values = w.place(b.Key, b.Value)
	}
	return bound
}

// frame is the state of one function in one partition.
type frame struct {
	*partition
	call   *windowCall
	memory charge

	edges      [2]edge // its start and its end
	head, tail cursor  // where rows enter an aggregate, and where they leave it

	// The rows from first up to next have been accumulated, and gave result.
	accumulator expr.Accumulator
	first, next int
	result      value.Value
	// extremes is for a sliding MIN or MAX: the rows that no later one has beaten, the best first.
	extremes []extreme
}

type edge struct {
	cursor
	position int
}

type extreme struct {
	position int
	value    value.Value
}

func newFrame(p *partition, call *windowCall) frame {
	c := cursor{rows: p.rows}
	return frame{partition: p, call: call, memory: charge{x: p.x}, edges: [2]edge{{cursor: c}, {cursor: c}}, head: c, tail: c}
}

// bounds returns the position of the frame's first row, and of the one after its last.
func (f *frame) bounds() (start, end int, err error) {
	start, err = f.locate(&f.call.start, 0)
	if err == nil {
		end, err = f.locate(&f.call.end, 1)
	}
	return start, max(start, end), err
}

// locate returns the position of the first row at a bound or, if past is 1, of the first beyond it.
func (f *frame) locate(b *frameBound, past int) (int, error) {
	switch {
	case b.Kind == plan.UnboundedPreceding:
		return 0, nil
	case b.Kind == plan.UnboundedFollowing:
		return f.rows.count, nil
	case !b.byRange:
		n, err := evalCount(f.x, b.Value, "ROWS")
		if b.Kind == plan.Preceding {
			n = -n
		}
		return min(max(f.at+int(n)+past, 0), f.rows.count), err
	case b.Kind == plan.CurrentRow || f.row[b.values].IsNull():
		return [...]int{f.firstPeer, f.endOfPeers}[past], nil
	}
	// The bound seldom moves back, but adding a month to a time can make it.
	e := &f.edges[past]
	for ; e.position > 0; e.position-- {
		if order, err := f.compareWithBound(b, &e.cursor, e.position-1); err != nil {
			return 0, err
		} else if order < past {
			break
		}
	}
	for ; e.position < f.rows.count; e.position++ {
		if order, err := f.compareWithBound(b, &e.cursor, e.position); err != nil || order >= past {
			return e.position, err
		}
	}
	return e.position, nil
}

// compareWithBound says whether row i comes before or after the current row's bound, in the window's order.
func (f *frame) compareWithBound(b *frameBound, c *cursor, i int) (order int, err error) {
	row, err := c.at(i)
	if err != nil {
		return 0, err
	}
	switch key, bound := row[b.values], f.row[b.values+1]; {
	case key.IsNull():
		order = -1
	case bound.IsNull() && b.Kind == plan.Preceding: // it has overflowed
		return 1, nil
	case bound.IsNull():
		return -1, nil
	default:
		order, err = b.Order.Compare(f.x.Env, key, bound)
	}
	if f.orderBy[0].descending {
		order = -order
	}
	return order, err
}

// aggregate adds the rows that have entered the frame, and takes back those that have left it.
// If it cannot, as with a sum of floats, it begins again, which costs the frame's size for each row.
func (f *frame) aggregate(start, end int) (_ value.Value, err error) {
	if f.accumulator != nil && start == f.first && end == f.next {
		return f.result, nil
	}
	extremal := f.call.order != nil && f.call.start.Kind != plan.UnboundedPreceding
	_, removes := f.accumulator.(expr.Remover)
	if f.accumulator == nil || start < f.first || start > f.next || end < f.next || start > f.first && !removes && !extremal {
		f.accumulator, f.first, f.next, f.extremes, f.memory.used = f.call.Aggregate.NewAccumulator(), start, start, nil, 0
	}
	if extremal {
		err = f.slideExtremes(start, end)
	} else {
		err = f.slide(start, end)
	}
	if err == nil {
		f.result, err = f.accumulator.Result(f.x.Env)
	}
	return f.result, err
}

func (f *frame) argumentsAt(c *cursor, i int) ([]value.Value, error) {
	row, err := c.at(i)
	if err != nil {
		return nil, err
	}
	return row[f.call.args:][:len(f.call.Aggregate.Args)], nil
}

func (f *frame) slide(start, end int) error {
	for ; f.first < start; f.first++ {
		args, err := f.argumentsAt(&f.tail, f.first)
		if err == nil {
			err = f.accumulator.(expr.Remover).Remove(f.x.Env, args)
		}
		if err != nil {
			return err
		}
	}
	for ; f.next < end; f.next++ {
		args, err := f.argumentsAt(&f.head, f.next)
		if err == nil {
			err = accumulate(&f.memory, f.accumulator, args)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// slideExtremes keeps a monotonic queue, and leaves an accumulator that has only the best row.
func (f *frame) slideExtremes(start, end int) error {
	for f.first = start; len(f.extremes) > 0 && f.extremes[0].position < start; f.extremes = f.extremes[1:] {
		f.memory.used -= f.extremes[0].bytes()
	}
	for ; f.next < end; f.next++ {
		args, err := f.argumentsAt(&f.head, f.next)
		if err == nil && !args[0].IsNull() {
			err = f.enqueue(extreme{f.next, args[0]})
		}
		if err != nil {
			return err
		}
	}
	f.accumulator = f.call.Aggregate.NewAccumulator()
	if len(f.extremes) == 0 {
		return nil
	}
	return f.accumulator.Add(f.x.Env, []value.Value{f.extremes[0].value})
}

func (f *frame) enqueue(e extreme) error {
	for len(f.extremes) > 0 {
		last := f.extremes[len(f.extremes)-1]
		order, err := f.call.order.Compare(f.x.Env, e.value, last.value)
		if err != nil {
			return err
		}
		if order == 0 || order > 0 == (f.call.Name == "min") {
			break
		}
		f.extremes, f.memory.used = f.extremes[:len(f.extremes)-1], f.memory.used-last.bytes()
	}
	f.extremes = append(f.extremes, e)
	return f.memory.add(e.bytes())
}

func (e extreme) bytes() int64 { return expr.ValueBytes(e.value) }
