package backups

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

var (
	first = flag.Uint64("first", 1, "the first seed")
	seeds = flag.Uint64("seeds", 4, "how many seeds to run")
)

var mustHappen = []string{
	"failovers", "recoveries finished", "refusals", "audits with several editions", "deleted: pack", "deleted: blob", "deleted: archive",
	"salvages: nothing lost", "salvages: it needs", "salvages: no segment", "salvages: it changes",
}

func simulate(t *testing.T, seed uint64, faults simstore.Faults, life func(*world)) (tally map[string]int) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(seed, faults)
		life(w)
		w.close()
		for _, e := range w.inVault.past() {
			if strings.Contains(e.name, "/log/") || strings.Contains(e.name, "/slot/") {
				w.fail("segment: the backup has %s", e.name)
			} else if e.data == nil {
				w.count("deleted: "+strings.Split(e.name, "/")[2], 1)
			}
		}
		tally = w.tally
		if len(w.failures) > 0 {
			t.Errorf("seed %d failed; to repeat it: -first %[1]d -seeds 1\n%.2000s", seed, strings.Join(w.failures, "\n"))
		}
	})
	return tally
}

func TestBackups(t *testing.T) {
	var next atomic.Uint64
	var workers sync.WaitGroup
	total := world{tally: map[string]int{}}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1); i <= *seeds && !t.Failed(); i = next.Add(1) {
				seed := *first + i - 1
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					for what, n := range simulate(t, seed, []simstore.Faults{simstore.Typical(), simstore.Hostile()}[seed%2], (*world).live) {
						total.count(what, n)
					}
				})
			}
		})
	}
	workers.Wait()
	for _, what := range slices.Sorted(maps.Keys(total.tally)) {
		t.Logf("%9d %s", total.tally[what], what)
	}
	for _, what := range mustHappen {
		if *seeds >= 100 && !t.Failed() && total.tally[what] == 0 {
			t.Errorf("%q never happened in %d seeds", what, *seeds)
		}
	}
}

func TestSeedsThatHaveFailed(t *testing.T) {
	for _, seed := range []uint64{8, 182} {
		simulate(t, seed, []simstore.Faults{simstore.Typical(), simstore.Hostile()}[seed%2], (*world).live)
	}
}

func (w *world) writeSome(most int) {
	for range 1 + w.IntN(most) {
		w.write()
	}
}

// age lets time pass, with some writes in each of eight parts of it.
func (w *world) age(d time.Duration, between func()) {
	for range 8 {
		w.writeSome(4)
		time.Sleep(d / 8)
		between()
	}
}

func (w *world) live() {
	w.age(w.upTo(time.Hour)+10*time.Minute, func() {})
	branch := base.NewDatabaseID()
	if w.chance(0.4) { // so that it has an ancestor
		_, err := w.owner.db.Branch(w.owner.ctx, branch)
		w.judge("branching", err)
		w.id = branch
		w.failOver(0)
		time.Sleep(5 * time.Minute)
	}
	w.backUp(0)
	w.audit()
	recovers := w.chance(0.6) // or else the backup is free to delete throughout
	for i := 0; i < 30 && !w.failed(); i++ {
		w.writeSome(6)
		if w.chance(0.1) {
			delay := oneOf(w, 0, time.Second, 5*time.Second, 30*time.Second, 3*time.Minute)
			w.salvage(w.replicate(w.atHome, delay, w.chance(0.5)), delay)
		}
		if !w.backUp(oneOf(w, 0, 0, 1+w.IntN(20), 1+w.IntN(80))) {
			w.failOver(oneOf(w, 0, w.upTo(time.Minute), w.upTo(2*backupRetention)))
		}
		if w.chance(0.15) {
			m, _ := w.audit()
			if recovers && !w.failed() {
				w.recoverSome(m)
			}
		}
		time.Sleep(w.upTo(oneOf(w, 10*time.Second, 2*time.Minute, 80*time.Minute)))
	}
	for _, r := range w.recoveries {
		w.finish(r, 0)
	}
	w.zombies.Wait()
	w.audit()
}

func (w *world) recoverSome(m *backup.Manifest) {
	p, commit := m.Periods[0], oneOf(w, w.states...).Time
	w.recoverTo(oneOf(w, backup.End, backup.End, p.From, p.From-1, p.Until, p.Until+1, commit, commit-1), oneOf(w, 0, 0, 0, 1+w.IntN(30)))
	w.recoveries = slices.DeleteFunc(w.recoveries, func(r *recovery) bool { return w.chance(0.5) && w.finish(r, oneOf(w, 0, 1+w.IntN(300))) })
}

// Each try is cut short one step later than the last, and starts from all that the others have left.
func TestACrashAtEveryStep(t *testing.T) {
	simulate(t, 1, simstore.Typical(), func(w *world) {
		for range 3 { // the first round, one that adds to it, and one that deletes too
			w.age(backupRetention, func() {})
			for step := 1; !w.backUp(step) && !w.failed(); step++ {
				w.failOver(0)
			}
			w.audit()
		}
		for _, at := range []base.Timestamp{backup.End, w.now().Time - 1} {
			for step := 1; !w.recoverTo(at, step) && !w.failed(); step++ {
			}
		}
		for _, r := range w.recoveries {
			for step := 1; !w.finish(r, step) && !w.failed(); step += 1 + step/50 {
			}
		}
	})
}

func TestAPinKeepsHistoryForABoundedTime(t *testing.T) {
	simulate(t, 1, simstore.Quick(), func(w *world) {
		w.age(time.Hour, func() { w.backUp(0) })
		since := base.TimestampOf(time.Now())
		w.age(2*backupRetention, func() {})
		if horizon := w.owner.db.Manifest().Horizon; horizon > since {
			w.fail("gap: the horizon is at %v, and the backup at %v", horizon, since)
		}
		w.age(backup.PinLife, func() {})
		if m := w.owner.db.Manifest(); m.Horizon <= since || len(m.Backups) > 0 {
			w.fail("leak: the horizon is still at %v, with the pins %v", m.Horizon, m.Backups)
		}
		w.lapsed = true
		w.backUp(0)
		w.audit()
		w.recoverTo(since+1, 0)
		w.recoverTo(base.TimestampOf(time.Now()), 0)
	})
}

func TestARoundThatStallsFindsWhatItHasYetToCopy(t *testing.T) {
	simulate(t, 1, simstore.Quick(), func(w *world) {
		w.age(10*time.Minute, func() {})
		cut, err := w.owner.db.Cut(w.owner.ctx)
		if !w.judge("cutting", err) {
			return
		}
		w.age(2*backupRetention, func() {})
		request := backup.Request{Description: backup.Description{Name: name}, AtFirst: backupRetention}
		_, err = otherStore(w.owner.env).Update(w.owner.ctx, stalled{w.owner.db, cut}, request)
		w.judge("backing up", err)
		w.audit()
	})
}

type stalled struct {
	backup.Source
	cut backup.Cut
}

func (s stalled) Cut(context.Context) (backup.Cut, error) { return s.cut, nil }

func TestABlobThatComesBackIsCopied(t *testing.T) {
	simulate(t, 1, simstore.Quick(), func(w *world) {
		w.revive()
		for range 8 {
			w.commit(kv.Write{Key: []byte("other"), Value: kv.NewValue(nil)})
			time.Sleep(backupRetention / 4)
		}
		w.backUp(0)
		w.revive()
		w.backUp(0)
		w.audit()
	})
}

func TestABackupForgetsWhatHasExpiredAndWhatCrashesHaveLeft(t *testing.T) {
	simulate(t, 2, simstore.Quick(), func(w *world) {
		w.age(4*backupRetention, func() {
			w.age(10*time.Minute, func() {})
			if !w.backUp(60 + w.IntN(60)) {
				w.failOver(0)
				w.age(time.Hour, func() {})
				w.backUp(0)
			}
		})
		w.failOver(0) // which ends the old snapshot
		for range 40 {
			time.Sleep(backupRetention / 8)
			w.backUp(0)
		}
		// What the source has not yet got round to deleting, the backup keeps too.
		source := w.replicate(w.atHome, 0, true)
		kept, _ := w.inVault.List(w.owner.ctx, backup.Prefix+w.id.String(), "", 1<<20)
		for _, entry := range kept {
			if _, err := source.Get(w.owner.ctx, strings.TrimPrefix(entry.Name, backup.Prefix), objstore.Range{}); err != nil && !strings.Contains(entry.Name, "/manifest/") {
				w.fail("leak: the backup still has %s", entry.Name)
			}
		}
		w.audit()
	})
}

func TestARecoveryOutlastsTheEditionThatItIsFrom(t *testing.T) {
	simulate(t, 1, simstore.Quick(), func(w *world) {
		w.age(time.Hour, func() { w.backUp(0) })
		w.recoverTo(backup.End, 0)
		for range 3 {
			w.age(backupRetention, func() { w.backUp(0) })
		}
		w.finish(w.recoveries[0], 0)
	})
}

func TestACopierThatIsOvertakenTriesAgain(t *testing.T) {
	simulate(t, 1, simstore.Quick(), func(w *world) {
		w.age(10*time.Minute, func() {})
		rival := w.boot(w.abroad, w.vault.Bucket("rival"))
		defer w.discard(rival, 0)
		overtaken := interrupted{w.owner.db, sync.OnceFunc(func() {
			w.backUp(0)
			w.age(10*time.Minute, func() {})
		})}
		request := backup.Request{Description: backup.Description{Name: name}, AtFirst: backupRetention}
		r, err := otherStore(rival.env).Update(rival.ctx, overtaken, request)
		if w.judge("backing up", err) && r.Latest.Archived != w.now().Commit {
			w.fail("stale: the backup ends at %v, not %v", r.Latest.Archived, w.now().Commit)
		}
		w.audit()
	})
}

type interrupted struct {
	backup.Source
	beforeCut func()
}

func (s interrupted) Cut(ctx context.Context) (backup.Cut, error) {
	s.beforeCut()
	return s.Source.Cut(ctx)
}

func TestAManifestWhoseLedgerIsIncompleteVouchesForNoCommit(t *testing.T) {
	simulate(t, 1, simstore.Quick(), func(w *world) {
		w.age(10*time.Minute, func() {})
		w.ingest()
		w.backUp(0) // which archives the switch
		replicated := w.replicate(w.atHome, 0, true)
		m := w.owner.db.Manifest()
		replicated.Delete(w.owner.ctx, []string{m.Pack(m.Checkpoint.Ledger.Carry.Pack)})
		w.salvage(replicated, time.Minute)
	})
}

func TestADeletionThatOvertakesAnArchiveLeavesAnEarlierState(t *testing.T) {
	simulate(t, 1, simstore.Quick(), func(w *world) {
		w.sharesLogs = false // whose segments nothing here deletes
		w.failOver(0)
		w.age(10*time.Minute, func() {})
		w.commit(kv.Write{Key: []byte("last"), Value: kv.NewValue(nil)})
		replicated := w.replicate(w.atHome, 0, true)
		w.salvage(replicated, 0) // from its segment
		w.failOver(0)
		time.Sleep(5 * time.Minute) // less than any retention, so the source keeps the archive
		for _, e := range w.atHome.past() {
			if e.data == nil && strings.Contains(e.name, "log/") {
				replicated.Delete(w.owner.ctx, []string{e.name})
			}
		}
		if !w.inTransit(replicated, w.now().Commit) {
			w.fail("the last commit is not only at the source")
		}
		w.salvage(replicated, 0)
	})
}

func TestAnEarlierManifestStandsInForOneWithNoWholeCheckpoint(t *testing.T) {
	simulate(t, 1, simstore.Quick(), func(w *world) {
		w.age(10*time.Minute, func() {})
		began := time.Now()
		w.ingest()
		time.Sleep(2 * backupRetention) // in which the history comes to begin after that
		replicated, m := w.replicate(w.atHome, 0, false), w.owner.db.Manifest()
		replicated.Delete(w.owner.ctx, []string{m.Pack(m.Checkpoint.Data.Page.Pack)})
		w.salvage(replicated, time.Since(began))
	})
}

func TestASalvagedCopyHasNoneOfItsSourcesLaterCommits(t *testing.T) {
	for variant := range 6 {
		simulate(t, 1, simstore.Quick(), func(w *world) {
			w.age(10*time.Minute, func() {})
			id, fork := base.NewDatabaseID(), w.now()
			var err error
			if variant%2 == 0 {
				_, err = w.owner.db.Branch(w.owner.ctx, id)
			}
			for range 3 {
				w.commit(kv.Write{Key: []byte("the source's"), Value: kv.NewValue(nil)})
			}
			if variant%2 == 1 {
				_, err = w.owner.db.Restore(w.owner.ctx, id, fork.Time, time.Hour, func(_, _ uint64) {})
			}
			w.judge("copying", err)
			w.backUp(0) // which archives them
			w.id, w.states = id, w.states[:fork.Seq+1]
			w.failOver(0)
			for range variant / 2 {
				w.commit(kv.Write{Key: []byte("the copy's"), Value: kv.NewValue(nil)})
			}
			w.salvage(w.replicate(w.atHome, 0, true), 0)
		})
	}
}

func TestCommitsThatOvertakeTheManifestOfTheirLogAreReported(t *testing.T) {
	for _, shares := range []bool{false, true} {
		for _, wait := range []time.Duration{0, 5 * time.Minute} { // in which archives replace the segments
			simulate(t, 1, simstore.Quick(), func(w *world) {
				w.age(10*time.Minute, func() {})
				w.sharesLogs = shares
				began := time.Now()
				w.failOver(0)
				for range 20 {
					w.commit(kv.Write{Key: []byte("late"), Value: kv.NewValue(nil)})
				}
				time.Sleep(wait)
				w.salvage(w.withoutManifestsSince(began, true), time.Since(began))
			})
		}
	}
}

// The successor's archive is all that is left of its predecessor's last commits.
func TestAnArchiveThatOvertakesItsOwnersClaimIsUsed(t *testing.T) {
	for _, withBlob := range []bool{false, true} {
		simulate(t, 1, simstore.Quick(), func(w *world) {
			w.sharesLogs = false
			w.failOver(0)
			w.age(10*time.Minute, func() {})
			w.commit(kv.Write{Key: []byte("last"), Value: kv.NewValue(nil)})
			time.Sleep(time.Millisecond)
			began := time.Now()
			w.failOver(0)
			if withBlob { // which a copy that begins before the claim would take for its own
				u := w.upload(w.noise(100))
				defer u.Release()
				w.judge("uploading", u.Wait(w.owner.ctx))
				w.commit(kv.Write{Key: []byte("blob"), Value: kv.NewValue(nil, u.Ref)})
			}
			time.Sleep(5 * time.Minute)
			w.salvage(w.withoutManifestsSince(began, true), time.Since(began))
		})
	}
}

func (w *world) withoutManifestsSince(t time.Time, deletes bool) objstore.Bucket {
	replicated := w.replicate(w.atHome, 0, deletes)
	for _, e := range w.atHome.past() {
		if !e.at.Before(t) && strings.Contains(e.name, "/manifest/") {
			replicated.Delete(w.owner.ctx, []string{e.name})
		}
	}
	return replicated
}

func TestACommitThatWasGivenUpIsNotJoinedToThoseThatTookItsPlace(t *testing.T) {
	simulate(t, 1, simstore.Quick(), func(w *world) {
		w.sharesLogs = false
		w.failOver(0)
		w.age(10*time.Minute, func() {})
		w.commit(kv.Write{Key: []byte("given up"), Value: kv.NewValue(nil)})
		before, events := slices.Clone(w.states), w.atHome.past()
		w.atHome.Delete(w.owner.ctx, []string{events[len(events)-1].name})
		time.Sleep(time.Millisecond)
		began := time.Now()
		w.failOver(0)
		for range 2 {
			w.commit(kv.Write{Key: []byte("instead"), Value: kv.NewValue(nil)})
		}
		time.Sleep(5 * time.Minute)
		w.states = before
		w.salvage(w.withoutManifestsSince(began, false), time.Since(began))
	})
}
