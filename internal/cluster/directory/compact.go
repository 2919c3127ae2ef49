package directory

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/varvedb/varve/internal/base/clock"
)

// By default etcd keeps every revision, until it is full and takes no writes. Varve needs none of that history.
// But a compaction covers all of etcd, so the member with the lowest number makes one only if nobody else has a key there.
const (
	// compactEvery is also how far behind a watch may be. One that is further starts a new session.
	compactEvery = 5 * time.Second
	// compactAfter is in revisions.
	compactAfter = 100
)

var errFull = errors.New("etcd is full: compact it, defragment it, disarm its alarm, and set its --auto-compaction-retention")

func (d *Directory) compactLoop(ctx context.Context, client *clientv3.Client) {
	var compacted, seen int64
	for clock.Sleep(ctx, compactEvery) == nil {
		d.mu.RLock()
		revision, first := d.revision, slices.Min(slices.AppendSeq([]uint32{MaxNodes}, maps.Keys(d.numbers)))
		d.mu.RUnlock()
		if first == d.Number() && seen >= compacted+compactAfter {
			d.compact(ctx, client, seen)
			compacted = seen
		}
		seen = revision
	}
}

// compact ignores errors, such as a lack of permission. If etcd then fills up, noteFull says so.
func (d *Directory) compact(ctx context.Context, client *clientv3.Client, revision int64) {
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	prefix := d.cfg.Prefix + "/"
	for from, to := range map[string]string{"\x00": prefix, clientv3.GetPrefixRangeEnd(prefix): "\x00"} {
		others, err := client.Get(ctx, from, clientv3.WithRange(to), clientv3.WithCountOnly())
		if err != nil || others.Count > 0 {
			return
		}
	}
	client.Compact(ctx, revision)
}

// noteFull ends the session if etcd has refused a write for want of room. The copy would otherwise seem current,
// and the node would raise no alarm. No new session can begin until there is room.
func (d *Directory) noteFull(err error) {
	if errors.Is(err, rpctypes.ErrNoSpace) {
		ring(d.full)
	}
}
