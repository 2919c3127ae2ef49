package directory

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/varvedb/varve/internal/cluster/placement"
)

// A member's entry goes with its lease, seconds after it dies. Its entry in the roster has no lease,
// and goes only when it stops in good order or an operator removes it. So the roster tells which
// nodes should be there and are not. A joining node may have to wait for those: see Witnesses.

const rosterKey = "/roster/"

func (d *Directory) rosterKeyOf(name string) string { return d.cfg.Prefix + rosterKey + name }

// enrol enters this node in the roster, and records its address of the store, once in a session. A node that
// is starting leaves no trace, since it may yet be refused, and may have the name of a member that is only paused.
func (d *Directory) enrol(ctx context.Context, client *clientv3.Client) error {
	d.mu.RLock()
	self := d.self
	d.mu.RUnlock()
	if self.Starting || d.enrolled != nil {
		return nil
	}
	d.enrolled = &self
	enter := clientv3.OpPut(d.rosterKeyOf(self.Name), encode(self))
	_, err := client.Txn(ctx).Then(enter, clientv3.OpPut(d.cfg.Prefix+storesKey+self.StoreAddress, "served")).Commit()
	return err
}

// resign undoes enrol, unless another process has since taken the name.
func (d *Directory) resign(ctx context.Context, client *clientv3.Client) {
	if d.enrolled == nil {
		return
	}
	key, entry := d.rosterKeyOf(d.enrolled.Name), encode(d.enrolled)
	client.Txn(ctx).If(clientv3.Compare(clientv3.Value(key), "=", entry)).Then(clientv3.OpDelete(key)).Commit()
}

// setRosterLocked reports whether a key is the roster's.
func (d *Directory) setRosterLocked(key string, value []byte) bool {
	name, ok := strings.CutPrefix(key, rosterKey)
	if !ok {
		return false
	}
	delete(d.roster, name)
	var n placement.Node
	if json.Unmarshal(value, &n) == nil {
		d.roster[name] = n
	}
	return true
}

// Absent returns the nodes of the roster whose names no member has.
func (d *Directory) Absent() (absent []placement.Node) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	present := map[string]bool{}
	for _, n := range d.view.Nodes {
		present[n.Name] = true
	}
	for name, n := range d.roster {
		if !present[name] {
			absent = append(absent, n)
		}
	}
	return absent
}

// Remove takes a node off the roster. If it starts again, it enters itself again.
func (d *Directory) Remove(ctx context.Context, name string) error {
	client := d.client.Load()
	if client == nil {
		return ErrAway
	}
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	response, err := client.Delete(ctx, d.rosterKeyOf(name))
	if err != nil {
		return fmt.Errorf("%w: %v", ErrAway, err)
	}
	d.await(ctx, func() bool { return d.revision >= response.Header.Revision })
	return nil
}
