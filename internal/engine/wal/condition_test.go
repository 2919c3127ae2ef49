package wal_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/wal"
)

type condition func() (bool, error)

func (c condition) Holds(context.Context, *clock.Question) (bool, error) { return c() }

func holds() (bool, error) { return true, nil }

// lapsed leaves time for more records to be appended.
func lapsed() (bool, error) {
	time.Sleep(time.Millisecond)
	return false, nil
}

// newWitnessedWriter returns a writer whose witness answers one question for each value that is sent to answer, oldest first.
func (w *world) newWitnessedWriter(id byte) (_ *writer, _ *clock.Panel, answer chan<- bool) {
	checked, answers := clock.NewChecked(clock.Runtime()), make(chan bool)
	w.Cleanup(checked.Convene(&clock.Witness{Read: func(ctx context.Context) (clock.Told, error) {
		select {
		case <-answers:
		case <-ctx.Done():
		}
		return clock.Told{At: checked.Now()}, ctx.Err()
	}}))
	cfg := wal.WriterConfig{Epoch: firstEpoch, Pace: wal.DefaultPace, Clock: checked, NewID: w.newID, Logger: discard}
	created := &writer{Writer: w.log("writer", id).NewWriter(cfg), world: w}
	w.Cleanup(func() { created.Abort(base.ErrClosed) })
	return created, clock.PanelOf(checked), answers
}

func (w *writer) appendIf(c condition) base.Seq {
	payload := []byte{byte(len(w.payloads))}
	entry, err := w.Admit(wal.WithCondition(w.world.Context(), c), payload)
	w.world.must(err)
	commit, err := w.Append(entry)
	w.world.must(err)
	w.payloads = append(w.payloads, payload)
	return commit.Seq
}

func (w *writer) wantDurable(want base.Seq, when string) {
	w.world.Helper()
	time.Sleep(time.Minute)
	if w.Durable() != want {
		w.world.Errorf("%s, record %d is durable, and not %d", when, w.Durable(), want)
	}
}

func TestARecordWaitsForAQuestionThatWasPutAfterItWasAppended(t *testing.T) {
	inWorld(t, func(w *world) {
		writer, panel, answer := w.newWitnessedWriter(1)
		panel.Ask(panel.Arrival())
		time.Sleep(time.Second)
		writer.append(1, 10, 0)
		writer.appendIf(holds)
		writer.append(1, 10, time.Second)
		writer.appendIf(holds)
		writer.wantDurable(1, "before any answer")
		answer <- true
		writer.wantDurable(1, "after the answer to an earlier question")
		answer <- true
		writer.wantDurable(3, "after the answer to the first record's")
		answer <- true
		writer.wantDurable(4, "after every answer")
	})
}

func TestAConditionThatCannotBeJudgedIsAskedAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		writer, _, answer := w.newWitnessedWriter(1)
		close(answer)
		storeIsBack := time.Now().Add(90 * time.Second)
		writer.appendIf(func() (bool, error) {
			if time.Now().Before(storeIsBack) {
				return false, errors.New("the store is out")
			}
			return true, nil
		})
		writer.wantDurable(0, "in the outage")
		writer.wantDurable(1, "after it")
	})
}

func TestARecordWhoseConditionHasLapsedIsNeverSentAndStopsOnlyItsDatabase(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		inWorld(t, func(w *world) {
			shared := w.newShared()
			neighbour := w.newMember(shared, 2)
			writer, _, answer := w.newWitnessedWriter(1)
			close(answer)
			if isShared {
				w.must(writer.MoveTo(shared.Reserve(base.DatabaseID{1})))
			}
			inFlight := writer.appendIf(holds)
			time.Sleep(40 * time.Millisecond)
			withheld := []base.Seq{writer.appendIf(lapsed), writer.appendIf(holds), writer.append(1, 10, 0)}
			w.must(writer.WaitDurable(w.Context(), inFlight))
			for _, seq := range withheld {
				if err := writer.WaitDurable(w.Context(), seq); !errors.Is(err, base.ErrNotCommitted) || !errors.Is(err, base.ErrClosed) {
					w.Errorf("shared %t: record %d gave %v", isShared, seq, err)
				}
			}
			neighbour.commit(1, 10, 0)

			log := w.log("successor", 1)
			if isShared {
				w.wantRecords(log, w.sealAndSplit()[1], writer.payloads[:1])
			} else {
				w.wantRecords(log, w.sealAndRead(log, firstEpoch, base.Commit{}), writer.payloads[:1])
			}
		})
	}
}
