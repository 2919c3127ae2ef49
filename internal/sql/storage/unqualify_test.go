package storage_test

import (
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

func TestAnUpgradeTakesTheDatabasesNameOutOfStoredCode(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key)", "create table audit (id int)")
	name := f.answer("select database()")
	own := func(text string) string { return strings.ReplaceAll(text, "shop", name) }
	view := func(name, query string) kv.Write {
		v := &catalog.View{Name: name, Select: own(query), Create: own("create view " + name + " as " + query)}
		return kv.Write{Key: catalog.EntryKey(name), Value: catalog.Encode(catalog.Entry{View: v})}
	}
	trigger := catalog.Routine{Name: "note", Create: own("create trigger note after insert on t for each row insert into shop.audit values (new.id)")}
	procedure := catalog.Routine{Name: "p", Create: own("create procedure p() insert into shop.t values (1)")}
	_, err := f.db().Commit(t.Context(), kv.Batch{Writes: []kv.Write{
		view("named", "select shop.t.id + 1 from shop.t"), view("v", "select shop.audit.id, 1 + 1 from shop.audit"),
		{Key: catalog.ProcedureKey("p"), Value: catalog.Encode(procedure)},
		{Key: catalog.TriggersKey, Value: catalog.Encode([]catalog.Routine{trigger})},
	}})
	if err != nil {
		t.Fatal(err)
	}
	f.crash()
	needed := func() bool {
		outline, err := f.engine.Outline(t.Context(), system.Database{Name: name, ID: f.db().ID()})
		if err != nil {
			t.Fatal(err)
		}
		needs, err := outline.NeedsUnqualifying(t.Context(), name, storage.Sources{})
		if err != nil {
			t.Fatal(err)
		}
		return needs
	}
	if !needed() {
		t.Error("it is not listed")
	}
	f.exec(storage.UpdateCodeStatement(name))
	if needed() {
		t.Error("it is still listed")
	}
	for _, object := range []string{"view v", "trigger note", "procedure p"} {
		if shown := f.answer("show create " + object); strings.Contains(shown, " "+name+".") || strings.HasPrefix(shown, "error") {
			t.Error(shown)
		}
	}
	f.exec("call p()")
	f.expect("select id from v", "1")
	f.expect(own("select `shop.t.id + 1` from named"), "2")
}
