package quota

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

const mebibyte = 1 << 20

// message is a reservation whose growth a test can watch.
type message struct {
	*Reservation
	outcome chan error
}

func send(t *testing.T, p *Packets, from Sender, mebibytes ...int64) message {
	m := message{p.NewReservation(), make(chan error, 1)}
	go func() {
		var err error
		for i := 0; i < len(mebibytes) && err == nil; i++ {
			err = m.Grow(t.Context(), from, mebibytes[i]*mebibyte)
		}
		m.outcome <- err
	}()
	synctest.Wait()
	return m
}

func (m message) expect(t *testing.T, read bool) message {
	t.Helper()
	synctest.Wait()
	if got := len(m.outcome) > 0; got != read {
		t.Fatalf("the message has been read: %v", got)
	}
	return m
}

var evil, fern = Sender{Account: "evil", Database: "e"}, Sender{Account: "fern", Database: "f"}

func TestOneTenantsPacketsDoNotHoldUpAnothers(t *testing.T) {
	for name, pieces := range map[string][]int64{"in one piece": {1000}, "in several": {16, 16, 16, 16, 16}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := NewPackets(80 * mebibyte)
				first := send(t, p, evil, pieces...).expect(t, true)
				second := send(t, p, evil, 1).expect(t, false)
				other := send(t, p, fern, 20).expect(t, true)
				first.Release()
				second.expect(t, true).Release()
				other.Release()
				if len(p.used) > 0 || p.overdraft != nil {
					t.Errorf("left %v", p.used)
				}
			})
		})
	}
}

func TestPacketsBorrowMemoryOnlyWhileItIsSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spare := int64(80 * mebibyte)
		p := NewPackets(80 * mebibyte).Borrowing(func() int64 { return spare })
		first, second := send(t, p, fern, 100).expect(t, true), send(t, p, fern, 10).expect(t, true)
		spare = 0
		third := send(t, p, fern, 1).expect(t, false)
		if err := first.Grow(t.Context(), fern, 16*mebibyte); err != nil || first.charged != 100*mebibyte {
			t.Errorf("a message that had begun is charged %d bytes: %v", first.charged, err)
		}
		second.Release()
		third.expect(t, false)
		first.Release()
		third.expect(t, true).Release()
		if len(p.used) > 0 || p.overdraft != nil {
			t.Errorf("left %v", p.used)
		}
	})
}

func TestAnAccountHasOneShareWhateverItsDatabases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPackets(80 * mebibyte)
		send(t, p, evil, 60).expect(t, true)
		send(t, p, Sender{Account: "evil", Database: "other"}, 10).expect(t, true)
		send(t, p, Sender{Account: "evil"}, 10).expect(t, false)
		send(t, p, Sender{Account: "fern"}, 10).expect(t, true)
	})
}

func TestSmallPacketsDoNotStarveALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPackets(80 * mebibyte)
		first := send(t, p, fern, 30).expect(t, true)
		large := send(t, p, fern, 50).expect(t, false)
		small := send(t, p, fern, 1).expect(t, false)
		first.Release()
		large.expect(t, true)
		small.expect(t, true)
	})
}

func TestMessagesThatHaveBegunDoNotWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPackets(80 * mebibyte)
		a, b := send(t, p, fern, 30), send(t, p, fern, 30)
		done := make(chan error)
		for _, m := range []message{a, b} {
			go func() {
				defer m.Release()
				done <- errors.Join(m.Grow(t.Context(), fern, 30*mebibyte), m.Grow(t.Context(), fern, 30*mebibyte))
			}()
		}
		if err := errors.Join(<-done, <-done); err != nil {
			t.Error(err)
		}
	})
}

func TestEachKindOfLockHasAReserveForOneMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPackets(80 * mebibyte)
		send(t, p, fern, 60).expect(t, true)
		for _, holding := range []Holding{HoldsTransaction, HoldsSessionLocks} {
			holder := Sender{fern.Account, fern.Database, holding}
			send(t, p, holder, 100).expect(t, false)
			first := send(t, p, holder, 16).expect(t, true)
			second := send(t, p, holder, 16).expect(t, false)
			first.Release()
			second.expect(t, true)
		}
	})
}

func TestAWaitForPacketMemoryEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPackets(80 * mebibyte)
		send(t, p, fern, 50)
		large := send(t, p, fern, 50)
		time.Sleep(PacketWaitLimit / 2)
		behind := send(t, p, fern, 1).expect(t, false)
		if err := <-large.outcome; !errors.Is(err, ErrNoPacketMemory) || large.Held() {
			t.Errorf("got %v", err)
		}
		behind.expect(t, true)
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		if err := large.Grow(ended, fern, 50*mebibyte); !errors.Is(err, context.Canceled) {
			t.Errorf("got %v", err)
		}
	})
}
