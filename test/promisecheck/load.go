package main

import (
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Every key has a version, which each writer raises by one. Each write also adds (writer, key, version) to the table
// log, so the log at the end says which transactions were applied, and in which order.
const (
	registers = 60   // keys 0..59 of reg
	counterK  = 1000 // two keys of ctr that are locked, read and raised
	imageK    = 2000 // four keys of img
	tallyK    = 3000 // one key of ctr that is only ever incremented
	namedK    = 4000 // guarded by GET_LOCK alone
	tableK    = 4001 // guarded by LOCK TABLES alone
	globalK   = 4002 // guarded by a named lock that was taken with no current database
	bulkK     = 5000 // written together with every row of the table bulk
)

func schema() []string {
	qs := []string{
		"CREATE TABLE log (id BIGINT, k INT, ver BIGINT, PRIMARY KEY (id, k), KEY kv (k, ver))",
		"CREATE TABLE ctr (k INT PRIMARY KEY, ver BIGINT)",
		"INSERT INTO ctr VALUES (1000, 0), (1001, 0), (3000, 0)",
		"CREATE TABLE bulk (n INT PRIMARY KEY, writer BIGINT, pad VARBINARY(4000), KEY (writer))",
		"INSERT INTO bulk WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 900) SELECT n, 0, '' FROM r",
		"CREATE TABLE flags (n INT PRIMARY KEY)",
		"CREATE TABLE idle (n INT PRIMARY KEY)",
		"CREATE TABLE auto (n BIGINT AUTO_INCREMENT PRIMARY KEY, id BIGINT, i INT)",
		"CREATE PROCEDURE bump(a INT, b INT, v BIGINT, w BIGINT) BEGIN UPDATE reg SET ver = ver + 1, writer = v WHERE k = a; " +
			"UPDATE reg SET ver = ver + 1, writer = w WHERE k = b; SELECT k, ver, writer FROM reg WHERE k IN (a, b); END",
		"CREATE PROCEDURE settle(a INT, b INT, w BIGINT) BEGIN START TRANSACTION; UPDATE reg SET ver = ver + 1, writer = w WHERE k IN (a, b); " +
			"COMMIT; SELECT SLEEP(0.05) INTO @slept; SELECT k, ver, writer FROM reg WHERE k < 0; END",
		"CREATE PROCEDURE toggle(a INT, b INT, w BIGINT) BEGIN SET autocommit = 0; UPDATE reg SET ver = ver + 1, writer = w WHERE k = a; " +
			"UPDATE reg SET ver = ver + 1, writer = w WHERE k = b; SET autocommit = 1; END",
		"CREATE PROCEDURE handle(a INT, b INT, w BIGINT) BEGIN DECLARE CONTINUE HANDLER FOR 1062 SET @duplicate = 1; START TRANSACTION; " +
			"UPDATE reg SET ver = ver + 1, writer = w WHERE k = a; INSERT INTO reg (k) VALUES (a); UPDATE reg SET ver = ver + 1, writer = w WHERE k = b; COMMIT; END",
		"CREATE PROCEDURE falter(a INT, b INT, w BIGINT, opens BOOL) BEGIN UPDATE reg SET ver = ver + 1, writer = w WHERE k = a; " +
			"IF opens THEN START TRANSACTION; UPDATE reg SET ver = ver + 1, writer = w WHERE k = b; END IF; SIGNAL SQLSTATE '45000'; END",
	}
	for _, t := range []struct {
		name     string
		first, n int
	}{{"reg", 0, registers}, {"img", imageK, 4}, {"by_name", namedK, 1}, {"by_table", tableK, 1}, {"by_global", globalK, 1}, {"by_bulk", bulkK, 1}} {
		var rows []string
		for k := range t.n {
			rows = append(rows, fmt.Sprintf("(%d, 0, 0, NULL)", t.first+k))
		}
		qs = append(qs, "CREATE TABLE "+t.name+" (k INT PRIMARY KEY, ver BIGINT, writer BIGINT, data LONGBLOB)",
			"INSERT INTO "+t.name+" VALUES "+strings.Join(rows, ","),
			"CREATE TRIGGER "+t.name+"_log AFTER UPDATE ON "+t.name+" FOR EACH ROW INSERT INTO log VALUES (NEW.writer, NEW.k, NEW.ver)")
	}
	return qs
}

type worker struct {
	*rand.Rand
	*session
}

var (
	workers  sync.WaitGroup
	stop     = make(chan struct{})
	nWorkers uint64
)

func stopped() bool {
	select {
	case <-stop:
		return true
	default:
		return false
	}
}

func rest(d time.Duration) {
	select {
	case <-stop:
	case <-time.After(d):
	}
}

// spawn runs n workers. Each keeps its connection for as long as it lasts, and rests for about pause between turns.
func spawn(n int, db string, pause time.Duration, turn func(*worker)) {
	for range n {
		nWorkers++
		w := &worker{Rand: rand.New(rand.NewPCG(*seed, nWorkers))}
		workers.Go(func() {
			for ; !stopped(); rest(time.Duration(w.Float64() * 2 * float64(pause))) {
				if w.session == nil || w.dead {
					w.close()
					if w.session, _ = dial(w.IntN(3), "root", db); w.session == nil {
						rest(200 * time.Millisecond)
						continue
					}
					w.introduce()
				}
				turn(w)
				w.acknowledgeLoss()
			}
			w.checkUsable()
			w.close()
		})
	}
}

// victims are the connections that interrupt may aim at.
var victims struct {
	sync.Mutex
	ids []string
}

// introduce makes some sessions impatient, and offers some to interrupt.
func (w *worker) introduce() {
	if w.db == work || w.db == timed || !strings.HasPrefix(w.db, "quiet") && w.db != "piped" && !w.one(3) {
		return
	}
	defer save(w.begin("other", "introduce"))
	if w.one(3) {
		if w.exec("SET varve_store_timeout = 1, innodb_lock_wait_timeout = 1") == nil {
			w.timeout = time.Second
		}
	} else if w.one(4) {
		w.durable = w.exec("SET varve_durable_reads = 1") == nil
	} else if w.one(4) {
		w.hasty = w.exec("SET varve_durable_reads = 0") == nil
	}
	if w.one(4) {
		w.unshed = w.exec("SET varve_shed_hot_rows = 0") == nil
	}
	if id, err := w.value("SELECT CONNECTION_ID()"); err == nil {
		victims.Lock()
		victims.ids = append(victims.ids[max(0, len(victims.ids)-150):], id)
		victims.Unlock()
	}
}

func (w *worker) interrupt() {
	defer save(w.begin("other", "interrupt"))
	victims.Lock()
	ids := victims.ids
	victims.Unlock()
	for i := 0; i < 5 && len(ids) > 0; i++ {
		verb, id, start := map[bool]string{true: "KILL ", false: "KILL QUERY "}[w.one(30)], ids[w.IntN(len(ids))], now()
		w.exec(verb + id)
		noteKill(id, start)
	}
}

func num(s string) int64 {
	n, _ := strconv.ParseInt(s, 10, 64)
	return n
}

func (w *worker) one(in int) bool { return w.IntN(in) == 0 }

func (w *worker) twoKeys() (int64, int64) {
	a := w.Int64N(registers - 1)
	return a, a + 1 + w.Int64N(min(4, registers-1-a))
}

// text sends half of the statements as text, and leaves the others to be prepared.
func (w *worker) text(q string, args ...any) (string, []any) {
	if w.one(2) {
		return q, args
	}
	return fmt.Sprintf(strings.ReplaceAll(q, "?", "%v"), args...), nil
}

func (w *worker) do(q string, args ...any) error {
	q, args = w.text(q, args...)
	return w.exec(q, args...)
}

// read runs a query of (key, version, writer[, image]), and notes the rows.
func (w *worker) read(q string, args ...any) error {
	sent := now()
	q, args = w.text(q, args...)
	rows, err := w.query(q, args...)
	for _, r := range rows {
		w.e.Reads = append(w.e.Reads, Read{num(r[0]), num(r[1]), num(r[2]), sent})
		if len(r) > 3 && num(r[2]) != 0 {
			observe("intact images", fmt.Sprint(w.db, " read ", w.e.ID), fmt.Sprintf("%x", md5.Sum([]byte(r[3]))), fmt.Sprintf("%x", md5.Sum(image(num(r[2])))))
		}
	}
	if !slices.ContainsFunc(w.e.Steps, func(s Step) bool { return mayLock.MatchString(s.SQL) }) {
		w.e.Plain = len(w.e.Reads)
	}
	return err
}

var mayLock = regexp.MustCompile(`UPDATE|INSERT|DELETE|CALL|FOR SHARE`)

func (w *worker) readSome() error {
	a, b := w.twoKeys()
	switch w.IntN(5) {
	case 0:
		return w.read("SELECT k, ver, id FROM log WHERE k = ? ORDER BY ver DESC LIMIT 1", a)
	case 1:
		return w.read("SELECT k, ver, 0 FROM ctr")
	case 2:
		return w.read("SELECT k, ver, writer FROM reg WHERE k = ?", a)
	}
	return w.read("SELECT k, ver, writer FROM reg WHERE k BETWEEN ? AND ?", a, b)
}

var commitTimes struct {
	sync.Mutex
	of map[string]int64
}

// finish notes the reply to the committing statement, and asks for the commit's time.
func (w *worker) finish(err error) {
	e := w.e
	e.Outcome, e.End, e.Ending = outcome(err), now(), e.Steps[len(e.Steps)-1].Start
	if err == nil && len(e.Writes) > 0 {
		e.At = w.commitTime()
	}
	save(e)
}

// commitTime returns the time of the session's last commit, or 0 if it could not be learned.
func (w *worker) commitTime() int64 {
	v, err := w.value("SELECT LAST_COMMIT_TIME()")
	if err != nil {
		return 0
	}
	t, _ := time.Parse(time.RFC3339Nano, v)
	commitTimes.Lock()
	defer commitTimes.Unlock()
	commitTimes.of[w.db] = t.UnixMicro()
	return t.UnixMicro()
}

// abandon ends a transaction in which a statement failed.
func (w *worker) abandon(err error) {
	w.e.Outcome = refused
	if !ended(err) && w.exec("ROLLBACK") == nil {
		w.e.Outcome = rolledBack
	}
	save(w.e)
}

// dawdle sometimes keeps a transaction open for long enough to meet a fault, and sends what needs no table.
func (w *worker) dawdle(slow bool) error {
	if slow && w.one(4) {
		rest(time.Duration(w.IntN(6000)) * time.Millisecond)
	}
	if !w.one(5) {
		return nil
	}
	return w.exec([]string{"SELECT 1", "SET @x = 1", "SAVEPOINT idle", "USE " + w.db, "SHOW WARNINGS", "SELECT DATABASE()", "SET time_zone = '+00:00'", "SHOW TABLES"}[w.IntN(8)])
}

// failedSet would commit if it took effect by halves.
const failedSet = "SET autocommit = 1, time_zone = 'nonsense'"

// mayStayOpen reports whether a transaction may be open after the statement that was to end one. KILL QUERY can come before an implicit commit.
func mayStayOpen(open, end string, reply error) bool {
	return open != "BEGIN" || end == "BEGIN" || end == "COMMIT AND CHAIN" || code(reply) == 1317 && end != "COMMIT" && end != "ROLLBACK"
}

func (w *worker) explicit(slow bool) {
	e := w.begin("txn", "explicit")
	open, end := "BEGIN", []string{"COMMIT", "COMMIT", "COMMIT", "COMMIT", "ROLLBACK", "BEGIN", "COMMIT AND CHAIN", "DROP TABLE IF EXISTS absent", "ANALYZE TABLE ctr"}[w.IntN(9)]
	if w.one(4) {
		open, end = "SET autocommit = 0", []string{"COMMIT", "SET autocommit = 1"}[w.IntN(2)]
	}
	var err error // the reply to end
	defer func() {
		if mayStayOpen(open, end, err) {
			defer save(w.begin("other", "tidy"))
			if w.exec("ROLLBACK") != nil || w.exec("SET autocommit = 1") != nil {
				w.dead = true
			}
		}
	}()
	write := func(k int64) error {
		if w.one(3) {
			if err := w.read("SELECT k, ver, writer FROM reg WHERE k = ? FOR UPDATE", k); err != nil {
				return err
			}
		}
		undo := w.one(12)
		if undo {
			if err := w.exec("SAVEPOINT s"); err != nil {
				return err
			}
		}
		err := w.do("UPDATE reg SET ver = ver + 1, writer = ? WHERE k = ?", e.ID, k)
		switch {
		case err != nil && !ended(err):
			return nil // only this statement was undone
		case err != nil:
			return err
		case undo:
			return w.exec("ROLLBACK TO s")
		}
		e.Writes = append(e.Writes, k)
		return nil
	}
	a, b := w.twoKeys()
	for _, step := range []func() error{
		func() error { return w.exec(open) },
		w.readSome,
		func() error { return w.dawdle(slow) },
		func() error { return write(a) },
		func() error {
			if w.one(10) {
				if err := w.exec("INSERT INTO ctr VALUES (1000, 0)"); code(err) != 1062 {
					return err
				}
			} else if w.one(10) {
				if err := w.exec(failedSet); code(err) != 1298 {
					return err
				}
			} else if w.one(10) {
				if err := w.exec("DROP TEMPORARY TABLE IF EXISTS absent"); err != nil {
					return err
				}
			}
			return w.dawdle(slow)
		},
		func() error { return write(b) },
		func() error {
			if w.one(2) {
				return w.readSome()
			}
			return w.dawdle(slow)
		},
	} {
		if err := step(); err != nil {
			w.abandon(err)
			return
		}
	}
	e.Kind = "ended by " + end
	err = w.exec(end)
	if end != "ROLLBACK" {
		w.finish(err)
	} else if err == nil {
		e.Outcome = rolledBack
		save(e)
	} else {
		w.abandon(err)
	}
}

func (w *worker) single() {
	a, b := w.twoKeys()
	kind := []string{"autocommit", "CALL", "CALL in a transaction", "CALL that commits", "one packet"}[w.IntN(5)]
	e := w.begin("txn", kind)
	e.Writes = []int64{a, b}
	switch kind {
	case "autocommit":
		w.finish(w.do("UPDATE reg SET ver = ver + 1, writer = ? WHERE k IN (?, ?)", e.ID, a, b))
	case "CALL":
		w.callByStatements(a, b)
	case "CALL in a transaction":
		w.callInTransaction(a, b)
	case "CALL that commits":
		name := []string{"settle", "toggle", "handle"}[w.IntN(3)]
		err := w.read("CALL "+name+"(?, ?, ?)", a, b, e.ID)
		w.finish(err)
		w.dead = w.dead || err != nil && (!ended(err) || name == "toggle")
	case "one packet":
		err := w.exec(fmt.Sprintf("BEGIN; UPDATE reg SET ver = ver + 1, writer = %d WHERE k IN (%d, %d); COMMIT", e.ID, a, b))
		w.finish(err)
		w.dead = w.dead || err != nil && !ended(err)
	}
}

// callInTransaction calls a procedure that updates two rows, and commits whatever that has left.
func (w *worker) callInTransaction(a, b int64) {
	e, err := w.e, w.exec("BEGIN")
	if err != nil {
		w.abandon(err)
		return
	}
	if err = w.read("CALL bump(?, ?, ?, ?)", a, b, e.ID, e.ID); err != nil && !ended(err) {
		e.Writes = nil // the CALL has undone all that it did, so the COMMIT must apply nothing
	}
	if code(err) == 1205 { // unless only its second update timed out: then the transaction shows the first, and must commit just that
		var writer string
		if writer, err = w.value(fmt.Sprint("SELECT writer FROM reg WHERE k = ", a)); err != nil {
			w.abandon(err)
			return
		} else if num(writer) == e.ID {
			e.Writes = []int64{a}
		}
	}
	if ended(err) {
		w.abandon(err)
		return
	}
	w.finish(w.exec("COMMIT"))
}

// callByStatements calls a procedure under autocommit, where each of its statements is a transaction.
func (w *worker) callByStatements(a, b int64) {
	reader, first, second := w.e, lastID.Add(1), lastID.Add(1)
	reader.Writes, reader.After = nil, second
	err := w.read("CALL bump(?, ?, ?, ?)", a, b, first, second)
	w.finish(err)
	part := *reader
	part.Reads, part.Steps, part.After, part.Kind = nil, nil, 0, "statement of a CALL"
	if err != nil && !ended(err) {
		part.Outcome = partly
	}
	part.ID, part.Writes = first, []int64{a}
	save(&part)
	part.ID, part.Writes, part.After = second, []int64{b}, first
	if err == nil {
		part.At = w.commitTime()
	}
	save(&part)
}

// failedCall calls a procedure that updates a row and then fails with 1644. Inside a transaction, the update stays a part of that.
// Under autocommit, the error acknowledges the update, and leaves uncommitted a transaction that the procedure went on to open.
func (w *worker) failedCall() {
	a, b := w.twoKeys()
	e := w.begin("txn", "failed CALL in a transaction")
	if w.one(2) {
		e.Kind, e.Writes = "failed CALL", []int64{a}
		opens := w.IntN(2)
		err := w.do("CALL falter(?, ?, ?, ?)", a, b, e.ID, opens)
		e.Outcome, e.End, e.Ending = outcome(err), now(), e.Steps[0].Start
		if code(err) == 1644 {
			e.Outcome, e.At = committed, w.commitTime()
		} else if err != nil && !ended(err) {
			e.Outcome = partly
		}
		w.exec([]string{"COMMIT", "ROLLBACK"}[opens]) // the first must find nothing to commit, and the second undo only b
		save(e)
		return
	}
	e.Writes = []int64{b}
	err := w.exec("BEGIN")
	if err == nil {
		err = w.do("UPDATE reg SET ver = ver + 1, writer = ? WHERE k = ?", e.ID, b)
	}
	if err == nil {
		if err = w.do("CALL falter(?, ?, ?, 0)", a, b, e.ID); !ended(err) {
			if code(err) == 1644 { // any other error is the update's own, or undoes the whole CALL
				e.Writes = append(e.Writes, a)
			}
			w.finish(w.exec("COMMIT"))
			return
		}
	}
	w.abandon(err)
}

func (w *worker) reader(slow bool) {
	open := []string{"", "", "START TRANSACTION READ ONLY", "BEGIN", "START TRANSACTION WITH CONSISTENT SNAPSHOT"}[w.IntN(5)]
	w.begin("txn", "read: "+open)
	if open == "" {
		w.finish(w.read("SELECT k, ver, writer FROM reg"))
		return
	}
	err := w.exec(open)
	for i := 0; i < 3 && err == nil; i++ {
		if err = w.readSome(); err == nil {
			err = w.dawdle(slow)
		}
	}
	if err != nil {
		w.abandon(err)
		return
	}
	w.finish(w.exec("COMMIT"))
}

func mix(slow bool) func(*worker) {
	return func(w *worker) {
		switch n := w.IntN(10); {
		case n < 4:
			w.explicit(slow)
		case n < 7:
			w.single()
		default:
			w.reader(slow)
		}
	}
}

// hot locks a counter, raises it, and logs the value that it read. Some also raise the tally, or a register.
func (w *worker) hot() {
	e := w.begin("txn", "hot row")
	k := counterK + w.Int64N(8)/7
	err := w.exec("BEGIN")
	if err == nil {
		err = w.read("SELECT k, ver, 0 FROM ctr WHERE k = ? FOR UPDATE", k)
	}
	then := func(key int64, q string, args ...any) {
		if err == nil {
			err = w.do(q, args...)
			if key >= 0 {
				e.Writes = append(e.Writes, key)
			}
		}
	}
	then(k, "UPDATE ctr SET ver = ver + 1 WHERE k = ?", k)
	if err == nil {
		then(-1, "INSERT INTO log VALUES (?, ?, ?)", e.ID, k, e.Reads[0].Ver+1)
	}
	if w.one(2) {
		then(tallyK, "UPDATE ctr SET ver = ver + 1 WHERE k = ?", tallyK)
		then(-1, "INSERT INTO log VALUES (?, ?, 0)", e.ID, tallyK)
	} else if w.one(4) {
		a, _ := w.twoKeys()
		then(a, "UPDATE reg SET ver = ver + 1, writer = ? WHERE k = ?", e.ID, a)
	}
	switch {
	case err != nil:
		w.abandon(err)
	case !w.one(150):
		w.finish(w.exec("COMMIT"))
	default:
		err, e.Outcome = w.exec("ROLLBACK"), rolledBack
		if err != nil {
			e.Outcome = refused
		}
		save(e)
	}
}

// image returns the bytes that transaction id stores: from 40 KB to 9 MB.
func image(id int64) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(id))
	src := rand.NewChaCha8(key)
	r := rand.New(src)
	size := 40_000 + r.IntN(200_000)
	if r.IntN(15) == 0 {
		size = r.IntN(9_000_000) + 1
	}
	b := make([]byte, size)
	src.Read(b)
	return b
}

func (w *worker) images() {
	k := imageK + w.Int64N(4)
	if w.one(2) {
		w.begin("txn", "read image")
		w.finish(w.read("SELECT k, ver, writer, data FROM img WHERE k = ?", k))
		return
	}
	e := w.begin("txn", "image")
	a, _ := w.twoKeys()
	e.Writes = []int64{k, a}
	err := w.exec("BEGIN")
	if err == nil {
		err = w.exec("UPDATE img SET ver = ver + 1, writer = ?, data = ? WHERE k = ?", e.ID, image(e.ID), k)
	}
	if err == nil {
		err = w.do("UPDATE reg SET ver = ver + 1, writer = ? WHERE k = ?", e.ID, a)
	}
	if err != nil {
		w.abandon(err)
		return
	}
	w.finish(w.exec("COMMIT"))
}

// bulkQuery gives a writer that does not exist, unless all the rows of bulk are that of by_bulk's.
const bulkQuery = "SELECT k, ver, IF((SELECT COUNT(*) FROM bulk b WHERE b.writer = x.writer) = 900, writer, -1) FROM by_bulk x"

// bulk writes up to 2 MB of ordinary rows in one transaction, which is too much for a segment to carry.
func (w *worker) bulk() {
	if w.one(2) {
		w.begin("txn", "read bulk")
		w.finish(w.read(bulkQuery))
		return
	}
	e := w.begin("txn", "bulk")
	e.Writes = []int64{bulkK}
	err := w.exec("BEGIN")
	if err == nil {
		err = w.do("UPDATE by_bulk SET ver = ver + 1, writer = ?", e.ID)
	}
	size := 1 + w.IntN(1024)
	if err == nil {
		err = w.do("UPDATE bulk SET writer = ?, pad = CONCAT(RANDOM_BYTES(?), RANDOM_BYTES(?))", e.ID, size, size)
	}
	if err != nil {
		w.abandon(err)
		return
	}
	w.finish(w.exec("COMMIT"))
}

// locked reads a row and writes it back in two transactions, so that only the lock prevents a lost update. It goes on
// after an error, since a holder that has not been disconnected still has its lock.
func (w *worker) locked(table string, k int64, lock, unlock string) {
	hold := w.begin("hold", table)
	v, err := w.value(lock)
	if err != nil || v == "0" || v == "NULL" {
		w.dead = err != nil
		hold.Type = "other"
		save(hold)
		return
	}
	hold.Start = now()
	hold.End = hold.Start
	for range 1 + w.IntN(6) {
		sent := now()
		w.begin("txn", "read under a lock")
		err := w.read("SELECT k, ver, writer FROM " + table)
		w.finish(err)
		if err == nil {
			hold.End = sent
			next := w.e.Reads[0].Ver + 1
			rest(time.Duration(w.IntN(400)) * time.Millisecond)
			e := w.begin("txn", "write under a lock")
			e.Writes = []int64{k}
			w.finish(w.do("UPDATE "+table+" SET ver = ?, writer = ? WHERE k = ?", next, e.ID, k))
		}
		if w.dead || w.e.Outcome == unknown { // a read does not settle an unknown outcome, but the next holder may rely on its own
			break
		}
	}
	w.e = hold
	w.dead = w.dead || w.exec(unlock) != nil
	save(hold)
}

// ids inserts rows with generated ids, and notes the first id that the reply and LAST_INSERT_ID() give.
func (w *worker) ids() {
	e := w.begin("ids", "")
	n := 1 + w.IntN(3)
	var rows []string
	for i := range n {
		rows = append(rows, fmt.Sprintf("(%d, %d)", e.ID, i))
	}
	err := w.exec("INSERT INTO auto (id, i) VALUES " + strings.Join(rows, ","))
	e.Outcome, e.End = outcome(err), now()
	if err == nil {
		first, _ := w.last.LastInsertId()
		for i := range n {
			e.Writes = append(e.Writes, first+int64(i))
		}
		if w.one(10) {
			rest(time.Duration(w.IntN(4000)) * time.Millisecond)
		}
		if v, err := w.value("SELECT LAST_INSERT_ID() FROM reg WHERE k = 0"); err == nil {
			observe("LAST_INSERT_ID outlasts a failover", fmt.Sprint(w.db, " txn ", e.ID), v, fmt.Sprint(first))
		}
	}
	save(e)
}

// state changes a session's settings, on its own node and on owners, and keeps asking for them in two databases.
func (w *worker) state() {
	type item struct {
		ask  string
		set  func(int) (q, want string)
		want []string
	}
	modes := []string{"STRICT_ALL_TABLES", "NO_ZERO_DATE", "NO_ENGINE_SUBSTITUTION"}
	items := []*item{
		{ask: "SELECT @a FROM reg WHERE k = 0", set: func(n int) (string, string) { return fmt.Sprint("SET @a = ", n), fmt.Sprint(n) }},
		{ask: "SELECT @b FROM reg WHERE k = 0", set: func(n int) (string, string) {
			return fmt.Sprint("SELECT k + ", n, " INTO @b FROM reg WHERE k = 0"), fmt.Sprint(n)
		}},
		{ask: "SELECT @c", set: func(n int) (string, string) {
			return fmt.Sprint("SELECT @c := k + ", n, ".50 FROM reg WHERE k = 0"), fmt.Sprint(n, ".50")
		}},
		{ask: "SELECT HOUR(FROM_UNIXTIME(86400 + k)) FROM reg WHERE k = 0", set: func(n int) (string, string) {
			return fmt.Sprintf("SET time_zone = '+%02d:00'", n%12), fmt.Sprint(n % 12)
		}},
		{ask: "SELECT @@sql_mode FROM reg WHERE k = 0", set: func(n int) (string, string) { return "SET sql_mode = '" + modes[n%3] + "'", modes[n%3] }},
		{ask: "SELECT @@foreign_key_checks + k FROM reg WHERE k = 0", set: func(n int) (string, string) {
			return fmt.Sprint("SET foreign_key_checks = (SELECT k FROM reg WHERE k = ", n%2, ")"), fmt.Sprint(n % 2)
		}},
		{ask: "EXECUTE p", set: func(n int) (string, string) {
			return fmt.Sprint("PREPARE p FROM 'SELECT k + ", n, " FROM reg WHERE k = 0'"), fmt.Sprint(n)
		}},
		{ask: "SELECT LAST_INSERT_ID()", set: func(n int) (string, string) {
			return fmt.Sprint("SELECT LAST_INSERT_ID(k + ", n, ") FROM reg WHERE k = 0"), fmt.Sprint(n)
		}},
		{ask: "SELECT DATABASE() FROM reg WHERE k = 0", set: func(n int) (string, string) { return "USE " + databases[n%4], databases[n%4] }},
	}
	for ; !w.dead && !stopped(); rest(60 * time.Millisecond) {
		e, it := w.begin("other", "state"), items[w.IntN(len(items))]
		if it.want == nil || w.one(8) {
			q, want := it.set(w.IntN(1000) + 1)
			if w.exec(q) == nil {
				it.want = []string{want}
			} else if strings.HasPrefix(q, "PREPARE") {
				it.want = nil // in MySQL too, a PREPARE that fails discards the old statement
			} else if it.want != nil {
				it.want = append(it.want, want)
			}
		} else if v, err := w.value(it.ask); err == nil {
			observe("a session's state outlasts a failover", fmt.Sprint(it.ask, " in ", e.ID), v, it.want...)
			if slices.Contains(it.want, v) {
				it.want = []string{v}
			}
		}
		save(e)
	}
}

// past reads every key of a database at an earlier moment, or in a branch.
func (w *worker) past(kinds ...string) {
	db, kind := databases[w.IntN(6)], kinds[w.IntN(len(kinds))]
	at := now() - w.Int64N([]int64{1000, 300_000, 5e6, 60e6}[w.IntN(4)])
	commitTimes.Lock()
	if t := commitTimes.of[db]; t != 0 && w.one(3) {
		at = t - w.Int64N(2)
	}
	commitTimes.Unlock()
	w.readPast(db, kind, max(at, loadBegan))
}

func (w *worker) readPast(db, kind string, at int64) {
	e := w.begin("past", kind)
	e.DB, e.At = db, at
	from, asOf := db, ""
	var err error
	switch kind {
	case "AS OF":
		asOf = " AS OF '" + stamp(at) + "'"
	case "restore":
		from = fmt.Sprint("copy", e.ID)
		err = w.exec(fmt.Sprintf("CALL varve.restore('%s', '%s', '%s')", db, stamp(at), from))
	case "branch":
		from, e.Type, e.At = fmt.Sprint("copy", e.ID), "txn", 0
		err = w.exec(fmt.Sprintf("CALL varve.branch('%s', '%s')", db, from))
	}
	e.Outcome, e.End = outcome(err), now()
	if asOf == "" {
		defer dropLater(from)
	}
	if e.Outcome == refused {
		if got := exists(w.IntN(3), from); got != "" {
			observe("not committed means not committed", fmt.Sprint(kind, " ", e.ID), got, "absent")
		}
	}
	if err == nil {
		t := func(name string) string { return from + "." + name + asOf }
		err = w.read("SELECT k, ver, writer FROM " + t("reg") + " UNION ALL SELECT k, ver, 0 FROM " + t("ctr") + " UNION ALL SELECT k, ver, writer FROM " + t("img"))
		if err == nil {
			err = w.read("SELECT k, ver, id FROM "+t("log")+" WHERE k = ? ORDER BY ver DESC LIMIT 1", w.IntN(registers))
		}
		if err == nil && w.one(3) {
			w.read("SELECT k, ver, writer, data FROM "+t("img")+" WHERE k = ?", imageK+w.IntN(4))
		}
		if asOf == "" {
			for i := range e.Reads {
				e.Reads[i].Sent = e.Start
			}
		}
	}
	save(e)
}

func dropLater(db string) {
	go func() {
		for i := 0; i < 3 && !stopped(); i++ {
			if _, err := once(rand.IntN(3), "", "DROP DATABASE IF EXISTS "+db); err == nil {
				return
			}
			rest(5 * time.Second)
		}
	}()
}
