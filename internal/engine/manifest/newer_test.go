package manifest

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/lab/simstore"
)

func TestANewerManifestIsNotCalledCorruption(t *testing.T) {
	newer := format
	newer.Version++
	for name, object := range map[string][]byte{
		"version": codec.End(append(newer.Begin(0), "{}"...)),
		"field":   codec.End(append(format.Begin(0), `{"fromTheFuture": 1}`...)),
	} {
		synctest.Test(t, func(t *testing.T) {
			store := start(t, simstore.Faults{})
			if err := store.Create(t.Context(), layout.Manifest(testDB, 2), object, nil); err != nil {
				t.Fatal(err)
			}
			_, err := Newest(t.Context(), store, testDB)
			if _, corrupted := errors.AsType[*base.CorruptionError](err); corrupted || !errors.Is(err, base.ErrNewerFormat) {
				t.Errorf("a newer %s: %v", name, err)
			}
		})
	}
}
