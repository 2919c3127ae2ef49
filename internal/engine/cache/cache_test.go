package cache

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/objstore"
)

const pageBytes = 4000

var testDB = base.DatabaseID{1}

func keyOf(n int) Key {
	return Key{DB: testDB, Object: base.ObjectID{Epoch: 1, Number: uint64(n / 100)}, Offset: uint32(n % 100 * pageBytes)}
}

// contentOf differs from key to key in every word.
func contentOf(key Key, size int) []byte {
	data := make([]byte, size)
	for n := copy(data, binary.LittleEndian.AppendUint64(nil, key.hash())); n < size; n *= 2 {
		copy(data[n:], data[:n])
	}
	return data
}

func identity(stored []byte) ([]byte, error) { return stored, nil }

// client drives a Cache, and checks every answer. Its Decode accepts anything,
// so it is the cache's own checks that are tested.
type client struct {
	*Cache
	t testing.TB
}

func newClient(t testing.TB, v volume, cfg Config) client {
	cfg.Logger = slog.New(slog.DiscardHandler)
	c, err := newOn(v, cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return client{c, t}
}

func inMemory(t testing.TB, pages int) client {
	return newClient(t, nil, Config{MemoryBytes: int64(pages) * (pageBytes + entryOverheadBytes + 16)})
}

func (c client) get(key Key, class Class, size int) (fetched bool) {
	want := contentOf(key, size)
	got, err := c.Get(context.Background(), key, class, Source{Decode: identity,
		Fetch: func(context.Context) ([]byte, error) {
			fetched = true
			return want, nil
		}})
	if err != nil || !bytes.Equal(got, want) {
		c.t.Errorf("wrong answer for %v: %d bytes, error %v", key, len(got), err)
	}
	return fetched
}

// read gets the pages in [from, to), and returns how many came from the store.
func (c client) read(from, to int, class Class) (fetches int) {
	for n := from; n < to; n++ {
		if c.get(keyOf(n), class, pageBytes) {
			fetches++
		}
		synctest.Wait()
	}
	return fetches
}

// held counts the cached pages in [from, to).
func (c client) held(from, to int) (n int) {
	for i := from; i < to; i++ {
		if c.Contains(keyOf(i)) {
			n++
		}
	}
	return n
}

func bubble(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

func TestNewRejectsBadSizes(t *testing.T) {
	for _, cfg := range []Config{{}, {MemoryBytes: -1}, {MemoryBytes: 1 << 20, Dir: t.TempDir()}} {
		if _, err := New(cfg); err == nil {
			t.Errorf("accepted %+v", cfg)
		}
	}
}

const fetchTime = 100 * time.Millisecond

type slowStore struct {
	fetches atomic.Int32
	err     error
}

func (s *slowStore) source() Source {
	return Source{Decode: identity, Fetch: func(ctx context.Context) ([]byte, error) {
		s.fetches.Add(1)
		select {
		case <-time.After(fetchTime):
			return []byte("page"), s.err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}}
}

type stallCounter struct{ began, ended atomic.Int32 }

func (s *stallCounter) StallBegan() { s.began.Add(1) }
func (s *stallCounter) StallEnded() { s.ended.Add(1) }

func TestMissesRunInParallelAndEqualOnesJoin(t *testing.T) {
	for _, failure := range []error{nil, errors.New("damaged")} {
		synctest.Test(t, func(t *testing.T) {
			c, store, stalls, start := inMemory(t, 100), slowStore{err: failure}, stallCounter{}, time.Now()
			ctx := base.WithStallObserver(t.Context(), &stalls)
			var callers sync.WaitGroup
			for i := range 50 {
				callers.Go(func() {
					got, err := c.Get(ctx, keyOf(i%5), Point, store.source())
					if err != failure || err == nil && string(got) != "page" {
						t.Errorf("got %q, %v", got, err)
					}
				})
			}
			callers.Wait()
			if n, took := store.fetches.Load(), time.Since(start); n != 5 || took != fetchTime {
				t.Errorf("%d fetches in %v", n, took)
			}
			if began, ended := stalls.began.Load(), stalls.ended.Load(); began != 50 || ended != 50 {
				t.Errorf("%d stalls began and %d ended", began, ended)
			}
			if c.Contains(keyOf(0)) != (failure == nil) {
				t.Errorf("after error %v, Contains is wrong", failure)
			}
		})
	}
}

func TestCancellationFailsOnlyItsCaller(t *testing.T) {
	for quitter := range 2 { // the one that fetches, then one that waits
		synctest.Test(t, func(t *testing.T) {
			c, store := inMemory(t, 100), slowStore{}
			impatient, cancel := context.WithTimeout(t.Context(), fetchTime/2)
			defer cancel()
			var callers sync.WaitGroup
			for i := range 4 {
				ctx := t.Context()
				if i == quitter {
					ctx = impatient
				}
				callers.Go(func() {
					if _, err := c.Get(ctx, keyOf(0), Point, store.source()); (err != nil) != (i == quitter) {
						t.Errorf("caller %d got %v", i, err)
					}
				})
				synctest.Wait()
			}
			callers.Wait()
		})
	}
}

func TestQueryDoesNotWaitBehindPrefetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, store, start := inMemory(t, 100), slowStore{}, time.Now()
		go c.Get(objstore.WithPriority(t.Context(), objstore.PriorityBackground), keyOf(0), Point, Source{
			Fetch: func(ctx context.Context) ([]byte, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			}})
		synctest.Wait()
		if _, err := c.Get(t.Context(), keyOf(0), Point, store.source()); err != nil || time.Since(start) != fetchTime {
			t.Errorf("error %v after %v", err, time.Since(start))
		}
	})
}

func TestPanicInSourceStrandsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inMemory(t, 100)
		go func() {
			defer func() { recover() }()
			c.Get(t.Context(), keyOf(0), Point, Source{
				Fetch: func(context.Context) ([]byte, error) {
					time.Sleep(fetchTime)
					panic("bug")
				}})
		}()
		synctest.Wait()
		c.get(keyOf(0), Point, pageBytes)
	})
}
