package optimize_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

var update = flag.Bool("update", false, "write the plans that are made now into testdata")

// TestPlans runs the files in testdata, each on the tables of shop. Blank lines divide a file into entries. An entry is
// any lines of comment, a statement and, if it has a result, a line of ---- and that result. The estimates are left out
// of trees, so that a plan changes only if its shape does. Review what -update writes as you would code.
func TestPlans(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.txt")
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			c := newShop(t)
			entries := strings.Split(strings.TrimSpace(string(text)), "\n\n")
			for i, entry := range entries {
				head, _, _ := strings.Cut(entry, "\n----")
				entries[i] = head
				if result := estimates.ReplaceAllString(c.run(comments.ReplaceAllString(head, "")), ""); result != "" {
					entries[i] += "\n----\n" + result
				}
				if entries[i] != entry && !*update {
					t.Errorf("got:\n%s\nwant:\n%s", entries[i], entry)
				}
			}
			if *update {
				if err := os.WriteFile(file, []byte(strings.Join(entries, "\n\n")+"\n"), 0o644); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

var (
	comments  = regexp.MustCompile(`(?m)^#.*\n`)
	estimates = regexp.MustCompile(`  \(rows=\d+\)|time=\S+ `)
)

type client struct {
	t *testing.T
	*session.Session
}

func connect(t *testing.T, engine *session.Engine) *client {
	c := &client{t, engine.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})}
	t.Cleanup(c.Close)
	c.run("create database if not exists d")
	c.run("use d")
	return c
}

// run returns a statement's rows, one to a line.
func (c *client) run(text string) string {
	c.t.Helper()
	result, err := c.Query(text)
	if err != nil {
		c.t.Fatalf("%.300s: %v", text, err)
	}
	var lines []string
	for _, row := range result.Wire.Rows {
		values := make([]string, len(row))
		for i, v := range row {
			values[i] = strings.TrimSpace(v.ToString())
			if v.IsNull() {
				values[i] = "NULL"
			}
		}
		lines = append(lines, strings.Join(values, " | "))
	}
	return strings.Join(lines, "\n")
}

// fill inserts a row for each i from 1 to count.
func (c *client) fill(table string, count int, row func(i int) string) {
	rows := make([]string, count)
	for i := range rows {
		rows[i] = "(" + row(i+1) + ")"
	}
	c.run("insert into " + table + " values " + strings.Join(rows, ","))
}

// newShop makes 200 users with 20 orders each, nearly all of them shipped, and an empty table of jobs.
func newShop(t *testing.T) *client {
	c := connect(t, sqltest.NewEngine(t))
	c.run("create table users (id int primary key, email varchar(50) not null unique, name varchar(50) collate utf8mb4_0900_ai_ci, team int, key (team), key (name))")
	c.run(`create table orders (id int primary key, user_id int not null, state varchar(10) not null, day date not null, total int, note varchar(50),
		key by_user (user_id, day), key by_state (state), key by_day (day))`)
	c.run("create table jobs (id int primary key, queue int not null, priority int not null, payload json, key by_queue (queue, priority))")
	c.fill("users", 200, func(i int) string { return fmt.Sprintf("%d, 'u%d@example.com', 'name %d', %d", i, i, i, i%40) })
	c.fill("orders", 4000, func(i int) string {
		state := "shipped"
		if i%800 == 0 {
			state = "held"
		}
		return fmt.Sprintf("%d, %d, '%s', '2024-%02d-%02d', %d, null", i, 1+i%200, state, 1+i/336, 1+i/12%28, i%97)
	})
	return c
}
