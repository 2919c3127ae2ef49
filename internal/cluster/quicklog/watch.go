package quicklog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
	"github.com/varvedb/varve/internal/tenant/system"
)

const (
	// readLimit bounds one read of a marker.
	readLimit = 2 * time.Second
	// failingAfter is how long a store's requests must keep failing before it is reported.
	failingAfter = 3 * time.Second
	// renewAfter is how long a marker must stay gone before the store gets another. Whoever is
	// emptying the store should have finished by then: it holds little, and a new log must not lose objects to them.
	renewAfter = 10 * time.Second
)

// watch is what the node knows of one store. Its fields are guarded by Keeper.mu.
type watch struct {
	store *logstore.Store
	stop  context.CancelFunc

	seen bool // the node has read the marker, so the URL has led it to the right store
	// err is that of the last read, and failedAt is when the reads began to fail. goneAt is when the 404s began, unless a read has succeeded since.
	err              error
	failedAt, goneAt time.Time
	reported         bool // the log last said that the store is failing
}

func readMarker(ctx context.Context, store *logstore.Store) error {
	ctx, cancel := context.WithTimeout(objstore.WithPriority(ctx, objstore.PriorityLog), readLimit)
	defer cancel()
	return store.ReadMarker(ctx)
}

// watch starts to read the markers of a set, and stops reading any others. It does nothing if the node has since heard of another choice than the recorded one.
func (k *Keeper) watch(recorded system.LogStores, set logstore.Set) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.ctx.Err() != nil || recorded != k.cfg.System.Last().Cluster.LogStores || set.Equal(k.watchedLocked()) {
		return
	}
	before, watches := k.watchedLocked(), make([]*watch, len(set))
	for i, ref := range set {
		if at := slices.Index(before, ref); at >= 0 {
			watches[i] = k.watches[at]
			continue
		}
		ctx, stop := context.WithCancel(k.ctx)
		watches[i] = &watch{store: k.cfg.Pool.Store(ref), stop: stop}
		k.running.Go(func() { k.keepReading(ctx, watches[i]) })
		k.running.Go(func() { watches[i].store.Client.WatchAtomicity(ctx) }) // which stops its creates, as if it were dead
	}
	for _, w := range k.watches {
		if !slices.Contains(watches, w) {
			w.stop()
		}
	}
	k.watches = watches
	k.decideLocked()
}

func (k *Keeper) watchedLocked() (set logstore.Set) {
	for _, w := range k.watches {
		set = append(set, w.store.Ref)
	}
	return set
}

func (k *Keeper) keepReading(ctx context.Context, w *watch) {
	for {
		sent := time.Now()
		err := readMarker(ctx, w.store)
		if ctx.Err() != nil {
			return
		}
		k.mu.Lock()
		w.note(sent, err)
		k.decideLocked()
		failure, before := w.failure(), w.reported
		w.reported = failure != ""
		k.mu.Unlock()
		if failure != "" && !before {
			k.cfg.Logger.Warn(failure)
		} else if failure == "" && before {
			k.cfg.Logger.Info("a log store is working again", "url", w.store.URL)
		}
		if clock.Sleep(ctx, lookEvery) != nil {
			return
		}
	}
}

func (w *watch) note(sent time.Time, err error) {
	w.err = err
	if err == nil {
		w.seen, w.failedAt, w.goneAt = true, time.Time{}, time.Time{}
		return
	}
	w.failedAt = cmp.Or(w.failedAt, sent)
	if errors.Is(err, logstore.ErrMarkerGone) {
		w.goneAt = cmp.Or(w.goneAt, sent)
	}
}

func (w *watch) isGone() bool { return !w.goneAt.IsZero() }

// failure says what is wrong with the store, or returns "".
func (w *watch) failure() string {
	switch outage := w.store.Client.Outage(); {
	case w.store.Client.NotAtomic():
		return fmt.Sprintf("log store %s is failing: it has let two creates of one name win, so this node will write to it no more", w.store.URL)
	case w.isGone():
		return fmt.Sprintf("log store %s is failing: %v", w.store.URL, logstore.ErrMarkerGone)
	case w.err != nil && time.Since(w.failedAt) >= failingAfter:
		return fmt.Sprintf("log store %s is failing, since %v ago: %v", w.store.URL, time.Since(w.failedAt).Round(time.Second), errors.Unwrap(w.err))
	case outage >= failingAfter:
		return fmt.Sprintf("log store %s is failing: it has taken no writes for %v", w.store.URL, outage.Round(time.Second))
	}
	return ""
}

// mostLocked reports whether something is true of most of the stores.
func (k *Keeper) mostLocked(is func(*watch) bool) bool {
	count := 0
	for _, w := range k.watches {
		if is(w) {
			count++
		}
	}
	return 2*count > len(k.watches)
}

func (k *Keeper) confirmedLocked() bool {
	return k.mostLocked(func(w *watch) bool { return w.seen })
}

// decideLocked tells the pool where new logs should go. With most of the markers gone, no successor could end a log in these stores.
func (k *Keeper) decideLocked() {
	if k.confirmedLocked() && !k.mostLocked((*watch).isGone) {
		k.cfg.Pool.Want(k.watchedLocked())
	} else {
		k.cfg.Pool.Want(nil)
	}
}

// dueForMarkers reports whether this node should give an emptied store a new marker. If it has never seen the old one,
// it may only have the wrong address. It then tries just once, or it would contend for ever with the nodes that have the right one.
func (k *Keeper) dueForMarkers() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.confirmedLocked() && slices.ContainsFunc(k.watches, func(w *watch) bool {
		return errors.Is(w.err, logstore.ErrMarkerGone) && time.Since(w.goneAt) >= renewAfter && (w.seen || !k.markedUnseen[w.store.URL])
	})
}

func (k *Keeper) unseenAndGone() (urls []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, w := range k.watches {
		if !w.seen && w.isGone() {
			urls = append(urls, w.store.URL)
		}
	}
	return urls
}

// URLs returns the stores of the cluster's choice, as far as the node has heard of it.
func (k *Keeper) URLs() []string {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.watchedLocked().URLs()
}

// Report is how the log stores look from one node.
type Report struct {
	Stores []StoreReport
	// Remark says how the node's flag differs from the cluster's choice, or why it is not in use. It is empty if all is well.
	Remark string
}

// StoreReport is one store of the cluster's choice. Failure is empty while it works.
type StoreReport struct{ URL, Failure string }

// Report never waits.
func (k *Keeper) Report() Report {
	k.mu.Lock()
	defer k.mu.Unlock()
	r := Report{Remark: k.remark}
	for _, w := range k.watches {
		r.Stores = append(r.Stores, StoreReport{w.store.URL, w.failure()})
	}
	return r
}

// FreshReport is Report once the node has heard of every choice that was made before the call.
func (k *Keeper) FreshReport(ctx context.Context) (Report, error) {
	_, err := k.cfg.System.Refresh(ctx)
	if err == nil {
		_, err = k.follow(ctx)
	}
	return k.Report(), err
}

// Warnings returns all that needs an operator's attention.
func (r Report) Warnings() (warnings []string) {
	if r.Remark != "" {
		warnings = append(warnings, r.Remark)
	}
	for _, store := range r.Stores {
		if store.Failure != "" {
			warnings = append(warnings, store.Failure)
		}
	}
	return warnings
}
