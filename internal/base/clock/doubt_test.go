package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAReplyFromBeforeAFreezeDoesNotWithdrawTheDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewChecked(Runtime())
		c.Observe(time.Now(), c.Now())
		date, sent := time.Now(), c.Now()
		time.Sleep(100 * time.Millisecond)
		c.Observe(time.Now().Add(30*time.Second), c.Now())
		c.Observe(date, sent)
		if len(c.Doubts()) == 0 {
			t.Error("a reply that was on its way during the freeze outvoted the first after it")
		}
		c.Observe(time.Now(), c.Now())
		if len(c.Doubts()) > 0 {
			t.Error("a later reply did not outvote one wrong date")
		}
	})
}

// One server of a slow store is ahead. The right dates answer requests that were sent before the first wrong one came.
func TestLateRepliesStillBreakARunOfWrongDates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewChecked(Runtime())
		c.Observe(time.Now(), c.Now())
		sent := c.Now()
		for range 10 {
			time.Sleep(500 * time.Millisecond)
			c.Observe(time.Now().Add(30*time.Second), c.Now())
			c.Observe(time.Now(), sent)
			if c.Status().State != Agreed {
				t.Fatal("wrong dates were accepted, although no two came in a row")
			}
			if len(c.Doubts()) == 0 {
				t.Fatal("late replies wore out the doubt")
			}
		}
		c.Observe(time.Now(), c.Now())
		if len(c.Doubts()) > 0 {
			t.Error("a later reply did not outvote the wrong dates")
		}
	})
}

func TestAClockThatIsSetForwardWantsANewReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine := NewFaulty(Runtime())
		c := NewChecked(machine)
		c.Observe(time.Now(), c.Now())
		sent := c.Now()
		time.Sleep(100 * time.Millisecond)
		machine.Set(5*time.Second, 0)
		if c.FreshFor() > 0 {
			t.Error("the estimate is still fresh")
		}
		c.Observe(time.Now(), sent)
		if c.FreshFor() > 0 {
			t.Error("a reply that was already on its way renewed the estimate")
		}
		c.Observe(time.Now(), c.Now())
		if c.FreshFor() != freshFor {
			t.Error("a new reply did not renew the estimate")
		}
	})
}

// A thawed machine gets a burst of replies, too close together to be accepted, and then the store falls silent.
func TestASilentStoreDoesNotWearOutADoubt(t *testing.T) {
	for name, interlude := range map[string]func(c *Checked, beforeFreeze Instant){
		"after a late reply": func(c *Checked, beforeFreeze Instant) {
			c.Observe(time.Now(), beforeFreeze)
			time.Sleep(4 * time.Second)
		},
		"for longer than a run lasts": func(*Checked, Instant) { time.Sleep(freshFor + time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := NewChecked(Runtime())
				c.Observe(time.Now(), c.Now())
				beforeFreeze := c.Now()
				hear := func() {
					for i := range 6 {
						time.Sleep(10 * time.Millisecond)
						c.Observe(time.Now().Add(30*time.Second), c.Now())
						if len(c.Doubts()) == 0 {
							t.Fatalf("reply %d ended the doubt, although it bore it out", i)
						}
					}
				}
				hear()
				interlude(c, beforeFreeze)
				for range 60 {
					hear()
				}
				if c.Status().State != Upheld {
					t.Error("the store's dates were never accepted")
				}
			})
		})
	}
}

func TestUnderNTPASlowReplyThatFitsAFreezeStillOpensADoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewChecked(Sampled{Clock: Runtime(), Every: time.Minute})
		date := func() time.Time { return time.Now().Add(50 * time.Millisecond).Truncate(time.Second) }
		c.Observe(date(), c.Now())
		sent := c.Now()
		time.Sleep(2500 * time.Millisecond)
		c.Observe(date().Add(time.Second), sent)
		if len(c.Doubts()) == 0 {
			t.Error("there is no doubt")
		}
		time.Sleep(300 * time.Millisecond)
		c.Observe(date(), c.Now())
		if len(c.Doubts()) > 0 {
			t.Error("a later reply did not withdraw the doubt")
		}
	})
}

// A time daemon that the node cannot ask mends a thawed clock gradually, so the dates come back though the clock was wrong.
func TestDatesThatCreepBackWithdrawNoDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewChecked(Runtime())
		c.Observe(time.Now(), c.Now())
		c.SurelyFreshFor()
		for behind := 5 * time.Second; behind > -5*time.Second; behind -= 5 * time.Millisecond {
			time.Sleep(70 * time.Millisecond)
			c.Observe(time.Now().Add(max(behind, 0)).Truncate(time.Second), c.Now())
		}
		if d := c.Doubts(); len(d) != 1 || d[0].Until.IsZero() || d[0].Within < 5*time.Second {
			t.Errorf("the doubts are %v", d)
		}
	})
}

// The dates are half a second ahead throughout, so a doubt is open when some of them are a day out.
func TestWildDatesThatLeapBackDoNotWidenAnOpenDoubt(t *testing.T) {
	for _, wild := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		for _, replies := range []int{1, 30} {
			synctest.Test(t, func(t *testing.T) {
				c := NewChecked(Runtime())
				hear := func(ahead time.Duration, replies int) {
					for range replies {
						time.Sleep(130 * time.Millisecond)
						c.Observe(time.Now().Add(ahead).Truncate(time.Second), c.Now())
					}
				}
				hear(0, 20)
				c.SurelyFreshFor()
				hear(500*time.Millisecond, 20)
				date, sent := time.Now(), c.Now()
				hear(wild, replies)
				c.Observe(date, sent) // which may be from before a freeze
				if d := c.Doubts(); len(d) != 1 || d[0].Within < wild.Abs() || time.Until(Latest(c)) < wild {
					t.Errorf("while the dates are %v out, the doubts are %v, and it may be %v", wild, d, Latest(c))
				}
				hear(500*time.Millisecond, 20)
				if d := c.Doubts(); len(d) != 1 || d[0].Within > 2*MaxError || time.Until(Latest(c)) > MaxError {
					t.Errorf("after %d dates that were %v out, the doubts are %v, and it may be %v", replies, wild, d, Latest(c))
				}
			})
		}
	}
}

// The machine was frozen for two minutes, and a time daemon mends its clock gradually.
func TestWildDatesThatCreepBackStillWidenTheDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewChecked(Runtime())
		c.Observe(time.Now(), c.Now())
		c.SurelyFreshFor()
		for behind := 2 * time.Minute; behind > 0; behind -= 50 * time.Millisecond {
			time.Sleep(700 * time.Millisecond)
			c.Observe(time.Now().Add(behind).Truncate(time.Second), c.Now())
		}
		if d := c.Doubts(); len(d) == 0 || d[0].Within < 2*time.Minute {
			t.Errorf("the doubts are %v", d)
		}
	})
}
