package conn

import (
	"fmt"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/txnmode"
)

func parsed(t *testing.T, text string) *parse.Statement {
	t.Helper()
	st, err := parse.ParseOne(text, sqlparser.ParserOptions{})
	if err != nil {
		t.Fatal(err)
	}
	return st
}

// pipeliner plays a session in an open transaction, whose owner withholds each reply that it may.
type pipeliner struct {
	client
	unconfirmed bool // the owner's view
	marked      bool
}

func (p *pipeliner) step(t *testing.T, e Event) Effects {
	effects := p.client.step(e)
	if effects.Mark && p.marked || (effects.Unmark || effects.Void) && !p.marked {
		t.Fatalf("%T gives %+v, and marked is %t", e, effects, p.marked)
	}
	p.marked = (p.marked || effects.Mark) && !effects.Unmark
	return effects
}

// send reports whether the transaction was lost, or failed to commit, while it had unconfirmed replies.
func (p *pipeliner) send(t *testing.T, st *parse.Statement, outcome error, followed bool) (doomed bool) {
	p.step(t, Received{Statement: st, Followed: followed, InTransaction: true})
	var effects Effects
	if p.MayHold() {
		effects = p.step(t, Sending{st})
	}
	if effects.ConfirmHeld {
		p.step(t, Confirmed{outcome})
		doomed, p.unconfirmed = outcome != nil, false
		return doomed
	} else if p.unconfirmed && !p.Holding() {
		t.Fatalf("%s runs behind replies that are not confirmed, and has no part in their fate", st.Text)
	}
	ends := st.Is(parse.Ends) || sqlerr.EndsTransaction(outcome)
	doomed, p.unconfirmed = p.unconfirmed && ends && outcome != nil, effects.MayHold && outcome == nil
	if p.Holding() {
		p.step(t, Returned{Err: outcome, Bound: !ends, Withheld: p.unconfirmed})
	}
	return doomed
}

// This tries every pipeline of four statements.
func TestAHeldReplyLeavesOnlyOnceItIsConfirmedOrReplaced(t *testing.T) {
	var statements []*parse.Statement
	for _, text := range []string{"update t set n = 1", "select get_lock('a', 0)", "call p()", "commit", "rollback"} {
		statements = append(statements, parsed(t, text))
	}
	var explore func(p pipeliner, history string, left int)
	explore = func(p pipeliner, history string, left int) {
		for _, st := range statements {
			for _, outcome := range []string{"ok", "conflict", "mistake"} {
				for _, followed := range []bool{false, true} {
					next, history := p, fmt.Sprintf("%s%s %s %t; ", history, st.Text, outcome, followed)
					doomed := next.send(t, st, outcomes[outcome], followed)
					held, void := next.Held()
					if held != next.unconfirmed || held != next.marked || doomed != sqlerr.EndsTransaction(void) {
						t.Fatalf("held is %t, and the replies are replaced by %v: %s", held, void, history)
					} else if doomed && !st.Is(parse.Ends) && next.Mode != txnmode.Lost {
						t.Fatalf("the client may go on in a transaction that has ended: %s", history)
					} else if left > 1 && !doomed {
						explore(next, history, left-1)
					}
				}
			}
		}
	}
	explore(pipeliner{}, "", 4)
}

func TestOnlyAStatementThatTrailsACommitIsInDoubt(t *testing.T) {
	for _, c := range []struct {
		text       string
		samePacket bool
		outcome    string
		inDoubt    bool
	}{
		{"set autocommit = 1", false, "failover", true},
		{"show warnings", false, "failover", true},
		{"rollback", false, "failover", true},
		{"select n from t", true, "failover", true},
		{"select n from t", true, "conflict", false},
		{"select n from t", false, "failover", false},
		{"select price_of(1)", false, "failover", false},
		{"select get_lock('a', 0)", false, "failover", false},
		{"commit and chain", false, "failover", false},
	} {
		s := client{State: State{IsBuiltIn: func(name string) bool { return name != "price_of" }}}
		s.step(Received{Statement: parsed(t, "commit"), InTransaction: true})
		s.step(Finished{Committed: true})
		if c.samePacket {
			s.step(Continued{})
		}
		spared := s.step(Received{Statement: parsed(t, c.text)}).Spared
		err := s.step(Finished{Err: outcomes[c.outcome]}).Err
		if sqlerr.UnknownOutcome.Is(err) != c.inDoubt || spared != c.samePacket {
			t.Errorf("%+v: got %v, and spared is %t", c, err, spared)
		}
	}
}
