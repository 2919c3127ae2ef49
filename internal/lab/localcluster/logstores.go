package localcluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/varvedb/varve/internal/lab/simstore/service"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// LogStore is a simulated store in a zone of its own, with one directory bucket.
type LogStore struct {
	*Process
	service.Control
	URL string // for --log-stores

	markers string // their directory
}

// HasMarker reports whether the store has been taken on since it was started or emptied.
func (s *LogStore) HasMarker() bool {
	markers, _ := os.ReadDir(s.markers)
	return len(markers) > 0
}

// logStoreName names the process, its log and its directory.
func logStoreName(number int) string { return fmt.Sprint("log", number) }

// HasLogStore reports whether this rig, or an earlier one in its directory, has run a log store of some number.
func (r *Rig) HasLogStore(number int) bool {
	_, err := os.Stat(r.Path(logStoreName(number) + ".address"))
	return err == nil
}

// StartLogStore runs a log store whose median is 5 ms, unless flags say otherwise. It has the objects of any earlier
// one of that number, and its address too, since manifests name a log store by its URL.
func (r *Rig) StartLogStore(ctx context.Context, number int, flags ...string) (*LogStore, error) {
	name := logStoreName(number)
	recorded, err := os.ReadFile(r.Path(name + ".address"))
	address := string(recorded)
	if os.IsNotExist(err) {
		if address, err = FreeAddress(); err == nil {
			err = os.WriteFile(r.Path(name+".address"), []byte(address), 0o644)
		}
	}
	if err != nil {
		return nil, err
	}
	p, err := r.StartProcess(ctx, name, storeReady, append([]string{"simstore", "--listen", address, "--dir", r.Path(name), "--profile", "zonal"}, flags...)...)
	if err != nil {
		return nil, err
	}
	bucket := fmt.Sprintf("log--zone%d--x-s3", number)
	return &LogStore{
		Process: p, Control: service.Control{Endpoint: p.Said[0]}, URL: "s3://" + bucket + "?region=us-east-1&endpoint=" + p.Said[0],
		markers: filepath.Join(r.Path(name), "objects", bucket, logstore.MarkerPrefix),
	}, nil
}

// LogStores is the stores of a quick log.
type LogStores []*LogStore

// StartLogStores runs those with the numbers 1 to 3.
func (r *Rig) StartLogStores(ctx context.Context, flags ...string) (LogStores, error) {
	stores := make(LogStores, 3)
	for i := range stores {
		var err error
		if stores[i], err = r.StartLogStore(ctx, i+1, flags...); err != nil {
			return nil, err
		}
	}
	return stores, nil
}

// String returns the stores as --log-stores takes them.
func (l LogStores) String() string {
	urls := make([]string, len(l))
	for i, store := range l {
		urls[i] = store.URL
	}
	return strings.Join(urls, ",")
}
