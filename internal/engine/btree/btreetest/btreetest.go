// Package btreetest draws random batches, and checks a tree against a map that
// was given the same ones.
package btreetest

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"pgregory.net/rapid"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/kv"
)

const keyCount = 600

// Keys are of several lengths, and some are prefixes of others.
var keys = func() (keys [][]byte) {
	for i := range keyCount {
		keys = append(keys, fmt.Appendf(nil, "%03d%s", i/3, []string{"", "\x00", "-with-a-long-tail"}[i%3]))
	}
	return keys
}()

// Shape draws pages so small that a few hundred keys make a deep tree.
func Shape(t *rapid.T) btree.Shape {
	rng := evenly(t)
	return btree.Shape{
		LeafBytes:     oneOf(rng, 1, 150, 400, 400, 400, 800, 800, 800, 800, 800),
		InteriorBytes: oneOf(rng, 1, 150, 150, 300, 800),
		WritesPerPage: oneOf(rng, 1, 4, 50, 50),
		Partition:     []btree.Partition{nil, byLeadingDigits}[rng.IntN(2)],
		BuffersBlobs:  rng.IntN(4) > 0,
	}
}

func byLeadingDigits(level int, key []byte) []byte { return key[:min(len(key), max(2-level, 1))] }

// evenly returns a source of draws without rapid's bias to small values, under
// which too few trees would be large and old enough to have delta pages.
func evenly(t *rapid.T) *rand.Rand {
	return rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), rapid.Uint64().Draw(t, "stream")))
}

func oneOf(rng *rand.Rand, choices ...int) int { return choices[rng.IntN(len(choices))] }

// Span draws a span that may be empty, or open at either end.
func Span(t *rapid.T) (span kv.Span) {
	start := rapid.IntRange(-1, keyCount-1).Draw(t, "start")
	if start >= 0 {
		span.Start = keys[start]
	}
	if end := max(start+rapid.IntRange(-1, keyCount).Draw(t, "width"), 0); end < keyCount {
		span.End = keys[end]
	}
	return span
}

// Batch draws scattered writes, half of them to a few hot keys, and now and
// then clears, or dense runs of puts or of deletes that may refer to blobs.
func Batch(t *rapid.T, blobs []base.BlobRef) (b kv.Batch) {
	rng, writes := evenly(t), make(map[int]kv.Value)
	for range oneOf(rng, 0, 0, 0, 0, 0, 0, 0, 1, 1, 3) {
		from := rng.IntN(keyCount)
		b.Clears = append(b.Clears, kv.Span{Start: keys[from], End: keys[min(from+rng.IntN(100), keyCount-1)]})
	}
	if rng.IntN(20) == 0 {
		b.Clears = append(b.Clears, Span(t))
	}
	for range oneOf(rng, 0, 1, 3, 10, 30) {
		hot := oneOf(rng, 1, 29)
		i := rng.IntN(keyCount) / hot * hot
		writes[i] = nil
		if rng.IntN(4) > 0 {
			writes[i] = value(rng, nil)
		}
	}
	if rng.IntN(3) == 0 {
		from, deletes := rng.IntN(keyCount)*rng.IntN(2), oneOf(rng, 0, 0, 0, 9, 10)
		blobs = blobs[:len(blobs)*rng.IntN(2)]
		for i := range min(keyCount-from, oneOf(rng, 20, 100, keyCount)) {
			writes[from+i] = nil
			if rng.IntN(10) >= deletes {
				writes[from+i] = value(rng, blobs)
			}
		}
	}
	return batch(b, writes)
}

// Load returns a batch that sets every key.
func Load() kv.Batch {
	rng, writes := rand.New(rand.NewPCG(0, 0)), make(map[int]kv.Value)
	for i := range keyCount {
		writes[i] = value(rng, nil)
	}
	return batch(kv.Batch{}, writes)
}

func batch(b kv.Batch, writes map[int]kv.Value) kv.Batch {
	for _, i := range slices.Sorted(maps.Keys(writes)) {
		b.Writes = append(b.Writes, kv.Write{Key: keys[i], Value: writes[i]})
	}
	return b
}

func value(rng *rand.Rand, blobs []base.BlobRef) kv.Value {
	var refs []base.BlobRef
	for len(blobs) > 0 && rng.IntN(25) == 0 {
		refs = append(refs, blobs[rng.IntN(len(blobs))])
	}
	size := rng.IntN(20)
	if rng.IntN(100) == 0 {
		size = 2000
	}
	return kv.NewValue(bytes.Repeat([]byte{byte(rng.IntN(8))}, size), refs...)
}

// Model is what a tree should hold.
type Model map[string]kv.Value

// Edits draws a few writes to hot keys. Most keep the blobs that the key has, and the others drop them or add one.
func (m Model) Edits(t *rapid.T, blob base.BlobRef) kv.Batch {
	rng, writes := evenly(t), make(map[int]kv.Value)
	for range oneOf(rng, 1, 2, 5) {
		i := rng.IntN(keyCount) / 100 * 100
		refs := m[string(keys[i])].Blobs()
		if len(refs) == 0 || rng.IntN(10) == 0 {
			refs = append(refs, blob)
		} else if rng.IntN(5) == 0 {
			refs = nil
		}
		writes[i] = kv.NewValue([]byte{byte(rng.Uint32())}, refs...)
	}
	return batch(kv.Batch{}, writes)
}

// Apply returns the model after b, and leaves m as it was.
func (m Model) Apply(b kv.Batch) Model {
	next := Model{}
	for key, value := range m {
		if !slices.ContainsFunc(b.Clears, func(s kv.Span) bool { return s.Contains([]byte(key)) }) {
			next[key] = value
		}
	}
	for _, w := range b.Writes {
		next[string(w.Key)] = w.Value
		if !w.Value.Exists() {
			delete(next, string(w.Key))
		}
	}
	return next
}

// Verify scans span both ways and gets every key in it, present or not.
func (m Model) Verify(ctx context.Context, t Reader, span kv.Span) error {
	in := slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool { return !span.Contains(key) })
	present := slices.DeleteFunc(slices.Clone(in), func(key []byte) bool { return !m[string(key)].Exists() })
	for _, dir := range []kv.Direction{kv.Ascending, kv.Descending} {
		for _, batchKeys := range []int{0, 3, 64} {
			if err := m.verifyScan(t.Scan(ctx, span, dir), present, batchKeys); err != nil {
				return fmt.Errorf("scan of %q in direction %d, in batches of %d: %w", span, dir, batchKeys, err)
			}
		}
		slices.Reverse(present)
	}
	for _, key := range in {
		got, err := t.Get(ctx, key)
		if err != nil {
			return err
		}
		if want := m[string(key)]; !bytes.Equal(got, want) {
			return fmt.Errorf("Get(%q) = %q, want %q", key, got, want)
		}
	}
	return nil
}

func (m Model) verifyScan(it kv.Iterator, want [][]byte, batchKeys int) error {
	defer it.Close()
	for it.Next() {
		got := kv.Following(it, append(make([]kv.Write, 0, 1+batchKeys), kv.Write{Key: it.Key(), Value: it.Value()}), nil)
		for _, w := range got {
			if len(want) == 0 || !bytes.Equal(w.Key, want[0]) || !bytes.Equal(w.Value, m[string(want[0])]) {
				return fmt.Errorf("got %q = %q with %q to come", w.Key, w.Value, want)
			}
			want = want[1:]
		}
		if last := got[len(got)-1]; !bytes.Equal(it.Key(), last.Key) || !bytes.Equal(it.Value(), last.Value) {
			return fmt.Errorf("is at %q after a batch that ends with %q", it.Key(), last.Key)
		}
	}
	if it.Err() == nil && len(want) > 0 {
		return fmt.Errorf("ended before %q", want[0])
	}
	return it.Err()
}
