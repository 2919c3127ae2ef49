//go:build slow

package cluster_test

import (
	"bytes"
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/server"
)

// The store goes on answering reads, so leases hold and each change reaches its owner.
func TestSlowChangesAndProceduresObeyTheStoreTimeout(t *testing.T) {
	for _, c := range []struct{ node, statement, failing string }{
		{"c", "create user u", "/log/"},
		{"a", "call varve.rename_database('d', 'e')", "/log/"},
		{"b", "call varve.branch('d', 'e')", "/manifest/"},
	} {
		t.Run(c.statement, func(t *testing.T) {
			var on atomic.Bool
			defer on.Store(false)
			create := func(_, name string) error {
				if on.Load() && strings.Contains(name, c.failing) {
					return simstore.ErrReset
				}
				return nil
			}
			r := newRig(t, func(cfg *server.Config) { cfg.Bucket = meddler{cfg.Bucket, cfg.Cluster.Name, create, pass} })
			client := r.dial(c.node, "root@/").must("set varve_store_timeout = 1")
			on.Store(true)
			select {
			case answer := <-client.start(c.statement):
				if !strings.HasPrefix(answer, "error 5000") {
					t.Errorf("got %s", answer)
				}
			case <-time.After(18 * time.Second):
				t.Error("there is no answer")
			}
		})
	}
}

// The owner is lost, and the store does not let its successor open the database. One node is the successor and one is not.
func TestSlowOpeningADatabaseObeysTheStoreTimeout(t *testing.T) {
	var on atomic.Bool
	defer on.Store(false)
	create := func(_, name string) error {
		if on.Load() && strings.Contains(name, "/manifest/") {
			return simstore.ErrReset
		}
		return nil
	}
	r := newRig(t, func(cfg *server.Config) { cfg.Bucket = meddler{cfg.Bucket, cfg.Cluster.Name, create, pass} })
	type asking struct{ node, statement string }
	clients := map[asking]*client{}
	for _, node := range []string{"a", "c"} {
		for _, statement := range []string{"select v from d.t", "select table_name from information_schema.tables where table_schema = 'd'"} {
			clients[asking{node, statement}] = r.dial(node, "root@/").must("set varve_store_timeout = 1")
		}
	}
	on.Store(true)
	r.nodes["b"].inbound.Reject()
	answers := map[asking]<-chan string{}
	for a, c := range clients {
		answers[a] = c.start(a.statement)
	}
	deadline := time.After(18 * time.Second)
	for a, answer := range answers {
		select {
		case got := <-answer:
			if !strings.HasPrefix(got, "error 50001") {
				t.Errorf("%v got %s", a, got)
			}
		case <-deadline:
			t.Fatalf("%v has no answer", a)
		}
	}
}

// lastCommit is a bucket that calls a function after a segment of the system database's log is written that holds some text.
// Its size would not do, since one that only renews the lease can be as long as a commit.
type lastCommit struct {
	objstore.Bucket
	holding string
	written func()
}

func (b lastCommit) Create(ctx context.Context, name string, data []byte) error {
	err := b.Bucket.Create(ctx, name, data)
	if err == nil && bytes.Contains(data, []byte(b.holding)) && strings.Contains(name, base.SystemDatabase.String()+"/log/") {
		b.written()
	}
	return err
}

// The store fails just after it has taken the commit. Every node is alive and in reach, but none can read the change.
func TestSlowACommittedDropUserObeysTheStoreTimeout(t *testing.T) {
	t.Run("refused", func(t *testing.T) { dropUserAsTheStoreFails(t, simstore.Refuse) })
	t.Run("unanswered", func(t *testing.T) { dropUserAsTheStoreFails(t, simstore.BlackHole) })
}

func dropUserAsTheStoreFails(t *testing.T, outage simstore.Outage) {
	var armed atomic.Pointer[simstore.Store]
	r := newRig(t, func(cfg *server.Config) {
		cfg.Bucket = lastCommit{cfg.Bucket, `"accounts":3}`, func() { // root is the first change, and the new user the second
			if store := armed.Swap(nil); store != nil {
				store.SetFaults(simstore.Faults{Outage: outage})
				time.Sleep(time.Second) // which outlasts the lease
			}
		}}
	})
	defer r.store.SetFaults(simstore.Faults{})
	c := r.dial("a", "root@/").must("create user u", "set varve_store_timeout = 3")
	var dropped []*client
	for node := range r.nodes {
		dropped = append(dropped, r.dial(node, "u@/").must("set varve_store_timeout = 1"))
	}
	armed.Store(r.store)
	select {
	case answer := <-c.start("drop user u"):
		if armed.Load() != nil || answer != "ok" && answer != "error 50002" {
			t.Fatalf("the store was to fail just after it had taken the commit, and the statement got %s", answer)
		} else if answer != "ok" { // which promises nothing until the store is back
			r.store.SetFaults(simstore.Faults{})
			for _, u := range dropped {
				eventually(t, "the account is gone", func() bool { return u.run("select 1") == "disconnected" })
			}
			return
		}
	case <-time.After(18 * time.Second):
		t.Fatal("with a timeout of 3 s, there is no answer after 18 s")
	}
	for _, u := range dropped {
		if answer := <-u.start("select 1"); !strings.HasPrefix(answer, "error") && answer != "disconnected" {
			t.Errorf("the dropped account got %s", answer)
		}
	}
	r.store.SetFaults(simstore.Faults{})
	for node := range r.nodes {
		if _, err := r.tryDial(node, "u@/"); err == nil {
			t.Errorf("after the outage, the dropped account logged in to %s", node)
		}
	}
}

// A new name takes nothing away, so a node that cannot read it has no reason to give up its copy.
func TestSlowAShortStoreTimeoutInCreateDatabaseCostsOtherNodesNothing(t *testing.T) {
	var armed atomic.Pointer[simstore.Store]
	r := newRig(t, func(cfg *server.Config) {
		cfg.Bucket = lastCommit{cfg.Bucket, `"name":"e"`, func() {
			if store := armed.Swap(nil); store != nil {
				store.SetFaults(simstore.Faults{Outage: simstore.Refuse})
				time.Sleep(time.Second) // which outlasts the lease
			}
		}}
	})
	defer r.store.SetFaults(simstore.Faults{})
	creator := r.dial("a", "root@/").must("set varve_store_timeout = 2")
	bystander := r.dial("c", "root@/").must("set varve_store_timeout = 1", "show databases")
	armed.Store(r.store)
	t.Log(creator.run("create database e"))
	if armed.Load() != nil {
		t.Fatal("the store was to fail just after it had taken the commit")
	}
	time.Sleep(3 * time.Second)
	bystander.expect("(1)", "select 1")
}
