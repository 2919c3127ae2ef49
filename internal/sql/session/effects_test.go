package session_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/workmem"
)

// rehearsedSession returns a session that runs every statement again wherever it believes that to be safe.
func rehearsedSession(t *testing.T, conn session.Conn) (*session.Session, func(...string) *session.Result) {
	e := sqltest.NewEngine(t)
	s := e.NewSession(sql.Client{User: "root", Address: "localhost"}, conn)
	t.Cleanup(s.Close)
	run := runnerOn(t, s)
	run("create database d", "use d", "create table t (id int auto_increment primary key, v int)", "create table u (v int)")
	e.Rehearse()
	return s, run
}

func firstRow(result *session.Result) string {
	var values []string
	for _, v := range result.Wire.Rows[0] {
		values = append(values, v.ToString())
	}
	return strings.Join(values, " ")
}

func TestAStatementHasEachOfItsEffectsOnce(t *testing.T) {
	for name, c := range map[string]struct{ statements, want string }{
		"commit":            {"create procedure p() insert into u values (1) | call p() | select count(*) from u", "1"},
		"earlier work":      {"create procedure p() begin select count(*) into @n from u; rollback; end | begin | insert into u values (1) | call p() | select @n", "1"},
		"own transaction":   {"create procedure p() begin start transaction; insert into u values (1); end | call p() | insert into u values (2) | commit | select sum(v) from u", "3"},
		"after a read":      {"create procedure p() begin do (select count(*) from u); start transaction; insert into u values (1); end | call p() | commit | select sum(v) from u", "1"},
		"named lock":        {"select get_lock('l', 0) | select release_all_locks()", "1"},
		"account":           {"create user once | select count(*) from mysql.user where user = 'once'", "1"},
		"dropped database":  {"create database e | drop database e | select count(*) from information_schema.schemata where schema_name = 'e'", "0"},
		"variable":          {"set @n = 0 | set @n = @n + 1 | begin | insert into u values (@n := @n + 1) | commit | select @n, v from u", "2 2"},
		"write":             {"begin | insert into u values (1) | insert into u values (2) | commit | select sum(v) from u", "3"},
		"number":            {"begin | insert into t (v) values (1) | insert into u values (1) | commit | select id, last_insert_id() from t", "1 1"},
		"dynamic statement": {"create procedure p() execute s | prepare s from 'insert into u values (1)' | begin | call p() | prepare s from 'insert into u values (2)' | commit | select sum(v) from u", "1"},
	} {
		t.Run(name, func(t *testing.T) {
			_, run := rehearsedSession(t, session.Conn{})
			if got := firstRow(run(strings.Split(c.statements, " | ")...)); got != c.want {
				t.Errorf("got %s, want %s", got, c.want)
			}
		})
	}
}

func TestAClientIsSentEachRowOnce(t *testing.T) {
	s, run := rehearsedSession(t, session.Conn{})
	run("insert into u values (1), (2), (3), (4)")
	st, args, _, err := s.Parse("select repeat('x', 200000) from u", false)
	if err != nil {
		t.Fatal(err)
	}
	streamed := 0
	last, err := s.Execute(st, args, func(batch *session.Result) error {
		streamed += len(batch.Wire.Rows)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	if streamed == 0 || streamed+len(last.Wire.Rows) != 4 {
		t.Errorf("%d rows were streamed, and %d more returned", streamed, len(last.Wire.Rows))
	}
}

func TestAClientIsAskedForItsFileOnce(t *testing.T) {
	asked := 0
	_, run := rehearsedSession(t, session.Conn{ReadFile: func(string) (io.ReadCloser, error) {
		asked++
		return io.NopCloser(strings.NewReader(fmt.Sprintln(asked))), nil
	}})
	if got := firstRow(run("begin", "load data local infile 'f' into table u", "commit", "select sum(v) from u")); got != "1" || asked != 1 {
		t.Errorf("the file was read %d times, and the table sums to %s", asked, got)
	}
}

// A statement that has failed for a passing reason is not replayed, so what it has left behind would be lost.
func TestATransactionKeepsWhatAFailedStatementHasLeftBehind(t *testing.T) {
	s, run := rehearsedSession(t, session.Conn{})
	run("create procedure p() begin set @n = 2; signal sqlstate 'HY000' set mysql_errno = 1205; end", "begin", "insert into u values (1)")
	if _, err := s.Query("call p()"); !sqlerr.LockTimeout.Is(err) {
		t.Fatalf("got %v", err)
	}
	if got := firstRow(run("insert into u values (@n)", "commit", "select sum(v) from u")); got != "3" {
		t.Errorf("the table sums to %s", got)
	}
}

func TestInterruptedDDLSaysThatItHasCommittedTheOpenTransaction(t *testing.T) {
	e := sqltest.NewEngine(t)
	s := rootSession(t, e)
	runnerOn(t, s)("create database d", "use d", "create table t (id int)", "begin", "insert into t values (1)")
	commits := e.Stats().Commits
	go func() {
		for e.Stats().Commits == commits {
			time.Sleep(time.Millisecond)
		}
		s.Interrupt()
	}()
	if _, err := s.Query("create table u as select sleep(600) as s"); !sqlerr.Interrupted.Is(err) || !strings.Contains(err.Error(), "stays committed") {
		t.Errorf("got %v", err)
	}
}

// No handler runs, so the next START TRANSACTION on the connection would commit half of the procedure's transaction.
func TestAnInterruptedCallIsUndoneAsAWhole(t *testing.T) {
	e := sqltest.NewEngine(t)
	s := rootSession(t, e)
	run, watch := runnerOn(t, s), runnerOn(t, rootSession(t, e))
	run("create database d", "use d", "create table t (id int)",
		"create procedure p() begin start transaction; insert into t values (1); set @l = get_lock('l', 0); set @s = sleep(600); commit; end")
	failure := make(chan error)
	go func() {
		_, err := s.Query("call p()")
		failure <- err
	}()
	for firstRow(watch("use d", "select is_free_lock('l')")) == "1" {
		time.Sleep(time.Millisecond)
	}
	s.Interrupt()
	if err := <-failure; !sqlerr.Interrupted.Is(err) {
		t.Fatalf("got %v", err)
	}
	if got := firstRow(run("commit", "select count(*) from t")); got != "0" {
		t.Errorf("%s rows were committed", got)
	}
}

func TestACallThatHasCommittedIsNotToldThatItChangedNothing(t *testing.T) {
	e := sqltest.NewEngine(t)
	watch := runnerOn(t, rootSession(t, e))
	watch("create database d", "use d", "create table t (id int)", "create procedure p() begin insert into t values (1); do sleep(600); end")
	for i, cause := range []error{workmem.ErrExhausted, sqlerr.OutOfResources.New("evicted"), sqlerr.Suspended.New("suspended")} {
		s, reply := rootSession(t, e), make(chan string)
		go func() { reply <- replyTo(s, "call d.p()") }()
		for firstRow(watch("select count(*) from t")) == fmt.Sprint(i) {
			time.Sleep(time.Millisecond)
		}
		s.InterruptFor(cause)
		if got := <-reply; got != "error 50002" {
			t.Errorf("after %v, got %s", cause, got)
		}
	}
}
