package server_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/cluster/address"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/server"
)

// startOn starts a node with no etcd.
func startOn(t *testing.T, bucket objstore.Bucket, http string) (*server.Process, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	p, err := server.Start(ctx, server.Config{
		Bucket: bucket, Listen: "127.0.0.1:0", HTTP: http, MemoryBytes: 1 << 30, Retention: time.Hour, StartPatience: time.Millisecond,
		Logger: slog.New(slog.DiscardHandler),
	})
	if err == nil {
		t.Cleanup(p.Close)
	}
	return p, err
}

// ownHost has a node listen on an address that no other test uses, so that its port stays free while it is stopped.
const ownHost = "127.0.0.52:0"

func mustStartOn(t *testing.T, bucket objstore.Bucket, http string) *server.Process {
	t.Helper()
	p, err := startOn(t, bucket, http)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func wantRefusal(t *testing.T, bucket objstore.Bucket, want error) {
	t.Helper()
	if _, err := startOn(t, bucket, "127.0.0.1:0"); !errors.Is(err, want) {
		t.Fatalf("the start on the copy gave %v", err)
	}
}

func mustServeOnceAdopted(t *testing.T, bucket objstore.Bucket) {
	t.Helper()
	if _, _, err := address.Adopt(t.Context(), bucket, false); err != nil {
		t.Fatal(err)
	}
	mustStartOn(t, bucket, "127.0.0.1:0")
}

// copyOf copies a bucket, but for the names that contain a word.
func copyOf(t *testing.T, original objstore.Bucket, but string) objstore.Bucket {
	copied := simstore.NewMemory()
	entries, _ := original.List(t.Context(), "", "", objstore.MaxBatch)
	for _, e := range entries {
		if data, err := original.Get(t.Context(), e.Name, objstore.Range{}); err == nil && !strings.Contains(e.Name, but) {
			copied.Create(t.Context(), e.Name, data)
		}
	}
	return copied
}

func TestASpareOnACopyAtTheSameAddressIsRefused(t *testing.T) {
	original := simstore.NewMemory()
	mustStartOn(t, original, "127.0.0.1:0")
	wantRefusal(t, copyOf(t, original, "probe"), address.ErrCopy)
	wantRefusal(t, &hidesClaims{Bucket: copyOf(t, original, "probe")}, address.ErrCopy)
}

// hidesClaims is a bucket whose first listing of manifests is stale, so that a node starts without a comparison.
type hidesClaims struct {
	objstore.Bucket
	listed atomic.Bool
}

func (b *hidesClaims) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	if strings.Contains(prefix, "manifest") && !b.listed.Swap(true) {
		return nil, nil
	}
	return b.Bucket.List(ctx, prefix, after, limit)
}

func TestACopyFromBeforeTheOwnersRestartIsRefusedUntilItIsAdopted(t *testing.T) {
	for name, stopped := range map[string]bool{"made while it ran": false, "made while it was stopped": true} {
		t.Run(name, func(t *testing.T) {
			original := simstore.NewMemory()
			owner := mustStartOn(t, original, ownHost)
			if stopped {
				owner.Close()
			}
			copied := copyOf(t, original, "probe")
			owner.Close()
			mustStartOn(t, original, owner.HTTPAddr.String())
			wantRefusal(t, copied, address.ErrCopy)
			if stopped {
				mustServeOnceAdopted(t, copied)
			}
		})
	}
}

func TestACopyThatLacksItsRecordIsRefusedUntilItIsAdopted(t *testing.T) {
	original := simstore.NewMemory()
	mustStartOn(t, original, "127.0.0.1:0").Close()
	copied := copyOf(t, original, address.Prefix)
	for range 2 {
		wantRefusal(t, copied, address.ErrMoved)
	}
	mustServeOnceAdopted(t, copied)
}

func TestANodeOfAnotherStoreAtTheLastOwnersAddressHasNoSay(t *testing.T) {
	bucket := simstore.NewMemory()
	owner := mustStartOn(t, bucket, ownHost)
	owner.Close()
	mustStartOn(t, simstore.NewMemory(), owner.HTTPAddr.String())
	mustStartOn(t, bucket, "127.0.0.1:0")
}
