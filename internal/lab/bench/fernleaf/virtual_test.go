package fernleaf

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/wire"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

// These tests run the mix on virtual time, through the real driver, protocol and engine. Work takes
// no time there, so they show what the scheduler and the log cost, whatever the machine.

// pipes is a network in memory, on which a request takes about one round trip to arrive.
type pipes struct {
	roundTrip time.Duration
	accepted  chan net.Conn
	closed    chan struct{}
}

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case c := <-p.accepted:
		return c, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipes) Close() error {
	close(p.closed)
	return nil
}

func (p *pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (p *pipes) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	p.accepted <- far
	return &slowConn{near, p.roundTrip}, nil
}

type slowConn struct {
	net.Conn
	roundTrip time.Duration
}

func (c *slowConn) Write(request []byte) (int, error) {
	time.Sleep(time.Duration(float64(c.roundTrip) * (0.75 + rand.ExpFloat64()/4)))
	return c.Conn.Write(request)
}

// scaledMix is the pipelined main job at a quarter of its rate, on so few photos that the hottest is offered as much as ever.
func scaledMix(seed uint64, variety Variety) Config {
	cfg := Default(Mix)
	cfg.Seed, cfg.HotRows, cfg.Variety, cfg.Keep = seed, "pipelined", variety, true
	cfg.Rate, cfg.ReadRate, cfg.Photos, cfg.Accounts, cfg.Connections, cfg.ImageMax = 1250, 500, 130, 10_000, 500, 200_000
	cfg.Warmup, cfg.Duration, cfg.Drain, cfg.Text = 2*time.Second, 4*time.Second, 2*time.Second, true
	if variety.Writers == nil {
		cfg.Writers = allWriters
	}
	return cfg
}

func onVirtualTime(t *testing.T, cfg Config, roundTrip time.Duration) (traffic *Traffic, restarts uint64) {
	synctest.Test(t, func(t *testing.T) {
		store := simstore.New(simstore.NewMemory(), cfg.Seed)
		t.Cleanup(store.Close)
		store.SetFaults(simstore.Typical())
		engine, _ := sqltest.NewEngineWith(t, dbtest.NewEnvWithCache(t, store.Bucket("node"), 1<<30), db.Options{}, hotrows.Level(cfg.HotRows))
		network := &pipes{roundTrip, make(chan net.Conn), make(chan struct{})}
		server, err := wire.Start(network, wire.Config{Engine: engine, PacketBytes: 1 << 30, MaxConnections: 10_000, Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		defer server.Close()
		cfg.dial, cfg.HotRows = network.dial, ""
		report, err := Run(t.Context(), cfg)
		if err != nil {
			t.Fatal(err)
		}
		traffic, restarts = report.Traffic, uint64(engine.Stats().Restarts)
	})
	return traffic, restarts
}

// In each case the rows have time for every sale, but their queues used to grow until most arrivals were refused.
func TestAPipelinedRowKeepsUpBesideWritersOfOtherKinds(t *testing.T) {
	const near, far = 2 * time.Millisecond, 7 * time.Millisecond
	only := func(share float64, kind Writer) Variety { return Variety{OtherWriters: share, Writers: []Writer{kind}} }
	for name, c := range map[string]struct {
		Variety
		photos    int64
		rate      float64
		roundTrip time.Duration
	}{
		"plain reads before a write": {only(0.06, LoadedLike), 1, 250, near},
		"plain reads after a write":  {only(0.04, CuriousLike), 1, 250, near},
		"wrong predictions":          {only(0.06, Decline), 1, 250, far},
		"autocommit statements":      {only(0.25, AutocommitLike), 1, 250, far},
		"updates of many rows":       {Variety{Batches: 0.04, OtherWriters: 0.04, Writers: []Writer{LoadedLike}}, 30, 500, near},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := scaledMix(1, c.Variety)
			cfg.Photos, cfg.Rate, cfg.ReadRate, cfg.ImageShare, cfg.Accounts, cfg.Tries = c.photos, c.rate, 0, 0, 2000, 3
			cfg.Warmup, cfg.Duration = 3*time.Second, 2*time.Second
			got, _ := onVirtualTime(t, cfg, c.roundTrip)
			if got.Refusals > 0 || got.Plain.P50 > 450 {
				t.Errorf("%d tries were refused, and the median wait was %.0f ms", got.Refusals, got.Plain.P50)
			}
		})
	}
}
