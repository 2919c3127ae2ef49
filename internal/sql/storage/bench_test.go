package storage_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/parse"
)

// BenchmarkStatement measures prepared statements on a warm table, inside transactions that are rolled back.
func BenchmarkStatement(b *testing.B) {
	const rows = 100_000
	f := newFixture(b)
	f.exec("create table t (id bigint auto_increment primary key, k int, n int, s varchar(60), at datetime, key (k))")
	f.load("t", rows, func(i int) string {
		return fmt.Sprintf("%d, %d, 0, 'a title of ordinary length %[1]d', now()", i, i/10)
	})
	f.checkpoint()
	for _, c := range []struct{ name, query string }{
		{"select", "select n, s from t where id = ?"},
		{"select10", "select n, s from t where k = ?"},
		{"update", "update t set n = n + 1 where id = ?"},
		{"insert", "insert into t (k, n, s) values (?, 0, 'title')"},
	} {
		b.Run(c.name, func(b *testing.B) {
			st, err := parse.Prepare(c.query, f.ParserOptions())
			if err != nil {
				b.Fatal(err)
			}
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if i%4 == 0 {
					f.exec("rollback", "begin")
				}
				if _, err := f.Execute(st, []sqltypes.Value{sqltypes.NewInt64(1 + rand.Int64N(rows/10-1))}, nil); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	b.Run("scan", func(b *testing.B) {
		for b.Loop() {
			f.expect("select count(*) from t where n = 1", "0")
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/row")
	})
}

// BenchmarkLoad measures one connection that sends rows of 180 bytes as a dump does, on a store that answers at once.
func BenchmarkLoad(b *testing.B) {
	const rows = 5000
	f := newFixture(b)
	f.exec("create table t (id bigint primary key, owner bigint, price int, sold bigint, title varchar(100), caption varchar(500))")
	words := strings.Repeat("a few words ", 13)
	b.ReportAllocs()
	for id := 0; b.Loop(); {
		b.StopTimer()
		statement := []byte("insert into t values ")
		for range rows {
			id++
			statement = fmt.Appendf(statement, "(%d,%d,%d,0,'%s','%s'),", id, rand.N(100_000), rand.N(10_000), words[:40], words[:120])
		}
		b.StartTimer()
		f.exec(string(statement[:len(statement)-1]))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/row")
}

// BenchmarkOperator measures each operator on a warm table, scan included.
func BenchmarkOperator(b *testing.B) {
	const rows = 100_000
	f := newFixture(b)
	f.exec("create table t (id int primary key, k int, g int, price decimal(9,2), s varchar(60), at date)")
	f.load("t", rows, func(i int) string {
		return fmt.Sprintf("%d, %d, %d, %d.50, 'a title of ordinary length %[2]d', '2020-01-02'", i, i*7919%rows, i%10, i%1000)
	})
	f.checkpoint()
	for _, c := range []struct{ name, query string }{
		{"filter", "select count(*) from t where k < 0"},
		{"fewGroups", "select g, sum(price), avg(price), count(*) from t group by g"},
		{"manyGroups", "select count(*) from (select k, sum(price) from t group by k) x"},
		{"sort", "select id from t order by s limit 99999, 1"},
		{"top", "select id from t order by k limit 10"},
		{"hashJoin", "select count(*) from t a join t b on a.k = b.k"},
		{"lookupJoin", "select sum(b.g) from t a straight_join t b force index (primary) on b.id = a.k"},
		{"window", "select max(w) from (select sum(price) over (order by k rows 1000 preceding) w from t) x"},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				f.exec(c.query)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/row")
		})
	}
}
