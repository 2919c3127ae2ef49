package wire_test

import (
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

// Cascades may take the first rows, and an order like this one cannot be made again, so every row is kept.
func TestKnownBugDeleteInRandomOrderSortsOnlyItsFirstRowsThoughItCascades(t *testing.T) {
	// Shows as: limit 2: got error 3170
	r, _, c := withTenant(t, wire.Config{})
	r.engine.SetOperatorBytes(0) // as on a node with no disk
	c.must("create table tree (id int primary key, up int, foreign key (up) references tree (id) on delete cascade)",
		"insert into tree "+thousand+"select i, null from n",
		"set @v = cast(repeat('x', 3e5) as binary)") // so the keys of all the rows do not fit
	c.expect("ok", "delete from tree order by concat(rand(), @v) limit 2")
}
