package wal

import (
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

// Nothing points to a log's last segment, so if that is deleted, the log only seems to end earlier. A log that has fallen
// quiet therefore sends one closing segment, which has no records and builds on the last that has. Whichever
// of the two is lost, no commit vanishes unnoticed. To its readers, it is a renewal of the lease like any other.

// CloseAfter is for how long a log is quiet before it is closed. One whose commits are further apart sends two segments for each.
const CloseAfter = 500 * time.Millisecond

// closingNonce marks a closing segment. All the records before it had been reported as durable when it was first sent, so its
// win acknowledges nothing. A successor may therefore pass over it without a wait, if those records have been given up.
const closingNonce = 0

// closedSlot returns the base of a closing segment, or zero for anything else. Whoever passes over the one must account for the other.
func closedSlot(data []byte) base.Slot {
	if s, err := DecodeSegment(data); err == nil && s.Nonce == closingNonce && len(s.Groups) == 0 && len(s.Trail) > 0 {
		return s.Trail[0]
	}
	return 0
}

// planClosing takes in the highest win so far, and whether its records have been reported.
// If they have not, the sender has asked for a renewal, which does as well.
func (p *pipeline) planClosing(now clock.Instant, won *flight, reported bool) {
	p.closeFrom = never
	if won.last > won.durable && reported {
		p.closeFrom = now.Add(CloseAfter)
	}
}

// closingDue returns when an idle log wants a closing segment. Nobody waits for that, so it is not hedged.
func (p *pipeline) closingDue() clock.Instant {
	if f := p.closer(); f != nil && f.flying {
		return never
	}
	return p.closeFrom
}

// closer returns the newest flight if that has no records, and so would close the log. Otherwise it returns nil.
func (p *pipeline) closer() *flight {
	if n := len(p.flights); n > 0 && p.flights[n-1].last == p.flights[n-1].durable {
		return p.flights[n-1]
	}
	return nil
}
