package verify_test

import (
	"os"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/lab/verify"
)

// One round of faults. make verify runs many.
func TestSmoke(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	verdict, err := verify.Run(t.Context(), verify.Config{
		Binary: clustertest.Binary(t), Dir: t.TempDir(), Password: os.Getenv("VARVE_ROOT_PASSWORD"), Out: t.Output(),
		Seed: 1, Duration: time.Second, Rate: 100, Faults: []string{"kill"},
		Nodes: 3, Latency: "5ms-20ms", Lease: time.Second, Patience: time.Minute,
	})
	if err != nil {
		t.Fatal(err)
	}
	if len(verdict.Findings) > 0 || verdict.ByFault["kill"] == 0 || verdict.Commits == 0 || verdict.Copies == 0 {
		t.Fatal(verdict)
	}
}
