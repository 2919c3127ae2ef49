package procedure_test

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

// turns is how often each case does its work.
const turns = 10_000

var routines = []string{
	"create database d", "use d", "set cte_max_recursion_depth = 10000",
	"create table t (id int primary key, v int, s varchar(40))", "create table log (id int primary key, v int)",
	"insert into t with recursive n(i) as (select 1 union all select i + 1 from n where i < 10000) select i, i * 7 % 1000, concat('photo ', i) from n",
	`create procedure arithmetic() begin declare i, s bigint default 0;
		while i < 10000 do set s = s + i * 3 % 7; set i = i + 1; end while; end`,
	`create procedure strings() begin declare i int default 0; declare s varchar(40);
		while i < 10000 do set s = concat(left(coalesce(s, ''), 5), i); if length(s) > 20 then set s = ''; end if; set i = i + 1; end while; end`,
	`create procedure counts() begin set @i = 0; while @i < 10000 do set @i = @i + 1; end while; end`,
	`create procedure walks() begin declare done, x, s bigint default 0; declare c cursor for select v from t;
		declare continue handler for not found set done = 1; open c;
		l: loop fetch c into x; if done then leave l; end if; set s = s + x; end loop; end`,
	`create procedure inserts() begin declare i int default 0; start transaction;
		while i < 10000 do insert into log values (i, i); set i = i + 1; end while; rollback; end`,
	`create procedure calls() begin declare i, s bigint default 0; while i < 10000 do set s = s + taxed(i); set i = i + 1; end while; end`,
	`create procedure sell(photo bigint, buyer bigint, royalty bool, image longblob) begin declare price, sold bigint; declare title varchar(100);
		start transaction; select v, id, s into price, sold, title from t where id = photo for update;
		update t set v = sold + 1 where id = photo; insert into log values (photo, buyer);
		if image is not null then insert into log values (0, 0); end if;
		if royalty then update t set v = v + price where id = 7; end if;
		update t set v = v + price where id = buyer; rollback; select price, title, sold; end`,
	"create function taxed(x int) returns int deterministic return x * 120 div 100",
	`create function band(x int) returns varchar(9) deterministic begin declare b varchar(9) default 'low';
		if x > 700 then set b = 'high'; elseif x > 300 then set b = 'middle'; end if; return b; end`,
	"create function title(x int) returns varchar(40) reads sql data return (select s from t where id = x)",
}

func withRoutines(t testing.TB) (run func(string)) {
	s := sqltest.NewEngine(t).NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
	t.Cleanup(s.Close)
	run = func(query string) {
		if _, err := s.Query(query); err != nil {
			t.Fatalf("%s: %v", query, err)
		}
	}
	for _, query := range routines {
		run(query)
	}
	return run
}

func BenchmarkCall(b *testing.B) {
	run := withRoutines(b)
	for b.Loop() {
		run("call sell(5, 9, 1, null)")
	}
}

func BenchmarkRoutines(b *testing.B) {
	run := withRoutines(b)
	for _, c := range []struct{ name, query string }{
		{"arithmetic", "call arithmetic()"}, {"strings", "call strings()"}, {"counts", "call counts()"},
		{"cursor", "call walks()"}, {"inserts", "call inserts()"}, {"calls", "call calls()"},
		{"expression", "select sum(taxed(v)) from t"}, {"block", "select max(band(v)) from t"}, {"lookup", "select max(title(v)) from t"},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				run(c.query)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*turns), "ns/turn")
		})
	}
}
