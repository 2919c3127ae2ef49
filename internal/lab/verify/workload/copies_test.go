package workload

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/lab/verify/record"
)

func TestTheLastRestoreIsReadWhenTheLoadHasLeftRetention(t *testing.T) {
	node := clustertest.StartNode(t, clustertest.Start(t, "--latency", "0s"), "node", "--retention", "1m")
	path := filepath.Join(t.TempDir(), "record.json.gz")
	writer, err := record.Create(path, record.Header{})
	if err != nil {
		t.Fatal(err)
	}
	w, err := New(Config{
		Nodes: []Node{{Address: node.MySQL}}, Password: os.Getenv("VARVE_ROOT_PASSWORD"), Database: "idle",
		Rate: 10, Patience: 30 * time.Second, Record: writer,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	if err := w.Prepare(t.Context()); err != nil {
		t.Fatal(err)
	}
	w.moments = []moment{{stamp: record.Stamp(time.Now().Add(-2 * time.Minute).UnixMicro())}}

	w.RestoreWhole(t.Context())

	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	r, err := record.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	read := slices.ContainsFunc(r.Ops, func(op record.Op) bool { return op.Kind == record.Restore && op.Outcome == record.OK && op.Seen != nil })
	if !read || len(r.Alarms) > 0 {
		t.Errorf("whether a restore was read is %t, and the alarms are %v", read, r.Alarms)
	}
}
