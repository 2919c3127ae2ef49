package session_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

var preparedSteps = flag.Int("prepared-steps", 2500, "how many random statements to run both ways")

var preparedSchema = []string{
	"create database d", "use d",
	`create table item (id bigint primary key, code varchar(4) collate utf8mb4_general_ci unique, n tinyint unsigned not null default 0,
		f double, pad char(3), doc json, kind enum('a', 'b'), seen timestamp null, changed timestamp(6) null on update current_timestamp(6),
		twice int as (n * 2) stored, check (n <> 4), constraint lax check (n <> 3) not enforced)`,
	"create table owner (id int unsigned primary key, name varchar(4) collate utf8mb4_0900_ai_ci, unique (name))",
	`create table line (owner int unsigned, n smallint, price decimal(4,2), day date, primary key (owner, n),
		foreign key (owner) references owner (id) on delete cascade on update cascade)`,
	"create table event (id int primary key auto_increment, owner int unsigned, at timestamp null, foreign key (owner) references owner (id))",
	"create table keyless (a int unique, b varbinary(4))",
	"create table odd (name varchar(8), a int, v int as (a + 1) virtual, primary key (name(1)))",
}

// In these, # is a number, $ a string and @ a time.
var preparedPoints = []string{
	"insert into item (id, code, n, f, pad, doc, kind, seen) values (#, $, #, #, $, '[9007199254740993]', 'a', @)",
	"insert into item (id, kind) values (#, $)",
	"insert into item (id) values (#)",
	"insert into owner values (#, $)",
	"insert into line values (#, #, #, @)",
	"insert into event (owner, at) values (#, @)",
	"insert into event (id) values (#)",
	"insert into keyless values (#, $)",
	"insert into odd (name, a) values ($, #)",
	"select id, code, n, f, pad, doc, kind, seen from item where id = #",
	"select twice as t, id, id from item where item.code = $",
	"select id from item where code = $",
	"select f from item where id = # and n = # for update",
	"select * from owner where name = $",
	"select * from line where n = # and owner = #",
	"select * from keyless where a = #",
	"update item set n = n + # where id = #",
	"update item set n = #, f = n where code = $",
	"update item set code = $, pad = $ where id = #",
	"update item set seen = @, doc = $ where id = #",
	"update item set kind = $ where id = # and n = #",
	"update item set id = # where id = #",
	"update owner set id = # where name = $",
	"update owner set name = $ where id = #",
	"update line set price = #, day = @ where owner = # and n = #",
	"update line set owner = # where owner = # and n = #",
	"update keyless set b = $, a = a + 1 where a = #",
	"delete from item where id = # and n = #",
	"delete from owner where id = #",
	"delete from event where id = #",
	"delete from keyless where a = #",
	"select * from line where owner = #",
	"select i.n from item i where i.id = #",
	"select * from odd where name = $",
	"update odd set a = # where name = $",
	"delete from event where owner = #",
}

var preparedChanges = []string{
	"begin", "commit", "rollback", "start transaction read only", "commit",
	"create trigger g before update on item for each row set new.n = 5", "drop trigger g",
	"create trigger h after insert on owner for each row insert into event (owner) values (new.id)", "drop trigger h",
	"alter table owner add column extra int default 7", "alter table owner drop column extra",
	"set time_zone = '+05:30'", "set time_zone = default", "set sql_mode = ''", "set sql_mode = 'TRADITIONAL'",
	"set foreign_key_checks = 0", "set foreign_key_checks = 1", "set sql_select_limit = 0", "set sql_select_limit = default",
	"set names latin1", "set names utf8mb4", "set auto_increment_increment = 3", "delete from event",
}

var preparedValues = map[rune][]string{
	'#': {"0", "1", "2", "3", "4", "1", "2", "3", "1", "2", "-1", "200", "3000000000"},
	'$': {"a", "A", "a ", "b", "1", "", "é", "far too long"},
	'@': {"2024-01-01", "2024-01-02 03:04:05", "2024-01-02 03:04:05+02:00", "0000-00-00", "never"},
}

// A statement that has a version comment is planned afresh, for its arguments.
func TestPreparedStatementsAnswerLikeFreshOnes(t *testing.T) {
	seed := rand.Uint64()
	random := rand.New(rand.NewPCG(seed, 0))
	client := sql.Client{User: "root", Address: "localhost", Capabilities: uint32(seed) & mysql.CapabilityClientFoundRows}
	cached, fresh := sqltest.NewEngine(t).NewSession(client, session.Conn{}), sqltest.NewEngine(t).NewSession(client, session.Conn{})
	defer cached.Close()
	defer fresh.Close()
	prepare := func(text string) *parse.Statement {
		st, err := parse.Prepare(strings.NewReplacer("#", "?", "$", "?", "@", "?").Replace(text), cached.ParserOptions())
		if err != nil {
			t.Fatal(err)
		}
		return st
	}
	both := func(text string, st *parse.Statement, args []sqltypes.Value) string {
		got, want := allOf(cached, st, args), allOf(fresh, prepare("/*! */ "+text), args)
		if got != want {
			t.Fatalf("seed %d: %s %v\ncached: %s\n fresh: %s", seed, text, args, got, want)
		}
		return got
	}
	for _, text := range preparedSchema {
		if got := both(text, prepare(text), nil); strings.HasPrefix(got, "error") {
			t.Fatalf("%s: %s", text, got)
		}
	}
	texts, kept := preparedPoints, map[string]*parse.Statement{}
	for _, text := range texts {
		kept[text] = prepare(text)
		both(text, kept[text], randomArguments(random, text, false))
		both(text, kept[text], randomArguments(random, text, false))
	}
	for i := range *preparedSteps {
		text := texts[random.IntN(len(texts))]
		both(text, kept[text], randomArguments(random, text, true))
		if i%50 == 49 {
			for _, text := range []string{preparedChanges[random.IntN(len(preparedChanges))], "select id, n, twice, changed is null from item"} {
				both(text, prepare(text), nil)
			}
		}
	}
}

func randomArguments(random *rand.Rand, text string, unusual bool) (args []sqltypes.Value) {
	for _, rollbackPoint := range text {
		values := preparedValues[rollbackPoint]
		switch {
		case values == nil:
		case unusual && random.IntN(20) == 0:
			args = append(args, []sqltypes.Value{sqltypes.NULL, sqltypes.NewUint64(1<<64 - 1), sqltypes.NewFloat64(1.5), sqltypes.NewVarChar("2")}[random.IntN(4)])
		case rollbackPoint == '#':
			args = append(args, sqltypes.MakeTrusted(sqltypes.Int64, []byte(values[random.IntN(len(values))])))
		default:
			args = append(args, sqltypes.NewVarChar(values[random.IntN(len(values))]))
		}
	}
	return args
}

// allOf runs a statement, and returns all that a client could learn of it.
func allOf(s *session.Session, st *parse.Statement, args []sqltypes.Value) (all string) {
	defer s.FinishStatement()
	if result, err := s.Execute(st, args, nil); err != nil {
		all = fmt.Sprint("error ", sqlerr.Translate(err))
	} else {
		all = fmt.Sprint(result.Wire.Fields, result.Wire.Rows, result.Wire.RowsAffected, result.Wire.InsertID, result.Wire.Info)
	}
	for _, warning := range s.Library().Warnings() {
		all += fmt.Sprint(*warning)
	}
	info := s.Library().GetLastQueryInfo()
	return fmt.Sprint(all, " ", info.RowCount.Load(), info.FoundRows.Load(), info.LastInsertId.Load())
}
