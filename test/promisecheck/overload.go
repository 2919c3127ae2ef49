package main

import (
	"regexp"
	"slices"
)

// startOverload adds clients that never rest, and that try again at once when they are refused.
// They are judged as all others are, so a refusal that had any effect breaks a rule.
func startOverload() {
	n := *overload / 8
	if n+*crowd > 0 {
		save(&Entry{Type: "flood", Start: now()})
	}
	spawn(2*n, "main", 0, mix(false))
	spawn(n, "main", 0, (*worker).hot)
	spawn(n, "main", 0, (*worker).careless)
	spawn(4*n, work, 0, (*worker).flood)
	spawn(*crowd, work, 0, (*worker).markTwice)
}

// flood inserts rows that nobody else wants, so that it waits for cores and for the log, and never for a lock.
func (w *worker) flood() {
	if w.one(2) { // the join costs the node far more than the client, so that it is the node that saturates
		w.finish(w.do("INSERT INTO marks SELECT ?, MIN(CRC32(a.n * b.n)) MOD 1 FROM nums a, nums b", w.batch("flood", 1).ID))
		return
	}
	w.markTwice()
}

func (w *worker) markTwice() {
	e := w.batch("flood in a transaction", 2)
	w.transact(w.step("INSERT INTO marks VALUES (?, 0)", e.ID), w.step("INSERT INTO marks VALUES (?, 1)", e.ID))
}

// bestRate returns the most acknowledged commits a second that any half minute had.
func bestRate(entries []*Entry) (best int) {
	const seconds = 30
	windows := map[int64]int{}
	for _, e := range entries {
		if e.Outcome == committed && (len(e.Writes) > 0 || e.Type == "batch" && e.Rows > 0) {
			for i := range int64(seconds) {
				windows[e.End/1e6+i]++
			}
		}
	}
	for _, n := range windows {
		best = max(best, n/seconds)
	}
	return best
}

var neverRefused = regexp.MustCompile(`^(BEGIN$|COMMIT|ROLLBACK|ALTER|CREATE|DROP|RENAME|TRUNCATE|USE|KILL|SELECT 1$|CALL varve)`)

var (
	opens    = regexp.MustCompile(`^(BEGIN|START TRANSACTION[A-Z ]*)$`)
	usesRows = regexp.MustCompile(`^(INSERT|UPDATE|DELETE|REPLACE|SELECT .* FOR (UPDATE|SHARE))[^;]*$`)
)

// usedRowsBefore says whether a statement's transaction had written or locked, which leaves no Read in the record.
func usedRowsBefore(e *Entry, s Step) (used bool) {
	open := false
	for _, earlier := range e.succeeded {
		switch {
		case earlier.Start >= s.Start:
		case earlier.SQL == "COMMIT", earlier.SQL == "ROLLBACK":
			open, used = false, false
		case opens.MatchString(earlier.SQL):
			open, used = true, false
		case open && usesRows.MatchString(earlier.SQL):
			used = true
		}
	}
	return used && s == e.Steps[0] // or an earlier error may have ended it
}

// refusal judges a refusal for overload by docs/cluster.md. That it had no effect is judged as for any other.
func (v *verdict) refusal(e *Entry, s Step) {
	v.counts["refusals for overload"]++
	const rule = "an overloaded node refuses only "
	switch {
	case s.Code != 50001, neverRefused.MatchString(s.SQL), usedRowsBefore(e, s), e.Type == "txn" && e.Kind != "branch" && slices.ContainsFunc(e.Reads, func(r Read) bool { return r.Sent < s.Start }):
		v.fail(rule+"new transactions", e, "%s: %s", s.SQL, s.Reply)
	case (e.Type == "txn" || e.Type == "batch") && e.Kind != "branch" && e.DB != "main" && e.DB != work:
		v.fail(rule+"large pools", e, "%s: %s", s.SQL, s.Reply)
	}
}
