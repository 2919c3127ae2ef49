package wire_test

import (
	"testing"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/wire"
)

// A node of an earlier build would run the session's statements unconfined, or forget that it is confined.
func TestAnImportsSessionInvolvesNoEarlierBuild(t *testing.T) {
	r := &rig{t: t}
	front, _, _ := sqltest.NewOlderEngines(t, simstore.NewMemory(), version.ConfinedImports)
	r.listen(wire.Config{Engine: front})
	forwarded := r.dial("root@/").must("create database d", "create table d.t (id int)", "insert into d.t values (1)")
	forwarded.expect("error 1235", "set varve_import_into = 'd'")

	confined := r.dial("root@/").must("set varve_import_into = 'd'")
	confined.expect("error 1235", "delete from d.t")
	forwarded.expect("(1)", "select * from d.t")
}
