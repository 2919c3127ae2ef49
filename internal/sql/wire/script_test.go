package wire_test

import (
	"database/sql"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/wire"
)

// PANICS(x) stands for a bug in a function.
func init() {
	expr.Define(&expr.Function{Name: "panics", Operands: "x", Result: expr.ReturnsText(1), Eval: func(*expr.Arguments) value.Value { panic("a bug") }})
}

// TestScripts runs the scenarios in testdata, each on a new server that has the
// table t(id, v) with the rows (1 10) (2 20). A line is one of
//
//	== name of a scenario
//	session: statement                   which must succeed
//	session: statement => outcome        rows, "empty", "error N", "blocks", "queues" (for a row's lock) or "queues for a table"
//	session: ... => outcome              of the statement that blocked
//
// A statement that "blocks" may not have got as far as its wait. So use that only for a wait that is in neither of those queues.
//
// A session called user@db logs in as that user, with the password p.
func TestScripts(t *testing.T) {
	forEachScenario(t, func(string) bool { return true }, runScript)
}

// TestScriptsBeforeTheUpgrade plays scenarios to a cluster that may yet roll back to release 0.4.0, whose tables' expressions have the old rules.
func TestScriptsBeforeTheUpgrade(t *testing.T) {
	forEachScenarioIn(t, "testdata/before-0.5.0/*.txt", func(string) bool { return true }, func(t *testing.T, script string) {
		env := dbtest.NewEnv(t, simstore.NewMemory())
		env.Version = new(version.Gate)
		env.Version.Raise(version.Release040)
		r := &rig{t: t}
		r.engine, r.node = sqltest.NewEngineIn(t, env)
		r.listen(wire.Config{Engine: r.engine})
		r.dial("root@/").must("create database d")
		runScriptOn(t, r, script)
	})
}

// TestMySQLMeetsTheExpectationsThatAreSaidToBeIts plays as-in-mysql.txt to MySQL.
func TestMySQLMeetsTheExpectationsThatAreSaidToBeIts(t *testing.T) {
	control := sqltest.StartMySQL(t, "--default-time-zone=+00:00")
	if control == nil {
		t.Skip("VARVE_TEST_MYSQL is not set")
	}
	dial := func(t *testing.T) *client {
		pool, err := sql.Open("mysql", "root@"+control.Address+"/?collation=utf8mb4_0900_ai_ci")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { pool.Close() })
		conn, err := pool.Conn(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return &client{t: t, Conn: conn}
	}
	var databases atomic.Int32
	namesNoZone := func(script string) bool { return !strings.Contains(script, "America/") } // this server has no tables of zones
	forEachScenarioIn(t, "testdata/as-in-mysql.txt", namesNoZone, func(t *testing.T, script string) {
		database := "d" + strconv.Itoa(int(databases.Add(1)))
		c := dial(t).must("create database "+database, "use "+database).must(scriptSetup...)
		for _, line := range scriptLine.FindAllStringSubmatch(script, -1) {
			if query, want, exact := strings.Cut(line[2], " => "); !exact {
				c.must(query)
			} else if got := c.run(query); got != want {
				t.Errorf("%s\ngot %s (%v)", line[0], got, c.lastErr)
			}
		}
	})
}

// TestScriptsWithEveryStatementRunAgain has each statement start over as after a move, and then be replayed with its
// transaction as after a conflict. It leaves out the scenarios whose replays would rightly meet another session's work.
func TestScriptsWithEveryStatementRunAgain(t *testing.T) {
	forEachScenario(t, hasOneWriterAtATime, func(t *testing.T, script string) {
		r := newRig(t, wire.Config{})
		r.engine.Rehearse()
		runScriptOn(t, r, script)
	})
}

var (
	opensTransaction = regexp.MustCompile(`(?im)^(\S+): .*\b(begin$|start transaction|autocommit|lock tables)`)
	waits            = regexp.MustCompile(`(?m)=> (blocks|queues|queues for a table)$`)
	scriptLine       = regexp.MustCompile(`(?m)^([^#\s]+): (.*)`)
)

// hasOneWriterAtATime reports whether only one session, if any, uses transactions, while the others only read.
func hasOneWriterAtATime(script string) bool {
	if opener := opensTransaction.FindStringSubmatch(script); opener != nil {
		for _, line := range scriptLine.FindAllStringSubmatch(script, -1) {
			if line[1] != opener[1] && (!strings.HasPrefix(line[2], "select ") || strings.Contains(line[2], " for ")) {
				return false
			}
		}
	}
	return !waits.MatchString(script)
}

func forEachScenario(t *testing.T, wanted func(script string) bool, run func(t *testing.T, script string)) {
	forEachScenarioIn(t, "testdata/*.txt", wanted, run)
}

func forEachScenarioIn(t *testing.T, pattern string, wanted func(script string) bool, run func(t *testing.T, script string)) {
	files, _ := filepath.Glob(pattern)
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, scenario := range strings.Split("\n"+string(text), "\n== ")[1:] {
			name, script, _ := strings.Cut(scenario, "\n")
			if !wanted(script) {
				continue
			}
			t.Run(strings.TrimSuffix(filepath.Base(file), ".txt")+"/"+name, func(t *testing.T) {
				t.Parallel()
				run(t, script)
			})
		}
	}
}

type actor struct {
	*client
	id      string
	blocked chan string
}

func runScript(t *testing.T, script string) { runScriptOn(t, newRig(t, wire.Config{}), script) }

var scriptSetup = []string{"create table t (id int primary key, v int)", "insert into t values (1, 10), (2, 20)"}

func runScriptOn(t *testing.T, r *rig, script string) {
	root := r.dial("root@/d").must(scriptSetup...)
	actors := map[string]*actor{}
	for line := range strings.Lines(script) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		name, query, _ := strings.Cut(line, ": ")
		query, want, exact := strings.Cut(query, " => ")
		a := actors[name]
		if a == nil {
			dsn := "root@/d"
			if user, database, ok := strings.Cut(name, "@"); ok {
				dsn = user + ":p@/" + database
			}
			a = &actor{client: r.dial(dsn), blocked: make(chan string, 1)}
			a.id = strings.Trim(a.run("select connection_id()"), "()")
			actors[name] = a
		}
		for other, b := range actors {
			query = strings.ReplaceAll(query, "{"+other+"}", b.id)
		}
		if !exact {
			a.must(query)
		} else if got := a.step(r, root, query, want); got != want {
			t.Errorf("%s\ngot %s (%v)", line, got, a.lastErr)
		}
	}
}

func (a *actor) step(r *rig, root *client, query, want string) string {
	switch {
	case query == "...":
		eventually(a.t, "a blocked statement ends", func() bool { return len(a.blocked) > 0 })
		return <-a.blocked
	case want == "queues": // unlike "blocks", this proves that it has got as far as the lock
		before, _ := r.lockWaits()
		go func() { a.blocked <- a.run(query) }()
		eventually(a.t, query+" queues", func() bool {
			ever, now := r.lockWaits()
			return ever > before && now > 0
		})
		return want
	case want == "queues for a table":
		go func() { a.blocked <- a.run(query) }()
		id, _ := strconv.ParseUint(a.id, 10, 32)
		eventually(a.t, query+" queues", func() bool { return r.engine.AwaitsTable(uint32(id)) })
		return want
	case want != "blocks":
		return a.run(query)
	}
	go func() { a.blocked <- a.run(query) }()
	eventually(a.t, query+" runs", func() bool {
		return len(a.blocked) > 0 || root.run("select command from information_schema.processlist where id = "+a.id) == "(Query)"
	})
	select { // a slow machine can only make this pass
	case got := <-a.blocked:
		return got
	case <-time.After(100 * time.Millisecond):
		return "blocks"
	}
}

func (r *rig) lockWaits() (ever uint64, now int) {
	for _, m := range r.node.All() {
		locks := m.Stats().Locks
		ever, now = ever+locks.Waits, now+locks.Waiting
	}
	return ever, now
}

func TestDigitsOfATimeAreDumped(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d").must("create table s (a time, b time(3) default '1:2:3.4567')")
	if got := c.run("show create table s"); !strings.Contains(got, "`a` time DEFAULT NULL,") || !strings.Contains(got, "`b` time(3) DEFAULT '01:02:03.457'") {
		t.Error(got)
	}
}

func TestChecksBesideAVirtualColumnAreDumped(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d").must("create table s (n int, m int as (n) virtual, constraint positive check (n > 0))")
	if got := c.run("show create table s"); !strings.Contains(got, "CONSTRAINT `positive` CHECK ((`n` > 0))") {
		t.Error(got)
	}
}

func TestBoundsOfNumbersAreDumped(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d").must("create table s (a double(5,2) unsigned not null, b decimal(4,1) unsigned)")
	if got := c.run("show create table s"); !strings.Contains(got, "`a` double(5,2) unsigned NOT NULL,") || !strings.Contains(got, "`b` decimal(4,1) unsigned") {
		t.Error(got)
	}
}
