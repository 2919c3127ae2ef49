package soak

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/bench/load"
	"github.com/varvedb/varve/internal/lab/simstore"
)

func TestSoakOnAHostileStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := simstore.New(simstore.NewMemory(), 1)
		defer store.Close()
		store.SetFaults(simstore.Hostile())
		err := Run(t.Context(), Config{
			Schedule: load.Schedule{PerSecond: 1000, Duration: 20 * time.Second, Workers: 500},
			Keys:     5000, Report: 5 * time.Second, Options: db.Options{CheckpointBytes: 512 << 10},
			NewEnv: func() (*db.Env, error) { return dbtest.NewEnv(t, store.Bucket("node")), nil },
		}, t.Output())
		if err != nil {
			t.Fatal(err)
		}
	})
}
