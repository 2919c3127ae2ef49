package quarantine

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
)

// maxLayers bounds the memory that readers spend on layers. It is enough for several missing packs.
const maxLayers = 1 << 14

// Change is the input of Apply.
type Change struct {
	kv.Batch
	Flushes []kv.Span // see btree.Tree.Apply
	Shape   btree.Shape
	// MayQuarantine allows new layers. Without it, a corrupt page in the way is an error.
	MayQuarantine bool
}

// Apply returns t with a change applied, and what that means for the accounts. The new
// pages go to w, and the result can be read once they are durable.
func (t Tree) Apply(ctx context.Context, w *pack.Writer, c Change) (Tree, btree.Effects, error) {
	before, err := t.stack(ctx)
	if err != nil {
		return Tree{}, btree.Effects{}, err
	}
	copied, err := t.salvage(ctx, before)
	if err != nil {
		return Tree{}, btree.Effects{}, err
	}
	main, effects, unreadable, err := t.applyToMain(ctx, w, c, copied.writes)
	if err != nil || len(before.layers)+len(unreadable) == 0 {
		return Open(t.pages, main, Root{}), effects, err
	}

	u := update{effects: effects}
	u.shrink(before, c.Clears, copied.spans)
	u.add(before, unreadable)
	if len(u.after.layers) > maxLayers {
		return Tree{}, btree.Effects{}, t.pages.Corrupted(unreadable[0].Root.Page, fmt.Errorf("over %d subtrees are unreadable", maxLayers))
	}
	var root Root
	defer w.Vital()()
	for _, part := range []struct {
		from  btree.Root
		to    *btree.Root
		batch kv.Batch
	}{
		{t.quarantine.Layers, &root.Layers, kv.Batch{Writes: u.rows}},
		{t.quarantine.Tombstones, &root.Tombstones, u.tombstones(c.Batch, unreadable)},
	} {
		// Unbuffered, so that a tree whose last key is deleted has the zero root.
		*part.to, effects, err = t.open(part.from).Apply(ctx, w, c.Shape.Unbuffered(), part.batch)
		if err != nil {
			return Tree{}, btree.Effects{}, btree.Locate(err, kv.Span{})
		}
		u.effects.Add(effects)
	}
	return Open(t.pages, main, root), u.effects, nil
}

// applyToMain applies the change on top of the writes that were copied out of the layers.
func (t Tree) applyToMain(ctx context.Context, w *pack.Writer, c Change, copied []kv.Write) (btree.Root, btree.Effects, []btree.Unreadable, error) {
	if len(copied) > 0 {
		copied = slices.DeleteFunc(copied, func(w kv.Write) bool {
			return slices.ContainsFunc(c.Clears, func(span kv.Span) bool { return span.Contains(w.Key) })
		})
		c.Writes = kv.AppendMerged(nil, copied, c.Writes)
	}
	if c.MayQuarantine {
		return t.open(t.main).ApplyAround(ctx, w, c.Shape, t.loaded != nil, c.Batch, c.Flushes...)
	}
	main, effects, err := t.open(t.main).Apply(ctx, w, c.Shape, c.Batch, c.Flushes...)
	return main, effects, nil, err
}

// update works out the next version of the layers and tombstones.
type update struct {
	after   stack
	rows    []kv.Write // of the layers that have changed, in order
	shrunk  []kv.Span  // every span that a changed layer had before
	effects btree.Effects
}

// shrink takes out of the old layers what has been cleared or copied, and releases those with nothing left.
func (u *update) shrink(before *stack, clears []kv.Span, copied map[*layer][]kv.Span) {
	for _, old := range before.layers {
		holes := slices.Concat(clears, copied[old])
		if !slices.ContainsFunc(old.spans, func(span kv.Span) bool { return slices.ContainsFunc(holes, span.Overlaps) }) {
			u.after.push(old)
			continue
		}
		l := &layer{number: old.number, root: old.root}
		for _, span := range old.spans {
			l.spans = append(l.spans, span.Subtract(holes)...)
		}
		u.rows, u.shrunk = append(u.rows, l.row()), append(u.shrunk, old.spans...)
		if len(l.spans) == 0 {
			u.effects.Drop(l.root)
		} else {
			u.after.push(l)
		}
	}
}

// add makes a layer of each subtree that was taken out of the main tree.
func (u *update) add(before *stack, unreadable []btree.Unreadable) {
	var number uint64
	if n := len(before.layers); n > 0 {
		number = before.layers[n-1].number
	}
	// They were found in parallel. In order of key, the result is the same each time.
	slices.SortFunc(unreadable, func(a, b btree.Unreadable) int { return bytes.Compare(a.Spans[0].Start, b.Spans[0].Start) })
	for _, subtree := range unreadable {
		number++
		l := &layer{number: number, root: subtree.Root, spans: subtree.Spans}
		u.rows = append(u.rows, l.row())
		u.after.push(l)
	}
}

// tombstones returns the change that keeps the tombstones' invariant, given the layers as they will be.
func (u *update) tombstones(b kv.Batch, unreadable []btree.Unreadable) (change kv.Batch) {
	tombstone := kv.NewValue(nil)
	for _, span := range u.shrunk {
		change.Clears = append(change.Clears, u.after.uncovered(span, 0)...)
	}
	for _, w := range b.Writes {
		switch {
		case !u.after.covers(w.Key):
		case w.Value.Exists():
			// The main tree hides the layers for now, but the key's page may join them one day.
			change.Writes = append(change.Writes, kv.Write{Key: w.Key})
		default:
			change.Writes = append(change.Writes, kv.Write{Key: w.Key, Value: tombstone})
		}
	}
	// These include deletions from earlier batches that were waiting in delta pages.
	var deleted []kv.Write
	for _, subtree := range unreadable {
		for _, key := range subtree.Deleted {
			deleted = append(deleted, kv.Write{Key: key, Value: tombstone})
		}
	}
	change.Writes = kv.AppendMerged(nil, deleted, change.Writes)
	return change
}

// Graft is btree.Graft for the main tree. It does not go around a corrupt page.
func (t Tree) Graft(ctx context.Context, w *pack.Writer, shape btree.Shape, grafts []btree.Graft) (Tree, btree.Effects, error) {
	main, effects, err := t.open(t.main).Graft(ctx, w, shape, t.loaded != nil, grafts)
	t.main = main
	return t, effects, err
}

// Evacuate is btree.Tree.Evacuate for the main tree and the quarantine's own two. The layers
// cannot be rewritten, so they keep their packs live.
func (t Tree) Evacuate(ctx context.Context, w *pack.Writer, e btree.Evacuation) (Tree, btree.Move, error) {
	var all btree.Move
	for _, root := range []*btree.Root{&t.main, &t.quarantine.Layers, &t.quarantine.Tombstones} {
		if root == &t.quarantine.Layers {
			defer w.Vital()()
		}
		move, err := t.open(*root).Evacuate(ctx, w, e)
		if err != nil {
			return Tree{}, btree.Move{}, err
		}
		*root = move.Root
		all.Packs, all.Freed = append(all.Packs, move.Packs...), append(all.Freed, move.Freed...)
	}
	return t, all, nil
}
