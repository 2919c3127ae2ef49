package exec

import (
	"encoding/binary"

	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

// keySet passes the first row for each key. It decides at once while its keys fit in memory.
// From then on it puts off the rows with other keys, and decides those by sorting them at the end.
type keySet struct {
	memory    charge
	seen      keyTable
	postponed *sorter // nil while there is room. Each row ends with its number, or with NULL if it was excluded.
	rows      int64
}

func newKeySet(x *execution) *keySet { return &keySet{memory: charge{x: x}} }

// admit reports whether a row is known to be the first with its key. It may append to row.
func (s *keySet) admit(key []byte, row []value.Value) (first bool, err error) {
	if s.seen.find(key) >= 0 {
		return false, nil
	}
	if s.postponed == nil {
		fits, err := s.memory.tryAdd(keyEntryBytes + int64(len(key)))
		if err != nil {
			return false, err
		}
		if fits {
			s.seen.add(key)
			return true, nil
		}
		s.postponed = newSorter(s.memory.x, len(row)+1)
	}
	s.rows++
	return false, s.postponed.add(key, append(row, value.Int(s.rows)))
}

// exclude keeps out the later rows with a key that an earlier finish has passed.
func (s *keySet) exclude(key []byte) error {
	return s.postponed.add(key, make([]value.Value, s.postponed.width))
}

// finish visits the rows that were put off and are the first with their keys,
// in the order that they came if that matters. It forgets their keys.
func (s *keySet) finish(ordered bool, visit func(key []byte, row []value.Value) error) error {
	if s.postponed == nil {
		return nil
	}
	defer s.postponed.close()
	width := s.postponed.width - 1
	inOrder := newSorter(s.memory.x, width)
	defer inOrder.close()
	var runs keyRuns
	err := s.postponed.each(func(key []byte, row []value.Value) error {
		switch {
		case !runs.begins(key) || row[width].IsNull():
			return nil
		case ordered:
			return inOrder.add(binary.BigEndian.AppendUint64(nil, uint64(row[width].Int())), row[:width])
		}
		return visit(key, row[:width])
	})
	if err != nil {
		return err
	}
	return inOrder.each(visit)
}

// close empties the set, which may then be used again. It does nothing to a nil set.
func (s *keySet) close() {
	if s != nil {
		s.memory.release()
		s.postponed.close()
		*s = keySet{memory: s.memory}
	}
}

func (c *compiler) distinct(n *plan.Distinct, above plan.ColumnSet) operator {
	keys, kept := keyOf(n.Keys), c.outputsIn(n.Input, above)
	input := c.compile(n.Input, above.Union(keys.reads()))
	return func(x *execution, yield func() error) error {
		set := newKeySet(x)
		defer set.close()
		var key []byte
		row := make([]value.Value, 0, len(kept)+1)
		err := input(x, func() (err error) {
			key, err = keys.append(x, key[:0])
			if err != nil {
				return err
			}
			if first, err := set.admit(key, kept.save(x, row)); err != nil || !first {
				return err
			}
			return yield()
		})
		if err != nil {
			return err
		}
		return set.finish(true, kept.yielder(x, yield))
	}
}
