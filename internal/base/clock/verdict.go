package clock

import "time"

// verdictLife is far less than any error that a Checked clock can tell.
const verdictLife = time.Millisecond

// verdict is what a belief made of a reading. It is immutable.
type verdict struct {
	belief   *belief
	machine  reading
	status   Status
	freshFor time.Duration
}

func (v *verdict) holds(b *belief, machine reading) bool {
	near := func(d time.Duration) bool { return 0 <= d && d < verdictLife }
	return v != nil && v.belief == b && near(machine.at.Sub(v.machine.at)) && near(time.Duration(machine.wall.UnixNano()-v.machine.wall.UnixNano()))
}

// WallAndFreshFor is both, for the path of every statement. It judges afresh only if the belief or either of the machine's clocks has moved on.
func (c *Checked) WallAndFreshFor() (time.Time, time.Duration) {
	b, machine, v := c.belief.Load(), c.glance(), c.verdict.Load()
	if b == nil {
		return machine.wall, c.FreshFor()
	} else if !v.holds(b, machine) {
		v = &verdict{b, machine, b.judge(machine), c.FreshFor()}
		c.verdict.Store(v)
	}
	return v.status.correct(machine.wall), v.freshFor - machine.at.Sub(v.machine.at)
}
