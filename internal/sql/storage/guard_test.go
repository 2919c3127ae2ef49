package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn"
)

func TestWritersInTheWayOfASwitchCostOnlyAnotherTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, m, l := t.Context(), txn.NewManager(dbtest.Open(t)), &layout{guardKey: []byte("guard")}
		defer m.Close()
		statement, writer := m.Begin(txn.Options{LockTimeout: time.Minute}), m.Begin(txn.Options{})
		defer statement.Abort()
		defer writer.Abort()
		closed, err := l.closeGuard(ctx, statement)
		if err != nil {
			t.Fatal(err)
		}
		for _, obstacle := range []string{"opened the guard", "locked the guard"} {
			if obstacle == "opened the guard" {
				_, err = writer.SubmitChild(ctx, func(child *txn.Txn) error { return child.Delete(ctx, l.guardKey) })
			} else { // which fails if the last try has kept its lock
				err = writer.Lock(ctx, kv.Point(l.guardKey), txn.Access{Mode: txn.Share, Wait: txn.NoWait, Explicit: true})
			}
			if err != nil {
				t.Fatal(err)
			}
			if locked, err := l.tryLockGuard(ctx, statement, closed, lockLimit); locked || err != nil {
				t.Errorf("after a writer had %s: %v, %v", obstacle, locked, err)
			}
		}
	})
}
