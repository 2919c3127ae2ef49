package session

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/txn"
)

// WITH CONSISTENT SNAPSHOT only notes the time, if there is no database to take one of. The client's node keeps that time,
// and sends it to an owner as an age, so that clocks need not agree. The message's time on its way makes it late.
//
// Two things keep that harmless. The statement lasts for snapshotSlack after the time, so any moment up to then would be as right.
// And a ping precedes the age, which therefore cannot have been measured before the owner answered that. If
// that leaves more than the slack in doubt, the owner requires that nothing was committed in the rest.
const snapshotSlack = 50 * time.Millisecond

// justAsked is the age in a reply whose statement has asked for a snapshot. Any other reply leaves the time as it was.
const justAsked base.Timestamp = 0

func (s *Session) sendsAge() bool {
	return !s.tx.asked.At.IsZero() && s.engine.system.Last().ClusterVersion() >= version.Release040
}

func ageOf(asked txn.Backdating) base.Timestamp {
	return max(base.Timestamp(time.Since(asked.At).Microseconds()), justAsked+1)
}

// backdatingFor takes an age that has just come from another node.
func (s *Session) backdatingFor(age base.Timestamp) txn.Backdating {
	ago := -time.Duration(age) * time.Microsecond
	switch {
	case s.process.Forwarded:
		return txn.Backdating{At: time.Now().Add(ago), QuietSince: s.pingedAt.Add(ago + snapshotSlack)}
	case age == justAsked:
		return txn.Backdating{At: time.Now()}
	}
	return s.tx.asked
}

// pingBeforeAge comes before a request is sent.
func (r *router) pingBeforeAge(ctx context.Context) error {
	if !r.remote.stale || !r.local.sendsAge() {
		return nil
	}
	_, err := r.remote.link.Run(ctx, &forward.Request{Op: forward.Ping}, forward.Client{})
	return err
}

// outlastSlack ends a statement on its client's node. It takes the time of the snapshot from before that statement.
func (r *router) outlastSlack(before time.Time) {
	if at := r.local.tx.asked.At; !at.IsZero() && !at.Equal(before) {
		time.Sleep(max(time.Until(at.Add(snapshotSlack)), 1))
	}
}
