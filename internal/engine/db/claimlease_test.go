package db_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// heldCreates counts creates, and answers them once it is let go.
type heldCreates struct {
	objstore.Bucket
	letGo chan struct{}
	count atomic.Int64
}

func (b *heldCreates) Create(ctx context.Context, name string, data []byte) error {
	b.count.Add(1)
	err := b.Bucket.Create(ctx, name, data)
	<-b.letGo
	return err
}

func TestAClaimGivesALeaseFromWhenItWasSent(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			bucket, id := &heldCreates{Bucket: simstore.NewMemory(), letGo: make(chan struct{})}, base.NewDatabaseID()
			other := dbtest.NewEnv(t, bucket.Bucket)
			if err := db.Create(t.Context(), other, id); err != nil {
				t.Fatal(err)
			}
			time.AfterFunc(time.Millisecond, func() {
				defer close(bucket.letGo)
				if overtaken {
					dbtest.OpenIn(t, other, id, dbtest.Unpaced())
				}
			})
			d, err := db.Open(t.Context(), dbtest.NewEnv(t, bucket), id, dbtest.Unpaced())
			if err != nil {
				t.Fatal(err)
			}
			defer d.Abort()
			if err := d.Confirm(t.Context(), 0); (err != nil) != overtaken || !overtaken && bucket.count.Load() != 1 {
				t.Errorf("overtaken: %v; the first read gave %v after %d creates", overtaken, err, bucket.count.Load())
			}
		})
	}
}
