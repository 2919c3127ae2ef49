package wire_test

import (
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
)

func TestNothingRunsThatWasSentBehindASetupThatAFaultHasFailed(t *testing.T) {
	r, observer := newOpenerRig(t)
	observer.must("create procedure stops(out x int) set x = interrupted()")
	for _, setup := range []string{"set @x = interrupted()", "do get_lock('a', interrupted())", "select interrupted() into @x",
		"do @x := interrupted()", "create temporary table t as select interrupted() id", "do interrupted(); use d", "select last_insert_id(interrupted())",
		"set autocommit = 1, @x = interrupted()", "select interrupted()", "call stops(@x)", "insert into t values (interrupted())"} {
		r.dialRawWith(multiResults).expectAhead("1317 50001", setup, strayInsert)
		observer.expect("empty", "select * from t")

		heard := r.dialRawWith(multiResults)
		heard.expectAhead("1317", setup)
		heard.expectAhead("ok", "delete from t")
		heard.expectAhead("ok ok", "delete from t", "delete from t")
	}
	r.dialRaw().expectAhead("1298 1049 ok", "set time_zone = 'nonsense'", "use absent", strayInsert) // as in MySQL
	observer.must("begin", "select * from t for update")
	r.dialRaw().expectAhead("3572 [1]", "select id into @x from t for update nowait", "select 1")
}

func TestOnlyPlainStatementsRunBehindAPlainOneThatAFaultHasFailed(t *testing.T) {
	r, observer := newOpenerRig(t)
	observer.must("create table parent (id int primary key auto_increment)",
		"create trigger fails before insert on parent for each row set @x = interrupted()")
	const parent, count = "insert into parent values ()", "select count(*) from t"
	for _, child := range []string{"insert into t values (last_insert_id())", "insert into t values (@x)", "set @y = @x", "call ends()"} {
		r.dialRaw().expectAhead("1317 [0] 50001", parent, count, child)

		heard := r.dialRaw()
		heard.expectAhead("1317 [0]", parent, count)
		heard.expectAhead("ok ok", "set @y = @x", "set @y = @x")
	}
	observer.expect("empty", "select * from t")
}

func TestNoTriggerOrViewReadsWhatAFailedStatementWasToSet(t *testing.T) {
	r, observer := newOpenerRig(t)
	observer.must("create table parent (id int primary key auto_increment)",
		"create trigger fails before insert on parent for each row set @x = interrupted()",
		"create function recalled() returns int no sql return @x", "create view recalling as select recalled() id",
		"create table copies (id int)")
	const parent = "insert into parent values ()"
	for _, body := range []string{
		"set new.id = @x", "set new.id = last_insert_id()", "set new.id = @@identity", "set new.id = (select id from recalling)",
		"begin declare continue handler for sqlexception do 0; set new.id = @x; end",
	} {
		observer.must("create trigger copies before insert on copies for each row " + body)
		c := r.dialRaw()
		c.expectAhead("ok", "set @x = 7")
		c.expectAhead("1317 50001 50001 [0]", parent, "insert into copies values (0)", "insert into t select id from recalling", "select count(*) from t")
		observer.expect("empty", "select * from copies")

		c.expectAhead("ok", "insert into copies values (0)") // now that its client has heard
		observer.must("drop trigger copies", "delete from copies")
	}
}

func TestForwardedTriggersReadNothingThatAFailedStatementWasToSet(t *testing.T) {
	TestNoTriggerOrViewReadsWhatAFailedStatementWasToSet(t)
}

func TestASetupThatFailsInATransactionIsGuardedBeyondItsEnd(t *testing.T) {
	r, observer := newOpenerRig(t)
	c := r.dialRaw()
	c.expectAhead("ok ok", "set varve_store_timeout = 1", "begin")
	c.expectAhead("ok", strayInsert)
	observer.must("create database other", "create table other.t (id int)")
	observer.must("create function other.lost() returns int no sql begin signal sqlstate '40001' set mysql_errno = 50001; return 1; end")
	c.expectAhead("50001 ok 50001", "set @x = other.lost()", "rollback", "insert into t values (@x)")
	observer.expect("empty", "select * from t")
}

func TestNothingIsWrittenBehindAUseThatAFaultHasFailed(t *testing.T) {
	r, observer := newOpenerRig(t)
	ahead, forced, careful := r.dialRaw(), r.dialRaw(), r.dialRaw()
	for _, c := range []*rawClient{ahead, forced, careful} {
		c.expectAhead("ok", "set varve_store_timeout = 1")
	}
	r.store.SetFaults(simstore.Faults{Outage: simstore.Refuse})
	for observer.must("set varve_store_timeout = 1"); observer.run("use absent") == "error 1049"; { // until the lease has run out
	}
	ahead.expectAhead("50004 50001", "use absent", "select 1")
	forced.expectAhead("50004", "use absent")
	careful.expectAhead("50004", "use absent")
	r.store.SetFaults(simstore.Faults{})

	observer = r.dial("root@/d").must(strayInsert)
	forced.expectAhead("ok [1] [1]", "set varve_store_timeout = 30", "select 1", "select count(*) from t")
	forced.command("\x1f") // a reset keeps the database
	forced.expectAhead("50001", "drop table t")
	careful.expectAhead("ok ok ok", "set varve_store_timeout = 30", "use d", strayInsert)
	observer.expect("(2)", "select count(*) from t")
}

func TestForwardedSetupsThatHaveFailed(t *testing.T) {
	TestNothingRunsThatWasSentBehindASetupThatAFaultHasFailed(t)
	TestOnlyPlainStatementsRunBehindAPlainOneThatAFaultHasFailed(t)
}
