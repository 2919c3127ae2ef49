//go:build slow

package cluster_test

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"github.com/varvedb/varve/internal/cluster"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/server"
)

// phraseWatch is a log that calls seen for each line with a phrase.
type phraseWatch struct {
	phrase string
	seen   func()
}

func (w phraseWatch) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(w.phrase)) {
		w.seen()
	}
	return len(line), nil
}

// wantWaitForEtcd starts a node that cannot reach etcd, and returns once it has logged some advice.
// finish lets it reach etcd, and returns the outcome of its start.
func (r *rig) wantWaitForEtcd(bucket objstore.Bucket, advice string) (finish func() error) {
	toEtcd, advised, outcome := rpctest.NewWire(r.t, r.etcd), make(chan struct{}), make(chan error, 1)
	toEtcd.Cut()
	r.edit = func(cfg *server.Config) {
		watch := phraseWatch{advice, sync.OnceFunc(func() { close(advised) })}
		cfg.Logger = slog.New(slog.NewTextHandler(io.MultiWriter(r.t.Output(), watch), nil))
		cfg.Bucket, cfg.Cluster.Etcd.Endpoints = bucket, []string{toEtcd.Address}
	}
	go func() { outcome <- r.start("z", "secret") }()
	select {
	case err := <-outcome:
		r.t.Fatalf("without etcd, its start gave %v", err)
	case <-advised:
	}
	return func() error {
		toEtcd.Repair()
		return <-outcome
	}
}

func TestSlowAnotherStoreDoesNotServeWhileEtcdAndAllNodesAreSilent(t *testing.T) {
	t.Parallel()
	for name, bucket := range map[string]func(*rig) objstore.Bucket{
		"a copy":       (*rig).backup,
		"an empty one": func(*rig) objstore.Bucket { return simstore.NewMemory() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			mend := r.silence()
			finish := r.wantWaitForEtcd(elsewhere{bucket(r)}, "check --store")
			mend()
			r.awaitRegistration("a")
			if err := finish(); !errors.Is(err, cluster.ErrWrongStore) {
				t.Errorf("with etcd, its start gave %v", err)
			}
		})
	}
}

// awaitRegistration returns when a node is in touch with etcd.
func (r *rig) awaitRegistration(name string) {
	admin := r.dial(name, "root@/")
	eventually(r.t, name+" is registered", func() bool { return strings.Contains(admin.run("call varve.nodes()"), "("+name+" up ") })
}

func TestSlowANodeThatAloneLacksEtcdWaitsForIt(t *testing.T) {
	r := newRig(t, nil)
	finish := r.wantWaitForEtcd(r.store.Bucket("z"), "this node does not: check --etcd")
	if err := finish(); err != nil {
		t.Fatal(err)
	}
	r.dial("z", "root@/").expect("(1 10)", "select * from d.t")
}
