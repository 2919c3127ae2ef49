package test

import (
	"testing"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/backup"
	drivers "github.com/varvedb/varve/internal/objstore/stores"
)

// Release 0.3.0 stored a NULL as this text.
func TestASettingThatIsRefusedDoesNotEndARecovery(t *testing.T) {
	t.Parallel()
	west, url := startSite(t), "file://"+t.TempDir()
	store, err := backup.NewStores(drivers.Open, nil, clock.System{}).At(t.Context(), url)
	must(t, err)
	must(t, store.SetRoster(t.Context(), backup.Roster{Format: version.Release030, Settings: []string{"SET GLOBAL server_id = '<nil>'", "SET GLOBAL wait_timeout = 77"}}))
	west.varve(1, "accounts are ready.*SET GLOBAL server_id", "recover", "--all", "--from", url)
	var seconds int
	if err := west.root.QueryRow("SELECT @@global.wait_timeout").Scan(&seconds); err != nil || seconds != 77 {
		t.Errorf("the next setting is %d: %v", seconds, err)
	}
	if _, err := west.root.Exec("SET GLOBAL server_id = NULL"); err == nil {
		t.Error("a NULL was stored")
	}
}
