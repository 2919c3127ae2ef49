package storage_test

import (
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/txn"
)

// Each of these edits a text that is about to be stored. It may be refused, but must store nothing that does not parse.
func TestAnEditedTriggerOrViewStillParses(t *testing.T) {
	for name, statements := range map[string][]string{
		"a table's name that begins with @": {"create trigger g before insert on mine for each row set new.a = 1", "rename table mine to `@mine`"},
		"a view's name that begins with @":  {"create view v as select 1", "rename table v to `@v`"},
		"ignored words in a trigger":        {"create trigger g before insert on mine for using btree each row set @a = 1"},
		"ignored words in a view":           {"create view using btree v as select 1", "rename table v to w"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.exec("create table mine (a int)", "create table other (a int)")
			for _, statement := range statements {
				f.answer(statement)
			}
			f.exec("insert into other values (1)", "insert into mine values (1)", "select * from information_schema.triggers", "select * from information_schema.views")
			f.verify()
		})
	}
}

func TestATriggerThatIsNamedOnFollowsItsTable(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (a int)", "create trigger on before insert on t for each row set new.a = 7", "rename table t to u", "insert into u values (1)")
	f.expect("select a from u", "7")
}

// overwrite changes a description behind the back of DDL, to make what an earlier build could store.
func overwrite[T any](f *fixture, key []byte, change func(*T)) {
	f.t.Helper()
	ctx := f.t.Context()
	_, err := f.database().Manager().Run(ctx, txn.Options{}, func(tx *txn.Txn) error {
		var description T
		stored, err := tx.Get(ctx, key, txn.Access{})
		if err == nil && stored.Exists() {
			err = catalog.Decode(stored, &description)
		}
		if err != nil {
			return err
		}
		change(&description)
		return tx.Put(ctx, key, catalog.Encode(description))
	})
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) expectProblem(about string) {
	f.t.Helper()
	if problems := f.report().Problems; len(problems) != 1 || !strings.Contains(problems[0], about) {
		f.t.Errorf("problems: %q, want one about %s", problems, about)
	}
}

func TestAStoredTriggerThatDoesNotParseStopsOnlyItsTable(t *testing.T) {
	for _, c := range []struct{ text, cure string }{
		{"create trigger g before insert on `mine`", "drop trigger g"},
		{"create trigger g before insert on `mine`", "drop table mine"},
		{"create trigger on `mine` for each row set @a = 1", "drop trigger g"},
		{"create trigger g before insert on d.mine for each row set `@a` = 1", "drop trigger g"},
	} {
		f := newFixture(t)
		f.exec("create table mine (a int)", "create table other (a int)",
			"create trigger g before insert on mine for each row set @a = 1", "create trigger sound before insert on other for each row set new.a = 7")
		overwrite(f, catalog.TriggersKey, func(all *[]catalog.Routine) { (*all)[0].Create = c.text })
		f.expectProblem("trigger g")

		f.exec("insert into other values (1)", "rename table other to another", "create trigger later after delete on another for each row set @a = 1")
		f.expect("select a from another", "7")
		f.expect("select count(*) from information_schema.triggers", "3")
		f.expect("select event_object_table from information_schema.triggers where trigger_name = 'g'", "mine")
		for _, refused := range []string{"insert into mine values (1)", "rename table mine to yours",
			"create trigger h before insert on mine for each row follows g set @a = 1"} {
			if _, err := f.Query(refused); err == nil || !strings.Contains(err.Error(), "DROP TRIGGER") {
				t.Errorf("%s: %s: got %v", c.text, refused, err)
			}
		}

		f.exec(c.cure, "create table if not exists mine (a int)", "insert into mine values (1)")
		f.verify()
	}
}

func TestRenamingATableBackRepairsItsTrigger(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (a int)", "create trigger g before insert on t for each row set new.a = 7")
	var table catalog.Table
	overwrite(f, catalog.EntryKey("t"), func(e *catalog.Entry) { table, e.Table = *e.Table, nil })
	table.Name = "@t"
	overwrite(f, catalog.EntryKey("@t"), func(e *catalog.Entry) { e.Table = &table })
	overwrite(f, catalog.TriggersKey, func(all *[]catalog.Routine) {
		(*all)[0].Create = "create trigger g before insert on `@t` for each row set new.a = 7"
	})

	f.exec("rename table `@t` to t", "insert into t values (1)")
	f.expect("select a from t", "7")
}

func TestAStoredViewThatDoesNotParseHidesNoOther(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (a int)", "create view v as select a from t", "create view sound as select a from t")
	overwrite(f, catalog.EntryKey("v"), func(e *catalog.Entry) { e.View.Create = "create view `v` btree w as select a from t" })
	f.expectProblem("view v")
	f.expect("select table_name from information_schema.views", "sound")
	f.expect("select view_name from information_schema.view_table_usage", "sound")
	f.exec("select * from information_schema.columns where table_schema = 'd'", "drop view v")
	f.verify()
}

func TestAStoredProcedureThatDoesNotParseHidesNoOther(t *testing.T) {
	f := newFixture(t)
	f.exec("create procedure p(a int) select 1", "create procedure sound(b int) select 2")
	overwrite(f, catalog.ProcedureKey("p"), func(r *catalog.Routine) { r.Create = "create procedure p(a int) select from" })
	f.expectProblem("procedure p")
	f.expect("select routine_name from information_schema.routines where routine_schema = 'd' and routine_name <> 'p'", "sound")
	if warned := f.answer("show warnings"); !strings.Contains(warned, "DROP PROCEDURE `p`") {
		t.Errorf("warnings: %s", warned)
	}
	f.expect("select parameter_name from information_schema.parameters where specific_schema = 'd'", "b")
	f.expect("call p(1)", "error 1457")
	f.exec("show procedure status", "show create procedure sound", "drop procedure p")
	f.verify()
}

// Release 0.2.0 ignored HIGH_PRIORITY wherever it stood.
func TestCodeThatNoLongerParsesIsNamedAndShown(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (a int)", "create view v as select a from t", "create view above as select a from v",
		"create procedure p() select 1", "create trigger g after update on t for each row set @a = 1")
	overwrite(f, catalog.EntryKey("v"), func(e *catalog.Entry) { e.View.Create = "create view v as select a from t /* c */ high_priority" })
	overwrite(f, catalog.ProcedureKey("p"), func(r *catalog.Routine) { r.Create = "create procedure high_priority p() select 1" })
	overwrite(f, catalog.TriggersKey, func(all *[]catalog.Routine) {
		(*all)[0].Create = "create trigger g after update on t for each row set @a = /* c */ high_priority 1"
	})
	for statement, want := range map[string]string{
		"select * from v":               "DROP VIEW `v`",
		"select * from above":           "DROP VIEW `v`",
		"lock tables v read":            "DROP VIEW `v`",
		"call p()":                      "DROP PROCEDURE `p`",
		"alter procedure p comment 'c'": "DROP PROCEDURE `p`",
		"update t set a = 1":            "DROP TRIGGER `g`",
	} {
		if _, err := f.Query(statement); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", statement, err)
		}
	}
	for statement, want := range map[string]string{ // a comment would end the one that a dump puts around the text
		"show create view v":      "` view v as select a from t high_priority",
		"show create procedure p": "` procedure high_priority p() select 1",
		"show create trigger g":   "` trigger g after update on t for each row set @a =   high_priority 1",
		"show triggers like 't'":  "g | UPDATE | t | create DEFINER=",
		"show procedure status":   "d | p | PROCEDURE",
	} {
		if got := f.answer(statement); !strings.Contains(got, want) {
			t.Errorf("%s: got %s", statement, got)
		}
	}
	f.exec("drop view v", "drop procedure p", "drop trigger g")
	f.verify()
}

// mysqldump --force writes an invalid view after "-- ". Any further line would be run by whoever loads the dump.
func TestAnInvalidViewIsShownOnOneLine(t *testing.T) {
	f := newFixture(t)
	const query = "select 'x\ny' as `p\nq`\nfrom t"
	f.exec("create table t (a int)", "create view orphan as "+query, "create view unparsed as "+query, "drop table t")
	overwrite(f, catalog.EntryKey("unparsed"), func(e *catalog.Entry) { e.View.Create += " high_priority" })
	for _, view := range []string{"orphan", "unparsed"} {
		if shown := f.answer("show create view " + view); strings.Contains(shown, "\n") || !strings.Contains(shown, `select 'x\ny' as`) {
			t.Errorf("%s is shown as %s", view, shown)
		}
	}
	f.exec("drop view unparsed")
}

// Release 0.1.0 made such views. What SHOW CREATE gives is loaded under the default sql_mode.
func TestAViewThatJoinsWithPipesIsShownWithConcat(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (a char(3), b char(3), n int, j json)", `insert into t values ('Ann', 'Lee', 2, '{"k": "x"}')`)
	const columns = "select column_name from information_schema.columns where table_name = 'v' order by ordinal_position"
	define := func(query string) {
		f.exec("create or replace view v as select 1")
		overwrite(f, catalog.EntryKey("v"), func(e *catalog.Entry) {
			e.View.Create, e.View.SQLMode = "create view `v` as "+query, "ANSI_QUOTES,PIPES_AS_CONCAT"
		})
	}
	for _, query := range []string{
		`select a||b as q, t.a || ' ' || "t"."b", '||', (a||b), a||b 'r' from t`,
		`select -n||n, n - n||n, n*n||n + 1, n ^ 1||n ^ 3, !n||n, not n||n, binary a||b collate utf8mb4_bin from t`,
		`select case when n then a||'x' else b end||case n when 2 then upper(b) end, j->>'$.k'||_utf8mb4'y' 'z' from t`,
		`select distinct(a)||(select b||a from t)||count(*) over (order by a||b) from t where a||b = 'AnnLee' and(a)||b like 'A'||'%'`,
		"select `a||b`, date '2020-01-01'||1.5 from (select a||b from t group by a||b order by a||b) d union select 1||2, 3 -- ||\n||4",
		`with c as (select a/**/||b x from t) select trim(x||' ' from x||' !'), cast(x||x as char(9)) from c`,
	} {
		define(query)
		rows, names := f.answer("select * from v"), f.answer(columns)
		shown := strings.Split(f.answer("show create view v"), " | ")
		if strings.HasPrefix(rows, "error") || len(shown) != 4 {
			t.Errorf("%s gives %s, and is shown as %s", query, rows, shown)
			continue
		}
		f.exec("drop view v", shown[1])
		f.expect("select * from v", rows)
		f.expect(columns, names)
	}
	define("select a||b q, a" + strings.Repeat("||b", 1001) + " r from t")
	f.expect("show create view v", "error 1235")
}
