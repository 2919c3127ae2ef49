package btree

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
)

// parallelPackReads is how many packs PlanEvacuation reads at once.
const parallelPackReads = 8

// Evacuation is a set of packs to empty.
type Evacuation struct {
	packs []base.ObjectID
	// The first key of each of their pages, in order. It leads to the page if
	// that is live, so there is no need to keep a map from packs to pages.
	probes []kv.Write
}

// PlanEvacuation reads packs, to prepare for emptying them.
func PlanEvacuation(ctx context.Context, pages *pack.Store, packs []base.ObjectID) (Evacuation, error) {
	e := Evacuation{packs: packs}
	worker := pack.NewGate(1) // which also guards e
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelPackReads)
	for _, id := range packs {
		group.Go(func() error {
			err := pages.Walk(ctx, id, worker, func(_ pack.Pointer, p page.Page) {
				e.probes = append(e.probes, kv.Write{Key: bytes.Clone(p.Key(0))})
			})
			if base.IsCorruption(err) {
				return nil // its pages stay where they are, and keep it live
			}
			return err
		})
	}
	err := group.Wait()
	slices.SortFunc(e.probes, kv.ByKey)
	return e, err
}

// Move is the outcome of Evacuate.
type Move struct {
	Root  Root
	Packs []pack.Info // that were written
	Freed []pack.Pointer
}

// Evacuate returns a tree with the same contents as t and no page in e's packs.
// It copies those pages and the ones above them, changing nothing but pointers.
// A corrupt page stays, with all that is below it.
// It flushes w.
func (t Tree) Evacuate(ctx context.Context, w *pack.Writer, e Evacuation) (Move, error) {
	if t.root.IsZero() {
		return Move{}, nil
	}
	m := mover{newApplier(t, w, Shape{}), e.packs}
	top := []slot{{root: t.root, change: change{writes: e.probes}}}
	if err := m.move(ctx, top); err != nil {
		return Move{}, err
	}
	return Move{top[0].root, w.Flush(), m.effects.Freed}, nil
}

type mover struct {
	*applier
	packs []base.ObjectID
}

func (m mover) leaving(root Root) bool { return slices.Contains(m.packs, root.Page.Pack) }

// move gives a new root to each slot that needs one. The slots are of one level and kind.
func (m mover) move(ctx context.Context, slots []slot) error {
	var affected []*slot
	for i := range slots {
		if s := &slots[i]; m.leaving(s.root) || s.root.Level > 0 && len(s.writes) > 0 {
			affected = append(affected, s)
		}
	}
	if len(affected) == 0 {
		return nil
	}
	level := affected[0].root.Level
	nodes, err := m.load(ctx, level, affected)
	if err != nil {
		return err
	}
	for i := len(affected) - 1; i >= 0; i-- {
		if nodes[i].corruption != nil {
			affected, nodes = slices.Delete(affected, i, i+1), slices.Delete(nodes, i, i+1)
		}
	}
	if level > 0 || len(affected) == 0 {
		return m.eachInterior(ctx, level, affected, nodes, m.moveInterior)
	}
	drafts := make([]draft, len(affected))
	for i, s := range affected {
		drafts[i] = draft{entries: nodes[i].Entries(), heat: s.heat, use: s.use, moved: true}
	}
	return m.replace(affected, drafts)
}

func (m mover) moveInterior(ctx context.Context, _ int, s *slot, n node) error {
	children, err := m.split(n, s)
	if err != nil {
		return err
	}
	deltas, err := m.deltas(n)
	if err != nil {
		return err
	}
	deltaSlots := make([]slot, len(deltas))
	for i := range deltas {
		deltaSlots[i].root = deltas[i]
	}
	changed := m.leaving(s.root)
	for _, below := range [][]slot{children, deltaSlots} {
		if err := m.move(ctx, below); err != nil {
			return err
		}
		changed = changed || slices.ContainsFunc(below, func(s slot) bool { return s.replaced })
	}
	if !changed {
		return nil
	}
	for i := range deltas {
		deltas[i] = deltaSlots[i].root
	}
	return m.replace([]*slot{s}, []draft{interiorDraft(children, deltas)})
}
