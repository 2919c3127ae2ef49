package failover

import (
	"maps"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

// duelMemory is how long a takeover counts as a sign of a duel.
const duelMemory = 5 * time.Minute

// FlapMemory is how soon a takeover that nobody could confirm must follow another to count as the next in a row.
const FlapMemory = time.Hour

// Retakes counts the times that this node has taken each database from each other node since it last heard
// from that node. Nodes that cannot hear each other take a database back and forth, so their counts rise.
// Honest failovers do not add up, since in between the loser hears the winner say that it serves.
//
// The zero Retakes is ready to use. Its caller serializes calls.
type Retakes struct {
	from   map[string]*retakes
	latest map[base.DatabaseID]Takeover
}

// Takeover is the replacement of one claim.
type Takeover struct {
	From  string
	Epoch base.Epoch
	At    clock.Instant
	// Unwitnessed counts the takeovers in a row, up to this one, that neither a witness nor etcd could confirm.
	// To hear the loser does not reset it, since that is what happens between the outages of a flapping link.
	Unwitnessed int
}

// unwitnessedBefore returns how many such takeovers the incumbent has lately outlived.
func (t Takeover) unwitnessedBefore(in *Incumbent) int {
	if t.From != in.Name() || in.Claim.Epoch <= t.Epoch || in.At.Sub(t.At) >= FlapMemory {
		return 0
	}
	return t.Unwitnessed
}

type retakes struct {
	counts map[base.DatabaseID]int
	last   clock.Instant
}

// Count returns the count for one database and one node.
func (r *Retakes) Count(now clock.Instant, id base.DatabaseID, from string) int {
	if past := r.from[from]; past != nil && now.Sub(past.last) < duelMemory {
		return past.counts[id]
	}
	return 0
}

// Latest returns the last takeover of a database that was counted, or the zero one.
func (r *Retakes) Latest(id base.DatabaseID) Takeover { return r.latest[id] }

// Add counts a takeover.
func (r *Retakes) Add(now clock.Instant, id base.DatabaseID, in *Incumbent) {
	from := in.Name()
	maps.DeleteFunc(r.from, func(_ string, past *retakes) bool { return now.Sub(past.last) >= duelMemory })
	if r.from == nil {
		r.from, r.latest = map[string]*retakes{}, map[base.DatabaseID]Takeover{}
	}
	latest := Takeover{From: from, Epoch: in.Claim.Epoch, At: now}
	if in.unwitnessable() {
		latest.Unwitnessed = r.latest[id].unwitnessedBefore(in) + 1
	}
	r.latest[id] = latest
	if r.from[from] == nil {
		r.from[from] = &retakes{counts: map[base.DatabaseID]int{}}
	}
	r.from[from].counts[id]++
	r.from[from].last = now
}

// Heard notes that a node has answered.
func (r *Retakes) Heard(from string) { delete(r.from, from) }
