package btree

import (
	"bytes"
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/pack"
)

// prefetchKeys bounds the pages that Prefetch holds at once.
const prefetchKeys = 2048

// A statement that wants over 1/denseShare of a page's rows is served well by the page, so they are not cached apart.
const denseShare = 4

// Prefetch brings into the cache the pages that Get would read for keys. It
// waits for the store once for each level of the tree, not once for each key.
// It leaves a corrupt page for Get to report.
func (t Tree) Prefetch(ctx context.Context, keys [][]byte) error {
	if t.root.IsZero() {
		return nil
	}
	p := prefetcher{t, t.pages.NewReader(nil), pack.ForQuery, cache.Hot}
	for chunk := range slices.Chunk(slices.SortedFunc(slices.Values(keys), bytes.Compare), prefetchKeys) {
		if _, err := p.fetch(ctx, chunk); err != nil {
			return err
		}
	}
	return nil
}

// prefetcher makes many lookups at once, for their effect on the cache.
type prefetcher struct {
	Tree
	reader *pack.Reader
	use    pack.Use   // of the leaves
	heat   cache.Heat // of the rows and filters that it caches
}

// lookupStep is a page, and the keys whose lookups have come to it.
type lookupStep struct {
	root Root
	keys [][]byte
	// remembers says that it is a leaf or a delta page, and that what its keys want is to be cached.
	remembers bool
}

// fetch returns the stored size of the pages that it has fetched for their rows. It may reorder keys.
func (p prefetcher) fetch(ctx context.Context, keys [][]byte) (storedBytes int64, _ error) {
	for steps := []lookupStep{{root: p.root, keys: keys}}; len(steps) > 0; {
		steps = p.withoutAnswered(ctx, steps)
		roots, use := make([]Root, len(steps)), p.use
		for i, v := range steps {
			roots[i] = v.root
			if v.root.Level > 0 {
				use = pack.ForQuery
			} else if v.remembers && p.pages.Heat(v.root.Page) == cache.Cold {
				storedBytes += int64(v.root.Page.Length)
			}
		}
		nodes, err := p.readEach(ctx, p.reader, roots, use)
		if err != nil {
			return storedBytes, err
		}
		if steps, err = p.nextSteps(steps, nodes); err != nil {
			return storedBytes, err
		}
	}
	return storedBytes, nil
}

// withoutAnswered leaves out the keys for which the cache can do without the page.
func (p prefetcher) withoutAnswered(ctx context.Context, steps []lookupStep) (rest []lookupStep) {
	var turn base.Yielder
	for _, v := range steps {
		if v.root.Level == 0 && p.pages.Heat(v.root.Page) != cache.Hot {
			turn.Spend(ctx, len(v.keys)*pack.DiskReadBytes)
			v.remembers = p.use == pack.ForQuery && !p.pages.Contains(v.root.Page)
			v.keys = slices.DeleteFunc(v.keys, func(key []byte) bool {
				_, known := p.lookUpWithoutPage(v.root, key)
				return known
			})
		}
		v.remembers = v.remembers || v.root.Level == 0 && p.use != pack.ForQuery
		if len(v.keys) > 0 {
			rest = append(rest, v)
		}
	}
	return rest
}

// nextSteps takes each lookup past the page that has been read for it.
func (p prefetcher) nextSteps(steps []lookupStep, nodes []node) (next []lookupStep, _ error) {
	var below rootSet
	for i, v := range steps {
		switch n := nodes[i]; {
		case n.corruption != nil:
		case v.remembers && p.use == pack.ForQuery && len(v.keys) > max(n.Len()/denseShare, 1):
			p.remember(v.root, n, slices.DeleteFunc(v.keys, n.has), p.heat)
		case v.remembers:
			p.remember(v.root, n, v.keys, p.heat)
		case n.Level() > 0:
			for _, key := range v.keys {
				root, err := p.nextFor(n, key)
				if err != nil {
					return nil, err
				}
				at := below.add(root)
				if at == len(next) {
					next = append(next, lookupStep{root: root})
				}
				next[at].keys = append(next[at].keys, key)
			}
		}
	}
	return next, nil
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
