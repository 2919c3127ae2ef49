package session_test

import (
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

func TestSessionsHaveTheirOwnStatus(t *testing.T) {
	e := sqltest.NewEngine(t)
	writer, other := newSession(t, e, "a"), newSession(t, e, "b")
	reply(writer, "insert into keyless (a) values (1)")
	for s, want := range map[*session.Session]string{writer: `"1"`, other: `"0"`} {
		if got := reply(s, "show session status like 'Com_insert'"); !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// BenchmarkNewSession is what each client does after a failover: it prepares a statement again, and runs it.
func BenchmarkNewSession(b *testing.B) {
	e := sqltest.NewEngine(b)
	newSession(b, e, "d")
	b.ReportAllocs()
	for b.Loop() {
		s := e.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
		st, err := s.Prepare("select name from d.parent where id = ?")
		if err == nil {
			_, err = s.Describe(st)
		}
		for i := 0; i < 2 && err == nil; i++ {
			_, err = s.Execute(st, []sqltypes.Value{sqltypes.NewInt64(1)}, nil)
		}
		s.Close()
		if err != nil {
			b.Fatal(err)
		}
	}
}
