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
	kv.Batch
	// Blobs is every blob that they mention, even if Batch no longer does.
	Blobs []base.BlobRef

	bytes int64 // an upper bound on the memory held
}

const writeOverheadBytes = 48

// gatherer keeps the last write to each key. Sorting is left to the end, so a
// key that is written many times is sorted once.
type gatherer struct {
	Changes
	latest map[string]kv.Value
}

func (g *gatherer) add(commit base.Commit, b kv.Batch) {
	if g.First == 0 {
		g.First, g.latest = commit.Seq, make(map[string]kv.Value)
	}
	g.Last = commit
	for _, span := range b.Clears {
		g.Clears = append(g.Clears, span.Clone())
		for key := range g.latest {
			if span.Contains([]byte(key)) {
				delete(g.latest, key)
			}
		}
	}
	for _, w := range b.Writes {
		g.latest[string(w.Key)] = w.Value
		if w.Value.HasBlobs() {
			g.Blobs = append(g.Blobs, w.Value.Blobs()...)
		}
	}
}

// finish copies the writes that are left, so that they do not hold on to the log.
// Their keys lie together and in order, since all that follows reads them so.
func (g *gatherer) finish() Changes {
	var keyBytes, valueBytes int
	for key, value := range g.latest {
		keyBytes, valueBytes = keyBytes+len(key), valueBytes+len(value)
	}
	keys, values := make(arena, 0, keyBytes), make(arena, 0, valueBytes)
	g.Writes = make([]kv.Write, 0, len(g.latest))
	for _, key := range slices.Sorted(maps.Keys(g.latest)) {
		w := kv.Write{Key: keys.copy([]byte(key))}
		if value := g.latest[key]; value.Exists() {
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
	if len(later.Clears) > 0 {
		older = slices.DeleteFunc(older, func(w kv.Write) bool {
			return slices.ContainsFunc(later.Clears, func(s kv.Span) bool { return s.Contains(w.Key) })
		})
	}
	writes := make([]kv.Write, len(older)+len(newer))
	return Changes{
		First: c.First, Last: later.Last,
		Batch: kv.Batch{Clears: append(c.Clears, later.Clears...), Writes: mergeWrites(writes, older, newer, mergeWays)},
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

func (s *stack) push(c Changes) {
	for n := len(*s); n > 0 && len((*s)[n-1].Writes) <= 2*len(c.Writes); n-- {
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
