package server_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/server/upgrade"
	"github.com/varvedb/varve/internal/sql/catalog"
)

func TestAnOlderTriggersProcedureGainsNothingFromAnotherDatabase(t *testing.T) {
	p, _ := startTenants(t)
	root := logIn(t, p, "root", "shop")
	root.run("create table notes (n int); create procedure note() update items set n = n + 1 where id = 1")
	must(t, p.StoreAsEarlier(t.Context(), "shop", map[string]any{string(catalog.TriggersKey): []catalog.Routine{
		{Name: "notices", Create: "create trigger notices after insert on notes for each row call note()", Definer: catalog.Account{User: "ann", Host: "%"}},
	}}))
	root.run("call varve.branch('shop', 'copy'); call varve.branch('copy', 'second'); grant all on rival.* to ann")
	all := []string{"shop", "copy", "second"}
	for _, database := range all {
		root.run("insert into " + database + ".notes values (1)")
	}
	root.run("revoke all on shop.* from ann")
	for _, database := range all {
		if err := root.try("insert into " + database + ".notes values (1)"); err == nil || !strings.Contains(err.Error(), "1142") {
			t.Errorf("in %s: %v", database, err)
		}
		root.expect("select n from "+database+".items where id = 1", "1")
	}
}

func TestAnUpgradeTakesTheSourcesNameOutOfACopysStoredCode(t *testing.T) {
	p, _ := startTenants(t)
	root := logIn(t, p, "root", "shop")
	root.run("create table audit (id int)")
	view := func(name, query string) catalog.Entry {
		return catalog.Entry{View: &catalog.View{Name: name, Select: query, Create: "create view " + name + " as " + query}}
	}
	must(t, p.StoreAsEarlier(t.Context(), "shop", map[string]any{
		string(catalog.EntryKey("audited")): view("audited", "select count(*) as n from shop.audit"),
		string(catalog.EntryKey("spy")):     view("spy", "select n from rival.items"),
		string(catalog.ProcedureKey("p")):   catalog.Routine{Name: "p", Create: "create procedure p() insert into shop.items values (4, 0)"},
		string(catalog.TriggersKey): []catalog.Routine{
			{Name: "note", Create: "create trigger note after insert on items for each row insert into shop.audit values (new.id)"},
		},
	}))
	root.run("call varve.branch('shop', 'copy'); call varve.branch('copy', 'test')") // one comes before shop in the plan, and one after
	must(t, p.StoreAsEarlier(t.Context(), "copy", map[string]any{string(catalog.EntryKey("original")): view("original", "select n from shop.items")}))

	needed := func() (statements []string) {
		var plan upgrade.Plan
		must(t, json.Unmarshal([]byte(root.table("call varve.upgrade_plan()")), &plan))
		for _, d := range plan.Databases {
			if d.Unqualify != "" {
				statements = append(statements, d.Unqualify)
			}
		}
		return statements
	}
	for _, statement := range needed() {
		root.run(statement)
	}
	if again := needed(); again != nil {
		t.Errorf("it still needs %v", again)
	}
	for _, database := range []string{"copy", "test"} {
		root.run("call " + database + ".p()")
		root.expect("select n from "+database+".audited", "1")
	}
	root.expect("select n from shop.audited", "0")
	for _, meansAnother := range []string{"copy.spy", "copy.original"} {
		if err := root.try("select * from " + meansAnother); err == nil || !strings.Contains(err.Error(), "1044") {
			t.Errorf("%s: %v", meansAnother, err)
		}
	}
}

func TestOlderCodeWorksInACopyWhoseSourceHasLostItsName(t *testing.T) {
	for _, loss := range []string{"drop database shop", "call varve.rename_database('shop', 'former')"} {
		t.Run(loss, func(t *testing.T) {
			p, _ := startTenants(t)
			root := logIn(t, p, "root", "rival")
			must(t, p.StoreAsEarlier(t.Context(), "shop", map[string]any{
				string(catalog.ProcedureKey("p")): catalog.Routine{Name: "p", Create: "create procedure p() insert into shop.items values (4, 0)"},
			}))
			root.run("call varve.branch('shop', 'copy')")
			root.run(loss)
			var plan upgrade.Plan
			must(t, json.Unmarshal([]byte(root.table("call varve.upgrade_plan()")), &plan))
			for _, d := range plan.Databases {
				if d.Unqualify != "" {
					root.run(d.Unqualify)
				}
			}
			if err := root.try("call copy.p()"); err != nil {
				t.Errorf("after the upgrade, the copy's procedure gives %v", err)
			}
		})
	}
}
