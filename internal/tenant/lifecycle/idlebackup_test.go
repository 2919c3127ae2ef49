package lifecycle_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
)

// followAll is a pass of varve backup --all --follow, whose rounds cover only some databases. It returns a time shortly before its end.
func (r *rig) followAll(names ...string) base.Timestamp {
	store, err := r.Env.Stores.At(r.ctx, "")
	r.must(err)
	r.must(r.System.Apply(r.ctx, system.Change{Backups: system.BackupsChange{store.Address: base.TimestampOf(time.Now().Add(backup.PinLife))}}))
	for _, name := range names {
		r.backUp(name, true)
	}
	time.Sleep(time.Minute)
	at := base.TimestampOf(time.Now())
	time.Sleep(5 * time.Second)
	r.must(second(r.BackupSystem(r.ctx, store, "cluster")))
	return at
}

func (r *rig) closeIdle(id base.DatabaseID) {
	r.node.Release(id)
	r.must(r.node.Released(r.ctx, id))
}

// recovers checks what a recovery to a time says. With "", it must be refused.
func (r *rig) recovers(source string, at base.Timestamp, want string) {
	r.t.Helper()
	as := fmt.Sprint("recovered", base.NewDatabaseID())
	_, err := r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: source, As: as, At: at})
	if want == "" {
		r.refused(err, backup.ErrRefused)
		return
	}
	r.must(err)
	r.says(as, want)
}

func TestAClosedDatabaseIsRecoveredToAnyTimeBeforeItIsOpenedAgain(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		id := r.create("shop").ID()
		r.say("shop", "first")
		justClosed := r.followAll("shop")
		r.closeIdle(id)
		idle := r.followAll("shop")
		version := r.state().Version
		r.backUp("shop", true)
		if r.node.Holds(id) || r.state().Version != version {
			r.t.Error("a round of an idle database has opened it, or marked it again")
		}
		r.recovers(id.String(), justClosed, "first")
		r.recovers("shop", idle, "first")
		r.recovers("shop", base.TimestampOf(time.Now().Add(time.Second)), "")

		missed := r.say("shop", "second")
		r.closeIdle(id)
		afterwards := r.followAll()
		r.recovers(id.String(), missed, "")
		r.recovers("shop", afterwards, "")
		r.recovers(id.String(), idle+1, "first")

		r.followAll("shop") // which opens it
		r.closeIdle(id)
		r.recovers("shop", r.followAll("shop"), "second")
	})
}

func TestNoDatabaseIsMarkedAsIdleBeforeTheUpgrade(t *testing.T) {
	withVaultAt(t, version.Release040, func(r *rig, _ *simstore.Store) {
		id := r.create("shop").ID()
		r.followAll("shop")
		r.closeIdle(id)
		r.recovers("shop", r.followAll("shop"), "")
		if m, err := manifest.Newest(r.ctx, r.Env.Store, id); err != nil || m.IdleBefore != 0 {
			r.t.Errorf("its manifest is %+v: %v", m, err)
		}
	})
}

func TestADatabaseThatIsOpenedWhileItIsBeingMarkedIsNotIdle(t *testing.T) {
	for step, want := range map[string]error{"before its manifest": base.ErrFenced, "after its manifest": system.ErrStale} {
		withVault(t, func(r *rig, _ *simstore.Store) {
			id := r.create("shop").ID()
			r.closeIdle(id)
			listed, err := manifest.Newest(r.ctx, r.Env.Store, id)
			r.must(err)
			commitAt := func(now string) {
				if now == step {
					r.say("shop", "unseen")
					r.closeIdle(id)
				}
			}
			err = r.System.MarkIdle(r.ctx, id, listed.Archived.Seq, func() error {
				commitAt("before its manifest")
				defer commitAt("after its manifest")
				return manifest.MarkIdle(r.ctx, r.Env.Store, r.Env.Clock, listed)
			})
			if !errors.Is(err, want) || r.state().Idle(id).Proved {
				r.t.Errorf("with a commit %s, it is %+v: %v", step, r.state().Idle(id), err)
			}
		})
	}
}

func TestAnIdleDatabaseStaysShutUntilItHasBeenWoken(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		id := r.create("shop").ID()
		r.followAll("shop")
		r.closeIdle(id)
		r.followAll("shop")
		r.cannotWake.Store(true)
		r.refused(second(r.node.Open(r.ctx, id)), base.ErrNotCommitted)
		r.cannotWake.Store(false)
		r.say("shop", "awake")
		if r.state().Idle(id).Proved {
			r.t.Error("it is still idle after a commit")
		}
		r.closeIdle(id)
		r.cannotWake.Store(true)
		r.says("shop", "awake") // its next owner does not need the system database
	})
}
