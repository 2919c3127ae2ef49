package server_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
)

// cached is a node's settings, and the images that its databases have been given.
type cached struct {
	server.Config
	t      *testing.T
	images map[string][]byte
}

// fill gives each of some new databases an image, and returns once the node has stopped with those in its cache.
func fill(t *testing.T, databases ...string) cached {
	c := cached{config(simstore.NewMemory(), "127.0.0.1:0", ""), t, map[string][]byte{}}
	c.CacheDir, c.CacheBytes = t.TempDir(), 256<<20
	p := c.start()
	for _, name := range databases {
		c.images[name] = make([]byte, 300_000)
		rand.Read(c.images[name])
		must(t, exec(p, "root", fmt.Sprintf("create database %s; use %[1]s; create table t (image longblob); insert into t values (x'%x'); select md5(image) from t", name, c.images[name])))
	}
	p.Close()
	if slices.ContainsFunc(databases, c.lacks) {
		t.Fatal("an image was never cached")
	}
	return c
}

func (c cached) start() *server.Process {
	p, err := startWith(c.t.Context(), c.t, c.Config)
	must(c.t, err)
	return p
}

func (c cached) lacks(database string) bool {
	names, _ := filepath.Glob(filepath.Join(c.CacheDir, "*"))
	return !slices.ContainsFunc(names, func(name string) bool {
		data, _ := os.ReadFile(name)
		return bytes.Contains(data, c.images[database][1000:1032])
	})
}

func (c cached) awaitPurge(database string) {
	eventually(c.t, "the cache is rid of "+database, func() bool { return c.lacks(database) })
}

func TestADroppedDatabaseLeavesTheDiskCacheUnlessABranchSharesIt(t *testing.T) {
	t.Parallel()
	c := fill(t, "kept", "dropped", "source")
	p := c.start()
	must(t, exec(p, "root", "call varve.branch('source', 'child'); call varve.branch('child', 'grandchild'); drop database source; drop database child; drop database dropped"))
	c.awaitPurge("dropped")
	p.Close() // which writes what was copied out of the purged files
	if c.lacks("kept") || c.lacks("source") {
		t.Fatalf("lacks the live database's image: %v; the branch's: %v", c.lacks("kept"), c.lacks("source"))
	}
	must(t, exec(c.start(), "root", "select md5(image) from grandchild.t; drop database grandchild"))
	c.awaitPurge("source")
}

func TestASourceKeepsItsCacheForABranchWhosePinIsFolded(t *testing.T) {
	t.Parallel()
	c := fill(t, "dropped", "source")
	p := c.start()
	must(t, exec(p, "root", "call varve.branch('source', 'kept')"))
	for i := range manifest.MaxPins + 1 {
		must(t, exec(p, "root", fmt.Sprintf("call varve.branch('source', 'b%d'); drop database b%[1]d", i)))
	}
	must(t, exec(p, "root", "drop database source; drop database dropped"))
	c.awaitPurge("dropped")
	p.Close()
	if c.lacks("source") {
		t.Error("the branch has lost its image")
	}
}

func TestANodeThatWasDownAtADropPurgesItsCache(t *testing.T) {
	t.Parallel()
	c := fill(t, "first", "second")
	other := c
	other.CacheDir = ""
	p := other.start()
	must(t, exec(p, "root", "drop database first"))
	p.Close()
	p = c.start()
	c.awaitPurge("first")
	p.Close()

	// The second time it comes back as a spare.
	must(t, exec(other.start(), "root", "drop database second"))
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		startWith(ctx, t, c.Config)
	}()
	defer func() {
		cancel()
		<-stopped
	}()
	c.awaitPurge("second")
}
