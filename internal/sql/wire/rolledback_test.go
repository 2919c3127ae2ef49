package wire_test

import (
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/wire"
)

func TestNumbersThatWereRolledBackAreNotGivenAgainAfterACleanClose(t *testing.T) {
	r := newRig(t, wire.Config{})
	c := r.dial("root@/d").must("create table tickets (id int auto_increment primary key)")
	for _, want := range []string{"(1)", "(2)", "(3)"} {
		c.must("begin", "insert into tickets values ()", "rollback")
		if got := c.run("select last_insert_id()"); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		for _, id := range r.node.Held() {
			if id == base.SystemDatabase {
				continue
			}
			r.node.Release(id)
			if err := r.node.Released(t.Context(), id); err != nil {
				t.Fatal(err)
			}
		}
	}
}
