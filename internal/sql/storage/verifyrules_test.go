package storage_test

import (
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/catalog"
)

func TestACheckNamesComputedValuesThatAreOutOfDate(t *testing.T) {
	f := newFixture(t)
	f.exec(`create table t (id int primary key, d datetime, s varchar(40) as (concat(d)) stored, v varchar(40) as (concat(d)) virtual,
		key (v), constraint short check (length(d) = 19))`, "insert into t (id, d) values (1, '2020-01-01'), (2, null)")
	f.verify()
	f.redescribe("t", func(t *catalog.Table) { t.Columns[1].Type.Size = 3 }) // as widening it in place once did
	report := f.report()
	for _, want := range []string{"generated column s is not what its expression gives", "index v: its entries are not those of the rows"} {
		if got := strings.Join(report.Problems, "\n"); strings.Count(got, want) != 1 {
			t.Errorf("want %q once in:\n%s", want, got)
		}
	}
	if got := strings.Join(report.Violations, "\n"); got != "table t, check short: rows that break it: 1" {
		t.Errorf("violations: %s", got)
	}
	f.exec("alter table t drop check short", "alter table t force")
	f.verify()
}

func TestACheckAcceptsComputedValuesOfEveryKindAndZone(t *testing.T) {
	f := newFixture(t)
	f.exec("set time_zone = '+05:00'", "set sql_mode = ''", `create table t (id int primary key, s longtext, at timestamp, tm time, n decimal(6,3),
		a datetime as (left(s, 25)) stored, b date as (date(at)) stored, c datetime as (tm) stored, w datetime as (left(s, 25)) virtual, d int as (hour(w)) stored,
		e longtext as (upper(s)) stored, g json as (json_array(n, 1e30, s)) stored, h char(3) as (concat(n, ' ')) stored, i float(5,1) as (n / 7) stored,
		k enum('a') as (id) stored, m datetime as (left(s, 25)) virtual, key (m), check (hour(at) = 1))`,
		"insert into t (id, s, at, tm, n) values (1, concat('2020-01-01 10:00:00+02:00', repeat('a', 200000)), '2020-01-01 01:00:00', '10:00', 1.5), (2, 'x', null, null, null)")
	if report := f.verify(); report.Violations != nil {
		t.Error(report.Violations)
	}
}

func TestACheckCountsRowsThatHaveLostTheirParents(t *testing.T) {
	f := newFixture(t)
	f.exec("create table p (k decimal(4,2) primary key)", "create table c (k decimal(4,1), constraint up foreign key (k) references p (k))",
		"create table e (id datetime(3) primary key, parent datetime(3), constraint own foreign key (parent) references e (id))",
		"insert into p values (78.9), (1)", "insert into c values (78.9), (78.9), (1), (null)",
		"insert into e values ('2020-01-01 00:00:00.125', null), ('2021-01-01', '2020-01-01 00:00:00.125'), ('2022-01-01', '2021-01-01')")
	if report := f.verify(); report.Violations != nil {
		t.Error(report.Violations)
	}
	f.exec("set foreign_key_checks = 0", "update p set k = 78.94 where k = 78.9", "alter table e modify id datetime")
	const want = "table c, foreign key up: rows with no parent: 2\ntable e, foreign key own: rows with no parent: 1"
	if got := strings.Join(f.verify().Violations, "\n"); got != want {
		t.Errorf("violations: %s", got)
	}
}
