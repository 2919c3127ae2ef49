package objstore_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

var whole objstore.Range

func isCorruption(err error, name string) bool {
	corruption, ok := errors.AsType[*base.CorruptionError](err)
	return ok && corruption.Object == name
}

func TestCreateRecognizesItsOwnWrite(t *testing.T) {
	for _, check := range []func([]byte) error{nil, oneOf("ours", "theirs")} {
		synctest.Test(t, func(t *testing.T) {
			b := &tampered{Bucket: simstore.NewMemory()}
			b.create = func(n int64, pass func() error) error {
				err := pass()
				if n > 1 {
					return err
				}
				return errors.New("connection reset")
			}
			// Reading it back meets a cached 404, then a cut body.
			b.get = func(n int64, data []byte, err error) ([]byte, error) {
				switch n {
				case 1:
					return nil, objstore.ErrNotFound
				case 2:
					return data[:2], nil
				}
				return data, err
			}
			err := objstore.NewClient(b, objstore.Config{}).Create(t.Context(), "slot", []byte("ours"), check)
			if err != nil || b.creates.Load() != 2 || b.gets.Load() != 3 {
				t.Errorf("error %v after %d creates and %d gets", err, b.creates.Load(), b.gets.Load())
			}
		})
	}
}

func TestConflictIsNotExists(t *testing.T) {
	simulate(t, 1, simstore.Faults{Conflicts: 1}, func(t *testing.T, r rig) {
		err := r.TryCreate(t.Context(), "slot", []byte("ours"), oneOf("ours"))
		if stats := r.Stats(); err == nil || errors.Is(err, objstore.ErrExists) || stats.Creates != 1 || stats.Gets != 0 {
			t.Errorf("TryCreate: error %v after %+v", err, stats)
		}
		time.AfterFunc(time.Minute, func() { r.store.SetFaults(simstore.Faults{}) })
		if err := r.Create(t.Context(), "slot", []byte("ours"), oneOf("ours")); err != nil {
			t.Error(err)
		}
		if data, _ := r.memory.Get(t.Context(), "slot", whole); string(data) != "ours" {
			t.Errorf("Create succeeded, but the store holds %q", data)
		}
	})
}

func TestCreateOfTakenName(t *testing.T) {
	simulate(t, 1, simstore.Typical(), func(t *testing.T, r rig) {
		r.plant("slot", []byte("theirs"))
		err := r.TryCreate(t.Context(), "slot", []byte("ours"), oneOf("ours", "theirs"))
		if taken, ok := errors.AsType[*objstore.TakenError](err); !ok || string(taken.Data) != "theirs" || !errors.Is(err, objstore.ErrExists) {
			t.Errorf("contested: %v", err)
		}
		for _, check := range []func([]byte) error{nil, oneOf("ours")} {
			if err := r.Create(t.Context(), "slot", []byte("ours"), check); !isCorruption(err, "slot") || errors.Is(err, objstore.ErrExists) {
				t.Errorf("bytes that nobody should have written: %v", err)
			}
		}
	})
}

// A 412 whose object cannot be read may be our own write, so it is no loss.
func TestUnreadable412IsUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &tampered{Bucket: simstore.NewMemory()}
		b.create = func(int64, func() error) error { return objstore.ErrExists }
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		err := objstore.NewClient(b, objstore.Config{}).Create(ctx, "slot", []byte("ours"), oneOf("ours"))
		if !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, objstore.ErrExists) || errors.Is(err, objstore.ErrNotFound) {
			t.Error(err)
		}
	})
}

func TestTryCreateSendsOnePut(t *testing.T) {
	simulate(t, 1, simstore.Faults{Outage: simstore.OneWay}, func(t *testing.T, r rig) {
		err := r.TryCreate(t.Context(), "slot", []byte("ours"), nil)
		// The caller's context has not ended, and must not seem to have.
		if err == nil || errors.Is(err, context.DeadlineExceeded) || r.Stats().Creates != 1 {
			t.Errorf("error %v after %d creates", err, r.Stats().Creates)
		}
	})
}

func TestContestedCreatesAgreeUnderEveryFault(t *testing.T) {
	faults := simstore.Hostile()
	faults.LostReplies, faults.Late, faults.Conflicts, faults.Corrupted, faults.Truncated = 0.2, 0.2, 0.2, 0.1, 0.1
	racers := []string{"first", "second", "third", "fourth"}
	for seed := range uint64(200) {
		simulate(t, seed, faults, func(t *testing.T, r rig) {
			_, _ = r.Peek(t.Context(), "slot", whole, nil) // caches the 404
			errs := make([]error, len(racers))
			var running sync.WaitGroup
			for i, data := range racers {
				running.Go(func() { errs[i] = r.Create(t.Context(), "slot", []byte(data), oneOf(racers...)) })
			}
			running.Wait()
			winner, _ := r.memory.Get(t.Context(), "slot", whole)
			for i, err := range errs {
				taken, lost := errors.AsType[*objstore.TakenError](err)
				if won := racers[i] == string(winner); won && err != nil || !won && (!lost || string(taken.Data) != string(winner)) {
					t.Errorf("seed %d: %s won, and %s was told: %v", seed, winner, racers[i], err)
				}
			}
		})
	}
}

func TestReadOutlastsCached404(t *testing.T) {
	for _, outage := range []time.Duration{0, 5 * time.Minute} {
		simulate(t, 1, simstore.Faults{}, func(t *testing.T, r rig) {
			faults := simstore.Faults{Cached404s: simstore.Fixed(outage + 25*time.Second)}
			r.store.SetFaults(faults)
			if _, err := r.Peek(t.Context(), "pack", whole, nil); !errors.Is(err, objstore.ErrNotFound) || r.Stats().Gets != 1 {
				t.Errorf("Peek: error %v after %d gets", err, r.Stats().Gets)
			}
			if err := r.Create(t.Context(), "pack", []byte("page"), nil); err != nil {
				t.Fatal(err)
			}
			go func() {
				time.Sleep(time.Second)
				r.store.SetOutage("node", simstore.Refuse)
				time.Sleep(outage)
				r.store.SetOutage("node", simstore.NoOutage)
			}()
			if data, err := r.Read(t.Context(), "pack", whole, nil); string(data) != "page" {
				t.Errorf("with an outage of %v: %q, error %v", outage, data, err)
			}
		})
	}
}

func TestImpatientReadsFindOutThatAnObjectIsMissing(t *testing.T) {
	simulate(t, 1, simstore.Typical(), func(t *testing.T, r rig) {
		start, err := time.Now(), context.DeadlineExceeded
		for errors.Is(err, context.DeadlineExceeded) && time.Since(start) < 5*time.Minute {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			_, err = r.Read(ctx, "gone", whole, nil)
			cancel()
		}
		if !isCorruption(err, "gone") || time.Since(start) < 30*time.Second {
			t.Errorf("%v after %v", err, time.Since(start))
		}
	})
}

func TestLastingCorruptionNamesTheObject(t *testing.T) {
	simulate(t, 1, simstore.Typical(), func(t *testing.T, r rig) {
		start := time.Now()
		if _, err := r.Read(t.Context(), "gone", whole, nil); !isCorruption(err, "gone") || time.Since(start) < 30*time.Second {
			t.Errorf("missing: %v after %v", err, time.Since(start))
		}
		r.plant("pack", []byte("pagf"))
		if _, err := r.Peek(t.Context(), "pack", whole, oneOf("page")); !isCorruption(err, "pack") || !errors.Is(err, errBadSum) {
			t.Errorf("altered: %v", err)
		}
		for _, offset := range []int64{2, 100} {
			if _, err := r.Read(t.Context(), "pack", objstore.Range{Offset: offset, Length: 4}, nil); !isCorruption(err, "pack") {
				t.Errorf("short at %d: %v", offset, err)
			}
		}
	})
}

func TestReadReturnsOnlyWhatItCheckedLast(t *testing.T) {
	faults := simstore.Hostile()
	faults.Slow, faults.Truncated, faults.Corrupted = 0.05, 0.1, 0.1
	simulate(t, 1, faults, func(t *testing.T, r rig) {
		r.plant("pack", []byte("..page.."))
		arrivals(t, 1000, 10*time.Millisecond, func(int) error {
			var last []byte
			data, err := r.Read(t.Context(), "pack", objstore.Range{Offset: 2, Length: 4}, func(data []byte) error {
				last = data
				return oneOf("page")(data)
			})
			if err == nil && (string(data) != "page" || &data[0] != &last[0]) {
				return fmt.Errorf("returned %q, checked %q", data, last)
			}
			return err
		})
		if s := r.Stats(); s.BadBodies == 0 || s.Hedges == 0 {
			t.Errorf("the faults missed: %+v", s)
		}
	})
}

func TestRejectionIsNotRetried(t *testing.T) {
	b := &tampered{create: func(int64, func() error) error { return objstore.ErrRejected }}
	err := objstore.NewClient(b, objstore.Config{}).Create(t.Context(), "slot", nil, oneOf())
	if !errors.Is(err, objstore.ErrRejected) || b.creates.Load() != 1 {
		t.Errorf("error %v after %d creates", err, b.creates.Load())
	}
}

func TestGivingUpSaysWhy(t *testing.T) {
	simulate(t, 1, simstore.Faults{Throttled: 1}, func(t *testing.T, r rig) {
		why := errors.New("fenced")
		ctx, cancel := context.WithCancelCause(t.Context())
		start := time.Now()
		time.AfterFunc(time.Minute, func() { cancel(why) })
		_, err := r.Read(ctx, "pack", whole, nil)
		if !errors.Is(err, context.Canceled) || !errors.Is(err, why) || time.Since(start) != time.Minute ||
			!strings.Contains(err.Error(), "pack") || !strings.Contains(err.Error(), "throttling") {
			t.Errorf("%v after %v", err, time.Since(start))
		}
	})
}

func TestStatsAreKeptByTenant(t *testing.T) {
	simulate(t, 1, simstore.Faults{}, func(t *testing.T, r rig) {
		ctx := t.Context()
		_, err := r.For("b").List(ctx, "", "", 0)
		err = errors.Join(err, r.For("a").Create(ctx, "x", []byte("data"), nil), r.For("b").Delete(ctx, make([]string, 2001)))
		a, all := r.For("a").Stats(), r.Stats()
		if err != nil || a != (objstore.Stats{Creates: 1, BytesWritten: 4}) || all != (objstore.Stats{Creates: 1, Lists: 1, Deletes: 3, BytesWritten: 4}) {
			t.Errorf("tenant %+v, all %+v, error %v", a, all, err)
		}
	})
}
