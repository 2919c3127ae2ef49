package session_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

// A holder changes n from 10 to 11 under a lock, while a query that reads n waits for that lock.

type lockKind struct {
	name          string
	take, release []string
	query         string
}

var (
	takeNamed, releaseNamed = []string{"do get_lock('k', 0)"}, []string{"do release_lock('k')"}
	takeRow, releaseRow     = []string{"begin", "select n from t where id = 1 for update"}, []string{"commit"}
)

var lockKinds = []lockKind{
	{"named", takeNamed, releaseNamed, "select n from t where id = 1 and get_lock('k', 600)"},
	{"named in a scan", takeNamed, releaseNamed, "select max(n * get_lock('k', 600)) from t where n > 0"},
	{"named and asked about", takeNamed, releaseNamed, "select if(is_used_lock('k') = connection_id(), -1, n * get_lock('k', 600)) from t where id = 1"},
	{"named and released", takeNamed, releaseNamed, "select n * get_lock('k', 600) * release_lock('k') from t where id = 1"},
	{"shared row", takeRow, releaseRow, "select n from t where id = 1 for share"},
	{"table", []string{"lock tables t write"}, []string{"unlock tables"}, "select n from t where id = 1"},
}

// Each place leaves the query's answer in @n.
var queryPlaces = []struct {
	name, define, run string
	writes            bool
}{
	{"client", "do 0", "select (%s) into @n", false},
	{"procedure", "create procedure p() select (%s) into @n", "call p()", false},
	{"expression", "create procedure p() begin declare x int default (%s); set @n = x; end", "call p()", false},
	{"procedure that has written", "create procedure p() begin update other set n = n + 1; select (%s) into @n; end", "call p()", true},
	{"procedure's transaction", "create procedure p() begin start transaction read only; do (select n from other); select (%s) into @n; commit; end", "call p()", false},
	{"function", "create function f() returns int reads sql data return (%s)", "select f() into @n", false},
	{"trigger", "create trigger g before update on other for each row set @n = (%s)", "update other set n = n + 1", true},
}

var transactionKinds = []struct {
	begin    []string
	readOnly bool
}{
	{nil, false},
	{[]string{"set transaction_read_only = 1"}, true},
	{[]string{"begin"}, false},
	{[]string{"set autocommit = 0"}, false},
	{[]string{"start transaction read only"}, true},
	{[]string{takesSnapshot}, false},
}

const (
	takesSnapshot    = "start transaction with consistent snapshot"
	readsTheRow      = "select n from t where id = 1"
	takesAnotherLock = "do get_lock('another', 0)"
)

type lastHolderRig struct {
	t              *testing.T
	owner          *session.Engine
	holder, waiter *session.Session
}

func TestAQueryThatWaitsForALockReadsWhatItsLastHolderWrote(t *testing.T) {
	for _, forwarded := range []bool{false, true} {
		for _, lock := range lockKinds {
			for _, place := range queryPlaces {
				t.Run(fmt.Sprintf("%s/%s/forwarded=%t", lock.name, place.name, forwarded), func(t *testing.T) {
					t.Parallel()
					r := newLastHolderRig(t, forwarded)
					runnerOn(t, r.holder)(strings.ReplaceAll(place.define, "%s", lock.query))
					r.tryTransactions(lock, strings.ReplaceAll(place.run, "%s", lock.query), place.writes, !place.writes && !strings.Contains(place.define, "start transaction"))
				})
			}
		}
	}
}

func newLastHolderRig(t *testing.T, forwarded bool) *lastHolderRig {
	front, owner, _ := sqltest.NewEnginesBetween(t, simstore.NewMemory(), rpctest.Listen(t), rpctest.Listen(t))
	if !forwarded {
		front = owner
	}
	root := sql.Client{User: "root", Address: "localhost"}
	r := &lastHolderRig{t, owner, owner.NewSession(root, session.Conn{ID: 1}), front.NewSession(root, session.Conn{ID: 2})}
	t.Cleanup(r.holder.Close)
	t.Cleanup(r.waiter.Close)
	runnerOn(t, r.holder)("create database d", "use d", "create table t (id int primary key, n int)", "insert into t values (1, 10), (2, 0)", "create table other select 1 as n")
	runnerOn(t, r.waiter)("use d")
	return r
}

func (r *lastHolderRig) tryTransactions(lock lockKind, statement string, writes, keepsSnapshot bool) {
	for _, kind := range transactionKinds {
		if kind.readOnly && writes {
			continue
		}
		for _, level := range []string{"REPEATABLE-READ", "READ-COMMITTED"} {
			for _, earlier := range []string{"do 0", "select n from other", readsTheRow, takesAnotherLock} {
				if lock.name == "table" && earlier == readsTheRow { // the holder would wait for that reader
					continue
				}
				before := slices.Concat([]string{"set transaction_isolation = '" + level + "'"}, kind.begin, []string{earlier})
				runnerOn(r.t, r.waiter)(before...)
				// A transaction cannot take back an answer, nor be replayed once it has used a named lock.
				open, _ := r.waiter.InTransaction()
				open = open || slices.Contains(before, "set autocommit = 0")
				mayConflict := open && (earlier == readsTheRow || earlier == takesAnotherLock && strings.HasPrefix(lock.name, "named"))
				want := "11"
				onSnapshot := lock.name == "table" && slices.Contains(before, takesSnapshot) && level == "REPEATABLE-READ"
				if onSnapshot && keepsSnapshot {
					want = "10"
				} else if onSnapshot && writes && statement == "call p()" { // MySQL shows 10, which no transaction that has written can
					want = "error 1213"
				}
				if got := r.behindHolder(lock, statement); got != want && (got != "error 1213" || !mayConflict) {
					r.t.Errorf("after %q: got %s", before, got)
				}
			}
		}
	}
}

func (r *lastHolderRig) behindHolder(lock lockKind, statement string) string {
	holder, waiter := runnerOn(r.t, r.holder), runnerOn(r.t, r.waiter)
	holder(lock.take...)
	reply := make(chan string, 1)
	go func() { reply <- replyTo(r.waiter, statement) }()
	for len(reply) == 0 && !r.owner.AwaitsLock(2, 1) {
		time.Sleep(100 * time.Microsecond)
	}
	holder("update t set n = 11 where id = 1")
	holder(lock.release...)
	got, grants := <-reply, "0"
	if strings.HasPrefix(got, "ok") {
		got = firstRow(waiter("select @n"))
		if strings.Contains(lock.query, "get_lock") && !strings.Contains(lock.query, "release_lock") {
			grants = "1"
		}
	}
	waiter("rollback", "set autocommit = 1, transaction_read_only = 0, @n = null")
	if released := firstRow(waiter("do release_lock('another')", "select release_all_locks()")); released != grants {
		got += ", and " + released + " grants"
	}
	holder("update t set n = 10 where id = 1")
	return got
}
