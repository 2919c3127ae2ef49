package suspension

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/cluster/rpc"
)

// Machines also fail by themselves, and are killed, whatever they are running. So a death counts against a
// statement only on evidence: see weight. A suspension starts narrow and short. It grows quickly, which
// is what stops an account that goes on ending nodes.
const (
	weightBesideShortage = 1
	// A kill by hand during a large query looks just like a kill for its size. So that weighs
	// little while the cluster can afford to find out, and more once the next would end its last node.
	weightSwelled           = 1
	weightSwelledAtLastNode = 2
	weightCrash             = 2
	weightShortOfMemory     = 4

	// window is the longest time from one death, or from the end of the suspension that it
	// caused, to a death that counts as the next in a row.
	window = 15 * time.Minute

	// A suspension lasts firstHold, times holdGrowth for each unit of weight above its threshold.
	firstHold  = 30 * time.Second
	holdGrowth = 3
	// leastProvenHold is for a suspension that rests on a crash report, and so is no guess. It must outlast a slow
	// restart, or a client that retries would end the next node before the last is back.
	leastProvenHold = 5 * time.Minute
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
	{wholeAccount: false, deaths: 2, weight: 2 * weightCrash},
	{wholeAccount: true, deaths: 3, weight: 4 * weightCrash},
}

// verdict is what follows from a ledger at one time. It is never modified.
type verdict struct {
	held      map[string][]*Hold // by account; one of the whole account comes first
	strikes   map[strike]bool
	lastNode  bool      // it was reached by a node that had no other in touch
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
	proven      bool   // by a crash report
	likelier    string // if it was only beside a shortage, the account of the likeliest cause
}

// run is a series of one account's strikes in a row.
type run struct {
	strikes []timedStrike
	weight  int
}

// judge decides what is suspended.
func (l ledger) judge(now time.Time, lastNode bool) *verdict {
	v := &verdict{lastNode: lastNode, held: map[string][]*Hold{}, strikes: map[strike]bool{}}
	byAccount := map[string][]timedStrike{}
	for _, r := range l {
		if !r.Dead || r.expired(now) {
			continue
		}
		if until := r.at.Add(window); until.After(v.waryUntil) {
			v.waryUntil = until
		}
		for _, s := range r.Suspects {
			if s.weight(lastNode) == 0 || slices.Contains(r.Released, s.Account) {
				continue
			}
			timed := timedStrike{strike{r.Node, s.Account, s.Shape}, r.at.Add(-s.Age), r.at, s.weight(lastNode || r.LeftOne), s.Crashed, r.likelierThan(s)}
			v.strikes[timed.strike] = true
			byAccount[s.Account] = append(byAccount[s.Account], timed)
		}
	}
	for account, strikes := range byAccount {
		if holds := holdsFor(strikes, now); holds != nil {
			v.held[account] = holds
		}
	}
	return v
}

func (r record) likelierThan(s suspect) (account string) {
	if i := slices.IndexFunc(r.Suspects, func(s suspect) bool { return s.ShortOfMemory }); i >= 0 && s.BesideShortage {
		return r.Suspects[i].Account
	}
	return ""
}

// weight is zero for a statement that was merely running, such as earlier builds report.
func (s suspect) weight(lastNode bool) int {
	switch {
	case s.ShortOfMemory:
		return weightShortOfMemory
	case s.Crashed:
		return weightCrash
	case s.Swelled && lastNode:
		return weightSwelledAtLastNode
	case s.Swelled:
		return weightSwelled
	case s.BesideShortage:
		return weightBesideShortage
	}
	return 0
}

// holdsFor returns the suspensions of one account that are in force: the longest of each scope.
func holdsFor(strikes []timedStrike, now time.Time) (holds []*Hold) {
	slices.SortFunc(strikes, func(a, b timedStrike) int {
		return cmp.Or(a.died.Compare(b.died), cmp.Compare(a.shape, b.shape))
	})
	for _, rule := range rules {
		for _, run := range rule.heaviestRuns(strikes) {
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
func (r rule) heaviestRuns(strikes []timedStrike) []run {
	runs := make([]run, len(strikes))
	for i, s := range strikes {
		var best run
		for _, earlier := range runs[:i] {
			if r.continues(earlier, s) && earlier.weight > best.weight {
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

// holdAfter returns the length of the suspension that a run earns, which may be zero. A shape that is proven fatal gets no second try.
func (r rule) holdAfter(run run) time.Duration {
	if (len(run.strikes) < r.deaths || run.weight < r.weight) && (r.wholeAccount || !run.last().proven) || run.explainedByAnother() {
		return 0
	}
	length := firstHold
	for range run.weight - r.weight {
		length = min(length*holdGrowth, recordLife)
	}
	if run.last().proven {
		return max(length, leastProvenHold)
	}
	return length
}

// explainedByAnother reports whether one account was the likelier cause of every death. That account
// is suspended first, and only a death without it shows that the guess was wrong.
func (r run) explainedByAnother() bool {
	account := r.last().likelier
	return account != "" && !slices.ContainsFunc(r.strikes, func(s timedStrike) bool { return s.likelier != account })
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

// holdOn returns the suspension that covers a statement, if any.
func (v *verdict) holdOn(account, shape string) *Hold {
	for _, hold := range v.held[account] {
		if hold.WholeAccount || hold.Statement == shape {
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
