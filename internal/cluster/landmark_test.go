package cluster_test

import (
	"errors"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/server"
)

// landmark returns the name of the object that etcd has on record for the rig's store, or "".
func (r *rig) landmark() string {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{r.etcd}})
	if err != nil {
		r.t.Fatal(err)
	}
	defer client.Close()
	response, err := client.Get(r.t.Context(), "/varve/stores/", clientv3.WithPrefix())
	if err != nil {
		r.t.Fatal(err)
	}
	for _, kv := range response.Kvs {
		if name, _, ok := strings.Cut(string(kv.Value), " "); ok {
			return name
		}
	}
	return ""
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

func TestTheStoreThatHasTheLandmarkWaitsForNoSilentMember(t *testing.T) {
	r := newRig(t, nil)
	eventually(t, "etcd has a landmark", func() bool { return r.landmark() != "" })
	defer r.silence()()
	if err := r.start("z", "secret"); err != nil {
		t.Fatal(err)
	}
	r.dial("z", "root@/").expect("(1 10)", "select * from d.t")
}
