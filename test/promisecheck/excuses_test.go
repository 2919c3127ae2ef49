package main

import "testing"

func TestOnlyAFailedTransactionThatOptedInMayReadWhatNeverCommits(t *testing.T) {
	defer func(was bool) { *excuse = was }(*excuse)
	uncommitted, stale := Read{K: 1, Ver: 2, By: 9, Sent: 33}, Read{K: 1, Ver: 0}
	duplicateAt := func(start int64) []Step { return []Step{{"INSERT", start, start + 1, "Error: Duplicate entry", 1062}} }
	for _, c := range []struct {
		name    string
		excused bool
		read    Read
		reader  Entry
	}{
		{"pipelined, and refused", true, uncommitted, Entry{DB: "piped", Kind: "hot row", Outcome: refused}},
		{"pipelined, and in doubt", true, uncommitted, Entry{DB: "piped", Kind: "hot row", Outcome: unknown}},
		{"provisional, and refused", true, uncommitted, Entry{DB: "main", Kind: "hot row", Outcome: refused, Hasty: true}},
		{"another database", false, uncommitted, Entry{DB: "main", Kind: "hot row", Outcome: refused}},
		{"a COMMIT that succeeded", false, uncommitted, Entry{DB: "piped", Kind: "hot row", Outcome: committed}},
		{"a ROLLBACK that succeeded", false, uncommitted, Entry{DB: "piped", Kind: "hot row", Outcome: rolledBack}},
		{"a session that opted out", false, uncommitted, Entry{DB: "piped", Kind: "hot row", Outcome: refused, Durable: true}},
		{"READ ONLY", false, uncommitted, Entry{DB: "piped", Kind: "read: START TRANSACTION READ ONLY", Outcome: refused}},
		{"an autocommit read", false, uncommitted, Entry{DB: "piped", Kind: "read: ", Outcome: refused}},
		{"an autocommit CALL", false, uncommitted, Entry{DB: "piped", Kind: "CALL", Outcome: refused}},
		{"a duplicate key afterwards", false, uncommitted, Entry{DB: "piped", Kind: "constrained", Outcome: refused, Steps: duplicateAt(35)}},
		{"a duplicate key before", true, uncommitted, Entry{DB: "piped", Kind: "constrained", Outcome: refused, Steps: duplicateAt(31)}},
		{"a stale read", false, stale, Entry{DB: "piped", Kind: "hot row", Outcome: refused}},
	} {
		db, stored := c.reader.DB, []Read{{K: 1, Ver: 1, By: 1}}
		c.reader.Type, c.reader.ID, c.reader.Start, c.reader.End = "txn", 2, 30, 40
		record := []*Entry{
			{Type: "txn", DB: db, ID: 1, Start: 10, End: 20, Outcome: committed, Writes: []int64{1}},
			&c.reader,
			{Type: "final", DB: db, Kind: "log", Reads: stored},
			{Type: "final", DB: db, Kind: "rows", Reads: stored},
			{Type: "final", DB: db, Kind: "auto"},
		}
		passes := func(excusing bool, r Read) bool {
			*excuse, c.reader.Reads = excusing, []Read{r}
			return judge(record).report() == 0
		}
		if !passes(false, stored[0]) {
			t.Errorf("%s: a read of what was committed breaks a rule", c.name)
		}
		if passes(false, c.read) {
			t.Errorf("%s: excused without the flag", c.name)
		}
		if got := passes(true, c.read); got != c.excused {
			t.Errorf("%s: excused is %v", c.name, got)
		}
	}
}
