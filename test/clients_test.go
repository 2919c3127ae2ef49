package test

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

// tools runs stock clients against a node of its own, on a quick store.
type tools struct {
	t          *testing.T
	host, port string
}

// need skips the test unless the programs are installed.
func need(t *testing.T, programs ...string) {
	t.Helper()
	for _, name := range programs {
		_, err := exec.LookPath(name)
		skipIfMissing(t, err)
	}
}

func skipIfMissing(t *testing.T, err error) {
	t.Helper()
	if err != nil && os.Getenv("VARVE_TEST_NEED_TOOLS") != "" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startTools(t *testing.T, needed ...string) tools {
	t.Parallel()
	need(t, needed...)
	node := clustertest.StartNode(t, clustertest.Start(t, "--latency", "1ms-5ms"), "node")
	host, port, _ := net.SplitHostPort(node.MySQL)
	return tools{t, host, port}
}

// run returns a program's output. Anything on standard error is a failure,
// since these programs only warn about much that they could not do.
func (c tools) run(input, name string, args ...string) string {
	c.t.Helper()
	var output, complaints bytes.Buffer
	cmd := exec.CommandContext(c.t.Context(), name, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(input), &output, &complaints
	if err := cmd.Run(); err != nil || complaints.Len() > 0 {
		c.t.Fatalf("%v: %v\n%s\n%.3000s", cmd, err, &complaints, &output)
	}
	return output.String()
}

func (c tools) mariadb(input, name string, args ...string) string {
	c.t.Helper()
	login := []string{"--no-defaults", "--host", c.host, "--port", c.port, "--user", "root", "--default-character-set", "utf8mb4"}
	return c.run(input, name, append(login, args...)...)
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	must(t, err)
	return string(data)
}

func diffLines(want, got string) string {
	return cmp.Diff(strings.Split(want, "\n"), strings.Split(got, "\n"))
}

// checkShop asks a database that was made from shop.sql about itself. The
// expected answers are what MariaDB 10.11 gives.
func (c tools) checkShop(database string) {
	c.t.Helper()
	got := c.mariadb(readFile(c.t, "testdata/questions.sql"), "mariadb", database)
	if diff := diffLines(readFile(c.t, "testdata/answers.txt"), got); diff != "" {
		c.t.Errorf("%s (-want +got):\n%s", database, diff)
	}
}

func (c tools) load(database, script string) {
	c.t.Helper()
	c.mariadb("CREATE DATABASE "+database, "mariadb")
	c.mariadb(script, "mariadb", database)
}

func TestMariaDBClient(t *testing.T) {
	c := startTools(t, "mariadb", "mariadb-admin", "mariadb-show")
	c.load("shop", readFile(t, "testdata/shop.sql"))
	c.checkShop("shop")
	for _, step := range []struct{ input, command, want string }{
		{"use shop\nstatus\n", "mariadb", `Current database:\s+shop`},
		{"SHOW CREATE TABLE photos\\G", "mariadb shop", `FOREIGN KEY`},
		{"", "mariadb-admin ping", `is alive`},
		{"", "mariadb-admin processlist", `root`},
		{"", "mariadb-show shop photos", `price +\| decimal\(10,2\)`},
	} {
		words := strings.Fields(step.command)
		if got := c.mariadb(step.input, words[0], words[1:]...); !regexp.MustCompile(step.want).MatchString(got) {
			t.Errorf("%s <<< %q: want %s in:\n%s", step.command, step.input, step.want, got)
		}
	}
}

func TestDumpAndReload(t *testing.T) {
	c := startTools(t, "mariadb", "mariadb-dump")
	c.load("shop", readFile(t, "testdata/shop.sql"))
	for name, flags := range map[string][]string{
		"locked":   {"--routines"},
		"snapshot": {"--routines", "--single-transaction", "--hex-blob", "--complete-insert"},
	} {
		dump := func(database string) string {
			return c.mariadb("", "mariadb-dump", append(flags, "--skip-comments", database)...)
		}
		original := dump("shop")
		c.load(name, original)
		if diff := diffLines(original, dump(name)); diff != "" {
			t.Errorf("the dump of %s (-original +reloaded):\n%.3000s", name, diff)
		}
		c.checkShop(name)
	}
}

// TestLoadFromMariaDB is how a user moves in.
func TestLoadFromMariaDB(t *testing.T) {
	c := startTools(t, "mariadb", "mariadb-dump")
	theirs := readFile(t, "testdata/shop-dumped-by-mariadb.sql")
	c.load("shop", theirs)
	c.checkShop("shop")

	// The two servers spell a schema differently, but the rows must be the same to the byte.
	rows := func(dump string) string {
		return strings.Join(regexp.MustCompile(`(?ms)^INSERT INTO .*?;$`).FindAllString(dump, -1), "\n")
	}
	ours := c.mariadb("", "mariadb-dump", "--hex-blob", "shop")
	if diff := diffLines(rows(theirs), rows(ours)); diff != "" || rows(ours) == "" {
		t.Errorf("the rows (-MariaDB's dump +ours):\n%.3000s", diff)
	}
}

func TestSysbench(t *testing.T) {
	c := startTools(t, "mariadb", "sysbench")
	c.mariadb("CREATE DATABASE sbtest", "mariadb")
	sysbench := func(args ...string) string {
		return c.run("", "sysbench", append([]string{"oltp_read_write", "--db-driver=mysql", "--mysql-host=" + c.host,
			"--mysql-port=" + c.port, "--mysql-user=root", "--tables=2", "--table-size=5000"}, args...)...)
	}
	sysbench("prepare")
	for _, prepared := range []string{"auto", "disable"} {
		output := sysbench("--threads=8", "--events=200", "--time=0", "--db-ps-mode="+prepared, "run")
		if !regexp.MustCompile(`transactions:\s+200 `).MatchString(output) {
			t.Errorf("want 200 transactions:\n%s", output)
		}
	}
	// Each transaction puts back the row that it deletes, and the index must have followed.
	const count = "SELECT COUNT(*), COUNT(DISTINCT id) FROM sbtest1; SELECT COUNT(*) FROM sbtest2 FORCE INDEX (k_2) WHERE k >= 0"
	if got := c.mariadb(count, "mariadb", "--skip-column-names", "sbtest"); got != "5000\t5000\n5000\n" {
		t.Errorf("the tables have %q rows", got)
	}
	sysbench("cleanup")
}

// TestMydumper dumps with several connections at once, and loads with several.
func TestMydumper(t *testing.T) {
	c := startTools(t, "mariadb", "mariadb-dump", "mydumper", "myloader")
	c.load("shop", readFile(t, "testdata/shop.sql"))
	dir, login := t.TempDir(), []string{"--host", c.host, "--port", c.port, "--user", "root", "--threads", "3"}
	c.run("", "mydumper", append(login, "--database", "shop", "--outputdir", dir, "--triggers", "--routines", "--no-locks", "--verbose", "1")...)
	c.run("", "myloader", append(login, "--database", "reloaded", "--directory", dir)...)
	dump := func(database string) string {
		text := c.mariadb("", "mariadb-dump", "--routines", "--skip-comments", database)
		return strings.ReplaceAll(text, "; \n", ";\n") // mydumper puts that space in the body of a routine
	}
	if diff := diffLines(dump("shop"), dump("reloaded")); diff != "" {
		t.Errorf("the dump (-original +reloaded):\n%.3000s", diff)
	}
	c.checkShop("reloaded")
}

// TestImport loads what the real tools write, with one table that is large enough to be sorted.
func TestImport(t *testing.T) {
	c := startTools(t, "mariadb", "mariadb-dump", "mydumper")
	c.load("shop", readFile(t, "testdata/shop.sql"))
	c.mariadb("CREATE TABLE large (id INT PRIMARY KEY AUTO_INCREMENT, code BINARY(16), note TEXT, UNIQUE (code));"+
		"INSERT INTO large (code, note) VALUES (UNHEX(MD5(0)), REPEAT('it''s \"\\\\;\\n', 100));"+
		strings.Repeat("INSERT INTO large (code, note) SELECT UNHEX(MD5(RAND())), note FROM large;", 13), "mariadb", "shop")
	dump := func(database string) string {
		text := c.mariadb("", "mariadb-dump", "--routines", "--skip-comments", database)
		text = regexp.MustCompile(` AUTO_INCREMENT=\d+`).ReplaceAllString(text, "")
		return strings.ReplaceAll(text, "; \n", ";\n") // mydumper puts that space in the body of a routine
	}
	dir, file := t.TempDir(), t.TempDir()+"/shop.sql"
	must(t, os.WriteFile(file, []byte(c.mariadb("", "mariadb-dump", "--routines", "--databases", "shop")), 0o600))
	c.run("", "mydumper", "--host", c.host, "--port", c.port, "--user", "root", "--database", "shop", "--outputdir", dir,
		"--triggers", "--routines", "--no-locks", "--verbose", "1", "--compress", "--rows", "3000")
	for name, path := range map[string]string{"one_file": file, "many_files": dir, "theirs": "testdata/shop-dumped-by-mariadb.sql"} {
		output, err := exec.CommandContext(t.Context(), clustertest.Binary(t), "import", name, path, "--server", net.JoinHostPort(c.host, c.port)).CombinedOutput()
		if err != nil {
			t.Fatalf("importing %s: %v\n%s", name, err, output)
		}
		if diff := diffLines(dump("shop"), dump(name)); diff != "" && name != "theirs" {
			t.Errorf("the dump of %s (-original +imported):\n%.3000s", name, diff)
		}
		c.checkShop(name)
	}
}
