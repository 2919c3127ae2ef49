package suspension

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/cluster/rpc"
)

const (
	// recordLife is how long a death is remembered.
	recordLife = 24 * time.Hour
	maxRecords = 256
)

// suspect is a statement that may be about to end its node, or that has.
type suspect struct {
	Account string
	Shape   string
	Age     time.Duration // at the time of its report
	// ShortOfMemory says that the node is over its memory limit, and passed it while this statement ran.
	ShortOfMemory bool `json:",omitempty"`
	// BesideShortage says the same of a statement that is not the likeliest cause.
	BesideShortage bool `json:",omitempty"`
	// Swelled says that the node is within its limit, but larger than ever, and that this statement holds much of that.
	Swelled bool `json:",omitempty"`
	// Crashed says that the node's crash report names this statement.
	Crashed bool `json:",omitempty"`
}

// record is the latest that is known of a node that a witness has lost.
type record struct {
	Node rpc.ID
	Seq  uint64 // of the node's report. The record with the highest wins.
	// Dead is false once the node itself has refuted the record.
	Dead     bool
	Suspects []suspect
	Released []string // accounts that this death no longer counts against
	// LeftOne says that some node has since been the last, so that a suspension which that began is not ended by a restart.
	LeftOne bool `json:",omitempty"`

	// at is when the node was last heard. It travels as Ago, so that no two clocks are compared.
	at  time.Time
	Ago time.Duration
}

func (r record) expired(now time.Time) bool {
	return now.Sub(r.at) > recordLife || !r.Dead && now.Sub(r.at) > window
}

// ledger is a state-based CRDT: ledgers that have merged the same records are equal, in whatever order they did.
type ledger map[rpc.ID]record

// merge reports whether r told it anything new.
func (l ledger) merge(r record, now time.Time) bool {
	old, known := l[r.Node]
	if r.expired(now) || known && r.Seq < old.Seq && !(r.Dead && old.Dead) {
		return false
	}
	merged := r
	if known && r.Seq <= old.Seq {
		merged = old
	}
	// Witnesses may differ on a node's last report. A release holds whichever it was made on.
	if r.Dead && old.Dead {
		merged.Released, merged.LeftOne = union(old.Released, r.Released), old.LeftOne || r.LeftOne
	}
	l[r.Node] = merged
	l.evict()
	_, kept := l[r.Node]
	return kept && (!known || merged.Seq != old.Seq || len(merged.Released) != len(old.Released) || merged.LeftOne != old.LeftOne)
}

// noteLastNode is for a node that has no other in touch, which means little unless one has died since it started. It reports whether it changed a record.
func (l ledger) noteLastNode(started time.Time) (changed bool) {
	accusing := slices.DeleteFunc(slices.Collect(maps.Values(l)), func(r record) bool { return len(r.Suspects) == 0 })
	if !slices.ContainsFunc(accusing, func(r record) bool { return r.at.After(started) }) {
		return false
	}
	for _, r := range accusing {
		changed, r.LeftOne = changed || !r.LeftOne, true
		l[r.Node] = r
	}
	return changed
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// evict makes room by dropping the oldest record, if possible one that accuses nobody.
func (l ledger) evict() {
	if len(l) <= maxRecords {
		return
	}
	victim := slices.MinFunc(slices.Collect(maps.Values(l)), func(a, b record) int {
		return cmp.Or(cmp.Compare(min(len(a.Suspects), 1), min(len(b.Suspects), 1)), a.at.Compare(b.at))
	})
	delete(l, victim.Node)
}

// expire reports whether it dropped any record.
func (l ledger) expire(now time.Time) bool {
	before := len(l)
	maps.DeleteFunc(l, func(_ rpc.ID, r record) bool { return r.expired(now) })
	return len(l) < before
}

// release returns the accounts that it has cleared. The name may leave out the host.
func (l ledger) release(name string) (released []string) {
	for node, r := range l {
		for _, s := range r.Suspects {
			user := s.Account[:max(0, strings.LastIndex(s.Account, "@"))]
			if (name == s.Account || name == user) && !slices.Contains(r.Released, s.Account) {
				r.Released, released = union(r.Released, []string{s.Account}), union(released, []string{s.Account})
			}
		}
		l[node] = r
	}
	return released
}
