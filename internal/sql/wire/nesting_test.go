package wire_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/wire"
)

// Each of these has a # for what is nested in it. Any that the planner went over twice would
// double its work at each level, and any that it recursed over without a limit would end the process.
var (
	nestedValues = []string{
		"(#)", "not #", "- #", "# + 1", "1 / (#)", "(#) = 1", "# = 1", "# or v = 3", "(# or v = 1) and (v = 2 or id = 1)", "not (# and v)", "(#) xor v",
		"(#) between 0 and 1", "v between (#) and 1", "(#) in (1, v)", "v in (#, 2)", "(#) like 'a'", "(#) is null", "nullif(#, 2)", "ifnull(#, 2)", "if(#, 1, 2)",
		"case # when 1 then 2 when 3 then 4 end", "case when v then # end", "greatest(#, 1)", "coalesce(#, 'a')", "concat(#, 'a')", "cast(# as char)",
		"json_array(#)", "# + interval 1 day", "(#, 1) < (v, 2)", "(#, 1) in ((1, 2), (3, 4))", "@a := #", "any_value(#)", "(#) collate utf8mb4_bin",
		"(select #)", "(select # from t x limit 1)", "exists (select 1 from t x where #)", "v in (select v from t x where x.id = t.id or #)",
		"(#) not in (select v from t x)", "(#) > all (select v from t x)", "(select count(*) + v + (#) from t x)", "(select max(#) from t x)",
		"(select sum(#) over () from t x limit 1)", "(select # a from t x group by a having a order by a limit 1)",
	}
	nestedQueries = []string{
		"select v + v as v from (#) d", "select distinct v from (#) d order by v limit 5", "select v from (#) d where v in (1, 2) or v > 5",
		"with c as (#) select x.v from c x join c y on x.v = y.v", "with c as (#) select v from c union all select v from c",
		"# union select 1", "(#) union all select 1", "select 1 v intersect (#)", "select max(v) v from (#) d group by v",
		"select d.v from t left join (#) d on d.v = t.v", "select d.v from t, lateral (#) d", "select row_number() over (order by v) v from (#) d", "(#) order by 1 limit 9",
	}
)

func nest(pattern, innermost string, depth int) string {
	before, after, _ := strings.Cut(pattern, "#")
	return strings.Repeat(before, depth) + innermost + strings.Repeat(after, depth)
}

// repeated are statements that grow by reference, and not by nesting.
func repeated(n int) []string {
	ctes, aliases, columns, windows, joins := "with c0 as (select 1 v)", "select 1 a0", "select v", "select v", "select 1 from t"
	for i := range n {
		ctes += fmt.Sprintf(", c%d as (select x.v from c%d x, c%[2]d y)", i+1, i)
		aliases += fmt.Sprintf(", (select a%d + a%[1]d) a%d", i, i+1)
		columns += fmt.Sprintf(", sum(v + %d)", i)
		windows += fmt.Sprintf(", rank() over (order by v + %d)", i)
		joins += fmt.Sprintf(" left join t t%d on t%[1]d.id = t.v", i)
	}
	return []string{fmt.Sprintf("%s select * from c%d", ctes, n), aliases, columns + " from t group by v", windows + " from t", joins}
}

func TestNestingEndsAtMostItsStatement(t *testing.T) {
	r, _, _ := withTenant(t, wire.Config{})
	var all []string
	for _, depth := range []int{28, 60, 2400} {
		for _, pattern := range nestedValues {
			value := nest(pattern, "v", depth)
			all = append(all, "select "+value+" from t", "delete from t where id < 0 and ("+value+") or "+value+" and 0")
		}
		for _, pattern := range nestedQueries {
			all = append(all, nest(pattern, "select v from t", depth))
		}
		all = append(all, repeated(depth)...)
	}
	for _, query := range all {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		s := r.engine.NewSession(sql.Client{User: "u", Address: "%"}, session.Conn{})
		s.Library().SetCurrentDatabase("d")
		ended := make(chan error, 1)
		go func() {
			_, err := s.Query(query)
			ended <- err
		}()
		kill := time.AfterFunc(100*time.Millisecond, s.Kill)
		select {
		case err := <-ended:
			if sqlerr.Internal.Is(err) {
				t.Errorf("%.120s: %v", query, err)
			}
		case <-time.After(waitLimit):
			t.Fatalf("this could not be stopped: %.120s", query)
		}
		kill.Stop()
		s.Close()
		runtime.ReadMemStats(&after)
		if grown := int64(after.Sys-before.Sys) >> 20; grown > 512 {
			t.Errorf("%.120s: the process grew by %d MiB", query, grown)
		}
	}
}

// The test above kills a statement before it can have grown much. Nobody kills these, so planning must end by itself.
func TestNestingIsPlannedOrRefused(t *testing.T) {
	r, _, _ := withTenant(t, wire.Config{})
	const depth = 40 // what doubled at each level would never end
	all := repeated(depth)
	for _, pattern := range nestedValues {
		all = append(all, "select "+nest(pattern, "v", depth)+" from t")
	}
	for _, pattern := range nestedQueries {
		all = append(all, nest(pattern, "select v from t", depth))
	}
	for _, query := range all {
		for _, explain := range []string{"explain ", "explain format=tree "} {
			s := r.engine.NewSession(sql.Client{User: "u", Address: "%"}, session.Conn{})
			s.Library().SetCurrentDatabase("d")
			ended := make(chan error, 1)
			go func() {
				_, err := s.Query(explain + query)
				ended <- err
			}()
			select {
			case err := <-ended:
				if sqlerr.Internal.Is(err) {
					t.Errorf("%.120s: %v", explain+query, err)
				}
			case <-time.After(waitLimit):
				t.Fatalf("this was never planned: %.120s", explain+query)
			}
			s.Close()
		}
	}
}

// Planning these takes quadratic time in their depth, and some of that cannot be killed.
func TestComparisonsWithSubqueriesCountAsNestedQueries(t *testing.T) {
	r, _, _ := withTenant(t, wire.Config{})
	s := r.engine.NewSession(sql.Client{User: "u", Address: "%"}, session.Conn{})
	defer s.Close()
	s.Library().SetCurrentDatabase("d")
	for _, pattern := range []string{"(#) not in (select v from t)", "(#) > all (select v from t)", "(select v, id from t limit 1) = (#, 1)"} {
		for depth, refused := range map[int]bool{60: false, 70: true} {
			_, err := s.Query("select " + nest(pattern, "1", depth))
			if (err != nil) != refused || refused && !strings.Contains(err.Error(), "Too high level of nesting") {
				t.Errorf("%s, %d deep: %v", pattern, depth, err)
			}
		}
	}
}
