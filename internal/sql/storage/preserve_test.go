package storage_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/catalog"
)

func TestARewriteKeepsValuesThatDependOnTheWritersZone(t *testing.T) {
	for _, columns := range []string{
		"at timestamp, g date as (date(at)) stored",
		"at timestamp, v date as (date(at)), g date as (v) stored",
		"at varchar(30), g date as (date(at)) stored",
		"at varchar(30), v datetime as (at), g date as (date(v)) stored",
	} {
		for _, alter := range []string{
			"force", "modify s char(9) collate utf8mb4_general_ci", "modify n bigint unsigned", "add x int as (n) stored", "drop primary key, add primary key (id, n)",
			"rename column at to since, force", "comment ''",
		} {
			t.Run(columns+"/"+alter, func(t *testing.T) {
				f := newFixture(t)
				f.exec("set time_zone = '+09:00'", "create table t (id int primary key, n int, s char(9), "+columns+", h int as (day(g)) stored, key (g))",
					"insert into t (id, n, at) values (1, 1, '2027-01-02 03:00:00+09:00')", "set time_zone = '+00:00'")
				if alter == "comment ''" {
					f.redescribe("t", func(t *catalog.Table) { t.Semantics = 0 })
				}
				f.exec("alter table t " + alter)
				if alter == "modify n bigint unsigned" || alter == "add x int as (n) stored" { // for which MySQL computes them again
					f.expect("select concat(g, '/', h) from t where g = '2027-01-01'", "2027-01-01/1")
				} else {
					f.expect("select concat(g, '/', h) from t where g = '2027-01-02'", "2027-01-02/2")
				}
				f.verify()
			})
		}
	}
}

func TestAJobKeepsValuesThatDependOnTheWritersZone(t *testing.T) {
	f := newFixture(t)
	f.exec("set time_zone = '+09:00'", "create table t (id int primary key, at timestamp default '2027-01-02 03:00:00', g date as (date(at)) stored)",
		"insert into t (id) values (1)")
	for rows := 1; rows < 2048; rows *= 2 {
		f.exec(fmt.Sprintf("insert into t (id) select id + %d from t", rows))
	}
	f.exec("set time_zone = '+00:00'", "alter table t force")
	f.expect("select count(*) from t where g = '2027-01-02'", "2048")
}

func TestAChangeToAColumnOrToWhatItReadsComputesItInTheSessionsZone(t *testing.T) {
	for _, alter := range []string{"modify g date as (date(at) + interval 0 day) stored", "modify g datetime as (date(at)) stored", "modify at datetime"} {
		f := newFixture(t)
		f.exec("set time_zone = '+09:00'", "create table t (at timestamp, g date as (date(at)) stored)",
			"insert into t (at) values ('2027-01-02 03:00:00')", "set time_zone = '+00:00'", "alter table t "+alter)
		f.expect("select day(g) from t", "1")
	}
}

func TestARebuildCorrectsTheRowsWhoseTextHasNoOffset(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, s varchar(30), g int as (3) stored)",
		"insert into t (id, s) values (1, '2027-01-02 03:00:00'), (2, '2027-01-02 23:00:00+00:00')")
	f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[2].Generated = 0, "(dayofmonth(`s`))" })
	f.exec("alter table t comment ''")
	f.expect("select group_concat(g order by id) from t", "2,3")
}

// Release 0.1.0 accepted these expressions.
func TestARebuildKeepsWhatNoExpressionCanGiveAgain(t *testing.T) {
	for _, expression := range []string{"(uuid())", "(now(6))", "(rand())", "(unix_timestamp(`d`))", "(from_unixtime(`id`))"} {
		f := newFixture(t)
		f.exec("create table t (id int primary key, d datetime, g varchar(40) as (concat('was ', id)) stored, unique (g))",
			"insert into t (id, d) values (1, '2027-01-02'), (2, '2027-01-03')")
		f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[2].Generated = 0, expression })
		f.exec("alter table t comment ''", "alter table t force")
		f.verify()
		const convert = "alter table t convert to character set latin1"
		if _, err := f.Query(convert); err == nil || !strings.Contains(err.Error(), "MODIFY it to be an ordinary column") {
			t.Errorf("%s: %v", expression, err)
		}
		f.exec("alter table t modify g varchar(40)", convert)
		f.expect("select group_concat(g order by id) from t", "was 1,was 2")
	}
}

func TestARepairClaimsKeysAmongTheValuesThatTheRebuildKeeps(t *testing.T) {
	f := newFixture(t)
	f.exec("set time_zone = '+09:00'", "create table t (id int primary key, at timestamp, g date as (date(at)) stored, unique (g))",
		"insert into t (id, at) values (1, '2027-01-02 03:00:00'), (2, '2027-01-09 03:00:00')", "set time_zone = '+00:00'")
	f.redescribe("t", func(t *catalog.Table) { t.Semantics = 0 })
	f.expect("update t set at = '2027-01-02 12:00:00' where id = 2", "error 1062")
	f.exec("update t set at = '2027-01-01 12:00:00' where id = 2", "alter table t comment ''")
	f.expect("select group_concat(day(g) order by id) from t", "2,1")
}

// newStaleFixture has a table t whose column g holds what one expression gave in a zone, as if an earlier release had computed it by another.
func newStaleFixture(t *testing.T, zone, typ, gave, expression string) *fixture {
	f := newFixture(t)
	f.exec("set time_zone = '"+zone+"'", `create table t (id int primary key, n int default 1, at timestamp default '2027-01-02 03:00:00',
		until timestamp default '2027-09-15 03:00:00', since timestamp default '2027-08-15 03:00:00', s varchar(30) default '2027-01-01 18:00:00+00:00', g `+typ+" as ("+gave+") stored, unique (g))",
		"insert into t (id) values (1)", "set time_zone = '+00:00'")
	f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[6].Generated = 0, "("+expression+")" })
	return f
}

func TestARebuildGivesWhatANewRowOfTheSameWriterWouldHave(t *testing.T) {
	for _, c := range []struct{ zone, typ, gave, expression, want string }{
		{"+00:00", "char(20)", "concat(date(at), ' 00:00:00')", "date(`at`)", "2027-01-02"},
		{"+09:00", "char(20)", "concat(date(at), ' 00:00:00')", "date(`at`)", "2027-01-02"},
		{"+09:00", "varbinary(20)", "concat(date(at), ' 00:00:00')", "date(`at`)", "2027-01-02"},
		{"+09:00", "varchar(20)", "concat(date(s), ' 00:00:00')", "date(`s`)", "2027-01-02"},
		{"+09:00", "varchar(20)", "'0.14285714'", "if(`at` is null, null, `n` / 8e0)", "0.125"},
		{"+05:45", "varchar(20)", "at", "`at`", "2027-01-02 03:00:00"},
		{"+09:00", "timestamp", "date(at)", "date(`at`)", "2027-01-02 00:00:00"},
		{"Europe/Berlin", "int", "timestampdiff(hour, at, until)", "timestampdiff(hour, `at`, `until`)", "6144"},
		{"America/Santiago", "int", "timestampdiff(hour, since, until)", "timestampdiff(hour, `since`, `until`)", "744"},
		{"America/Santiago", "timestamp", "since + interval 30 day", "`since` + interval 30 day", "2027-09-14 03:00:00"},
		{"Pacific/Auckland", "timestamp", "until + interval 15 day", "`until` + interval 15 day", "2027-09-30 03:00:00"},
		{"+09:00", "varchar(20)", "'0.14285714'", "if(`at` is null or `until` is null, null, `n` / 8e0)", "0.125"},
	} {
		t.Run(c.zone+"/"+c.typ+"/"+c.expression, func(t *testing.T) {
			f := newStaleFixture(t, c.zone, c.typ, c.gave, c.expression)
			f.exec("alter table t comment ''", "set time_zone = '"+c.zone+"'")
			f.expect("select cast(g as char) from t", c.want)
			f.expect("insert into t (id, at, until) select 2, at, until from t", "error 1062")
			f.verify()
		})
	}
}

func TestARebuildDoesNotGuessTheZoneOfAValueThatItMustCorrect(t *testing.T) {
	for _, c := range []struct{ zone, gave, expression, want string }{
		{"+09:00", "concat(hour(at), '.0')", "hour(`at`)", "3"},
		{"+09:00", "concat(hour(s), '.0')", "hour(`s`)", "3"},
		{"America/Santiago", "concat(timestampdiff(hour, since, until), '.0')", "timestampdiff(hour, `since`, `until`)", "744"},
	} {
		f := newStaleFixture(t, c.zone, "varchar(20)", c.gave, c.expression)
		if _, err := f.Query("alter table t comment ''"); err == nil || !strings.Contains(err.Error(), "time zone is unknown") {
			t.Errorf("%s: %v", c.expression, err)
		}
		f.exec("alter table t modify g varchar(20)", "set time_zone = '"+c.zone+"'", "alter table t modify g varchar(20) as ("+c.expression+") stored")
		f.expect("select g from t", c.want)
		f.expect("insert into t (id, at, since, until) select 2, at, since, until from t", "error 1062")
	}
}

// Release 0.1.0 read text that ends in Z in UTC, in any session.
func TestARebuildAsksForTheZoneOfAValueThatMayHaveIgnoredIt(t *testing.T) {
	for zone, want := range map[string]string{"+09:00": "3", "+00:00": "18"} {
		f := newStaleFixture(t, zone, "int", "18", "hour(`s`)")
		if _, err := f.Query("alter table t comment ''"); err == nil || !strings.Contains(err.Error(), "row 1 has a value that release 0.1.0 may have computed in UTC") {
			t.Errorf("in the default zone: %v", err)
		}
		f.exec("set time_zone = '"+zone+"'", "alter table t comment ''")
		f.expect("select g from t", want)
		f.expect("insert into t (id) values (2)", "error 1062")
	}
}

func TestARebuildKeepsNoDigitsThatANewRowMayNotGet(t *testing.T) {
	for _, expression := range []string{"unix_timestamp(from_unixtime(`n`)) / 7", "concat(curdate(), 'x')"} {
		f := newStaleFixture(t, "+00:00", "varchar(40)", "round(n / 7, 4)", expression)
		f.expect("alter table t comment ''", "error 1235")
		f.expect("insert into t (id) values (2)", "error 1235")
		f.exec("alter table t modify g varchar(40)")
		f.expect("select g from t", "0.1429")
	}
}

func TestARepairClaimsKeysAsTheRebuildWillSpellThem(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, at timestamp, g char(20) as (concat(date(at), ' 00:00:00')) stored, unique (g))",
		"insert into t (id, at) values (1, '2027-01-02 03:00:00'), (2, '2027-01-09 03:00:00')")
	f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[2].Generated = 0, "(date(`at`))" })
	f.expect("update t set at = '2027-01-02 12:00:00' where id = 2", "error 1062")
}

func TestAColumnThatReadsUUIDThroughAVirtualOneIsNotComputedAgain(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, v char(36) as ('was'), w char(36) as (v), g varchar(40) as (concat('t-', w)) stored)", "insert into t (id) values (1)")
	f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[1].Generated = 0, "(uuid())" })
	f.exec("alter table t comment ''")
	f.expect("alter table t convert to character set latin1", "error 1235")
	f.expect("alter table t modify g varchar(50) as (concat('t-', w)) stored", "error 1235")
	f.exec("alter table t modify g varchar(50)")
	f.expect("select g from t", "t-was")
}

func TestALenientWriteDoesNotKeepATableFromBeingRewritten(t *testing.T) {
	for _, c := range []struct{ typ, text, want, other string }{
		{"year", "abc", "0", "int"},
		{"int", "12x", "12", "bigint"},
		{"date", "abc", "0", "datetime"},
		{"tinyint", "999", "127", "tinyint unsigned"},
		{"decimal(3,1)", "999", "99.9", "decimal(3,2)"},
		{"char(2)", "1234", "12", "char(3)"},
	} {
		for _, kind := range []string{"stored", "virtual"} {
			t.Run(c.typ+"/"+kind, func(t *testing.T) {
				f := newFixture(t)
				f.exec("create table t (id int primary key, s varchar(9), g "+c.typ+" as (s) "+kind+", key (g))",
					"insert ignore into t (id, s) values (1, '"+c.text+"')", "alter table t force", "alter table t modify id bigint")
				f.expect("select count(*) from t where g + 0 = "+c.want, "1")
				if _, err := f.Query("alter table t modify g " + c.other + " as (s) " + kind + ", force"); err == nil {
					t.Error("a value of another type was not judged")
				}
				f.verify()
			})
		}
	}
}

func TestARebuildAcceptsAMisfitOnlyIfTheRowHasItAlready(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, n int, g tinyint as (n) stored, unique (g))", "insert ignore into t (id, n) values (1, 999), (2, 100)")
	f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[2].Generated = 0, "(`n` * 2 + 1)" })
	f.expect("alter table t comment ''", "error 1264")
	f.expect("update t set n = 63 where id = 2", "error 1062")
	f.exec("update t set n = 1 where id = 2", "alter table t comment ''")
	f.expect("select group_concat(g order by id) from t", "127,3")
}

// Release 0.1.0 took the reading in UTC for one in the writer's zone.
func TestARebuildCorrectsATimestampMadeFromTextWithAnOffset(t *testing.T) {
	f := newStaleFixture(t, "Europe/Berlin", "timestamp", "left(s, 19)", "`s`")
	f.exec("alter table t comment ''")
	f.expect("select cast(g as char) from t", "2027-01-01 18:00:00")
	f.exec("set time_zone = 'Europe/Berlin'")
	f.expect("insert into t (id) values (2)", "error 1062")
	f.verify()
}
