package main

import (
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// A follower keeps a replica of one database, as a MySQL replica would: from a dump that is taken under load, and then from the feed.
// It records each commit, for feedjudge.go.
type follower struct {
	*rand.Rand
	db         string
	tables     []string
	dumped, at position
	rows       replica
	altered    []byte // the types of that table's columns, by the DDL in the feed, or nil before its first row
}

// A replica counts the copies of each row, by its checksum.
type replica map[[md5.Size]byte]int

// add reports whether the replica had a row that it is to lose.
func (r replica) add(table string, row []string, copies int) bool {
	if row == nil {
		return true
	} else if table == "altered" {
		row = row[:2]
	} else if table == "back" { // they swap names
		table = "front"
	}
	sum := md5.Sum([]byte(table + " " + strings.Join(row, " ")))
	r[sum] += copies
	left := r[sum]
	if left <= 0 {
		delete(r, sum)
	}
	return left >= 0
}

var followers []*follower

// startFeeds does nothing by default, since a database with a feed takes other paths than most do. Give -feeds to
// check promises 61 and 62, with a retention that outlasts the run. See journal/promise-runs.md.
func startFeeds() {
	for i, db := range strings.FieldsFunc(*feeds, func(r rune) bool { return r == ',' }) {
		f := &follower{Rand: rand.New(rand.NewPCG(*seed, 1<<32+uint64(i))), db: db, tables: strings.Fields("log ctr reg img auto bulk by_name by_table by_global by_bulk")}
		if db == work {
			f.tables = append(f.tables, strings.Fields("marks orders child queue done altered album photo front back")...)
		}
		followers = append(followers, f)
		workers.Go(f.follow)
	}
}

func (f *follower) user() string { return "follower_" + f.db }

func (f *follower) follow() {
	on := &Entry{Type: "feed", Kind: "turned on", DB: f.db}
	for _, q := range []string{
		"CREATE USER IF NOT EXISTS " + f.user() + " IDENTIFIED BY '" + password + "'",
		"GRANT SELECT, REPLICATION SLAVE ON " + f.db + ".* TO " + f.user(),
		"CALL varve.set_feed('" + f.db + "', 'on')", // which is refused until an upgrade is finalised
	} {
		for on.Start = now(); !stopped() && f.connected("root", func(s *session) error { return s.exec(q) }) != nil; on.Start = now() {
			rest(time.Second)
		}
	}
	save(on)
	for !stopped() && f.connected(f.user(), f.dump) != nil {
		rest(time.Second)
	}
	for ; !stopped(); rest(200 * time.Millisecond) {
		until := time.Now().Add(time.Duration(f.Int64N(int64(40 * time.Second))))
		f.read(f.apply, func() bool { return !stopped() && time.Now().Before(until) })
	}
}

func (f *follower) connected(user string, do func(*session) error) error {
	s, err := dial(f.IntN(3), user, "")
	if err != nil {
		return err
	}
	defer s.close()
	return do(s)
}

// dump takes a snapshot and its position, as mysqldump does.
func (f *follower) dump(s *session) error {
	e := &Entry{Type: "feed", Kind: "dump", DB: f.db, Node: s.node + 1, Start: now()}
	gtids, err := s.value("FLUSH TABLES WITH READ LOCK; START TRANSACTION WITH CONSISTENT SNAPSHOT; SELECT @@GLOBAL.gtid_executed; UNLOCK TABLES")
	if err == nil {
		f.rows, e.Reads, err = f.copyTables(s)
	}
	if err != nil {
		return err
	}
	uuid, last, _ := strings.Cut(gtids, ":1-")
	f.at.source, _ = hex.DecodeString(strings.ReplaceAll(uuid, "-", ""))
	f.at.commit = num(last)
	f.dumped, e.ID = f.at, f.at.commit
	save(e)
	return nil
}

func (f *follower) copyTables(s *session) (rows replica, log []Read, _ error) {
	rows = replica{}
	for _, table := range f.tables {
		all, err := s.query("SELECT * FROM " + f.db + "." + table)
		if err != nil {
			return nil, nil, err
		}
		for _, row := range all {
			rows.add(table, row, 1)
			log = appendLogged(log, table, row)
		}
	}
	return rows, log, nil
}

func appendLogged(log []Read, table string, row []string) []Read {
	if table != "log" || row == nil {
		return log
	}
	return append(log, Read{K: num(row[1]), Ver: num(row[2]), By: num(row[0])})
}

// read goes on from the follower's position, on any node, by GTID or by file. If goesOn is nil, it ends at the latest commit.
func (f *follower) read(take func(loggedCommit, *Entry), goesOn func() bool) error {
	return f.connected(f.user(), func(s *session) error {
		if err := s.exec("SET @source_binlog_checksum = 'CRC32'"); err != nil {
			return err
		}
		in, err := openStream(s.socket, f.at.request(f.IntN(2) == 0, goesOn != nil), func(table string) bool { return slices.Contains(f.tables, table) })
		for err == nil && (goesOn == nil || goesOn()) {
			var c loggedCommit
			if c, err = in.next(); err == nil {
				e := &Entry{Type: "feed", ID: c.commit, DB: f.db, Node: s.node + 1, Session: s.id, Start: now(), At: c.time, Digest: c.digest}
				take(c, e)
				save(e)
				f.at = c.position
			}
		}
		if code(err) > 0 || err == errChecksum {
			observe("a stream ends only with 1158", fmt.Sprint(f.db, " after ", f.at.commit, ": ", err), fmt.Sprint(code(err)), "1158")
		}
		return err
	})
}

func (f *follower) apply(c loggedCommit, e *Entry) {
	e.Kind, e.Got = "commit", c.ddl
	f.alter(c.ddl)
	for _, change := range c.changes {
		where := func() string { return fmt.Sprint(f.db, ".", change.table, " in commit ", c.commit) }
		if !f.rows.add(change.table, change.before, -1) {
			observe("the feed's old rows are the replica's", where(), brief([][]string{change.before}), "a row that it has")
		}
		f.rows.add(change.table, change.after, 1)
		e.Reads = appendLogged(e.Reads, change.table, change.after)
		if change.table != "altered" {
			continue
		} else if f.altered != nil {
			observe("the feed's rows fit its DDL", where(), fmt.Sprint(change.types), fmt.Sprint(f.altered))
		}
		f.altered = slices.Clone(change.types)
	}
}

func (f *follower) alter(ddl string) {
	switch change := strings.TrimPrefix(ddl, alterPrefix); {
	case f.altered == nil:
	case strings.HasPrefix(change, "ADD c"):
		f.altered = append(f.altered, intColumn)
	case change == "DROP c":
		f.altered = f.altered[:2]
	case change == "MODIFY n BIGINT":
		f.altered[1] = bigintColumn
	case change == "MODIFY n INT":
		f.altered[1] = intColumn
	}
}

// finishFeeds comes after all but the bucket has been destroyed. Each replica catches up, and its feed is then read a second time.
func finishFeeds() {
	var all sync.WaitGroup
	for _, f := range followers {
		all.Go(func() {
			if f.dumped.source == nil {
				observe("a follower gets its dump", f.db, "none", "a dump")
				return
			}
			f.insist(errCaughtUp, func() error { return f.read(f.apply, nil) })
			f.insist(nil, func() error { return f.connected(f.user(), f.compare) })
			f.at = f.dumped
			f.insist(errCaughtUp, func() error { return f.read(func(_ loggedCommit, e *Entry) { e.Kind = "again" }, nil) })
		})
	}
	all.Wait()
}

func (f *follower) insist(want error, do func() error) {
	err := do()
	for try := 0; err != want && try < 10; try++ {
		time.Sleep(3 * time.Second)
		err = do()
	}
	observe("the bucket alone is enough", "the feed of "+f.db, fmt.Sprint(err), fmt.Sprint(want))
}

func (f *follower) compare(s *session) error {
	stored, _, err := f.copyTables(s)
	if err == nil {
		observe("a replica ends equal to its source", fmt.Sprint(f.db, ", with ", len(f.rows), " rows of ", len(stored)), fmt.Sprint(maps.Equal(f.rows, stored)), "true")
	}
	return err
}
