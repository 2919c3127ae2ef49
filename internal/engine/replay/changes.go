package replay

import (
	"maps"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Changes is the effect of consecutive commits.
type Changes struct {
	First base.Seq // zero if there are none
	Last  base.Commit
	// Batch has its Clears in order, and apart from each other.
	kv.Batch
	// Blobs is every blob that they mention, even if Batch no longer does.
	Blobs []base.BlobRef

	bytes int64 // an upper bound on the memory held
}

const writeOverheadBytes = 48

// gatherer keeps the last write to each key. Sorting is left to the end, so a
// key that is written many times is sorted once. So are the clears, which need sorted keys.
type gatherer struct {
	Changes
	latest map[string]gathered
}

type gathered struct {
	value  kv.Value
	clears int // how many came before it
}

func (g *gatherer) add(commit base.Commit, b kv.Batch) {
	if g.First == 0 {
		g.First, g.latest = commit.Seq, make(map[string]gathered)
	}
	g.Last = commit
	for _, span := range b.Clears {
		g.Clears = append(g.Clears, span.Clone())
	}
	for _, w := range b.Writes {
		g.latest[string(w.Key)] = gathered{w.Value, len(g.Clears)}
	}
	for ref := range b.Blobs {
		g.Blobs = append(g.Blobs, ref)
	}
}

// dropCleared returns those of the sorted keys that no clear came after. Only the last clear
// that covers a key matters, so it takes them from the last back, and skips the keys already seen.
func (g *gatherer) dropCleared(keys []string) []string {
	// unseen is a disjoint-set forest: it leads from each index to the first at or after it that is unseen.
	unseen := make([]int, len(keys)+1)
	for i := range unseen {
		unseen[i] = i
	}
	firstUnseen := func(i int) int {
		for ; unseen[i] != i; i = unseen[i] {
			unseen[i] = unseen[unseen[i]]
		}
		return i
	}
	for n, span := range slices.Backward(g.Clears) {
		i, _ := slices.BinarySearch(keys, string(span.Start))
		for i = firstUnseen(i); i < len(keys) && span.EndsAfter([]byte(keys[i])); i = firstUnseen(i) {
			if g.latest[keys[i]].clears <= n {
				delete(g.latest, keys[i])
			}
			unseen[i] = i + 1
		}
	}
	return slices.DeleteFunc(keys, func(key string) bool {
		_, left := g.latest[key]
		return !left
	})
}

// finish copies the writes that are left, so that they do not hold on to the log.
// Their keys lie together and in order, since all that follows reads them so.
func (g *gatherer) finish() Changes {
	sorted := slices.Sorted(maps.Keys(g.latest))
	if len(g.Clears) > 0 {
		sorted = g.dropCleared(sorted)
		g.Clears = kv.Union(g.Clears)
	}
	var keyBytes, valueBytes int
	for key, w := range g.latest {
		keyBytes, valueBytes = keyBytes+len(key), valueBytes+len(w.value)
	}
	keys, values := make(arena, 0, keyBytes), make(arena, 0, valueBytes)
	g.Writes = make([]kv.Write, 0, len(g.latest))
	for _, key := range sorted {
		w := kv.Write{Key: keys.copy([]byte(key))}
		if value := g.latest[key].value; value.Exists() {
			w.Value = values.copy(value)
		}
		g.Writes = append(g.Writes, w)
	}
	g.bytes = int64(keyBytes + valueBytes + writeOverheadBytes*(len(g.Writes)+len(g.Clears)+len(g.Blobs)))
	return g.Changes
}

type arena []byte

func (a *arena) copy(data []byte) []byte {
	*a = append(*a, data...)
	return slices.Clip((*a)[len(*a)-len(data):])
}

// then returns the effect of c followed by later. It uses both up.
func (c Changes) then(later Changes) Changes {
	older, newer := c.Writes, later.Writes
	if ahead := later.Clears; len(ahead) > 0 {
		older = slices.DeleteFunc(older, func(w kv.Write) bool {
			for len(ahead) > 0 && !ahead[0].EndsAfter(w.Key) {
				ahead = ahead[1:]
			}
			return len(ahead) > 0 && ahead[0].Contains(w.Key)
		})
		c.Clears = kv.Union(append(c.Clears, later.Clears...))
	}
	writes := make([]kv.Write, len(older)+len(newer))
	return Changes{
		First: c.First, Last: later.Last,
		Batch: kv.Batch{Clears: c.Clears, Writes: mergeWrites(writes, older, newer, mergeWays)},
		Blobs: append(c.Blobs, later.Blobs...), bytes: c.bytes + later.bytes,
	}
}

// A long merge would hold up all the workers before it, so it is
// cut up by key, into as many as mergeWays parts of about splitWrites or more.
const (
	mergeWays   = 8
	splitWrites = 1 << 12
)

// mergeWrites merges into room, which is as long as both lists. Of two writes to a key it keeps the newer.
func mergeWrites(room, older, newer []kv.Write, ways int) []kv.Write {
	if ways > 1 && len(older) >= splitWrites {
		i := len(older) / 2
		j, _ := kv.Search(newer, older[i].Key)
		upper := make(chan []kv.Write)
		go func() { upper <- mergeWrites(room[i+j:], older[i:], newer[j:], ways/2) }()
		lower := mergeWrites(room[:i+j], older[:i], newer[:j], ways/2)
		return append(lower, <-upper...)
	}
	return kv.AppendMerged(room[:0], older, newer)
}

// stack holds runs of changes, oldest first, each over twice as long as the
// next. So a write takes part in a logarithmic number of merges.
type stack []Changes

func (c Changes) length() int { return len(c.Writes) + len(c.Clears) }

func (s *stack) push(c Changes) {
	for n := len(*s); n > 0 && (*s)[n-1].length() <= 2*c.length(); n-- {
		c = (*s)[n-1].then(c)
		*s = slices.Delete(*s, n-1, n)
	}
	*s = append(*s, c)
}

func (s stack) bytes() (total int64) {
	for _, c := range s {
		total += c.bytes
	}
	return total
}

// mergeAll merges all the runs, of which there must be at least one.
func (s *stack) mergeAll() Changes {
	runs := *s
	all := runs[len(runs)-1]
	for _, older := range slices.Backward(runs[:len(runs)-1]) {
		all = older.then(all)
	}
	*s = nil
	return all
}
