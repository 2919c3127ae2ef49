//go:build slow

package cluster_test

import (
	"fmt"
	"net"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/varvedb/varve/internal/cluster/directory"
	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/server"
)

const nodeNumber = "select connection_id() >> 21"

func TestSlowANodeWithoutEtcdTakesNoOthersNumber(t *testing.T) {
	r := newRig(t, nil)
	taken := map[string]bool{}
	for name := range r.nodes {
		taken[r.dial(name, "root@/").run(nodeNumber)] = true
	}
	r.loseEtcd()
	r.edit = func(cfg *server.Config) {
		cfg.Cluster.Etcd.Endpoints = []string{clustertest.FreeAddress(t)}
		_, port, _ := net.SplitHostPort(cfg.Cluster.PeerAddress)
		for n := 0; !taken[fmt.Sprint("(", directory.DrawNumber(cfg.Cluster.PeerAddress, 0), ")")]; n++ {
			// These all spell the same address.
			cfg.Cluster.PeerAddress = fmt.Sprintf("[%0*d:%0*d:%0*d::ffff:127.0.0.1]:%0*s", 1+n%4, 0, 1+n/4%4, 0, 1+n/16%4, 0, 5+n/64, port)
		}
	}
	if err := r.start("z", "secret"); err != nil {
		t.Fatal(err)
	}
	if number := r.dial("z", "root@/").run(nodeNumber); taken[number] {
		t.Errorf("it has the number %s, and the others %v", number, taken)
	}
}

// A node of release 0.2.0 reserves nothing in the store, so etcd may give it the number of a node whose entry has lapsed.
func TestSlowANodeThatLosesItsNumberKeepsNoConnectionWithIt(t *testing.T) {
	r := newRig(t, nil)
	old := r.dial("c", "root@/")
	number := old.run(nodeNumber)
	etcd, err := clientv3.NewFromURL(r.etcd)
	if err != nil {
		t.Fatal(err)
	}
	defer etcd.Close()
	key := "/varve/nodes/" + strings.Trim(number, "()")
	r.nodes["c"].toEtcd.Cut()
	eventually(t, "another has its number", func() bool {
		took, err := etcd.Txn(t.Context()).If(clientv3.Compare(clientv3.ModRevision(key), "=", 0)).Then(clientv3.OpPut(key, "another")).Commit()
		return err == nil && took.Succeeded
	})
	r.nodes["c"].toEtcd.Repair()
	eventually(t, "the old connection has ended", func() bool { return old.run("select 1") == "disconnected" })

	r.awaitRegistration("c")
	victim, killer := r.dial("c", "root@/"), r.dial("a", "root@/")
	kill := "kill " + strings.Trim(victim.run("select connection_id()"), "()")
	eventually(t, "KILL finds the node by its new number", func() bool { return killer.run(kill) == "ok" })
	victim.expect("disconnected", "select 1")
}
