package generated

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/checkpoint"
	"github.com/varvedb/varve/internal/db"
	"github.com/varvedb/varve/internal/kv"
	"github.com/varvedb/varve/internal/layout"
	"github.com/varvedb/varve/internal/ledger"
	"github.com/varvedb/varve/internal/manifest"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/pack"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/tree"
)

// Graft fills empty indexes of a small database that no node has open. m is its newest manifest,
// and the store must be a Bucket with the same generator. It returns the root of the generated tree.
//
// The ledger is real, with an account for every generated pack. The log knows nothing
// of the new keys, so a restore that starts from an earlier checkpoint lacks them.
func Graft(ctx context.Context, env *db.Env, m *manifest.Manifest, generate Generator, recipe json.RawMessage) (tree.Root, error) {
	if !m.Released() {
		return tree.Root{}, errors.New("the database is open, or its node did not stop cleanly")
	}
	indexes, err := generate(recipe)
	if err != nil {
		return tree.Root{}, err
	}
	d := description{DB: m.DB, Epoch: m.Epoch + 1, Recipe: recipe} // an epoch of its own keeps the packs' names unique
	described, err := json.Marshal(d)
	if err != nil {
		return tree.Root{}, err
	}
	if err := env.Store.Create(ctx, d.name(), described, nil); err != nil {
		return tree.Root{}, err
	}
	t, next := newTree(d.Epoch, indexes), *m
	if _, err := env.Store.Peek(ctx, m.Pack(t.packInfo(1).ID), objstore.Range{Length: 1}, nil); err != nil {
		return tree.Root{}, errors.Join(errors.New("only varve simstore can generate packs"), err)
	}
	next.Number, next.Epoch, next.Nonce = m.Number+1, d.Epoch, rand.Text()
	next.Checkpoint, err = t.checkpointOver(ctx, pack.NewStore(env.Store, env.Cache, m.Lineage), m.Checkpoint)
	if err != nil {
		return tree.Root{}, err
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
	replaced, _, err := ledger.Open(pages, old).Next(ctx, w, tree.Shape{}, entry)
	if err == nil {
		err = w.Wait()
	}
	if err != nil {
		return old, err
	}
	sizes := checkpoint.Sizes{Shape: tree.Shape{Partition: catalog.Partition}}
	return checkpoint.Write(ctx, pages, newID, replaced, checkpoint.Input{Commit: old.Commit, Changes: existing, Sizes: sizes})
}
