package judge

import (
	"math"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/varvedb/varve/internal/lab/verify/record"
)

// checkRegisters has porcupine check each register's reads, writes and swaps. It is
// a second opinion on checkOrder, and the only one on a swap's condition.
func (j *judge) checkRegisters() {
	const searchLimit = time.Minute
	histories := map[record.Key][]porcupine.Operation{}
	for at, op := range j.each {
		if op.Kind != record.Register || !j.committed(at) {
			continue
		}
		event := porcupine.Operation{Input: op, Call: int64(op.Start), Return: int64(op.End)}
		if op.Outcome != record.OK {
			event.Return = math.MaxInt64
		}
		key := registerOf(op)
		histories[key] = append(histories[key], event)
	}
	j.Registers = len(histories)
	for key, history := range histories {
		if result := porcupine.CheckOperationsTimeout(registerModel(j.list(key)), history, searchLimit); result != porcupine.Ok {
			j.breach(linearizable, "the %d ops on list %d are %s, from %s on", len(history), key, result, history[0].Input)
		}
	}
}

func registerOf(op *record.Op) record.Key {
	switch {
	case op.Swap != nil:
		return op.Swap.Key
	case len(op.Reads) > 0:
		return op.Reads[0].Key
	}
	return op.Appends[0]
}

// registerModel has for its state the number of writes so far. The list says in
// which order they took effect, which keeps the search short.
func registerModel(l *list) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return 0 },
		Step: func(state, input, _ any) (bool, any) {
			n, op := state.(int), input.(*record.Op)
			switch {
			case len(op.Reads) > 0:
				return op.Reads[0].Last == l.last(n), n
			case op.Swap != nil && op.Swap.Missed:
				return op.Swap.Expect != l.last(n), n
			case op.Swap != nil && op.Swap.Expect != l.last(n):
				return false, n
			}
			return n < len(l.ids) && l.ids[n] == op.ID, n + 1
		},
	}
}
