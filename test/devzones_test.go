package test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

func TestDevPutsItsNodesInZonesThatAreApart(t *testing.T) {
	t.Parallel()
	const roundTrip = 20 * time.Millisecond
	dir := t.TempDir()
	must(t, os.Mkdir(filepath.Join(dir, "bin"), 0o755))
	must(t, os.Symlink(clustertest.Binary(t), filepath.Join(dir, "bin", "varve")))
	said := startDev(t, dir, "--nodes", "2", "--latency", "0", "--zone-delay", roundTrip.String(), "--", "--memory", "1GiB", "--patience", "10s")

	far := clustertest.Connect(t, "127.0.0.1:"+devNode.FindAllStringSubmatch(said, -1)[1][2], "")
	execute(t, far, "CREATE DATABASE shop; CREATE TABLE shop.t (id INT PRIMARY KEY); INSERT INTO shop.t VALUES (7); CALL varve.move('shop', 'node1')")
	for range 5 {
		began := time.Now()
		if got := queryText(t, far, "SELECT id FROM shop.t"); got != "7" {
			t.Errorf("a forwarded read gave %q", got)
		} else if took := time.Since(began); took < roundTrip*9/10 {
			t.Errorf("a forwarded read took only %v", took)
		}
	}

	response, err := http.Get(regexp.MustCompile(`(?m)^zones .* (http://\S+)`).FindStringSubmatch(said)[1] + "/metrics")
	must(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	must(t, err)
	if !regexp.MustCompile(`^varve_dev_zone_bytes_total [1-9]\d*$`).MatchString(strings.TrimSpace(string(metrics))) {
		t.Errorf("the zones' metrics are %q", metrics)
	}
}
