// Package buckettest is the suite that every Bucket must pass.
package buckettest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/varvedb/varve/internal/objstore"
)

// Run tests a Bucket that is empty and has no faults.
func Run(t *testing.T, b objstore.Bucket) {
	t.Run("round trip", func(t *testing.T) { testRoundTrip(t, b) })
	t.Run("no overwrite", func(t *testing.T) { testNoOverwrite(t, b) })
	t.Run("one winner", func(t *testing.T) { testOneWinner(t, b) })
	t.Run("ranges", func(t *testing.T) { testRanges(t, b) })
	t.Run("list", func(t *testing.T) { testList(t, b) })
	t.Run("delete", func(t *testing.T) { testDelete(t, b) })
	t.Run("cancelled", func(t *testing.T) { testCancelled(t, b) })
	t.Run("client", func(t *testing.T) { testClient(t, b) })
}

func randomBytes(n int) []byte {
	data := make([]byte, n)
	rand.NewChaCha8([32]byte{byte(n)}).Read(data)
	return data
}

func create(t *testing.T, b objstore.Bucket, name string, data []byte) {
	t.Helper()
	if err := b.Create(t.Context(), name, data); err != nil {
		t.Fatalf("create %s: %v", name, err)
	}
}

func expect(t *testing.T, b objstore.Bucket, name string, r objstore.Range, want []byte) {
	t.Helper()
	got, err := b.Get(t.Context(), name, r)
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("get %s %+v: %d bytes, error %v; want the %d written", name, r, len(got), err, len(want))
	}
	clear(got) // it is ours, so this must not reach the store
}

func expectNames(t *testing.T, b objstore.Bucket, prefix, after string, limit int, want ...string) {
	t.Helper()
	entries, err := b.List(t.Context(), prefix, after, limit)
	var got []string
	for _, e := range entries {
		got = append(got, e.Name)
	}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("list %q after %q, limit %d: %q, error %v; want %q", prefix, after, limit, got, err, want)
	}
}

func testRoundTrip(t *testing.T, b objstore.Bucket) {
	for _, size := range []int{0, 1, 100_000, 3<<20 + 1} {
		name := fmt.Sprintf("trip/a b+c/%d", size)
		if _, err := b.Get(t.Context(), name, objstore.Range{}); !errors.Is(err, objstore.ErrNotFound) {
			t.Errorf("get %s before its create: %v", name, err)
		}
		create(t, b, name, randomBytes(size))
		expect(t, b, name, objstore.Range{}, randomBytes(size))
		expect(t, b, name, objstore.Range{}, randomBytes(size))
		entries, err := b.List(t.Context(), name, "", 1)
		if err != nil || len(entries) != 1 || entries[0].Bytes != int64(size) || entries[0].Modified.IsZero() {
			t.Errorf("list %s: %+v, error %v", name, entries, err)
		}
	}
}

func testNoOverwrite(t *testing.T, b objstore.Bucket) {
	create(t, b, "kept", []byte("first"))
	for _, data := range []string{"second", "first"} {
		if err := b.Create(t.Context(), "kept", []byte(data)); !errors.Is(err, objstore.ErrExists) {
			t.Errorf("create of %q over an object: %v", data, err)
		}
	}
	expect(t, b, "kept", objstore.Range{}, []byte("first"))
}

func testOneWinner(t *testing.T, b objstore.Bucket) {
	for round := range 20 {
		name := fmt.Sprintf("race/%d/slot", round)
		errs := make([]error, 16)
		var racers sync.WaitGroup
		for i := range errs {
			racers.Go(func() { errs[i] = b.Create(t.Context(), name, randomBytes(1000+i)) })
		}
		racers.Wait()
		winner := slices.Index(errs, nil)
		if winner < 0 || slices.Contains(errs[winner+1:], nil) {
			t.Fatalf("%s did not have one winner: %v", name, errs)
		}
		expect(t, b, name, objstore.Range{}, randomBytes(1000+winner))
	}
}

func testRanges(t *testing.T, b objstore.Bucket) {
	create(t, b, "digits", []byte("0123456789"))
	for _, c := range []struct {
		offset, length int64
		want           string
	}{
		{0, 1, "0"}, {3, 4, "3456"}, {9, 1, "9"}, {0, 10, "0123456789"},
		{7, 0, "789"}, {8, 5, "89"}, {10, 1, ""}, {50, 5, ""},
	} {
		expect(t, b, "digits", objstore.Range{Offset: c.offset, Length: c.length}, []byte(c.want))
	}
}

func testList(t *testing.T, b objstore.Bucket) {
	// A walk of directories would put l/a/… first, though '-' and '.' sort before '/'.
	names := []string{"l/a-1", "l/a.2", "l/a/x", "l/a/y/z", "l/a0", "l/b"}
	for _, name := range append([]string{"k", "l0"}, names...) {
		create(t, b, name, []byte(name))
	}
	expectNames(t, b, "l/", "", objstore.MaxBatch, names...)
	expectNames(t, b, "l/", "", 3, names[:3]...)
	expectNames(t, b, "l/a", "", 10, names[:5]...)
	expectNames(t, b, "l/a/", "", 10, names[2:4]...)
	expectNames(t, b, "l/", "k", 1, names[0])
	expectNames(t, b, "l/", "l/a/xx", 10, names[3:]...)
	expectNames(t, b, "", "l/b", 1, "l0")
	expectNames(t, b, "nothing/", "", 10)
	for i, name := range names {
		expectNames(t, b, "l/", name, 2, names[i+1:min(i+3, len(names))]...)
	}
}

func testDelete(t *testing.T, b objstore.Bucket) {
	for _, name := range []string{"d/1", "d/2", "d/3"} {
		create(t, b, name, []byte(name))
	}
	for _, names := range [][]string{{"d/1", "d/never", "d/3"}, {"d/1"}, nil} {
		if err := b.Delete(t.Context(), names); err != nil {
			t.Errorf("delete %q: %v", names, err)
		}
	}
	expectNames(t, b, "d/", "", 10, "d/2")
	if _, err := b.Get(t.Context(), "d/1", objstore.Range{}); !errors.Is(err, objstore.ErrNotFound) {
		t.Errorf("get of a deleted object: %v", err)
	}
}

// A cancelled request may still be answered, but never with a false answer.
func testCancelled(t *testing.T, b objstore.Bucket) {
	create(t, b, "cancelled/old", []byte("x"))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := b.Get(ctx, "cancelled/old", objstore.Range{}); err != nil && !errors.Is(err, context.Canceled) {
		t.Errorf("get: %v", err)
	}
	if err := b.Create(ctx, "cancelled/new", []byte("x")); err == nil {
		expect(t, b, "cancelled/new", objstore.Range{}, []byte("x"))
	} else if !errors.Is(err, context.Canceled) {
		t.Errorf("create: %v", err)
	}
}

func testClient(t *testing.T, b objstore.Bucket) {
	ctx, c := t.Context(), objstore.NewClient(b, objstore.Config{})
	if err := c.ProbeAll(ctx); err != nil {
		t.Errorf("probe: %v", err)
	}
	if err := c.AwaitListings(ctx); err != nil {
		t.Errorf("listings: %v", err)
	}
	accept := func([]byte) error { return nil }
	ours := randomBytes(1 << 20)
	for range 2 {
		if err := c.Create(ctx, "client/slot", ours, accept); err != nil {
			t.Errorf("create of our own bytes: %v", err)
		}
	}
	err := c.Create(ctx, "client/slot", randomBytes(4<<20), accept)
	if taken, ok := errors.AsType[*objstore.TakenError](err); !ok || !bytes.Equal(taken.Data, ours) {
		t.Errorf("create of other bytes: %v", err)
	}
	if got, err := c.Read(ctx, "client/slot", objstore.Range{Offset: 5, Length: 9}, nil); !bytes.Equal(got, ours[5:14]) {
		t.Errorf("read: %x, error %v", got, err)
	}
	names := make([]string, objstore.MaxBatch, objstore.MaxBatch+1)
	for i := range names {
		names[i] = fmt.Sprintf("client/never-%d", i)
	}
	if err := c.Delete(ctx, append(names, "client/slot")); err != nil {
		t.Errorf("delete: %v", err)
	}
	expectNames(t, b, "client/", "", 10)
}
