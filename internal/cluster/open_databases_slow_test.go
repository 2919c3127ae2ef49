//go:build slow

package cluster_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/server"
)

func TestSlowOpenDatabasesStayWithinANodesMemory(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	r := newLoneRig(t, func(cfg *server.Config) { cfg.IdleAfter = time.Hour })
	root, before := r.dial("a", "root@/").must("call varve.drain('b')", "call varve.drain('c')"), heap()
	for i := range 1500 {
		root.must(fmt.Sprint("create database e", i), fmt.Sprint("create table e", i, ".t (id int primary key)"))
	}
	if kept := heap() - before; kept > server.MinMemoryBytes {
		t.Errorf("idle databases keep %d MiB on a node of 256", kept>>20)
	}
	eventually(t, "idle databases keep under half of a node's memory", func() bool { return heap()-before < server.MinMemoryBytes/2 })
}
