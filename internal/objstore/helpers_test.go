package objstore_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// rig is a Client on a simulated store, in virtual time.
type rig struct {
	*objstore.Client
	store  *simstore.Store
	memory *simstore.Memory
}

func simulate(t *testing.T, seed uint64, faults simstore.Faults, test func(*testing.T, rig)) {
	synctest.Test(t, func(t *testing.T) {
		memory := simstore.NewMemory()
		store := simstore.New(memory, seed)
		defer store.Close()
		store.SetFaults(faults)
		test(t, rig{objstore.NewClient(store.Bucket("node"), objstore.Config{Seed: seed + 1}), store, memory})
	})
}

// tampered is a Bucket whose nth create or get, from 1, is whatever a test says.
type tampered struct {
	objstore.Bucket
	create        func(n int64, pass func() error) error
	get           func(n int64, data []byte, err error) ([]byte, error)
	creates, gets atomic.Int64
}

func (b *tampered) Create(ctx context.Context, name string, data []byte) error {
	pass := func() error { return b.Bucket.Create(ctx, name, data) }
	if b.create == nil {
		return pass()
	}
	return b.create(b.creates.Add(1), pass)
}

func (b *tampered) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := b.Bucket.Get(ctx, name, r)
	if b.get == nil {
		return data, err
	}
	return b.get(b.gets.Add(1), data, err)
}

var errBadSum = errors.New("bad checksum")

// oneOf returns a check that passes only the given contents.
func oneOf(valid ...string) func([]byte) error {
	return func(data []byte) error {
		if !slices.Contains(valid, string(data)) {
			return errBadSum
		}
		return nil
	}
}

// waits records how long calls took.
type waits struct {
	mu  sync.Mutex
	all []time.Duration
}

func (w *waits) since(start time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all = append(w.all, time.Since(start))
}

func (w *waits) percentile(p float64) time.Duration {
	slices.Sort(w.all)
	return w.all[int(p/100*float64(len(w.all)-1))].Round(time.Millisecond)
}

// crowd is workers that repeat a call, as fast as it returns, until stopped.
type crowd struct {
	done atomic.Int64
	stop func()
}

func startCrowd(ctx context.Context, workers int, call func(context.Context) error) *crowd {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	c := &crowd{stop: func() {
		cancel()
		running.Wait()
	}}
	for range workers {
		running.Go(func() {
			for ctx.Err() == nil {
				if call(ctx) == nil {
					c.done.Add(1)
				}
			}
		})
	}
	return c
}

// rates returns each crowd's calls a second over the next period.
func rates(period time.Duration, crowds ...*crowd) []float64 {
	perSecond := make([]float64, len(crowds))
	for i, c := range crowds {
		perSecond[i] = -float64(c.done.Load())
	}
	time.Sleep(period)
	for i, c := range crowds {
		perSecond[i] = (perSecond[i] + float64(c.done.Load())) / period.Seconds()
	}
	return perSecond
}

// arrivals makes n calls, one each gap however long the others take.
func arrivals(t *testing.T, n int, gap time.Duration, call func(i int) error) *waits {
	var w waits
	var running sync.WaitGroup
	for i := range n {
		running.Go(func() {
			defer w.since(time.Now())
			if err := call(i); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(gap)
	}
	running.Wait()
	return &w
}

// reader stores a small object, and returns a call that reads it through c.
func (r rig) reader(c *objstore.Client, name string) func(context.Context) error {
	r.plant(name, []byte("page"))
	return func(ctx context.Context) error {
		_, err := c.Read(ctx, name, objstore.Range{Length: 4}, oneOf("page"))
		return err
	}
}

// plant puts an object in the store behind the Client's back.
func (r rig) plant(name string, data []byte) { _ = r.memory.Put(context.Background(), name, data) }
