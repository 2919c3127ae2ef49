package wal

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/objstore"
)

// A waiver is what an operator stores in place of a log's last segment, to give up
// the commits that only it held. It is plain text, so that any client of the store can write one.
const waiver = "given up"

var errWaived = errors.New("has been given up, but the log builds on it")

func isWaiver(data []byte) bool { return string(bytes.TrimSpace(data)) == waiver }

// Waivers is how many segments have been given up at the end of a log.
type Waivers int

// Wait returns for how long after a log has ended its writer may still acknowledge a commit that has been given up. That takes
// two waivers, since the late win of one segment vouches for another: see sender.report. Whoever would do without
// those commits for good must wait that long, and then read the log again. It is a tenth over, as clocks differ.
func (w Waivers) Wait() time.Duration {
	if w < 2 {
		return 0
	}
	return vouchLimit + vouchLimit/10
}

// Recover is Tail for a successor, and one epoch. If the epoch's last segment, but for a closing one, has been given up,
// the log ends with the one before. It seals the empty slots between the two, so that no stale
// 404 can pass over a segment, and every successor finds the same end.
func (l Log) Recover(ctx context.Context, e Epoch, after base.Commit) (_ []Group, waivers Waivers, _ error) {
	tail, err := l.Tail(ctx, []Epoch{e}, after)
	if !errors.Is(err, errWaived) {
		return tail, 0, err
	}
	for ; e.Last > e.Floor; e.Last-- {
		err := l.Store.Create(ctx, l.slotName(e.Number, e.Last), seal, l.occupantCheck(e.Number, e.Last))
		taken, isTaken := errors.AsType[*objstore.TakenError](err)
		if !isTaken {
			if err != nil {
				return nil, 0, err
			}
		} else if isWaiver(taken.Data) {
			waivers++
		} else if closedSlot(taken.Data) == 0 {
			break
		} else if tail, err := l.Tail(ctx, []Epoch{e}, after); !errors.Is(err, errWaived) { // a slot of its trail must not be sealed as an empty one
			return tail, max(waivers, 1), err
		}
	}
	tail, err = l.Tail(ctx, []Epoch{e}, after)
	return tail, max(waivers, 1), err // the first reading met one, even if it has gone since
}
