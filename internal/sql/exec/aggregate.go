package exec

import (
	"encoding/binary"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

type aggregateCall struct {
	plan.AggregateCall
	distinctBy []expr.Order
	orderBy    keyMaker
	grows      bool // its accumulators may take more memory as rows are added
}

func aggregateCalls(calls []plan.AggregateCall) (compiled []aggregateCall) {
	for _, call := range calls {
		c := aggregateCall{AggregateCall: call, orderBy: sortKeyOf(call.OrderBy)}
		c.grows = call.Name != "count" && call.Name != "sum" && call.Name != "avg"
		c.Distinct = call.Distinct && call.Name != "min" && call.Name != "max"
		for i := 0; c.Distinct && i < len(call.Args); i++ {
			c.distinctBy = append(c.distinctBy, expr.OrderOf(call.Args[i].Type()))
		}
		compiled = append(compiled, c)
	}
	return compiled
}

// aggregator computes the aggregates of some groups, which are numbered from 0.
//
// A call with DISTINCT has one set for all groups, and one with ORDER BY one sorter, whose keys
// begin with the group's number. So they spill as a whole, however their rows are divided.
// A row that passes through either has the arguments, then the group, and then the key to sort by.
type aggregator struct {
	x            *execution
	calls        []aggregateCall
	memory       charge
	accumulators []expr.Accumulator // of each group in turn
	distinct     []*keySet          // for each call that needs one
	ordered      []*sorter
	row          []value.Value
	key          []byte
}

func newAggregator(x *execution, calls []aggregateCall) *aggregator {
	a := &aggregator{x: x, calls: calls, memory: charge{x: x}, distinct: make([]*keySet, len(calls)), ordered: make([]*sorter, len(calls))}
	for i, call := range calls {
		if call.Distinct {
			a.distinct[i] = newKeySet(x)
		}
		if call.orderBy != nil {
			a.ordered[i] = newSorter(x, len(call.Args)+1)
		}
	}
	return a
}

// accumulatorBytes is about what an empty accumulator takes.
const accumulatorBytes = 96

func (a *aggregator) addGroup() {
	for _, call := range a.calls {
		a.accumulators = appendDoubling(a.accumulators, call.NewAccumulator())
	}
}

// add adds the current row to a group.
func (a *aggregator) add(group int) (err error) {
	for i := 0; i < len(a.calls) && err == nil; i++ {
		call := &a.calls[i]
		a.row, err = evalAll(a.x, call.Args, a.row[:0])
		switch {
		case err != nil:
		case call.Distinct || call.orderBy != nil:
			err = a.sift(i, group)
		case call.grows:
			err = a.accumulate(i, group, a.row)
		default:
			err = a.accumulators[group*len(a.calls)+i].Add(a.x.Env, a.row)
		}
	}
	return err
}

func (a *aggregator) sift(i, group int) (err error) {
	call := &a.calls[i]
	a.key, a.row = binary.BigEndian.AppendUint32(a.key[:0], uint32(group)), append(a.row, value.Int(int64(group)), value.Null)
	numberBytes := len(a.key)
	if call.orderBy != nil {
		a.key, err = call.orderBy.append(a.x, a.key)
		a.row[len(a.row)-1] = value.Text(string(a.key))
	}
	if call.Distinct && err == nil {
		a.key, err = appendKeys(a.x, a.key[:numberBytes], call.distinctBy, a.row)
		if err != nil {
			return err
		}
		if first, err := a.distinct[i].admit(a.key, a.row); err != nil || !first {
			return err
		}
	}
	if err != nil {
		return err
	}
	return a.pass(i, a.row)
}

// pass takes a row that is known to be distinct.
func (a *aggregator) pass(i int, row []value.Value) error {
	args := len(row) - 2
	if sortKey := row[args+1]; !sortKey.IsNull() {
		return a.ordered[i].add(sortKey.Bytes(), row[:args+1])
	}
	return a.accumulate(i, int(row[args].Int()), row[:args])
}

func (a *aggregator) accumulate(i, group int, args []value.Value) error {
	return accumulate(&a.memory, a.accumulators[group*len(a.calls)+i], args)
}

func accumulate(memory *charge, accumulator expr.Accumulator, args []value.Value) error {
	before := accumulator.Bytes()
	if err := accumulator.Add(memory.x.Env, args); err != nil {
		return err
	}
	if after := accumulator.Bytes(); after != before {
		return memory.add(after - before)
	}
	return nil
}

// finish accumulates the rows that were put off. It must precede results.
func (a *aggregator) finish() (err error) {
	for i := 0; i < len(a.calls) && err == nil; i++ {
		if a.distinct[i] != nil {
			err = a.distinct[i].finish(a.ordered[i] != nil, func(_ []byte, row []value.Value) error { return a.pass(i, row) })
		}
		if a.ordered[i] != nil && err == nil {
			args := len(a.calls[i].Args)
			err = a.ordered[i].each(func(_ []byte, row []value.Value) error { return a.accumulate(i, int(row[args].Int()), row[:args]) })
		}
	}
	return err
}

// results writes a group's aggregates to their columns.
func (a *aggregator) results(group int) (err error) {
	for i := 0; i < len(a.calls) && err == nil; i++ {
		a.x.Columns[a.calls[i].ID], err = a.accumulators[group*len(a.calls)+i].Result(a.x.Env)
	}
	return err
}

// close forgets all groups. The aggregator may then be used again.
func (a *aggregator) close() {
	for i := range a.calls {
		a.distinct[i].close()
		a.ordered[i].close()
	}
	a.memory.release()
	clear(a.accumulators)
	a.accumulators = a.accumulators[:0]
}
