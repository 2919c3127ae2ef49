package tablelock

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/txn/lock"
)

func TestAUseNeverOverlapsALockThatRacesWithIt(t *testing.T) {
	var m Manager
	var users atomic.Int32
	var over atomic.Bool
	claim := Claim{"t", Write}
	waiter := func(n int) Waiter {
		return Waiter{Session: lock.Label(n), WaitsForItself: func() bool { return false }, Visible: func() base.Seq { return 0 }}
	}
	var group sync.WaitGroup
	defer group.Wait()
	defer over.Store(true)
	for session := range 4 {
		group.Go(func() {
			for u := new(Uses); !over.Load(); m.Finish(u) {
				if _, err := m.Use(t.Context(), u, claim, nil, waiter(session)); err != nil {
					t.Error(err)
				}
				users.Add(1)
				runtime.Gosched()
				users.Add(-1)
			}
		})
	}
	for range 500 {
		l, err := m.Lock(t.Context(), Claims{Named: []Claim{claim}}, waiter(4))
		if err != nil {
			t.Fatal(err)
		}
		runtime.Gosched()
		if n := users.Load(); n != 0 {
			t.Errorf("%d transactions are using a table that is locked", n)
		}
		l.Release()
		runtime.Gosched()
	}
}
