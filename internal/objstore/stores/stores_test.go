package stores_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/lab/simstore/service"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/buckettest"
	"github.com/varvedb/varve/internal/objstore/stores"
)

func open(t *testing.T, url string) objstore.Bucket {
	t.Setenv("AWS_ACCESS_KEY_ID", "access")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_REGION", "us-east-1")
	b, err := stores.Open(t.Context(), url)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func conform(t *testing.T, url string) { buckettest.Run(t, open(t, url)) }

func TestFile(t *testing.T) { conform(t, "file://"+filepath.Join(t.TempDir(), "not", "yet")) }

func TestGofakes3(t *testing.T) {
	backend := s3mem.New()
	if err := backend.CreateBucket("bucket"); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(gofakes3.New(backend).Server())
	defer server.Close()
	conform(t, "s3://bucket?endpoint="+server.URL)
}

func TestBadURLs(t *testing.T) {
	t.Setenv("STORAGE_EMULATOR_HOST", "127.0.0.1:1")
	t.Setenv("AZURE_STORAGE_CONNECTION_STRING", "AccountKey=hunter2")
	for url, want := range map[string]string{
		"":                                   "want " + stores.Forms,
		"/srv/varve":                         "want " + stores.Forms,
		"file://":                            "want " + stores.Forms,
		"file://stores.go":                   "not a directory",
		"s3://":                              "want s3://BUCKET/PREFIX",
		"s3://localhost:9000/b":              "AWS_* variables",
		"s3://key:hunter2@b/p":               "AWS_* variables",
		"s3://key:hunter2@b/%zz":             "invalid URL escape",
		"s3://b?see=AES256":                  "see: unknown setting",
		"s3://b?sse=rot13":                   "sse: want AES256",
		"s3://b?sse=AES256&sse-kms-key=k":    "needs sse=aws:kms",
		"s3://b?endpoint=localhost:9000":     "want an http://",
		"s3://b?checksum=maybe":              "checksum: ",
		"gs://":                              "want gs://BUCKET/PREFIX",
		"gs://key:hunter2@b/p":               "want gs://BUCKET/PREFIX",
		"gs://b?endpoint=http://127.0.0.1:1": "endpoint: unknown setting",
		"azblob://key:hunter2@c/p":           "want azblob://CONTAINER/PREFIX",
		"azblob://c?sig=hunter2":             "sig: unknown setting",
		"azblob://c?account=127.0.0.1/":      "want account=NAME",
		"azblob://c":                         "AZURE_STORAGE_CONNECTION_STRING: ",
	} {
		_, err := stores.Open(t.Context(), url)
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q: %v, want %q", url, err, want)
		}
	}
}

func serveSimstore(t *testing.T, faults simstore.Faults) (url string) {
	store := simstore.New(simstore.NewMemory(), 1)
	store.SetFaults(faults)
	server := httptest.NewServer(service.NewHandler(store))
	t.Cleanup(func() {
		server.Close()
		store.Close()
	})
	return "s3://bucket/prefix?endpoint=" + server.URL
}

func TestShards(t *testing.T) {
	var addresses []string
	for range 3 {
		_, address, _ := strings.Cut(serveSimstore(t, simstore.Faults{}), "http://")
		addresses = append(addresses, address)
	}
	conform(t, "simstore://"+strings.Join(addresses, ","))
}

// The Client's own tests inject faults in process. Here they cross a socket and the SDK.
func TestFaultsOverHTTP(t *testing.T) {
	const often = 0.05
	brief := simstore.Between(0, 50*time.Millisecond)
	c := objstore.NewClient(open(t, serveSimstore(t, simstore.Faults{
		Latency:   simstore.Between(0, 5*time.Millisecond),
		Throttled: often, Failed: often, Conflicts: often, LostReplies: often, Late: often, Truncated: often, Corrupted: often,
		LateBy: brief, Cached404s: brief,
	})), objstore.Config{})
	if err := c.Probe(t.Context()); err != nil {
		t.Fatal(err)
	}
	var writers errgroup.Group
	writers.SetLimit(50)
	for i := range 300 {
		writers.Go(func() error {
			name := fmt.Sprint("pack/", i)
			data := bytes.Repeat([]byte(name), 10*i+1)
			if err := c.Create(t.Context(), name, data, nil); err != nil {
				return err
			}
			_, err := c.Read(t.Context(), name, objstore.Range{Offset: 1, Length: int64(len(data) - 1)}, func(got []byte) error {
				if !bytes.Equal(got, data[1:]) {
					return errors.New("wrong bytes")
				}
				return nil
			})
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		t.Error(err)
	}
	if s := c.Stats(); s.Throttles == 0 || s.BadBodies == 0 {
		t.Errorf("the faults missed: %+v", s)
	}
}

func TestPartlyFailedDeletesOverHTTP(t *testing.T) {
	b := open(t, serveSimstore(t, simstore.Faults{FailedDeletes: 0.2}))
	var names []string
	for i := range 50 {
		names = append(names, fmt.Sprint(i))
		if err := b.Create(t.Context(), names[i], nil); err != nil {
			t.Fatal(err)
		}
	}
	partial, ok := errors.AsType[*objstore.PartialDeleteError](b.Delete(t.Context(), names))
	left, err := b.List(t.Context(), "", "", len(names))
	if !ok || err != nil || len(left)+len(partial.Deleted) != len(names) || partial.Deleted[left[0].Name] {
		t.Errorf("deleted %v, leaving %v: %v", partial, left, err)
	}
}

func TestFaultsOfAReadOverHTTP(t *testing.T) {
	for want, faults := range map[error]simstore.Faults{
		objstore.ErrThrottled: {SickAddress: "127.0.0.1"}, objstore.ErrNotFound: {SickAddress: "127.0.0.2"}, objstore.ErrRejected: {ForbidMissing: true},
	} {
		if _, err := open(t, serveSimstore(t, faults)).Get(t.Context(), "x", objstore.Range{}); !errors.Is(err, want) {
			t.Errorf("got %v, not %v", err, want)
		}
	}
}
