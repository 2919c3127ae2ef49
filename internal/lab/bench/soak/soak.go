// Package soak drives the storage engine alone, below SQL, to show that it holds
// a rate of commits with flat lag, memory and disk, and loses none of them.
package soak

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/bench/load"
)

// Config describes a run. Each commit overwrites one of Keys rows, chosen with a
// Zipf skew, and appends a row to a history.
type Config struct {
	load.Schedule
	Keys    uint64
	Options db.Options
	Report  time.Duration // between lines of progress
	// NewEnv returns a node with an empty cache. The run uses one, and the check
	// that follows it another.
	NewEnv func() (*db.Env, error)
}

const (
	rowPrefix     = 'r'
	historyPrefix = 's'
	rowBytes      = 64
)

type run struct {
	Config
	env         *db.Env
	db          *db.DB
	recent, all load.Waits

	mu      sync.Mutex
	started uint64
	newest  []acknowledged // for each row
}

type acknowledged struct {
	seq    base.Seq
	number uint64
}

// Run commits to a new database, stops it as a crash would, and checks on a
// second node that every acknowledged commit is there.
func Run(ctx context.Context, cfg Config, out io.Writer) (err error) {
	r, id := &run{Config: cfg, newest: make([]acknowledged, cfg.Keys)}, base.NewDatabaseID()
	if r.env, err = cfg.NewEnv(); err != nil {
		return err
	}
	if err := db.Create(ctx, r.env, id); err != nil {
		return err
	}
	if r.db, err = db.Open(ctx, r.env, id, cfg.Options); err != nil {
		return err
	}
	err = r.drive(ctx, out)
	r.db.Abort()
	if err != nil {
		return err
	}

	env, err := cfg.NewEnv()
	if err != nil {
		return err
	}
	start := time.Now()
	successor, err := db.Open(ctx, env, id, cfg.Options)
	if err != nil {
		return err
	}
	defer successor.Abort()
	takeover := time.Since(start)
	if err := r.verify(ctx, successor); err != nil {
		return err
	}
	s, store := r.all.Take(), r.env.Store.Stats()
	fmt.Fprintf(out, "%d commits, all found after a takeover of %.1f s; %.0f PUT/s, %d bytes/commit\n",
		s.Count, takeover.Seconds(), float64(store.Creates)/cfg.Duration.Seconds(), store.BytesWritten/s.Count)
	fmt.Fprintf(out, "p50 %d ms, p99 %d ms, p99.9 %d ms, most %d ms\n",
		s.P50.Milliseconds(), s.P99.Milliseconds(), s.P999.Milliseconds(), s.Most.Milliseconds())
	return nil
}

func (r *run) drive(ctx context.Context, out io.Writer) error {
	var reporter sync.WaitGroup
	defer reporter.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reporter.Go(func() { r.report(ctx, out) })

	zipf, random := load.NewZipf(r.Keys, 0.99), rand.New(rand.NewPCG(r.Seed, 1))
	return r.Schedule.Run(ctx, func(_ int, due time.Time) error {
		r.mu.Lock()
		r.started++
		number, row := r.started, zipf.Draw(random)
		r.mu.Unlock()
		commit, err := r.db.Commit(ctx, kv.Batch{Writes: []kv.Write{
			{Key: key(rowPrefix, row), Value: r.value(number, rowBytes)},
			{Key: key(historyPrefix, number), Value: r.value(number, rowBytes/4)},
		}})
		if err != nil {
			return err
		}
		r.recent.Record(time.Since(due))
		r.all.Record(time.Since(due))
		r.mu.Lock()
		defer r.mu.Unlock()
		if commit.Seq > r.newest[row].seq {
			r.newest[row] = acknowledged{commit.Seq, number}
		}
		return nil
	})
}

func key(prefix byte, n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{prefix}, n) }

// value returns bytes that do not compress, and that the check can make again.
func (r *run) value(number uint64, size int) kv.Value {
	source, data := rand.NewPCG(r.Seed, number), make([]byte, 0, size)
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, source.Uint64())
	}
	return kv.NewValue(data)
}

func (r *run) report(ctx context.Context, out io.Writer) {
	fmt.Fprintln(out, "   s commit/s  p50 ms  p99 ms  lag s memtable MB memory MB disk MB")
	memory := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	for start, ticks := time.Now(), time.Tick(r.Report); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		metrics.Read(memory)
		s, stats := r.recent.Take(), r.db.Stats()
		fmt.Fprintf(out, "%4.0f %8.0f %7d %7d %6.1f %11d %9d %7d\n",
			time.Since(start).Seconds(), float64(s.Count)/r.Report.Seconds(), s.P50.Milliseconds(), s.P99.Milliseconds(),
			stats.CheckpointLag.Seconds(), stats.MemtableBytes/1e6,
			(memory[0].Value.Uint64()-memory[1].Value.Uint64())/1e6, r.env.Cache.Stats().Disk.Bytes/1e6)
	}
}

// verify checks that d holds exactly what was acknowledged.
func (r *run) verify(ctx context.Context, d *db.DB) error {
	s, err := d.Snapshot()
	if err != nil {
		return err
	}
	defer s.Close()
	it := s.Scan(ctx, kv.Span{}, kv.Ascending)
	defer it.Close()
	expect := func(key []byte, value kv.Value) error {
		if it.Next() && bytes.Equal(it.Key(), key) && bytes.Equal(it.Value(), value) {
			return nil
		}
		return cmp.Or(it.Err(), fmt.Errorf("key %x is missing or wrong after the takeover", key))
	}
	for row, newest := range r.newest {
		if newest.seq == 0 {
			continue
		}
		if err := expect(key(rowPrefix, uint64(row)), r.value(newest.number, rowBytes)); err != nil {
			return err
		}
	}
	for number := uint64(1); number <= r.started; number++ {
		if err := expect(key(historyPrefix, number), r.value(number, rowBytes/4)); err != nil {
			return err
		}
	}
	if it.Next() {
		return fmt.Errorf("key %x was never committed", it.Key())
	}
	return it.Err()
}
