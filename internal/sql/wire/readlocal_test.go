package wire_test

import (
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

func TestADumpToolsReadLocalHoldsWritersOff(t *testing.T) {
	r := newRig(t, wire.Config{})
	writer := r.dial("root@/d").must("set lock_wait_timeout = 1",
		"create table t (id int primary key, v int)", "insert into t values (1, 10), (2, 20)")
	dump := r.dial("root@/d?connectionAttributes=program_name:mysqldump").must("lock tables t read local")
	dump.expect("(10)", "select v from t where id = 1")
	writer.expect("error 1205", "update t set v = v + 1")
	dump.expect("(20)", "select v from t where id = 2")
	dump.must("unlock tables")
	writer.must("update t set v = v + 1")
	dump.expect("(21)", "select v from t where id = 2")
}
