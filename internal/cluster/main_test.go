package cluster_test

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// maxClusters bounds the tests that run at once, each of which has etcd and three nodes in this one process. Under
// the race detector, 32 clusters slow each other down so much that nodes lose their leases in etcd with no fault injected.
const maxClusters = 6

func TestMain(m *testing.M) {
	flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxClusters)))
	m.Run()
}
