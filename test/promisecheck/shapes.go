package main

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// The rest of the load mostly updates rows by their primary keys. These workers insert, delete and move rows under constraints,
// swap tables beside their writers, and hang up in the middle of a write.

var constraintSchema = []string{
	"CREATE TABLE member (id INT PRIMARY KEY, email VARCHAR(20) COLLATE utf8mb4_0900_ai_ci, score INT, twice INT AS (score * 2) STORED, UNIQUE KEY ke (email), KEY ks (twice))",
	"CREATE TABLE post (id INT PRIMARY KEY, member INT, KEY km (member), FOREIGN KEY (member) REFERENCES member (id) ON DELETE CASCADE ON UPDATE CASCADE)",
	"CREATE TABLE seat (id BIGINT PRIMARY KEY, room INT, KEY kr (room))",
}

const seatsPerRoom = 3

func startShapes() {
	const ms = time.Millisecond
	for _, db := range []string{work, "piped", databases[2]} {
		spawn(3, db, 100*ms, (*worker).constrained)
		spawn(3, db, 100*ms, (*worker).book)
		spawn(1, db, 300*ms, (*worker).auditConstraints)
	}
	spawn(2, work, 200*ms, (*worker).writeBesideSwap)
	spawn(1, work, 1500*ms, (*worker).swapTables)
	spawn(1, "main", 500*ms, func(w *worker) { w.hangUp("by_name", namedK, "SELECT GET_LOCK('m-"+w.db+"', 5)") })
	spawn(1, "main", 500*ms, func(w *worker) { w.hangUp("by_table", tableK, "LOCK TABLES by_table WRITE") })
	spawn(1, "", 500*ms, func(w *worker) {
		w.db = work // for the record only, as in startWork
		w.hangUp("work.by_global", globalK, "SELECT GET_LOCK('g', 5)")
	})
}

// constrained changes a few rows of member and post. It goes on after a constraint has refused a statement.
func (w *worker) constrained() {
	defer save(w.begin("other", "constrained"))
	change := func() error {
		a, b, email := w.IntN(12), w.IntN(12), fmt.Sprint([]string{"e", "E", "é"}[w.IntN(3)], w.IntN(10))
		values := fmt.Sprintf(" INTO member (id, email, score) VALUES (%d, '%s', %d)", a, email, b)
		return w.exec([]string{
			"INSERT" + values,
			"INSERT IGNORE" + values,
			"REPLACE" + values,
			"INSERT" + values + " ON DUPLICATE KEY UPDATE score = score + 1",
			fmt.Sprintf("UPDATE member SET email = '%s' WHERE id = %d", email, a),
			fmt.Sprintf("UPDATE member SET id = %d WHERE email = '%s'", a, email),
			fmt.Sprintf("DELETE FROM member WHERE twice = %d", 2*b),
			fmt.Sprintf("REPLACE INTO post VALUES (%d, %d)", w.IntN(40), a),
			fmt.Sprintf("REPLACE INTO post VALUES (%d, %d)", w.IntN(40), a),
			fmt.Sprintf("UPDATE post SET member = %d WHERE member = %d", a, b),
		}[w.IntN(10)])
	}
	if w.one(2) {
		change()
		return
	}
	if w.exec("BEGIN") != nil {
		return
	}
	for range 3 {
		if ended(change()) {
			return
		}
		rest(time.Duration(w.IntN(30)) * time.Millisecond)
	}
	w.dead = w.exec("COMMIT") != nil
}

// book takes a seat if it counts fewer than a room has, and otherwise frees one. Only serializability keeps a room from overfilling.
func (w *worker) book() {
	e, room := w.begin("other", "book"), w.IntN(2)
	defer save(e)
	var taken string
	err := w.exec("BEGIN")
	if err == nil {
		taken, err = w.value(fmt.Sprint("SELECT COUNT(*) FROM seat WHERE ", []string{"room", "room + 0"}[w.IntN(2)], " = ", room, []string{"", " FOR UPDATE", " FOR SHARE"}[w.IntN(3)]))
	}
	rest(time.Duration(w.IntN(50)) * time.Millisecond)
	if err == nil && num(taken) < seatsPerRoom {
		err = w.do("INSERT INTO seat VALUES (?, ?)", e.ID, room)
	} else if err == nil {
		err = w.do("DELETE FROM seat WHERE room = ? ORDER BY id LIMIT 1", room)
	}
	if err == nil {
		err = w.exec("COMMIT")
	}
	if err == nil { // so that a count which was too high is seen even if no audit comes in time
		observe("no phantom", fmt.Sprint(w.db, " ", e.ID), fmt.Sprint(num(taken) <= seatsPerRoom), "true")
	}
	w.dead = w.dead || err != nil && !ended(err)
}

// auditConstraints reads one snapshot, of now or of the past, and itself checks every constraint and index in it.
func (w *worker) auditConstraints() {
	e, asOf := w.begin("other", "audit of constraints"), ""
	defer save(e)
	if w.one(4) {
		e.Kind, asOf = "audit of the past", " AS OF '"+stamp(max(now()-w.Int64N(20e6), loadBegan))+"'"
	}
	var tables [7][][]string
	err := w.exec("START TRANSACTION READ ONLY")
	for i, q := range []string{
		"SELECT id, email, score * 2 FROM member%s FORCE INDEX (PRIMARY) ORDER BY id",
		"SELECT id, email, twice FROM member%s FORCE INDEX (ke) WHERE email > '' ORDER BY id + 0",
		"SELECT id, email, twice FROM member%s FORCE INDEX (ks) WHERE twice >= 0 ORDER BY id + 0",
		"SELECT id, member FROM post%s FORCE INDEX (PRIMARY) ORDER BY id",
		"SELECT id, member FROM post%s FORCE INDEX (km) WHERE member >= 0 ORDER BY id + 0",
		"SELECT id, room FROM seat%s FORCE INDEX (PRIMARY) ORDER BY id",
		"SELECT id, room FROM seat%s FORCE INDEX (kr) WHERE room >= 0 ORDER BY id + 0",
	} {
		if err == nil {
			tables[i], err = w.query(fmt.Sprintf(q, asOf))
		}
	}
	if err != nil || w.exec("COMMIT") != nil {
		w.dead = true
		return
	}
	where := fmt.Sprint(w.db, " ", e.ID, asOf)
	for index, table := range map[int]int{1: 0, 2: 0, 4: 3, 6: 5} {
		observe("an index agrees with its table", where, fmt.Sprint(tables[index]), fmt.Sprint(tables[table]))
	}
	var wrong []string
	members, emails, seats := map[string]bool{}, map[string]bool{}, map[string]int{}
	for _, m := range tables[0] {
		email := strings.TrimLeft(m[1], "eEé")
		if emails[email] {
			wrong = append(wrong, "a second "+m[1])
		}
		members[m[0]], emails[email] = true, true
	}
	for _, p := range tables[3] {
		if !members[p[1]] {
			wrong = append(wrong, "an orphan "+p[0])
		}
	}
	for _, s := range tables[5] {
		seats[s[1]]++
		if seats[s[1]] > seatsPerRoom {
			wrong = append(wrong, "too many in room "+s[1])
		}
	}
	observe("constraints hold", where, strings.Join(wrong, ", "), "")
}

// writeBesideSwap adds two rows to whichever table is called front. Both tables are counted at the end.
func (w *worker) writeBesideSwap() {
	e := w.batch("beside RENAME TABLE", 2)
	w.transact(w.step("INSERT INTO front VALUES (?, 0)", e.ID), w.pause(300*time.Millisecond), w.step("INSERT INTO front VALUES (?, 1)", e.ID))
}

func (w *worker) swapTables() {
	defer save(w.begin("other", "swap"))
	w.exec("SET lock_wait_timeout = 4")
	w.exec("RENAME TABLE front TO aside, back TO front, aside TO back")
}

// hangUp closes its connection during a write that a lock guards. The write may commit, but not once another has the lock.
func (w *worker) hangUp(table string, k int64, lock string) {
	defer w.close()
	asked := w.begin("other", "hang up")
	v, err := w.value(lock)
	save(asked)
	if err != nil || v == "0" || v == "NULL" {
		return
	}
	w.begin("txn", "read under a lock")
	err = w.read("SELECT k, ver, writer FROM " + table)
	w.finish(err)
	if err != nil {
		return
	}
	next := w.e.Reads[0].Ver + 1
	e := w.begin("txn", "abandoned write")
	e.Writes = []int64{k}
	q := fmt.Sprintf("UPDATE %s SET ver = %d, writer = %d WHERE k = %d AND SLEEP(%.3f) = 0", table, next, e.ID, k, w.Float64()/10)
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(1+w.IntN(200))*time.Millisecond)
	defer cancel()
	_, err = w.conn.ExecContext(ctx, q)
	w.note(q, e.Start, "", err)
	w.finish(err)
}
