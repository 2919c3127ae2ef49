package wire_test

import (
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/wire"
)

// series joins n copies of a pattern, in each of which # is its number.
func series(pattern, separator string, n int) string {
	all := make([]string, n)
	for i := range all {
		all[i] = strings.ReplaceAll(pattern, "#", strconv.Itoa(i))
	}
	return strings.Join(all, separator)
}

// Each of these multiplies two of its lists together, unless planning takes care not to.
func TestWideStatementsTakeBoundedMemory(t *testing.T) {
	r, _, _ := withTenant(t, wire.Config{})
	for _, c := range []struct {
		query   string
		refused bool
	}{
		{query: "with " + series("c# as (select 1)", ",", 12_000) + " select 1"},
		{query: "select * from (" + series("select concat(v) s from t", " union all ", 300) + ") x where s in (" + series("'#'", ",", 20_000) + ")"},
		{query: "select " + series("*", ",", 1000) + " from (select " + series("1 c#", ",", 1000) + ") x", refused: true},
		{query: "select " + series("rank() over (order by v + #)", ",", 128) + " from t", refused: true},
		{query: "select rank() over w0 from t window " + series("w# as ()", ",", 128), refused: true},
		{query: "select " + strings.Repeat("@a := ", 1000) + series("#", "+", 1000), refused: true},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		s := r.engine.NewSession(sql.Client{User: "u", Address: "%"}, session.Conn{})
		s.Library().SetCurrentDatabase("d")
		_, err := s.Query(c.query)
		s.Close()
		runtime.ReadMemStats(&after)
		if c.refused && !sqlerr.TooDeep.Is(err) || !c.refused && err != nil {
			t.Errorf("%.80s: got %v", c.query, err)
		}
		if allocated := (after.TotalAlloc - before.TotalAlloc) >> 20; allocated > 400 {
			t.Errorf("%.80s: it allocated %d MiB", c.query, allocated)
		}
	}
}

// These are bound several times over at each level, and name no table, so only the binder's own steps can notice the KILL.
func TestBindingCanBeKilled(t *testing.T) {
	r, _, _ := withTenant(t, wire.Config{})
	for _, pattern := range []string{"(select group_concat(# order by 1, 1, 1))", "(select sum(1) over w + sum(2) over w window w as (order by #))"} {
		s := r.engine.NewSession(sql.Client{User: "u", Address: "%"}, session.Conn{})
		ended := make(chan error, 1)
		go func() {
			_, err := s.Query("select " + nest(pattern, series("#", "+", 200), 25))
			ended <- err
		}()
		kill := time.AfterFunc(100*time.Millisecond, s.Kill)
		select {
		case <-ended:
		case <-time.After(waitLimit):
			t.Fatalf("this could not be stopped: %s", pattern)
		}
		kill.Stop()
		s.Close()
	}
}

// A short text can have a large plan. The cache must charge for the plan, or it fills the heap for good.
func TestCachedPlansTakeBoundedMemory(t *testing.T) {
	_, _, c := withTenant(t, wire.Config{})
	large := "select v from t where v + 0 in (" + series("#", ",", 20_000) + ")"
	c.must("create view w as " + large)
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heap()
	for i := range 40 {
		c.must("select v, " + strconv.Itoa(i) + " from w")
	}
	if grown := (heap() - before) >> 20; grown > 32 {
		t.Errorf("the heap grew by %d MiB", grown)
	}
}

// All the foreign keys that refer to a table are in one record, which must not be rewritten for each of them.
func TestManyForeignKeysTakeBoundedMemory(t *testing.T) {
	_, _, c := withTenant(t, wire.Config{})
	for _, statement := range []string{
		"create table child (p int, " + series("foreign key (p) references t (id)", ",", 600) + ")",
		"rename table child to kid",
		"rename table t to parent",
		"alter table parent rename column id to number",
		"drop table kid",
		"drop table parent",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		c.must(statement)
		runtime.ReadMemStats(&after)
		if allocated := (after.TotalAlloc - before.TotalAlloc) >> 20; allocated > 100 {
			t.Errorf("%.40s: it allocated %d MiB", statement, allocated)
		}
	}
}

// Each key is named by a search of those before it, and nothing is read from the store that could notice the KILL.
func TestAWideDefinitionCanBeKilled(t *testing.T) {
	r, _, _ := withTenant(t, wire.Config{})
	s := r.engine.NewSession(sql.Client{User: "u", Address: "%"}, session.Conn{})
	s.Library().SetCurrentDatabase("d")
	ended := make(chan error, 1)
	go func() {
		table := strings.Repeat("T", 50)
		_, err := s.Query("create table " + table + " (p int, " + series("foreign key (p) references t (id)", ",", 16_000) + ")")
		ended <- err
	}()
	defer time.AfterFunc(500*time.Millisecond, s.Kill).Stop()
	select {
	case err := <-ended:
		if err == nil {
			t.Error("it ran to its end")
		}
	case <-time.After(waitLimit):
		t.Fatal("it could not be stopped")
	}
	s.Close()
}
