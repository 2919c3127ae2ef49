//go:build slow

package server_test

import (
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tool/check"
)

func TestSlowANodeCleansADatabaseThatNoClientOpens(t *testing.T) {
	t.Parallel()
	ctx, bucket := t.Context(), simstore.NewMemory()
	cfg := config(bucket, "127.0.0.1:0", "")
	cfg.Retention = time.Minute // the first node stores it, for a round every five seconds
	first, err := startWith(ctx, t, cfg)
	must(t, err)
	first.Close()
	dropColumnWithoutStripping(t, bucket)

	env := dbtest.NewEnv(t, bucket)
	id, err := check.Find(ctx, env, "d")
	must(t, err)
	hasLeftovers := func() (bool, error) {
		m, err := manifest.Newest(ctx, env.Store, id)
		must(t, err)
		state, _, err := db.Peek(ctx, env, m)
		if err != nil {
			return false, err
		}
		defer state.Close()
		return storage.HasLeftovers(ctx, state)
	}
	if found, err := hasLeftovers(); !found || err != nil {
		t.Fatalf("there is nothing to clean (%v)", err)
	}
	_, err = startWith(ctx, t, cfg)
	must(t, err)
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		found, err := hasLeftovers() // which fails if the log moves on meanwhile
		if err == nil && !found {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the dropped column is still in its row (%v)", err)
		}
	}
}

// dropColumnWithoutStripping makes the database d on a node that has no collector, and stops its background work first.
func dropColumnWithoutStripping(t *testing.T, bucket objstore.Bucket) {
	engine, node := sqltest.NewEngineOn(t, bucket)
	defer node.Close()
	defer engine.Close()
	s := engine.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
	defer s.Close()
	run := func(queries ...string) {
		for _, query := range queries {
			_, err := s.Query(query)
			must(t, err)
		}
	}
	run("create database d", "use d", "create table t (id int primary key, s text)", "insert into t values (1, 'x')")
	d, err := engine.Open(sql.NewContext(t.Context(), sql.WithSession(s.Library())), "d")
	must(t, err)
	d.Close()
	run("alter table t drop s")
}
