// Package simstore simulates an object store: perfect buckets in memory and on
// disk, and a layer that makes them as slow, stale and unreliable as a real one.
// Tests use it in process; package service serves it over the S3 protocol.
package simstore

import (
	"bytes"
	"context"
	"time"

	"github.com/varvedb/varve/internal/objstore"
)

// Memory is a perfect, instant objstore.Bucket.
type Memory struct {
	index index[[]byte]
}

// NewMemory returns an empty bucket.
func NewMemory() *Memory { return &Memory{} }

// Create implements objstore.Bucket.
func (m *Memory) Create(ctx context.Context, name string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if !m.index.setIfAbsent(name, inMemory(ctx, data)) {
		return objstore.ErrExists
	}
	return nil
}

// Put stores data under name whether or not it is taken. Varve never does this;
// tests do, to corruption an object for good.
func (m *Memory) Put(ctx context.Context, name string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	m.index.set(name, inMemory(ctx, data))
	return nil
}

func inMemory(ctx context.Context, data []byte) indexed[[]byte] {
	now := time.Now
	if d, dated := ctx.Value(clockKey{}).(Dated); dated {
		now = d.Stamp
	}
	return indexed[[]byte]{bytes.Clone(data), int64(len(data)), now().UnixNano()}
}

// Get implements objstore.Bucket. A range is cut off at the object's end.
func (m *Memory) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if err := checkRange(r); err != nil {
		return nil, err
	}
	object, ok := m.index.get(name)
	if !ok {
		return nil, objstore.ErrNotFound
	}
	if d, dated := ctx.Value(clockKey{}).(Dated); dated {
		objstore.ReportModified(ctx, d.Habit.ObjectDate(time.Unix(0, object.modified)))
	}
	offset, length := clamp(r, object.bytes)
	return append([]byte{}, object.contents[offset:offset+length]...), nil
}

// List implements objstore.Bucket.
func (m *Memory) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return m.index.list(prefix, after, limit), nil
}

// Delete implements objstore.Bucket.
func (m *Memory) Delete(ctx context.Context, names []string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := checkBatch(names); err != nil {
		return err
	}
	for _, name := range names {
		m.index.delete(name)
	}
	return nil
}
