package test

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

func TestKnownBugALoneNodeReadsUnderOneLease(t *testing.T) {
	node := clustertest.StartNode(t, clustertest.Start(t, "--latency", "1ms", "--dates", "s3"), "node")
	db := clustertest.Connect(t, node.MySQL, "")
	execute(t, db, "CREATE DATABASE shop; CREATE TABLE shop.t (id INT PRIMARY KEY); INSERT INTO shop.t VALUES (1)")
	creates := func() int {
		response, err := http.Get("http://" + node.HTTP + "/metrics")
		must(t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		must(t, err)
		n, err := strconv.Atoi(string(regexp.MustCompile(`varve_store_requests_total\{kind="create"\} (\d+)`).FindSubmatch(metrics)[1]))
		must(t, err)
		return n
	}
	const seconds = 5
	before, reads := creates(), 0
	for began := time.Now(); time.Since(began) < seconds*time.Second; reads++ {
		queryText(t, db, "SELECT id FROM shop.t")
	}
	// Shows as: reads sent ... PUTs
	if sent := creates() - before; sent > 3*seconds { // a lease needs one a second
		t.Errorf("%d reads sent %d PUTs", reads, sent)
	}
}
