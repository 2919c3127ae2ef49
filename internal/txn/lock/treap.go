package lock

import (
	"bytes"

	"github.com/varvedb/varve/internal/engine/kv"
)

// links makes an entry a node of an interval tree: a treap in order of span, in
// which each node knows how far its subtree reaches. A nil entry is an empty tree.
type links struct {
	left, right *entry
	priority    uint32 // no lower than its children's
	furthest    *entry // in its subtree, the one whose span ends last
}

func compareSpans(a, b kv.Span) int {
	if order := bytes.Compare(a.Start, b.Start); order != 0 {
		return order
	}
	return kv.CompareEnds(a.End, b.End)
}

func (n *entry) find(span kv.Span) *entry {
	for n != nil {
		switch order := compareSpans(span, n.span); {
		case order < 0:
			n = n.left
		case order > 0:
			n = n.right
		default:
			return n
		}
	}
	return nil
}

// visit yields the entries that overlap span, and reports whether to go on.
func (n *entry) visit(span kv.Span, yield func(*entry) bool) bool {
	for ; n != nil && n.furthest.span.EndsAfter(span.Start); n = n.right {
		if !n.left.visit(span, yield) {
			return false
		}
		if !span.EndsAfter(n.span.Start) {
			break
		}
		if n.span.EndsAfter(span.Start) && !yield(n) {
			return false
		}
	}
	return true
}

func (n *entry) with(e *entry) *entry {
	switch {
	case n == nil || e.priority > n.priority:
		e.left, e.right = n.split(e.span)
		return e.measure()
	case compareSpans(e.span, n.span) < 0:
		n.left = n.left.with(e)
	default:
		n.right = n.right.with(e)
	}
	n.reach(e)
	return n
}

func (n *entry) without(e *entry) *entry {
	switch {
	case n == e:
		return join(n.left, n.right)
	case compareSpans(e.span, n.span) < 0:
		n.left = n.left.without(e)
	default:
		n.right = n.right.without(e)
	}
	if n.furthest == e {
		n.measure()
	}
	return n
}

func (n *entry) split(at kv.Span) (below, above *entry) {
	switch {
	case n == nil:
		return nil, nil
	case compareSpans(n.span, at) < 0:
		n.right, above = n.right.split(at)
		return n.measure(), above
	}
	below, n.left = n.left.split(at)
	return below, n.measure()
}

func join(below, above *entry) *entry {
	switch {
	case below == nil:
		return above
	case above == nil:
		return below
	case below.priority > above.priority:
		below.right = join(below.right, above)
		return below.measure()
	}
	above.left = join(below, above.left)
	return above.measure()
}

// measure sets n.furthest from its children.
func (n *entry) measure() *entry {
	n.furthest = n
	if n.left != nil {
		n.reach(n.left.furthest)
	}
	if n.right != nil {
		n.reach(n.right.furthest)
	}
	return n
}

// reach breaks ties by start, so that a subtree has one furthest entry whatever its shape.
func (n *entry) reach(e *entry) {
	order := kv.CompareEnds(e.span.End, n.furthest.span.End)
	if order > 0 || order == 0 && bytes.Compare(e.span.Start, n.furthest.span.Start) > 0 {
		n.furthest = e
	}
}
