package generated

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/objstore"
)

// Generator turns a recipe, such as a seed and some sizes, into indexes in key order.
type Generator func(recipe json.RawMessage) ([]Index, error)

// description is an object that Graft stores, to tell the simulated store what to generate.
type description struct {
	DB     base.DatabaseID `json:"db"`
	Epoch  base.Epoch      `json:"epoch"` // of the packs
	Recipe json.RawMessage `json:"recipe"`
}

const descriptionSuffix = ".generated"

func (d description) name() string { return d.DB.String() + descriptionSuffix }

// Bucket holds what its backing bucket does, and the packs of every tree that is described there.
//
// It remembers only in memory which of those have been deleted. After a restart they are back, as orphans.
type Bucket struct {
	backing  Backing
	generate Generator
	trees    atomic.Pointer[[]*namedTree]
	mu       sync.Mutex // held to add a tree
	deleted  sync.Map   // of names
}

// Backing is a bucket of package simstore.
type Backing interface {
	objstore.Bucket
	Put(ctx context.Context, name string, data []byte) error
}

// NewBucket looks through backing for descriptions.
func NewBucket(ctx context.Context, backing Backing, generate Generator) (*Bucket, error) {
	b := &Bucket{backing: backing, generate: generate}
	b.trees.Store(new([]*namedTree))
	for after := ""; ; {
		entries, err := backing.List(ctx, "", after, objstore.MaxBatch)
		if err != nil || len(entries) == 0 {
			return b, err
		}
		for _, entry := range entries {
			if err := b.notice(ctx, entry); err != nil {
				return nil, err
			}
		}
		after = entries[len(entries)-1].Name
	}
}

// notice starts to serve a tree, if an object describes one.
func (b *Bucket) notice(ctx context.Context, object objstore.Entry) error {
	if !strings.HasSuffix(object.Name, descriptionSuffix) {
		return nil
	}
	data, err := b.backing.Get(ctx, object.Name, objstore.Range{})
	if err != nil {
		return err
	}
	var d description
	if err := json.Unmarshal(data, &d); err != nil {
		return fmt.Errorf("%w: %s: %v", objstore.ErrRejected, object.Name, err)
	}
	indexes, err := b.generate(d.Recipe)
	if err != nil {
		return fmt.Errorf("%w: %s: %v", objstore.ErrRejected, object.Name, err)
	}
	t := newNamedTree(d, object, newTree(d.Epoch, indexes))
	b.mu.Lock()
	defer b.mu.Unlock()
	b.trees.Store(new(append(slices.Clone(*b.trees.Load()), t)))
	return nil
}

// Create implements objstore.Bucket.
func (b *Bucket) Create(ctx context.Context, name string, data []byte) error {
	if t, _ := b.find(name); t != nil {
		return objstore.ErrExists
	}
	if err := b.backing.Create(ctx, name, data); err != nil {
		return err
	}
	return b.notice(ctx, objstore.Entry{Name: name})
}

// Put replaces an object. That hides a generated one.
func (b *Bucket) Put(ctx context.Context, name string, data []byte) error {
	b.hide(name)
	return b.backing.Put(ctx, name, data)
}

// Get implements objstore.Bucket.
func (b *Bucket) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	t, number := b.find(name)
	if t == nil {
		return b.backing.Get(ctx, name, r)
	}
	end := t.packInfo(number).Bytes
	if r.Length > 0 {
		end = min(end, r.Offset+r.Length)
	}
	if r.Offset >= end {
		return []byte{}, nil
	}
	return t.read(number, r.Offset, end)
}

// List implements objstore.Bucket.
func (b *Bucket) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	// The simulated store looks an object up by listing its name, twice for each read.
	if t, number := b.find(prefix); t != nil && after == "" && limit == 1 {
		return []objstore.Entry{t.entry(number)}, nil
	}
	entries, err := b.backing.List(ctx, prefix, after, limit)
	for _, t := range *b.trees.Load() {
		entries = append(entries, b.listTree(t, prefix, after, limit)...)
	}
	slices.SortFunc(entries, func(a, b objstore.Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries[:min(len(entries), limit)], err
}

func (b *Bucket) listTree(t *namedTree, prefix, after string, limit int) (entries []objstore.Entry) {
	if !strings.HasPrefix(prefix, t.packPrefix) && !strings.HasPrefix(t.packPrefix, prefix) {
		return nil
	}
	i := sort.Search(int(t.packs), func(i int) bool {
		name := t.entry(t.inNameOrder(i)).Name
		return name > after && name >= prefix
	})
	for ; i < int(t.packs) && len(entries) < limit; i++ {
		entry := t.entry(t.inNameOrder(i))
		if !strings.HasPrefix(entry.Name, prefix) {
			break
		}
		if _, deleted := b.deleted.Load(entry.Name); !deleted {
			entries = append(entries, entry)
		}
	}
	return entries
}

// Delete implements objstore.Bucket.
func (b *Bucket) Delete(ctx context.Context, names []string) error {
	for _, name := range names {
		b.hide(name)
	}
	return b.backing.Delete(ctx, names)
}

func (b *Bucket) hide(name string) {
	if t, _ := b.find(name); t != nil {
		b.deleted.Store(name, nil)
	}
}

// find returns the generated pack that has a name, or a nil tree.
func (b *Bucket) find(name string) (_ *namedTree, number uint64) {
	for _, t := range *b.trees.Load() {
		if !strings.HasPrefix(name, t.packPrefix) {
			continue
		}
		id, ok := layout.ParseShared(t.lineage.DB, name[len(t.storePrefix):])
		_, deleted := b.deleted.Load(name)
		if ok && !deleted && id.Epoch == t.epoch && 1 <= id.Number && id.Number <= t.packs {
			return t, id.Number
		}
	}
	return nil, 0
}

// namedTree is a tree with its place in a bucket.
type namedTree struct {
	*generatedTree
	lineage                 layout.Lineage
	storePrefix, packPrefix string
	shards                  uint64
	described               objstore.Entry
}

func newNamedTree(d description, described objstore.Entry, t *generatedTree) *namedTree {
	storePrefix, packs := strings.TrimSuffix(described.Name, d.name()), d.DB.String()+"/pack/"
	return &namedTree{
		generatedTree: t, lineage: layout.Lineage{DB: d.DB}, storePrefix: storePrefix, packPrefix: storePrefix + packs,
		shards: uint64(len(layout.Shards(packs))), described: described,
	}
}

func (t *namedTree) entry(number uint64) objstore.Entry {
	info := t.packInfo(number)
	return objstore.Entry{Name: t.storePrefix + t.lineage.Pack(info.ID), Bytes: info.Bytes, Modified: t.described.Modified}
}

// inNameOrder returns the number of the pack that is listed in place i. Names sort by shard, and then by number.
func (t *namedTree) inNameOrder(i int) uint64 {
	place := uint64(i)
	for shard := range t.shards {
		first := (shard+t.shards-1)%t.shards + 1
		count := (t.packs + t.shards - first) / t.shards
		if place < count {
			return first + place*t.shards
		}
		place -= count
	}
	panic(fmt.Sprintf("generated: no pack is listed in place %d of %d", i, t.packs))
}
