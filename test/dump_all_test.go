package test

import (
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

func TestOracleClientsDumpAllDatabases(t *testing.T) {
	need(t, oracleProgram("mysql"), oracleProgram("mysqldump"))
	checkDumpOfAll(t, tools.oracleAsRoot, "mysql", "mysqldump")
}

func TestDumpAllDatabases(t *testing.T) {
	need(t, "mariadb", "mariadb-dump")
	checkDumpOfAll(t, tools.mariadb, "mariadb", "mariadb-dump")
}

// checkDumpOfAll makes the usual nightly backup of databases that are on two nodes, and loads it back.
func checkDumpOfAll(t *testing.T, run func(c tools, input, name string, args ...string) string, client, dumper string) {
	t.Parallel()
	rig := clustertest.Start(t, "--latency", "1ms-5ms")
	etcd, err := rig.StartEtcd(t.Context(), "127.0.0.1:0")
	must(t, err)
	host, port, _ := net.SplitHostPort(clustertest.StartNode(t, rig, "a", etcd.Join("a")...).MySQL)
	clustertest.StartNode(t, rig, "b", etcd.Join("b")...)
	c := tools{t, host, port}
	for strings.Count(run(c, "CALL varve.nodes()", client), "\tup\t") < 2 {
		time.Sleep(100 * time.Millisecond)
	}
	owners := map[string]string{"one": "b", "two": "a", "zwei": "b"}
	for name, owner := range owners {
		run(c, "CREATE DATABASE "+name+"; CALL varve.move('"+name+"', '"+owner+"')", client)
		run(c, readFile(t, "testdata/shop.sql"), client, name)
	}
	dump := func(flags ...string) string {
		return run(c, "", dumper, append(flags, "--routines", "--events", "--hex-blob", "--skip-comments")...)
	}
	all := dump("--single-transaction", "--all-databases")
	if diff := diffLines(dump("--all-databases"), all); diff != "" {
		t.Errorf("(-under locks +in a snapshot):\n%.3000s", diff)
	}
	if some := dump("--single-transaction", "--databases", "one", "two"); strings.Count(some, "INSERT INTO `photos`") != 2 {
		t.Errorf("the dump of two databases:\n%.3000s", some)
	}
	run(c, "DROP DATABASE one; DROP DATABASE two; DROP DATABASE zwei", client)
	run(c, all, client)
	if diff := diffLines(all, dump("--single-transaction", "--all-databases")); diff != "" {
		t.Errorf("(-original +reloaded):\n%.3000s", diff)
	}
	for name := range owners {
		if diff := diffLines(readFile(t, "testdata/answers.txt"), run(c, readFile(t, "testdata/questions.sql"), client, name)); diff != "" {
			t.Errorf("%s (-want +got):\n%s", name, diff)
		}
	}
}

// Unless the database mysql is listed, this tool dumps nothing, and exits with 0.
func TestOracleClientsCannotDumpNothingForATenant(t *testing.T) {
	c := startOracleTools(t)
	c.oracleAsRoot("CREATE DATABASE d; CREATE TABLE d.t (id INT); CREATE USER tenant; GRANT ALL ON d.* TO tenant", "mysql")
	program, args := c.oracle("tenant", "", "mysqldump", "--single-transaction", "--all-databases")
	if got, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput(); err == nil || !strings.Contains(string(got), "1044") {
		t.Errorf("%v: %s", err, got)
	}
}
