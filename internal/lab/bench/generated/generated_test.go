package generated

import (
	"encoding/binary"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestPaddingGivesThePlannedChecksum(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for size := 0; size < 5000; size += 13 {
		block, serial := make([]byte, size), random.Uint64()
		random.Read(block)
		padded, err := pad(block, paddedLength(size), serial)
		must(t, err)
		if got, want := codec.Sum(padded), plannedSum(paddedLength(size), serial); got != want {
			t.Fatalf("a block of %d bytes has the checksum %x, not %x", size, got, want)
		}
	}
}

func TestListingShowsEachPackOnceAndInOrder(t *testing.T) {
	key := func(i int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(i)) }
	index := Index{Entries: 3_000_000, Key: key, Value: func(i int64) kv.Value {
		value := make([]byte, 200)
		rand.NewChaCha8([32]byte{byte(i)}).Read(value)
		return kv.NewValue(value)
	}}
	generate := func(json.RawMessage) ([]Index, error) { return []Index{index}, nil }
	d := description{DB: base.NewDatabaseID(), Epoch: 2, Recipe: json.RawMessage("{}")}
	described, err := json.Marshal(d)
	must(t, err)
	backing, lineage := simstore.NewMemory(), layout.Lineage{DB: d.DB}
	stored := "bucket/" + lineage.Pack(base.ObjectID{Epoch: 1, Number: 7})
	must(t, backing.Create(t.Context(), "bucket/"+d.name(), described))
	must(t, backing.Create(t.Context(), stored, nil))
	b, err := NewBucket(t.Context(), backing, generate)
	must(t, err)

	want := []string{stored}
	for number := range newTree(d.Epoch, []Index{index}).packs {
		want = append(want, "bucket/"+lineage.Pack(base.ObjectID{Epoch: d.Epoch, Number: number + 1}))
	}
	must(t, b.Delete(t.Context(), want[len(want)-1:]))
	if _, err := b.Get(t.Context(), want[len(want)-1], objstore.Range{}); err != objstore.ErrNotFound {
		t.Errorf("reading a deleted pack: %v", err)
	}
	want = slices.Sorted(slices.Values(want[:len(want)-1]))
	var got []string
	must(t, objstore.NewClient(b, objstore.Config{}).Walk(t.Context(), "bucket/"+d.DB.String()+"/", func(page []objstore.Entry) (string, error) {
		got = append(got, page[0].Name)
		return page[0].Name, nil
	}))
	if len(want) < 100 || !slices.Equal(got, want) {
		t.Errorf("listed %d names, and wanted %d:\n%v", len(got), len(want), got)
	}
}

// All the rows are random letters, and nearly all begin alike. The node's compressor gives up on the leaves of those that do not.
func TestLeafThatZstdLeavesUncompressedIsServed(t *testing.T) {
	tree := newTree(2, []Index{{Entries: 3_000_000, Key: rowKey, Value: func(i int64) kv.Value {
		value, random := make([]byte, 2000), rand.New(rand.NewPCG(uint64(i), 0))
		for j := range value {
			value[j] = 'A' + byte(random.IntN(52))
		}
		if i/100 != 1 {
			clear(value[:100])
		}
		return kv.NewValue(value)
	}}})
	_, err := tree.read(1, 0, tree.packInfo(1).Bytes)
	must(t, err)
}
