package cluster_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/server"
)

// lateCreates is a bucket that takes every create, but only after a delay.
type lateCreates struct {
	objstore.Bucket
	delay *atomic.Int64
}

func (b lateCreates) Create(ctx context.Context, name string, data []byte) error {
	if err := clock.Sleep(ctx, time.Duration(b.delay.Load())); err != nil {
		return err
	}
	return b.Bucket.Create(ctx, name, data)
}

func TestKnownBugAnIdleNodeDoesNotStayCutOffFromASlowStore(t *testing.T) {
	// Shows as: the nodes are ... no store
	var delay atomic.Int64
	r := newRig(t, func(cfg *server.Config) {
		cfg.Bucket, cfg.Cluster.FailureTimeout = lateCreates{cfg.Bucket, &delay}, 800*time.Millisecond
	})
	delay.Store(int64(4 * time.Second))
	defer delay.Store(0)
	if err := r.start("z", "secret"); err != nil {
		t.Skip(err)
	}
	time.Sleep(30 * time.Second)
	if nodes := r.dial("a", "root@/").run("call varve.nodes()"); strings.Contains(nodes, "no store") {
		t.Errorf("the nodes are %s", nodes)
	}
}
