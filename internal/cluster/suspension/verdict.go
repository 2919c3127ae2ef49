package suspension

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/cluster/rpc"
)

// Machines also fail by themselves, and then an innocent statement is a suspect. So a death
// weighs as much as there is evidence that a statement caused it, and a suspension starts
// narrow and short. It grows quickly, which is what stops an account that goes on ending nodes.
const (
	weightVanished      = 1 // as in a power cut, a partition or a pause
	weightProcessEnded  = 2 // as in a crash, but also in kill -9
	weightShortOfMemory = 4

	// window is the longest time from one death, or from the end of the suspension that it
	// caused, to a death that counts as the next in a row.
	window = 15 * time.Minute

	// A suspension lasts firstHold, times holdGrowth for each unit of weight above its threshold.
	firstHold  = 30 * time.Second
	holdGrowth = 3
)

// rule says which deaths in a row lead to a suspension.
type rule struct {
	// wholeAccount means that each death must have a suspect of a new shape, and that all of the
	// account's statements are refused. Otherwise the shape is always the same, and only it is refused.
	wholeAccount bool
	deaths       int
	weight       int
}

var rules = [...]rule{
	{wholeAccount: false, deaths: 2, weight: 2 * weightProcessEnded},
	{wholeAccount: true, deaths: 3, weight: 4 * weightProcessEnded},
}

// verdict is what follows from a ledger at one time. It is never modified.
type verdict struct {
	held      map[string][]*Hold // by account; one of the whole account comes first
	strikes   map[strike]bool
	waryUntil time.Time // the end of the window after the latest death
}

// strike is one suspect at one death.
type strike struct {
	node           rpc.ID
	account, shape string
}

type timedStrike struct {
	strike
	began, died time.Time
	weight      int
}

// run is a series of one account's strikes in a row.
type run struct {
	strikes []timedStrike
	weight  int
}

// judge decides what is suspended.
func (l ledger) judge(now time.Time) *verdict {
	v := &verdict{held: map[string][]*Hold{}, strikes: map[strike]bool{}}
	byAccount := map[string][]timedStrike{}
	var unexplained []time.Time
	for _, r := range l {
		if !r.Dead || r.expired(now) {
			continue
		}
		if until := r.at.Add(window); until.After(v.waryUntil) {
			v.waryUntil = until
		}
		if len(r.Suspects) == 0 {
			unexplained = append(unexplained, r.at)
		}
		for _, s := range r.Suspects {
			if slices.Contains(r.Released, s.Account) {
				continue
			}
			timed := timedStrike{strike{r.Node, s.Account, s.Shape}, r.at.Add(-s.Age), r.at, r.weightAgainst(s)}
			v.strikes[timed.strike] = true
			byAccount[s.Account] = append(byAccount[s.Account], timed)
		}
	}
	for account, strikes := range byAccount {
		if holds := holdsFor(strikes, unexplained, now); holds != nil {
			v.held[account] = holds
		}
	}
	return v
}

func (r record) weightAgainst(s suspect) int {
	switch {
	case s.ShortOfMemory: // a node that is running out may freeze before it is killed
		return weightShortOfMemory
	case r.Vanished:
		return weightVanished
	}
	return weightProcessEnded
}

// holdsFor returns the suspensions of one account that are in force: the longest of each scope.
func holdsFor(strikes []timedStrike, unexplained []time.Time, now time.Time) (holds []*Hold) {
	slices.SortFunc(strikes, func(a, b timedStrike) int {
		return cmp.Or(a.died.Compare(b.died), cmp.Compare(a.shape, b.shape))
	})
	for _, rule := range rules {
		for _, run := range rule.heaviestRuns(strikes, unexplained) {
			if length := rule.holdAfter(run); length > 0 && now.Before(run.last().died.Add(length)) {
				holds = append(holds, run.hold(rule.wholeAccount, length))
			}
		}
	}
	slices.SortFunc(holds, func(a, b *Hold) int {
		return cmp.Or(cmp.Compare(a.scope(), b.scope()), b.Until.Compare(a.Until))
	})
	return slices.CompactFunc(holds, func(a, b *Hold) bool { return a.scope() == b.scope() })
}

// heaviestRuns returns, for each strike in order of time, the heaviest run that ends with it.
//
// Every death in between that had no suspect at all takes one off a run's weight, since it
// shows that nodes are failing for some other reason.
func (r rule) heaviestRuns(strikes []timedStrike, unexplained []time.Time) []run {
	runs := make([]run, len(strikes))
	for i, s := range strikes {
		var best run
		for _, earlier := range runs[:i] {
			if !r.continues(earlier, s) {
				continue
			}
			earlier.weight -= countBetween(unexplained, earlier.last().died, s.died)
			if earlier.weight > best.weight {
				best = earlier
			}
		}
		runs[i] = run{append(slices.Clone(best.strikes), s), best.weight + s.weight}
	}
	return runs
}

// continues reports whether a strike is the next in a row. Its statement must have begun after
// the last death, as a retry does. So machines that lose power together count once.
func (r rule) continues(earlier run, s timedStrike) bool {
	last := earlier.last()
	if s.node == last.node || !s.began.After(last.died) || s.died.Sub(last.died) > r.holdAfter(earlier)+window {
		return false
	}
	seen := slices.ContainsFunc(earlier.strikes, func(e timedStrike) bool { return e.shape == s.shape })
	return seen != r.wholeAccount
}

// holdAfter returns the length of the suspension that a run earns, which may be zero.
func (r rule) holdAfter(run run) time.Duration {
	if len(run.strikes) < r.deaths || run.weight < r.weight {
		return 0
	}
	length := firstHold
	for range run.weight - r.weight {
		length = min(length*holdGrowth, recordLife)
	}
	return length
}

func countBetween(times []time.Time, from, to time.Time) (n int) {
	for _, t := range times {
		if t.After(from) && t.Before(to) {
			n++
		}
	}
	return n
}

func (r run) last() timedStrike { return r.strikes[len(r.strikes)-1] }

func (r run) hold(wholeAccount bool, length time.Duration) *Hold {
	last := r.last()
	hold := &Hold{Account: last.account, WholeAccount: wholeAccount, Statement: last.shape, Since: last.died, Until: last.died.Add(length)}
	for _, s := range r.strikes {
		hold.Nodes = append(hold.Nodes, s.node.Address())
	}
	return hold
}

// holdOn returns the suspension that covers a statement, if any. It calls shape only for an account that has one.
func (v *verdict) holdOn(account string, shape func() string) *Hold {
	for _, hold := range v.held[account] {
		if hold.WholeAccount || hold.Statement == shape() {
			return hold
		}
	}
	return nil
}

// lapsed reports whether any of its suspensions has ended.
func (v *verdict) lapsed(now time.Time) bool {
	for _, holds := range v.held {
		if slices.ContainsFunc(holds, func(h *Hold) bool { return !now.Before(h.Until) }) {
			return true
		}
	}
	return false
}

// has reports whether it includes a suspension of the same account and scope.
func (v *verdict) has(hold *Hold) bool {
	return slices.ContainsFunc(v.held[hold.Account], func(h *Hold) bool { return h.scope() == hold.scope() })
}

// holds returns all its suspensions, in order of account.
func (v *verdict) holds() (holds []*Hold) {
	for _, account := range slices.Sorted(maps.Keys(v.held)) {
		holds = append(holds, v.held[account]...)
	}
	return holds
}
