package differential

import (
	"log/slog"
	"net"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/wire"
)

// addressOf returns where a control listens, or "" if it is not installed.
func addressOf(c *sqltest.Control) string {
	if c == nil {
		return ""
	}
	return c.Address
}

func startMariaDB(t *testing.T) string { return addressOf(sqltest.StartMariaDB(t)) }
func startMySQL(t *testing.T) string   { return addressOf(sqltest.StartMySQL(t)) }

// needMySQL is for a test that has nothing else to compare with.
func needMySQL(t *testing.T) string {
	address := startMySQL(t)
	if address == "" {
		t.Skip("VARVE_TEST_MYSQL is not set")
	}
	return address
}

// varve is a node that starts with empty caches.
type varve struct {
	engine  *session.Engine
	address string
	stop    func()
}

func startVarve(t *testing.T, bucket objstore.Bucket) *varve {
	engine, node := sqltest.NewEngineOn(t, bucket)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s, err := wire.Start(listener, wire.Config{Engine: engine, PacketBytes: 64 << 20, MaxConnections: 10, Logger: slog.Default()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return &varve{engine: engine, address: "tcp(" + listener.Addr().String() + ")", stop: node.Close}
}

func (v *varve) checkpoint(t *testing.T, name string) {
	s := v.engine.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{ID: 1 << 30})
	defer s.Close()
	s.Principal().Identify() // as its first statement would
	d, err := v.engine.Open(sql.NewContext(t.Context(), sql.WithSession(s.Library())), name)
	if err == nil {
		err = d.Manager().DB().Checkpoint(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
}
