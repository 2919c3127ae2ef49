package cluster_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/server"
)

// inEtcd returns the values of the keys that have a prefix.
func (r *rig) inEtcd(prefix string) (values []string) {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{r.etcd}})
	if err != nil {
		r.t.Fatal(err)
	}
	defer client.Close()
	response, err := client.Get(r.t.Context(), prefix, clientv3.WithPrefix())
	if err != nil {
		r.t.Fatal(err)
	}
	for _, kv := range response.Kvs {
		values = append(values, string(kv.Value))
	}
	return values
}

// landmark returns the name of the object that etcd has on record for the rig's store, or "".
func (r *rig) landmark() string {
	name, _, _ := strings.Cut(strings.Join(r.inEtcd("/varve/landmark"), ""), " ")
	return name
}

func TestAnOlderCopyAtTheSameAddressWaitsForSilentMembers(t *testing.T) {
	r := newRig(t, nil)
	older, writer := r.backup(), r.dial("b", "root@/")
	eventually(t, "etcd names an object that the copy lacks", func() bool {
		writer.run("update d.t set v = v + 1")
		name := r.landmark()
		_, err := older.Get(t.Context(), name, objstore.Range{})
		return name != "" && errors.Is(err, objstore.ErrNotFound)
	})
	mend := r.silence()
	if err := older.Delete(t.Context(), []string{r.landmark()}); err != nil { // in case two nodes set one at once
		t.Fatal(err)
	}
	r.edit = func(cfg *server.Config) { cfg.Bucket = older }
	r.wantRefusalOnceMended("restored", 8*failureTimeout, mend)
}

func TestTheStoreThatHasTheLandmarkOutwaitsSilentMembers(t *testing.T) {
	r := newRig(t, nil)
	eventually(t, "etcd has a landmark", func() bool { return r.landmark() != "" })
	defer r.silence()()
	if err := r.start("z", "secret"); err != nil {
		t.Fatal(err)
	}
	r.dial("z", "root@/").expect("(1 10)", "select * from d.t")
}

// hiding is a bucket in which one object seems to be missing, until a line of the log has named the cure.
type hiding struct {
	objstore.Bucket
	name string
	told *atomic.Bool
}

func (b hiding) Get(ctx context.Context, name string, part objstore.Range) ([]byte, error) {
	if name == b.name && !b.told.Load() {
		return nil, objstore.ErrNotFound
	}
	return b.Bucket.Get(ctx, name, part)
}

func (b hiding) Write(line []byte) (int, error) {
	if text := string(line); strings.Contains(text, "use a new --etcd-prefix") && strings.Contains(text, b.name) {
		b.told.Store(true)
	}
	return len(line), nil
}

func TestAClusterThatHasEndedStartsOnlyOnceItsStoreShowsTheLandmark(t *testing.T) {
	r := newRig(t, nil)
	eventually(t, "etcd has a landmark", func() bool { return r.landmark() != "" })
	r.end()
	bucket := hiding{r.store.Bucket("z"), r.landmark(), new(atomic.Bool)}
	r.edit = func(cfg *server.Config) { cfg.Bucket, cfg.Logger = bucket, slog.New(slog.NewTextHandler(bucket, nil)) }
	if err := r.start("z", "secret"); err != nil || !bucket.told.Load() {
		t.Fatalf("while the store lacked the landmark, its start gave %v", err)
	}
	r.dial("z", "root@/").expect("(1 10)", "select * from d.t")
}
