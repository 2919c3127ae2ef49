package fernleaf

import (
	"context"
	"database/sql"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/lab/bench/load"
)

const (
	connectLimit = 3 * time.Second
	shunFor      = 10 * time.Second // a server that has failed is tried last for this long
	maxPacket    = 1 << 30
)

// conn is a connection with its prepared statements. Its calls take no context,
// which would cost the driver two goroutine switches for each statement; the
// driver's timeouts bound them instead.
type conn struct {
	raw      *sql.Conn
	server   *srv
	opened   time.Time
	prepared map[string]*sql.Stmt // nil if statements go as text
	// wrongIfCommitted is set by a read that is right only if its transaction fails.
	wrongIfCommitted error
}

func (c *conn) statement(query string) (stmt *sql.Stmt, err error) {
	if stmt = c.prepared[query]; stmt == nil {
		if stmt, err = c.raw.PrepareContext(context.Background(), query); err == nil {
			c.prepared[query] = stmt
		}
	}
	return stmt, err
}

// prepare readies statements ahead of their first use, unless they go as text.
func (c *conn) prepare(queries []string) error {
	if c.prepared == nil {
		return nil
	}
	for _, query := range queries {
		if _, err := c.statement(query); err != nil {
			return err
		}
	}
	return nil
}

func (c *conn) exec(query string, args ...any) (sql.Result, error) {
	if c.prepared == nil || len(args) == 0 {
		return c.raw.ExecContext(context.Background(), query, args...)
	}
	stmt, err := c.statement(query)
	if err != nil {
		return nil, err
	}
	return stmt.Exec(args...)
}

func (c *conn) query(query string, args ...any) (*sql.Rows, error) {
	if c.prepared == nil || len(args) == 0 {
		return c.raw.QueryContext(context.Background(), query, args...)
	}
	stmt, err := c.statement(query)
	if err != nil {
		return nil, err
	}
	return stmt.Query(args...)
}

// changeOne runs a statement that must change exactly one row.
func (c *conn) changeOne(query string, args ...any) error { return c.change(1, query, args...) }

func (c *conn) change(rows int, query string, args ...any) error {
	result, err := c.exec(query, args...)
	if err != nil {
		return err
	}
	if n, _ := result.RowsAffected(); n != int64(rows) {
		return wrong("%q changed %d rows", query, n)
	}
	return nil
}

// each scans every row of a query into dest and calls visit. It returns how many there were.
func (c *conn) each(query string, args, dest []any, visit func() error) (n int64, err error) {
	rows, err := c.query(query, args...)
	if err != nil {
		return 0, err
	}
	defer rows.Close()
	for ; rows.Next(); n++ {
		if err := rows.Scan(dest...); err != nil {
			return n, wrong("%q: %v", query, err)
		}
		if err := visit(); err != nil {
			return n, err
		}
	}
	return n, rows.Err()
}

// get reads the one row that has this id.
func (c *conn) get(query string, id int64, dest ...any) error {
	n, err := c.each(query, []any{id}, dest, func() error { return nil })
	if err == nil && n != 1 {
		return wrong("%q gave %d rows for id %d", query, n, id)
	}
	return err
}

// server is one way to reach a database.
type srv struct {
	db       *sql.DB
	failedAt atomic.Int64 // Unix nanoseconds
}

// pool holds the idle connections to one database. The pool of database/sql
// would prepare statements behind our back, and keep using a server that has gone.
type pool struct {
	servers []*srv
	text    bool
	setup   []string
	turn    atomic.Uint64

	mu   sync.Mutex
	idle []*conn
}

func newPool(cfg Config, database string, distance *load.Distance) (*pool, error) {
	p := &pool{text: cfg.Text}
	if database != "" {
		p.setup = cfg.SessionSetup
	}
	for _, address := range cfg.Servers {
		c := mysql.NewConfig()
		c.Addr, c.User, c.Passwd, c.DBName = address, cfg.User, cfg.Password, database
		c.ReadTimeout, c.WriteTimeout, c.MaxAllowedPacket = cfg.Timeout, cfg.Timeout, maxPacket
		c.MultiStatements = cfg.Sale == OnePacket
		c.InterpolateParams, c.Logger = cfg.Text || c.MultiStatements, &mysql.NopLogger{}
		c.TLS, c.DialFunc = cfg.TLS, cfg.dial
		if distance != nil {
			c.DialFunc = dialAt(distance)
		}
		if cfg.Workload == ReadCounter {
			// The only workload that a server's default isolation may get wrong.
			c.Params = map[string]string{"tx_isolation": "'SERIALIZABLE'"}
		}
		connector, err := mysql.NewConnector(c)
		if err != nil {
			return nil, err
		}
		db := sql.OpenDB(connector)
		db.SetMaxIdleConns(0)
		p.servers = append(p.servers, &srv{db: db})
	}
	return p, nil
}

func dialAt(distance *load.Distance) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		c, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return distance.Wrap(c), nil
	}
}

func (p *pool) take(ctx context.Context) (*conn, error) {
	for c := p.pop(); c != nil; c = p.pop() {
		if c.opened.UnixNano() > c.server.failedAt.Load() {
			return c, nil
		}
		c.raw.Close()
	}
	return p.connect(ctx)
}

func (p *pool) pop() (c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		c, p.idle = p.idle[last], p.idle[:last]
	}
	return c
}

func (p *pool) give(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, c)
}

func (p *pool) connect(ctx context.Context) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectLimit)
	defer cancel()
	s, began := p.choose(), time.Now()
	raw, err := s.db.Conn(ctx)
	if err != nil {
		s.fail(began)
		return nil, err
	}
	c := &conn{raw: raw, server: s, opened: time.Now()}
	if !p.text {
		c.prepared = map[string]*sql.Stmt{}
	}
	for _, statement := range p.setup {
		if _, err := c.exec(statement); err != nil {
			raw.Close()
			return nil, fmt.Errorf("%s: %w", statement, err)
		}
	}
	return c, nil
}

// choose takes the servers in turn, and prefers those that have not failed lately.
func (p *pool) choose() (best *srv) {
	turn := p.turn.Add(1)
	for i := range uint64(len(p.servers)) {
		s := p.servers[(turn+i)%uint64(len(p.servers))]
		if time.Since(time.Unix(0, s.failedAt.Load())) > shunFor {
			return s
		}
		if best == nil || s.failedAt.Load() < best.failedAt.Load() {
			best = s
		}
	}
	return best
}

// fail condemns all connections to s, unless the one that failed, which dates
// from since, was condemned already.
func (s *srv) fail(since time.Time) {
	if last := s.failedAt.Load(); since.UnixNano() > last {
		s.failedAt.CompareAndSwap(last, time.Now().UnixNano())
	}
}

func (p *pool) closeIdle() {
	for c := p.pop(); c != nil; c = p.pop() {
		c.raw.Close()
	}
}

func (p *pool) close() {
	p.closeIdle()
	for _, s := range p.servers {
		s.db.Close()
	}
}
