package main

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// The clients of the database timed wait for the store for only storeTimeout.
const (
	timed        = "timed"
	storeTimeout = 2 * time.Second
)

// Each has a client of its own, so that each kind meets every outage.
var timedStatements = []string{
	"INSERT INTO auto (id, i) VALUES (0, 0)",
	"SELECT COUNT(*) FROM reg",
	"SELECT COUNT(*) FROM reg AS OF NOW(6) - INTERVAL 1 SECOND",
	"SELECT GET_LOCK('t', 1); SELECT RELEASE_ALL_LOCKS()",
	"CREATE INDEX kw ON bulk (pad(8))",
	"DROP INDEX kw ON bulk",
	"REPLACE INTO scratch VALUES (1, REPEAT(RANDOM_BYTES(1000), 100))",
	"SHOW DATABASES",
	"CREATE USER IF NOT EXISTS hurried; DROP USER IF EXISTS hurried",
}

func (w *worker) timed(q string) {
	w.begin("other", "")
	if w.exec(fmt.Sprint("SET varve_store_timeout = ", storeTimeout.Seconds())) != nil {
		return
	}
	w.timeout = storeTimeout
	for q := range strings.SplitSeq(q, "; ") {
		e := w.begin("probe", "timed")
		e.Got = q
		w.value(q)
		save(e)
	}
}

// The account fern has every privilege on its own database, and no other.
var tenantSetUp = []string{
	"CREATE DATABASE fern",
	"CREATE TABLE fern.t (k VARBINARY(20000) PRIMARY KEY, j JSON)",
	"CREATE USER fern IDENTIFIED BY '" + password + "'",
	"GRANT ALL ON fern.* TO fern",
}

const (
	confined = "a tenant reaches no other tenant, and no file"
	honoured = "a setting is honoured or refused"
	limited  = "a limit gives a clear error"
)

var refusals = []struct {
	rule, user, q string
	want          []string
}{
	{confined, "fern", "SELECT COUNT(*) FROM main.reg", []string{"1044", "1142"}},
	{confined, "fern", "SELECT COUNT(*) FROM main.reg AS OF NOW(6) - INTERVAL 1 SECOND", []string{"1044", "1142"}},
	{confined, "fern", "DELETE FROM work.marks", []string{"1044", "1142"}},
	{confined, "fern", "SELECT COUNT(*) FROM mysql.user", []string{"1044", "1142"}},
	{confined, "fern", "CREATE OR REPLACE VIEW fern.v AS SELECT * FROM main.reg", []string{"1044", "1142"}},
	{confined, "fern", "PREPARE p FROM 'SELECT * FROM main.reg'; EXECUTE p", []string{"1044", "1142"}},
	{confined, "fern", "CALL varve.branch('main', 'stolen')", []string{"1044", "1227"}},
	{confined, "fern", "GRANT SELECT ON main.* TO fern", []string{"1044", "1142", "1227"}},
	{confined, "fern", "SET GLOBAL read_only = 1", []string{"1227"}},
	{confined, "fern", "SHOW DATABASES", []string{"=fern information_schema", "=information_schema fern"}},
	{confined, "fern", "SELECT COUNT(*) FROM information_schema.TABLES WHERE TABLE_SCHEMA NOT IN ('fern', 'information_schema')", []string{"=0"}},
	{confined, "fern", "USE fern; SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE USER <> 'fern'", []string{"=0"}},
	{confined, "root", "SELECT LOAD_FILE('/etc/hostname') FROM main.reg", []string{"1290"}},
	{confined, "root", "SELECT k FROM main.reg INTO OUTFILE '/dev/null'", []string{"1290"}},
	{confined, "root", "LOAD DATA INFILE '/etc/hostname' INTO TABLE fern.t", []string{"1290"}},
	{honoured, "root", "SET max_join_size = 5", []string{"1235"}},
	{honoured, "root", "SET NAMES gbk", []string{"1235"}},
	{honoured, "root", "SET sql_select_limit = 2; SELECT k FROM main.reg ORDER BY k", []string{"=0 1"}},
	{honoured, "root", "SET sql_safe_updates = 1; DELETE FROM fern.t", []string{"1175"}},
	{honoured, "root", "SET TRANSACTION READ ONLY; BEGIN; DELETE FROM fern.t", []string{"1792"}},
	{honoured, "root", "SELECT /*+ SET_VAR(sql_select_limit = 2) */ k FROM main.reg ORDER BY k", []string{"=0 1"}},
	{honoured, "root", "SET max_execution_time = 200; SELECT COUNT(*) FROM main.big a, main.big b WHERE a.id + b.id < 0", []string{"3024"}},
	{limited, "root", "INSERT INTO fern.t (k) VALUES (REPEAT('x', 17000))", []string{"50005", "1071"}},
	{limited, "root", "INSERT INTO fern.t VALUES ('j', CONCAT(REPEAT('[', 101), REPEAT(']', 101)))", []string{"3157"}},
	{limited, "root", "SELECT LENGTH(REPEAT('x', 400000000 + k)) FROM main.reg WHERE k = 0", []string{"1301"}},
	{limited, "root", "SELECT k FROM main.reg AS OF NOW() + INTERVAL 1 HOUR", []string{"1210"}},
	{limited, "root", "SELECT k FROM main.reg AS OF NOW() - INTERVAL 20 DAY", []string{"1210"}},
	{limited, "root", "BEGIN; SELECT k FROM main.reg; SELECT k FROM work.reg", []string{"50006"}},
}

// refusals asks for something that must be refused, or confined, whatever else is failing.
func (w *worker) refusals() {
	r := refusals[w.IntN(len(refusals))]
	expect(w.IntN(3), r.rule, r.user, r.q, r.want...)
}

func expect(node int, rule, user, q string, want ...string) {
	s, err := dial(node, user, "")
	if err != nil {
		return
	}
	defer s.close()
	v, err := s.value(q)
	if err == nil {
		observe(rule, q, "="+v, want...)
	} else if !ended(err) {
		observe(rule, q+": "+err.Error(), fmt.Sprint(code(err)), want...)
	}
}

// exitStatus runs the program to its end, with some more variables in its environment.
func exitStatus(env []string, args ...string) (status, output string) {
	cmd := the.command("stranger", args...)
	cmd.Env = append(cmd.Env, env...)
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	var out strings.Builder
	cmd.Stdout, cmd.Stderr = &out, &out
	must(cmd.Start())
	context.AfterFunc(ctx, func() { cmd.Process.Kill() })
	cmd.Wait()
	return fmt.Sprint(cmd.ProcessState.ExitCode()), out.String()[max(0, out.Len()-300):]
}

// checkStrangers starts nodes that must be refused, and commands that must fail in a certain way.
func checkStrangers() {
	var all sync.WaitGroup
	defer all.Wait()
	serve := func(what, reason string, env []string, args ...string) {
		args = append([]string{"serve", "--listen", freeAddr(), "--http", freeAddr(), "--cache-dir", the.dir + "/" + what}, args...)
		all.Go(func() {
			status, out := exitStatus(env, args...)
			if status != "-1" && status != "0" && strings.Contains(out, reason) {
				status = "refused"
			}
			observe("an unfit node or store is refused", what+": "+out, status, "refused")
		})
	}
	if !*spares {
		etcd := "http://" + the.nodes[0].etcd.addr
		serve("other-store", "store", nil, "--store", "s3://check/other", "--etcd", etcd, "--peer-listen", freeAddr())
		serve("other-secret", "secret", []string{"VARVE_CLUSTER_SECRET=another-0123456789abcdef-secret"}, "--store", the.storeURL(), "--etcd", etcd, "--peer-listen", freeAddr())
	}
	var stores []*process
	for _, flaw := range []string{"ignore-conditions", "racy-creates"} {
		addr := freeAddr()
		store := &process{name: flaw, args: []string{"simstore", "--listen", addr, "--dir", the.dir + "/" + flaw, "--" + flaw}}
		the.start(store)
		stores = append(stores, store)
		time.Sleep(time.Second)
		serve("on-"+flaw, "store", []string{"AWS_ENDPOINT_URL=http://" + addr}, "--store", "s3://check/v")
	}
	server := the.nodes[max(0, slices.IndexFunc(the.nodes[:], func(n *node) bool { return n.answers("/readyz") }))].sql // not a spare
	for want, args := range map[string][]string{"0": {"--server", server}, "2": {"--no-such-flag"}, "3": {"--server", freeAddr()}, "4": {"--server", server, "--user", "nobody"}} {
		status, out := exitStatus(nil, append([]string{"status"}, args...)...)
		observe("exit codes are as described", out, status, want)
	}
	all.Wait()
	for _, store := range stores {
		store.end(syscall.SIGKILL)
	}
}

// checkMemory requires a node to have fitted a machine of which --memory is nine tenths, as docs/operations.md advises.
// The pages of the program's own file are left out, since the kernel drops those before it kills anything.
func (p *process) checkMemory() {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.pid()))
	peak := regexp.MustCompile(`(?s)VmHWM:\s*(\d+) kB.*RssFile:\s*(\d+) kB`).FindSubmatch(status)
	if peak == nil || p.expected.Load() || !strings.HasPrefix(p.name, "node") {
		return
	}
	limit := num(strings.TrimSuffix(*memory, "MiB")) + num(strings.TrimSuffix(*memory, "GiB"))<<10
	used := (num(string(peak[1])) - num(string(peak[2]))) >> 10
	observe("a node keeps within its memory", fmt.Sprint(p.name, " peaked at ", used, " MiB"), fmt.Sprint(used*9/10 <= limit), "true")
}

// checkIdleness requires the nodes to fall silent once nobody uses them.
func checkIdleness() {
	requests := func() (n int64) {
		for _, node := range the.nodes {
			n += node.gateway.requests.Load()
		}
		return n
	}
	last, since := requests(), time.Now()
	for start := since; time.Since(start) < 90*time.Second && time.Since(since) < 10*time.Second; time.Sleep(time.Second) {
		if n := requests(); n != last {
			last, since = n, time.Now()
		}
	}
	observe("an idle database costs no requests", "silent for 10 s", fmt.Sprint(time.Since(since) >= 10*time.Second), "true")
}
