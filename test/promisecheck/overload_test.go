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
