package directory

import (
	"context"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/varvedb/varve/internal/cluster/placement"
)

// Each address by which a node has served the store has a key, which outlasts the node. Builds that lack these keys ignore them.
const storesKey = "/stores/"

// noLandmark is such a key's value until a node has set one.
const noLandmark = "served"

// Landmark returns the last that was set for this node's address of the store, or "".
func (d *Directory) Landmark(ctx context.Context) (string, error) {
	response, err := d.do(ctx, clientv3.OpGet(d.storeKey()))
	if err != nil {
		return "", err
	}
	if found := response.Get().Kvs; len(found) > 0 && string(found[0].Value) != noLandmark {
		return string(found[0].Value), nil
	}
	return "", nil
}

// SetLandmark records something that the store has and an older copy of it lacks.
func (d *Directory) SetLandmark(ctx context.Context, landmark string) error {
	_, err := d.do(ctx, clientv3.OpPut(d.storeKey(), landmark))
	return err
}

func (d *Directory) storeKey() string {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.cfg.Prefix + storesKey + d.self.StoreAddress
}

func (d *Directory) do(ctx context.Context, op clientv3.Op) (clientv3.OpResponse, error) {
	client := d.client.Load()
	if client == nil {
		return clientv3.OpResponse{}, ErrAway
	}
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	return client.Do(ctx, op)
}

// OtherStoreAddresses returns those on record, or none if this node's own is among them.
func (d *Directory) OtherStoreAddresses() map[string]bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.storeAddressLocked() != placement.NewAddress {
		return nil
	}
	return maps.Clone(d.addresses)
}

// StoreHasServed reports whether a node has served by this node's address, or has served a store with its identity.
func (d *Directory) StoreHasServed() bool {
	served := slices.ContainsFunc(d.Witnesses(), func(w placement.Witness) bool { return !w.Starting })
	d.mu.RLock()
	defer d.mu.RUnlock()
	return served || d.storeAddressLocked() == placement.KnownAddress
}

func (d *Directory) storeAddressLocked() placement.Address {
	if d.addresses[d.self.StoreAddress] {
		return placement.KnownAddress
	} else if len(d.addresses) > 0 {
		return placement.NewAddress
	}
	return placement.NoAddresses
}

// ForgetStoreAddresses deletes the record of them, if etcd answers.
func (d *Directory) ForgetStoreAddresses(ctx context.Context, addresses map[string]bool) {
	if client := d.client.Load(); client != nil {
		ctx, cancel := context.WithTimeout(ctx, requestLimit)
		defer cancel()
		for address := range addresses {
			client.Delete(ctx, d.cfg.Prefix+storesKey+address)
		}
	}
}

// Witnesses returns the other nodes that have this node's store or a copy of it: first the
// members that serve, then the members that are starting, and then the rest of the roster.
func (d *Directory) Witnesses() []placement.Witness {
	d.mu.RLock()
	defer d.mu.RUnlock()
	var serving, starting, absent []placement.Witness
	joiner := d.storeAddressLocked()
	for _, n := range d.view.Nodes {
		if w := (placement.Witness{Node: n, Joiner: joiner}); n.Starting {
			starting = append(starting, w)
		} else {
			serving = append(serving, w)
		}
	}
	for _, n := range d.roster {
		if _, member := d.view.Nodes[n.ID]; !member {
			absent = append(absent, placement.Witness{Node: n, Absent: true, Joiner: joiner})
		}
	}
	return slices.DeleteFunc(slices.Concat(serving, starting, absent), func(w placement.Witness) bool {
		return w.ID == d.self.ID || w.Store != d.self.Store
	})
}
