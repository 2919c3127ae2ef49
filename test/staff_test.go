package test

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

func TestTheGuideToStaffPrivileges(t *testing.T) {
	t.Parallel()
	s, page := startSite(t), readFile(t, "../docs/staff.md")
	s.commit("CREATE DATABASE shop", regexp.MustCompile("(?s)```sql\n(.*?)```").FindStringSubmatch(page)[1])
	run := func(password string, status int, want, line string) {
		t.Helper()
		cmd := s.rig.Command("admin", strings.Fields(line)...)
		cmd.Env = append(cmd.Environ(), "VARVE_SERVER="+s.MySQL, "VARVE_PASSWORD="+password)
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != status || !strings.Contains(string(out), want) {
			t.Errorf("varve %s: %v, not status %d and %q:\n%s", line, cmd.ProcessState, status, want, out)
		}
	}
	const denied = 4
	run("another long secret", 0, "shop", regexp.MustCompile(`(?m)^varve (.*)$`).FindStringSubmatch(page)[1])
	for _, command := range []string{"pace shop 50", "upgrade --dry-run", "replicas shop"} {
		run("another long secret", 0, "", command+" --user olive")
	}
	run("another long secret", denied, "SUPER", "backup shop --user olive --to file://"+t.TempDir())
	run("another long secret", denied, "SUPER", "branch shop --as copy --user olive")
	for _, command := range []string{"status", "history", "suspensions"} {
		run("a long secret", 0, "", command+" --user prometheus")
	}
	run("a long secret", denied, "VARVE_OPERATE", "pace shop 50 --user prometheus")
}

func TestUpgradeComesBeforeStaffPrivileges(t *testing.T) {
	t.Parallel()
	_, node := serveBucket(t, filepath.Join(unzipped(t, "testdata/releases/0a20bc70.zip"), "store"), thisBuild)
	_, err := clustertest.Connect(t, node.MySQL, "").ExecContext(t.Context(), "CREATE USER olive; GRANT VARVE_MONITOR ON *.* TO olive")
	if err == nil || !strings.Contains(err.Error(), "varve upgrade") {
		t.Errorf("before the upgrade, the grant gave %v", err)
	}
}
