package simstore

import (
	"context"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// LogStores is the stores of a quick log, in memory, each with its marker.
type LogStores struct {
	Stores []*Store
	Set    logstore.Set // in the order of Stores

	seed uint64
}

// NewLogStores returns so many stores, which are Zonal. The caller must Close them.
func NewLogStores(count int, seed uint64) *LogStores {
	l := &LogStores{seed: seed}
	for i := range count {
		// The marker's name is not random, since names decide the fates of requests, and a seed must replay.
		ref, memory := logstore.Ref{URL: fmt.Sprintf("sim://log-%d", i), Marker: logstore.MarkerPrefix + "first"}, NewMemory()
		_ = memory.Create(context.Background(), ref.Marker, logstore.MarkerObject(ref.Marker)) // which cannot fail
		store := New(memory, seed+uint64(i)+1)
		store.SetFaults(Zonal())
		l.Stores, l.Set = append(l.Stores, store), append(l.Set, ref)
	}
	return l
}

// Config returns the configuration of a pool that reaches the stores as the named client.
func (l *LogStores) Config(client string) logstore.Config {
	open := func(_ context.Context, url string) (objstore.Bucket, error) {
		i := slices.Index(l.Set.URLs(), url)
		if i < 0 {
			return nil, fmt.Errorf("%w: there is no store at %s", objstore.ErrRejected, url)
		}
		return l.Stores[i].Bucket(client), nil
	}
	return logstore.Config{Open: open, Client: objstore.Config{Seed: l.seed + 1}}
}

// Pool returns a pool that wants all the stores, and reaches them as the named client. The caller must Close it.
func (l *LogStores) Pool(client string) *logstore.Pool {
	pool := logstore.NewPool(l.Config(client))
	pool.Want(l.Set)
	return pool
}

// Close closes the stores.
func (l *LogStores) Close() {
	for _, store := range l.Stores {
		store.Close()
	}
}
