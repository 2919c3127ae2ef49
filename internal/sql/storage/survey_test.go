package storage_test

import (
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

func TestASurveyListsTheTablesThatThePreviousReleaseComputed(t *testing.T) {
	f, gate := newFixtureAt(t, version.OldestServed)
	f.exec("create table plain (id int primary key, n int default (1 + 1), v int as (n + 1) virtual, check (n > 0))",
		"create table `a``b` (id int primary key, n int, g int as (n + 2) stored) comment 'it''s'",
		"create table indexed (id int primary key, n int, v int as (n + 3) virtual, key (v))",
		"create view w as select n from plain")
	gate.Raise(version.Latest)
	var names []string
	for _, table := range f.survey().Unconfirmed {
		names = append(names, table.Name)
		f.exec(table.Confirm)
	}
	if got := strings.Join(names, " "); got != "a`b indexed" {
		t.Errorf("to be confirmed: %s", got)
	}
	if left := f.survey(); len(left.Unconfirmed)+len(left.Stale) > 0 {
		t.Errorf("afterwards: %+v", left)
	}
}

func (f *fixture) survey() storage.Survey {
	outline, err := f.engine.Outline(f.t.Context(), system.Database{Name: "d", ID: f.db().ID()})
	f.must(err)
	survey, err := outline.Survey()
	f.must(err)
	return survey
}

func TestASurveyFindsJustTheExpressionsThatAreRefused(t *testing.T) {
	f := newFixture(t)
	f.exec("create table fine (l char(1) charset latin1, g blob as (concat(l, 'ż')), d blob default (concat(l, 'ż')), check (concat(l, 'ż') != ''))",
		"create table `a``b` (n int default (1 + 1), v int as (n + 1), s int as (n + 2) stored, constraint c check (n > 0), constraint kept check (n < 9))",
		"create table u (n int)", "create view broken as select n from u", "drop table u",
		"create view w as select concat(l, 'ż') from fine")
	f.redescribe("a`b", func(t *catalog.Table) {
		const unknown = "(no_such_function(1))"
		t.Columns[0].Default, t.Columns[1].Generated, t.Columns[2].Generated, t.Checks[0].Expression = unknown, unknown, unknown, unknown
	})
	survey := f.survey()
	var refused []string
	for _, e := range survey.Expressions {
		if _, err := f.Query(e.Query); err != nil {
			refused = append(refused, e.What)
			if e.What != "view broken" && !strings.Contains(err.Error(), "no_such_function does not exist") {
				t.Errorf("%s is refused for another reason: %v", e.Query, err)
			}
		}
	}
	const want = "default of column n of table a`b, generated column v of table a`b, generated column s of table a`b, CHECK c of table a`b, view broken"
	if got := strings.Join(refused, ", "); got != want {
		t.Errorf("refused: %s", got)
	}
}
