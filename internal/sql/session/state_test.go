package session_test

import (
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

// Each node that has a copy of a session pays for it, whichever of them made the variable or the statement.
func TestForwardedStateIsChargedOnBothNodes(t *testing.T) {
	front, owner, _ := sqltest.NewForwardingEngine(t, simstore.NewMemory())
	for _, queries := range [][]string{
		{"prepare s from 'select 1 in (" + strings.Repeat("1,", 30_000) + "1)'", "select 1 from d.t"},
		{"call d.p()"},
	} {
		s := front.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
		setUp := []string{"create database if not exists d", "create table if not exists d.t (id int)",
			"create procedure if not exists d.p() set @v = repeat('v', 4000000)"}
		for _, query := range append(setUp, queries...) {
			if _, err := s.Query(query); err != nil {
				t.Fatal(err)
			}
			s.FinishStatement()
		}
		if here, there := front.Stats().WorkBytes, owner.Stats().WorkBytes; min(here, there) < 2<<20 {
			t.Errorf("after %.20q, the nodes count %d and %d bytes", queries, here, there)
		}
		s.Close()
	}
}
