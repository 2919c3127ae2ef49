// Package directory keeps the cluster's members and assignments in etcd, and a
// copy of them in memory.
//
//	PREFIX/nodes/NUMBER   placement.Node, under that node's lease
//	PREFIX/databases/ID   placement.Assignment, while the database is open
//	PREFIX/demands/ID     placement.Amounts, until the database is idle or dropped
//	PREFIX/replicas/ID    the nodes that answer its reads, while it is open
//	PREFIX/roster/NAME    placement.Node, until that node stops in good order or is removed
//	PREFIX/stores/HASH    nothing: a node has served the store by the address with that hash
//	PREFIX/landmark       the name and nonce of a recent manifest, which an older copy of the store lacks
//
// All of it is advice. While etcd is away the copy stays as it was, and if etcd
// comes back empty, each node enters itself and its databases again.
package directory

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// MaxNodes bounds the numbers of nodes, which begin at 1.
const MaxNodes = 1 << 10

const (
	nodesKey     = "/nodes/"
	databasesKey = "/databases/"
)

var (
	// ErrChanged means that an assignment was not as expected. The copy now shows why.
	ErrChanged = errors.New("another node has changed the assignment")
	// ErrAway means that this node is not in touch with etcd.
	ErrAway = errors.New("etcd does not answer")
)

// Config says how to reach etcd.
// TLS, User and Password are unset by default: see --etcd-user in cmd/varve/cluster.go.
type Config struct {
	Endpoints      []string
	Prefix         string
	TLS            *tls.Config
	User, Password string
	// Patience, unless it is zero, is how long Join waits for etcd.
	Patience time.Duration
}

// Directory is one node's copy, and its entry.
type Directory struct {
	cfg       Config
	log       *slog.Logger
	client    atomic.Pointer[clientv3.Client] // nil while etcd is away
	number    atomic.Uint32
	draws     atomic.Uint64 // of numbers
	changed   chan struct{}
	announced chan struct{}
	full      chan struct{} // see noteFull
	faults    endpointFaults

	stop context.CancelFunc
	done chan struct{}

	entered  uint32          // the number of the session's entry; only run's goroutine uses it
	enrolled *placement.Node // what the session has entered in the roster; only run's goroutine uses it

	mu        sync.RWMutex
	self      placement.Node
	listed    placement.Node // self as etcd last showed it
	view      *placement.View
	numbers   map[uint32]rpc.ID
	roster    map[string]placement.Node // by name
	addresses map[string]bool           // of the store
	landmark  string
	revision  int64
	advanced  chan struct{} // closed and replaced when revision changes
}

// Join returns when self is a member, which it stays until Close. After cfg.Patience it returns
// anyway, with a copy that has only self in it until etcd answers.
func Join(ctx context.Context, cfg Config, self placement.Node, log *slog.Logger) (*Directory, error) {
	d := &Directory{
		cfg: cfg, log: log, self: self, listed: self, view: placement.NewView(), advanced: make(chan struct{}),
		changed: make(chan struct{}, 1), announced: make(chan struct{}, 1), full: make(chan struct{}, 1), done: make(chan struct{}),
	}
	d.faults.failed = map[string]bool{}
	d.view.Nodes[self.ID] = self
	d.number.Store(DrawNumber(self.ID.Address(), 0))
	var impatient <-chan time.Time
	if cfg.Patience > 0 {
		impatient = time.After(cfg.Patience)
	}
	var running context.Context
	running, d.stop = context.WithCancel(context.Background())
	joined := make(chan error, 1)
	go d.run(running, joined)
	var err error
	select {
	case err = <-joined:
	case <-impatient:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		d.Close()
		return nil, fmt.Errorf("etcd: %w", err)
	}
	return d, nil
}

func (d *Directory) connect(ctx context.Context, endpoints []string) (*clientv3.Client, error) {
	retry := backoff.DefaultConfig
	retry.BaseDelay, retry.MaxDelay = 100*time.Millisecond, time.Second
	return clientv3.New(clientv3.Config{
		Context: ctx, Endpoints: endpoints, TLS: d.cfg.TLS, Username: d.cfg.User, Password: d.cfg.Password,
		// The watch and the lease may be on different members of etcd. If the watch's loses power, nothing else would tell.
		DialKeepAliveTime: pingAfter, DialKeepAliveTimeout: requestLimit,
		DialTimeout: requestLimit, Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{Backoff: retry, MinConnectTimeout: requestLimit})},
	})
}

// Close takes this node's entry away.
func (d *Directory) Close() {
	d.stop()
	<-d.done
}

// Changed receives when the copy has changed.
func (d *Directory) Changed() <-chan struct{} { return d.changed }

// Current reports whether the copy is following etcd.
func (d *Directory) Current() bool { return d.client.Load() != nil }

// Loaded reports whether the copy has ever followed etcd. Until then it shows no other node.
func (d *Directory) Loaded() bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.revision > 0
}

// Read calls look with the copy, which it must neither change nor keep.
func (d *Directory) Read(look func(*placement.View)) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	look(d.view)
}

// ReadShared is Read, but while etcd is away it shows this node as the others last saw it. Nodes
// that placed a database by different views could each send it to the other for as long as that lasted.
func (d *Directory) ReadShared(look func(*placement.View)) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.Current() {
		look(d.view)
		return
	}
	shared := *d.view
	shared.Stale = true
	if d.listed != d.self {
		shared.Nodes = maps.Clone(shared.Nodes)
		shared.Nodes[d.self.ID] = d.listed
	}
	look(&shared)
}

// Assignment returns a database's assignment, or the zero one.
func (d *Directory) Assignment(id base.DatabaseID) (a placement.Assignment) {
	d.Read(func(v *placement.View) { a = v.Databases[id] })
	return a
}

// Member returns a node's entry, if it has one.
func (d *Directory) Member(id rpc.ID) (n placement.Node, ok bool) {
	d.Read(func(v *placement.View) { n, ok = v.Nodes[id] })
	return n, ok
}

// Number returns the number under which this node is a member, or will try to become one.
func (d *Directory) Number() uint32 { return d.number.Load() }

// Renumber gives up a number that another node has. Each address has its own sequence of numbers to try.
func (d *Directory) Renumber(taken uint32) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	d.number.CompareAndSwap(taken, DrawNumber(d.self.ID.Address(), d.draws.Add(1)))
	ring(d.announced)
}

// DrawNumber returns the nth number that a node tries.
func DrawNumber(address string, nth uint64) uint32 {
	return 1 + uint32(xxh3.HashStringSeed(address, nth)%(MaxNodes-1))
}

// Numbered returns the member with a number, or "".
func (d *Directory) Numbered(number uint32) rpc.ID {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.numbers[number]
}

// Announce changes this node's entry: at once in the copy, and in etcd when it can.
func (d *Directory) Announce(edit func(*placement.Node)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	edit(&d.self)
	d.view.Nodes[d.self.ID] = d.self
	ring(d.announced)
}

// Swap replaces a database's assignment if it is still old, and waits for the
// copy to show the outcome. The zero Assignment stands for none.
func (d *Directory) Swap(ctx context.Context, id base.DatabaseID, old, new placement.Assignment) error {
	client := d.client.Load()
	if client == nil {
		return ErrAway
	}
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	key := d.cfg.Prefix + databasesKey + id.String()
	condition, change := clientv3.Compare(clientv3.CreateRevision(key), "=", 0), clientv3.OpDelete(key)
	if old.Owner != "" {
		condition = clientv3.Compare(clientv3.Value(key), "=", encode(old))
	}
	if new.Owner != "" {
		change = clientv3.OpPut(key, encode(new))
	}
	response, err := client.Txn(ctx).If(condition).Then(change).Commit()
	if err != nil {
		d.noteFull(err)
		return fmt.Errorf("%w: %v", ErrAway, err)
	}
	d.await(ctx, func() bool { return d.revision >= response.Header.Revision || d.view.Databases[id] != old })
	if !response.Succeeded {
		return ErrChanged
	}
	return nil
}

func (d *Directory) await(ctx context.Context, reachedLocked func() bool) {
	for {
		d.mu.RLock()
		reached, advanced := reachedLocked(), d.advanced
		d.mu.RUnlock()
		if reached {
			return
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return
		}
	}
}

func (d *Directory) nodeKey(number uint32) string {
	return d.cfg.Prefix + nodesKey + strconv.Itoa(int(number))
}

func encode(v any) string {
	data, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("directory: %v", err))
	}
	return string(data)
}

func ring(bell chan struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}
