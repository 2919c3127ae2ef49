package generated

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/catalog"
)

// Graft fills empty indexes of a small database that no node has open. m is its newest manifest,
// and the store must be a Bucket with the same generator. It returns the root of the generated tree.
//
// The ledger is real, with an account for every generated pack. The log knows nothing
// of the new keys, so a restore that starts from an earlier checkpoint lacks them.
func Graft(ctx context.Context, env *db.Env, m *manifest.Manifest, generate Generator, recipe json.RawMessage) (btree.Root, error) {
	if !m.Released() {
		return btree.Root{}, errors.New("the database is open, or its node did not stop cleanly")
	}
	indexes, err := generate(recipe)
	if err != nil {
		return btree.Root{}, err
	}
	d := description{DB: m.DB, Epoch: m.Epoch + 1, Recipe: recipe} // an epoch of its own keeps the packs' names unique
	described, err := json.Marshal(d)
	if err != nil {
		return btree.Root{}, err
	}
	if err := env.Store.Create(ctx, d.name(), described, nil); err != nil {
		return btree.Root{}, err
	}
	t, next := newTree(d.Epoch, indexes), *m
	if _, err := env.Store.Peek(ctx, m.Pack(t.packInfo(1).ID), objstore.Range{Length: 1}, nil); err != nil {
		return btree.Root{}, errors.Join(errors.New("only varve simstore can generate packs"), err)
	}
	next.Number, next.Epoch, next.Nonce = m.Number+1, d.Epoch, rand.Text()
	next.Checkpoint, err = t.checkpointOver(ctx, pack.NewStore(env.Store, env.Cache, m.Lineage), m.Checkpoint)
	if err != nil {
		return btree.Root{}, err
	}
	return t.root(), env.Store.Create(ctx, layout.Manifest(m.DB, next.Number), next.Encode(), nil)
}

// checkpointOver writes two checkpoints. The first replaces old's data by the generated tree, and the second puts it back in.
func (t *generatedTree) checkpointOver(ctx context.Context, pages *pack.Store, old ledger.Checkpoint) (ledger.Checkpoint, error) {
	var existing kv.Batch
	it := old.Keys(pages).Scan(ctx, kv.Span{}, kv.Ascending)
	defer it.Close()
	for it.Next() {
		existing.Writes = append(existing.Writes, kv.Write{Key: it.Key(), Value: it.Value()})
	}
	if it.Err() != nil {
		return old, it.Err()
	}

	entry := ledger.Entry{Commit: old.Commit, Data: t.root(), ReleasePages: 1 << 20}
	entry.Effects.Drop(old.Data)
	for number := range t.packs {
		entry.Packs = append(entry.Packs, t.packInfo(number+1))
	}
	last := base.ObjectID{Epoch: t.epoch, Number: t.packs}
	newID := func() base.ObjectID {
		last.Number++
		return last
	}
	w := pages.NewWriter(ctx, newID, pack.DefaultBytes)
	defer w.Close()
	replaced, _, err := ledger.Open(pages, old).Next(ctx, w, btree.Shape{}, entry)
	if err == nil {
		err = w.Wait()
	}
	if err != nil {
		return old, err
	}
	sizes := checkpoint.Sizes{Shape: btree.Shape{Partition: catalog.Partition}}
	return checkpoint.Write(ctx, pages, newID, replaced, checkpoint.Input{Commit: old.Commit, Changes: existing, Sizes: sizes})
}
