package differential

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// operatorQueries reach each relational operator. Those that end in an ORDER BY have a total one.
var operatorQueries = []string{
	"select * from a order by s desc, d, id",
	"select id from a order by k, id desc limit 7, 9",
	"select distinct k, g from a",
	"select distinct s from (select s from a order by s desc limit 1000) x",
	"select k, count(*), sum(d), avg(g), min(s), max(at) from a group by k",
	"select g, count(distinct k), sum(distinct k), count(distinct k, s), group_concat(distinct s order by s desc), group_concat(id order by d, id) from a group by g",
	"select count(distinct s), group_concat(id order by id desc) from a",
	"select count(*), max(s) from a where id < 0",
	"select g, k, count(*), count(distinct s), group_concat(id order by id) from a group by g, k with rollup",
	"select id, sum(d) from a group by id",
	"select k from a union select k from b",
	"select k, g from a intersect select k, g from b",
	"select k from a intersect all select k from b",
	"select k, g from a except select k, g from b",
	"select k from a except all select k from b",
	"select a.id, b.id from a join b on a.k = b.k and a.g < b.g",
	"select a.id, b.id from a left join b on a.s = b.s and a.g = b.g",
	"select a.id, b.id from a left join b on a.k <=> b.k and b.d > 5 order by a.id, b.id",
	"select a.id, x.n from a join (select k, count(*) n from b group by k) x on x.k < a.k and x.n > 4",
	"select id from a where exists (select 1 from b where b.k = a.k and b.s <> a.s)",
	"select id from a where not exists (select 1 from b where b.k = a.k and b.g = a.g)",
	"select id, k in (select k from b), k in (select k from b where k > 9), k in (select k from b where id < 0) from a",
	"select id, (k, g) in (select k, g from b), (k, g) not in (select k, g from b where k > 9 and g > 0) from a",
	"select id, k in (select k from b where b.g = a.g), k > all (select k from b where b.g = a.g and k < 15) from a",
	"select id, (select count(*) from b join a x on x.k = b.k and x.g = a.g) from a where id < 20",
	"select id, (select id from b where b.k = a.k order by d, id limit 1) from a",
	"with c as (select k, count(*) n from a group by k) select x.k, y.k from c x join c y on x.n = y.n + 1",
	"with recursive r (n) as (select k from a union select (n * 7 + 3) % 101 from r) select n from r",
	"with recursive r (n, depth) as (select id, 0 from a where id < 9 union all select b.id, depth + 1 from r join b on b.k = r.n where depth < 3) select * from r",
	"select id, row_number() over w, ntile(4) over w, lag(s) over w, lead(k, 3) over w from a window w as (partition by g order by k, id)",
	"select id, rank() over w, dense_rank() over w, round(percent_rank() over w, 3) * 1e0, round(cume_dist() over w, 3) * 1e0 from a window w as (order by k desc)",
	"select id, sum(d) over (), max(s) over (order by k) from a",
	"select id, count(k) over (partition by s) from a",
	"select id, j.* from a, json_table(json_array(k, json_array(g, id)), '$[*]' columns (o for ordinality, nested path '$[*]' columns (v int path '$'))) j where o = 2 and v is not null",
}

func frameQueries() (queries []string) {
	bounds := []string{"unbounded preceding", "9 preceding", "2 preceding", "current row", "1 following", "5 following", "unbounded following"}
	for i, start := range bounds[:len(bounds)-1] {
		for _, end := range bounds[max(i, 1):] {
			queries = append(queries,
				fmt.Sprintf("select id, count(k) over w, sum(d) over w, min(s) over w, max(k) over w from a window w as (order by d, id rows between %s and %s)", start, end),
				fmt.Sprintf("select id, count(*) over w, sum(d) over w from a window w as (partition by g order by k range between %s and %s)", start, end),
				fmt.Sprintf("select id, count(*) over w, sum(d) over w from a window w as (order by k desc range between %s and %s)", start, end))
		}
	}
	return append(queries, "select id, first_value(s) over w, last_value(k) over w, nth_value(id, 3) over w from a window w as (partition by g order by id rows between 2 preceding and 1 following)")
}

// Each query must give the same rows in memory, with every operator spilling, and on MySQL.
func TestOperatorsInMemoryAndOnDisk(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	orNull := func(v any) string { return []string{"null", fmt.Sprint(v)}[min(r.IntN(12), 1)] }
	setup := []string{"create database d", "use d"}
	for _, table := range []string{"a", "b"} {
		var rows []string
		for id := range 120 {
			rows = append(rows, fmt.Sprintf("(%d, %s, %s, %s, %s, %s)", id, orNull(r.IntN(30)), orNull(r.IntN(4)),
				orNull(fmt.Sprintf("'s%d'", r.IntN(40))), orNull(float64(r.IntN(100))/4), orNull(fmt.Sprintf("'2020-01-%02d'", 1+r.IntN(28)))))
		}
		setup = append(setup, "create table "+table+" (id int primary key, k int, g int, s varchar(9), d decimal(6,2), at datetime)",
			"insert into "+table+" values "+strings.Join(rows, ","))
	}
	server, ours, reference := startVarve(t, simstore.NewMemory()), &client{}, &client{}
	ours.connect(t, server.address, setup...)
	defer ours.close()
	if address := startMySQL(t); address != "" {
		reference.connect(t, address, setup...)
		defer reference.close()
	} else {
		reference = ours
	}
	for _, text := range append(frameQueries(), operatorQueries...) {
		outer := text[strings.LastIndex(text, ")")+1:]
		s := statement{text: text, isQuery: true, ordered: strings.Contains(outer, "order by") || strings.Contains(outer, "rollup")}
		server.engine.SetOperatorBytes(1 << 30)
		want := reference.run(t.Context(), s)
		for _, bytes := range []int64{1 << 30, 3000, 1} {
			server.engine.SetOperatorBytes(bytes)
			if got := ours.run(t.Context(), s); got.text != want.text || got.err != nil {
				t.Errorf("%s\nwith %d bytes: %s (%v)\nwant: %s (%v)", text, bytes, got.text, got.err, want.text, want.err)
				break
			}
		}
	}
	if used, written := server.engine.Spill().Stats(); used != 0 || written == 0 {
		t.Errorf("%d bytes were spilled, and %d are left", written, used)
	}
}
