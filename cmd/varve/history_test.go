package main

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/stores"
	"github.com/varvedb/varve/internal/server"
	"github.com/varvedb/varve/internal/tool/check"
)

// TestHistoryCommands goes through an accident as an operator would.
func TestHistoryCommands(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	store := "file://" + t.TempDir()
	bucket, err := stores.Open(t.Context(), store)
	must(err)
	p, err := server.Start(t.Context(), server.Config{
		Bucket: bucket, Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", MemoryBytes: 256 << 20, MaxConnections: 10,
		Options: dbtest.Unpaced(), Logger: slog.New(slog.DiscardHandler),
	})
	must(err)
	defer p.Close()
	t.Setenv("VARVE_SERVER", p.MySQLAddr.String())
	t.Setenv("VARVE_STORE", store)
	t.Setenv(rootPasswordVariable, "")

	pool, err := adminOptions{server: p.MySQLAddr.String(), user: "root"}.connect(nil)
	must(err)
	defer pool.Close()
	pool.SetMaxOpenConns(1)
	query := func(statements ...string) (last string) {
		t.Helper()
		for _, s := range statements[:len(statements)-1] {
			_, err := pool.Exec(s)
			must(err)
		}
		must(pool.QueryRow(statements[len(statements)-1]).Scan(&last))
		return last
	}
	varve := func(want string, args ...string) string {
		t.Helper()
		var out bytes.Buffer
		root := newRootCommand()
		root.SetOut(&out)
		root.SetArgs(args)
		if err := root.ExecuteContext(t.Context()); err != nil {
			out.WriteString("failed: " + err.Error())
		}
		if !strings.Contains(out.String(), want) {
			t.Fatalf("varve %s printed %s, without %q", args, &out, want)
		}
		return out.String()
	}

	before := query("create database shop", "create table shop.photo (id int primary key, title text, image longblob, key (title(9)))",
		"insert into shop.photo values (1, 'fern', repeat('x', 3000000))", "select last_commit_time()")
	query("drop table shop.photo", "select 1")
	varve("the valid range is", "restore", "shop", "--to", "2001-01-01T00:00:00Z", "--as", "fixed")
	varve("is not a time", "restore", "shop", "--to", "noon", "--as", "fixed")
	varve("Incorrect database name", "branch", "shop", "--as", "a/b")
	varve("fixed is ready", "restore", "shop", "--to", before, "--as", "fixed")
	spaced := strings.NewReplacer("T", " ", "Z", "").Replace(before)
	varve("spaced is ready", "restore", "shop", "--to", spaced, "--as", "spaced")
	varve("lately is ready", "restore", "shop", "--to", "1us", "--as", "lately")
	if tables := query("select group_concat(table_schema order by 1) from information_schema.tables where table_name = 'photo'"); tables != "fixed,spaced" {
		t.Errorf("the table is in %s", tables)
	}
	varve("the valid range is", "restore", "shop", "--to", "15d", "--as", "expired")
	varve("is not a time", "restore", "shop", "--to", "-10m", "--as", "future")
	query("drop database spaced", "drop database lately", "create user ops identified by 'pw'", "grant super on *.* to ops", "select 1")
	varve("Access denied for user 'ops'", "top", "--user", "ops")
	t.Setenv(passwordVariable, "pw")
	varve("insert into shop.photo values (?, ?, repeat(?, ?))", "top", "shop", "--user", "ops", "--since-start")
	t.Setenv(passwordVariable, "")
	varve("database exists", "rename", "fixed", "shop")
	varve("now called shop", "rename", "fixed", "shop", "--replace")
	varve("staging is ready", "branch", "shop", "--as", "staging")
	varve("is 72h", "retain", "staging", "72h")
	varve("dropped", "history", "shop")
	varve("broken is back", "undrop", "shop", "--as", "broken")
	if got := query("select length(image) from staging.photo where title = 'fern'"); got != "3000000" {
		t.Errorf("the image has %s bytes", got)
	}

	var report check.Report
	must(json.Unmarshal([]byte(varve("", "check", "staging", "--json")), &report))
	if report.Rows != 1 || report.Entries != 1 || report.Shared.Bytes < 3000000 || len(report.Problems) > 0 {
		t.Errorf("check gave %+v", report)
	}
	varve("no corruption found", "check", "broken", "--deep")
	varve(`"ancestors"`, "inspect", "staging")

	p.Close()
	objects, err := bucket.List(t.Context(), "", "", objstore.MaxBatch)
	must(err)
	for _, o := range objects {
		if kind := strings.Split(o.Name, "/")[1]; kind != "probe" && !strings.HasPrefix(o.Name, "probe") {
			if out := varve("", "inspect", o.Name, "--contents"); strings.Contains(out, "failed: ") {
				t.Errorf("%s: %s", o.Name, out)
			}
		}
	}
	stray := t.TempDir() + "/stray"
	must(os.WriteFile(stray, []byte("VPAK and then nonsense"), 0o600))
	varve("checksum", "inspect", stray, "--store=")
}
