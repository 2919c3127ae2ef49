package server_test

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

func TestWhoDecidesOnPipelining(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		node              bool
		database, session string
		want              bool
	}{
		{false, "default", "inherit", false},
		{true, "default", "inherit", true},
		{true, "durable", "inherit", false},
		{false, "pipelined", "inherit", true},
		{true, "pipelined", "off", false},
		{false, "durable", "on", true},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			cfg := config(simstore.NewMemory(), "127.0.0.1:0", "")
			if c.node {
				cfg.HotRows = hotrows.Pipelined
			}
			p, err := startWith(t.Context(), t, cfg)
			must(t, err)
			must(t, exec(p, "root", "create database d; create table d.t (id int primary key, n int); insert into d.t values (1, 0)"))
			must(t, exec(p, "root", "call varve.set_hot_rows('d', 'pipelined'); call varve.set_hot_rows('d', '"+c.database+"')"))
			if exec(p, "root", "call varve.set_hot_rows('d', 'sometimes')") == nil {
				t.Error("any word is accepted")
			}
			if got := follows(t, p, c.session); got != c.want {
				t.Errorf("following is %v", got)
			}
		})
	}
}

// follows reports whether one session gets a row that another has written and not committed.
func follows(t *testing.T, p *server.Process, setting string) bool {
	begin := "set varve_pipeline_hot_rows = " + setting + ", innodb_lock_wait_timeout = 1; begin; " +
		"select n into @n from d.t where id = 1 for update; update d.t set n = n + 1 where id = 1"
	pool, err := sql.Open("mysql", fmt.Sprintf("root@tcp(%s)/?multiStatements=true", p.MySQLAddr))
	must(t, err)
	defer pool.Close()
	_, err = pool.Exec(begin)
	must(t, err)
	if err = exec(p, "root", begin); err != nil && !strings.Contains(err.Error(), "1205") {
		t.Fatal(err)
	}
	return err == nil
}

// An operator cannot be refused as a SET can, so this is how a follower comes to have the setting off and a leader still.
func TestAFollowerIsShownNothingProvisionalOnceAnOperatorHasTurnedPipeliningOff(t *testing.T) {
	t.Parallel()
	for name, tells := range map[string]string{
		"a row":           "select n from t where id = 1",
		"a duplicate key": "insert into t select n - 1, 0 from t where id = 1",
	} {
		t.Run(name, func(t *testing.T) { followWithPipeliningOff(t, tells) })
	}
}

// followWithPipeliningOff runs a statement whose reply would tell that n is 2, which rests on an idle leader's write.
func followWithPipeliningOff(t *testing.T, tells string) {
	t.Parallel()
	p, err := start(t.Context(), t, simstore.NewMemory(), "127.0.0.1:0", "")
	must(t, err)
	must(t, exec(p, "root", "create database d; create table d.t (id int primary key, n int); insert into d.t values (1, 0); "+
		"call varve.set_hot_rows('d', 'pipelined')"))
	pool, err := sql.Open("mysql", fmt.Sprintf("root@tcp(%s)/d?multiStatements=true", p.MySQLAddr))
	must(t, err)
	defer pool.Close()
	takeRow := func() *sql.Conn {
		conn, err := pool.Conn(t.Context())
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = conn.ExecContext(t.Context(), "set innodb_lock_wait_timeout = 1; begin; "+
			"select n into @n from t where id = 1 for update; update t set n = n + 1 where id = 1")
		must(t, err)
		return conn
	}
	_, follower := takeRow(), takeRow()
	must(t, exec(p, "root", "call varve.set_hot_rows('d', 'durable')"))

	if _, err := follower.ExecContext(t.Context(), tells); err == nil || !strings.Contains(err.Error(), "50001") {
		t.Errorf("got %v", err)
	}
	var n int
	if err := follower.QueryRowContext(t.Context(), "select n from t where id = 1").Scan(&n); err == nil || !strings.Contains(err.Error(), "50001") {
		t.Errorf("before its ROLLBACK, a read got %d, %v", n, err)
	}
	_, err = follower.ExecContext(t.Context(), "rollback")
	must(t, err)
	if err := follower.QueryRowContext(t.Context(), "select n from t where id = 1").Scan(&n); n != 0 || err != nil {
		t.Errorf("after the transaction had ended, a read got %d, %v", n, err)
	}
}
