package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster"
	"github.com/varvedb/varve/internal/cluster/address"
	"github.com/varvedb/varve/internal/cluster/directory"
	"github.com/varvedb/varve/internal/cluster/failover"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/server"
)

// backup returns a copy of the store.
func (r *rig) backup() objstore.Bucket {
	ctx, from, to := r.t.Context(), r.store.Bucket("backup"), simstore.NewMemory()
	entries, err := from.List(ctx, "", "", objstore.MaxBatch)
	if err != nil {
		r.t.Fatal(err)
	}
	for _, e := range entries {
		if data, err := from.Get(ctx, e.Name, objstore.Range{}); err == nil {
			to.Create(ctx, e.Name, data)
		}
	}
	return to
}

// backupOfTheSilent is backup, for nodes that are to seem paused or dead. No wire cuts their --http ports, so the copy's claims name another.
func (r *rig) backupOfTheSilent() objstore.Bucket {
	ctx, copied := r.t.Context(), r.backup().(*simstore.Memory)
	entries, _ := copied.List(ctx, layout.ManifestPrefix(base.SystemDatabase), "", objstore.MaxBatch)
	for _, e := range entries {
		data, _ := copied.Get(ctx, e.Name, objstore.Range{})
		if m, err := manifest.Decode(data); err == nil && m.Owner != "" {
			m.Owner = strings.Replace(m.Owner, failover.HostOf(m.Owner)+"/", "127.0.0.1:1/", 1)
			copied.Put(ctx, e.Name, m.Encode())
		}
	}
	return copied
}

func TestACopyIsRefusedIfOnlyTheLastOwnersHTTPPortAnswers(t *testing.T) {
	r := newRig(t, nil)
	r.end()
	r.edit = func(cfg *server.Config) {
		cfg.Bucket, cfg.Cluster.Etcd.Prefix, cfg.StartPatience = r.backup(), "/drill", time.Millisecond
	}
	if err := r.start("restored", "secret"); !errors.Is(err, address.ErrCopy) {
		t.Errorf("got %v", err)
	}
}

func TestANodeWithACopyOfTheStoreDoesNotStart(t *testing.T) {
	r := newRig(t, nil)
	r.edit = func(cfg *server.Config) { cfg.Bucket = r.backup() }
	if err := r.start("restored", "secret"); !errors.Is(err, cluster.ErrWrongStore) {
		t.Errorf("got %v", err)
	}
	r.dial("a", "root@/").expect("(1 10)", "select * from d.t")
}

// elsewhere is a bucket at an address that the rig's first nodes do not use.
type elsewhere struct{ objstore.Bucket }

func (elsewhere) Address() string { return "elsewhere" }

// noContests is a bucket that answers neither of a member's parts in a comparison of stores, while on is set.
type noContests struct {
	objstore.Bucket
	on *atomic.Bool
}

func (b noContests) Create(ctx context.Context, name string, data []byte) error {
	if b.on.Load() && (strings.HasPrefix(string(data), "contender") || isChallenge(name, data)) {
		<-ctx.Done()
		return ctx.Err()
	}
	return b.Bucket.Create(ctx, name, data)
}

func isChallenge(name string, data []byte) bool {
	return strings.HasPrefix(name, "probe/") && strings.Contains(string(data), "@127.0.0.1:")
}

// wantRefusalOnceMended starts a node during a fault, which outlasts its first round of contests.
func (r *rig) wantRefusalOnceMended(name string, lasts time.Duration, mend func()) {
	outcome := make(chan error, 1)
	go func() { outcome <- r.start(name, "secret") }()
	select {
	case err := <-outcome:
		r.t.Fatalf("while no member could compare stores, its start gave %v", err)
	case <-time.After(lasts):
	}
	mend()
	if err := <-outcome; !errors.Is(err, cluster.ErrWrongStore) {
		r.t.Fatalf("its start gave %v", err)
	}
}

func TestACopyWaitsForMembersThatAreSlowToCompareStores(t *testing.T) {
	var deaf atomic.Bool
	r := newRig(t, func(cfg *server.Config) { cfg.Bucket = noContests{cfg.Bucket, &deaf} })
	deaf.Store(true)
	r.edit = func(cfg *server.Config) { cfg.Bucket, cfg.Cluster.FailureTimeout = r.backup(), failureTimeout/2 }
	r.wantRefusalOnceMended("restored", 8*failureTimeout, func() { deaf.Store(false) })
}

// silence cuts every node off from its peers and from etcd, as a pause or a loss of power does, until etcd has struck them off.
func (r *rig) silence() (mend func()) {
	members := []*member{r.nodes["a"], r.nodes["b"], r.nodes["c"]}
	for _, m := range members {
		m.inbound.Cut()
		m.toEtcd.Cut()
	}
	time.Sleep(5 * time.Second)
	return func() {
		for _, m := range members {
			m.inbound.Repair()
			m.toEtcd.Repair()
		}
	}
}

func TestACopyWaitsForMembersThatAreAllSilent(t *testing.T) {
	r := newRig(t, nil)
	r.edit = func(cfg *server.Config) { cfg.Bucket = elsewhere{r.backup()} }
	r.wantRefusalOnceMended("a", 8*failureTimeout, r.silence())
}

func TestAnUpToDateCopyAtTheSameAddressWaitsForMembersThatAreBrieflySilent(t *testing.T) {
	r := newRig(t, nil)
	mend := r.silence()
	r.edit = func(cfg *server.Config) { cfg.Bucket = r.backupOfTheSilent() }
	r.wantRefusalOnceMended("restored", 3*failureTimeout, mend)
}

func TestANodeAtTheUsualAddressReplacesMembersThatAreAllSilent(t *testing.T) {
	r := newRig(t, nil)
	mend := r.silence()
	if err := r.start("z", "secret"); err != nil {
		t.Fatal(err)
	}
	r.dial("z", "root@/").must("update d.t set v = v + 1").expect("(1 11)", "select * from d.t")
	mend()
	r.dial("c", "root@/").expect("(1 11)", "select * from d.t")
}

// To the copy, this is a restart after a loss of power, which must not wait for long.
func TestACopyIsOustedWhenSilentMembersReturn(t *testing.T) {
	r := newRig(t, nil)
	mend := r.silence()
	r.edit = func(cfg *server.Config) { cfg.Bucket = r.backupOfTheSilent() }
	if err := r.start("restored", "secret"); err != nil {
		t.Fatal(err)
	}
	r.dial("restored", "root@/").must("update d.t set v = -1")
	mend()
	ousted := r.nodes["restored"].Ousted()
	eventually(t, "the copy is ousted, with no client's help", func() bool { return errors.Is(context.Cause(ousted), cluster.ErrWrongStore) })

	// It does not hold the others up until it has been closed.
	admin := r.dial("a", "root@/")
	eventually(t, "a has dropped it", func() bool {
		nodes := admin.run("call varve.nodes()")
		return strings.Count(nodes, " up ") == 3 && !strings.Contains(nodes, "(restored ")
	})
	for _, name := range []string{"a", "b", "c"} {
		r.dial(name, "root@/").expect("(1 10)", "select * from d.t")
		if err := context.Cause(r.nodes[name].Ousted()); err != nil {
			t.Errorf("%s is ousted: %v", name, err)
		}
	}
}

// end makes it seem that every node's process has died.
func (r *rig) end() {
	for _, m := range r.nodes {
		m.toEtcd.Reject() // so that it stays in the roster
	}
	for _, m := range r.nodes {
		m.inbound.Reject()
	}
	eventually(r.t, "etcd has struck them off", func() bool { return len(r.inEtcd("/varve/nodes/")) == 0 })
}

func TestACopyReplacesAClusterThatHasEndedOnlyOnceAdoptedUnderANewPrefix(t *testing.T) {
	r := newRig(t, nil)
	r.end()
	copied := elsewhere{r.backupOfTheSilent()}
	r.edit = func(cfg *server.Config) { cfg.Bucket = copied }
	if err := r.start("refused", "secret"); !errors.Is(err, cluster.ErrWrongStore) || !strings.Contains(err.Error(), "use a new --etcd-prefix") {
		t.Fatalf("under the old prefix, its start gave %v", err)
	}
	r.edit = func(cfg *server.Config) {
		cfg.Bucket, cfg.Cluster.Etcd.Prefix, cfg.StartPatience = copied, "/restored", time.Second
	}
	outcomes := make(chan error)
	for _, name := range []string{"y", "z"} { // neither may vouch for the other
		go func() { outcomes <- r.start(name, "secret") }()
	}
	for range 2 {
		if err := <-outcomes; !errors.Is(err, address.ErrMoved) {
			t.Errorf("beside an empty etcd, its start gave %v", err)
		}
	}
	if _, _, err := address.Adopt(t.Context(), copied, false); err != nil {
		t.Fatal(err)
	}
	if err := r.start("restored", "secret"); err != nil {
		t.Fatal(err)
	}
	r.dial("restored", "root@/").expect("(1 10)", "select * from d.t")
}

func TestTheSameStoreIsAdmittedAtAnotherAddress(t *testing.T) {
	r := newRig(t, nil)
	r.edit = func(cfg *server.Config) { cfg.Bucket = elsewhere{cfg.Bucket} }
	if err := r.start("z", "secret"); err != nil {
		t.Error(err)
	}
}

// oddProbes is a bucket that treats badly the object by which a node compares stores, which holds the node's ID.
type oddProbes struct {
	objstore.Bucket
	deletes bool      // at once, as litter; or else it only seems to be missing
	names   *sync.Map // of such objects
}

func (b oddProbes) Create(ctx context.Context, name string, data []byte) error {
	err := b.Bucket.Create(ctx, name, data)
	if err == nil && isChallenge(name, data) {
		if _, again := b.names.LoadOrStore(name, true); b.deletes && !again {
			return b.Delete(ctx, []string{name})
		}
	}
	return err
}

func (b oddProbes) Get(ctx context.Context, name string, part objstore.Range) ([]byte, error) {
	if _, odd := b.names.Load(name); odd && !b.deletes {
		return nil, objstore.ErrNotFound
	}
	return b.Bucket.Get(ctx, name, part)
}

func TestASoundNodeIsNotTakenForACopy(t *testing.T) {
	for name, deletes := range map[string]bool{"its object seems missing": false, "its object is deleted": true} {
		t.Run(name, func(t *testing.T) {
			var names sync.Map
			newRig(t, func(cfg *server.Config) { cfg.Bucket = oddProbes{cfg.Bucket, deletes, &names} })
		})
	}
}

func TestASoundNodeStartsBesideSickOnes(t *testing.T) {
	r := newRig(t, nil)
	r.store.SetOutage("b", simstore.OneWay)
	r.nodes["c"].inbound.Cut()
	if err := r.start("z", "secret"); err != nil {
		t.Error(err)
	}
}

func TestASoundNodeStartsBesideOneThatIsAboutToBeRefused(t *testing.T) {
	r := newRig(t, nil)
	entry := placement.Node{ID: rpc.NewID(rpctest.Listener(t).Addr().String()), Name: "mistyped", Store: "another", Starting: true, Draining: true}
	mistyped, err := directory.Join(t.Context(), directory.Config{Endpoints: []string{r.etcd}, Prefix: "/varve"}, entry, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer mistyped.Close()
	if err := r.start("z", "secret"); err != nil {
		t.Error(err)
	}
}

// at is a bucket with an address of its own. It calls challenged, unless that is nil, before its node compares stores.
type at struct {
	objstore.Bucket
	address    string
	challenged func()
}

func (b at) Address() string { return b.address }

func (b at) Create(ctx context.Context, name string, data []byte) error {
	if b.challenged != nil && isChallenge(name, data) {
		b.challenged()
	}
	return b.Bucket.Create(ctx, name, data)
}

// startTogether starts nodes that each have their name for the store's address. None is admitted before all have asked to be.
func (r *rig) startTogether(names ...string) {
	var allHaveAsked sync.WaitGroup
	allHaveAsked.Add(len(names))
	r.edit = func(cfg *server.Config) {
		cfg.Bucket = at{cfg.Bucket, cfg.Cluster.Name, sync.OnceFunc(func() {
			allHaveAsked.Done()
			allHaveAsked.Wait()
		})}
	}
	outcomes := make(chan error, len(names))
	for _, name := range names {
		go func() { outcomes <- r.start(name, "secret") }()
	}
	var err error
	for range names {
		err = errors.Join(err, <-outcomes)
	}
	if err != nil {
		r.t.Fatal(err)
	}
}

func TestEveryAddressThatHasServedCanRestartTheCluster(t *testing.T) {
	r := newRig(t, nil)
	r.startTogether("y", "z")
	eventually(t, "etcd has all three addresses", func() bool { return len(r.inEtcd("/varve/stores/")) == 3 })
	running := []string{"a", "b", "c", "y", "z"}
	for i, address := range []string{"", "y", "z"} {
		for _, name := range running { // they lose power
			r.store.SetOutage(name, simstore.Refuse)
			r.nodes[name].inbound.Cut()
			r.nodes[name].toEtcd.Cut()
		}
		name := fmt.Sprint("again", i)
		running = []string{name}
		r.edit = nil
		if address != "" { // or else it is that of the first nodes
			r.edit = func(cfg *server.Config) { cfg.Bucket = at{cfg.Bucket, address, nil} }
		}
		outcome := make(chan error, 1)
		go func() { outcome <- r.start(name, "secret") }()
		select {
		case err := <-outcome:
			if err != nil {
				t.Fatal(err)
			}
		case <-time.After(20 * failureTimeout):
			t.Fatalf("a node waits for silent members, though one has served by its address, %q", address)
		}
		reader := r.dial(name, "root@/")
		eventually(t, "it serves", func() bool { return reader.run("select * from d.t") == "(1 10)" })
	}
}
