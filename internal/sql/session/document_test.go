package session_test

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

func TestJSONTextKeepsItsLongIntegers(t *testing.T) {
	engine, _ := sqltest.NewEngineOn(t, simstore.NewMemory())
	s := engine.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
	defer s.Close()
	run := func(query string) *session.Result {
		result, err := s.Query(query)
		if err != nil {
			t.Fatalf("%s: %v", query, err)
		}
		return result
	}
	const doc = "[9007199254740993, -1234567890123456789, 18446744073709551615, 1.5]"
	for _, query := range []string{
		"create database d", "use d", "create table t (id int primary key auto_increment, j json)",
		"insert into t (j) values ('" + doc + "')",
		"insert into t (j) values ('" + doc + "')", // from a cached plan
		"insert into t values (3, '" + doc + "'), (4, null), (5, '1'), (6, '1'), (7, '1')",
		"update t set j = '" + doc + "' where id = 4",
		"update ignore t set j = '" + doc + "' where id = 5",
		"insert into t values (6, '2') on duplicate key update j = '" + doc + "'",
		"replace into t values (7, '" + doc + "')",
		"insert into t (j) select '" + doc + "'",
	} {
		run(query)
	}
	if id := run("select last_insert_id()").Wire.Rows[0][0].ToString(); id != "8" {
		t.Errorf("the last id is %s", id)
	}
	for _, r := range run("select id, j from t").Wire.Rows {
		if r[1].ToString() != doc {
			t.Errorf("stored %v", r)
		}
	}
	for _, bad := range []string{doc + " x", "[12345678901234567e999]"} {
		if _, err := s.Query("insert into t (j) values ('" + bad + "')"); err == nil {
			t.Errorf("%s was accepted", bad)
		}
	}
}
