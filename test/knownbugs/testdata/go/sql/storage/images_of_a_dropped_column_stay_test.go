package storage_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
)

// docs/promises.md: "What is deleted leaves the store in the end". Setting the column to NULL is the control.
func TestKnownBugTheImagesOfADroppedColumnLeaveTheStore(t *testing.T) {
	for name, removal := range map[string]string{"set to NULL": "update photos set image = null", "dropped": "alter table photos drop column image"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := &fixture{client: &client{t: t}, bucket: simstore.NewMemory()}
				env := dbtest.NewEnv(t, f.bucket)
				engine, node := sqltest.NewEngineIn(t, env)
				names := system.NewCache(system.Local{Opener: node}, env.Clock)
				defer names.Close()
				f.engine = engine
				f.client = f.connect()
				f.exec("create database d", "create table photos (id int primary key, image longblob)",
					"insert into photos values (1, repeat('x', 100000))", removal)
				defer lifecycle.Start(lifecycle.Config{Env: env, Host: node, System: names, Retention: 24 * time.Hour}).Close()
				for range 20 {
					time.Sleep(24 * time.Hour)
					f.exec("select count(*) from photos")
				}
				for after := ""; ; {
					entries, err := f.bucket.List(t.Context(), "", after, objstore.MaxBatch)
					if err != nil {
						t.Fatal(err)
					}
					if len(entries) == 0 {
						return
					}
					for _, entry := range entries {
						if strings.Contains(entry.Name, "/blob/") {
							t.Errorf("after 20 days, with a retention of one, the store still has %s", entry.Name)
						}
					}
					after = entries[len(entries)-1].Name
				}
			})
		})
	}
}
