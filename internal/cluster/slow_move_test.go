//go:build slow

package cluster_test

import (
	"context"
	"slices"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/lab/etcd"
	"github.com/varvedb/varve/internal/lab/simstore"
)

func TestSlowLongStatementsDoNotKeepOtherDatabasesFromEveningTheLoad(t *testing.T) {
	c := newCrowd(t)
	defer c.stop()
	for i := 0; i < 8; i += 2 {
		defer c.nodes[0].Opened(c.tenants[i].id).Hold().Release()
	}
	eventually(t, "the five that are free have moved", func() bool { return c.nodes[0].Len() <= 4 })
}

// There are more databases with long statements than a drain moves at once.
func TestSlowLongStatementsDoNotKeepOtherDatabasesFromBeingDrained(t *testing.T) {
	t.Parallel()
	server, err := etcd.Start(t.Context(), "127.0.0.1:0", t.TempDir())
	must(t, err)
	t.Cleanup(server.Close)
	bucket := simstore.NewMemory()
	node, other := join(t, "0", server.URL, bucket), join(t, "1", server.URL, bucket)
	node.Serve()
	var free []base.DatabaseID
	for i := range 60 {
		id := base.NewDatabaseID()
		must(t, node.Create(t.Context(), id))
		manager, err := node.Open(t.Context(), id)
		must(t, err)
		if i%6 == 5 {
			free = append(free, id)
		} else {
			defer manager.Hold().Release()
		}
	}
	other.Serve()
	eventually(t, "the other node is fit", func() bool { return node.Locate(base.NewDatabaseID()) == other.Peers.Self() })
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go other.Drain(ctx, node.Peers.Self(), true)
	eventually(t, "the free ones have moved", func() bool { return !slices.ContainsFunc(free, node.Holds) })
}
