package pack_test

import (
	"testing"

	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/pack"
)

func TestDatabasesShareTheNodesReadAhead(t *testing.T) {
	const all = 128 << 20 // of a database's, and of a small node's
	node, err := cache.New(cache.Config{MemoryBytes: 1 << 20})
	must(t, err)
	defer node.Close()
	a, b := pack.NewStore(nil, node, layout.Lineage{}).ReadAhead(), pack.NewStore(nil, node, layout.Lineage{}).ReadAhead()
	if !a.TryAcquire(all) || b.TryAcquire(1) {
		t.Fatal("two databases may take more than the node has, or one less")
	}
	a.Release(all)
	if !b.TryAcquire(all) {
		t.Error("bytes that were released or refused are still counted")
	}
}
