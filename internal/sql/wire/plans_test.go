package wire_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

func TestTheStatementsOfAPacketArePlannedOnce(t *testing.T) {
	r := newRig(t, wire.Config{})
	c := r.dial("root@/d?multiStatements=true").must("create table t (id int primary key, n bigint)", "insert into t values (1, 0)")
	const sale = "BEGIN; SELECT n INTO @n FROM t WHERE id = 1 FOR UPDATE; UPDATE t SET n = @n + %d WHERE id = 1 AND ';' <> ''; COMMIT;"
	before := r.engine.Stats().Plans
	for i := range 10 {
		c.must(fmt.Sprintf(sale, i+1))
	}
	c.must("begin;" + strings.Repeat("update t set n = n + 100 where id = 1;", 1000) + "commit") // longer than any text that is cached
	if plans := r.engine.Stats().Plans - before; plans != 3 {
		t.Errorf("three statements had %d plans", plans)
	}
	c.expect("(100055)", "select n from t")
}

// A statement that has a version comment is planned afresh.
func TestASharedPlanFollowsTheTypesOfUserVariables(t *testing.T) {
	r := newRig(t, wire.Config{})
	r.dial("root@/d").must("create table t (id int primary key, name varchar(8), key (name))", "insert into t values (1, '1.0'), (2, 'a'), (3, '1')")
	values := []string{"1", "null", "'1'", "1.0", "1.50", "1e0", "~0", "1 / 3", "'A'", "'A' collate utf8mb4_bin", "_latin1'A'", "x'41'", "date '2027-01-04'"}
	for _, query := range []string{"@v", "@v + 1", "@v - 2", "@v / 7", "@v = 'a'", "collation(@v)", "group_concat(id order by id) from t where name = @v"} {
		for _, earlier := range values {
			first, second := r.dial("root@/d").must("set @v = "+earlier), r.dial("root@/d")
			for _, value := range values {
				first.run("select " + query)
				second.must("set @V = "+value).expect(second.run("select /*! */ "+query), "select "+query)
			}
		}
	}
}
