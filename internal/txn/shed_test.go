package txn

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/txn/contention"
)

// Whoever cannot be expected to try again cheaply waits, even while others are turned away.
func TestWhoIsTurnedAway(t *testing.T) {
	client := func() *Client { return &Client{Connections: func() int { return small.pool }} }
	read := func(access Access) statement {
		return func(ctx context.Context, t *Txn) (uint64, error) {
			_, err := t.Get(ctx, hotPhoto, access)
			return 0, err
		}
	}
	batch := func(ctx context.Context, t *Txn) (uint64, error) {
		for i := range contention.MaxExpendableLocks {
			if _, err := t.Get(ctx, []byte("batch"+strconv.Itoa(i)), explicit); err != nil {
				return 0, err
			}
		}
		return read(explicit)(ctx, t)
	}
	for _, c := range []struct {
		name string
		orm  bool
		opts Options
		work statement
		shed bool
	}{
		{"a locking read", false, Options{Client: client()}, read(explicit), true},
		{"an autocommit statement", false, Options{Client: client(), OneShot: true}, read(explicit), false},
		{"a batch", false, Options{Client: client()}, batch, false},
		{"a shared lock", false, Options{Client: client()}, read(Access{Mode: Share, Explicit: true}), false},
		{"the node's own work", false, Options{}, read(explicit), false},
		{"a plain read, where others go on to write", true, Options{Client: client()}, read(Access{}), false},
	} {
		t.Run(c.name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				shed := false
				o := small.with("", func(o *overload) { o.others, o.orm = 300, c.orm })
				o.extra = func(a *application) {
					time.Sleep(1500 * ms)
					for range 10 {
						time.Sleep(7 * ms) // the last probe has just left the queue, and so has made room for exactly one
						tx := a.Begin(c.opts)
						_, err := c.work(a.ctx, tx)
						shed = shed || errors.Is(err, ErrShed)
						tx.Abort()
					}
				}
				o.run(w, 1, 2500*ms)
				if shed != c.shed || w.Stats().Shed == 0 {
					w.Errorf("turned away: %v, of %d in all", shed, w.Stats().Shed)
				}
			})
		})
	}
}

func TestAHotRowIsListedUntilItCools(t *testing.T) {
	inWorld(t, func(w *world) {
		var during []HotRow
		o := small.with("", func(o *overload) {
			o.extra = func(*application) {
				time.Sleep(1500 * ms)
				during = w.HotRows()
			}
		})
		o.run(w, 1, 2*time.Second)
		if len(during) != 1 || string(during[0].Key) != string(hotPhoto) || !during[0].Shedding || during[0].Shed == 0 {
			w.Errorf("in the overload: %+v", during)
		}
		time.Sleep(contention.ForgetTime)
		if after := w.HotRows(); len(after) > 0 {
			w.Errorf("after it: %+v", after)
		}
	})
}
