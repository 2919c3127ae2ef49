package run

import (
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/txn"
)

// WITH CONSISTENT SNAPSHOT only notes the time, if there is no database to take one of. The client's node keeps that time,
// and sends it to an owner as an age, so that clocks need not agree. The message's time on its way makes it late.
//
// Two things keep that harmless. The statement lasts for SnapshotSlack after the time, so any moment up to then would be as right.
// And a ping precedes the age, which therefore cannot have been measured before the owner answered that. If
// that leaves more than the slack in doubt, the owner requires that nothing was committed in the rest.
const SnapshotSlack = 50 * time.Millisecond

// justAsked is the age in a reply whose statement has asked for a snapshot. Any other reply leaves the time as it was.
const justAsked base.Timestamp = 0

// SnapshotAsked returns when WITH CONSISTENT SNAPSHOT was said, if there was no database to take one of. The state then has an age.
func (s *Local) SnapshotAsked() time.Time { return s.tx.asked.At }

func ageOf(asked txn.Backdating) base.Timestamp {
	return max(base.Timestamp(time.Since(asked.At).Microseconds()), justAsked+1)
}

// backdatingOf takes a state that has just come from the client's node.
func (g *guest) backdatingOf(state *forward.State) txn.Backdating {
	if !state.Flags.Has(forward.MomentIsAge) {
		return txn.Backdating{}
	}
	ago := -time.Duration(state.Moment) * time.Microsecond
	return txn.Backdating{At: time.Now().Add(ago), QuietSince: g.pingedAt.Add(ago + SnapshotSlack)}
}

// backdatingAfter takes the state in a reply.
func (s *Local) backdatingAfter(state *forward.State) txn.Backdating {
	switch {
	case !state.Flags.Has(forward.MomentIsAge):
		return txn.Backdating{}
	case state.Moment == justAsked:
		return txn.Backdating{At: time.Now()}
	}
	return s.tx.asked
}
