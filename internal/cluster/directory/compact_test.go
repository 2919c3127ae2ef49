package directory_test

import (
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/directory"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/lab/etcd"
)

func joinNewEtcd(t *testing.T) (*directory.Directory, *clientv3.Client) {
	t.Parallel()
	server := must(etcd.Start(t.Context(), "127.0.0.1:0", t.TempDir()))
	t.Cleanup(server.Close)
	client := must(clientv3.New(clientv3.Config{Endpoints: []string{server.URL}, Logger: zap.NewNop()}))
	t.Cleanup(func() { client.Close() })
	return must(join(t.Context(), t, directory.Config{Endpoints: []string{server.URL}}, "a")), client
}

func isCompacted(t *testing.T, client *clientv3.Client) bool {
	_, err := client.Get(t.Context(), "any", clientv3.WithRev(1))
	return errors.Is(err, rpctypes.ErrCompacted)
}

func TestEtcdIsCompacted(t *testing.T) {
	_, client := joinNewEtcd(t)
	eventually(t, "it is compacted", func() bool {
		client.Put(t.Context(), "/varve/stores/x", "served")
		return isCompacted(t, client)
	})
}

func TestASharedEtcdKeepsItsHistory(t *testing.T) {
	d, client := joinNewEtcd(t)
	for _, key := range []string{"/registry/pods", "/varve2/nodes/1"} {
		d.Compact(t.Context(), client, must(client.Put(t.Context(), key, "x")).Header.Revision)
		if isCompacted(t, client) {
			t.Errorf("the history of %s is lost", key)
		}
		must(client.Delete(t.Context(), key))
	}
}

func TestAFullEtcdCountsAsLostUntilItHasRoom(t *testing.T) {
	d, client := joinNewEtcd(t)
	alarm := func(action etcdserverpb.AlarmRequest_AlarmAction) {
		request := &etcdserverpb.AlarmRequest{Action: action, MemberID: 1, Alarm: etcdserverpb.AlarmType_NOSPACE}
		must(etcdserverpb.NewMaintenanceClient(client.ActiveConnection()).Alarm(t.Context(), request))
	}
	alarm(etcdserverpb.AlarmRequest_ACTIVATE)
	eventually(t, "etcd counts as lost", func() bool {
		d.Swap(t.Context(), base.DatabaseID{1}, placement.Assignment{}, placement.Assignment{Owner: "a"})
		return !d.Current()
	})
	alarm(etcdserverpb.AlarmRequest_DEACTIVATE)
	eventually(t, "it is back", d.Current)
}
