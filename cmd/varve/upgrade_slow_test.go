//go:build slow

package main

import (
	"archive/zip"
	"bytes"
	"database/sql"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/objstore/stores"
	"github.com/varvedb/varve/internal/server"
)

// watchedOutput calls do before it takes the first write that has some text.
type watchedOutput struct {
	bytes.Buffer
	text string
	do   func()
}

func (w *watchedOutput) Write(p []byte) (int, error) {
	if w.do != nil && bytes.Contains(p, []byte(w.text)) {
		w.do()
		w.do = nil
	}
	return w.Buffer.Write(p)
}

// serveOldBucket starts a node on a store whose upgrade has yet to be finalised, and points commands at it.
func serveOldBucket(t *testing.T, name, folder string) *server.Process {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	archive, err := zip.OpenReader("../../test/testdata/" + name + ".zip")
	must(err)
	defer archive.Close()
	dir := t.TempDir()
	must(os.CopyFS(dir, archive))
	bucket, err := stores.Open(t.Context(), "file://"+dir+folder)
	must(err)
	node, err := server.Start(t.Context(), server.Config{
		Bucket: bucket, Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", MemoryBytes: 256 << 20, MaxConnections: 10,
		Migrate: true, Retention: 876000 * time.Hour, Options: dbtest.Unpaced(), Logger: slog.New(slog.DiscardHandler),
	})
	must(err)
	t.Cleanup(func() { node.Close() })
	t.Setenv("VARVE_SERVER", node.MySQLAddr.String())
	t.Setenv(rootPasswordVariable, "")
	return node
}

// An import renames its staging database when it ends, whether or not an upgrade has listed that.
func TestSlowUpgradeFollowsADatabaseThatIsRenamed(t *testing.T) {
	serveOldBucket(t, "buckets/2027-01", "")
	out := &watchedOutput{text: "rebuilding shop.photos", do: func() {
		if status, _, stderr := varve(t, "rename", "shop", "renamed"); status != 0 {
			t.Error(stderr)
		}
	}}
	root := newRootCommand()
	root.SetArgs([]string{"upgrade", "--yes"})
	root.SetOut(out)
	root.SetErr(out)
	if run(t.Context(), root) != 0 || out.do != nil {
		t.Errorf("the upgrade failed, or had nothing to rebuild:\n%s", out)
	}
	if _, stdout, stderr := varve(t, "upgrade", "--dry-run"); !strings.Contains(stdout, "No table or stored expression is affected") {
		t.Error(stdout, stderr)
	}
}

func TestSlowUpgradeTellsTheWayPastABrokenConstraint(t *testing.T) {
	db, err := sql.Open("mysql", "root@tcp("+serveOldBucket(t, "releases/5d68489", "/store").MySQLAddr.String()+")/garden?multiStatements=true")
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	db.SetMaxIdleConns(0) // so that no setting outlives its statements
	execute := func(statements string) {
		t.Helper()
		if _, err := db.Exec(statements); err != nil {
			t.Fatal(statements, err)
		}
	}
	// The upgrade rebuilds labels, and confirms checked. Each of these tables has a row that only its writer's settings let in.
	execute(`create table child (text varchar(30), foreign key (text) references labels (text));
		create table checked (n int, at timestamp, g int as (n + 1) stored, constraint late check (hour(at) > g));
		set foreign_key_checks = 0, time_zone = '+05:00';
		insert into child values ('orphan');
		insert into checked (n, at) values (1, '2020-01-01 05:00:00')`)

	status, _, stderr := varve(t, "upgrade", "--yes")
	_, advice, _ := strings.Cut(stderr, "mend the rows afterwards: ")
	advice, _, _ = strings.Cut(advice, "\n")
	if status == 0 || advice == "" || strings.Count(stderr, "ALTER CHECK ... NOT ENFORCED") != 1 {
		t.Fatalf("status %d: %s", status, stderr)
	}
	execute(advice)
	execute("alter table checked alter check late not enforced")
	execute("insert into labels (id, day, n) values (1000, '2031-01-01', 1000); insert into child values ('2031-01-01'); insert into checked (n) values (1)")
	if status, stdout, stderr := varve(t, "upgrade", "--yes"); status != 0 {
		t.Error(stdout, stderr)
	}
}

func TestSlowUpgradeIsNotFinalisedWhileATableCannotBeRebuilt(t *testing.T) {
	db, err := sql.Open("mysql", "root@tcp("+serveOldBucket(t, "releases/5d68489", "/store").MySQLAddr.String()+")/garden?multiStatements=true")
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	execute := func(statements string) {
		t.Helper()
		if _, err := db.Exec(statements); err != nil {
			t.Fatal(statements, err)
		}
	}
	for _, mode := range []string{"ALTER DATABASE `garden` READ ONLY", "SET GLOBAL super_read_only"} {
		execute(mode + " = 1")
		if status, _, stderr := varve(t, "upgrade", "--yes"); status == 0 || !strings.Contains(stderr, mode+" = 0") {
			t.Errorf("status %d: %s", status, stderr)
		}
		if _, stdout, _ := varve(t, "upgrade", "--dry-run"); !strings.Contains(stdout, "Finalising turns on") {
			t.Errorf("it was finalised all the same: %s", stdout)
		}
		execute(mode + " = 0")
	}
	if status, stdout, stderr := varve(t, "upgrade", "--yes"); status != 0 {
		t.Error(stdout, stderr)
	}
	execute("select * from labels")
	execute("insert into labels (id, day, n) values (1000, '2031-01-01', 1000)")
}
