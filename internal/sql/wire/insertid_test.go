package wire_test

import (
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

// The reply to an INSERT that calls LAST_INSERT_ID(n) carries n, as does that to an UPDATE.
func TestTheReplyToAnInsertCarriesLastInsertID(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d").must("create table counter (name varchar(9) primary key, n int)")
	for want := int64(1); want <= 2; want++ {
		result, err := c.ExecContext(t.Context(),
			"insert into counter values ('invoice', last_insert_id(1)) on duplicate key update n = last_insert_id(n + 1)")
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := result.LastInsertId(); got != want {
			t.Errorf("the reply has the number %d, want %d", got, want)
		}
	}
}

func TestOnlyAnInsertReportsAnID(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d").must("create table a (id int primary key auto_increment, n int)",
		"create procedure p() insert into a (n) values (1)")
	for _, query := range []string{"call p()", "insert into a select 1, 1 on duplicate key update n = 2"} {
		result, err := c.ExecContext(t.Context(), query)
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := result.LastInsertId(); got != 0 {
			t.Errorf("%s: the reply has the number %d", query, got)
		}
	}
}
