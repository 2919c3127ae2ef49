package main

import (
	"fmt"
	"time"
)

const staysLost = "a lost transaction stays lost"

// optional are statements whose errors an application may catch, since in MySQL they cannot end its transaction.
var optional = []struct {
	q        string
	usesRows bool
}{
	{"SELECT COUNT(*) FROM flags", true},
	{"SELECT n FROM flags WHERE n = 1", true},
	{"SET @n = (SELECT COUNT(*) FROM flags)", true},
	{"SELECT COUNT(*) INTO @n FROM flags", true},
	{"EXPLAIN SELECT n FROM flags", false},
	{"SHOW TABLES", false},
	{"SAVEPOINT idle", false},
	{"SELECT COUNT(*) FROM information_schema.TABLES WHERE TABLE_SCHEMA = DATABASE()", false},
	{"SELECT 1", false},
}

// careless raises two keys in one transaction, and goes on to its commit after every error that the rule lets it ignore.
// What it is told is judged here, and what was applied is judged as for any other transaction.
func (w *worker) careless() {
	e := w.begin("txn", "careless")
	open, end := "BEGIN", "COMMIT"
	if w.one(3) {
		open, end = "SET autocommit = 0", []string{"COMMIT", "SET autocommit = 1"}[w.IntN(2)]
		defer func() {
			defer save(w.begin("other", "tidy"))
			w.dead = w.dead || w.exec("ROLLBACK") != nil || w.exec("SET autocommit = 1") != nil
		}()
	}
	mustFail := func(q string) error {
		wasLost := w.lost
		err := w.exec(q)
		if wasLost {
			observe(staysLost, fmt.Sprint(e.DB, " ", e.ID, " on node", e.Node, ": ", q), map[bool]string{true: "ran", false: "refused"}[err == nil], "refused")
		}
		return err
	}
	// write says whether the transaction is worth going on with.
	write := func(k int64) bool {
		err := mustFail(fmt.Sprintf("UPDATE reg SET ver = ver + 1, writer = %d WHERE k = %d", e.ID, k))
		if err == nil {
			e.Writes = append(e.Writes, k)
		}
		return !w.dead && (w.lost || !ended(err))
	}
	a, b := w.twoKeys()
	goesOn := w.exec(open) == nil && write(a)
	for i := w.IntN(3); i >= 0 && goesOn; i-- {
		rest(time.Duration(w.IntN(500)) * time.Millisecond)
		if o := optional[w.IntN(len(optional))]; o.usesRows {
			mustFail(o.q)
		} else {
			w.exec(o.q)
		}
		goesOn = !w.dead
	}
	if goesOn && write(b) {
		w.finish(mustFail(end))
		return
	}
	e.Outcome = refused
	save(e)
}
