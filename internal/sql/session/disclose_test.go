package session_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/sql/session"
)

const addOne = "update counter set n = n + 1 where id = 1"

func (l *slowLog) createCounter(more ...string) {
	l.must(l.connect("use d", "create table counter (id int primary key, n int, name char(9), key (name))",
		"insert into counter values (1, 0, 'invoices')", "create table copies (id int auto_increment primary key, who int, n int, key (who))"), more...)
}

// inACrowd has many clients do some work, five times each, in transactions that dawdle before they commit.
func (l *slowLog) inACrowd(work func(s *session.Session, who int)) {
	var clients sync.WaitGroup
	for i := range 24 {
		s := l.connect("use d", "set varve_shed_hot_rows = 0", "create temporary table scratch (n int)")
		clients.Go(func() {
			for j := range 5 {
				l.expect(s, "begin", "ok 0")
				work(s, 5*i+j)
				time.Sleep(trip)
				l.expect(s, "commit", "ok 0")
			}
		})
	}
	clients.Wait()
}

func TestACrowdedCounterShowsEachNumberToOneTransaction(t *testing.T) {
	const upsert, copyIt = "insert into counter (id, n) values (1, 0) on duplicate key update n = ", "; insert into copies (who, n) select WHO, n from counter where id = 1"
	const trigger = "create trigger numbers after update on counter for each row "
	for name, c := range map[string]struct{ schema, statements string }{
		"a lookup":               {"", addOne + "; select n from counter where id = 1"},
		"a locking lookup":       {"", addOne + "; select n from counter where id = 1 for share"},
		"a scan":                 {"", addOne + "; select max(n) from counter"},
		"an index":               {"", addOne + "; select n from counter where name = 'invoices'"},
		"a covering index":       {"create index by_n on counter (n)", addOne + "; select n from counter force index (by_n) where n > 0"},
		"a join":                 {"", addOne + "; select counter.n from t join counter using (id)"},
		"a subquery":             {"", addOne + "; set @n = (select n from counter where id = 1); select @n"},
		"INTO":                   {"", addOne + "; select n into @n from counter; select @n"},
		"an assignment":          {"", "update counter set n = (@n := n + 1) where id = 1; select @n"},
		"an upsert":              {"", upsert + "n + 1; select n from counter where id = 1"},
		"an upsert's ID":         {"", upsert + "last_insert_id(n + 1); select last_insert_id()"},
		"an upsert's RETURNING":  {"", upsert + "n + 1 returning n"},
		"a copy":                 {"", addOne + copyIt + "; select n from copies where who = WHO"},
		"a copy's RETURNING":     {"", addOne + copyIt + " returning n"},
		"a copy's ID":            {"", addOne + "; insert into copies (id) select n from counter where id = 1"},
		"a temporary copy":       {"", addOne + "; insert into scratch select n from counter; select max(n) from scratch"},
		"a trigger's variable":   {trigger + "set @n = new.n", addOne + "; select @n"},
		"a trigger's copy":       {trigger + "insert into copies (who, n) values (@who, new.n)", "set @who = WHO; " + addOne + "; select n from copies where who = WHO"},
		"a procedure":            {"create procedure draw() begin " + addOne + "; select n from counter where id = 1; end", "call draw()"},
		"a function":             {"create function draw() returns int begin " + addOne + "; return (select n from counter where id = 1); end", "select draw()"},
		"an update as the mutex": {"", "update counter set n = n where id = 1; select n from counter where id = 1; " + addOne + "; select n from counter where id = 1"},
	} {
		runWithSlowLog(t, name, func(l *slowLog) {
			l.createCounter()
			if c.schema != "" {
				l.must(l.connect("use d"), c.schema)
			}
			var shown sync.Map
			l.inACrowd(func(s *session.Session, who int) {
				var result *session.Result
				for query := range strings.SplitSeq(strings.ReplaceAll(c.statements, "WHO", fmt.Sprint(who)), "; ") {
					var err error
					if result, err = s.Query(query); err != nil {
						l.Errorf("%s: %v", query, err)
						return
					}
					time.Sleep(trip / 10)
				}
				number := fmt.Sprint(result.Rows, result.OK.InsertID)
				if _, again := shown.LoadOrStore(number, nil); again {
					l.Errorf("%s was shown again", number)
				}
			})
		})
	}
}

// Each transaction lasts a trip, so 120 of them that took turns would need 120 trips.
func TestACrowdThatIsNotShownItsCounterStillSkipsTheQueue(t *testing.T) {
	for name, statements := range map[string]string{
		"alone":                     addOne,
		"twice":                     addOne + "; " + addOne,
		"an upsert":                 "insert into copies values (1, 0, 0) on duplicate key update n = n + 1",
		"a read of another row":     addOne + "; select n into @n from t where id = 1",
		"a copy that is not read":   addOne + "; insert into copies (n) select n from counter where id = 1",
		"a child with a new ID":     addOne + "; insert into views (counter) values (1)",
		"a child with its own ID":   addOne + "; insert into views values (1 + WHO, 1)",
		"a new row that is shown":   addOne + "; insert into views values (1 + WHO, 1) returning id; select * from views where id = 1 + WHO",
		"a procedure's other steps": "call count_and_read()",
	} {
		runWithSlowLog(t, name, func(l *slowLog) {
			l.createCounter("create table views (id int auto_increment primary key, counter int, foreign key (counter) references counter (id))",
				"create procedure count_and_read() begin "+addOne+"; set @done = 1; select n from t where id = 1; end")
			began := time.Now()
			l.inACrowd(func(s *session.Session, who int) {
				l.must(s, strings.Split(strings.ReplaceAll(statements, "WHO", fmt.Sprint(who)), "; ")...)
			})
			if trips := time.Since(began) / trip; trips > 60 {
				l.Errorf("it took %d trips", trips)
			}
		})
	}
}
