package main

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

func TestTheCheckOfABackupGivesUpOnASilentStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent := simstore.New(simstore.NewMemory(), 1)
		t.Cleanup(silent.Close)
		silent.SetFaults(simstore.Faults{Outage: simstore.BlackHole})
		env := db.NewEnv(db.EnvConfig{ // only the backup's own clients meet the outage
			Store:     objstore.NewClient(simstore.NewMemory(), objstore.Config{}),
			OpenStore: func(context.Context, string) (objstore.Bucket, error) { return silent.Bucket("check"), nil },
		})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		backups, err := env.Stores.At(ctx, "s3://backups")
		if err != nil {
			t.Fatal(err)
		}
		err = env.Store.WhileAnswering(ctx, func(ctx context.Context) error {
			_, err := checkNamed(ctx, env, backups, "shop", true, "")
			return err
		})
		if ctx.Err() != nil || classify(err).status != exitUnavailable {
			t.Errorf("it ended with %v; its context: %v", err, ctx.Err())
		}
	})
}
