package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-sql-driver/mysql"
)

// The database work has patient clients at whom nobody aims a KILL, so some errors that are fair elsewhere are wrong there.
// Most of its transactions are batches: each adds a known number of rows under its id, and those are counted at the end.
const work = "work"

var workSchema = []string{
	"CREATE TABLE marks (id BIGINT, n INT, PRIMARY KEY (id, n))",
	"CREATE TABLE orders (id BIGINT PRIMARY KEY, seen INT NOT NULL DEFAULT 0)",
	"CREATE TABLE child (id BIGINT, n INT, parent INT, PRIMARY KEY (id, n), FOREIGN KEY (parent) REFERENCES ctr (k))",
	"CREATE TABLE queue (id BIGINT PRIMARY KEY)",
	"CREATE TABLE done (id BIGINT PRIMARY KEY, job BIGINT)",
	"CREATE TABLE altered (id BIGINT, n INT, PRIMARY KEY (id, n))",
	"CREATE TABLE album (n BIGINT AUTO_INCREMENT PRIMARY KEY, id BIGINT)",
	"CREATE TABLE photo (n BIGINT PRIMARY KEY, id BIGINT, data LONGBLOB)",
	"CREATE TABLE front (id BIGINT, n INT, PRIMARY KEY (id, n))",
	"CREATE TABLE back LIKE front",
	"CREATE TABLE nums (n INT PRIMARY KEY)",
	"INSERT INTO nums SELECT n FROM bulk WHERE n <= 300",
	"CREATE TABLE mutex (k INT PRIMARY KEY)",
	"INSERT INTO mutex VALUES (0)",
	"CREATE PROCEDURE slow(w BIGINT, s INT) BEGIN INSERT INTO marks VALUES (w, 0); SELECT SLEEP(s) INTO @slept; INSERT INTO marks VALUES (w, 1); END",
}

const batchQuery = "SELECT 0, COUNT(*), id FROM (SELECT id FROM marks UNION ALL SELECT id FROM orders UNION ALL SELECT id FROM child " +
	"UNION ALL SELECT id FROM queue UNION ALL SELECT job FROM done UNION ALL SELECT id FROM done UNION ALL SELECT id FROM altered " +
	"UNION ALL SELECT id FROM front UNION ALL SELECT id FROM back " +
	"UNION ALL SELECT id FROM album UNION ALL SELECT p.id FROM photo p JOIN album a ON a.n = p.n AND a.id = p.id) x GROUP BY id"

// disorderQuery finds each call of slow whose second row is stored without its first.
const disorderQuery = "SELECT 0, 0, id FROM marks GROUP BY id HAVING MIN(n) = 1"

func startWork() {
	const ms = time.Millisecond
	spawn(2, work, 100*ms, mix(true))
	spawn(1, work, 1500*ms, (*worker).bulk)
	spawn(8, work, 30*ms, (*worker).crowd)
	spawn(1, work, 3000*ms, (*worker).loadData)
	spawn(2, work, 100*ms, (*worker).produce)
	spawn(4, work, 100*ms, (*worker).consume)
	spawn(2, work, 4000*ms, (*worker).longStatement)
	spawn(2, work, 1000*ms, (*worker).longReader)
	spawn(2, work, 2000*ms, (*worker).idleWriter)
	spawn(1, work, 4000*ms, (*worker).alter)
	spawn(2, work, 100*ms, (*worker).order)
	spawn(2, work, 50*ms, (*worker).witness)
	spawn(1, work, 700*ms, (*worker).photo)
	spawn(1, work, 5000*ms, (*worker).hugeStatement)
	spawn(3, work, 200*ms, (*worker).rowMutex)
	spawn(3, "", 100*ms, func(w *worker) {
		w.db = work // for the record only: the session has no current database, so its lock is global
		w.locked("work.by_global", globalK, "SELECT GET_LOCK('g', 5)", "SELECT RELEASE_LOCK('g')")
	})
	spawn(1, "main", 100*ms, (*worker).rival)
	spawn(1, "piped", 100*ms, (*worker).rival)
	spawn(2, "main", 1000*ms, (*worker).lockedReader)
	spawn(1, "main", 300*ms, (*worker).preparedElsewhere)
	spawn(1, "", 6000*ms, (*worker).replace)
	spawn(1, "", 300*ms, (*worker).refusals)
	for _, q := range timedStatements {
		spawn(1, timed, 1500*ms, func(w *worker) { w.timed(q) })
	}
}

func (w *worker) batch(kind string, rows int64) *Entry {
	e := w.begin("batch", kind)
	e.Rows = rows
	return e
}

// transact runs some steps between BEGIN and COMMIT, and notes the outcome.
func (w *worker) transact(steps ...func() error) {
	err := w.exec("BEGIN")
	for i := 0; i < len(steps) && err == nil; i++ {
		err = steps[i]()
	}
	if err != nil {
		w.abandon(err)
		return
	}
	w.finish(w.exec("COMMIT"))
}

func (w *worker) step(q string, args ...any) func() error {
	return func() error { return w.do(q, args...) }
}

func (w *worker) pause(upTo time.Duration) func() error {
	return func() error {
		rest(time.Duration(w.Int64N(int64(upTo))))
		return nil
	}
}

// rival takes the global lock's name in its own database. It holds that for as long as its reads succeed.
func (w *worker) rival() {
	hold := w.begin("other", "work.by_global")
	defer save(hold)
	if v, err := w.value("SELECT GET_LOCK('g', 5)"); v != "1" {
		w.dead = err != nil
		return
	}
	hold.Type, hold.DB, hold.Start = "hold", work, now()
	hold.End = hold.Start
	for range 1 + w.IntN(6) {
		rest(time.Duration(w.IntN(400)) * time.Millisecond)
		sent := now()
		if w.exec("SELECT k FROM reg WHERE k = 0") == nil {
			hold.End = sent
		}
	}
	w.dead = w.dead || w.exec("SELECT RELEASE_LOCK('g')") != nil
}

// crowd raises the tally. A named-lock function keeps some of its transactions from being replayed.
func (w *worker) crowd() {
	e := w.begin("txn", "increment")
	e.Writes = []int64{tallyK}
	first := "SELECT 1"
	if w.one(2) {
		e.Kind, first = "increment with no replay", "SELECT IS_FREE_LOCK('unused')"
	}
	w.transact(w.step(first), w.step("UPDATE ctr SET ver = ver + 1 WHERE k = ?", tallyK), w.step("INSERT INTO log VALUES (?, ?, 0)", e.ID, tallyK))
}

// loadData loads rows whose parent is the busy tally.
func (w *worker) loadData() {
	e := w.batch("LOAD DATA", 1+w.Int64N(3000))
	var file strings.Builder
	for n := range e.Rows {
		fmt.Fprintf(&file, "%d\t%d\t%d\n", e.ID, n, tallyK)
	}
	name := fmt.Sprint(e.ID)
	mysql.RegisterReaderHandler(name, func() io.Reader { return strings.NewReader(file.String()) })
	defer mysql.DeregisterReaderHandler(name)
	w.finish(w.exec("LOAD DATA LOCAL INFILE 'Reader::" + name + "' INTO TABLE child"))
}

// A job counts as its producer's row whether it is still queued or is done, so one that is done twice counts twice.
func (w *worker) produce() {
	w.finish(w.do("INSERT INTO queue VALUES (?)", w.batch("enqueue", 1).ID))
}

func (w *worker) consume() {
	e := w.batch("SKIP LOCKED", 0)
	w.transact(func() error {
		job, err := w.value("SELECT id FROM queue ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
		if err != nil || job == "" {
			return err
		}
		e.Rows = 1
		if err := w.exec("DELETE FROM queue WHERE id = " + job); err != nil {
			return err
		}
		return w.do("INSERT INTO done VALUES (?, ?)", e.ID, num(job))
	})
}

// longStatement runs for longer than a move or a stopping node likes to wait.
func (w *worker) longStatement() {
	asked := w.begin("other", "introduce")
	id, err := w.value("SELECT CONNECTION_ID()")
	save(asked)
	if err != nil {
		return
	}
	seconds := 1 + w.IntN(14)
	if w.one(3) {
		defer save(w.begin("other", "long statement"))
		w.e.Connection = id
		if v, err := w.value(fmt.Sprint("SELECT SLEEP(", seconds, ") FROM reg WHERE k = 0")); err == nil {
			observe("a long statement is answered in full", fmt.Sprint(w.e.ID), v, "0")
		}
		return
	}
	e := w.batch("long statement", 2)
	e.Connection = id
	w.finish(w.exec(fmt.Sprintf("CALL slow(%d, %d)", e.ID, seconds)))
}

// longReader keeps a snapshot while the database changes, and has not said that it only reads.
func (w *worker) longReader() {
	w.begin("txn", "long reader")
	all := func() error { return w.read("SELECT k, ver, writer FROM reg; " + bulkQuery) }
	w.transact(func() error { return w.read(bulkQuery) }, w.pause(30*time.Second), all)
}

func (w *worker) idleWriter() {
	e := w.batch("idle beside ALTER", 2)
	w.transact(w.step("INSERT INTO altered (id, n) VALUES (?, 0)", e.ID), w.pause(5*time.Second), w.step("INSERT INTO altered (id, n) VALUES (?, 1)", e.ID))
}

const alterPrefix = "ALTER TABLE altered "

func (w *worker) alter() {
	defer save(w.begin("probe", "alter"))
	w.exec("SET lock_wait_timeout = 4")
	w.e.Got = alterPrefix + []string{"FORCE", "ADD c INT DEFAULT 1", "DROP c", "ADD KEY kn (n)", "DROP KEY kn", "MODIFY n BIGINT", "MODIFY n INT"}[w.IntN(7)]
	w.e.Outcome = outcome(w.exec(w.e.Got))
}

var lastOrder atomic.Int64

// order settles an unknown outcome as docs/errors.md says: it tries again, and takes 1062 for success.
func (w *worker) order() {
	e := w.batch("order", 1)
	lastOrder.Store(e.ID)
	doubt := false
	for {
		err := w.do("INSERT INTO orders (id) VALUES (?)", e.ID)
		if doubt && code(err) == 1062 {
			err = nil
		}
		doubt = doubt || outcome(err) == unknown
		if err == nil || !doubt {
			w.finish(err)
			return
		} else if w.dead || stopped() {
			e.Outcome = unknown
			save(e)
			return
		}
		rest(100 * time.Millisecond)
	}
}

// witness learns of an order that may still be in flight, from an error or a count. The order must then exist.
func (w *worker) witness() {
	id := lastOrder.Load()
	e := w.begin("other", "witness")
	defer save(e)
	if w.exec("BEGIN") != nil {
		return
	}
	way := w.IntN(3)
	err := w.do([]string{"INSERT INTO orders (id) VALUES (?)", "INSERT IGNORE INTO orders (id) VALUES (?)", "UPDATE orders SET seen = seen + 1 WHERE id = ?"}[way], id)
	seen := code(err) == 1062
	if err == nil && way > 0 {
		n, _ := w.last.RowsAffected()
		seen = n == int64(way-1)
	}
	if seen {
		e.Type, e.After = "witness", id
	}
	w.dead = w.dead || w.exec("ROLLBACK") != nil
}

func (w *worker) photo() {
	e := w.batch("photo", 2)
	w.transact(w.step("INSERT INTO album (id) VALUES (?)", e.ID), func() error {
		data := image(e.ID)
		return w.exec("INSERT INTO photo VALUES (LAST_INSERT_ID(), ?, ?)", e.ID, data[:min(len(data), 200_000)])
	})
}

func (w *worker) hugeStatement() {
	e := w.batch("huge statement", 1)
	size := 1 + w.IntN(12<<20)
	w.finish(w.exec(fmt.Sprintf("INSERT INTO marks SELECT %d, 0 FROM DUAL WHERE LENGTH('%s') = %d", e.ID, strings.Repeat("x", size), size)))
}

// rowMutex locks a row that nobody changes. If its transaction commits, nobody else can have held that row meanwhile.
func (w *worker) rowMutex() {
	e, hold := w.batch("row mutex", 1), &Entry{Type: "hold", Kind: "FOR UPDATE", DB: w.db, Node: w.node + 1}
	w.transact(func() error {
		_, err := w.value("SELECT k FROM mutex WHERE k = 0 FOR UPDATE")
		hold.Start = now()
		return err
	}, w.pause(300*time.Millisecond), w.step("INSERT INTO marks VALUES (?, 0)", e.ID))
	if e.Outcome == committed {
		hold.ID, hold.End = e.ID, e.Ending
		save(hold)
	}
}

// lockedReader reads as a dump does. All that it reads is judged as one transaction, since it is one snapshot.
func (w *worker) lockedReader() {
	w.begin("txn", "read: LOCK TABLES")
	err := w.exec("LOCK TABLES idle READ LOCAL") // so the tables that it reads go on changing
	for i := 0; i < 3 && err == nil; i++ {
		err = w.readSome()
		rest(time.Duration(w.IntN(500)) * time.Millisecond)
		if err == nil {
			err = w.exec([]string{"COMMIT", "ROLLBACK", "SELECT 1"}[w.IntN(3)])
		}
	}
	w.finish(err)
	w.dead = w.dead || w.exec("UNLOCK TABLES") != nil
}

func (w *worker) preparedElsewhere() {
	defer save(w.begin("other", "prepared"))
	here, there := databases[w.IntN(4)], databases[w.IntN(4)]
	if w.exec("USE "+here) != nil || w.exec("PREPARE p FROM 'SELECT name FROM whose'") != nil || w.exec("USE "+there) != nil {
		return
	}
	rest(time.Duration(w.IntN(2000)) * time.Millisecond)
	if v, err := w.value("EXECUTE p"); err == nil {
		observe("a prepared statement keeps its database", fmt.Sprint(w.e.ID), v, here)
	}
}

// replaced lists what the database of that name may hold.
var replaced = []string{"absent"}

// replace imports a dump over the last one, writes to the result, and repeats the command, which must keep that write.
func (w *worker) replace() {
	const rows = 20_000
	id, path := lastID.Add(1), the.dir+"/dump.sql"
	var dump strings.Builder
	dump.WriteString("CREATE TABLE t (n INT PRIMARY KEY, id BIGINT, KEY (id));\n")
	for n := range rows {
		fmt.Fprintf(&dump, "INSERT INTO t VALUES (%d,%d);\n", n, id)
	}
	must(os.WriteFile(path, []byte(dump.String()), 0o644))
	holds := func(rule string, want ...string) {
		if got := asUser("root", "SELECT COUNT(*), MIN(id), MAX(id) FROM replaced.t", map[int]string{1049: "absent", 1146: "no table"})(w.IntN(3)); got != "" {
			observe(rule, fmt.Sprint("dump ", id), got, want...)
		}
	}
	whole, written := fmt.Sprint("=", rows, " ", id, " ", id), fmt.Sprint("=", rows+1, " ", id, " ", id)
	replaced = append(replaced, whole)
	for w.runImport("replaced", path, "--replace") != nil {
		holds("an import is whole or absent", replaced...)
		rest(2 * time.Second)
		if stopped() || strings.Contains(w.e.Got, "touch") {
			return
		}
	}
	holds("an import is whole or absent", whole)
	replaced = []string{whole, written}
	if _, err := once(w.IntN(3), "", fmt.Sprint("INSERT INTO replaced.t VALUES (-1, ", id, ")")); err == nil {
		replaced = []string{written}
		w.runImport("replaced", path, "--replace")
		holds("a finished import is not repeated", written)
	}
}
