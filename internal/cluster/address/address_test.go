package address

import (
	"context"
	"encoding/hex"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/lab/simstore/service"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/stores"
)

type at struct {
	objstore.Bucket
	address string
}

func (b at) Address() string { return b.address }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func admit(ctx context.Context, b objstore.Bucket, vouched bool, patience time.Duration) error {
	store := objstore.NewClient(b, objstore.Config{})
	defer store.Close()
	return Applicant{
		Bucket: b, Store: store, Patience: patience, Logger: slog.New(slog.DiscardHandler),
		Vouched: func(context.Context, []string) bool { return vouched },
	}.Admit(ctx)
}

func wantRefused(t *testing.T, b objstore.Bucket, saying string) {
	t.Helper()
	if err := admit(t.Context(), b, false, 0); !errors.Is(err, ErrMoved) || !strings.Contains(err.Error(), saying) {
		t.Fatalf("at %s, got %v", of(b), err)
	}
}

func adopt(t *testing.T, b objstore.Bucket, keepOthers bool) {
	t.Helper()
	_, _, err := Adopt(t.Context(), b, keepOthers)
	must(t, err)
}

func copyRecords(t *testing.T, from, to objstore.Bucket) {
	entries, err := from.List(t.Context(), Prefix, "", objstore.MaxBatch)
	must(t, err)
	for _, e := range entries {
		data, err := from.Get(t.Context(), e.Name, objstore.Range{})
		must(t, err)
		must(t, to.Create(t.Context(), e.Name, data))
	}
}

func TestAdoptionOnAStaleStore(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			store := simstore.New(simstore.NewMemory(), seed)
			defer store.Close()
			store.SetFaults(simstore.Hostile())
			ctx, objects := t.Context(), store.Bucket("node")
			old, moved, also := at{objects, "old"}, at{objects, "moved"}, at{objects, "also"}
			must(t, admit(ctx, old, false, 0))
			wantRefused(t, moved, "it was at old")
			adopt(t, moved, false)
			adopt(t, also, true)
			must(t, admit(ctx, also, false, objstore.StaleFor))
			must(t, admit(ctx, moved, false, objstore.StaleFor))
			time.Sleep(objstore.StaleFor)
			wantRefused(t, old, "this is old")
		})
	}
}

func TestEveryAddressThatIsVouchedForIsKept(t *testing.T) {
	objects, addresses := simstore.NewMemory(), strings.Fields("a b c d e f g h")
	for _, vouched := range []bool{true, false} {
		var nodes errgroup.Group
		for _, address := range addresses {
			nodes.Go(func() error { return admit(t.Context(), at{objects, address}, vouched, 0) })
		}
		must(t, nodes.Wait())
	}
}

func TestAnotherEndpointIsAdmittedOnlyIfItHasTheSameBucket(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "node")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "any")
	through := func(h http.Handler) objstore.Bucket {
		server := httptest.NewServer(h)
		t.Cleanup(server.Close)
		b, err := stores.Open(t.Context(), "s3://bucket/prefix?endpoint="+server.URL)
		must(t, err)
		return b
	}
	newStore := func() http.Handler {
		store := simstore.New(simstore.NewMemory(), 1)
		t.Cleanup(store.Close)
		return service.NewHandler(store)
	}
	store := newStore()
	first, second, copied := through(store), through(store), through(newStore())
	must(t, admit(t.Context(), first, false, 0))
	must(t, admit(t.Context(), second, false, time.Minute))
	copyRecords(t, first, copied)
	wantRefused(t, copied, "varve adopt")
}

func TestALinkToADirectoryIsAdmittedAndItsCopyIsNot(t *testing.T) {
	root := t.TempDir()
	open := func(name string) objstore.Bucket {
		b, err := stores.Open(t.Context(), "file://"+filepath.Join(root, name))
		must(t, err)
		return b
	}
	must(t, admit(t.Context(), open("original"), false, 0))
	must(t, os.Symlink("original", filepath.Join(root, "link")))
	must(t, admit(t.Context(), open("link"), false, time.Minute))
	copyRecords(t, open("original"), open("copy"))
	wantRefused(t, open("copy"), "varve adopt")
}

func TestACorruptRecordIsNamedAndAdoptionReplacesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := at{simstore.NewMemory(), "here"}
		must(t, b.Create(t.Context(), recordName(1), []byte("rubbish")))
		wantRefused(t, b, recordName(1)+" is corrupt")
		adopt(t, b, true)
		must(t, admit(t.Context(), b, false, 0))
	})
}

func TestARecordKeepsItsFormatAndHoldsNoPassword(t *testing.T) {
	b := at{simstore.NewMemory(), "https://key:hunter2@host s3://bucket/"}
	must(t, admit(t.Context(), b, false, 0))
	stored, err := b.Get(t.Context(), "system/address/fffffffffffffffe", objstore.Range{})
	must(t, err)
	record, err := Decode(stored)
	must(t, err)
	if got := hex.EncodeToString(stored); got != "56414452017b22616464726573736573223a5b2268747470733a2f2f686f73742073333a2f2f6275636b65742f225d7d5b9bb672aca7474a" || !slices.Equal(record.Addresses, []string{"https://host s3://bucket/"}) {
		t.Errorf("it is %s, with %q", got, record.Addresses)
	}
}

// lagging is a bucket whose listings and reads hide one object, until a create of that name has lost.
type lagging struct {
	objstore.Bucket
	hidden *string
}

func (b lagging) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	entries, err := b.Bucket.List(ctx, prefix, after, limit+1)
	entries = slices.DeleteFunc(entries, func(e objstore.Entry) bool { return e.Name == *b.hidden })
	return entries[:min(limit, len(entries))], err
}

func (b lagging) Get(ctx context.Context, name string, part objstore.Range) ([]byte, error) {
	if name == *b.hidden {
		return nil, objstore.ErrNotFound
	}
	return b.Bucket.Get(ctx, name, part)
}

func (b lagging) Create(ctx context.Context, name string, data []byte) error {
	if name == *b.hidden {
		*b.hidden = ""
	}
	return b.Bucket.Create(ctx, name, data)
}

func TestAForkIsFoundThoughTheStoreHidesItsRecord(t *testing.T) {
	bucket := simstore.NewMemory()
	must(t, admit(t.Context(), bucket, false, 0))
	_, _, err := Adopt(t.Context(), bucket, false)
	must(t, err)
	store := objstore.NewClient(lagging{bucket, new(recordName(2))}, objstore.Config{})
	defer store.Close()
	if forks, err := (&ForkReader{Store: store}).Read(t.Context()); len(forks) != 1 || err != nil {
		t.Errorf("found %v: %v", forks, err)
	}
}
