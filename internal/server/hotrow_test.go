package server_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
)

// flood runs a node whose clients share their connections between reads and sales of one row, until the test ends.
type flood struct {
	*server.Process
	log  syncBuffer
	shed atomic.Int64
}

func startFlood(t *testing.T, queueHotRows bool, settings string) *flood {
	const clients = 64
	f := &flood{}
	cfg := config(simstore.NewMemory(), "127.0.0.1:0", "")
	cfg.MaxConnections, cfg.QueueHotRows, cfg.Logger = 2*clients, queueHotRows, slog.New(slog.NewTextHandler(&f.log, nil))
	var err error
	f.Process, err = startWith(t.Context(), t, cfg)
	must(t, err)
	must(t, exec(f.Process, "root", `create database shop; use shop; create table photos (name varchar(20) primary key, sold int);
		insert into photos values ('Heron', 0); create table attempts (id bigint primary key)`))
	pool, err := sql.Open("mysql", fmt.Sprintf("root@tcp(127.0.0.1:%d)/shop?%s", f.MySQLAddr.(*net.TCPAddr).Port, settings))
	must(t, err)
	var running sync.WaitGroup
	for range clients {
		c, err := pool.Conn(t.Context())
		must(t, err)
		running.Go(func() {
			defer c.Close()
			for t.Context().Err() == nil {
				if err := f.request(t.Context(), c); err != nil && t.Context().Err() == nil {
					t.Error(err)
					return
				}
			}
		})
	}
	t.Cleanup(func() {
		running.Wait()
		pool.Close()
	})
	return f
}

func (f *flood) request(ctx context.Context, c *sql.Conn) error {
	var n int
	if rand.N(2) == 0 {
		return c.QueryRowContext(ctx, "select sold from photos").Scan(&n)
	}
	id := rand.Int64()
	for _, query := range []string{"begin", fmt.Sprintf("insert into attempts values (%d)", id)} {
		if _, err := c.ExecContext(ctx, query); err != nil {
			return err
		}
	}
	err := c.QueryRowContext(ctx, "select sold from photos where name = 'heron' for update").Scan(&n)
	time.Sleep(10 * time.Millisecond)
	if refusal, ok := errors.AsType[*mysql.MySQLError](err); ok && refusal.Number == 1213 && strings.Contains(refusal.Message, "row of `photos`") {
		f.shed.Add(1)
		err = c.QueryRowContext(ctx, fmt.Sprintf("select count(*) from attempts where id = %d", id)).Scan(&n)
		if n > 0 {
			return errors.New("a transaction that was turned away has not ended")
		}
		return err
	}
	if err == nil {
		_, err = c.ExecContext(ctx, "commit")
	}
	return err
}

func (f *flood) awaitWarning(t *testing.T, about string) {
	eventually(t, "the row in the status", func() bool {
		_, body := get(t, site(f.Process)+"/status.json", "")
		return strings.Contains(body, `shop: row (name = \"Heron\") of table \"photos\"`) && strings.Contains(body, about)
	})
}

func TestAFloodedRowIsShedAndNamed(t *testing.T) {
	t.Parallel()
	f := startFlood(t, false, "")
	f.awaitWarning(t, "have been turned away; hold it for fewer round trips, or run")
	f.awaitWarning(t, "varve hot-rows DB pipelined")
	eventually(t, "the error", func() bool { return f.shed.Load() > 0 })
	_, metrics := get(t, site(f.Process)+"/metrics", "")
	if !strings.Contains(metrics, "\nvarve_database_hot_row_waiters{") || strings.Contains(metrics, "shop") || strings.Contains(metrics, "photos") {
		t.Errorf("with no login, /metrics must count the waiters, and name nothing:\n%s", metrics)
	}
	if code, _ := get(t, site(f.Process)+"/metrics", "nobody:secret"); code != http.StatusUnauthorized {
		t.Errorf("a wrong login gets status %d from /metrics", code)
	}
	_, metrics = get(t, site(f.Process)+"/metrics", "root:")
	if !strings.Contains(metrics, `varve_database_hot_row_waiters{database="shop",table="photos"}`) || strings.Contains(metrics, "Heron") {
		t.Errorf("/metrics must name the table, and not the row:\n%s", metrics)
	}
	if log := f.log.String(); strings.Count(log, `table=photos row="name = \"Heron\""`) != 1 {
		t.Errorf("the log must name the row once:\n%s", log)
	}
}

func TestSheddingCanBeTurnedOff(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]string{"for a node": "", "for a session": "varve_shed_hot_rows=0"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFlood(t, settings == "", settings)
			f.awaitWarning(t, "transactions are waiting;")
			if f.shed.Load() > 0 {
				t.Error("a transaction was turned away")
			}
		})
	}
}

// A procedure holds the row for no round trip, and may have committed part of its work already.
func TestAProceduresOwnTransactionIsNotShed(t *testing.T) {
	t.Parallel()
	f := startFlood(t, false, "")
	must(t, exec(f.Process, "root", `use shop; create procedure sell() begin
		start transaction; update photos set sold = sold + 1 where name = 'heron'; commit;
		start transaction; select sold into @sold from photos where name = 'heron' for update; commit; end`))
	eventually(t, "shedding", func() bool { return f.shed.Load() > 0 })
	for range 8 {
		must(t, exec(f.Process, "root", "use shop; call sell()"))
	}
}
