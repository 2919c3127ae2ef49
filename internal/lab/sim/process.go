package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// process is one life of a node, from its start to its crash. It stands
// between the engine inside it and each store: see route.
//
// Goroutines cannot be frozen from outside. A pause instead stops each one where
// it next touches the world: before a request, before its reply, and between any
// two calls of a client. Timers go on firing.
type process struct {
	world *world
	name  string
	disk  string // its node's cache directory, if it has one
	clock machineClock
	rate  float64 // of its monotonic time
	env   *db.Env
	// sendsLate lets out the requests that were given up during a pause, as if
	// they had been in the socket's buffer already.
	sendsLate bool

	ctx  context.Context // ends at the crash
	kill context.CancelFunc
	work sync.WaitGroup // its instances; added to under world.mu, while ctx lasts

	mu          sync.Mutex
	pausedUntil time.Time
	heard       time.Time // when the store last answered
	trap        *trap
}

// trap springs a fault at one exact step of the protocol.
type trap struct {
	request string // see requestKinds
	skip    int
	after   bool // the request has taken effect, but the reply has not been seen
	spring  func()
}

var requestKinds = []string{"manifest", "seal", "log", "archive", "pack", "blob", "heat", "get", "list", "delete"}

var errCrashed = errors.New("sim: the process has crashed")

// process returns the process that runs on a node, starting one if need be.
func (w *world) process(node int) *process {
	w.mu.Lock()
	p := w.nodes[node]
	if p != nil && p.ctx.Err() == nil {
		w.mu.Unlock()
		return p
	}
	w.started++
	name := fmt.Sprintf("%c%d", 'A'+node, w.started)
	w.mu.Unlock()

	var disk string
	if w.plan.disks {
		disk = filepath.Join(w.dir, name[:1])
	}
	fresh := w.start(name, disk)

	w.mu.Lock()
	defer w.mu.Unlock()
	if w.nodes[node] == p {
		w.nodes[node] = fresh
	} else {
		fresh.kill() // another fault has started one meanwhile
	}
	return w.nodes[node]
}

func (w *world) start(name, disk string) *process {
	d := w.dice(name)
	machine, rate := w.plan.clocks.draw(d)
	p := &process{world: w, name: name, disk: disk, clock: machine, rate: rate, sendsLate: d.chance(0.5)}
	var store objstore.Bucket = w.store.Bucket(name)
	habit := oneOf(w.dice("dates"), simstore.S3, simstore.S3, simstore.GCS, simstore.Azure)
	if w.plan.clocks == checked && habit == simstore.Azure { // one of its dates spans all of clock.MaxError, and so cannot hold a wrong clock to that
		habit = simstore.GCS
	}
	if c, ok := machine.(*ntpClock); ok {
		store = simstore.Dated{Bucket: store, Now: c.dates.Wall, Habit: habit}
	} else if w.plan.clocks != unchecked {
		store = simstore.Dated{Bucket: store, Now: time.Now, Habit: habit}
	}
	p.ctx, p.kill = context.WithCancel(context.Background())
	pages, err := cache.New(cache.Config{
		MemoryBytes: oneOf[int64](d, 16<<10, 4<<20), Dir: disk, DiskBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		panic(err)
	}
	var sharing *sharedlog.Config
	if w.plan.sharing {
		sharing = drawSharing(d)
	}
	var logStores *logstore.Pool
	if w.plan.quick {
		logStores = w.zones.poolFor(p, d.Uint64())
	}
	p.env = db.NewEnv(db.EnvConfig{
		Sharing: sharing, LogStores: logStores,
		Store: objstore.NewClient(route{p, store}, objstore.Config{Seed: d.Uint64(), Clock: p.clock, RacedReads: objstore.DefaultRacedReads}), Cache: pages, Owner: name,
		MemtableBytes: oneOf[int64](d, 256<<10, 64<<20), UploadBytes: oneOf[int64](d, 8<<10, 64<<20),
		Logger: slog.New(slog.NewTextHandler(complaints{p}, &slog.HandlerOptions{Level: slog.LevelError})),
	})
	w.running.Go(func() {
		<-p.ctx.Done()
		p.env.Close(p.ctx)
		logs := p.env.SharedLogStats()
		w.count("shared logs: lost", int(logs.Lost))
		w.count("shared logs: retired", int(logs.Retired))
		p.work.Wait()
		pages.Close()
		p.env.Store.Close()
		if logStores != nil {
			w.count("quick logs: stalled", int(logs.Stalled))
			logStores.Close()
		}
	})
	return p
}

// complaints fails the run if the engine logs an error. No fault here is one
// that it should need an operator for.
type complaints struct{ *process }

func (c complaints) Write(line []byte) (int, error) {
	c.world.fail("unexpected error: %s logged %s", c.name, line)
	return len(line), nil
}

func (p *process) crash() {
	p.world.tell("%s crashes", p.name)
	p.world.mu.Lock()
	defer p.world.mu.Unlock()
	p.kill()
}

func (p *process) pause(d time.Duration) {
	p.world.tell("%s pauses for %v", p.name, d.Round(ms))
	p.mu.Lock()
	defer p.mu.Unlock()
	if until := time.Now().Add(d); until.After(p.pausedUntil) {
		p.pausedUntil = until
	}
}

// awake returns once the process is not paused, and reports whether it was.
func (p *process) awake() (waited bool) {
	for {
		p.mu.Lock()
		left := time.Until(p.pausedUntil)
		p.mu.Unlock()
		if left <= 0 || !sleep(p.ctx, left) {
			return waited
		}
		waited = true
	}
}

func (p *process) setTrap(t *trap) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.trap = t
}

func (p *process) pass(request string, after bool) {
	p.mu.Lock()
	t := p.trap
	if t == nil || t.request != request || t.after != after {
		p.mu.Unlock()
		return
	}
	t.skip--
	due := t.skip == -1
	p.mu.Unlock()
	if due {
		p.world.count("trapped at: "+request, 1)
		t.spring()
	}
}

// silence returns for how long before the given time the process had heard
// nothing from the store, by its own clock. It is negative if it has heard since.
func (p *process) silence(at time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Duration(p.rate * float64(at.Sub(p.heard)))
}

func (p *process) request(ctx context.Context, kind string, send func(context.Context) error) error {
	p.pass(kind, false)
	if p.awake() && p.sendsLate && ctx.Err() != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(p.ctx, time.Second)
		defer cancel()
	}
	if p.ctx.Err() != nil {
		return errCrashed
	}
	err := send(ctx)
	if err == nil {
		p.mu.Lock()
		p.heard = time.Now()
		p.mu.Unlock()
	}
	p.pass(kind, true)
	p.awake()
	if p.ctx.Err() != nil {
		return errCrashed
	}
	return err
}

// route is the objstore.Bucket by which a process reaches one store.
type route struct {
	*process
	store objstore.Bucket
}

func (p route) Create(ctx context.Context, name string, data []byte) error {
	kind := kindOf(name)
	if wal.IsSeal(data) {
		kind = "seal"
	}
	if t := p.world.tenantOf(name); t != nil && kind == "archive" {
		p.world.awaitArchives(ctx, t)
	}
	return p.request(ctx, kind, func(ctx context.Context) error { return p.store.Create(ctx, name, data) })
}

func (p route) Get(ctx context.Context, name string, r objstore.Range) (data []byte, err error) {
	err = p.request(ctx, "get", func(ctx context.Context) error {
		data, err = p.store.Get(ctx, name, r)
		return err
	})
	return data, err
}

func (p route) List(ctx context.Context, prefix, after string, limit int) (entries []objstore.Entry, err error) {
	err = p.request(ctx, "list", func(ctx context.Context) error {
		entries, err = p.store.List(ctx, prefix, after, limit)
		return err
	})
	return entries, err
}

func (p route) Delete(ctx context.Context, names []string) error {
	return p.request(ctx, "delete", func(ctx context.Context) error { return p.store.Delete(ctx, names) })
}

// kindOf returns the directory of an object within its database. A shared log has "log" for
// its slots too, and also "log manifest" and "index".
func kindOf(name string) string {
	switch path := strings.Split(name, "/"); {
	case !strings.HasPrefix(name, layout.SharedLogs) || strings.HasPrefix(name, layout.LogIndex):
		return path[1]
	case path[2] == "manifest":
		return "log manifest"
	default:
		return "log"
	}
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	clock.Sleep(ctx, d)
	return ctx.Err() == nil
}
