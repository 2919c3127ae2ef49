package optimize_test

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

// rowsRead runs a statement, and returns how many rows its scans yielded.
func (c *client) rowsRead(text string) int {
	count := func() int {
		n, _ := strconv.Atoi(strings.TrimPrefix(c.run("show session status like 'Rows_read'"), "Rows_read | "))
		return n
	}
	before := count()
	c.run(text)
	return count() - before
}

func TestACachedPlanDoesNotOutliveItsFacts(t *testing.T) {
	c := newShop(t)
	for _, step := range []struct {
		text string
		most int
	}{
		{"select * from orders where state = 'held' and user_id = 7", 5},
		{"select * from orders where state = 'shipped' and user_id = 7", 20},
		{"select * from orders where state = 'shipped' order by day limit 3", 3},
		{"select * from orders where state = 'held' order by day limit 3", 5},
	} {
		if read := c.rowsRead(step.text); read > step.most || read == 0 {
			t.Errorf("%s read %d rows, and needs %d", step.text, read, step.most)
		}
	}

	const join = "select * from jobs j join orders o on o.id = j.id where j.queue = 1 and o.user_id = 7"
	if read := c.rowsRead(join); read != 0 {
		t.Errorf("with no jobs, the join read %d rows", read)
	}
	c.fill("jobs", 3000, func(i int) string { return fmt.Sprintf("%d, 1, 1, null", i) })
	if read := c.rowsRead(join); read > 40 {
		t.Errorf("with many jobs, the join read %d rows", read)
	}
}

// Each of these would take hours if the search were exponential, or quadratic, in its size.
func TestPlanningIsBounded(t *testing.T) {
	c := newShop(t)
	series := func(count int, separator string, each func(i int) string) string {
		parts := make([]string, count)
		for i := range parts {
			parts[i] = each(i + 1)
		}
		return strings.Join(parts, separator)
	}
	nest := func(depth int, inner, wrapper string) string {
		for range depth {
			inner = strings.ReplaceAll(wrapper, "$", inner)
		}
		return inner
	}
	chain := func(tables int) string {
		return "select count(*) from users u0 " + series(tables-1, " ", func(i int) string { return fmt.Sprintf("join users u%d on u%d.id = u%d.team + 1", i, i, i-1) })
	}
	for name, test := range map[string]struct{ text, want string }{
		"15 tables":      {chain(15), "200"},
		"61 tables":      {chain(61), "200"},
		"61 equal keys":  {"select count(*) from users u0 " + series(60, " ", func(i int) string { return fmt.Sprintf("join users u%d on u%d.id = u0.id", i, i) }), "200"},
		"100 semi-joins": {"select count(*) from users where " + series(100, " and ", func(i int) string { return fmt.Sprintf("id in (select id from orders where id > %d)", i) }), "100"},
		"a long list":    {"select count(*) from orders where id in (" + series(50_000, ",", strconv.Itoa) + ") and user_id in (" + series(5_000, ",", strconv.Itoa) + ")", "4000"},
		"a list of rows": {"select count(*) from orders where (id, user_id) in (" + series(3_000, ",", func(i int) string { return fmt.Sprintf("(%d,%d)", i+3900, i+101) }) + ")", "99"},
		"nested joins":   {nest(28, "select id from users where id < 4", "select a.id from ($) a join users b on b.id = a.id group by a.id order by a.id") + " limit 1", "1"},
		"nested IN":      {nest(50, "select 3", "select id from users where team is null or id in ($)"), "3"},
		"doubling views": {"select * from (" + nest(50, "select id x from users where id < 3", "select x + x - x x from ($) t") + ") t where x = 2", "2"},
	} {
		t.Run(name, func(t *testing.T) {
			if got := (&client{t, c.Session}).run(test.text); got != test.want {
				t.Errorf("got %.100s, want %s", got, test.want)
			}
		})
	}
}

func TestColdLookupsShareTheirTrips(t *testing.T) {
	bucket := simstore.NewMemory()
	engine, _ := sqltest.NewEngineOn(t, bucket)
	c := connect(t, engine)
	c.run("create table wanted (id int primary key, photo int)")
	c.run("create table photos (id int primary key, caption varchar(1000))")
	c.fill("wanted", 300, func(i int) string { return fmt.Sprintf("%d, %d", i, i*7919%20_000+1) })
	c.fill("photos", 20_000, func(i int) string { return fmt.Sprintf("%d, '%0500d'", i, i) })
	if err := c.database(engine).Checkpoint(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{
		"select sum(length(caption)) from wanted join photos on photos.id = photo",
		"select (select caption from photos where photos.id = photo) from wanted",
		"select caption from photos where id in (select photo from wanted)",
	} {
		c.database(engine).Abort()
		engine, _ = sqltest.NewEngineOn(t, bucket)
		c = connect(t, engine)
		tree := c.run("explain analyze " + text)
		if trips, _ := strconv.Atoi(regexp.MustCompile(`trips=(\d+)`).FindStringSubmatch(tree)[1]); trips == 0 || trips > 12 {
			t.Errorf("300 scattered rows took %d trips:\n%s", trips, tree)
		}
	}
}

func (c *client) database(engine *session.Engine) *db.DB {
	d, err := engine.Open(sql.NewContext(c.t.Context(), sql.WithSession(c.Library())), "d")
	if err != nil {
		c.t.Fatal(err)
	}
	return d.Manager().DB()
}
