package directory

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

const (
	// leaseSeconds is how long a member stays a member after it last reached etcd. Failover
	// waits for that only when no witness can confirm the failure sooner.
	leaseSeconds = 3
	requestLimit = 2 * time.Second
	leaveLimit   = 500 * time.Millisecond
	pingAfter    = 10 * time.Second // of silence; gRPC allows no less
	rejoinPause  = 250 * time.Millisecond
)

// run keeps this node a member. Every session starts from nothing, with a new
// client, so an etcd that was wiped needs no other care than one that was away.
func (d *Directory) run(ctx context.Context, joined chan<- error) {
	defer close(d.done)
	if len(d.cfg.Endpoints) > 1 {
		var watchers sync.WaitGroup
		defer watchers.Wait()
		for _, endpoint := range d.cfg.Endpoints {
			watchers.Go(func() { d.watchEndpoint(ctx, endpoint) })
		}
	}
	report := func(err error) {
		select {
		case joined <- err:
		default:
		}
	}
	for away := false; ctx.Err() == nil; {
		err := d.session(ctx, func() {
			if away {
				d.log.Info("in touch with etcd")
			}
			away = false
			report(nil)
		})
		if errors.Is(err, rpctypes.ErrAuthFailed) || errors.Is(err, rpctypes.ErrUserEmpty) || errors.Is(err, rpctypes.ErrPermissionDenied) {
			report(err)
		}
		if !away && ctx.Err() == nil {
			away = true
			d.log.Warn("out of touch with etcd; trying again", "err", err)
		}
		clock.Sleep(ctx, rejoinPause+rand.N(rejoinPause))
	}
}

func (d *Directory) session(ctx context.Context, onJoin func()) error {
	client, err := d.connect(context.WithoutCancel(ctx), d.soundEndpoints())
	if err != nil {
		return err
	}
	defer client.Close()
	joining, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), 2*requestLimit)
	defer cancel()
	lease, err := client.Grant(joining, leaseSeconds)
	if err != nil {
		return err
	}
	d.enrolled = nil
	defer func() {
		leaving, cancel := context.WithTimeout(context.Background(), leaveLimit)
		defer cancel()
		if ctx.Err() != nil {
			d.resign(leaving, client)
			client.Revoke(leaving, lease.ID)
		}
	}()
	beats, err := client.KeepAlive(ctx, lease.ID)
	if err == nil {
		err = d.enter(joining, client, lease.ID)
	}
	if err == nil {
		err = d.enrol(joining, client)
	}
	if err != nil {
		return err
	}
	revision, err := d.load(joining, client)
	if err != nil {
		return err
	}
	watching, stopWatching := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer stopWatching()
	keepWatching := context.AfterFunc(joining, stopWatching) // Watch waits for etcd, with no limit of its own
	events := client.Watch(watching, d.cfg.Prefix+"/", clientv3.WithPrefix(), clientv3.WithRev(revision+1))
	if !keepWatching() {
		return joining.Err()
	}
	d.client.Store(client)
	defer d.client.Store(nil)
	go d.compactLoop(watching, client)
	onJoin()
	ring(d.changed)
	return d.follow(ctx, client, lease.ID, beats, events)
}

func (d *Directory) follow(ctx context.Context, client *clientv3.Client, lease clientv3.LeaseID,
	beats <-chan *clientv3.LeaseKeepAliveResponse, events clientv3.WatchChan,
) error {
	for {
		select {
		case beat, ok := <-beats:
			if !ok {
				return errors.New("this node's membership has lapsed")
			}
			if d.wentBack(ctx, client, beat.GetRevision()) {
				return errors.New("etcd has gone back to an older copy of its data")
			}
		case batch, ok := <-events:
			if !ok || batch.Err() != nil {
				return cmp.Or(batch.Err(), errors.New("the watch has ended"))
			}
			d.apply(batch)
		case <-d.full:
			return errFull
		case <-d.announced:
			if d.Number() != d.entered {
				return errors.New("this node has changed its number")
			}
			request, cancel := context.WithTimeout(ctx, requestLimit)
			_, err := client.Put(request, d.nodeKey(d.entered), d.entry(), clientv3.WithLease(lease))
			if err == nil {
				err = d.enrol(request, client)
			}
			cancel()
			if err != nil {
				return err
			}
		}
	}
}

// wentBack reports whether etcd is behind the copy, as after a restore that the lease has survived. The watch would
// then wait for a revision that is yet to come. A keep-alive's revision may merely be stale, so a linearizable read decides.
func (d *Directory) wentBack(ctx context.Context, client *clientv3.Client, reported int64) bool {
	if reported >= d.revision { // which only this goroutine changes
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	response, err := client.Get(ctx, d.nodeKey(d.Number()))
	return err == nil && response.Header.Revision < d.revision
}

func (d *Directory) entry() string {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return encode(d.self)
}

// enter creates this node's entry, under the number that it had if that is still to be had.
func (d *Directory) enter(ctx context.Context, client *clientv3.Client, lease clientv3.LeaseID) error {
	var revision int64
	for range 10 * MaxNodes {
		number := d.Number()
		key := d.nodeKey(number)
		response, err := client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", revision)).
			Then(clientv3.OpPut(key, d.entry(), clientv3.WithLease(lease))).Else(clientv3.OpGet(key)).Commit()
		if err != nil {
			return err
		} else if response.Succeeded {
			d.entered = number
			return nil
		}
		revision = 0
		for _, found := range response.Responses[0].GetResponseRange().Kvs {
			var holder placement.Node
			if json.Unmarshal(found.Value, &holder) == nil && holder.ID == d.self.ID {
				revision = found.ModRevision // from the last session
			} else if self, _ := d.Member(d.self.ID); !self.Starting && holder.Name == self.Name && holder.ID.Address() == self.ID.Address() {
				return errors.New("an earlier process's entry has yet to expire") // a new number would cost this one its connections
			} else {
				d.Renumber(number)
			}
		}
	}
	return fmt.Errorf("the cluster has no room for more than %d nodes", MaxNodes-1)
}

func (d *Directory) load(ctx context.Context, client *clientv3.Client) (revision int64, _ error) {
	response, err := client.Get(ctx, d.cfg.Prefix+"/", clientv3.WithPrefix())
	if err != nil {
		return 0, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.view, d.numbers, d.roster = placement.NewView(), map[uint32]rpc.ID{}, map[string]placement.Node{}
	d.addresses, d.landmark = map[string]bool{}, ""
	for _, kv := range response.Kvs {
		d.setLocked(string(kv.Key), kv.Value)
	}
	d.advanceLocked(response.Header.Revision)
	return response.Header.Revision, nil
}

func (d *Directory) apply(batch clientv3.WatchResponse) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, event := range batch.Events {
		d.setLocked(string(event.Kv.Key), event.Kv.Value)
		d.advanceLocked(event.Kv.ModRevision)
	}
	ring(d.changed)
}

func (d *Directory) advanceLocked(revision int64) {
	d.view.Nodes[d.self.ID] = d.self // which may be ahead of etcd
	close(d.advanced)
	d.revision, d.advanced = revision, make(chan struct{})
}

// setLocked takes a value that it cannot read, such as none, for a deletion.
func (d *Directory) setLocked(key string, value []byte) {
	key = strings.TrimPrefix(key, d.cfg.Prefix)
	if d.setRosterLocked(key, value) || d.setDemandLocked(key, value) || d.setReplicasLocked(key, value) {
		return
	}
	if key == landmarkKey {
		d.landmark = string(value)
	} else if address, ok := strings.CutPrefix(key, storesKey); ok {
		d.addresses[address] = true
		if len(value) == 0 {
			delete(d.addresses, address)
		}
	} else if text, ok := strings.CutPrefix(key, databasesKey); ok {
		var id base.DatabaseID
		var a placement.Assignment
		if json.Unmarshal(value, &a) != nil {
			a = placement.Assignment{}
		}
		if id.UnmarshalText([]byte(text)) == nil {
			d.view.Assign(id, a)
		}
	} else if parsed, err := strconv.ParseUint(strings.TrimPrefix(key, nodesKey), 10, 32); err == nil {
		number := uint32(parsed)
		old := d.numbers[number]
		delete(d.numbers, number)
		// A node whose first entry was made but not acknowledged has two, until that one expires.
		if old != "" && !slices.Contains(slices.Collect(maps.Values(d.numbers)), old) {
			delete(d.view.Nodes, old)
		}
		var n placement.Node
		if json.Unmarshal(value, &n) == nil {
			d.view.Nodes[n.ID], d.numbers[number] = n, n.ID
			if n.ID == d.self.ID {
				d.listed = n
			}
		}
	}
}
