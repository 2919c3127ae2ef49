package fuzz

import (
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/sqltest"
)

// control is MySQL or MariaDB, with the fuzzer's database. Its tables have no indexes but their constraints.
type control struct {
	*sqltest.Control
	t *testing.T
	// naive is a session with the server's optimisations off.
	usual, naive *client
	loaded       *schema
}

// controls are nil unless -controls is set. MariaDB is asked only about shrunken cases.
type controls struct{ mySQL, mariaDB *control }

func startControls(t *testing.T) controls {
	if !*withControls {
		return controls{}
	}
	return controls{newControl(t, sqltest.StartMySQL(t)), newControl(t, sqltest.StartMariaDB(t))}
}

func newControl(t *testing.T, server *sqltest.Control) *control {
	if server == nil {
		t.Fatal("-controls needs MySQL, in VARVE_TEST_MYSQL, and mariadbd")
	}
	c := &control{Control: server, t: t}
	if err := c.connect(); err != nil {
		t.Fatal(err)
	}
	return c
}

func (c *control) connect() (err error) {
	for _, session := range []**client{&c.usual, &c.naive} {
		if *session, err = connect(c.Address, c.Name); err != nil {
			return err
		}
		c.t.Cleanup((*session).close)
	}
	switches, err := c.naive.fields("select @@optimizer_switch")
	if err != nil {
		return err
	}
	// MariaDB needs one way to run a subquery.
	off := strings.Replace(strings.ReplaceAll(switches[0][0], "=on", "=off"), "in_to_exists=off", "in_to_exists=on", 1)
	if c.Name == sqltest.MariaDB {
		return c.naive.exec("set max_statement_time = 30, join_cache_level = 0, optimizer_switch = " + off)
	}
	if err := c.usual.exec("set max_execution_time = 30000"); err != nil {
		return err
	}
	return c.naive.exec("set max_execution_time = 30000, optimizer_switch = " + off)
}

func (c *control) load(db *schema) error {
	c.loaded = db
	return loadInto(db, c.usual, c.naive)
}

func (c *control) ask(st statement) answer        { return c.survive(c.usual.ask(st)) }
func (c *control) askNaively(st statement) answer { return c.survive(c.naive.ask(st)) }

func (c *control) askPrepared(st statement) answer {
	text, args := st.prepared()
	return c.survive(c.usual.run(st, c.usual.dialect(text), args))
}

// survive starts the server again if a statement has crashed or hung it.
func (c *control) survive(a answer) answer {
	if a.code() < 0 {
		c.Restart()
		err := c.connect()
		if err == nil {
			err = c.load(c.loaded)
		}
		if err != nil {
			c.t.Errorf("%s did not come back: %v", c.Name, err)
		}
	}
	return a
}
