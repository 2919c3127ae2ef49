package txn

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
)

const storeTrip = 100 * ms

// inSlowWorld has the default lease, which allows a lead of a whole storeTrip.
func inSlowWorld(t *testing.T, run func(*world)) {
	inWorld(t, func(w *world) {
		opts := dbtest.Unpaced()
		opts.Lease = 0
		w.reopen(w.env(), opts)
		w.setLatency(storeTrip)
		w.set("a", "1", "b", "1")
		run(w)
	})
}

// commitAhead starts to set a to 2, and returns when that is durable, long before its date.
func (w *world) commitAhead(ctx context.Context, opts Options) (date time.Time, done <-chan error) {
	w.db.DateAhead(time.Hour)
	w.setLatency(ms)
	writer, result := w.Begin(opts), make(chan error, 1)
	w.put(writer, "a", "2")
	go func() {
		_, err := writer.Commit(ctx)
		result <- err
	}()
	time.Sleep(10 * ms)
	last := w.db.Last()
	if w.db.Stats().Durable != last.Seq || time.Until(last.Time.Time()) < 30*ms {
		w.Fatalf("commit %v is not both durable and dated ahead", last)
	}
	return last.Time.Time(), result
}

func (w *world) readOnly(key string) string {
	reader := w.Begin(Options{ReadOnly: true})
	got := w.get(reader, key, Access{})
	w.commit(reader)
	return got
}

func TestAReaderSeesACommitFromItsDateOnAndDoesNotWait(t *testing.T) {
	inSlowWorld(t, func(w *world) {
		date, done := w.commitAhead(w.Context(), Options{})
		for i, at := range []time.Time{date.Add(-10 * time.Microsecond), date} {
			time.Sleep(time.Until(at))
			if got, want := w.readOnly("a"), strconv.Itoa(i+1); got != want || time.Since(at) != 0 {
				t.Errorf("%v before the date a read gave %s after %v, want %s at once", date.Sub(at), got, time.Since(at), want)
			}
		}
		w.must(<-done)
	})
}

func TestAReaderWaitsForACommitThatIsDueButNotDurable(t *testing.T) {
	inSlowWorld(t, func(w *world) {
		w.db.DateAhead(time.Hour)
		w.setLatency(5 * storeTrip)
		var writer sync.WaitGroup
		defer writer.Wait()
		began := time.Now()
		writer.Go(func() { w.set("a", "2") })
		time.Sleep(2 * storeTrip)
		if got := w.readOnly("a"); got != "2" || time.Since(began) < 5*storeTrip {
			t.Errorf("a read gave %s, %v after the commit was sent", got, time.Since(began))
		}
	})
}

func TestNothingShowsACommitBeforeItsDate(t *testing.T) {
	for name, show := range map[string]func(*world, <-chan error) error{
		"commit": func(_ *world, done <-chan error) error { return <-done },
		"locking read": func(w *world, _ <-chan error) error {
			tx := w.Begin(Options{})
			defer tx.Abort()
			w.get(tx, "a", Access{Mode: Update, Explicit: true})
			return tx.ConfirmShown(w.Context())
		},
		"dump": func(w *world, _ <-chan error) error {
			tx := w.Begin(Options{ReadOnly: true, Dated: true})
			w.get(tx, "a", Access{})
			return tx.Rollback(w.Context())
		},
		"grant":      func(w *world, _ <-chan error) error { return w.db.ConfirmGrant(w.Context()) },
		"checkpoint": func(w *world, _ <-chan error) error { return w.db.Checkpoint(w.Context()) },
		"handover":   func(w *world, _ <-chan error) error { return w.db.Close(w.Context()) },
		"branch": func(w *world, _ <-chan error) error {
			_, err := w.db.Branch(w.Context(), base.NewDatabaseID())
			return err
		},
		"restore": func(w *world, _ <-chan error) error {
			_, err := w.db.Restore(w.Context(), base.NewDatabaseID(), w.db.Last().Time, time.Hour, func(_, _ uint64) {})
			return err
		},
		"log": func(w *world, _ <-chan error) error { return w.db.AwaitLog(w.Context(), w.db.Last().Seq-1) },
	} {
		t.Run(name, func(t *testing.T) {
			inSlowWorld(t, func(w *world) {
				date, done := w.commitAhead(w.Context(), Options{})
				w.must(show(w, done))
				if early := time.Until(date); early > 0 {
					w.Errorf("it ended %v before the commit's date", early)
				}
			})
		})
	}
}

func TestASuccessorInheritsNoCommitBeforeItsDateHoweverShortTheLease(t *testing.T) {
	inWorld(t, func(w *world) {
		w.reopen(w.env(), db.Options{Lease: 180 * ms, Pace: dbtest.Unpaced().Pace})
		w.setLatency(3 * storeTrip)
		w.set("a", "1")
		date, done := w.commitAhead(w.Context(), Options{})
		w.db.Abort()
		w.open(w.env(), dbtest.Unpaced())
		if early := time.Until(date); early > 0 || w.readOnly("a") != "2" {
			t.Errorf("the successor has a=%s, %v before the commit's date", w.readOnly("a"), early)
		}
		<-done
	})
}

func TestADateComesOnTimeThoughTheClockIsSetBack(t *testing.T) {
	inWorld(t, func(w *world) {
		machine, cfg := clock.NewFaulty(clock.Runtime()), w.env().EnvConfig
		cfg.Clock = machine
		w.reopen(db.NewEnv(cfg), db.Options{Pace: dbtest.Unpaced().Pace})
		w.setLatency(storeTrip)
		w.set("a", "1")
		date, done := w.commitAhead(w.Context(), Options{})
		machine.Set(-time.Hour, 0)
		w.must(<-done)
		if time.Since(date) != 0 || w.readOnly("a") != "2" {
			t.Errorf("the commit returned %v after its date, with a=%s", time.Since(date), w.readOnly("a"))
		}
	})
}

func TestNoCommitReturnsEarlyAsTheLeadEnds(t *testing.T) {
	inSlowWorld(t, func(w *world) {
		w.db.DateAhead(10 * ms)
		w.setLatency(ms)
		var clients sync.WaitGroup
		for i := range 200 {
			clients.Go(func() {
				time.Sleep(time.Duration(i) * ms)
				if commit, err := w.db.Commit(w.Context(), kv.Batch{}); err != nil || time.Until(commit.Time.Time()) > 0 {
					t.Errorf("a commit returned %v before its date, with error %v", time.Until(commit.Time.Time()), err)
				}
			})
		}
		clients.Wait()
	})
}

type standingPermit struct{}

func (standingPermit) Check() error { return nil }
func (standingPermit) Close()       {}

// A lock's next holder, or a client that has been told of an unknown outcome, must not miss a commit that then turns up.
func TestNoReaderMissesACommitThatOthersMayTakeToBeOver(t *testing.T) {
	for name, opts := range map[string]Options{
		"permit":       {Permit: func(context.Context) (Permit, error) { return standingPermit{}, nil }},
		"asynchronous": {Asynchronous: true},
		"timed out":    {StoreTimeout: 5 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			inSlowWorld(t, func(w *world) {
				date, done := w.commitAhead(w.Context(), opts)
				if opts.StoreTimeout > 0 {
					if err := <-done; !errors.Is(err, base.ErrUnknownOutcome) {
						w.must(err)
					}
				}
				if got := w.readOnly("a"); got != "2" || time.Until(date) > 0 {
					w.Errorf("a read gave %s, %v before the commit's date", got, time.Until(date))
				}
			})
		})
	}
}

// repeat runs work again and again, with a pause in between, until the result is called.
func repeat(clients int, pause time.Duration, work func()) (stop func()) {
	var stopped atomic.Bool
	var all sync.WaitGroup
	for i := range clients {
		all.Go(func() {
			time.Sleep(time.Duration(i) * 7 * ms)
			for !stopped.Load() {
				work()
				time.Sleep(pause)
			}
		})
	}
	return func() {
		stopped.Store(true)
		all.Wait()
	}
}

func (w *world) showAndChange(key string, opts Options) {
	tx := w.Begin(opts)
	w.get(tx, key, Access{Mode: Update, Explicit: true})
	w.must(tx.ConfirmShown(w.Context()))
	w.put(tx, key, "2")
	w.commit(tx)
}

func TestOnlyFrequentObjectionsEndTheLead(t *testing.T) {
	underPermit := Options{Permit: func(context.Context) (Permit, error) { return standingPermit{}, nil }}
	for name, c := range map[string]struct {
		clients  int
		pause    time.Duration
		opts     Options
		wantLead bool
	}{
		"three meet at a row now and then":                        {3, 3 * time.Second, Options{}, true},
		"three queue at a row, though its other writers need not": {3, ms, Options{LockedReads: true}, true},
		"a named lock each second":                                {1, time.Second, underPermit, true},
		"a named lock all the time":                               {1, ms, underPermit, false},
	} {
		t.Run(name, func(t *testing.T) {
			inSlowWorld(t, func(w *world) {
				defer repeat(3, ms, func() { w.set("a", "2") })()
				defer repeat(20, 50*ms, func() { w.readOnly("a") })()
				time.Sleep(leadPeriod)
				defer repeat(1, c.pause, func() {
					var all sync.WaitGroup
					for range c.clients {
						all.Go(func() { w.showAndChange("b", c.opts) })
						time.Sleep(ms)
					}
					all.Wait()
				})()
				time.Sleep(leadPeriod)
				for range 50 {
					time.Sleep(100 * ms)
					if lead := w.db.Stats().Lead; (lead > 0) != c.wantLead {
						w.Errorf("the lead is %v", lead)
						return
					}
				}
			})
		})
	}
}

func TestCommitsAreDatedAheadOnlyWhileThatSparesReadsAndSlowsNoRow(t *testing.T) {
	for name, read := range map[string]func(w *world, key string){
		"point": func(w *world, key string) { w.readOnly(key) },
		"scan": func(w *world, key string) {
			reader := w.Begin(Options{ReadOnly: true})
			drain(reader.Scan(w.Context(), parseSpan(key+"-z"), kv.Ascending, Access{}), 1)
			w.commit(reader)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inSlowWorld(t, func(w *world) {
				var waits atomic.Int64
				expect := func(when string, wantLead bool) {
					time.Sleep(3 * leadPeriod)
					waited, dated := waits.Load(), w.db.Stats().DatedAhead
					time.Sleep(2 * leadPeriod)
					waited, dated = waits.Load()-waited, w.db.Stats().DatedAhead-dated
					if (dated > 0) != wantLead || wantLead && waited > 0 {
						w.Errorf("%s, %d commits were dated ahead, and %d reads waited", when, dated, waited)
					}
				}
				readers := func(n int, key string) func() {
					return repeat(n, 50*ms, func() {
						began := time.Now()
						read(w, key)
						if time.Since(began) > ms {
							waits.Add(1)
						}
					})
				}
				defer repeat(3, ms, func() { w.set("a", "2") })()
				stop := readers(20, "b")
				expect("with readers of an idle row", false)
				stop()
				defer readers(1, "a")()
				expect("with one reader of a busy row", false)
				stop = readers(20, "a")
				expect("with many", true)
				stopQueue := repeat(3, ms, func() { w.showAndChange("b", Options{}) })
				expect("with a store-bound row", false)
				stopQueue()
				expect("once that had ended", true)
				stop()
				expect("once the readers had gone", false)
			})
		})
	}
}

func TestOneClientWhoPollsDoesNotKeepTheLeadThatACrowdBegan(t *testing.T) {
	inSlowWorld(t, func(w *world) {
		poll := func() { w.readOnly("a") }
		defer repeat(1, ms, func() { w.set("a", "2") })()
		defer repeat(1, 15*ms, poll)()
		stopCrowd := repeat(12, 50*ms, poll)
		time.Sleep(leadTerm + 5*leadPeriod)
		if w.db.Stats().Lead == 0 {
			t.Error("a crowd did not get the lead back after its term")
		}
		stopCrowd()
		time.Sleep(leadTerm + 5*leadPeriod)
		if lead := w.db.Stats().Lead; lead != 0 {
			t.Errorf("a term after the crowd left, the lead is still %v", lead)
		}
	})
}
