package fuzz

import (
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/wire"
	host "github.com/varvedb/varve/internal/tenant/hosting"
)

// servers are a Varve node and perhaps the controls, with the same database on each.
type servers struct {
	t      *testing.T
	engine *session.Engine
	cold   *host.Node // if it is not nil, tables are checkpointed and every read goes to the store
	// plain runs statements as an application would.
	plain, prepared, unoptimized, partial *client
	references                            int // see preparing

	controls
}

func startServers(t *testing.T, others controls, cold bool) *servers {
	s := &servers{t: t, controls: others}
	if cold {
		s.engine, s.cold = sqltest.NewColdEngine(t)
		s.engine.RehearseShadows()
	} else {
		s.engine = sqltest.NewEngine(t)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	s.must(err)
	front, err := wire.Start(listener, wire.Config{Engine: s.engine, PacketBytes: 64 << 20, MaxConnections: 10, Logger: slog.Default()})
	s.must(err)
	t.Cleanup(front.Close)
	for _, c := range []**client{&s.plain, &s.prepared, &s.unoptimized, &s.partial} {
		*c, err = connect("tcp("+listener.Addr().String()+")", "")
		s.must(err)
		t.Cleanup((*c).close)
	}
	s.prepared.prepares = true
	s.must(s.unoptimized.exec("set varve_skip_optimizer_passes = 'all'"))
	return s
}

func (s *servers) must(err error) {
	if err != nil {
		s.t.Helper()
		s.t.Fatal(err)
	}
}

// load replaces the database. MySQL is spared that unless it is going to be asked.
func (s *servers) load(db *schema, inMySQL bool) error {
	err := loadInto(db, s.plain, s.prepared, s.unoptimized, s.partial)
	if s.cold != nil {
		for _, manager := range s.cold.All() {
			manager.DB().Checkpoint(s.t.Context()) // which fails only for a database that has been dropped
		}
	}
	if err != nil || !inMySQL {
		return err
	}
	return s.mySQL.load(db)
}

func loadInto(db *schema, clients ...*client) error {
	err := clients[0].exec("drop database if exists fuzz", "create database fuzz collate "+collations[0][0])
	for _, c := range clients {
		if err == nil {
			err = c.exec("use fuzz")
		}
	}
	if err != nil {
		return err
	}
	c := clients[0]
	for _, text := range db.script(c.control == "") {
		// If a control refuses a view, it just has no answer to the statements that read it.
		if err := c.exec(text); err != nil && !(c.control != "" && strings.HasPrefix(text, "create view")) {
			return err
		}
	}
	return nil
}

// way is one way to have a statement answered.
type way struct {
	name, detail string
	ask          func(statement) answer
	reference    func(statement) answer // nil, if it must answer as the unoptimised text does
}

func (s *servers) referenceFor(w way, st statement) answer {
	if w.reference != nil {
		return w.reference(st)
	}
	return s.unoptimized.ask(st)
}

// preparing has its own reference, since a placeholder has the type of its context, and a literal its own.
// That is the same statement, prepared, unoptimised, and under a text that no cached plan has.
func (s *servers) preparing() way {
	return way{name: "prepared", ask: s.prepared.ask, reference: func(st statement) answer {
		s.references++
		text, args := st.prepared()
		return s.unoptimized.run(st, fmt.Sprint(text, " /* ", s.references, " */"), args)
	}}
}

func (s *servers) skipping(passes []string) way {
	set := fmt.Sprintf("set varve_skip_optimizer_passes = '%s'", strings.Join(passes, ","))
	return way{name: "some passes", detail: set, ask: func(st statement) answer {
		s.must(s.partial.exec(set))
		return s.partial.ask(st)
	}}
}

func (s *servers) spilling(bytes int64) way {
	return way{name: "spilling", detail: fmt.Sprint(bytes, " bytes"), ask: func(st statement) answer {
		s.engine.SetOperatorBytes(bytes)
		defer s.engine.SetOperatorBytes(sqltest.WorkBytes / 8)
		return s.plain.ask(st)
	}}
}
