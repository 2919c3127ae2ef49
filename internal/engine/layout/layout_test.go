package layout

import (
	"math"
	"path"
	"testing"

	"github.com/varvedb/varve/internal/base"
)

var db = base.DatabaseID{0xab}

// These names are in people's buckets.
func TestNames(t *testing.T) {
	l, id := Lineage{DB: db}, base.ObjectID{Epoch: 2, Number: 0x7f}
	for got, want := range map[string]string{
		Manifest(db, 1):  "/manifest/fffffffffffffffe",
		Slot(db, 2, 255): "/log/00000002/00000000000000ff",
		l.Archive(id):    "/archive/00000002-00000000007f",
		l.Pack(id):       "/pack/3f/00000002-00000000007f",
		l.Chunk(id, 1):   "/blob/00/00000002-00000000007f.0001",
	} {
		if want = "ab000000000000000000000000000000" + want; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestOwner(t *testing.T) {
	l := Lineage{DB: db, Ancestors: []Ancestor{{base.DatabaseID{1}, 3}, {base.DatabaseID{2}, 4}}}
	for epoch, want := range map[base.Epoch]base.DatabaseID{1: {1}, 3: {1}, 4: {2}, 5: db} {
		id := base.ObjectID{Epoch: epoch}
		if l.Owner(id) != want || l.Pack(id) != (Lineage{DB: want}).Pack(id) {
			t.Errorf("epoch %d belongs to %v, at %s", epoch, l.Owner(id), l.Pack(id))
		}
	}
}

func TestPacksSpreadOverPrefixes(t *testing.T) {
	prefixes := map[string]bool{}
	for n := range uint64(shards) {
		prefixes[path.Dir(Lineage{DB: db}.Pack(base.ObjectID{Number: 1000 + n}))] = true
	}
	if len(prefixes) != shards {
		t.Fatalf("%d prefixes", len(prefixes))
	}
}

func FuzzNamesSortAndParse(f *testing.F) {
	f.Add(uint32(1), uint64(15), uint64(16))
	f.Add(uint32(math.MaxUint32), uint64(math.MaxUint64), uint64(0))
	f.Fuzz(func(t *testing.T, e uint32, a, b uint64) {
		epoch := base.Epoch(e)
		if (Manifest(db, a) > Manifest(db, b)) != (a < b) || (Slot(db, epoch, base.Slot(a)) < Slot(db, epoch, base.Slot(b))) != (a < b) {
			t.Fatal("names are out of order")
		}
		number, ok := ParseManifest(db, Manifest(db, a))
		gotEpoch, slot, slotOK := ParseSlot(db, Slot(db, epoch, base.Slot(a)))
		if !ok || !slotOK || number != a || gotEpoch != epoch || slot != base.Slot(a) {
			t.Fatalf("parsed as manifest %d and slot %d/%d", number, gotEpoch, slot)
		}
	})
}

// A bucket may hold anything, and only our own spelling of a name is ours.
func FuzzParse(f *testing.F) {
	for _, name := range []string{Manifest(db, 7), Slot(db, 1, 2), Slot(db, 1, 2) + ".tmp", ManifestPrefix(db) + "ff", Manifest(base.DatabaseID{}, 7), "1/2"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if number, ok := ParseManifest(db, name); ok && Manifest(db, number) != name {
			t.Fatalf("parsed as manifest %d", number)
		}
		if epoch, slot, ok := ParseSlot(db, name); ok && Slot(db, epoch, slot) != name {
			t.Fatalf("parsed as slot %d/%d", epoch, slot)
		}
	})
}
