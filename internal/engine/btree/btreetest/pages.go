package btreetest

import (
	"bytes"
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
	"github.com/varvedb/varve/internal/objstore"
)

// Page is one page of a tree, for a test that means to corrupt it.
type Page struct {
	pack.Pointer
	Kind  page.Kind
	Level int
	// Keys are those that belong to it, or for a delta page, to its node.
	Keys        kv.Span
	First, Last []byte // of the keys that it holds
}

// Pages lists the pages of a tree, parents first. It leaves out any that cannot be read.
func Pages(ctx context.Context, pages *pack.Store, root btree.Root) []Page {
	return appendPages(ctx, nil, pages, root, kv.Span{})
}

func appendPages(ctx context.Context, list []Page, pages *pack.Store, root btree.Root, keys kv.Span) []Page {
	if root.IsZero() {
		return list
	}
	p, err := pages.Read(ctx, root.Page)
	if err != nil {
		return list
	}
	list = append(list, Page{root.Page, p.Kind(), p.Level(), keys, p.Key(0), p.Key(p.Len() - 1)})
	if p.Kind() != page.Interior {
		return list
	}
	for r := codec.NewReader(p.Trailer()); r.Len() > 0; {
		list = appendPages(ctx, list, pages, btree.ReadRoot(codec.NewReader(r.Bytes())), keys)
	}
	for i := range p.Len() {
		bounds := keys
		if i > 0 {
			bounds.Start = p.Key(i)
		}
		if i+1 < p.Len() {
			bounds.End = p.Key(i + 1)
		}
		list = appendPages(ctx, list, pages, btree.ReadRoot(codec.NewReader(p.Value(i))), bounds)
	}
	return list
}

// Bucket is the part of simstore.Memory that Corrupt needs.
type Bucket interface {
	objstore.Bucket
	Put(ctx context.Context, name string, data []byte) error
}

// Corrupt flips a bit of a page in the store, or else deletes its whole pack. The result puts the object back.
func Corrupt(ctx context.Context, b Bucket, lineage layout.Lineage, ptr pack.Pointer, remove bool) (putBack func() error, _ error) {
	name := lineage.Pack(ptr.Pack)
	good, err := b.Get(ctx, name, objstore.Range{})
	if err != nil {
		return nil, err
	}
	putBack = func() error { return b.Put(ctx, name, good) }
	if remove {
		return putBack, b.Delete(ctx, []string{name})
	}
	bad := bytes.Clone(good)
	bad[ptr.Offset+ptr.Length/2] ^= 1
	return putBack, b.Put(ctx, name, bad)
}

// Reader is a tree, with or without a quarantine.
type Reader interface {
	Get(ctx context.Context, key []byte) (kv.Value, error)
	Scan(context.Context, kv.Span, kv.Direction) kv.Iterator
}

// Keys returns every key that Batch may write, in order.
func Keys() [][]byte { return slices.Clone(keys) }
