package db_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

// givePeers gives the node two witnesses whose clocks run on through s.freeze.
func (s timed) givePeers() (dismiss func()) {
	checked, began := s.env.Store.Clock(), s.store.Wall()
	read := func(ctx context.Context) (clock.Told, error) {
		return clock.Told{At: clock.Instant(time.Hour + s.store.Wall().Sub(began))}, clock.Sleep(ctx, time.Millisecond)
	}
	dismiss = checked.Convene(s.env.Store.Witness())
	clock.PanelOf(checked).SetPeers([]*clock.Witness{{Read: read}, {Read: read}})
	time.Sleep(1100 * time.Millisecond)
	return dismiss
}

// request is write for a client, whose statement waits for a witness.
func (s timed) request(value string) base.Timestamp {
	s.ok(clock.PanelOf(s.env.Store.Clock()).Check(s.t.Context()))
	return s.write(value)
}

func TestAPeerPutsTheTimeForwardOverAFreeze(t *testing.T) {
	for _, frozen := range []time.Duration{400 * time.Millisecond, 3 * time.Second, 30 * time.Second, time.Hour} {
		for _, setAtThaw := range []bool{false, true} {
			test := func(s timed) {
				dismiss := s.givePeers()
				defer dismiss()
				s.request("before")
				time.Sleep(100 * time.Millisecond)
				during := s.freeze(frozen)
				if setAtThaw {
					s.machine.Set(frozen, 0)
				}
				for i := range 60 {
					if i == 40 {
						s.setClock()
					}
					began := s.store.Wall()
					if at := s.request(fmt.Sprint(i)).Time(); at.Before(began.Add(-5*time.Millisecond)) || at.After(s.store.Wall()) {
						s.t.Fatalf("after a freeze of %v, commit %d was sent at %v, and dated %v", frozen, i, began, at)
					}
					time.Sleep(370 * time.Millisecond)
				}
				if _, err := s.restore(during); err == nil {
					s.wantAsOf(during, "before")
				}
				s.wantAsOf(s.request("after")+1, "after")
			}
			withClocks(t, test)
			withNTP(t, 0, func(s timed, _ *kernel) { test(s) })
		}
	}
}

// The node hears one date after the freeze, which is too coarse to show it.
func TestAQuietNodeLeavesNoShortFreezeUnseen(t *testing.T) {
	for name, end := range map[string]func(s timed, thaw func()){
		"has a peer, and dies at once": func(s timed, thaw func()) {
			defer s.givePeers()()
			thaw()
			s.request("thawed")
			s.Abort()
		},
		"is stopped at once": func(s timed, thaw func()) {
			thaw()
			s.write("thawed")
			s.ok(s.Close(s.t.Context()))
			s.env.Close(s.t.Context())
		},
		"dies after some seconds": func(s timed, thaw func()) {
			thaw()
			s.write("thawed")
			for range 3 {
				time.Sleep(time.Second)
				s.ok(s.env.WatchClock(s.t.Context()))
			}
			s.Abort()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withClocks(t, func(s timed) {
				var during base.Timestamp
				s.write("before")
				time.Sleep(time.Second)
				end(s, func() { during = s.freeze(300 * time.Millisecond) })
				s = s.successor(s.ID())
				if _, err := s.restore(during); err == nil {
					s.wantAsOf(during, "before")
				}
			})
		})
	}
}

func TestCheckingAQuietNodesCommitsEndsAndRaisesNoDoubt(t *testing.T) {
	withEachHabit(t, func(start func() timed) {
		s := start()
		watch := func(seconds int) {
			for range seconds {
				time.Sleep(time.Second)
				s.ok(s.env.WatchClock(s.t.Context()))
			}
		}
		for range 20 {
			s.write("meanwhile")
			watch(7)
		}
		watch(600)
		idle := s.env.Store.Stats()
		watch(60)
		if after := s.env.Store.Stats(); after != idle {
			s.t.Errorf("an idle node's requests went from %+v to %+v", idle, after)
		}
		if doubts := s.env.Store.Clock().Doubts(); len(doubts) > 0 {
			s.t.Errorf("the doubts are %v", doubts)
		}
	})
}

// What the dates show depends on where in their second the requests fall.
func TestARestoreSeesAnErrorJustOverTheTolerance(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 30 * time.Millisecond {
		withClocks(t, func(s timed) {
			s.write("before")
			time.Sleep(3*time.Second + phase)
			during := s.freeze(115 * time.Millisecond)
			s.write("thawed")
			s.wantDoubt(during)
		})
	}
}

func TestARestoreSeesAShortFreezeOfAQuietNodeBesideEachService(t *testing.T) {
	withEachHabit(t, func(start func() timed) {
		s := start()
		for range 5 {
			s.write("before")
			time.Sleep(3330 * time.Millisecond)
			during := s.freeze(350 * time.Millisecond)
			s.write("thawed")
			s.wantDoubt(during)
			s.ok(s.Close(s.t.Context()))
			s.store.Set(0, 0)
			s = start()
		}
	})
}

// The node's clock is right, but no NTP says so. The store renews its Date late in each second.
func TestAPeerShowsThatALaggingDateIsTheStoresError(t *testing.T) {
	for _, elsewhere := range []bool{true, false} {
		withClocks(t, func(s timed) {
			checked := s.env.Store.Clock()
			s.store.Set(-700*time.Millisecond, 0)
			var at base.Timestamp
			for range 60 {
				at = s.write("meanwhile")
				time.Sleep(730 * time.Millisecond)
				checked.AgreesWith(clock.PeerTime{Asked: checked.Now(), Heard: checked.Now(), Told: time.Now(), Elsewhere: elsewhere})
			}
			if _, err := s.restore(at + 1); (err == nil) != elsewhere {
				s.t.Errorf("with a peer that is elsewhere (%v), a restore gave %v", elsewhere, err)
			}
		})
	}
}
