package directory

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Compact is one round of compactLoop.
func (d *Directory) Compact(ctx context.Context, client *clientv3.Client, revision int64) {
	d.compact(ctx, client, revision)
}
