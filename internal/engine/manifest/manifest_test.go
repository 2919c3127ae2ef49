package manifest

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

var testDB = base.DatabaseID{7}

func start(t *testing.T, faults simstore.Faults) *objstore.Client {
	sim := simstore.New(simstore.NewMemory(), 1)
	t.Cleanup(sim.Close)
	sim.SetFaults(faults)
	store := objstore.NewClient(sim.Bucket("node"), objstore.Config{})
	if err := Start(t.Context(), store, clock.Runtime(), Manifest{Lineage: layout.Lineage{DB: testDB}}); err != nil {
		t.Fatal(err)
	}
	return store
}

func claim(t *testing.T, store *objstore.Client, lease time.Duration) *Chain {
	listed, err := Listed(t.Context(), store, testDB)
	if err != nil {
		t.Error(err)
	}
	chain, err := Claim(t.Context(), store, clock.Runtime(), listed, "node", wal.Epoch{Window: 4, Lease: lease}, func(*Manifest) error { return nil })
	if err != nil {
		t.Error(err)
	}
	return chain
}

func TestEqualClaimsGetDifferentEpochs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := start(t, simstore.Hostile())
		var epochs sync.Map
		var claimants sync.WaitGroup
		for range 20 {
			claimants.Go(func() {
				m := claim(t, store, time.Second).Current()
				if _, taken := epochs.LoadOrStore(m.Epoch, true); taken || len(m.Epochs) != int(m.Epoch) {
					t.Errorf("epoch %d: taken %v, lists %d epochs", m.Epoch, taken, len(m.Epochs))
				}
			})
		}
		claimants.Wait()
	})
}

func TestClaimInheritsTheLongestLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := start(t, simstore.Typical())
		claim(t, store, time.Minute)
		// The second ends the first's epoch, but dies before it has waited.
		if err := claim(t, store, time.Second).Update(t.Context(), func(m *Manifest) { m.Epochs = m.Epochs[1:] }); err != nil {
			t.Fatal(err)
		}
		if m := claim(t, store, time.Second).Current(); m.LeaseDebt != time.Minute || m.Unfinished != 2 {
			t.Errorf("debt %v after %d unfinished takeovers", m.LeaseDebt, m.Unfinished)
		}
	})
}

func TestClaimFencesBehindBlindListings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		faults := simstore.Hostile()
		faults.StaleListings = simstore.Fixed(24 * time.Hour)
		store := start(t, faults)
		old := claim(t, store, time.Second)
		for range 500 {
			if err := old.Update(t.Context(), func(*Manifest) {}); err != nil {
				t.Fatal(err)
			}
		}
		before := store.Stats()
		if got, want := claim(t, store, time.Second).Current().Number, old.Current().Number+1; got != want {
			t.Errorf("claimed with manifest %d, want %d", got, want)
		}
		if cost := store.Stats().Dollars() - before.Dollars(); cost > 200e-6 {
			t.Errorf("catching up cost $%f: it should not walk the chain", cost)
		}
		if err := old.Update(t.Context(), func(*Manifest) {}); !errors.Is(err, base.ErrFenced) {
			t.Errorf("the old owner's update gave %v", err)
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(`{"number":2,"nonce":"n","epoch":1,"epochs":[{"number":1,"window":4,"lease":9}]}`)
	f.Add(`{"number":2,"nonce":"n","archived":{"seq":5},"archives":[{"first":{"seq":1},"last":{"seq":5}}]}`)
	f.Fuzz(func(t *testing.T, body string) {
		if m, err := Decode(codec.End(append(format.Begin(0), body...))); err == nil {
			if _, err := Decode(m.Encode()); err != nil {
				t.Fatal(err)
			}
		}
	})
}
