package session_test

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

// A procedure could leave a session of an earlier build so. Its later writes would be acknowledged and never committed.
func TestASessionThatArrivesOpenUnderAutocommitIsClosed(t *testing.T) {
	s := sqltest.NewEngine(t).NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
	defer s.Close()
	for _, query := range []string{"create database d", "create table d.t (id int)"} {
		if _, err := s.Query(query); err != nil {
			t.Fatal(err)
		}
	}
	insert, err := s.Prepare("insert into d.t values (1)")
	if err != nil {
		t.Fatal(err)
	}
	state := s.Handle(&forward.Request{Statement: insert}, nil).State
	before := state.LastCommit
	state.Flags |= forward.Open
	reply := s.Handle(&forward.Request{Statement: insert, State: &state}, nil)
	if reply.Err != nil || reply.State.Flags.Has(forward.Open) || reply.State.LastCommit == before {
		t.Errorf("the write was not committed: %+v", reply)
	}
}
