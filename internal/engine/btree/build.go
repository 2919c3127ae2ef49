package btree

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base/invariants"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
)

const (
	// A run of pages is compressed by one worker and lies unbroken in its pack.
	pagesPerRun = 128
	// A slot that grows by more pages than this is being loaded in bulk, and its
	// old page's heat says nothing about the new ones.
	maxHotPages = 8
)

func entriesBytes(entries []kv.Write) (n int) {
	for _, e := range entries {
		n += page.EntryBytes(e)
	}
	return n
}

func (a *applier) underfull(level int, s *slot) bool {
	room := a.shape.pageBytes(level) / 4
	for _, e := range s.entries {
		room -= page.EntryBytes(e)
		if room <= 0 {
			break
		}
	}
	return s.dirty && (room > 0 || level > 0 && len(s.entries) == 1)
}

// joinUnderfull removes the slots that have become empty, and joins each that
// has become small to a neighbour.
func (a *applier) joinUnderfull(ctx context.Context, level int, slots []slot) ([]slot, error) {
	slots = slices.DeleteFunc(slots, func(s slot) bool { return s.dirty && len(s.entries) == 0 })
	if err := a.openNeighbours(ctx, level, slots); err != nil {
		return nil, err
	}
	joined := slots[:0]
	for i := range slots {
		if s := &slots[i]; len(joined) > 0 && s.dirty {
			if last := &joined[len(joined)-1]; last.dirty && a.shouldJoin(level, last, s) {
				last.entries, last.heat = append(last.entries, withoutPlaceholder(s.entries)...), max(last.heat, s.heat)
				last.use = last.use.join(s.use)
				continue
			}
		}
		joined = append(joined, slots[i])
	}
	return joined, nil
}

func (a *applier) shouldJoin(level int, left, right *slot) bool {
	return (a.underfull(level, left) || a.underfull(level, right)) &&
		a.shape.Partition.same(level, left.entries[len(left.entries)-1].Key, right.entries[0].Key)
}

// openNeighbours makes dirty a neighbour of each underfull slot that has no dirty one.
func (a *applier) openNeighbours(ctx context.Context, level int, slots []slot) error {
	var opened []*slot
	for i := range slots {
		if !a.underfull(level, &slots[i]) || slices.Contains(opened, &slots[i]) ||
			i > 0 && slots[i-1].dirty || i+1 < len(slots) && slots[i+1].dirty {
			continue
		}
		for _, j := range []int{i + 1, i - 1} {
			// A leaf that holds one huge value would only be cut off again.
			if j >= 0 && j < len(slots) && !slots[j].replaced &&
				a.shape.Partition.continues(level, slots[i].entries[0].Key, slots[max(i, j)].key) &&
				(level > 0 || slots[j].root.Bytes <= 2*int64(a.shape.pageBytes(0))) {
				slots[j].dirty, opened = true, append(opened, &slots[j])
				break
			}
		}
	}
	nodes, err := a.load(ctx, level, opened)
	if err != nil {
		return err
	}
	var e Effects
	for i, n := range nodes {
		if n.corruption != nil {
			opened[i].dirty = false
			continue
		}
		if len(n.Trailer()) > 0 {
			opened[i].dirty = false // not worth emptying its delta pages: it can join when they fill
			continue
		}
		if opened[i].entries, err = a.entries(n); err != nil {
			return err
		}
		e.Freed = append(e.Freed, n.at)
	}
	a.record(e)
	return nil
}

// entries returns the entries of a node that has no delta pages, checked.
func (a *applier) entries(n node) (_ []kv.Write, err error) {
	if n.Level() > 0 {
		_, err = a.children(n)
	}
	return n.Entries(), err
}

// draft is a page that is yet to be written.
type draft struct {
	entries []kv.Write
	trailer []byte
	heat    pack.Heat
	use     leafUse
	moved   bool // see pack.NewPage
	parent  int  // the index of its entry in the level above
}

// write turns the dirty slots into pages, and returns the entries of the level above.
func (a *applier) write(ctx context.Context, level int, slots []slot, isRoot bool) ([]kv.Write, error) {
	parent := make([]kv.Write, 0, len(slots))
	var drafts []draft
	for i := range slots {
		s := &slots[i]
		if !s.dirty {
			parent = append(parent, kv.Write{Key: s.key, Value: AppendRoot(make([]byte, 0, rootBytes), s.root)})
			continue
		}
		parts := a.shape.pagesOf(level, s.entries, isRoot)
		heat := s.heat
		if level > 0 {
			heat = pack.Hot
		} else if len(parts) > maxHotPages {
			heat = min(heat, pack.Warm)
		}
		for j, part := range parts {
			drafts = append(drafts, draft{entries: part, heat: heat, use: s.use, parent: len(parent)})
			// A copy, or the entry would pin an old page until its whole level is done.
			parent = append(parent, kv.Write{Key: bytes.Clone(separator(level, s.key, parts, j))})
		}
	}
	if invariants.Enabled {
		invariants.Must("btree", checkSeparators(parent, drafts))
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cap(a.workers))
	for run := range slices.Chunk(drafts, pagesPerRun) {
		group.Go(func() error { return a.writeRun(ctx, level, run, parent) })
	}
	return parent, group.Wait()
}

func (a *applier) writeRun(ctx context.Context, level int, run []draft, parent []kv.Write) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	roots, err := a.writePages(Root{Level: level}.kind(), level, run)
	for i, d := range run {
		parent[d.parent].Value = AppendRoot(make([]byte, 0, rootBytes), roots[i])
	}
	return err
}

// replace gives each slot one new page, of the kind and level of its old one.
func (a *applier) replace(slots []*slot, drafts []draft) error {
	roots, err := a.writePages(slots[0].root.kind(), slots[0].root.Level, drafts)
	var e Effects
	for i, s := range slots {
		e.Freed = append(e.Freed, s.root.Page)
		s.root, s.replaced = roots[i], true
	}
	a.record(e)
	return err
}

func (a *applier) writePages(kind page.Kind, level int, drafts []draft) ([]Root, error) {
	pages, roots := make([]pack.NewPage, len(drafts)), make([]Root, len(drafts))
	a.workers.Enter()
	for i, d := range drafts {
		pages[i].Page, pages[i].Block = page.Encode(kind, level, d.entries, d.trailer)
		pages[i].Heat, roots[i] = d.heat, summarize(pages[i].Page)
		pages[i].Unwanted, pages[i].Moved = d.use.unwanted, d.moved
		if d.use.filtered {
			pages[i].Filter = pages[i].Page.Filter()
		}
		if invariants.Enabled {
			invariants.Must("btree", d.checkBlock(pages[i].Block))
		}
	}
	a.workers.Leave()
	ptrs, err := a.writer.Append(pages)
	for i := range roots {
		roots[i].Page = ptrs[i]
	}
	return roots, err
}

// cut divides entries evenly into parts of about pageBytes, each of at least
// minEntries if there are so many. A page has no fixed frame to leave half
// empty, so it may grow to one and a half times the size before it splits: then
// no split, in whatever order keys arrive, leaves less than three quarters.
func cut(entries []kv.Write, pageBytes, minEntries int) (parts [][]kv.Write) {
	left := entriesBytes(entries)
	for left >= pageBytes*3/2 {
		goal := left / ((left + pageBytes/2) / pageBytes)
		n, size := 0, 0
		for n < len(entries) && (n < minEntries || size+page.EntryBytes(entries[n])/2 <= goal) {
			n, size = n+1, size+page.EntryBytes(entries[n])
		}
		if len(entries)-n < minEntries {
			break
		}
		parts, entries, left = append(parts, entries[:n]), entries[n:], left-size
	}
	return append(parts, entries)
}

// separator returns the key for part i of what was one slot, whose key was old.
// Between leaves it is the shortest that tells them apart.
func separator(level int, old []byte, parts [][]kv.Write, i int) []byte {
	first := parts[i][0].Key
	switch {
	case level > 0:
		return first
	case i > 0:
		return first[:kv.SharedBytes(parts[i-1][len(parts[i-1])-1].Key, first)+1]
	case len(old) > 0 && bytes.Compare(old, first) <= 0:
		return old
	}
	return first
}
