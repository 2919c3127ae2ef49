package main

import (
	"errors"
	"testing"

	"github.com/go-sql-driver/mysql"
)

func TestAClientKnowsWhenItOwesARollback(t *testing.T) {
	class40 := func(code uint16) error { return &mysql.MySQLError{Number: code, SQLState: [5]byte([]byte("40000"))} }
	for _, c := range []struct {
		before, fails string
		err           error
		owes          bool
	}{
		{"BEGIN", "SELECT 1", class40(50001), true},
		{"BEGIN", "SELECT k FROM reg", class40(1213), true},
		{"BEGIN", "COMMIT", class40(50002), true},
		{"SET autocommit = 0", "UPDATE reg", class40(50001), true},
		{"BEGIN", "UPDATE reg", class40(1213), false},
		{"BEGIN", "UPDATE reg", errors.Join(class40(1213), errInPrepare), true},
		{"BEGIN", "SELECT k FROM reg FOR UPDATE", class40(1213), false},
		{"BEGIN", "COMMIT", class40(1213), false},
		{"BEGIN", "UPDATE reg", &mysql.MySQLError{Number: 1205}, false},
		{"SELECT 1", "UPDATE reg", class40(50001), false},
	} {
		s := &session{e: &Entry{}}
		s.note(c.before, now(), "", nil)
		s.note(c.fails, now(), "", c.err)
		if s.lost != c.owes {
			t.Errorf("%v: lost is %v", c, s.lost)
		}
		s.note("ROLLBACK", now(), "", nil)
		if s.lost {
			t.Errorf("%v: still lost after ROLLBACK", c)
		}
	}
}

func TestOnlyARefusalForAKnownLossMayTimeOutAtOnce(t *testing.T) {
	for _, c := range []struct {
		q      string
		lost   int64
		broken bool
	}{{"COMMIT", 41e6, false}, {"COMMIT", 0, true}, {"COMMIT", 43e6, true}, {"BEGIN", 41e6, true}, {"ROLLBACK", 41e6, true}} {
		move := &Entry{Type: "fault", Kind: "move", Start: 40e6, End: 80e6}
		e := &Entry{Type: "other", Lost: c.lost, Steps: []Step{{c.q, 42e6, 43e6, "Error: context deadline exceeded", 50001}}}
		if got := judge([]*Entry{move, e}).broken; len(got) > 0 != c.broken {
			t.Errorf("%v: the broken rules are %v", c, got)
		}
	}
}

func TestAKnownLossExcusesNoNewDoubtAndNothingAfterItsRollback(t *testing.T) {
	loss, rollback := Step{"SELECT 1", 1, 2, "", 50001}, Step{"ROLLBACK", 3, 4, "", 0}
	for _, c := range []struct {
		before  []Step
		code    int
		repeats bool
	}{
		{[]Step{loss}, 50001, true}, {[]Step{loss}, 50002, false}, {[]Step{loss, rollback}, 50001, false},
		{[]Step{{"COMMIT", 1, 2, "", 50002}}, 50002, true},
	} {
		last := Step{"COMMIT", 5, 6, "", c.code}
		if got := repeatsLoss((&Entry{Lost: loss.End, Steps: append(c.before, last)}).withOnlyFailures(), last); got != c.repeats {
			t.Errorf("%v: got %v", c, got)
		}
	}
}

func TestARollbackMayOnlyRetellALossThatTheApplicationMayHaveMissed(t *testing.T) {
	const (
		timeout  = "Error 50004 (40000): lease not confirmed: context deadline exceeded"
		prepared = timeout + ", in its prepare"
	)
	piped := Entry{DB: "piped", Session: 7, Lost: 42e6, Timeout: 1e6}
	for _, c := range []struct {
		name     string
		lost     Entry
		q, reply string
		between  []*Entry
		broken   bool
	}{
		{"a prepare in a pipelined database", piped, "UPDATE ctr", prepared, nil, false},
		{"SHOW in a pipelined database", piped, "SHOW TABLES", timeout, nil, false},
		{"provisional reads", Entry{DB: "main", Hasty: true, Session: 7, Lost: 42e6, Timeout: 1e6}, "UPDATE ctr", prepared, nil, false},
		{"no provisional reads", Entry{DB: "main", Session: 7, Lost: 42e6, Timeout: 1e6}, "UPDATE ctr", prepared, nil, true},
		{"durable reads", Entry{DB: "piped", Durable: true, Session: 7, Lost: 42e6, Timeout: 1e6}, "UPDATE ctr", prepared, nil, true},
		{"a write that told of the loss", piped, "UPDATE ctr", timeout, nil, true},
		{"another error", piped, "UPDATE ctr", "Another deadline, in its prepare", nil, true},
		{"another session's loss", Entry{DB: "piped", Session: 8, Lost: 42e6, Timeout: 1e6}, "UPDATE ctr", prepared, nil, true},
		{"no open transaction", Entry{DB: "piped", Session: 7, Timeout: 1e6}, "UPDATE ctr", prepared, nil, true},
		{"a later transaction", piped, "UPDATE ctr", prepared, []*Entry{{Session: 7, Start: 42.5e6}}, true},
		{"a loss that itself came early", Entry{DB: "piped", Session: 7, Lost: 42e6, Timeout: 2e6}, "UPDATE ctr", prepared, nil, true},
	} {
		c.lost.Steps = []Step{{c.q, 41e6, 42e6, c.reply, 50004}}
		move := &Entry{Type: "fault", Kind: "slow-move", Start: 40e6, End: 80e6}
		rollback := &Entry{DB: c.lost.DB, Session: 7, Start: 43e6, Timeout: 1e6, Steps: []Step{{"ROLLBACK", 43e6, 43e6, timeout, 50004}}}
		if got := judge(append(c.between, move, &c.lost, rollback)).broken; len(got) > 0 != c.broken {
			t.Errorf("%s: the broken rules are %v", c.name, got)
		}
	}
}
