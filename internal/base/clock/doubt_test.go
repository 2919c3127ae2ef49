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
		if !c.MayHaveThawed() || len(c.Doubts()) == 0 {
			t.Error("a reply that was on its way during the freeze outvoted the first after it")
		}
		c.Observe(time.Now(), c.Now())
		if c.MayHaveThawed() || len(c.Doubts()) > 0 {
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
			if c.OnTrial() {
				t.Fatal("wrong dates were accepted, although no two came in a row")
			}
			if len(c.Doubts()) == 0 {
				t.Fatal("late replies wore out the doubt")
			}
		}
		c.Observe(time.Now(), c.Now())
		if c.MayHaveThawed() || len(c.Doubts()) > 0 {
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
			time.Sleep(thawSpan + time.Second)
		},
		"for longer than a run lasts": func(*Checked, Instant) { time.Sleep(freshFor + time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := NewChecked(Runtime())
				c.Observe(time.Now(), c.Now())
				beforeFreeze := c.Now()
				hear := func() {
					for i := range thawDates {
						time.Sleep(10 * time.Millisecond)
						c.Observe(time.Now().Add(30*time.Second), c.Now())
						if len(c.Doubts()) == 0 || !c.MayHaveThawed() && !c.OnTrial() {
							t.Fatalf("reply %d ended the doubt, although it bore it out", i)
						}
					}
				}
				hear()
				interlude(c, beforeFreeze)
				for range 60 {
					hear()
				}
				if !c.OnTrial() {
					t.Error("the store's dates were never accepted")
				}
			})
		})
	}
}

// The first dates show their lead only to half a second, so a later one can seem ahead though nothing has changed.
func TestUnderNTPASlowReplyHoldsUpCommitsOnlyIfTheDatesHaveLeapt(t *testing.T) {
	for _, leap := range []time.Duration{0, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c := NewChecked(Sampled{Clock: Runtime(), Every: time.Minute})
			date := func() time.Time { return time.Now().Add(17900 * time.Millisecond).Truncate(time.Second) }
			for range rivalReplies {
				c.Observe(date(), c.Now())
			}
			sent := c.Now()
			time.Sleep(2100 * time.Millisecond)
			c.Observe(date().Add(leap), sent)
			if c.MayHaveThawed() != (leap > 0) {
				t.Errorf("after a leap of %v, MayHaveThawed is %v", leap, c.MayHaveThawed())
			}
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
		if c.MayHaveThawed() || len(c.Doubts()) == 0 {
			t.Errorf("MayHaveThawed is %v, and the doubts are %v", c.MayHaveThawed(), c.Doubts())
		}
		c.Observe(date(), c.Now())
		if len(c.Doubts()) > 0 {
			t.Error("a later reply did not withdraw the doubt")
		}
	})
}
