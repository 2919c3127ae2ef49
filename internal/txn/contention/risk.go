package contention

// Handing a row on early is a bet, and a lost one sends its followers back to their clients. While the row keeps up, only
// a safe bet is worth that. Once it falls behind, a few retries are far better than a queue that grows without limit.

// risk is the share of a row's latest few dozen bets that were lost, or would have been.
type risk float32

const (
	// Above hopelessRisk, those who are sent back would take the row's time faster than the bets save it.
	hopelessRisk risk = 0.35
	// A doubtful bet needs riskyQueue waiters, and one more for each that is lost in a hundred.
	riskyQueue = 4
)

func (r risk) after(lost bool) risk {
	const memory = 32
	if lost {
		return r + (1-r)/memory
	}
	return r - r/memory
}

// worthTaking reports whether so many waiters call for a bet that is not safe.
func (r risk) worthTaking(waiters int) bool {
	return r < hopelessRisk && waiters >= riskyQueue+int(100*r)
}
