package btree

import (
	"bytes"
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
)

// FlushScope says where to look for writes that are waiting in delta pages. To flush them is
// to send them down to their leaves, as in a B-epsilon tree. Left alone, they go down only
// when more arrive, and until then what they delete or replace is kept.
type FlushScope struct {
	From []byte
	// BlobsOnly leaves out writes whose leaves refer to no blob.
	BlobsOnly bool
	// Shared is the last epoch whose pages another database keeps, whatever becomes
	// of them here. Subtrees of such pages are left out, unless writes wait above them.
	Shared base.Epoch
	// MaxPages is about how many pages may be read to plan, or rewritten afterwards.
	MaxPages int
}

// PlanFlush returns spans for Apply to flush, and the key at which it stopped, or
// nil at the end of the tree. It reads no leaves.
func (t Tree) PlanFlush(ctx context.Context, d FlushScope) (spans []kv.Span, resume []byte, err error) {
	p := flushPlan{Tree: t, FlushScope: d, reader: t.pages.NewReader(nil)}
	err = p.visit(ctx, []slot{{root: t.root}})
	return p.spans, p.resume, err
}

type flushPlan struct {
	Tree
	FlushScope
	reader *pack.Reader

	pages  int
	spans  []kv.Span
	resume []byte
}

// visit goes through subtrees of one level, whose writes are those waiting above them.
func (p *flushPlan) visit(ctx context.Context, slots []slot) error {
	slots = slices.DeleteFunc(slots, func(s slot) bool {
		return s.root.Level == 0 || !s.bounds.EndsAfter(p.From) || p.BlobsOnly && !s.root.Blobs ||
			s.root.Page.Pack.Epoch <= p.Shared && len(s.writes) == 0
	})
	roots := make([]Root, len(slots))
	for i := range slots {
		roots[i] = slots[i].root
	}
	nodes, err := p.readEach(ctx, p.reader, roots, pack.Once)
	for i := 0; err == nil && p.resume == nil && i < len(slots); i++ {
		if start := slots[i].bounds.Start; p.pages >= p.MaxPages && bytes.Compare(start, p.From) > 0 {
			p.resume = bytes.Clone(start)
		} else if nodes[i].corruption == nil {
			err = p.visitNode(ctx, nodes[i], slots[i].change)
		}
	}
	return err
}

func (p *flushPlan) visitNode(ctx context.Context, n node, c change) error {
	p.pages++
	if n.Level() > 1 { // marks do not say which of a child's children a write is for
		deltas, err := p.deltas(n)
		if err != nil {
			return err
		}
		pages, err := p.readEach(ctx, p.reader, deltas, pack.Once) // one that is corrupt has no entries
		if err != nil {
			return err
		}
		runs := [][]kv.Write{c.writes}
		for _, delta := range pages {
			runs = append(runs, delta.Entries())
		}
		c.writes = mergeRuns(runs)
	}
	children, err := p.share(n, c)
	if err != nil {
		return err
	}
	if n.Level() > 1 {
		return p.visit(ctx, children)
	}
	children = slices.DeleteFunc(children, func(leaf slot) bool { return leaf.waiting() == 0 })
	if slices.ContainsFunc(children, func(leaf slot) bool { return leaf.root.Blobs || !p.BlobsOnly }) {
		p.pages, p.spans = p.pages+len(children), append(p.spans, c.bounds.Clone())
	}
	return nil
}
