package session_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

var replaySeeds = flag.Uint64("replay-seeds", 200, "how many transactions to generate")

// Each routine takes another path once the flag is up. The row of busy is always locked.
var replaySchema = []string{
	"create database d", "use d", "create table flag (up int)", "insert into flag values (0)", "create table done (what text)",
	"create table busy (id int primary key)", "insert into busy values (1)", "create table fired (n int)",
	"create function up() returns int reads sql data return (select up from flag)",
	"create function note(n int) returns int modifies sql data begin insert into done values (concat('note ', n + up())); return 1; end",
	"create function check_down() returns int reads sql data begin if up() then signal sqlstate 'HY000' set mysql_errno = 1317; end if; return 1; end",
	"create trigger t before insert on fired for each row if up() then set @b = new.n; end if",
	"create procedure set_if(n int) if up() = n then set @a = coalesce(@a, 0) + 1; end if",
	"create procedure zone_if(n int) if up() = n then set time_zone = '+01:00'; end if",
	"create procedure id_if(n int) if up() = n then do last_insert_id(7); end if",
	"create procedure save_if(n int) if up() = n then savepoint s; end if",
	"create procedure signal_if(n int, errno int) if up() = n then signal sqlstate 'HY000' set mysql_errno = errno; end if",
	"create procedure warn_if(n int) if up() = n then signal sqlstate '01000'; end if",
	"create procedure pass_on(n int) begin declare exit handler for sqlexception resignal; call signal_if(n, 1205); end",
	"create procedure catch(n int) begin declare continue handler for sqlexception set @b = 5; call signal_if(n, 1644); end",
	`create procedure undo_on_timeout(forget bool) begin
		declare exit handler for 3572 begin rollback to s; if forget then release savepoint s; end if; resignal; end;
		do (select id from busy where id = 1 for update nowait);
	end`,
	"create procedure opens() begin set @a = coalesce(@a, 0) + 10; start transaction; insert into done values (concat('opened ', up())); end",
	"create procedure write_then_timeout() begin insert into done values ('kept'); do (select id from busy where id = 1 for update nowait); end",
}

// A step is some statements. Each # becomes 0 or 1.
var replaySteps = []string{
	"call set_if(#)", "call zone_if(#)", "call id_if(#)", "call save_if(#)", "call catch(#)", "call pass_on(#)", "call warn_if(#); show warnings",
	"call signal_if(#, 1644)", "call signal_if(#, 1205)", "call signal_if(#, 3572)", "call signal_if(#, 1041)", "call write_then_timeout()",
	"savepoint s; insert into done values ('undone'); call undo_on_timeout(#)",
	"select @a", "select @b", "select @@time_zone", "select last_insert_id(), row_count()", "set @b = @a", "set @a = #", "select up into @b from flag",
	"insert into done values (concat_ws(' ', 'saw', @a, @b))", "insert into fired values (#)", "select note(#)", "do note(check_down())",
	"savepoint s", "rollback to s", "release savepoint s", "insert into scratch select up from flag", "select count(*) from scratch",
	"select id from busy where id = 1 for update nowait",
	"do (select @q := 'select 2' from flag where up = #); prepare q from @q; execute q",
}

func generateTransaction(random *rand.Rand) []string {
	// The first read makes sure of a conflict, and tells nothing. The last write shows which state was read.
	queries := []string{[]string{"begin", "set autocommit = 0"}[random.IntN(2)], "do up()"}
	for range 1 + random.IntN(5) {
		step := strings.ReplaceAll(replaySteps[random.IntN(len(replaySteps))], "#", fmt.Sprint(random.IntN(2)))
		queries = append(queries, strings.Split(step, "; ")...)
	}
	return append(queries, "insert into done values (concat('read ', up()))", "commit")
}

// runRaisingFlag has another session raise the flag before one of the queries. It returns
// their replies, and then all that they have left behind. After 1213 it returns nil.
func runRaisingFlag(t *testing.T, e *session.Engine, other *session.Session, queries []string, before int) (seen []string) {
	runnerOn(t, other)("begin", "update flag set up = 0", "delete from done", "delete from fired", "commit")
	s := e.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{ID: 9})
	defer s.Close()
	runnerOn(t, s)("use d", "create temporary table scratch (n int)", "set @q = 'select 1'")
	const written = "select what from done union all select n from fired order by 1"
	for i, query := range slices.Concat(queries, []string{written, "select * from scratch", "select @a, @b, @q, @@time_zone, last_insert_id()"}) {
		if i == before {
			runnerOn(t, other)("update flag set up = 1")
		}
		reply := replyTo(s, query)
		if reply == "error 1213" {
			if left := replyTo(other, written); left != "[]" {
				t.Errorf("%q got 1213, and left %s", queries, left)
			}
			return nil
		}
		seen = append(seen, query+" => "+reply)
	}
	return seen
}

// Wherever in a transaction the conflict comes, it must get 1213 or be just as if it had run after the other's commit.
func TestGeneratedTransactionsAreReplayedExactly(t *testing.T) {
	e := sqltest.NewEngine(t)
	other := rootSession(t, e)
	runnerOn(t, other)(replaySchema...)
	runnerOn(t, rootSession(t, e))("use d", "begin", "select * from busy for update")
	var replayed, refused int
	for i := range 2 * *replaySeeds {
		seed := i / 2
		queries := generateTransaction(rand.New(rand.NewPCG(seed, 0)))
		if i%2 == 1 { // a procedure begins the same transaction
			queries[0], queries[1] = strings.Replace(queries[0], "begin", "do 0", 1), "call opens()"
		}
		want := runRaisingFlag(t, e, other, queries, 0)
		for before := 2; before < len(queries); before++ {
			got := runRaisingFlag(t, e, other, queries, before)
			if got == nil {
				refused++
				continue
			}
			replayed++
			if !slices.Equal(got, want) {
				t.Errorf("seed %d, with the flag raised before statement %d:\n%s\nbut alone:\n%s", seed, before, strings.Join(got, "\n"), strings.Join(want, "\n"))
				break
			}
		}
	}
	if refused == 0 || replayed == 0 {
		t.Errorf("%d transactions were replayed, and %d refused", replayed, refused)
	}
}
