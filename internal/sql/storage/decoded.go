package storage

import (
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/row"
)

// maxDecodedBytes is the largest description, as stored, that a decodedCache keeps.
const maxDecodedBytes = 32 << 10

// decodedCache keeps a few descriptions decoded. It is direct-mapped by their stamps, so nothing in it can be out of date.
type decodedCache[T any] [32]atomic.Pointer[stamped[T]]

type stamped[T any] struct {
	stamp       uint64
	description T
}

// read returns the description under a key, or nil.
func (c *decodedCache[T]) read(ctx *sql.Context, d *Database, key []byte) (*T, error) {
	stored, err := d.get(ctx, key)
	if err != nil || !stored.Exists() {
		return nil, err
	}
	stamp := catalog.Stamp(stored)
	place := &c[stamp%uint64(len(c))]
	if kept := place.Load(); kept != nil && kept.stamp == stamp {
		return &kept.description, nil
	}
	found := &stamped[T]{stamp: stamp}
	if err := catalog.Decode(stored, &found.description); err != nil {
		return nil, row.Failed(ctx, err)
	}
	if len(stored) <= maxDecodedBytes {
		place.Store(found)
	}
	return &found.description, nil
}
