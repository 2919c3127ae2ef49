package storage_test

import (
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/tenant/system"
)

func TestASurveyListsWhatANewExpressionVersionWouldAffect(t *testing.T) {
	f := newFixture(t)
	f.exec("create table plain (id int primary key, n int default (1 + 1), v int as (n + 1) virtual, check (n > 0))",
		"create table `a``b` (id int primary key, n int, g int as (n + 2) stored) comment 'it''s'",
		"create table indexed (id int primary key, n int, v int as (n + 3) virtual, key (v))",
		"create view w as select n from plain")
	id := f.db().ID()
	outline, err := f.engine.Outline(t.Context(), system.Database{Name: "d", ID: id})
	if err != nil {
		t.Fatal(err)
	}
	if now, err := outline.Survey(version.Latest.Expressions()); err != nil || len(now.Stale) > 0 {
		t.Errorf("stale already: %v, %v", now.Stale, err)
	}
	next, err := outline.Survey(version.Latest.Expressions() + 1)
	var stale []string
	for _, table := range next.Stale {
		stale = append(stale, table.Name)
		f.exec(table.Rebuild)
	}
	if got := strings.Join(stale, " "); err != nil || got != "a`b indexed" {
		t.Errorf("stale after an upgrade: %s, %v", got, err)
	}
	if len(next.Expressions) != 6 {
		t.Errorf("stored expressions: %v", next.Expressions)
	}
	for _, e := range next.Expressions {
		f.exec(e.Query)
	}
}
