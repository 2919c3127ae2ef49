package wire_test

import (
	"context"
	"database/sql"
	"net"
	"sync"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/sql/wire"
)

// dawdler does something between the server's greeting and its own answer.
type dawdler struct {
	net.Conn
	meanwhile func()
}

func (d dawdler) Write(p []byte) (int, error) {
	d.meanwhile()
	return d.Conn.Write(p)
}

func TestAPasswordThatIsHeldBackIsCheckedWhenItComes(t *testing.T) {
	r := newRig(t, wire.Config{})
	root := r.dial("root@/").must("create user u identified by 'old'")
	for _, step := range [][2]string{{"create user other", "ok"}, {"alter user u identified by 'new'", "error 1045"}} {
		cfg := mysql.NewConfig()
		cfg.User, cfg.Passwd = "u", "old"
		cfg.DialFunc = func(context.Context, string, string) (net.Conn, error) {
			conn, err := net.Dial("tcp", r.addr)
			return dawdler{conn, sync.OnceFunc(func() { root.must(step[0]) })}, err
		}
		connector, _ := mysql.NewConnector(cfg)
		pool := sql.OpenDB(connector)
		defer pool.Close()
		if got := outcome(pool.Ping()); got != step[1] {
			t.Errorf("after %s: %s", step[0], got)
		}
	}
}
