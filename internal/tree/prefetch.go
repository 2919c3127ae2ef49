package tree

import (
	"bytes"
	"context"
	"slices"

	"github.com/varvedb/varve/internal/pack"
)

// prefetchKeys bounds the pages that Prefetch holds at once.
const prefetchKeys = 2048

// Prefetch brings into the cache the pages that Get would read for keys. It
// waits for the store once for each level of the tree, not once for each key.
// It leaves a corrupt page for Get to report.
func (t Tree) Prefetch(ctx context.Context, keys [][]byte) error {
	if t.root.IsZero() {
		return nil
	}
	r := t.pages.NewReader(nil)
	for chunk := range slices.Chunk(slices.SortedFunc(slices.Values(keys), bytes.Compare), prefetchKeys) {
		if err := t.prefetch(ctx, r, chunk); err != nil {
			return err
		}
	}
	return nil
}

func (t Tree) prefetch(ctx context.Context, r *pack.Reader, keys [][]byte) error {
	roots := []Root{t.root}
	under := make([]int, len(keys)) // for each key, the page among roots that it needs next
	for len(roots) > 0 {
		nodes, err := t.readEach(ctx, r, roots, pack.ForQuery)
		if err != nil {
			return err
		}
		var below rootSet
		for i, key := range keys {
			if under[i] < 0 || nodes[under[i]].damage != nil || nodes[under[i]].Level() == 0 {
				under[i] = -1
				continue
			}
			next, err := t.nextFor(nodes[under[i]], key)
			if err != nil {
				return err
			}
			under[i] = below.add(next)
		}
		roots = below.roots
	}
	return nil
}

// nextFor returns the page that a Get of key would read after n.
func (t Tree) nextFor(n node, key []byte) (Root, error) {
	entry := n.route(key)
	child, m, err := t.child(n, entry)
	if i, _ := m.newest(n.ruler(entry).tag(key)); i >= 0 {
		return t.delta(n, i)
	}
	return child, err
}

// rootSet lists the pages to read, each once.
type rootSet struct {
	roots []Root
	index map[Root]int
}

func (s *rootSet) add(root Root) int {
	i, ok := s.index[root]
	if !ok {
		if s.index == nil {
			s.index = make(map[Root]int)
		}
		i, s.roots = len(s.roots), append(s.roots, root)
		s.index[root] = i
	}
	return i
}
