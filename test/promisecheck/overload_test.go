package main

import "testing"

func TestAFloodExcusesOnlyTheRefusalOfANewTransactionInALargePool(t *testing.T) {
	for _, c := range []struct {
		excused bool
		db, sql string
		code    int
		reads   []Read
	}{
		{true, "main", "UPDATE reg", 50001, nil},
		{false, "quiet0", "UPDATE reg", 50001, nil},
		{false, "main", "UPDATE reg", 50001, []Read{{Sent: 1}}},
		{false, "main", "COMMIT", 50001, nil},
		{false, "main", "CALL bump", 50002, nil},
	} {
		v := judge([]*Entry{{Type: "flood"}})
		v.errors(&Entry{Type: "txn", DB: c.db, Reads: c.reads, Steps: []Step{{c.sql, 2, 3, "Error: the node is overloaded", c.code}}})
		if excused := len(v.broken) == 0; excused != c.excused {
			t.Errorf("%+v: the judge found %v", c, v.broken)
		}
	}
}

func TestAFloodDoesNotExcuseTheRefusalOfASecondWrite(t *testing.T) {
	begin, insert := Step{SQL: "BEGIN"}, Step{SQL: "INSERT INTO marks"}
	refusal := Step{insert.SQL, 2, 3, "Error: the node is overloaded", 50001}
	for excused, steps := range map[bool][]Step{true: {begin, refusal}, false: {begin, insert, refusal}} {
		v := judge([]*Entry{{Type: "flood"}})
		v.errors((&Entry{Type: "batch", DB: work, Steps: steps}).withOnlyFailures())
		if excused != (len(v.broken) == 0) {
			t.Errorf("%v: the judge found %v", steps, v.broken)
		}
	}
}
