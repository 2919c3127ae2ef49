package server_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
	"github.com/varvedb/varve/internal/server"
)

func withLogStores(t *testing.T) (server.Config, *simstore.LogStores) {
	stores := simstore.NewLogStores(4, 1)
	t.Cleanup(stores.Close)
	cfg := config(simstore.NewMemory(), "127.0.0.1:0", "")
	cfg.LogStores, cfg.OpenLogStore = stores.Set.URLs()[:3], stores.Config("node").Open
	return cfg, stores
}

func TestAFailingLogStoreShowsInTheMetricsAndTheStatus(t *testing.T) {
	t.Parallel()
	cfg, stores := withLogStores(t)
	p, err := startWith(t.Context(), t, cfg)
	must(t, err)
	stores.Stores[1].SetOutage("node", simstore.Refuse)
	eventually(t, "the metric", func() bool {
		_, metrics := get(t, site(p)+"/metrics", "root:")
		return strings.Contains(metrics, `varve_log_store_failing{store="sim://log-1"} 1`) && strings.Contains(metrics, `varve_log_store_failing{store="sim://log-0"} 0`)
	})
	if _, page := get(t, site(p)+"/status.json", "root:"); !strings.Contains(page, "log store sim://log-1 is failing") {
		t.Errorf("the status is %s", page)
	}
}

func TestTwoLogStoresAreRefusedAtTheStart(t *testing.T) {
	cfg, _ := withLogStores(t)
	cfg.LogStores = cfg.LogStores[:2]
	if _, err := startWith(t.Context(), t, cfg); !errors.Is(err, logstore.ErrUnfit) {
		t.Errorf("got %v", err)
	}
}

func TestLogStoresAreConfinedAsBackupsAre(t *testing.T) {
	cfg, stores := withLogStores(t)
	cfg.BackupStores = []string{"s3://backups"}
	p, err := startWith(t.Context(), t, cfg)
	must(t, err)
	for list, want := range map[string]string{
		"sim://log-0,sim://log-1,sim://log-3":                          "within neither",
		"sim://log-0,sim://log-1,sim://log-2?endpoint=http://u:p@host": "no credentials",
		"sim://log-0,sim://log-1":                                      "give three",
	} {
		if err := exec(p, "root", "call varve.set_log_stores('"+list+"')"); err == nil || !strings.Contains(err.Error(), "1210") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", list, err, want)
		}
	}
	if used := stores.Stores[3].Stats(); used.Puts+used.Gets > 0 {
		t.Errorf("a store that was refused got requests: %+v", used.Usage)
	}
	must(t, exec(p, "root", "call varve.set_log_stores('none'); call varve.set_log_stores('sim://log-0, sim://log-1, sim://log-2')"))
}
