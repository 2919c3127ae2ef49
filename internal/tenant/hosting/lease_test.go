package hosting_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/tenant/hosting"
)

func TestADatabaseOpensAfterTheLongestLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := simstore.NewMemory()
		first := hosting.New(hosting.Config{Env: dbtest.NewEnv(t, bucket), Options: db.Options{Lease: manifest.MaxLease}})
		defer first.Close()
		if err := errors.Join(first.Create(t.Context(), id), write(t, first)); err != nil {
			t.Fatal(err)
		}
		first.Abort(id)
		died := time.Now()

		// A successor that gives up leaves the whole wait to the next one.
		second := hosting.New(hosting.Config{Env: dbtest.NewEnv(t, bucket)})
		write(t, second)
		second.Close()

		third := hosting.New(hosting.Config{Env: dbtest.NewEnv(t, bucket)})
		defer third.Close()
		for err := write(t, third); err != nil; err = write(t, third) {
			if time.Since(died) > manifest.MaxLease*5/4 {
				t.Fatalf("not served %v after its owner died: %v", time.Since(died), err)
			}
			time.Sleep(time.Second)
		}
		if waited := time.Since(died); waited < manifest.MaxLease {
			t.Errorf("served after %v, within the old owner's lease", waited)
		}
	})
}

func TestAnOpeningThatIsStuckEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended := make(chan struct{})
		n := hosting.New(hosting.Config{Env: dbtest.NewEnv(t, simstore.NewMemory()), Open: func(ctx context.Context, _ base.DatabaseID) (*db.DB, error) {
			<-ctx.Done()
			close(ended)
			return nil, ctx.Err()
		}})
		defer n.Close()
		n.StartOpening(id)
		time.Sleep(10*time.Minute - time.Second)
		if _, err := n.Open(t.Context(), id); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
		select {
		case <-ended:
		default:
			t.Error("the opening goes on")
		}
	})
}
