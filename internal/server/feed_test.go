package server_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
)

// fed is a node whose database shop has had its feed on from the start. The account f may read that.
type fed struct {
	*testing.T
	*server.Process
	root, follower client
}

func startFed(t *testing.T) *fed {
	f := &fed{T: t}
	f.start(simstore.NewMemory())
	return f
}

func (f *fed) start(bucket *simstore.Memory) {
	cfg := config(bucket, "127.0.0.1:0", "")
	cfg.MaxConnections = 1000
	p, err := startWith(f.Context(), f.T, cfg)
	must(f.T, err)
	f.Process, f.root = p, logIn(f.T, p, "root", "")
	f.root.run(`CREATE DATABASE IF NOT EXISTS shop; CREATE USER IF NOT EXISTS f; GRANT SELECT, REPLICATION SLAVE ON shop.* TO f;
		CALL varve.set_feed('shop', 'on'); USE shop; CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY, v LONGTEXT)`)
	f.follower = logIn(f.T, p, "f", "")
}

// status returns the position after the latest commit, both ways.
func (f *fed) status() (file, gtids string) {
	fields := strings.Split(f.follower.table("SHOW MASTER STATUS"), "|")
	return fields[0], fields[4]
}

// stream is a client that has asked for the binary log.
type stream struct{ *mysql.Conn }

const waitsForMore, stopsAtTheEnd = 0, 1

func (f *fed) dial(user string) stream {
	conn, err := mysql.Connect(f.Context(), &mysql.ConnParams{Host: "127.0.0.1", Port: f.MySQLAddr.(*net.TCPAddr).Port, Uname: user})
	must(f.T, err)
	f.Cleanup(conn.Close)
	_, err = conn.ExecuteFetch("SET @source_binlog_checksum = 'CRC32'", 0, false)
	must(f.T, err)
	return stream{conn}
}

func (f *fed) fromFile(user, file string, offset uint32, flags uint16) stream {
	s := f.dial(user)
	must(f.T, s.WriteComBinlogDump(1, file, offset, flags))
	return s
}

func (f *fed) fromGTIDs(gtids string) stream {
	s := f.dial("f")
	set, err := mysql.ParseMysql56GTIDSet(gtids)
	must(f.T, err)
	must(f.T, s.WriteComBinlogDumpGTID(1, "", 4, stopsAtTheEnd, set.(mysql.Mysql56GTIDSet).SIDBlock()))
	return s
}

// event has a word for what a test cares about: the number of a GTID, or what happens to rows.
type event struct {
	word string
	end  uint32
}

func (s stream) next() (event, error) {
	data, err := s.ReadPacket(context.Background())
	switch {
	case err != nil:
		return event{}, err
	case data[0] == mysql.EOFPacket:
		return event{}, io.EOF
	case data[0] == mysql.ErrPacket:
		return event{}, mysql.ParseErrorPacket(data)
	}
	e := event{map[byte]string{30: "insert", 31: "update", 32: "delete"}[data[5]], binary.LittleEndian.Uint32(data[14:])}
	if data[5] == 33 {
		e.word = fmt.Sprint(binary.LittleEndian.Uint64(data[37:]))
	}
	return e, nil
}

// rest reads to the end. An error's number is the last word.
func (s stream) rest() (events []event) {
	for {
		e, err := s.next()
		if refusal, ok := errors.AsType[*mysql.SQLError](err); ok {
			return append(events, event{word: fmt.Sprint(refusal.Num)})
		} else if err != nil {
			return events
		}
		events = append(events, e)
	}
}

func (f *fed) expect(s stream, want string) {
	f.Helper()
	var words []string
	for _, e := range s.rest() {
		words = append(words, strings.Fields(e.word)...)
	}
	if got := strings.Join(words, " "); got != want {
		f.Errorf("the stream has %q, not %q", got, want)
	}
}

// Clients keep offsets, so those here must hold in every later release.
func TestAnOffsetInTheFeedOutlastsItsOwner(t *testing.T) {
	f, bucket := &fed{T: t}, simstore.NewMemory()
	f.start(bucket)
	file, _ := f.status()
	f.root.run(`INSERT INTO t VALUES (1, 'a'), (2, REPEAT('b', 100000)), (3, NULL); UPDATE t SET v = 'c'; DELETE FROM t;
		CREATE TABLE u (a DECIMAL(12,3), b JSON, c ENUM('x'), d TIME(3), e CHAR(3), f DATETIME); INSERT INTO u VALUES (1, '{"a": [1, 2.5]}', 1, 1, 'é', 20270104)`)
	events := f.fromFile("f", file, 4, stopsAtTheEnd).rest()
	var ends []uint32
	for _, e := range events {
		ends = append(ends, e.end)
	}
	if got, want := fmt.Sprint(ends), "[0 126 197 274 316 384 100438 100506 100546 100577 100654 100696 100764 200839 200907 200958 200989 "+
		"201066 201108 201176 201241 201272 201349 201515 201592 201634 201727 201818 201849]"; got != want {
		t.Errorf("the events end at %s, not %s", got, want)
	}
	f.Close()
	f.start(bucket)
	const preamble = 2 // where it begins, and the format
	for i := 1; i < len(events); i++ {
		if got := f.fromFile("f", file, events[i].end, stopsAtTheEnd).rest()[preamble:]; !slices.Equal(got, events[i+1:]) {
			t.Errorf("from %d came %v, not %v", events[i].end, got, events[i+1:])
		}
		f.expect(f.fromFile("f", file, events[i].end+1, waitsForMore), "1236")
	}
}

func TestTheFeedSendsTheGTIDsThatAReaderLacks(t *testing.T) {
	f := startFed(t)
	f.root.run("INSERT INTO t VALUES (1, 'a'); UPDATE t SET v = 'b'; DELETE FROM t")
	uuid, other := f.follower.table("SELECT @@server_uuid"), "11111111-1111-1111-1111-111111111111:1-5"
	for has, want := range map[string]string{
		"": "1 2 3 4 insert 5 update 6 delete", uuid + ":1-6": "", uuid + ":1-3:5": "4 insert 6 delete", uuid + ":1-5," + other: "6 delete",
		other: "1236", uuid + ":1-7": "1236", uuid + ":1-3:9": "1236",
	} {
		f.expect(f.fromGTIDs(has), want)
	}
}

func TestAnEventOfTheFeedMayTakeSeveralPackets(t *testing.T) {
	f := startFed(t)
	file, _ := f.status()
	f.root.run("INSERT INTO t VALUES (1, REPEAT('a', 9000000)); UPDATE t SET id = 2")
	f.expect(f.fromFile("f", file, 4, stopsAtTheEnd), "4 insert 5 update")
}

func TestTheFeedHasNoSilentGap(t *testing.T) {
	f := startFed(t)
	before, _ := f.status()
	f.root.run("INSERT INTO t VALUES (1, 'a'); CALL varve.set_feed('shop', 'off'); INSERT INTO t VALUES (2, 'unseen')")
	f.follower.refused("SHOW MASTER STATUS", "1381")
	f.root.run("CALL varve.set_feed('shop', 'on'); DELETE FROM t WHERE id = 1")
	f.expect(f.fromFile("f", before, 4, stopsAtTheEnd), "4 insert 1236")
	f.expect(f.fromGTIDs(f.follower.table("SELECT @@server_uuid")+":1-5"), "1236")
	f.expect(f.fromFile("f", "", 4, stopsAtTheEnd), "7 8 9 delete")

	for _, unrepeatable := range []string{"ADD u CHAR(36) DEFAULT (UUID())", "ADD c BIGINT DEFAULT (CONNECTION_ID())", "ADD n INT AUTO_INCREMENT UNIQUE", "START IMPORT 'i'", "DROP COLUMN IF EXISTS v"} {
		f.root.refused("ALTER TABLE t "+unrepeatable, "a replica could not reproduce")
	}

	last, _ := f.status()
	f.root.run("CALL varve.branch('shop', 'copy'); CREATE USER g; GRANT REPLICATION SLAVE ON copy.* TO g")
	f.expect(f.fromFile("g", "", 4, stopsAtTheEnd), "1236") // a copy inherits no feed
	f.root.run("CALL varve.set_feed('copy', 'on')")
	f.expect(f.fromFile("g", last, 4, stopsAtTheEnd), "1236")
	f.expect(f.fromFile("g", f.root.table("CALL varve.database_id('copy')")+".9", 4, stopsAtTheEnd), "1236")
}

// A replica runs each definition in the feed's database, whichever was the client's.
func TestTheFeedRefusesADefaultThatNamesTheCurrentDatabase(t *testing.T) {
	f := startFed(t)
	f.root.run("USE mysql")
	for _, function := range []string{"DATABASE()", "SCHEMA()"} {
		f.root.refused("ALTER TABLE shop.t ADD d TEXT DEFAULT ("+function+")", "a replica could not reproduce")
	}
}

// A replica has its own order of rows, and its own auto_increment_increment.
func TestTheFeedRefusesToNumberTheRowsOfAnExistingColumn(t *testing.T) {
	for _, rows := range []int{2, 1100} { // the second takes a job
		f := startFed(t)
		f.root.run("CREATE TABLE keyless (n INT); INSERT INTO keyless VALUES (NULL)" + strings.Repeat(", (7)", rows))
		const alter = "ALTER TABLE keyless MODIFY n INT AUTO_INCREMENT, ADD KEY (n)"
		f.root.refused(alter, "a replica could not reproduce")
		f.root.run("UPDATE keyless SET n = 0 WHERE n IS NULL")
		f.root.refused(alter, "a replica could not reproduce")
		f.root.run("UPDATE keyless SET n = 1 WHERE n = 0; " + alter)
	}
}

func TestTheFeedShowsAnAccountOnlyWhatItWasGranted(t *testing.T) {
	f := startFed(t)
	early, _ := f.status()
	f.root.run(`INSERT INTO t VALUES (1, 'early'); CREATE USER late, tenant, everywhere, twice;
		GRANT REPLICATION SLAVE ON shop.* TO late, twice, root; GRANT REPLICATION SLAVE ON renamed.* TO twice;
		GRANT ALL ON shop.* TO tenant; GRANT REPLICATION SLAVE ON *.* TO everywhere; DELETE FROM t`)
	f.expect(f.fromFile("late", early, 4, stopsAtTheEnd), "1236")
	f.expect(f.fromFile("late", "", 4, stopsAtTheEnd), "5 delete")
	f.expect(f.fromFile("root", early, 4, stopsAtTheEnd), "4 insert 5 delete")
	for _, user := range []string{"tenant", "everywhere", "twice"} {
		f.expect(f.fromFile(user, "", 4, stopsAtTheEnd), "1236")
	}
	underOldName, _ := f.status()
	f.root.run("REVOKE ALL ON shop.* FROM twice; INSERT INTO t VALUES (2, 'of shop'); CALL varve.rename_database('shop', 'renamed')")
	f.expect(f.fromFile("twice", underOldName, 4, stopsAtTheEnd), "1236")
}

func TestAStreamOfTheFeedEndsWithItsGrantOrItsDatabase(t *testing.T) {
	const write = "; INSERT INTO t VALUES (2, 'unseen')"
	for _, ending := range []string{
		"REVOKE REPLICATION SLAVE ON shop.* FROM f" + write, "REVOKE ALL ON shop.* FROM f" + write, "DROP DATABASE shop",
		"CALL varve.rename_database('shop', 'other'); USE other" + write, "CALL varve.set_feed('shop', 'off')" + write,
	} {
		f := startFed(t)
		file, _ := f.status()
		s := f.fromFile("f", file, 4, waitsForMore)
		f.root.run("INSERT INTO t VALUES (1, 'seen')")
		for e, err := s.next(); e.word != "insert"; e, err = s.next() {
			must(t, err)
		}
		f.root.run(ending)
		if rest := s.rest(); rest[len(rest)-1].word != "1236" || slices.ContainsFunc(rest, func(e event) bool { return e.word == "insert" }) {
			t.Errorf("after %s came %v", ending, rest)
		}
	}
}

func TestAReadLockPinsASnapshotWithItsPositionAndStopsNoWriter(t *testing.T) {
	f := startFed(t)
	file, gtids := f.status()
	f.follower.run("FLUSH LOCAL TABLES; FLUSH TABLES WITH READ LOCK")
	for _, step := range []string{"SELECT 0", "START TRANSACTION WITH CONSISTENT SNAPSHOT", "UNLOCK TABLES"} {
		f.root.run("INSERT INTO t SELECT COUNT(*), 'later' FROM t")
		f.follower.run(step)
		f.follower.expect("SHOW MASTER STATUS", file+"|4|||"+gtids)
		f.follower.expect("SELECT COUNT(*), @@global.gtid_executed FROM shop.t", "0|"+gtids)
	}
	f.follower.run("COMMIT; FLUSH TABLES WITH READ LOCK")
	f.follower.refused("DELETE FROM shop.t", "1223")
	f.root.run("DELETE FROM t WHERE id = 0")
	f.follower.run("UNLOCK TABLES")
	f.follower.expect("SELECT COUNT(*) FROM shop.t", "2")
	f.expect(f.fromGTIDs(gtids), "4 insert 5 insert 6 insert 7 delete")
}

// These are the statements of Debezium's default snapshot.
func TestAnIsolationLevelMayBeChosenUnderAReadLock(t *testing.T) {
	f := startFed(t)
	const level = "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"
	f.follower.run("SET autocommit = 0; FLUSH TABLES WITH READ LOCK")
	f.root.run("INSERT INTO t VALUES (1, 'later')")
	f.follower.run(level + "; START TRANSACTION WITH CONSISTENT SNAPSHOT")
	f.follower.refused(level, "1568")
	f.follower.run("UNLOCK TABLES")
	f.follower.expect("SELECT COUNT(*) FROM shop.t", "0")
}

func TestTheListOfCommitsFindsTheMomentBeforeADelete(t *testing.T) {
	f := startFed(t)
	f.root.run("INSERT INTO t VALUES (1, 'a'), (2, 'b'); BEGIN; UPDATE t SET v = 'c' WHERE id = 1; INSERT INTO t VALUES (3, 'd'); COMMIT; DELETE FROM t; TRUNCATE t")
	var got []string
	for line := range strings.SplitSeq(f.root.table("CALL varve.list_commits('shop', '1h')"), "\n") {
		got = append(got, strings.Join(slices.Delete(strings.Split(line, "|"), 1, 2), " "))
	}
	if want := []string{"4 root@% t 2 0 0 ", "5 root@% t 1 1 0 ", "6 root@% t 0 0 3 ", "7 root@%  0 0 0 TRUNCATE TABLE `t`"}; !slices.Equal(got[1:], want) {
		t.Errorf("the list has %q", got)
	}
	deleted := strings.Split(strings.Split(f.root.table("CALL varve.list_commits('shop', '1h', '', 'T', '3')"), "\n")[1], "|")[1]
	before := f.root.table("SELECT TIMESTAMP('" + strings.TrimSuffix(deleted, "Z") + "') - INTERVAL 1 MICROSECOND")
	f.root.expect("SELECT GROUP_CONCAT(v) FROM t AS OF '"+before+"'", "c,b,d")
	f.follower.refused("CALL varve.list_commits('shop', '1h')", "1227")
}
