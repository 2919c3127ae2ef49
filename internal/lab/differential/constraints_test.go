package differential

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// TestSameWrites sends Varve and MySQL random writes to tables that have foreign keys, unique keys, checks,
// generated columns and triggers. It compares each reply, and then every table.
func TestSameWrites(t *testing.T) {
	judge := needMySQL(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			compareWrites(t, seed, judge, nil)
			compareWrites(t, seed, judge, &drivers[seed%uint64(len(drivers))])
		})
	}
}

// In these templates {a|b} is a choice, # a small number, and @ a foreign key's action.
var (
	writeSchema = []string{
		"set sql_mode = '{STRICT_TRANS_TABLES|STRICT_TRANS_TABLES|NO_ENGINE_SUBSTITUTION}', auto_increment_increment = {1|1|2}",
		"create table p (id int auto_increment primary key, u int unique, n tinyint not null default 7, s varchar(4) default 'd', g int as (ifnull(n, 0) * 2) {stored|virtual})", // MySQL computes g before a lenient NULL becomes 0
		"create table c (id int primary key, p int, n int not null, check (n <> 3), constraint a foreign key (p) references p (id) on delete @ on update @)",
		"create table d (id int primary key, c int, u int, constraint b foreign key (c) references c (id) on delete @ on update @, " +
			"constraint c foreign key (u) references p (u) on delete @ on update @)",
		"create table tree (id int primary key, up int, constraint d foreign key (up) references tree (id) on delete @ on update @)",
		"create table bag (a int, b int default (a + 1){|, key (a)})",
		"create table log (what varchar(9), a int, b int)",
		"{select 1|create trigger bi before insert on p for each row set new.s = concat(left(new.s, 2), 't')}",
		"{select 1|create trigger au after update on c for each row insert into log values ('au', old.n, new.n)}",
		"{select 1|create trigger bu before update on c for each row set new.n = new.n + (old.id = 2)}",
		"{select 1|create trigger ad after delete on p for each row insert into log values ('ad', old.id, old.g)}",
		"{select 1|create trigger bd before delete on bag for each row insert into log values ('bd', old.a, old.b)}",
	}
	writeTemplates = []string{
		"insert {ignore|} into p (id, u, n, s) values ({null|#|0}, {#|null}, {#, 'ab'|default, #|300, default|'2x', ''|null, null|#, 'abcdef'})",
		"insert {ignore|} into p (u, n) values (#, #), ({#|null}, {#|null|u + 1}), ({#|null}, default(n))",
		"insert into p (id, u) values ({#|null}, #){|, (#, null)} on duplicate key update n = {n + 1|values(u)|default|n}{|, s = n|, u = #}",
		"replace into p (id, u) values (#, {#|null})",
		"insert into c values (#, {#|null}, #){|, (#, #, #)}",
		"insert ignore into c values (#, {#|null}, #){|, (#, #, #)}",
		"insert ignore into c select id, id, # from p where id < 9 order by id",
		"insert into c set id = #{|, n = #}",
		"insert into c (id, n) select id, # from p where id < # order by id on duplicate key update c.n = c.n + p.n",
		"replace into c values (#, {#|null}, #)",
		"insert ignore into d values (#, {#|null}, {#|null}), (#, #, null)",
		"insert ignore into tree values (#, {#|null}), (#, #), (#, #)",
		"insert into bag {values (#, default), (null, null)|(a) values (#), (#)|values ()|select b, a from bag where a = #}",
		"update {ignore|} p set {id = id + 1|u = u + 1|id = #|u = null|u = #} where id {=|<|>} # order by id {|desc} {|limit 2}",
		"update {ignore|} p set n = {n + 60|null|default|#}, s = {n|concat(s, 'x')|s} where id {=|<} # order by id",
		"update c set {p = #|n = n + 1|id = #|p = null|n = (select count(*) from (select n from c limit 99) x where x.n < c.n)} where id {=|<} # order by id",
		"update c {|left} join p on p.id = c.p set c.n = c.n + 4{|, p.s = 'j'} where c.id < #",
		"update bag join p on bag.a = p.id set bag.b = bag.b + p.n",
		"update bag set a = b, b = a where a {=|>} #",
		"update tree set {id = #|up = #|up = null} where id = #",
		"delete from {p|c|d|tree} where id {=|>} # order by id {|desc} {|limit 1}",
		"delete ignore from {p|c|tree} where id {=|>} # order by id",
		"delete from bag where {a = #|a is null|b in (select id from p)|a = (select max(a) from (select a from bag limit 999) x)}",
		"delete {d|d, bag|bag} from d {|left} join bag on bag.a = d.id where d.id > #",
		"{delete from|truncate} {d|bag|log}",
	}
	choice = regexp.MustCompile(`\{[^{}]*\}|#|@`)
)

func expand(random *rand.Rand, template string) string {
	return choice.ReplaceAllStringFunc(template, func(mark string) string {
		switch mark {
		case "#":
			return constant(fmt.Sprint(1 + random.IntN(8)))
		case "@":
			return pick(random, list("cascade|cascade|set null|restrict"))
		}
		return expand(random, pick(random, strings.Split(mark[1:len(mark)-1], "|")))
	})
}

// compareWrites sends the statements as text if the driver is nil.
func compareWrites(t *testing.T, seed uint64, judge string, by *driver) {
	random, name := rand.New(rand.NewPCG(seed, 3)), fmt.Sprint("writes", seed, "_", by != nil)
	ours := newPreparer(t, startVarve(t, simstore.NewMemory()).address, "create database d", "use d")
	theirs := newPreparer(t, judge, "create database "+name, "use "+name)
	var sent []string
	send := func(template string) {
		text, d := expand(random, template), driver{name: "text"}
		if by != nil {
			d = *by
		} else {
			text = unmark.Replace(text)
		}
		sent = append(sent, text)
		if got, want := ours.write(t, d, text), theirs.write(t, d, text); got != want {
			t.Fatalf("by %s:\n%s;\n\n  varve: %s\nmysql: %s", d.name, strings.Join(sent, ";\n"), got, want)
		} else if strings.HasPrefix(want, "error 1048") { // or MySQL may remember the NULL, and refuse the next write
			theirs.run(d, statement{text: "flush tables p"})
		}
	}
	for _, template := range writeSchema {
		send(template)
	}
	for range 150 {
		send(pick(random, writeTemplates))
	}
}

// sameErrors makes one of several codes, since a row that breaks several constraints may be refused for any of them.
var sameErrors = map[uint16]uint16{1761: 1062, 1451: 1062, 1452: 1062}

// write returns the reply to a statement, and the tables after it.
func (p *preparer) write(t *testing.T, d driver, text string) (report string) {
	switch reply := p.run(d, statement{text: text, isWrite: !strings.HasPrefix(text, "select")}); {
	case reply.code != 0:
		report = fmt.Sprint("error ", cmp.Or(sameErrors[reply.code], reply.code))
	case reply.err != nil:
		t.Fatal(reply.err)
	default:
		report = fmt.Sprintf("%s, id %d", reply.text, reply.insertID)
	}
	for _, table := range list("p|c|d|tree|bag|log") {
		report += fmt.Sprintf("\n\t%s: %s", table, p.run(d, query(false, "select * from %s", table)).text)
	}
	return report
}
