package hosting_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/txn"
)

func TestACrowdedNodeClosesOnlyItsExcessOfIdleDatabases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const most = 5
		n := hosting.New(hosting.Config{Env: dbtest.NewEnv(t, simstore.NewMemory()), Options: dbtest.Unpaced(), IdleAfter: time.Hour, MaxOpen: most})
		defer n.Close()
		open := func(id base.DatabaseID) *txn.Manager {
			if err := n.Create(t.Context(), id); err != nil {
				t.Fatal(err)
			}
			m, err := n.Open(t.Context(), id)
			if err != nil {
				t.Fatal(err)
			}
			return m
		}
		system, inTransaction, busy := open(base.SystemDatabase), open(base.NewDatabaseID()), open(base.NewDatabaseID())
		defer inTransaction.Begin(txn.Options{}).Abort()
		for i := range 60 {
			if i < 20 {
				open(base.NewDatabaseID())
			}
			busy.Begin(txn.Options{}).Abort()
			time.Sleep(time.Second / 4)
		}
		if n.Len() != most {
			t.Errorf("%d databases are open", n.Len())
		}
		for i, m := range []*txn.Manager{system, inTransaction, busy} {
			if err := m.DB().Err(); err != nil {
				t.Errorf("database %d is needed, but: %v", i, err)
			}
		}
	})
}
