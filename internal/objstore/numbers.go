package objstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base/codec"
)

// NumberTerm is how long one object reserves a node's number. All nodes must agree on it, since it names the objects.
const NumberTerm = 10 * time.Minute

var reservationFormat = codec.Format{Magic: "VNUM", Version: 1}

// ReservationHolder decodes the reservation of a number.
func ReservationHolder(object []byte) ([]byte, error) { return reservationFormat.Open(object) }

func numberName(number uint32, at time.Time) string {
	return fmt.Sprintf("%s%d-node-%d", probePrefix, at.Truncate(NumberTerm).Unix(), number)
}

// ReserveNumber reserves a node's number for this term and the next, and returns false if another holder has either.
func (c *Client) ReserveNumber(ctx context.Context, number uint32, holder string) (bool, error) {
	var terms errgroup.Group
	now, reservation := c.clock.Wall(), codec.End(append(reservationFormat.Begin(len(holder)), holder...))
	whole := func(stored []byte) error { // a damaged read must not pass for another's reservation
		_, err := ReservationHolder(stored)
		return err
	}
	for _, at := range []time.Time{now, now.Add(NumberTerm)} {
		terms.Go(func() error {
			return c.unwatched().Create(WithPriority(ctx, PriorityLog), numberName(number, at), reservation, whole)
		})
	}
	err := terms.Wait()
	if _, taken := errors.AsType[*TakenError](err); taken {
		return false, nil
	}
	return err == nil, err
}

// DiscardOldReservation deletes one whose term is long past. A later Probe deletes any that it misses.
func (c *Client) DiscardOldReservation(ctx context.Context, number uint32) {
	c.unwatched().discard(ctx, []string{numberName(number, c.clock.Wall().Add(-2*NumberTerm))})
}

// ReserveTag reserves for ever a part of the values of UUID_SHORT(), and returns false if that has been done before.
func (c *Client) ReserveTag(ctx context.Context, tag uint64) (bool, error) {
	holder := rand.Text()
	err := c.Create(WithPriority(ctx, PriorityLog), fmt.Sprintf("system/tag/%06x", tag), codec.End(append(reservationFormat.Begin(len(holder)), holder...)), nil)
	if errors.Is(err, ErrExists) {
		return false, nil
	}
	return err == nil, err
}
