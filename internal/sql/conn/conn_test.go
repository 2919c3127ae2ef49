package conn

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/txnmode"
)

var commands = map[string]Command{
	"begin":      {Role: txnmode.Begin, Plain: true},
	"commit":     {Role: txnmode.Commit, Plain: true, Ends: true, Noticed: true},
	"rollback":   {Role: txnmode.Rollback, Plain: true, Ends: true},
	"select":     {Role: txnmode.Step, Plain: true, Noticed: true},
	"update":     {Role: txnmode.Step, Plain: true, Locks: true, MayWrite: true, Noticed: true},
	"update-var": {Role: txnmode.Step, Locks: true, MayWrite: true, Noticed: true}, // it reads a user variable
	"prepare":    {Role: txnmode.Step, Plain: true, Describes: true},
	"set":        {Role: txnmode.Aside},
	"use":        {Role: txnmode.Aside, Uses: true, Leaves: true},
}

var outcomes = map[string]error{
	"ok":       nil,
	"conflict": sqlerr.Conflict.New("conflict"),
	"failover": sqlerr.NotCommitted.New("failover"),
	"mistake":  sqlerr.Syntax.New("mistake"),
}

// client plays a session under autocommit, whose commands end as it is told.
type client struct {
	State
	provisional bool // its transactions show what is not durable
	closed      bool
	ranAlone    bool // the last command was run outside any transaction
}

func (c *client) step(e Event) (effects Effects) {
	effects = c.Step(e)
	c.closed = c.closed || effects.Disconnect
	return effects
}

// send takes one command through all its events. It reports whether the command was run, and its reply.
func (c *client) send(name string, outcome error, early, ahead bool) (ran bool, err error) {
	command := commands[name]
	behindLoss := c.TakePresumedLoss()
	if early {
		c.step(SentEarly{BehindLoss: behindLoss})
	}
	c.step(Received{Statement: &parse.Statement{}, Followed: ahead})
	effects := c.step(Arrived{command, ahead})
	ran, err, c.ranAlone = effects.Run, effects.Err, effects.Run && !c.Mode.Open()
	if ran {
		began := Transaction{Mode: c.Mode, Provisional: c.provisional}
		if sqlerr.EndsTransaction(outcome) || command.Ends {
			c.Mode = txnmode.Idle
		} else if name == "begin" && outcome == nil {
			c.Mode = txnmode.Explicit
		}
		if err = c.step(Ran{command, ahead, outcome, true, began}).Err; err == nil {
			err = outcome
		}
	}
	c.step(Answered{command, err, ahead})
	if err != nil && name == "begin" {
		c.step(OpenerFailed{Opening: parse.OpensOne, Err: err, Bounds: true, InTransaction: c.Mode.Open() || c.Mode == txnmode.Lost, SentAhead: ahead})
	}
	return ran, err
}

// TestTranscripts plays a client from text. Each line is a command, how it ends if it is run, and perhaps "early" if it was sent before the
// last reply had arrived, or "ahead" if more had been sent behind it.
func TestTranscripts(t *testing.T) {
	datadriven.RunTest(t, "testdata/transcripts", func(t *testing.T, d *datadriven.TestData) string {
		c := client{provisional: d.HasArg("provisional")}
		var out strings.Builder
		for line := range strings.Lines(d.Input) {
			words := strings.Fields(line)
			if words[0] == "reset" {
				c.step(Reset{})
				continue
			}
			ahead := slices.Contains(words, "ahead")
			ran, err := c.send(words[0], outcomes[words[1]], slices.Contains(words, "early"), ahead)
			reply := "OK"
			if err != nil {
				reply = fmt.Sprint(sqlerr.Translate(err).Num)
			}
			fmt.Fprintf(&out, "%s: %s, %s%s\n", words[0], map[bool]string{true: "run", false: "refused"}[ran], reply, map[bool]string{true: ", disconnected"}[c.closed])
		}
		return out.String()
	})
}

// TestNoWriteOfATransactionCommitsAlone tries every history of four commands. Its client believes in a transaction from when it sends BEGIN
// until it sends COMMIT or ROLLBACK, or hears that a write has met a conflict, as it would with MySQL.
func TestNoWriteOfATransactionCommitsAlone(t *testing.T) {
	var explore func(c client, believes, sentAhead bool, history string, left int)
	explore = func(c client, believes, sentAhead bool, history string, left int) {
		for _, name := range []string{"begin", "commit", "rollback", "select", "update", "prepare"} {
			for _, outcome := range []string{"ok", "conflict", "failover"} {
				for _, ahead := range []bool{false, true} {
					next, history := c, history+name+" "+outcome+map[bool]string{true: " ahead"}[ahead]+"; "
					wasCalm := next.Calm() && !(sentAhead && next.loss.presumedHeard)
					ran, err := next.send(name, outcomes[outcome], sentAhead, ahead)
					if name == "update" && believes && next.ranAlone {
						t.Fatalf("the last write ran outside a transaction: %s", history)
					} else if wasCalm && (!ran || err == nil && !next.Calm()) {
						t.Fatalf("the guards were calm, but acted on the last command: %s", history)
					}
					heardConflict := name == "update" && ran && sqlerr.Conflict.Is(err) && !ahead
					if left > 1 && !next.closed {
						explore(next, name == "begin" || believes && !commands[name].Ends && !heardConflict, ahead, history, left-1)
					}
				}
			}
		}
	}
	explore(client{}, false, false, "", 4)
}
