package clock

import "time"

// An HTTP date is in whole seconds, and services differ in how they get from their clock to it. A date that is read in
// the wrong way looks just like a clock that is a second out. The name that a server gives itself is only a hint, since
// emulators take Amazon's name and proxies remove it. So a store's habit is learnt by comparing its dates with each
// other. This machine's time of day has no part in that, so no error of it can pass for a habit of the store's.
// journal/how-stores-date-replies.md has the evidence.

// Dating is what the sender of a request knows of how the reply's date was made.
type Dating int

const (
	// RoundedDown dates are made in the usual way.
	RoundedDown Dating = iota
	// Stale dates are rounded down from a time that is up to a second old, because the server renews its Date header only once a second.
	Stale
	// ClaimsAmazon is for a server that calls itself Amazon S3. The real one rounds the dates of its successes and of
	// its objects up, and its errors have Stale dates.
	ClaimsAmazon
	// Unknown is for any other server.
	Unknown
)

// Date is the date on a reply.
type Date struct {
	Time    time.Time
	Dating  Dating
	Success bool
}

// Span is the times that a date can stand for.
type Span struct {
	Earliest time.Time
	Length   time.Duration
}

// habit is how a store's dates are read.
type habit int

const (
	roundsDown habit = iota
	likeAmazon
	maybeAmazon // the store says so, but has yet to show it
	alwaysStale
)

func (h habit) read(d Date) Span {
	switch {
	case d.Dating == RoundedDown || d.Dating != Stale && h == roundsDown:
		return Span{d.Time, dateResolution}
	case d.Dating == Stale || h == alwaysStale || !d.Success:
		return Span{d.Time, 2 * dateResolution}
	case h == likeAmazon:
		return Span{d.Time.Add(-dateResolution), dateResolution}
	}
	return Span{d.Time.Add(-dateResolution), 2 * dateResolution}
}

const (
	// Amazon dates an error before the success that it follows, and never dates a success as early as the error
	// that it follows. The first is a vote for that habit, and the second is votesAgainst against it. A store that
	// does not use Amazon's name needs votesIfUnnamed. maxVotes bounds the count in both directions.
	votesAgainst, votesIfUnnamed, maxVotes = 4, 4, 12
	// Successes are stale once their dates have gone back in staleAfter different seconds. A clock
	// that is set back does so in only one. The count lapses after staleFor successes.
	staleAfter, staleFor = 3, 1000
)

// mark is the latest date of one kind of reply, and when it was first heard.
type mark struct {
	date    time.Time
	heard   Instant
	counted bool // a success has gone back from it
}

// precedes reports whether the mark was heard just before a request was sent, and is no earlier than the date on its reply.
// A date that is far earlier, or that comes far later, is from a clock that has been set back, and says nothing of rounding.
func (m *mark) precedes(date time.Time, sent Instant) bool {
	return m.heard <= sent && sent.Sub(m.heard) <= MaxError && !date.After(m.date) && m.date.Sub(date) <= MaxError
}

func (m *mark) advance(date time.Time, now Instant) {
	if date.After(m.date) || m.date.Sub(date) > MaxError {
		*m = mark{date: date, heard: now}
	}
}

// habitWatch learns a store's habit.
type habitWatch struct {
	habit            habit
	success, failure mark
	succeeded        bool // the last reply did
	staleReplies     bool // the store says that its replies are
	votes            int
	wentBack         int
	sinceWentBack    int
}

func (w *habitWatch) roundsUp() bool { return w.habit == likeAmazon || w.habit == maybeAmazon }

// hear takes in the date on a reply that arrived now.
func (w *habitWatch) hear(d Date, sent, now Instant) {
	w.succeeded = d.Success
	if d.Success {
		w.hearSuccess(d.Time, sent, now)
	} else {
		if w.success.precedes(d.Time, sent) && d.Time.Before(w.success.date) {
			w.votes = min(w.votes+1, maxVotes)
		}
		w.failure.advance(d.Time, now)
	}
	switch claims := d.Dating == ClaimsAmazon; {
	case w.wentBack >= staleAfter:
		w.habit = alwaysStale
	case w.votes >= votesIfUnnamed || claims && w.votes > 0:
		w.habit = likeAmazon
	case claims && w.votes == 0:
		w.habit = maybeAmazon
	default:
		w.habit = roundsDown
	}
}

func (w *habitWatch) hearSuccess(date time.Time, sent, now Instant) {
	if w.failure.precedes(date, sent) {
		w.votes = max(w.votes-votesAgainst, -maxVotes)
	}
	w.sinceWentBack++
	// The clocks of two servers may differ by Tolerance.
	if w.success.precedes(date, sent.Add(-Tolerance)) && date.Before(w.success.date) && !w.success.counted {
		w.wentBack, w.sinceWentBack, w.success.counted = w.wentBack+1, 0, true
	} else if w.sinceWentBack > staleFor {
		w.wentBack = 0
	}
	w.success.advance(date, now)
}

// readDateLocked learns from a date, and returns what it stands for.
func (c *Checked) readDateLocked(d Date, sent, now Instant) Span {
	before := c.dates.habit
	c.dates.staleReplies = c.dates.staleReplies || d.Dating == Stale
	if d.Dating == ClaimsAmazon || d.Dating == Unknown {
		c.dates.hear(d, sent, now)
	}
	narrowed := before == maybeAmazon && c.dates.habit != alwaysStale
	if b := c.belief.Load(); b != nil && c.dates.habit != before && !narrowed { // the earlier dates were misread
		widened := *b
		widened.earliest, widened.latest = b.earliest.Add(-MaxError), b.latest.Add(MaxError)
		c.belief.Store(&widened)
		c.rival, c.lead = rival{}, lead{}
		c.audit.forgetMisreadDates()
	}
	return c.dates.habit.read(d)
}

// RoundsUp reports whether the store seems to round the dates of its successes, and of its objects, up.
func (c *Checked) RoundsUp() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.dates.roundsUp()
}

// Request is a kind of request to the store.
type Request int

const (
	FailingRead Request = iota // which is the cheapest
	SuccessfulRead
	Write
)

// BestDated returns the cheapest request whose reply has the store's most exact kind of date.
// While it is uncertain whether the store is like Amazon, reads that fail and succeed take turns.
func (c *Checked) BestDated() Request {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch w := &c.dates; {
	case w.staleReplies:
		return Write
	case w.habit == likeAmazon, w.habit == maybeAmazon && !w.succeeded:
		return SuccessfulRead
	}
	return FailingRead
}
