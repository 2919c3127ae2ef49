package main

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/objstore/stores"
	"github.com/varvedb/varve/internal/server"
)

func TestGlobalVariablesHideNothingFromAnImport(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	bucket, err := stores.Open(t.Context(), "file://"+t.TempDir())
	must(err)
	p, err := server.Start(t.Context(), server.Config{
		Bucket: bucket, Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", MemoryBytes: 256 << 20, MaxConnections: 100,
		Options: dbtest.Unpaced(), Logger: slog.New(slog.DiscardHandler),
	})
	must(err)
	defer p.Close()
	t.Setenv(rootPasswordVariable, "")
	pool, err := adminOptions{server: p.MySQLAddr.String(), user: "root"}.connect(nil)
	must(err)
	defer pool.Close()
	_, err = pool.Exec("set global sql_select_limit = 0")
	must(err)
	defer pool.Exec("set global sql_select_limit = default") // it belongs to the process

	const dump = "CREATE TABLE p (id int primary key); CREATE TABLE c (p int, foreign key (p) references p (id)); INSERT INTO c VALUES (9);"
	path := filepath.Join(t.TempDir(), "shop.sql")
	must(os.WriteFile(path, []byte(dump), 0o600))
	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetArgs([]string{"import", "shop", path, "--server", p.MySQLAddr.String()})
	if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "foreign key") {
		t.Errorf("a row with no parent gave %v", err)
	}
}
