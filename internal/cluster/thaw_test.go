package cluster_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
)

// runsOn is a clock that runs on while another machine is frozen. To that machine, the freeze takes no time.
type runsOn struct{ missed *atomic.Int64 }

func (r runsOn) Wall() time.Time    { return time.Now().Round(0).Add(time.Duration(r.missed.Load())) }
func (r runsOn) Now() clock.Instant { return clock.System{}.Now().Add(time.Duration(r.missed.Load())) }

func TestANodeThatWasFrozenTakesItsTimeFromAPeer(t *testing.T) {
	world := runsOn{new(atomic.Int64)}
	r := newRig(t, func(cfg *server.Config) {
		cfg.Clock, cfg.Bucket = world, simstore.Dated{Bucket: cfg.Bucket, Now: world.Wall}
	})
	r.edit = func(cfg *server.Config) { cfg.Bucket = simstore.Dated{Bucket: cfg.Bucket, Now: world.Wall} }
	if err := r.start("frozen", "secret"); err != nil {
		t.Fatal(err)
	}
	c := r.dial("frozen", "root@/")
	eventually(t, "the node has a witness", func() bool {
		_, metrics := r.fetch("frozen", "/metrics")
		return strings.Contains(metrics, "\nvarve_witnesses 2\n")
	})
	time.Sleep(time.Second) // for a roll call
	world.missed.Store(int64(10 * time.Second))
	thawed := world.Wall()
	eventually(t, "NOW() allows for the freeze", func() bool {
		at, err := time.Parse(time.RFC3339, strings.Trim(c.run("select date_format(utc_timestamp(6), '%Y-%m-%dT%T.%fZ')"), "()"))
		return err == nil && at.After(thawed) && at.Before(world.Wall()) && world.Wall().Sub(at) < 5*time.Second
	})
}
