package wire_test

import (
	"context"
	"database/sql"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/sql/wire"
)

// BenchmarkSale reports the CPU that a sale takes, driver and storage included,
// with uniform keys on a store that has no latency.
func BenchmarkSale(b *testing.B) {
	for name, dsn := range map[string]string{"prepared": "root@/d", "reprepared": "root@/d", "text": "root@/d?interpolateParams=true"} {
		b.Run(name, func(b *testing.B) {
			const rows, clients = 900, 8
			r := newRig(b, wire.Config{})
			const numbers = "with recursive n(i) as (select 0 union all select i + 1 from n where i < 899) "
			r.dial(dsn).must(
				"create table photo (id bigint primary key, title varchar(80), sales bigint)",
				"create table account (id bigint primary key, cents bigint)",
				"create table licence (id bigint primary key auto_increment, photo bigint, buyer varchar(40), key (photo))",
				"insert into photo "+numbers+"select i, concat('photo ', i), 0 from n",
				"insert into account "+numbers+"select i, 0 from n")
			var group sync.WaitGroup
			began := cpuTime()
			b.ResetTimer()
			for range clients {
				c := r.dial(dsn)
				read := runner(c, name, "select title from photo where id = ?")
				sell := runner(c, name, "update photo set sales = sales + 1 where id = ?")
				pay := runner(c, name, "update account set cents = cents + ? where id = ?")
				licence := runner(c, name, "insert into licence (photo, buyer) values (?, ?)")
				group.Go(func() {
					for range b.N / clients {
						photo := rand.N(rows)
						c.must("begin")
						read(photo)
						sell(photo)
						pay(499, rand.N(rows))
						licence(photo, "somebody")
						c.must("commit")
					}
				})
			}
			group.Wait()
			b.ReportMetric(float64((cpuTime()-began).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}

func runner(c *client, protocol, query string) func(args ...any) {
	exec := func(ctx context.Context, args ...any) (sql.Result, error) { return c.ExecContext(ctx, query, args...) }
	if protocol == "prepared" {
		prepared, err := c.PrepareContext(context.Background(), query)
		if err != nil {
			c.t.Fatal(err)
		}
		exec = prepared.ExecContext
	}
	return func(args ...any) {
		if _, err := exec(context.Background(), args...); err != nil {
			c.t.Error(err)
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
