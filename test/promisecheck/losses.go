package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"
)

// Once a transaction is lost, nothing that uses rows may run, and no commit may succeed, until ROLLBACK or BEGIN.
// The exception is 1213 from a write, a locking read or a COMMIT, after which MySQL's clients start again at once.
// It does not cover their prepare, whose error some drivers keep to themselves.

var (
	mayDeadlock     = regexp.MustCompile(`^(INSERT|UPDATE|DELETE|REPLACE|COMMIT)|FOR (UPDATE|SHARE)`)
	mayOpen         = regexp.MustCompile(`^(BEGIN|START TRANSACTION|SET autocommit = 0|LOCK TABLES|CALL (settle|toggle|handle|falter))`)
	acknowledgement = regexp.MustCompile(`^(BEGIN|ROLLBACK)$`)
	// A driver or a framework may keep the errors of these to itself, as it may those of a prepare.
	incidental = regexp.MustCompile(`^(SHOW|EXPLAIN|SAVEPOINT|ROLLBACK TO|USE|SET (@|time_zone)|SELECT (1|DATABASE\(\))$)`)
)

// noteLoss keeps track of whether the session must say ROLLBACK or BEGIN before it goes on.
func (s *session) noteLoss(q string, err error) {
	switch {
	case err == nil && acknowledgement.MatchString(q):
		s.lost = false
	case s.lost, !ended(err), code(err) == 1213 && mayDeadlock.MatchString(q) && !errors.Is(err, errInPrepare):
	case slices.ContainsFunc(s.e.Steps, func(step Step) bool { return mayOpen.MatchString(step.SQL) }):
		s.lost, s.e.Lost = true, s.e.Steps[len(s.e.Steps)-1].End
	}
}

// repeatsLoss says whether a statement was refused for a loss that its client had been told of. Such an error comes at once.
func repeatsLoss(e *Entry, s Step) bool {
	acknowledged := slices.ContainsFunc(e.succeeded, func(a Step) bool {
		return a.Start >= e.Lost && a.End <= s.Start && acknowledgement.MatchString(a.SQL)
	})
	// Only a loss that was itself in doubt may be repeated so.
	wasInDoubt := slices.ContainsFunc(e.Steps, func(a Step) bool { return a.End == e.Lost && a.Code == 50002 })
	return e.Lost != 0 && s.Start >= e.Lost && !acknowledged && !acknowledgement.MatchString(s.SQL) &&
		(slices.Contains([]int{1213, 50001, 50003, 50004}, s.Code) || s.Code == 50002 && wasInDoubt)
}

// retellsLoss says whether a ROLLBACK failed as docs/errors.md says that it must. Its transaction may have been shown provisional
// reads, for which a success would vouch, and only the command before it, which the application may not hear from, has told of the loss.
func (v *verdict) retellsLoss(e *Entry, s Step) bool {
	if s.SQL != "ROLLBACK" || s.Code <= 0 {
		return false
	}
	var lost *Entry
	var last Step
	for _, other := range v.all {
		if other.Session != e.Session {
			continue
		}
		if other.Steps == nil && other.Start < s.Start && other.Start > last.Start { // the judge has kept none of its steps
			lost, last = other, Step{Start: other.Start}
		}
		for _, step := range slices.Concat(other.Steps, other.succeeded) {
			if step.Start < s.Start && step.Start > last.Start {
				lost, last = other, step
			}
		}
	}
	if lost == nil || last.Code != s.Code || lost.Lost != last.End || !lost.Hasty && (lost.DB != "piped" || lost.Durable) {
		return false
	}
	return last.Reply == fmt.Sprintf("%s, %v", s.Reply, errInPrepare) || last.Reply == s.Reply && incidental.MatchString(last.SQL)
}

// acknowledgeLoss ends a lost transaction in either way. BEGIN would commit whatever was wrongly left of it.
func (w *worker) acknowledgeLoss() {
	if w.lost && !w.dead {
		defer save(w.begin("other", "tidy"))
		w.dead = w.one(2) && w.exec("BEGIN") != nil || w.exec("ROLLBACK") != nil
	}
}

// checkUsable requires a session that has obeyed the rule to be served once the faults are over, unless it was disconnected.
func (w *worker) checkUsable() {
	if w.session == nil || w.dead {
		return
	}
	e := w.begin("other", "last")
	got := "served"
	for start := time.Now(); ended(w.exec("SELECT k FROM main.reg WHERE k = 0")) && !w.dead; time.Sleep(time.Second) {
		if time.Since(start) > time.Minute {
			got = e.Steps[len(e.Steps)-1].Reply
			break
		}
	}
	observe("a session outlasts its errors", fmt.Sprint("session ", w.id, " on node", e.Node), got, "served")
}
