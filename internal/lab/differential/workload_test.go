package differential

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// The workloads compare the quality of plans with MariaDB's, on tables too large for make test.

var workloads = flag.Bool("workloads", false, "run the application and TPC-H workloads")

// pair is Varve and MariaDB with the same data.
type pair struct {
	t            *testing.T
	node         *varve
	ours, theirs *client
}

func startPairs(t *testing.T, databases ...string) (pairs []*pair) {
	if !*workloads {
		t.Skip("make plans runs this")
	}
	mariaDB := startMariaDB(t)
	if mariaDB == "" {
		t.Fatal("this test needs mariadbd")
	}
	node := startVarve(t, simstore.NewMemory())
	for _, name := range databases {
		p := &pair{t: t, node: node, ours: &client{name: name}, theirs: &client{name: "mariadb"}}
		p.ours.connect(t, node.address, "create database "+name+" collate utf8mb4_0900_bin", "use "+name)
		p.theirs.connect(t, mariaDB, "create database "+name+" collate utf8mb4_nopad_bin", "use "+name, "set global innodb_buffer_pool_size = 1 << 30")
		t.Cleanup(p.ours.close)
		t.Cleanup(p.theirs.close)
		pairs = append(pairs, p)
	}
	return pairs
}

func (c *client) must(t *testing.T, text string) {
	t.Helper()
	if _, err := c.conn.ExecContext(t.Context(), text); err != nil {
		t.Fatalf("%s: %.200s: %v", c.name, text, err)
	}
}

// load creates a table, and gives it the rows that row spells for 1 to count.
func (p *pair) load(name, definition string, count int, row func(i int) string) {
	both := func(text string) {
		p.ours.must(p.t, text)
		p.theirs.must(p.t, text)
	}
	both("create table " + name + " (" + definition + ")")
	var rows []string
	for i := 1; i <= count; i++ {
		rows = append(rows, "("+row(i)+")")
		if len(rows) == 2000 || i == count {
			both("insert into " + name + " values " + strings.Join(rows, ","))
			rows = nil
		}
	}
	p.theirs.must(p.t, "analyze table "+name)
}

// explain returns the plan that Varve runs, for the message of a failure.
func (p *pair) explain(s statement) string {
	verb := "explain format=tree "
	if s.isQuery {
		verb = "explain analyze "
	}
	var tree string
	if err := p.ours.conn.QueryRowContext(p.t.Context(), verb+s.text).Scan(&tree); err != nil {
		return fmt.Sprint(err)
	}
	return tree
}

// readStatements returns those of a file, in which each ends a line with a semicolon and comments take whole lines.
func readStatements(t *testing.T, file string) (all []statement) {
	content, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	var text string
	for line := range strings.Lines(string(content)) {
		if !strings.HasPrefix(line, "--") {
			text += line
		}
		if whole, ended := strings.CutSuffix(strings.TrimSpace(text), ";"); ended {
			isQuery := strings.HasPrefix(whole, "select") || strings.HasPrefix(whole, "with") || strings.HasPrefix(whole, "(")
			all, text = append(all, statement{text: whole, isQuery: isQuery, isWrite: !isQuery}), ""
		}
	}
	return all
}
