package wire_test

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"database/sql"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/wire"
	"github.com/varvedb/varve/internal/tenant/hosting"
)

// waitLimit bounds a wait for something that must happen. Only a failure waits it out.
const waitLimit = 30 * time.Second

// rig is a server on a simulated store, with a database d.
type rig struct {
	t      testing.TB
	store  *simstore.Store
	engine *session.Engine
	front  *session.Engine // that clients connect to, which is engine unless statements are forwarded
	node   *hosting.Node
	server *wire.Server
	addr   string
}

func newRig(t testing.TB, cfg wire.Config) *rig {
	store := simstore.New(simstore.NewMemory(), 1)
	t.Cleanup(store.Close)
	r := startOn(t, store, "first", cfg)
	r.dial("root@/").must("create database d")
	return r
}

func startOn(t testing.TB, store *simstore.Store, name string, cfg wire.Config) *rig {
	r := startOnBucket(t, store.Bucket(name), cfg)
	r.store = store
	return r
}

func startOnBucket(t testing.TB, bucket objstore.Bucket, cfg wire.Config) *rig {
	r := &rig{t: t}
	if strings.HasPrefix(t.Name(), "TestForwarded") {
		cfg.Engine, r.engine, r.node = sqltest.NewForwardingEngine(t, bucket)
	} else {
		r.engine, r.node = sqltest.NewEngineOn(t, bucket)
		cfg.Engine = r.engine
	}
	r.listen(cfg)
	return r
}

func (r *rig) listen(cfg wire.Config) {
	t := r.t
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	r.front, cfg.Logger = cfg.Engine, slog.Default()
	cfg.PacketBytes, cfg.MaxConnections = cmp.Or(cfg.PacketBytes, 64<<20), cmp.Or(cfg.MaxConnections, 1000)
	if r.server, err = wire.Start(listener, cfg); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.server.Close)
	r.addr = listener.Addr().String()
}

// client is one connection, through go-sql-driver.
type client struct {
	t testing.TB
	*sql.Conn
	lastErr error
}

// tryDial takes a data source name without its address.
func (r *rig) tryDial(dsn string) (*client, error) {
	pool, err := sql.Open("mysql", strings.Replace(dsn, "@/", "@tcp("+r.addr+")/", 1))
	if err != nil {
		return nil, err
	}
	r.t.Cleanup(func() { pool.Close() })
	conn, err := pool.Conn(context.Background())
	if err != nil {
		return nil, err
	}
	r.t.Cleanup(func() { conn.Close() })
	return &client{t: r.t, Conn: conn}, nil
}

func (r *rig) dial(dsn string) *client {
	r.t.Helper()
	c, err := r.tryDial(dsn)
	if err != nil {
		r.t.Fatal(err)
	}
	return c
}

// run returns "ok", "error N", or rows such as "(1 a) (2 NULL)".
func (c *client) run(query string, args ...any) string {
	ctx, cancel := context.WithTimeout(context.Background(), 2*waitLimit)
	defer cancel()
	rows, err := c.QueryContext(ctx, query, args...)
	c.lastErr = err
	if err != nil {
		return outcome(err)
	}
	defer rows.Close()
	columns, _ := rows.Columns()
	var out []string
	for rows.Next() {
		values, targets := make([]sql.NullString, len(columns)), make([]any, len(columns))
		for i := range values {
			targets[i] = &values[i]
		}
		if err := rows.Scan(targets...); err != nil {
			return outcome(err)
		}
		var texts []string
		for _, v := range values {
			if !v.Valid {
				v.String = "NULL"
			}
			texts = append(texts, v.String)
		}
		out = append(out, "("+strings.Join(texts, " ")+")")
	}
	for rows.NextResultSet() {
	}
	if rows.Err() != nil || len(columns) == 0 {
		return outcome(rows.Err())
	}
	return cmp.Or(strings.Join(out, " "), "empty")
}

func outcome(err error) string {
	if refusal, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return fmt.Sprint("error ", refusal.Number)
	} else if err != nil {
		return "disconnected"
	}
	return "ok"
}

func (c *client) must(queries ...string) *client {
	c.t.Helper()
	for _, query := range queries {
		if _, err := c.ExecContext(context.Background(), query); err != nil {
			c.t.Fatalf("%.200s: %v", query, err)
		}
	}
	return c
}

func (c *client) expect(want, query string, args ...any) {
	c.t.Helper()
	if got := c.run(query, args...); got != want {
		c.t.Errorf("%.200s: got %.200s, want %.200s", query, got, want)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitLimit); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// rawClient sends packets that no driver would.
type rawClient struct {
	t testing.TB
	net.Conn
	in *bufio.Reader
}

const withTLS = 1 << 11

// gatherer can make several writes arrive together.
type gatherer struct {
	net.Conn
	toKeep int // how many of the next writes wait for the one after them
	kept   []byte
}

func (g *gatherer) Write(p []byte) (_ int, err error) {
	g.kept = append(g.kept, p...)
	g.toKeep--
	if g.toKeep < 0 {
		_, err = g.Conn.Write(g.kept)
		g.kept = nil
	}
	return len(p), err
}

func (r *rig) dialRaw() *rawClient { return r.dialRawWith(0) }

func (r *rig) dialRawWith(capabilities uint32) *rawClient {
	conn, err := net.Dial("tcp", r.addr)
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(2 * waitLimit))
	c := &rawClient{r.t, conn, bufio.NewReader(conn)}
	c.read()
	const protocol41, secure, withDatabase, deprecateEOF = 1 << 9, 1 << 15, 1 << 3, 1 << 24
	login := binary.LittleEndian.AppendUint32(nil, protocol41|secure|withDatabase|deprecateEOF|capabilities)
	login = append(login, make([]byte, 28)...)
	sequence := byte(1)
	if capabilities&withTLS != 0 {
		c.write(sequence, login)
		c.Conn = tls.Client(&gatherer{Conn: conn}, &tls.Config{InsecureSkipVerify: true})
		c.in, sequence = bufio.NewReader(c.Conn), sequence+1
	}
	c.write(sequence, append(login, "root\x00\x00d\x00"...))
	if reply := c.read(); len(reply) == 0 || reply[0] != 0 {
		r.t.Fatalf("login: %q", reply)
	}
	return c
}

func header(sequence byte, size int) []byte {
	return binary.LittleEndian.AppendUint32(nil, uint32(size)|uint32(sequence)<<24)
}

func (c *rawClient) write(sequence byte, body []byte) {
	c.Write(append(header(sequence, len(body)), body...))
}

// read returns nil if the server has hung up.
func (c *rawClient) read() []byte {
	var head [4]byte
	if _, err := io.ReadFull(c.in, head[:]); err != nil {
		return nil
	}
	body := make([]byte, binary.LittleEndian.Uint32(head[:])&(1<<24-1))
	io.ReadFull(c.in, body)
	return body
}

func (c *rawClient) command(body string) []byte {
	c.write(0, []byte(body))
	return c.read()
}
