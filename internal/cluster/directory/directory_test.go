package directory_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/directory"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/lab/etcd"
	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func join(ctx context.Context, t testing.TB, cfg directory.Config, id rpc.ID) (*directory.Directory, error) {
	cfg.Prefix = "/varve"
	d, err := directory.Join(ctx, cfg, placement.Node{ID: id, Name: string(id), CacheBytes: 1}, slog.New(slog.DiscardHandler))
	if err == nil {
		t.Cleanup(d.Close)
	}
	return d, err
}

func members(d *directory.Directory) (n int) {
	d.Read(func(v *placement.View) { n = len(v.Nodes) })
	return n
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// Two wires to one server stand for two members of etcd. Which one a node's watch and its lease take is chance.
func TestACopyFollowsEtcdWhenOneMemberFallsSilent(t *testing.T) {
	t.Parallel()
	ctx, address := t.Context(), clustertest.FreeAddress(t)
	defer must(etcd.Start(ctx, address, t.TempDir())).Close()
	silent, whole := rpctest.NewWire(t, address), rpctest.NewWire(t, address)
	var copies []*directory.Directory
	for i := range 16 {
		copies = append(copies, must(join(ctx, t, directory.Config{Endpoints: []string{silent.Address, whole.Address}}, rpc.ID(fmt.Sprint(i)))))
	}
	silent.Cut()
	defer silent.Repair()
	must(join(ctx, t, directory.Config{Endpoints: []string{address}}, "new"))
	eventually(t, "all have seen the new node", func() bool {
		return !slices.ContainsFunc(copies, func(d *directory.Directory) bool {
			_, seen := d.Member("new")
			return !seen
		})
	})
}

// A member that is cut off from its peers takes calls, and either refuses them or never answers.
func TestMembersThatCannotServeAreAvoided(t *testing.T) {
	t.Parallel()
	address := clustertest.FreeAddress(t)
	defer must(etcd.Start(t.Context(), address, t.TempDir())).Close()
	endpoints := []string{address}
	for _, answer := range []grpc.StreamHandler{
		func(any, grpc.ServerStream) error { return rpctypes.ErrGRPCNoLeader },
		func(_ any, call grpc.ServerStream) error {
			<-call.Context().Done()
			return call.Context().Err()
		},
	} {
		member, listener := grpc.NewServer(grpc.UnknownServiceHandler(answer)), must(net.Listen("tcp", "127.0.0.1:0"))
		go member.Serve(listener)
		defer member.Stop()
		endpoints = append(endpoints, listener.Addr().String())
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	d, err := join(ctx, t, directory.Config{Endpoints: endpoints}, "a")
	if err != nil {
		t.Fatal(err)
	}
	eventually(t, "many calls in a row succeed", func() bool {
		for range 20 {
			if d.Swap(ctx, base.DatabaseID{1}, placement.Assignment{}, placement.Assignment{}) != nil {
				return false
			}
		}
		return true
	})
}

func TestTheCopyOutlastsEtcdAndAWipedEtcdIsRejoined(t *testing.T) {
	t.Parallel()
	ctx, address := t.Context(), clustertest.FreeAddress(t)
	server := must(etcd.Start(ctx, address, t.TempDir()))
	cfg := directory.Config{Endpoints: []string{address}}
	a, b := must(join(ctx, t, cfg, "a")), must(join(ctx, t, cfg, "b"))
	id, none := base.NewDatabaseID(), placement.Assignment{}
	if err := a.Swap(ctx, id, none, placement.Assignment{Owner: "a"}); err != nil {
		t.Fatal(err)
	}
	if err := b.Swap(ctx, id, none, placement.Assignment{Owner: "b"}); !errors.Is(err, directory.ErrChanged) || b.Assignment(id).Owner != "a" {
		t.Fatalf("the loser got %v, and sees %v", err, b.Assignment(id))
	}

	number := a.Number()
	server.Close()
	eventually(t, "b has noticed", func() bool { return !b.Current() })
	if members(b) != 2 || b.Assignment(id).Owner != "a" || !errors.Is(b.Swap(ctx, id, none, none), directory.ErrAway) {
		t.Error("the copy has changed")
	}
	a.Announce(func(n *placement.Node) { n.Draining = true })

	server = must(etcd.Start(ctx, address, t.TempDir()))
	defer server.Close()
	eventually(t, "b sees a again", func() bool {
		n, _ := b.Member("a")
		return n.Draining && b.Numbered(number) == "a"
	})
	a.Close()
	eventually(t, "a has left", func() bool { return members(b) == 1 })
}

// A second server, which has the node's lease and a lower revision, stands for the first one after a restore.
func TestTheCopyFollowsAnEtcdThatHasGoneBack(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	start := func() (string, *clientv3.Client) {
		server := must(etcd.Start(ctx, "127.0.0.1:0", t.TempDir()))
		t.Cleanup(server.Close)
		admin := must(clientv3.New(clientv3.Config{Endpoints: []string{server.URL}, Logger: zap.NewNop()}))
		t.Cleanup(func() { admin.Close() })
		return strings.TrimPrefix(server.URL, "http://"), admin
	}
	newer, newerAdmin := start()
	older, olderAdmin := start()
	toNewer := rpctest.NewWire(t, newer)
	wire := rpctest.NewWire(t, toNewer.Address)
	d := must(join(ctx, t, directory.Config{Endpoints: []string{wire.Address}}, "a"))
	id := base.NewDatabaseID()
	for range 30 {
		must(newerAdmin.Put(ctx, "/elsewhere", ""))
	}
	must(newerAdmin.Put(ctx, "/varve/databases/"+id.String(), `{"owner": "a"}`))
	eventually(t, "the copy shows the database", func() bool { return d.Assignment(id).Owner == "a" })

	for _, lease := range must(newerAdmin.Leases(ctx)).Leases {
		must(clientv3.RetryLeaseClient(olderAdmin).LeaseGrant(ctx, &etcdserverpb.LeaseGrantRequest{ID: int64(lease.ID), TTL: 9}))
	}
	wire.Divert(older)
	toNewer.Reject()
	eventually(t, "the copy has lost what etcd has", func() bool { return d.Assignment(id).Owner == "" })
}

func TestTLSAndLogin(t *testing.T) {
	t.Parallel()
	ctx, dir, web := t.Context(), t.TempDir(), httptest.NewTLSServer(nil) // for its certificate
	web.Close()
	write := func(name, kind string, der []byte) string {
		path := filepath.Join(dir, name)
		os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600)
		return path
	}
	server := must(etcd.Start(ctx, "127.0.0.1:0", t.TempDir(), func(cfg *embed.Config) {
		cfg.ListenClientUrls[0].Scheme, cfg.BcryptCost = "https", 4
		cfg.ClientTLSInfo = transport.TLSInfo{
			CertFile: write("cert", "CERTIFICATE", web.Certificate().Raw),
			KeyFile:  write("key", "PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(web.TLS.Certificates[0].PrivateKey))),
		}
	}))
	t.Cleanup(server.Close)
	cfg := directory.Config{Endpoints: []string{server.URL}, TLS: &tls.Config{RootCAs: x509.NewCertPool()}}
	cfg.TLS.RootCAs.AddCert(web.Certificate())

	admin := must(clientv3.New(clientv3.Config{Endpoints: cfg.Endpoints, TLS: cfg.TLS, Logger: zap.NewNop()}))
	defer admin.Close()
	for _, name := range []string{"root", "varve"} {
		must(admin.UserAdd(ctx, name, "password"))
		must(admin.RoleAdd(ctx, name))
		must(admin.UserGrantRole(ctx, name, name))
	}
	must(admin.RoleGrantPermission(ctx, "varve", "/varve/", clientv3.GetPrefixRangeEnd("/varve/"), clientv3.PermissionType(clientv3.PermReadWrite)))
	must(admin.AuthEnable(ctx))

	for _, login := range []string{":", "varve:guess", "varve:password"} {
		cfg.User, cfg.Password, _ = strings.Cut(login, ":")
		patient, cancel := context.WithTimeout(ctx, time.Minute)
		_, err := join(patient, t, cfg, "a")
		if (err == nil) != (cfg.Password == "password") || patient.Err() != nil {
			t.Errorf("%s: %v", login, err)
		}
		cancel()
	}
}

// BenchmarkManyNodes has 400 members and etcd in one process, and reports the
// processor time of them all.
func BenchmarkManyNodes(b *testing.B) {
	const nodes, databases = 400, 400
	ctx := b.Context()
	server := must(etcd.Start(ctx, "127.0.0.1:0", b.TempDir()))
	b.Cleanup(server.Close)
	all := make([]*directory.Directory, nodes)
	cpu := func() time.Duration {
		var usage syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	// phase has every node act at once, and ends when each sees what they all did.
	phase := func(name string, act func(i int), seen func(*placement.View) bool) {
		began, before := time.Now(), cpu()
		var group sync.WaitGroup
		for i := range all {
			group.Go(func() { act(i) })
		}
		group.Wait()
		for _, d := range all {
			eventually(b, name, func() (ok bool) {
				d.Read(func(v *placement.View) { ok = seen(v) })
				return ok
			})
		}
		b.Logf("%s: %.2f s, and %.2f s of processor", name, time.Since(began).Seconds(), (cpu() - before).Seconds())
	}
	phase("join", func(i int) {
		all[i] = must(join(ctx, b, directory.Config{Endpoints: []string{server.URL}}, rpc.ID(fmt.Sprint("n", i))))
	}, func(v *placement.View) bool { return len(v.Nodes) == nodes })
	phase("assign", func(i int) {
		id, owner := base.NewDatabaseID(), rpc.ID("")
		all[i].Read(func(v *placement.View) {
			owner, _ = v.Place(id, func(rpc.ID) placement.Fitness { return placement.Fit })
		})
		all[i].Swap(ctx, id, placement.Assignment{}, placement.Assignment{Owner: owner})
	}, func(v *placement.View) bool { return len(v.Databases) == databases })
	phase("rest", func(int) { time.Sleep(10 * time.Second) }, func(v *placement.View) bool { return len(v.Nodes) == nodes })
	for b.Loop() { // one change, until the last node has it
		id := base.NewDatabaseID()
		all[0].Swap(ctx, id, placement.Assignment{}, placement.Assignment{Owner: "n0"})
		for _, d := range all {
			eventually(b, "it is seen", func() bool { return d.Assignment(id).Owner != "" })
		}
	}
}
