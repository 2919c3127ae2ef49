package wire_test

import (
	"context"
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
	"github.com/varvedb/varve/internal/tenant/quota"
)

func TestOverloadRefusesOnlyWhatCanBeSentAgain(t *testing.T) {
	const refused = "error 50001"
	r := newRig(t, wire.Config{})
	dial := func() *client { return r.dial("root@/d?multiStatements=true") }
	migration := dial().must("create table t (id int primary key)",
		"create procedure p() begin commit; insert into t values (4); insert into t values (5); end")
	open, calling := dial().must("begin", "insert into t values (1)"), dial().must("begin", "insert into t values (3)")
	holder := dial().must("select get_lock('job', 0)")
	dump := r.dial("root@/d?connectionAttributes=program_name:mysqldump")
	ctx, relieve := context.WithCancel(t.Context())
	quota.Overwhelm(ctx, r.engine.Shares())

	c := dial()
	for _, text := range []string{"insert into t values (-1)", "select * from t", "call p()", "begin; insert into t values (-1); commit"} {
		c.expect(refused, text)
	}
	c.must("rollback").expect(refused, "insert into t values (?)", -1)
	for _, begin := range []string{"begin", "set autocommit = 0"} {
		c.must(begin).expect(refused, "insert into t values (-1)")
		c.expect("(1)", "select 1")
		c.expect(refused, "commit")
	}
	halfway := dial().must("begin")
	halfway.expect(refused, "insert into t values (-1)")

	open.must("select * from t where id = 1", "commit; insert into t values (2)")
	open.expect(refused, "insert into t values (-1)")
	calling.must("call p()")
	holder.must("insert into t values (6)")
	migration.must("insert into t values (7)")
	dump.must("select * from t")
	dial().must("create user u", "create table other (id int primary key)")

	relieve()
	halfway.expect(refused, "insert into t values (-2)")
	halfway.must("rollback", "insert into t values (8)")
	dial().expect("(1) (2) (3) (4) (5) (6) (7) (8)", "select * from t")
}
