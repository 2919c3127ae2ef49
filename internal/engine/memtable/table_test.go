package memtable

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

type model map[string]kv.Value

func (m model) after(b kv.Batch) model {
	m = maps.Clone(m)
	for _, span := range b.Clears {
		maps.DeleteFunc(m, func(key string, _ kv.Value) bool { return span.Contains([]byte(key)) })
	}
	for _, w := range b.Writes {
		m[string(w.Key)] = w.Value
		if !w.Value.Exists() {
			delete(m, string(w.Key))
		}
	}
	return m
}

func (m model) scan(span kv.Span, dir kv.Direction) (lines []string) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if span.Contains([]byte(key)) {
			lines = append(lines, fmt.Sprintf("%s=%x", key, m[key]))
		}
	}
	if dir == kv.Descending {
		slices.Reverse(lines)
	}
	return lines
}

func collect(it kv.Iterator) (lines []string) {
	defer it.Close()
	for it.Next() {
		lines = append(lines, fmt.Sprintf("%s=%x", it.Key(), it.Value()))
		for _, w := range kv.Following(it, make([]kv.Write, 0, len(lines)%4), nil) { // batches of every size, and none
			lines = append(lines, fmt.Sprintf("%s=%x", w.Key, w.Value))
		}
	}
	return lines
}

func nothing(kv.Span, kv.Direction) kv.Iterator { return kv.Failed(nil) }

var (
	anyKey  = rapid.StringMatching(`[a-e]{1,3}`)
	anySpan = rapid.Custom(func(t *rapid.T) kv.Span {
		bound := rapid.StringMatching(`[a-e]{0,2}`)
		return kv.Span{Start: []byte(bound.Draw(t, "start")), End: []byte(bound.Draw(t, "end"))}
	})
	anyBatch = rapid.Custom(func(t *rapid.T) (b kv.Batch) {
		if rapid.IntRange(0, 7).Draw(t, "clear") == 7 {
			b.Clears = append(b.Clears, anySpan.Draw(t, "span"))
		}
		writes := rapid.MapOfN(anyKey, rapid.SliceOfN(rapid.Byte(), 0, 3), 0, 20).Draw(t, "writes")
		for _, key := range slices.Sorted(maps.Keys(writes)) {
			w := kv.Write{Key: []byte(key)}
			if data := writes[key]; len(data) > 0 {
				w.Value = kv.NewValue(data[1:])
			}
			b.Writes = append(b.Writes, w)
		}
		return b
	})
)

func TestEveryVersionMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var older, newer Table
		first := anyBatch.Draw(t, "first")
		older.Apply(1, first)
		states := []model{1: model{}.after(first)}
		for _, b := range rapid.SliceOfN(anyBatch, 1, 12).Draw(t, "batches") {
			newer.Apply(base.Seq(len(states)), b)
			states = append(states, states[len(states)-1].after(b))
		}
		for i, want := range states[1:] {
			seq := base.Seq(i + 1)
			key := anyKey.Draw(t, "key")
			got, decided := newer.Get([]byte(key), seq)
			if !decided {
				got, _ = older.Get([]byte(key), seq)
			}
			if !bytes.Equal(got, want[key]) {
				t.Fatalf("at %d, %s = %x, want %x", seq, key, got, want[key])
			}
			span := anySpan.Draw(t, "span")
			for _, dir := range []kv.Direction{kv.Ascending, kv.Descending} {
				got := collect(newer.Over(older.Over(nothing, seq, nil), seq, nil)(span, dir))
				if !slices.Equal(got, want.scan(span, dir)) {
					t.Fatalf("at %d, scan of %q = %v, want %v", seq, span, got, want.scan(span, dir))
				}
			}
		}
		changes, _ := newer.Changes()
		got, want := states[1].after(changes), states[len(states)-1]
		if err := changes.Check(); err != nil || !slices.Equal(got.scan(kv.Span{}, kv.Ascending), want.scan(kv.Span{}, kv.Ascending)) {
			t.Fatalf("merged changes give %v (%v), want %v", got, err, want)
		}
	})
}

func numbered(i int) []byte { return fmt.Appendf(nil, "%08d", i*7919%1000003) }

func TestReadersSeeWholeCommitsWhileItGrows(t *testing.T) {
	const commits = 20000
	var table Table
	var applied atomic.Uint64
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for seq := uint64(0); seq < commits; {
				seq = applied.Load()
				if got := len(collect(table.Over(nothing, base.Seq(seq), nil)(kv.Span{}, kv.Ascending))); got != int(seq) {
					t.Errorf("at %d, saw %d keys", seq, got)
					return
				}
			}
		})
	}
	for i := 1; i <= commits; i++ {
		size := 10
		if i%10000 == 0 {
			size = maxChunkBytes + 1
		}
		table.Apply(base.Seq(i), kv.Batch{Writes: []kv.Write{{Key: numbered(i), Value: kv.NewValue(make([]byte, size))}}})
		applied.Store(uint64(i))
	}
	readers.Wait()
	if keys, _ := table.Estimate(kv.Span{}, commits); keys < commits/3 || keys > commits*3 {
		t.Errorf("estimated %d keys of %d", keys, commits)
	}
}

func TestChangesNameOverwrittenBlobs(t *testing.T) {
	var table Table
	ref := base.BlobRef{ID: base.ObjectID{Epoch: 1, Number: 2}, Bytes: 1, Sums: []uint64{3}}
	table.Apply(1, kv.Batch{Writes: []kv.Write{{Key: []byte("k"), Value: kv.NewValue(nil, ref)}}})
	table.Apply(2, kv.Batch{Writes: []kv.Write{{Key: []byte("k")}}})
	if _, blobs := table.Changes(); len(blobs) != 1 || blobs[0].ID != ref.ID {
		t.Errorf("blobs = %v, want %v", blobs, ref)
	}
}

func BenchmarkApply(b *testing.B) {
	var table Table
	value := kv.NewValue(make([]byte, 100))
	for i := 1; b.Loop(); i++ {
		table.Apply(base.Seq(i), kv.Batch{Writes: []kv.Write{{Key: numbered(i), Value: value}}})
	}
}

func TestIndexFindsExactlyTheKeysThatWereWritten(t *testing.T) {
	const keys = 1 << 16
	var table Table
	write := func(i int, seq base.Seq) {
		table.Apply(seq, kv.Batch{Writes: []kv.Write{{Key: numbered(i), Value: kv.NewValue(fmt.Append(nil, seq))}}})
	}
	expect := func(i int, at, written base.Seq) {
		if got, _ := table.Get(numbered(i), at); !got.Exists() || string(got.Data()) != fmt.Sprint(written) {
			t.Fatalf("at %d, key %d = %q, want %d", at, i, got, written)
		}
	}
	for i := range keys {
		write(i, base.Seq(1+i))
	}
	for i := range keys {
		first, second := base.Seq(1+i), base.Seq(1+keys+i)
		expect(i, second-1, first)
		write(i, second)
		expect(i, second, second)
		expect(i, second-1, first)
		if _, decided := table.Get(numbered(keys+i), second); decided {
			t.Fatalf("found key %d, which was never written", keys+i)
		}
	}
	if table.list.index.partial.Load() {
		t.Error("some keys are not in the index")
	}
}

// BenchmarkIncrement reads and rewrites skewed keys, in a table of half a million.
func BenchmarkIncrement(b *testing.B) {
	const keys = 500_000
	var table Table
	value := kv.NewValue(make([]byte, 60))
	for i := range keys {
		table.Apply(base.Seq(1+i), kv.Batch{Writes: []kv.Write{{Key: numbered(i), Value: value}}})
	}
	zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 1, keys-1)
	for seq := base.Seq(keys); b.Loop(); seq++ {
		key := numbered(int(zipf.Uint64()))
		table.Get(key, seq)
		table.Apply(seq+1, kv.Batch{Writes: []kv.Write{{Key: key, Value: value}}})
	}
}
