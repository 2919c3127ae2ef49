package session_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

// The workers of a parallel dump connect with no database.
func TestASnapshotOfNoDatabaseIsOfTheTimeThatItWasAskedFor(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		worker, other := l.connect("start transaction with consistent snapshot"), l.connect("use d")
		time.Sleep(time.Microsecond) // the virtual clock stands still otherwise
		<-l.start(other, "update t set n = 1 where id = 1")
		for _, step := range [][2]string{
			{"select sum(n) from d.t", "[[0]]"}, {"update d.t set n = 5 where id = 2", "error 1213"},
			{"start transaction with consistent snapshot", "ok 0"}, {"select sum(n) from d.t", "[[1]]"}, {"update d.t set n = 5 where id = 2", "ok 1"},
		} {
			if got := replyTo(worker, step[0]); got != step[1] {
				l.Errorf("%s: got %s, want %s", step[0], got, step[1])
			}
		}
	})
}

func TestAForwardedSnapshotOfNoDatabaseHasNothingFromAfterTheLock(t *testing.T) {
	front, owner, _ := sqltest.NewForwardingEngine(t, simstore.NewMemory())
	run, worker := runnerOn(t, rootSession(t, owner)), rootSession(t, front)
	run("create database d", "use d", "create table t (n int)", "insert into t values (0)", "lock tables t read")
	runnerOn(t, worker)("start transaction with consistent snapshot")
	run("unlock tables", "update t set n = 1")
	result, err := worker.Query("select n from d.t")
	if err != nil && !sqlerr.NotCommitted.Is(err) {
		t.Error(err)
	} else if err == nil && firstRow(result) != "0" {
		t.Error("it shows a commit from after the lock")
	}
}

func TestANamedLockBringsASnapshotOfNoDatabaseUpToDate(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		worker := l.connect("start transaction with consistent snapshot")
		time.Sleep(time.Microsecond)
		l.connect("update d.capped set n = 1")
		l.must(worker, "do get_lock('l', 0)")
		if got := replyTo(worker, "select n from d.capped"); got != "[[1]]" {
			l.Errorf("got %s", got)
		}
	})
}

// slowListener delays all that its connections receive and send.
type slowListener struct {
	net.Listener
	delay atomic.Int64
}

type slowConn struct {
	net.Conn
	delay *atomic.Int64
}

func (l *slowListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return slowConn{c, &l.delay}, err
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	time.Sleep(time.Duration(c.delay.Load()))
	return n, err
}

func (c slowConn) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(c.delay.Load()))
	return c.Conn.Write(p)
}

func TestASnapshotOfNoDatabaseHasNoLaterCommitHoweverSlowTheLink(t *testing.T) {
	const start = "start transaction with consistent snapshot"
	for name, steps := range map[string]struct{ before, after []string }{
		"with no link yet":       {[]string{start}, nil},
		"asked for at the owner": {[]string{"select n from d.t", start}, []string{"use d"}},
		"passed there and back":  {[]string{"select n from d.t", start}, []string{"set @a = 1", "select 1", "use d"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := &slowListener{Listener: rpctest.Listener(t)}
			far := rpc.Listen(l, rpc.Config{Self: rpc.NewID(l.Addr().String()), Key: rpctest.Key(), FailureTimeout: time.Minute})
			t.Cleanup(far.Close)
			front, owner, _ := sqltest.NewEnginesBetween(t, simstore.NewMemory(), rpctest.Listen(t), far)
			run := runnerOn(t, rootSession(t, owner))
			run("create database d", "create table d.t (n int)", "insert into d.t values (0)")
			for _, delay := range []time.Duration{0, 100 * time.Millisecond} {
				worker := rootSession(t, front)
				run("update d.t set n = 0")
				runnerOn(t, worker)(steps.before...)
				run("update d.t set n = 1")
				l.delay.Store(int64(delay))
				runnerOn(t, worker)(steps.after...)
				result, err := worker.Query("select n from d.t")
				if err != nil && !sqlerr.NotCommitted.Is(err) || err == nil && firstRow(result) != "0" {
					t.Errorf("with a delay of %v, it shows the later commit, or got %v", delay, err)
				}
			}
		})
	}
}

func TestASnapshotOfNoDatabaseShowsNoLaterCommitOnceItHasWritten(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		s := l.connect("start transaction with consistent snapshot")
		time.Sleep(time.Microsecond)
		l.connect("update d.capped set n = 1")
		l.must(s, "update d.t set n = 1 where id = 1", "select n from d.t where id = 2")
		if got := replyTo(s, "select n from d.capped"); got != "error 1213" {
			l.Errorf("got %s", got)
		}
	})
}
