// Package doctor tests whether a store is fit to hold databases, and predicts
// what commits would wait and cost on it. It touches only objects of its own, so
// it is safe on a store that is in use.
package doctor

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// A node races a few creates as it starts. A store that only sometimes lets two win needs more.
const probeRounds = 5

// Report is what was found. It ends with the first check that failed.
type Report struct {
	Checks      []Check      `json:"checks"`
	Predictions []Prediction `json:"predictions"`
	// QuickPredictions are for the log stores, if there are any.
	QuickPredictions []Prediction `json:"quick_predictions,omitempty"`
}

// Check is the outcome of one test.
type Check struct {
	Name string `json:"name"`
	// LogStore is the URL of the one that was tested, or empty for the main store.
	LogStore string `json:"log_store,omitempty"`
	Passed   bool   `json:"passed"`
	Detail   string `json:"detail"`
	// Advice is the cure for a failure. A check that has passed may have some too.
	Advice string `json:"advice,omitempty"`
}

// Config says what to test.
type Config struct {
	Bucket objstore.Bucket
	// LogStores are the URLs of any to test as well, which are opened through Pool.
	LogStores []string
	Pool      *logstore.Pool
	Pace      wal.Pace
	// Clock is the machine's, if it is nil.
	Clock clock.Clock
	// Timeout bounds each check.
	Timeout time.Duration
	// OnCheck hears of each check as it ends.
	OnCheck func(Check)
}

type examination struct {
	Config
	client         *objstore.Client
	litter         []string
	creates, reads []time.Duration // how long each small one took
}

// step is a check that has yet to be made.
type step struct {
	name   string
	run    func(context.Context) (detail string, err error)
	advice string
}

// suggestion is the error of a check that passes, but has advice.
type suggestion string

func (s suggestion) Error() string { return string(s) }

const (
	adviceOnAtomicity = "The store must refuse to create a name that is taken (on S3, with 412 for If-None-Match: *)."
	adviceOnMissing   = "No database would open after a crash. On S3, grant s3:ListBucket on the whole bucket, with no condition on the prefix."
	adviceOnFailures  = "The store is failing too many requests to be measured. Try again, or look at its own health."
	adviceOnDeletes   = "The credentials must allow deleting (on S3, s3:DeleteObject), or the log and old history would pile up for ever."
)

// Examine returns the failure of a check both in the report and as its error.
func Examine(ctx context.Context, cfg Config) (report Report, _ error) {
	e := &examination{Config: cfg, client: objstore.NewClient(cfg.Bucket, objstore.Config{Clock: cfg.Clock})}
	defer e.tidy(ctx)
	err := e.perform(ctx, &report, "", []step{
		{"list", e.list, "Check the URL, the region and the credentials: see docs/stores.md. They must allow listing (on S3, s3:ListBucket)."},
		{"write, read", e.writeAndRead, "The credentials must allow writing and reading (on S3, s3:PutObject and s3:GetObject), and the use of any KMS key. A directory must be writable."},
		{"atomic create", e.race, adviceOnAtomicity},
		{"missing name", e.missing, adviceOnMissing},
		{"listing order", e.order, "Recovery and collection need listings in order, from start-after. See docs/stores.md for stores that lack them."},
		{"clock", e.clock, "Set this machine's clock, and the store's, by NTP. Let no proxy change the Date header."},
		{"small writes", e.timeCreates, adviceOnFailures},
		{"small reads", e.timeReads, adviceOnFailures},
		{"large objects", e.timeTransfers, "Checkpoints write objects of this size. Look for a proxy that limits them, or a slow link."},
		{"versioning", e.versioning, ""},
		{"delete", e.delete, adviceOnDeletes},
	})
	if err != nil {
		return report, err
	}
	if len(cfg.LogStores) > 0 {
		stores, err := e.examineLogStores(ctx, &report)
		if err != nil {
			return report, err
		}
		report.QuickPredictions = predictAll(logModel{cfg.Pace.InLogStores(), quickSegment(stores), logstore.SegmentDollars(len(stores))})
	}
	report.Predictions = predictAll(inMainStore(cfg.Pace, e.creates))
	return report, nil
}

// perform makes checks until one fails.
func (e *examination) perform(ctx context.Context, report *Report, logStore string, steps []step) error {
	for i, step := range steps {
		limited, cancel := context.WithTimeout(ctx, e.Timeout)
		detail, err := step.run(limited)
		cancel()
		check := Check{Name: step.name, LogStore: logStore, Passed: true, Detail: detail}
		if ctx.Err() != nil {
			return ctx.Err()
		} else if advice, passed := errors.AsType[suggestion](err); passed {
			check.Advice = string(advice)
		} else if err != nil {
			check.Passed, check.Detail, check.Advice = false, err.Error(), adviceFor(err, step.advice, i > 0)
		}
		report.Checks = append(report.Checks, check)
		e.OnCheck(check)
		if !check.Passed {
			return err
		}
	}
	return nil
}

// tidy deletes what a failed check has left. What this leaves, the next node to test the store will delete.
func (e *examination) tidy(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
	defer cancel()
	e.client.Delete(ctx, e.litter)
}

// adviceFor tells a store that is unsafe from one that is slow. One that has never answered is more likely the wrong one.
func adviceFor(err error, usual string, hasAnswered bool) string {
	switch {
	case errors.Is(err, objstore.ErrNotAtomic):
		return "Varve would lose data here. Use a store that honours If-None-Match: * on PUT, with no cache or proxy that drops it."
	case errors.Is(err, objstore.ErrZonal):
		return "The main store must span zones." + seeQuickLog
	case errors.Is(err, context.DeadlineExceeded) && hasAnswered:
		return "The check ran out of time, which does not show that the store is unsafe. Raise --timeout, or look at the store's health and the link to it."
	}
	return usual
}

func (e *examination) newName() string {
	e.litter = append(e.litter, objstore.ProbeName())
	return e.litter[len(e.litter)-1]
}

func noise(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func (e *examination) list(ctx context.Context) (string, error) {
	if err := objstore.RefuseZonal(e.Bucket); err != nil {
		return "", err
	}
	entries, err := e.client.List(ctx, "", "", 1)
	if len(entries) > 0 {
		return "the store answers, and has objects under this prefix", err
	}
	return "the store answers, and this prefix is empty", err
}

func (e *examination) writeAndRead(ctx context.Context) (string, error) {
	name, data := e.newName(), noise(smallBytes)
	if err := e.client.Create(ctx, name, data, nil); err != nil {
		return "", err
	}
	_, err := e.client.Read(ctx, name, objstore.Range{Offset: 100, Length: 200}, func(got []byte) error {
		if !bytes.Equal(got, data[100:300]) {
			return errors.New("a range of it is not what was written")
		}
		return nil
	})
	return "a range of an object comes back as it was written", err
}

// race runs its rounds side by side: each takes nine seconds where a name takes one write a second, as on GCS.
func (e *examination) race(ctx context.Context) (string, error) {
	var rounds errgroup.Group
	for range probeRounds {
		rounds.Go(func() error { return e.client.Probe(ctx) })
	}
	return "every race for a name had one winner", rounds.Wait()
}

func (e *examination) missing(ctx context.Context) (string, error) {
	return "the store says that it is not found", e.client.ProbeMissing(ctx)
}

func (e *examination) order(ctx context.Context) (string, error) {
	return "new objects are listed in order, from the start and from a name", e.client.AwaitListings(ctx)
}

// clock fails if the store's replies would put a node's commit times in doubt. Some stores take seconds to show how
// they date their replies, so it passes as soon as the clock has been free of doubt for a while.
func (e *examination) clock(ctx context.Context) (string, error) {
	const calmEnough, patience, pause = 1200 * time.Millisecond, 10 * time.Second, 50 * time.Millisecond
	checked := e.client.Clock()
	if checked.Status().State == clock.Unchecked && !checked.Contested() {
		return "the store does not tell its time, so nothing will catch a wrong clock", nil
	}
	checked.SurelyFreshFor() // as for a commit, after which the clock forgets no doubt
	known := 0
	inDoubt := func() bool {
		before, doubts := known, checked.Doubts()
		known = len(doubts)
		return checked.Status().State != clock.Agreed || known > before || known > 0 && doubts[known-1].Until.IsZero()
	}
	for began, calm := time.Now(), time.Now(); ; {
		_, err := e.client.List(ctx, objstore.ProbeName(), "", 1)
		err = cmp.Or(err, e.client.ProbeMissing(ctx), clock.Sleep(ctx, pause))
		long := time.Since(calm) >= calmEnough
		if err == nil && long {
			err = e.client.SoundClock(ctx, checked.Wall())
		}
		switch doubted := inDoubt(); {
		case err != nil:
			return "", err
		case !doubted && long:
			return "the store's dates bear it out, so restores can be exact", nil
		case doubted && time.Since(began) >= patience:
			return "", errDatesDiffer(checked.Status())
		case doubted:
			calm = time.Now()
		}
	}
}

func errDatesDiffer(status clock.Status) error {
	outcome := "restores to a time of day would be refused"
	if status.State == clock.Disputed {
		outcome = "a node would refuse commits"
	}
	return fmt.Errorf("the store's dates differ from this machine's clock by about %v, so %s", status.Skew.Abs().Round(100*time.Millisecond), outcome)
}

// versioning passes either way. Only Varve should delete, and versioning is the guard against a mistake.
func (e *examination) versioning(ctx context.Context) (string, error) {
	const advice = suggestion("Turn versioning on, and expire noncurrent versions. If somebody deletes the last segment of a node that has just died, " +
		"its commits are lost without an error, and nothing else can bring them back. See docs/stores.md.")
	configured, ok := e.Bucket.(objstore.Configured)
	if !ok {
		return "the store does not say whether it keeps deleted objects", advice
	}
	switch on, err := configured.Versioned(ctx); {
	case err != nil:
		return fmt.Sprintf("the store does not say whether it keeps deleted objects: %v", err), advice
	case !on:
		return "it is off, so an object that is deleted by mistake is gone", advice
	}
	return "it is on, so an object that is deleted by mistake can be brought back", nil
}

func (e *examination) delete(ctx context.Context) (string, error) {
	litter := e.litter
	e.litter = nil
	return fmt.Sprintf("removed the %d objects of these tests", len(litter)), e.client.Delete(ctx, litter)
}
