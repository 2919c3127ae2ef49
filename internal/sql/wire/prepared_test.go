package wire_test

import (
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

func TestABinaryStatementKeepsItsDatabase(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d").must("create database e", "create table d.t (made_in text)", "create table e.t (made_in text)")
	const text = "insert into t values (concat(database(), ?))"
	inD := c.prepare(text)
	c.must("use e")
	inE := c.prepare(text) // from the same cached tree
	for _, got := range []string{inD(1), inE(2)} {
		if got != "ok" {
			t.Fatal(got)
		}
	}
	c.must("begin")
	inD(3)
	inD(4)
	c.expect("(e)", "select database()")
	c.must("commit")
	c.expect("(d1) (d3) (d4)", "select * from d.t order by 1")
	c.expect("(e2)", "select * from t")
}

func TestPrepareRefusesAStatementOf16MiB(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d").must("set @s = concat('select 1', repeat(' ', (16 << 20) - 8))")
	c.expect("error 50005", "prepare p from @s")
	c.expect("error 1243", "execute p")
}

// prepare uses the binary protocol, and returns a function that executes the statement.
func (c *client) prepare(text string) func(args ...any) string {
	c.t.Helper()
	st, err := c.PrepareContext(c.t.Context(), text)
	if err != nil {
		c.t.Fatalf("%s: %v", text, err)
	}
	c.t.Cleanup(func() { st.Close() })
	return func(args ...any) string {
		_, err := st.Exec(args...)
		return outcome(err)
	}
}

func TestABinaryStatementKeepsItsCollation(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d").must("create table one (n int)", "insert into one values (1)", "set names utf8mb4 collate utf8mb4_bin")
	compare := c.prepare("update one set n = 'a' = 'A' or ? = ?")
	c.must("set names utf8mb4 collate utf8mb4_general_ci")
	compare("a", "A")
	c.expect("(0)", "select n from one")
}
