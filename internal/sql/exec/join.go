package exec

import (
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

type join struct {
	*plan.Join
	on                  test
	left, right         operator
	leftKept, rightKept columns
	decided             *stop // a semi-join or an anti-join has found a match

	// The rest is for a hash join.
	leftKey, rightKey keyMaker
	slot              int
	sources           *sources // of the right side, if its table may be kept for the next run
}

func (c *compiler) join(n *plan.Join, above, below plan.ColumnSet) operator {
	j := &join{Join: n, on: c.testOf(n), decided: &stop{"a semi-join"}}
	later := above.Union(readsOf(n.On)).Union(sortKeyOf(n.Order).reads())
	j.leftKept, j.rightKept = c.outputsIn(n.Left, later), c.outputsIn(n.Right, later)
	ofLeft := below.Union(plan.OuterColumns(n.Right))
	j.left = c.compile(n.Left, ofLeft)
	// A full join must remember which right rows have matched, so it hashes them even if on no key.
	if len(n.Keys) == 0 && n.Kind != plan.FullJoin {
		c.repeated = true
		j.right = c.compile(n.Right, below)
		if len(n.Order) > 0 {
			return j.inOrder(c.outputsIn(n.Left, ofLeft), c.outputsIn(n, above))
		}
		return j.nestedLoops
	}
	for _, key := range n.Keys {
		j.leftKey = append(j.leftKey, keyPart{value: key.Left, order: key.Order, rejectsNull: !key.MatchesNull})
		j.rightKey = append(j.rightKey, keyPart{value: key.Right, order: key.Order, rejectsNull: !key.MatchesNull})
	}
	j.right, j.slot = c.compileWhole(n.Right, below), c.newSlot()
	if hashed := j.rightKey.over(n.Right); c.repeated && !plan.Volatile(hashed) {
		j.sources = c.sourcesOf(hashed)
	}
	return j.hash
}

// matcher applies a join's condition and its kind to the candidates for one left row after another.
type matcher struct {
	*join
	x       *execution
	yield   func() error
	matched bool // the left row
	matches int
}

// candidate is called with each right row that may match.
func (m *matcher) candidate() error {
	if holds, err := m.on.passes(m.x); err != nil || !holds {
		return err
	}
	m.matched = true
	m.matches++
	if m.Kind == plan.SemiJoin || m.Kind == plan.AntiJoin {
		return m.decided
	}
	return m.yield()
}

// endOfCandidates is given the error with which they ended.
func (m *matcher) endOfCandidates(err error) error {
	matched := m.matched
	m.matched = false
	switch {
	case m.decided.caught(err) != nil:
		return err
	case m.Kind == plan.InnerJoin, matched != (m.Kind == plan.SemiJoin):
		return nil
	case !matched:
		m.rightKept.setNull(m.x)
	}
	return m.yield()
}

func (j *join) nestedLoops(x *execution, yield func() error) error {
	return j.left(x, j.innerLoop(x, yield))
}

// innerLoop returns a function that joins the current row of the left side.
func (j *join) innerLoop(x *execution, yield func() error) func() error {
	m := &matcher{join: j, x: x, yield: yield}
	candidate := m.candidate
	return func() error { return m.endOfCandidates(j.right(x, candidate)) }
}

// inOrder is nestedLoops for a join with an Order. It holds back the first left row until it knows whether there is a second.
// If there is none it sorts nothing, and so reads and locks no more of the right side than is taken.
func (j *join) inOrder(held, kept columns) operator {
	keys := sortKeyOf(j.Order)
	return func(x *execution, yield func() error) error {
		var first []value.Value
		rows := 0
		ifSeveral := func(x *execution, yield func() error) error {
			loop := j.innerLoop(x, yield)
			return j.left(x, func() error {
				rows++
				switch rows {
				case 1:
					first = held.save(x, nil)
					return nil
				case 2:
					second := held.save(x, nil)
					held.restore(x, first)
					if err := loop(); err != nil {
						return err
					}
					held.restore(x, second)
				}
				return loop()
			})
		}
		if err := sorted(ifSeveral, keys, kept, nil)(x, yield); err != nil || rows != 1 {
			return err
		}
		held.restore(x, first)
		return j.innerLoop(x, yield)()
	}
}

// hashTable is the right side of a hash join.
type hashTable struct {
	rows  *keyedRows // nil until it is built
	stamp stamp
}

func (t *hashTable) close() {
	t.rows.close()
	t.rows = nil
}

func (j *join) build(x *execution, t *hashTable) error {
	t.rows = newKeyedRows(x, len(j.rightKept))
	var key []byte
	var row []value.Value
	err := j.right(x, func() (err error) {
		var ok bool
		key, ok, err = j.rightKey.appendIfComparable(x, key[:0])
		if err != nil || !ok && j.Kind != plan.FullJoin {
			return err
		}
		row = j.rightKept.save(x, row[:0])
		return t.rows.add(key, row) // a key that was cut short at a NULL equals no whole key
	})
	if err == nil {
		err = t.rows.seal()
	}
	if err != nil {
		t.close()
	} else if j.sources != nil {
		j.sources.record(x, &t.stamp)
	}
	return err
}

// hashRun is one run of a hash join.
type hashRun struct {
	matcher
	table      *hashTable
	key        []byte
	postponed  *sorter // left rows, if the table has spilled: sorting them makes this a merge join
	row        []value.Value
	rightsUsed []uint64 // for a full join, a bit for each right row
}

func (j *join) hash(x *execution, yield func() error) error {
	r := &hashRun{matcher: matcher{join: j, x: x, yield: yield}, table: slotOf[hashTable](x, j.slot)}
	if j.sources == nil {
		defer r.table.close()
	} else if !j.sources.unchanged(x, &r.table.stamp) {
		r.table.close()
	}
	defer func() { r.postponed.close() }()
	err := j.left(x, r.leftRow)
	if err == nil && r.postponed != nil {
		err = r.postponed.each(func(key []byte, row []value.Value) error {
			j.leftKept.restore(x, row)
			return r.probe(key)
		})
	}
	if err != nil || j.Kind != plan.FullJoin {
		return err
	}
	return r.unmatchedRights()
}

// prepare builds the table when it is first needed, which is never if the left side is empty.
func (r *hashRun) prepare() error {
	if r.table.rows == nil {
		if err := r.build(r.x, r.table); err != nil {
			return err
		}
	}
	if r.Kind == plan.FullJoin && r.rightsUsed == nil {
		r.rightsUsed = make([]uint64, r.table.rows.count()/64+1)
	}
	if r.table.rows.onDisk != nil && !r.KeepsOrder && r.postponed == nil {
		r.postponed = newSorter(r.x, len(r.leftKept))
	}
	return nil
}

func (r *hashRun) leftRow() error {
	if err := r.prepare(); err != nil {
		return err
	}
	key, ok, err := r.leftKey.appendIfComparable(r.x, r.key[:0])
	r.key = key
	switch {
	case !ok:
		return r.endOfCandidates(err)
	case r.postponed != nil:
		r.row = r.leftKept.save(r.x, r.row[:0])
		return r.postponed.add(key, r.row)
	}
	return r.probe(key)
}

func (r *hashRun) probe(key []byte) error {
	rows := r.table.rows
	i, err := rows.first(key)
	for i >= 0 && err == nil {
		err = r.try(i)
		if err == nil {
			i, err = rows.following(i, key)
		}
	}
	return r.endOfCandidates(err)
}

func (r *hashRun) try(i int) error {
	row, err := r.table.rows.at(i)
	if err != nil {
		return err
	}
	r.rightKept.restore(r.x, row)
	before := r.matches
	err = r.candidate()
	if r.rightsUsed != nil && r.matches > before {
		r.rightsUsed[i/64] |= 1 << (i % 64)
	}
	return err
}

func (r *hashRun) unmatchedRights() error {
	if err := r.prepare(); err != nil {
		return err
	}
	r.leftKept.setNull(r.x)
	for i := range r.table.rows.count() {
		if r.rightsUsed[i/64]&(1<<(i%64)) != 0 {
			continue
		}
		row, err := r.table.rows.at(i)
		if err != nil {
			return err
		}
		r.rightKept.restore(r.x, row)
		if err := r.yield(); err != nil {
			return err
		}
	}
	return nil
}
