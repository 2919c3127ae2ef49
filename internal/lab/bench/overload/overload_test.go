// Package overload measures a server that is offered more than it can do. scripts/bench-overload runs it.
package overload

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/lab/bench/load"
)

var (
	server      = flag.String("server", "127.0.0.1:3306", "the address of an empty server")
	workload    = flag.String("workload", "sales", "what floods it: sales, reports or lookups")
	databases   = flag.Int("databases", 1, "how many databases share the flood")
	connections = flag.Int("connections", 6000, "of the flood; an arrival that finds them all busy is dropped")
	closed      = flag.Int("closed", 800, "how many clients find the ceiling, in a closed loop")
	multiples   = flag.String("offer", "2,5,0.5", "the multiples of the ceiling to offer, one after another")
	settle      = flag.Duration("settle", 4*time.Second, "the start of each phase, which is reported apart")
	duration    = flag.Duration("duration", 8*time.Second, "the rest of each phase")
	timeout     = flag.Duration("timeout", 2*time.Second, "after which a client hangs up")
	sameTenant  = flag.Bool("same-tenant", false, "run the quiet traffic in a flooded database")
)

const rows = 40_000

var workloads = map[string][]string{
	"sales":   {"BEGIN", "SELECT * FROM p WHERE id = ?", "UPDATE p SET n = n + 1 WHERE id = ?", "INSERT INTO l (p) VALUES (?)", "COMMIT"},
	"reports": {"SELECT SUM(n), MAX(s) FROM p WHERE id % 7 <> ? % 7"},
	"lookups": {"SELECT s FROM p WHERE id = ?"},
}

func BenchmarkOverload(b *testing.B) {
	var all []*sql.DB
	for i := range *databases + 1 {
		all = append(all, create(b, fmt.Sprint("overload", i)))
	}
	flood, quiet := connect(b, all[1:], *connections, *workload), all[:1]
	if *sameTenant {
		quiet = all[1:2]
	}
	sales, lookups := connect(b, quiet, 40, "sales"), connect(b, quiet, 20, "lookups")
	phase := func(name string, rate float64, workers int) (goodput float64) {
		var running sync.WaitGroup
		defer running.Wait()
		running.Go(func() { sales.offer(b, 50, 40) })
		running.Go(func() { lookups.offer(b, 100, 20) })
		running.Go(func() { flood.offer(b, rate, workers) })
		for _, length := range []time.Duration{*settle, *duration} {
			time.Sleep(length)
			done, perSecond := flood.waits.Take(), func(n int64) float64 { return float64(n) / length.Seconds() }
			goodput = perSecond(done.Count)
			fmt.Printf("%-8s %3v: done/s %5.0f p50 %4d p99 %4d ms, refused/s %5.0f timed out/s %4.0f dropped/s %5.0f | quiet p99: sales %4d lookups %6.1f ms, missed %d\n",
				name, length, goodput, done.P50.Milliseconds(), done.P99.Milliseconds(),
				perSecond(flood.refused.Swap(0)), perSecond(flood.timedOut.Swap(0)), perSecond(flood.dropped.Swap(0)),
				sales.waits.Take().P99.Milliseconds(), lookups.waits.Take().P99.Seconds()*1000, sales.takeMisses()+lookups.takeMisses())
		}
		return goodput
	}
	phase("no flood", 0, 0)
	ceiling := phase("ceiling", 0, *closed)
	for _, text := range strings.FieldsFunc(*multiples, func(r rune) bool { return r == ',' }) {
		multiple, err := strconv.ParseFloat(text, 64)
		check(b, err)
		phase(text+"x", multiple*ceiling, 1)
	}
	for _, p := range []*pool{flood, sales, lookups} {
		p.busy.Wait()
	}
	for _, db := range all {
		var unmatched int
		check(b, db.QueryRow("SELECT (SELECT SUM(n) FROM p) - (SELECT COUNT(*) FROM l)").Scan(&unmatched))
		if unmatched != 0 {
			b.Errorf("%d sales were half committed", unmatched)
		}
	}
}

func check(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func open(b *testing.B, name string) *sql.DB {
	cfg := mysql.NewConfig()
	cfg.User, cfg.Addr, cfg.DBName, cfg.MultiStatements, cfg.Logger = "root", *server, name, true, &mysql.NopLogger{}
	connector, err := mysql.NewConnector(cfg)
	check(b, err)
	return sql.OpenDB(connector)
}

func create(b *testing.B, name string) *sql.DB {
	script := fmt.Sprintf(`CREATE DATABASE %s; USE %[1]s; CREATE TABLE p (id BIGINT PRIMARY KEY, n BIGINT, s VARCHAR(200));
		CREATE TABLE l (id BIGINT AUTO_INCREMENT PRIMARY KEY, p BIGINT, KEY (p)); BEGIN; INSERT INTO p VALUES (1, 0, 'x');`, name)
	for n := 1; n < rows; n *= 2 {
		script += fmt.Sprintf("INSERT INTO p SELECT id + %d, n, s FROM p WHERE id <= %d;", n, rows-n)
	}
	_, err := open(b, "").Exec(script + "COMMIT")
	check(b, err)
	return open(b, name)
}

// pool is some connections that all run one kind of transaction.
type pool struct {
	statements []string
	idle       chan *client
	busy       sync.WaitGroup

	waits                      load.Waits
	refused, timedOut, dropped atomic.Int64
}

type client struct {
	db   *sql.DB
	conn *sql.Conn // nil after it has hung up
}

func connect(b *testing.B, to []*sql.DB, size int, workload string) *pool {
	p := &pool{statements: workloads[workload], idle: make(chan *client, size)}
	for _, i := range rand.Perm(size) {
		conn, err := to[i%len(to)].Conn(b.Context())
		check(b, err)
		p.idle <- &client{to[i%len(to)], conn}
	}
	return p
}

func (p *pool) takeMisses() int64 { return p.refused.Swap(0) + p.timedOut.Swap(0) + p.dropped.Swap(0) }

// offer runs one phase. An open loop leaves its backlog to the next.
func (p *pool) offer(b *testing.B, rate float64, workers int) {
	schedule := load.Schedule{PerSecond: rate, Duration: *settle + *duration, Workers: workers, Seed: rand.Uint64()}
	schedule.Run(b.Context(), func(_ int, due time.Time) error {
		select {
		case c := <-p.idle:
			if rate == 0 {
				p.serve(b, c, due)
			} else {
				p.busy.Go(func() { p.serve(b, c, due) })
			}
		default:
			p.dropped.Add(1)
		}
		return nil
	})
}

func (p *pool) serve(b *testing.B, c *client, due time.Time) {
	defer func() { p.idle <- c }()
	ctx, cancel := context.WithDeadline(b.Context(), due.Add(*timeout))
	defer cancel()
	err := c.run(ctx, p.statements...)
	failure, answered := errors.AsType[*mysql.MySQLError](err)
	switch {
	case err == nil:
		p.waits.Record(time.Since(due))
	case answered && (failure.Number == 50001 || failure.Number == 1213):
		p.refused.Add(1)
		if p.statements[0] == "BEGIN" {
			c.run(b.Context(), "ROLLBACK")
		}
	case time.Since(due) >= *timeout:
		p.timedOut.Add(1)
	case answered && (failure.Number == 1040 || failure.Number == 1203): // those that hung up still count as connected
		p.refused.Add(1)
	default:
		b.Error(err)
	}
}

func (c *client) run(ctx context.Context, statements ...string) (err error) {
	if c.conn == nil {
		if c.conn, err = c.db.Conn(ctx); err != nil {
			return err
		}
	}
	for i := 0; i < len(statements) && err == nil; i++ {
		_, err = c.conn.ExecContext(ctx, strings.Replace(statements[i], "?", strconv.Itoa(1+rand.IntN(rows)), 1))
	}
	if _, answered := errors.AsType[*mysql.MySQLError](err); err != nil && !answered {
		c.conn.Raw(func(any) error { return driver.ErrBadConn }) // which hangs up, so that no open transaction is reused
		c.conn = nil
	}
	return err
}
