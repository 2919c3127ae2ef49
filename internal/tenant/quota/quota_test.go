package quota

import (
	"errors"
	"testing"
)

func seatsOf(t *testing.T, shares *Shares, name string, n int) (seats []*Seat) {
	for range n {
		seat := shares.NewSeat()
		if err := seat.Move(name); err != nil {
			t.Fatal(err)
		}
		seats = append(seats, seat)
	}
	return seats
}

func TestSessionsAreLimitedPerTenant(t *testing.T) {
	shares := New(Limits{Sessions: 2})
	a, b := seatsOf(t, shares, "a", 2), seatsOf(t, shares, "b", 2)
	if err := b[0].Move("a"); !errors.Is(err, ErrFull) {
		t.Errorf("a third: %v", err)
	}
	a[0].Close()
	if err := b[0].Move("a"); err != nil {
		t.Error(err)
	}
	for _, seat := range append(a, b...) {
		seat.Close()
	}
	if len(shares.tenants) > 0 {
		t.Errorf("left %v", shares.tenants)
	}
}
