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

func TestALoneNodeReadsUnderOneLease(t *testing.T) { readUnderOneLease(t, "s3") }

// readUnderOneLease counts the writes that reads cause, on a store that dates its replies as a service does.
func readUnderOneLease(t *testing.T, service string) {
	node := clustertest.StartNode(t, clustertest.Start(t, "--latency", "1ms", "--dates", service), "node")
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
	began, before, reads := time.Now(), creates(), 0
	for ; time.Since(began) < 5*time.Second; reads++ {
		queryText(t, db, "SELECT id FROM shop.t")
	}
	if sent := creates() - before; float64(sent) > 3*time.Since(began).Seconds() { // a lease needs one a second
		t.Errorf("%d reads sent %d PUTs", reads, sent)
	}
}
