package cluster_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/cluster"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/server"
)

// noContests is a bucket that never answers a member's part in a comparison of stores.
type noContests struct{ objstore.Bucket }

func (b noContests) Create(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(string(data), "contender") {
		<-ctx.Done()
		return ctx.Err()
	}
	return b.Bucket.Create(ctx, name, data)
}

func TestKnownBugANodeWithACopyOfTheStoreIsRefusedThoughNoMemberCanTell(t *testing.T) {
	// Shows as: its start gave <nil>
	r := newRig(t, func(cfg *server.Config) { cfg.Bucket = noContests{cfg.Bucket} })
	r.edit = func(cfg *server.Config) { cfg.Bucket = r.backup() }
	if err := r.start("restored", "secret"); !errors.Is(err, cluster.ErrWrongStore) {
		t.Errorf("its start gave %v", err)
	}
}
