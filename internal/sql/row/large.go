package row

import (
	"context"
	"slices"
	"sync/atomic"
	"weak"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/value/field"
)

// Blobs is where large values are read from.
type Blobs = value.Blobs

// Uploader is where large values are written to.
type Uploader = field.Uploader

// KeepsInRow is field.KeepsInRow.
func KeepsInRow(up Uploader) bool { return field.KeepsInRow(up) }

// Meter is a session that counts the memory of the values that it reads.
type Meter interface {
	// Pass waits until there is room for a value that will soon be dropped.
	Pass(ctx context.Context, bytes int64) error
}

// Failed returns err, having told the session that runs in ctx, if any does, that a read has failed with it.
func Failed(ctx context.Context, err error) error {
	if statement, ok := ctx.(*sql.Context); ok && statement != nil && err != nil {
		if session, ok := statement.Session.(interface{ ReadFailed(error) }); ok {
			session.ReadFailed(err)
		}
	}
	return err
}

// large stands for a value in a blob until its bytes are asked for.
type large struct {
	ref   base.BlobRef
	blobs Blobs
	fetch base.ChunkReader
	ahead *upcoming // nil unless it is in a ReadAhead

	// An expression often asks several times in a row. The bytes are held
	// weakly, so that rows waiting in a sort do not pin theirs.
	recent atomic.Pointer[weak.Pointer[[]byte]]
}

func (k kind) wrap(l *large) any {
	switch k {
	case kindString:
		return largeString{l}
	case kindJSON:
		return largeJSON{l}
	}
	return largeBytes{l}
}

func (l *large) blob() *large { return l }

// Extent says which bytes are wanted of a value of any size. It is empty, or within the value.
type Extent func(size int) (start, end int)

func whole(size int) (start, end int) { return 0, size }

func (l *large) read(ctx context.Context) ([]byte, error) { return l.readExtent(ctx, whole) }

// readExtent returns a slice of the chunks that it had to fetch.
func (l *large) readExtent(ctx context.Context, wanted Extent) ([]byte, error) {
	start, end := wanted(int(l.ref.Bytes))
	if start >= end {
		return []byte{}, nil
	}
	if recent := l.recent.Load(); recent != nil {
		if data := recent.Value(); data != nil {
			return (*data)[start:end], nil
		}
	}
	chunks := base.ChunksOf(start, end)
	if statement, ok := ctx.(*sql.Context); ok {
		if meter, ok := statement.Session.(Meter); ok {
			if err := meter.Pass(ctx, chunks.Bytes(l.ref)); err != nil {
				return nil, Failed(ctx, err)
			}
		}
	}
	data, err := l.fetchChunks(ctx, wanted, chunks)
	if err != nil {
		return nil, err
	} else if chunks == l.ref.AllChunks() {
		l.recent.Store(new(weak.Make(&data)))
	}
	return data[start-chunks.First*base.ChunkBytes:][:end-start], nil
}

func (l *large) fetchChunks(ctx context.Context, wanted Extent, chunks base.Chunks) ([]byte, error) {
	if l.ahead != nil {
		l.ahead.startFollowing(ctx, wanted)
		if started := l.ahead.find(chunks); started != nil {
			return started.wait(ctx)
		}
	}
	return l.fetch(ctx, chunks)
}

func (l *large) MaxByteLength() int64                            { return l.ref.Bytes }
func (l *large) Hash() any                                       { return l.ref.ID }
func (l *large) Compare(context.Context, any) (int, bool, error) { return 0, false, nil }

type largeBytes struct{ *large }

var _ sql.BytesWrapper = largeBytes{}

func (largeBytes) IsExactLength() bool                          { return true }
func (v largeBytes) Unwrap(ctx context.Context) ([]byte, error) { return v.read(ctx) }
func (v largeBytes) UnwrapAny(ctx context.Context) (any, error) { return v.Unwrap(ctx) }

// Slice reads only the chunks that hold a part of the value. A small part is copied, or it would pin its chunks.
func (v largeBytes) Slice(ctx context.Context, wanted Extent) ([]byte, error) {
	part, err := v.readExtent(ctx, wanted)
	if len(part) < base.ChunkBytes {
		part = slices.Clone(part)
	}
	return part, err
}

type largeString struct{ *large }

var _ sql.StringWrapper = largeString{}

func (largeString) IsExactLength() bool                          { return true }
func (v largeString) UnwrapAny(ctx context.Context) (any, error) { return v.Unwrap(ctx) }

func (v largeString) Unwrap(ctx context.Context) (string, error) {
	data, err := v.read(ctx)
	return encodings.BytesToString(data), err
}

type largeJSON struct{ *large }

var (
	_ types.JSONBytes = largeJSON{}
	_ sql.AnyWrapper  = largeJSON{}
)

func (largeJSON) IsExactLength() bool { return false }

func (v largeJSON) GetBytes(ctx context.Context) ([]byte, error) {
	stored, err := v.read(ctx)
	return TextOf(stored), err
}

// Clone need not copy: every call of ToInterface parses afresh.
func (v largeJSON) Clone(context.Context) sql.JSONWrapper { return v }

func (v largeJSON) UnwrapAny(ctx context.Context) (any, error) {
	val, err := v.ToInterface(ctx)
	return types.JSONDocument{Val: val}, err
}

func (v largeJSON) ToInterface(ctx context.Context) (any, error) {
	data, err := v.read(ctx)
	if err != nil {
		return nil, err
	}
	doc, err := ParseJSON(data)
	return doc.Val, Failed(ctx, err)
}
