package wire_test

import "testing"

func TestKnownBugATriggerReadsNoVariableThatAFailedTriggerWasToSet(t *testing.T) {
	r, observer := newOpenerRig(t)
	observer.must("create table parent (id int)",
		"create trigger sets before insert on parent for each row set @x = interrupted()",
		"create trigger copies before insert on t for each row set new.id = @x")
	c := r.dialRaw()
	c.expectAhead("ok", "set @x = 7")
	c.Write(queryPackets("insert into parent values (1)", "insert into t values (0)"))
	c.read()
	c.read()
	// Shows as: the write committed (7)
	if got := observer.run("select id from t"); got != "empty" {
		t.Errorf("the write committed %s", got)
	}
}
