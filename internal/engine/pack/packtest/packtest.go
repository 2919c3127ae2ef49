// Package packtest gives tests a store of pages whose traffic they can watch.
package packtest

import (
	"context"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/objstore"
)

// Env is one database's objects in a bucket.
type Env struct {
	Lineage layout.Lineage
	Epoch   base.Epoch
	Client  *objstore.Client
	// These count requests, not pages.
	Gets, GetBytes, Puts, PutBytes atomic.Int64

	lastID atomic.Uint64
	newest atomic.Pointer[cache.Cache]
}

// New returns an empty database in b.
func New(b objstore.Bucket) *Env {
	e := &Env{Lineage: layout.Lineage{DB: base.DatabaseID{1}}, Epoch: 1}
	e.Client = objstore.NewClient(meter{b, e}, objstore.Config{})
	return e
}

// NewID names an object.
func (e *Env) NewID() base.ObjectID { return base.ObjectID{Epoch: e.Epoch, Number: e.lastID.Add(1)} }

// Reset sets the counts to zero.
func (e *Env) Reset() {
	for _, count := range []*atomic.Int64{&e.Gets, &e.GetBytes, &e.Puts, &e.PutBytes} {
		count.Store(0)
	}
}

// Pages returns a view of the database through a new, empty cache in memory.
func (e *Env) Pages() *pack.Store { return e.Open(256 << 20) }

// Open is Pages with a cache of the given size.
func (e *Env) Open(cacheBytes int64) *pack.Store {
	c, err := cache.New(cache.Config{MemoryBytes: cacheBytes})
	if err != nil {
		panic(err)
	}
	e.newest.Store(c)
	return pack.NewStore(e.Client, c, e.Lineage)
}

// Evict takes a page out of the cache that was opened last.
func (e *Env) Evict(ptr pack.Pointer) {
	e.newest.Load().Evict(cache.Key{DB: e.Lineage.DB, Object: ptr.Pack, Offset: ptr.Offset})
}

type meter struct {
	objstore.Bucket
	env *Env
}

func (m meter) Create(ctx context.Context, name string, data []byte) error {
	m.env.Puts.Add(1)
	m.env.PutBytes.Add(int64(len(data)))
	return m.Bucket.Create(ctx, name, data)
}

func (m meter) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	m.env.Gets.Add(1)
	data, err := m.Bucket.Get(ctx, name, r)
	m.env.GetBytes.Add(int64(len(data)))
	return data, err
}
