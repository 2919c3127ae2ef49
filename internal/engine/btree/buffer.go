package btree

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
)

// buffer writes a new version of n that has s's writes in delta pages.
func (a *applier) buffer(ctx context.Context, s *slot, n node, children []slot, deltas []Root) error {
	writes := s.writes
	if a.shouldTopUp(deltas) {
		last := len(deltas) - 1
		switch merged, err := a.takeBack(ctx, deltas[last:], s.change); {
		case err == nil:
			writes, deltas = merged, deltas[:last]
		case !base.IsCorruption(err): // a corrupt page just stays where it is, under the new ones
			return err
		}
	}
	for i := range children {
		children[i].marks = children[i].marks.before(len(deltas))
	}
	var drafts []draft
	for _, part := range cut(writes, a.shape.pageBytes(0), 1) {
		for _, w := range part {
			i := n.route(w.Key)
			children[i].marks = children[i].marks.add(n.ruler(i).tag(w.Key), len(deltas)+len(drafts))
		}
		drafts = append(drafts, draft{entries: part, heat: pack.Hot})
	}
	added, err := a.writePages(page.Delta, 0, drafts)
	if err != nil {
		return err
	}
	return a.replace([]*slot{s}, []draft{interiorDraft(children, append(deltas, added...))})
}

// interiorDraft is a node with the same keys as before.
func interiorDraft(children []slot, deltas []Root) draft {
	if len(deltas) > maxDeltas {
		panic("tree: too many delta pages")
	}
	d := draft{entries: make([]kv.Write, len(children)), heat: pack.Hot}
	for i := range children {
		c := &children[i]
		value := AppendRoot(make([]byte, 0, rootBytes+len(c.marks)), c.root)
		d.entries[i] = kv.Write{Key: c.key, Value: append(value, c.marks...)}
	}
	for _, delta := range deltas {
		d.trailer = appendDelta(d.trailer, delta)
	}
	return d
}

// unbuffer empties a node's delta pages into the changes of its children.
func (a *applier) unbuffer(ctx context.Context, c change, children []slot, deltas []Root) (err error) {
	if len(deltas) == 0 {
		return nil
	}
	if c.writes, err = a.takeBack(ctx, deltas, c); err != nil {
		return err
	}
	for i := range children {
		child := &children[i]
		arrived := child.waiting()
		child.change = c.within(child.bounds)
		// A key that is written again and again is read from delta pages, so its
		// leaf may have left the cache just when it is about to be needed.
		if len(child.writes) < arrived {
			child.heat = pack.Hot
		}
	}
	return nil
}

// takeBack frees delta pages, and returns c's writes together with those of
// theirs that c does not overwrite or clear.
func (a *applier) takeBack(ctx context.Context, deltas []Root, c change) ([]kv.Write, error) {
	nodes, err := a.readAll(ctx, a.reader, deltas, pack.Once)
	if err != nil {
		return nil, err
	}
	a.workers.Enter()
	defer a.workers.Leave()
	var e Effects
	runs := [][]kv.Write{c.writes}
	for _, n := range slices.Backward(nodes) {
		e.Freed = append(e.Freed, n.at)
		runs = append(runs, slices.DeleteFunc(n.Entries(), func(w kv.Write) bool { return c.cleared(w.Key) }))
	}
	a.record(e)
	return mergeRuns(runs), nil
}

// mergeRuns merges runs of writes, the newest run first, and keeps the newest write of each key.
func mergeRuns(runs [][]kv.Write) []kv.Write {
	if len(runs) == 1 {
		return runs[0]
	}
	newer, older := mergeRuns(runs[:len(runs)/2]), mergeRuns(runs[len(runs)/2:])
	return kv.AppendMerged(make([]kv.Write, 0, len(older)+len(newer)), older, newer)
}
