package nemesis

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/verify/record"
)

// The processes share this machine's clock, so a node's is made wrong through a file that it
// follows. That reaches the time of day and the monotonic clock of package clock, but not timers.

func (c *Cluster) clockFile(n *Node) string { return c.Path(n.name + ".clock") }

// setClock makes the victim's clock wrong by offset, and has it gain drift seconds a second.
func (b *blow) setClock(offset time.Duration, drift float64) {
	path := b.Cluster.clockFile(b.victim)
	err := os.WriteFile(path+".new", fmt.Appendln(nil, offset, drift), 0o644)
	b.err = cmp.Or(b.err, err, os.Rename(path+".new", path))
}

// wrongClock has a node's clock jump or drift, or has the node restart with a wrong one.
func (b *blow) wrongClock() {
	b.hit()
	b.WrongClock = true
	b.undo(func() { b.setClock(0, 0) })
	sign := pick(b.random, []float64{1, -1})
	if b.random.IntN(5) == 0 {
		b.say("drifts by %+.0f%%", 4*sign)
		b.setClock(time.Duration(sign)*time.Second/2, 0.04*sign)
		b.lasts = 45 * time.Second // which takes it past what is allowed
		return
	}
	offset := time.Duration(sign) * pick(b.random, []time.Duration{1100 * time.Millisecond, 3 * time.Second, 50 * time.Second, 5 * time.Hour})
	b.say("wrong by %v", offset)
	b.setClock(offset, 0)
	b.lasts = 8 * time.Second
	if b.random.IntN(4) == 0 {
		b.say("restarted")
		b.victim.end((*localcluster.Process).Kill)
		b.victim.start()
	}
}

// jumpingClock commits while the owner's clock is ahead, behind and right again, and has
// another node take over from it. Then it reads the past at those moments, by the clients' clock.
func (t *take) jumpingClock() bool {
	key, writer := t.Load.SpareKeys(1), t.actor(t.victim, patient)
	t.hurt(func() { t.WrongClock = true })
	t.undo(func() { t.setClock(0, 0) })
	var moments []record.Stamp
	for _, offset := range []time.Duration{-40 * time.Second, 50 * time.Second, 0, 5 * time.Hour} {
		t.setClock(offset, 0)
		for range 3 {
			moments = append(moments, record.Stamp(time.Now().UnixMicro()))
			if clock.Sleep(t.ctx, 400*time.Millisecond) != nil || !writer.Append(key, nil).Acknowledged() {
				return false
			}
		}
	}
	t.victim.end((*localcluster.Process).Kill)
	t.undo(t.victim.start)
	if !t.succeeded(key) {
		return false
	}
	reader := t.actor(t.bystander(), patient)
	for _, until := range moments {
		if reader.ReadAsOf(key, key+1, until).Outcome != record.OK {
			return false
		}
	}
	return true
}
