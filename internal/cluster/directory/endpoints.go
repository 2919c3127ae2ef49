package directory

import (
	"context"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/varvedb/varve/internal/base/clock"
)

// etcd's client sends calls in turn to every server that takes connections, even to one that is cut off from
// its peers and so can serve none. Therefore each server is tested by itself, and those that fail are left out.

const endpointTestEvery = time.Second

// endpointFaults says which of etcd's servers failed their last tests.
type endpointFaults struct {
	mu     sync.Mutex
	failed map[string]bool
}

// soundEndpoints returns them all if none is sound, so that the first to return is found at once.
func (d *Directory) soundEndpoints() []string {
	d.faults.mu.Lock()
	defer d.faults.mu.Unlock()
	sound := slices.DeleteFunc(slices.Clone(d.cfg.Endpoints), func(e string) bool { return d.faults.failed[e] })
	if len(sound) == 0 {
		return d.cfg.Endpoints
	}
	return sound
}

func (d *Directory) noteEndpoint(endpoint string, err error) {
	d.faults.mu.Lock()
	news := err != nil && !d.faults.failed[endpoint]
	d.faults.failed[endpoint] = err != nil
	d.faults.mu.Unlock()
	if news {
		d.log.Warn("a member of etcd cannot serve", "member", endpoint, "err", err)
	}
	if client, sound := d.client.Load(), d.soundEndpoints(); client != nil && !slices.Equal(client.Endpoints(), sound) {
		client.SetEndpoints(sound...)
	}
}

func (d *Directory) watchEndpoint(ctx context.Context, endpoint string) {
	for {
		err := d.testEndpoint(ctx, endpoint)
		if ctx.Err() != nil {
			return
		}
		d.noteEndpoint(endpoint, err)
		clock.Sleep(ctx, endpointTestEvery)
	}
}

// testEndpoint makes linearizable reads, which need a quorum, until one fails.
func (d *Directory) testEndpoint(ctx context.Context, endpoint string) error {
	client, err := d.connect(ctx, []string{endpoint})
	if err != nil {
		return err
	}
	defer client.Close()
	for {
		request, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), requestLimit)
		_, err := client.Get(request, d.cfg.Prefix+landmarkKey, clientv3.WithCountOnly())
		cancel()
		if err != nil {
			return err
		}
		d.noteEndpoint(endpoint, nil)
		clock.Sleep(ctx, endpointTestEvery)
	}
}
