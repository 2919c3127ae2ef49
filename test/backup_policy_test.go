package test

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/lab/simstore/service"
	"github.com/varvedb/varve/internal/server/status"
)

func (c *cluster) statusAt(name string) (s status.Status) {
	out, err := c.varve(name, "status")
	if err == nil {
		c.must(json.Unmarshal(out, &s))
	}
	return s
}

func warnsOf(s status.Status, text string) bool {
	return slices.ContainsFunc(s.Warnings, func(warning string) bool { return strings.Contains(warning, text) })
}

func backupOf(s status.Status, database string) status.Backup {
	for _, d := range s.Databases {
		if d.Name == database {
			return d.Backup
		}
	}
	return status.Backup{}
}

// expectNowhere fails if any file under a directory has a text.
func expectNowhere(t *testing.T, text, dir string) {
	must(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); strings.Contains(string(data), text) {
			t.Errorf("%s has %q", path, text)
		}
		return nil
	}))
}

// The backup's store tells its clients apart by their keys. So an outage for the profile's key shows that every node uses that.
func TestTheGuideToABackupPolicyThroughFaults(t *testing.T) {
	east, vault := newCluster(t), clustertest.Start(t, "--latency", "1ms")
	const key, secret = "keeper", "the-backups-own-secret"
	credentials := filepath.Join(t.TempDir(), "credentials")
	must(t, os.WriteFile(credentials, fmt.Appendf(nil, "[backups]\naws_access_key_id=%s\naws_secret_access_key=%s\n", key, secret), 0o600))
	east.rig.UseVariable("AWS_SHARED_CREDENTIALS_FILE=" + credentials)
	east.flags = []string{"--idle-after", "2s"}
	east.start(names...)
	steps := runbook(t, "A backup policy", "s3://varve")
	set, show, end := steps[0], steps[1], steps[2]
	url := strings.Trim(set[3], "'") + "&endpoint=" + vault.Endpoint
	set[3], end[3] = url, url

	via := site{t, east.rig, east.members["node3"].Node, clustertest.Connect(t, east.members["node3"].mysql, "")}
	insist := func(statements ...string) {
		for _, statement := range statements {
			east.await(statement, func() bool {
				_, err := via.root.Exec(statement)
				return err == nil
			})
		}
	}
	put := func(database, title string) {
		insist("REPLACE" + strings.TrimPrefix(addPhoto(database, title), "INSERT"))
	}
	awaitStatus := func(what string, holds func(status.Status) bool) {
		east.await(what, func() bool { return holds(east.statusAt("node3")) })
	}
	allSettled := func(s status.Status) bool {
		return s.Policy != nil && s.Policy.Waiting+s.Policy.Owed == 0 && s.Policy.LagSeconds == 0 && !warnsOf(s, "backup")
	}
	for _, name := range []string{"shop", "idle", "draft", "gone"} {
		insist("CREATE DATABASE IF NOT EXISTS "+name, "CREATE TABLE IF NOT EXISTS "+name+photoTable)
		put(name, "fern")
	}
	insist("CREATE USER IF NOT EXISTS olive", "GRANT VARVE_BACKUP ON *.* TO olive")
	via.varve(0, "WARNING: there is no backup policy.*shop [^\n]* none", show...)
	via.varve(2, "give --all", "backup", "shop", "--to", url, "--policy")
	via.varve(2, "profile, lacking", "backup", "--all", "--to", strings.Replace(url, "profile=backups", "profile=lacking", 1), "--policy")
	via.varve(0, "they have 4 to go through", set...)
	awaitStatus("all are backed up and closed", allSettled)
	via.varve(0, "Backup +5 of 5 databases are in s3://varve.*retention 30d.*idle [^\n]* current", show...)

	via.varve(0, "", "backup", "draft", "--to", url, "--user", "olive")
	via.varve(4, "SUPER", "backup", "--all", "--to", strings.Replace(url, "/backups", "/hers", 1), "--policy", "--user", "olive")

	outages := service.Control{Endpoint: vault.Endpoint}
	must(t, outages.SetOutage(t.Context(), key, simstore.Refuse))
	via.varve(0, "", "move", "shop", "--to", "node2")
	put("shop", "moss")
	via.varve(0, "", "move", "shop", "--to", "node1")
	put("gone", "last")
	via.varve(0, "", "rename", "draft", "final")
	insist("DROP DATABASE IF EXISTS gone")
	put("shop", "reed")
	east.members["node1"].Kill() // and nobody asks for the database again
	awaitStatus("the outage is reported", func(s status.Status) bool {
		return warnsOf(s, "backups that are late or failing") && backupOf(s, "shop").State == "behind" && backupOf(s, "idle").State == "current"
	})
	must(t, outages.SetOutage(t.Context(), key, simstore.NoOutage))
	var at string
	must(t, via.root.QueryRow("SELECT UTC_TIMESTAMP(6)").Scan(&at))
	put("final", "late")
	awaitStatus("all have caught up", allSettled)
	via.varve(0, "", append(set, "--retain", "1d")...)
	via.varve(0, "WARNING: the backup's retention has been shortened to 1d", show...)
	via.varve(0, "no backup policy now", end...)
	via.varve(0, "WARNING: there is no backup policy", show...)
	east.rig.Kill()
	expectNowhere(t, secret, east.rig.Path(""))
	expectNowhere(t, secret, vault.Path(""))

	west, from := startSite(t), strings.Replace(url, "profile=backups&", "", 1)
	west.varve(0, "", "recover", "--all", "--from", from, "--to", at)
	west.varve(0, "", "recover", "gone", "--from", from, "--as", "found")
	for table, want := range map[string]string{
		"shop": "fern,moss,reed", "idle": "fern", "final": "fern", "draft": "Error 1049", "gone": "Error 1049", "found": "fern,last",
	} {
		expectPhotos(t, west.root, table+".photo", want)
	}
}

func TestAPolicyRefusesADirectoryThatIsNoLongerTheSame(t *testing.T) {
	t.Parallel()
	s, dir := startSite(t), filepath.Join(t.TempDir(), "mount")
	s.commit("CREATE DATABASE shop")
	s.varve(0, "", "backup", "--all", "--to", "file://"+dir, "--policy")
	must(t, os.Rename(dir, dir+"-unmounted"))
	s.commit("CREATE TABLE shop" + photoTable)
	(&cluster{t: t}).await("the warning", func() bool {
		out, _ := s.rig.Command("admin", "status", "--server", s.MySQL).Output()
		return strings.Contains(string(out), "is not the directory that the policy was set for")
	})
}
