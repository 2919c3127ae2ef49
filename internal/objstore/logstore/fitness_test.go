package logstore_test

import (
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/lab/simstore/service"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
	"github.com/varvedb/varve/internal/objstore/stores"
)

// overHTTP returns a pool whose S3 buckets are all in one simulated store.
func overHTTP(t *testing.T, faults simstore.Faults) *logstore.Pool {
	store := simstore.New(simstore.NewMemory(), 1)
	t.Cleanup(store.Close)
	store.SetFaults(faults)
	server := httptest.NewServer(service.NewHandler(store))
	t.Cleanup(server.Close)
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "node", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_ENDPOINT_URL": server.URL, "AWS_PROFILE": "",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
	pool := logstore.NewPool(logstore.Config{Open: stores.Open})
	t.Cleanup(pool.Close)
	return pool
}

const directoryBucket = "s3://log--use1-az4--x-s3/varve"

func TestADirectoryBucketIsListedInOrderFromAnyName(t *testing.T) {
	pool := overHTTP(t, simstore.Faults{})
	must(t, pool.Examine(t.Context(), directoryBucket))
	const objects = objstore.MaxBatch + 50
	client := pool.Client(directoryBucket)
	for i := range objects {
		must(t, client.Create(t.Context(), fmt.Sprintf("log/slot-%04d", i), nil, nil))
	}
	must(t, client.Create(t.Context(), "log/tail", nil, nil))
	seen := 0
	must(t, client.Walk(t.Context(), "log/slot-", func(page []objstore.Entry) (string, error) {
		for _, e := range page {
			if want := fmt.Sprintf("log/slot-%04d", seen); e.Name != want {
				return "", fmt.Errorf("got %s, want %s", e.Name, want)
			}
			seen++
		}
		return page[len(page)-1].Name, nil
	}))
	if seen != objects {
		t.Errorf("listed %d of %d", seen, objects)
	}

	raw, err := pool.Bucket(t.Context(), directoryBucket)
	must(t, err)
	if _, err := raw.List(t.Context(), "log/", "log/slot-0001", 1); !errors.Is(err, objstore.ErrRejected) {
		t.Errorf("the simulated directory bucket took start-after: %v", err)
	}
	if err := objstore.NewClient(raw, objstore.Config{}).ProbeAll(t.Context()); !errors.Is(err, objstore.ErrZonal) {
		t.Errorf("as a main store: %v", err)
	}
}

func TestUnfitStoresAreRefused(t *testing.T) {
	for want, faults := range map[string]simstore.Faults{
		"lacks atomic create":      {IgnoreConditions: true},
		"must get 404":             {ForbidMissing: true},
		"still shows an object":    {StaleDeletes: simstore.Fixed(time.Hour)},
		"rule expire-everything w": {ExpiryRule: true},
	} {
		t.Run(want, func(t *testing.T) {
			err := overHTTP(t, faults).Examine(t.Context(), "s3://log")
			if !errors.Is(err, logstore.ErrUnfit) || !strings.Contains(err.Error(), "log store s3://log is unfit") {
				t.Fatalf("got %v", err)
			} else if !strings.Contains(err.Error(), want) && !faults.ForbidMissing { // then any of two tests may be the first to fail
				t.Errorf("got %v", err)
			}
		})
	}
	must(t, overHTTP(t, simstore.Faults{UnorderedListings: true}).Examine(t.Context(), "s3://log"))
}

func TestStoresThatCouldBeLostTogetherAreRefused(t *testing.T) {
	pool, dir := overHTTP(t, simstore.Faults{}), "file://"+t.TempDir()
	for _, c := range []struct{ main, logs, want string }{
		{"s3://main", "s3://a--z1--x-s3,s3://b--z2--x-s3,s3://c--z3--x-s3", ""},
		{"s3://main", "s3://spans-zones", ""},
		{"s3://main/data", "s3://main/log,s3://b,s3://c", ""},
		{dir + "/main", dir + "/a", ""},
		{"s3://main", dir + "/a," + dir + "/b," + dir + "/c", ""},
		{"s3://main", "s3://a--z1--x-s3", "it is in one zone, z1"},
		{"s3://main", dir + "/a", "it is a directory"},
		{"s3://main", "s3://a,s3://b", "2 log stores are unfit"},
		{"s3://main", "s3://a,s3://b,", "store URL: want"},
		{"s3://main", "s3://a,s3://b,s3://a/", "same place as s3://a"},
		{"s3://main", "s3://a/one,s3://b,s3://a/two", "same place as s3://a/one"},
		{"s3://main", "s3://a--z1--x-s3,s3://b--z2--x-s3,s3://c--z2--x-s3", "same zone as s3://b--z2--x-s3"},
		{"s3://main", "s3://a,s3://b,s3://main/log", "overlaps the main store"},
	} {
		main, err := pool.Bucket(t.Context(), c.main)
		must(t, err)
		err = pool.CheckLayout(t.Context(), main, strings.Split(c.logs, ","))
		if c.want == "" && err != nil || c.want != "" && (!errors.Is(err, logstore.ErrUnfit) || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%s: got %v, want %q", c.logs, err, c.want)
		}
	}
}
