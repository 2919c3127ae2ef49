package suspension

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/peer"
)

const (
	// An account is held off after this many deaths in a row, if it was running a statement
	// of the same shape at each, or else after the second number.
	deathsBySameStatement = 2
	deathsByAnyStatement  = 3
	// window is the longest time between two deaths that count as in a row.
	window = 15 * time.Minute
	// holdLife is how long a death counts against an account, and so bounds a hold.
	holdLife = 24 * time.Hour

	maxRecords = 256
)

// suspect is a statement that may be about to end its node.
type suspect struct {
	Account string
	Shape   string
	Age     time.Duration // at the time of its report
}

// record is the latest that is known of a node that a witness has lost.
type record struct {
	Node peer.ID
	Seq  uint64 // of the node's report. The record with the highest wins.
	// Dead is false once the node itself has refuted the record.
	Dead     bool
	Suspects []suspect
	Released []string // accounts that this death no longer counts against

	// at is when the node was last heard. It travels as Ago, so that no two clocks are compared.
	at  time.Time
	Ago time.Duration
}

func (r record) expired(now time.Time) bool {
	return now.Sub(r.at) > holdLife || len(r.Suspects) == 0 && now.Sub(r.at) > window
}

// ledger is a state-based CRDT: ledgers that have merged the same records are equal, in whatever order they did.
type ledger map[peer.ID]record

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
		merged.Released = union(old.Released, r.Released)
	}
	l[r.Node] = merged
	l.evict()
	_, kept := l[r.Node]
	return kept && (!known || merged.Seq != old.Seq || len(merged.Released) != len(old.Released))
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
	maps.DeleteFunc(l, func(_ peer.ID, r record) bool { return r.expired(now) })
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

// verdict is what follows from a ledger. It is never modified.
type verdict struct {
	held      map[string]*Hold
	strikes   map[strike]bool
	waryUntil time.Time // the end of the window after the latest death
}

// strike is one suspect at one death.
type strike struct {
	node           peer.ID
	account, shape string
}

type timedStrike struct {
	strike
	began, died time.Time
}

// judge decides who is held off.
func (l ledger) judge(now time.Time) *verdict {
	v := &verdict{held: map[string]*Hold{}, strikes: map[strike]bool{}}
	byAccount := map[string][]timedStrike{}
	for _, r := range l {
		if !r.Dead || r.expired(now) {
			continue
		}
		if until := r.at.Add(window); until.After(v.waryUntil) {
			v.waryUntil = until
		}
		for _, s := range r.Suspects {
			if !slices.Contains(r.Released, s.Account) {
				timed := timedStrike{strike{r.Node, s.Account, s.Shape}, r.at.Add(-s.Age), r.at}
				v.strikes[timed.strike], byAccount[s.Account] = true, append(byAccount[s.Account], timed)
			}
		}
	}
	for account, strikes := range byAccount {
		if run := damningRun(strikes); run != nil {
			last := run[len(run)-1]
			hold := &Hold{Account: account, Statement: last.shape, Since: last.died}
			for _, s := range run {
				hold.Nodes = append(hold.Nodes, s.node.Address())
			}
			v.held[account] = hold
		}
	}
	return v
}

// damningRun returns enough of one account's strikes in a row to hold it off, or nil.
//
// A strike follows another only if its statement began after the other's death. A retry does.
// The statements on several machines that lose power together do not, and so count once.
func damningRun(strikes []timedStrike) []timedStrike {
	slices.SortFunc(strikes, func(a, b timedStrike) int { return a.died.Compare(b.died) })
	for _, sameShape := range []bool{true, false} {
		needed := deathsByAnyStatement
		if sameShape {
			needed = deathsBySameStatement
		}
		longest := make([][]timedStrike, len(strikes)) // the longest run that ends with each
		for i, s := range strikes {
			var best []timedStrike
			for j, earlier := range strikes[:i] {
				follows := s.node != earlier.node && s.began.After(earlier.died) && s.died.Sub(earlier.died) <= window
				if follows && (!sameShape || s.shape == earlier.shape) && len(longest[j]) > len(best) {
					best = longest[j]
				}
			}
			longest[i] = append(slices.Clone(best), s)
			if len(longest[i]) >= needed {
				return longest[i]
			}
		}
	}
	return nil
}
