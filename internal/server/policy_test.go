package server_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestMetricsShowAMissingAndAFailingBackup(t *testing.T) {
	p, _ := startTenants(t)
	awaitMetric := func(pattern string) {
		t.Helper()
		eventually(t, pattern, func() bool {
			_, metrics := get(t, site(p)+"/metrics", "root:")
			return regexp.MustCompile(`(?m)^varve_` + pattern + `$`).MatchString(metrics)
		})
	}
	awaitMetric("backup_missing 1")
	dir := filepath.Join(t.TempDir(), "vault")
	t.Cleanup(p.Close) // before the directory is removed
	must(t, exec(p, "root", "call varve.set_backup_policy('file://"+dir+"')"))
	awaitMetric("backup_missing 0")
	awaitMetric("backup_lag_seconds 0")
	must(t, os.Rename(dir, dir+"-gone"))
	must(t, exec(p, "root", "insert into shop.items values (4, 0)"))
	awaitMetric(`backup_failures_total [1-9]\d*`)
	awaitMetric(`backup_lag_seconds [1-9].*`)
	awaitMetric(`database_backup_lag_seconds\{database="shop"\} [1-9].*`)
}
