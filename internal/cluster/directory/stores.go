package directory

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/cluster/placement"
)

// These keys outlast the nodes. Builds that lack them ignore them.
const (
	storesKey   = "/stores/" // and each address by which a node has served the store
	landmarkKey = "/landmark"
)

// Landmark returns the last that any node set, or "".
func (d *Directory) Landmark() string {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.landmark
}

// SetLandmark records something that the store has and an older copy of it lacks.
func (d *Directory) SetLandmark(ctx context.Context, landmark string) error {
	client := d.client.Load()
	if client == nil {
		return ErrAway
	}
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	_, err := client.Put(ctx, d.cfg.Prefix+landmarkKey, landmark)
	return err
}

// StoreAddress says whether a node has served by an address of the store.
func (d *Directory) StoreAddress(address string) placement.Address {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.addresses[address] {
		return placement.KnownAddress
	} else if len(d.addresses) > 0 {
		return placement.NewAddress
	}
	return placement.NoAddresses
}

// StoreHasServed reports whether a node has served by this node's address, or has served a store with its identity.
func (d *Directory) StoreHasServed() bool {
	served := slices.ContainsFunc(d.Witnesses(), func(w placement.Witness) bool { return !w.Starting })
	d.mu.RLock()
	defer d.mu.RUnlock()
	return served || d.addresses[d.self.StoreAddress]
}

// Witnesses returns the other nodes that have this node's store or a copy of it: first the
// members that serve, then the members that are starting, and then the rest of the roster.
func (d *Directory) Witnesses() []placement.Witness {
	d.mu.RLock()
	defer d.mu.RUnlock()
	var serving, starting, absent []placement.Witness
	for _, n := range d.view.Nodes {
		if w := (placement.Witness{Node: n}); n.Starting {
			starting = append(starting, w)
		} else {
			serving = append(serving, w)
		}
	}
	for _, n := range d.roster {
		if _, member := d.view.Nodes[n.ID]; !member {
			absent = append(absent, placement.Witness{Node: n, Absent: true})
		}
	}
	return slices.DeleteFunc(slices.Concat(serving, starting, absent), func(w placement.Witness) bool {
		return w.ID == d.self.ID || w.Store != d.self.Store
	})
}
