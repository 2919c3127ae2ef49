package bundle

import (
	"flag"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/objstore"
)

var writeBucket = flag.String("write-bucket", "", "`name` of a bucket to add to testdata")

var sampleStatistics = Statistics{3: []byte("three"), 300: []byte("three hundred")}

// samples yields the items of every sample bucket. Nothing here decodes their bytes.
func samples(yield func(pack.Item, []byte) bool) {
	for i := range minItems {
		data := kv.NewValue(fmt.Append(nil, "item ", i))
		it := pack.Item{Kind: pack.ItemKind(i) % pack.ItemKinds, Key: fmt.Append(nil, i)}
		it.In = pack.Pointer{Pack: base.ObjectID{Epoch: 1, Number: uint64(i)}, Offset: 7, Length: uint32(len(data)), Sum: codec.Sum(data)}
		if !yield(it, data) {
			return
		}
	}
}

func TestWriteBucketAndLoadEveryOldOne(t *testing.T) {
	dir := t.TempDir()
	if *writeBucket != "" {
		dir = filepath.Join("testdata", *writeBucket)
	}
	run(t, func(f fixture) { f.writeSamples(dir) })
	maps, _ := filepath.Glob("testdata/*/map")
	for _, name := range append(maps, filepath.Join(dir, "map")) {
		run(t, func(f fixture) { f.loadSamples(filepath.Dir(name)) })
	}
}

func (f fixture) writeSamples(dir string) {
	s := f.node(1 << 20)
	v := s.Survey()
	for it, data := range samples {
		f.must(s.pages.Import(it, data, false))
		v.Add(it, cache.Warm)
	}
	f.must(v.Write(f.Context(), f.NewID, always))
	f.must(os.MkdirAll(dir, 0o755))
	f.must(os.WriteFile(filepath.Join(dir, "map"), sampleStatistics.Wrap(s.EncodeMap(btree.HeatMap{})), 0o644))
	for name := range s.Names() {
		data, err := f.Client.Read(f.Context(), name, objstore.Range{}, nil)
		f.must(err)
		f.must(os.WriteFile(filepath.Join(dir, path.Base(name)), data, 0o644))
	}
}

func (f fixture) loadSamples(dir string) {
	data, err := os.ReadFile(filepath.Join(dir, "map"))
	f.must(err)
	_, refs, err := DecodeMap(data)
	f.must(err)
	if _, got, _ := CutStatistics(data); filepath.Base(dir) != "0.3.0" && !reflect.DeepEqual(got, sampleStatistics) {
		f.Errorf("%s has the statistics %v", dir, got)
	}
	for _, ref := range refs {
		name := layout.Bundle(f.Lineage.DB, ref.ID)
		data, err := os.ReadFile(filepath.Join(dir, path.Base(name)))
		f.must(err)
		f.must(f.Client.Create(f.Context(), name, data, nil))
	}
	s := f.node(1 << 20)
	s.load(f.Context(), refs, new(atomic.Int64))
	for it, want := range samples {
		if got := s.pages.Export(it); string(got) != string(want) {
			f.Errorf("%s has %q for %q", dir, got, want)
		}
	}
}
