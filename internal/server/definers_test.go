package server_test

import (
	"strings"
	"testing"
)

func (c client) refused(text, code string) {
	c.t.Helper()
	if err := c.try(text); err == nil || !strings.Contains(err.Error(), code) {
		c.t.Errorf("%s: want error %s, got %v", text, code, err)
	}
}

// Grants belong to a database's name, so the definer of a view or a trigger has none in a branch.
func TestInACopyAViewOrATriggerHasItsUsersPrivileges(t *testing.T) {
	p, _ := startTenants(t)
	logIn(t, p, "ann", "shop").run(`create table notes (n int); create view first as select n from items where id = 1;
		create trigger adds before insert on notes for each row update items set n = n + new.n where id = 1`)
	root := logIn(t, p, "root", "")
	root.run("call varve.branch('shop', 'copy')")
	root.run("insert into copy.notes values (1)")
	root.expect("select * from copy.first", "1")

	root.run("create user guest; grant select on copy.first to guest; grant insert on copy.notes to guest")
	guest := logIn(t, p, "guest", "copy")
	for _, text := range []string{"select * from first", "insert into notes values (1)"} {
		if err := guest.try(text); err == nil || !strings.Contains(err.Error(), "1142") {
			t.Errorf("%s: %v", text, err)
		}
	}
	root.run("grant all on copy.* to ann")
	guest.run("insert into notes values (1)")
	guest.expect("select * from first", "2")
}

// An account that makes dumps often has such privileges, besides those on its own database.
func TestAGlobalPrivilegeOfTheDefinerDoesNotStopACopy(t *testing.T) {
	p, _ := startTenants(t)
	logIn(t, p, "ann", "shop").run(`create table notes (n int); create view noted as select n from notes;
		create trigger adds before insert on notes for each row set new.n = new.n + 1`)
	root := logIn(t, p, "root", "")
	root.run("call varve.branch('shop', 'copy')")
	for _, privilege := range []string{"process", "select"} {
		root.run("grant " + privilege + " on *.* to ann")
		root.run("delete from copy.notes; insert into copy.notes values (1)")
		root.expect("select * from copy.noted", "2")
	}
}

// Nothing checks a procedure's body when it is created, so it may ask for what its author never had.
func TestInACopyATriggersProcedureGainsNoPrivileges(t *testing.T) {
	p, _ := startTenants(t)
	root := logIn(t, p, "root", "shop")
	root.run(`create table secret (n int); insert into secret values (42); create table notes (n int); create table seen (n int);
		create user eve; grant select, trigger on shop.notes to eve; grant insert on shop.seen to eve; grant create routine, execute on shop.* to eve`)
	logIn(t, p, "eve", "shop").run(`create procedure note(pries int) begin
			if pries then insert into seen select n from secret; else insert into seen values (0); end if;
		end;
		create trigger notices after insert on notes for each row call note(new.n)`)
	root.run("call varve.branch('shop', 'copy')")
	root.run("insert into copy.notes values (0)")
	for _, change := range []string{"select 0", "revoke all, grant option from eve", "drop user eve"} {
		root.run(change)
		if err := root.try("insert into copy.notes values (1)"); err == nil || !strings.Contains(err.Error(), "1142") {
			t.Errorf("after %s: %v", change, err)
		}
	}
	root.expect("select group_concat(n) from copy.seen", "0")
}

// What AS OF needs depends on its time, which the trigger may choose when it fires.
func TestInACopyATriggerReachesNoMoreOfThePast(t *testing.T) {
	p, _ := startTenants(t)
	root := logIn(t, p, "root", "shop")
	// Her grant is older than the time, so that only its level stands in the way.
	root.run(`create user eve; grant select, insert on shop.report to eve; grant select, trigger on shop.notes to eve;
		create table report (n int); insert into report values (42); set @then = last_commit_time();
		rename table report to secret; create table report (n int); create table notes (at text)`)
	logIn(t, p, "eve", "shop").run(`set @at = now(6);
		create trigger pries after insert on notes for each row begin
			set @at = new.at;
			insert into report select n from report as of @at;
		end`)
	root.run("call varve.rename_database('shop', 'renamed')")
	if err := root.try("insert into renamed.notes values (@then)"); err == nil || !strings.Contains(err.Error(), "1142") {
		t.Errorf("the trigger ended with: %v", err)
	}
	root.run("grant select on shop.* to eve")
	root.refused("insert into renamed.notes values (@then)", "1142")
	root.run(`use renamed; insert into report values (7); set @granted = last_commit_time();
		drop table report; create table report (n int); insert into notes values (@granted)`)
	root.expect("select n from report", "7")
}

func TestProcedureInACopyOutlivesItsDefiner(t *testing.T) {
	p, _ := startTenants(t)
	logIn(t, p, "ann", "shop").run("create procedure constant() sql security definer select 1")
	root := logIn(t, p, "root", "")
	root.run("call varve.branch('shop', 'copy')")
	root.run("drop user ann")
	root.run("call copy.constant()")
	if err := root.try("call shop.constant()"); err == nil || !strings.Contains(err.Error(), "1449") {
		t.Errorf("in the original: %v", err)
	}
}

// The view's maker was checked only for SELECT, so the write is checked each time, against the grants on the original name.
func TestInACopyATriggerWritesThroughAView(t *testing.T) {
	p, _ := startTenants(t)
	root := logIn(t, p, "root", "shop")
	root.run(`create table notes (n int); create table seen (n int); create view shown as select n from seen;
		create user eve; grant select, trigger on shop.notes to eve; grant insert on shop.shown to eve; grant select, insert on shop.seen to eve;
		create definer = eve trigger notices after insert on notes for each row insert into shown values (new.n)`)
	root.run("call varve.branch('shop', 'copy'); insert into copy.notes values (1)")

	root.run("create user guest; grant select, insert on copy.notes to guest; grant select, insert on copy.shown to guest; grant select on copy.seen to guest")
	if err := logIn(t, p, "guest", "copy").try("insert into notes values (2)"); err == nil || !strings.Contains(err.Error(), "1142") {
		t.Errorf("for a user who may not write the table: %v", err)
	}
	root.run("revoke insert on shop.seen from eve")
	if err := root.try("insert into copy.notes values (3)"); err == nil || !strings.Contains(err.Error(), "1142") {
		t.Errorf("for a definer who may not write the table: %v", err)
	}
	root.expect("select group_concat(n) from copy.seen", "1")
}

// Only an administrator's word is taken for the name that a dump's database had.
func TestATenantCannotChooseTheNameUnderWhichItsTriggerWasMade(t *testing.T) {
	p, _ := startTenants(t)
	root := logIn(t, p, "root", "shop")
	root.run(`create table secret (n int); create table notes (n int); create procedure pry() sql security invoker select count(*) into @n from secret;
		create user eve; grant all on own.* to eve; grant select, trigger on shop.notes to eve; grant execute on shop.* to eve`)
	logIn(t, p, "eve", "shop").run(`set varve_import_into = 'shop', varve_import_from = 'own';
		create trigger pries after insert on notes for each row call pry()`)
	root.run("call varve.branch('shop', 'copy')")
	if err := root.try("insert into copy.notes values (1)"); err == nil || !strings.Contains(err.Error(), "1142") {
		t.Errorf("the trigger ended with: %v", err)
	}
}

func TestARefusalNamesTheDefinerThatLacksTheGrant(t *testing.T) {
	p, _ := startTenants(t)
	root := logIn(t, p, "root", "shop")
	root.run("create table notes (n int); create user eve; grant select on shop.notes to eve")
	if err := root.try("create definer = eve view v as select n from items"); err == nil || !strings.Contains(err.Error(), "user 'eve'") {
		t.Errorf("the statement ended with: %v", err)
	}
}

func TestARefusedDatabaseNamesTheDefinerToo(t *testing.T) {
	p, _ := startTenants(t)
	root := logIn(t, p, "root", "shop")
	root.run("create user eve; create definer = eve procedure counts() sql security definer select count(*) into @n from items")
	if err := root.try("call counts()"); err == nil || !strings.Contains(err.Error(), "user 'eve'") {
		t.Errorf("the statement ended with: %v", err)
	}
}

func TestATriggerThatItsDefinerMayNotRunStaysStoppedInACopy(t *testing.T) {
	p, _ := startTenants(t)
	root := logIn(t, p, "root", "shop")
	root.run(`create table secret (n int); create table notes (n int); create table seen (n int);
		create user eve; grant trigger, insert on shop.* to eve; grant select on shop.secret to eve;
		create definer = eve trigger pries after insert on notes for each row insert into seen select n from secret`)
	root.run("call varve.branch('shop', 'copy'); insert into copy.notes values (1)")
	for _, change := range []string{"revoke select on shop.secret from eve", "grant select on shop.secret to eve; revoke trigger on shop.* from eve", "drop user eve"} {
		root.run(change)
		root.refused("insert into copy.notes values (1)", "1142")
	}
	root.run("create user eve; grant all on copy.* to eve; insert into copy.notes values (1)")
}

func TestInACopyAProcedureMayDoWhatBothItsCallerAndItsDefinerMay(t *testing.T) {
	p, _ := startTenants(t)
	root := logIn(t, p, "root", "shop")
	root.run(`create table secret (n int); create user eve; grant select on shop.items to eve; grant create routine, execute on shop.* to eve;
		grant create view on shop.* to eve; create user guest; grant execute on copy.* to guest`)
	logIn(t, p, "eve", "shop").run(`create procedure counts() select count(*) into @n from items;
		create procedure pries() select count(*) into @n from secret;
		create procedure plants() begin prepare s from 'create view planted as select 1'; execute s; end`)
	root.run("call varve.branch('shop', 'copy'); call copy.counts(); call copy.plants()")
	root.refused("call copy.pries()", "1142")
	logIn(t, p, "guest", "copy").refused("call counts()", "1142")
	root.expect("select definer from information_schema.views where table_name = 'planted'", "eve@%")
}

func TestAGrantOnANameDoesNotOpenWhatADatabaseHeldBeforeItGotThatName(t *testing.T) {
	for way, rename := range map[string]string{
		"rename":  "call varve.rename_database('masked', 'staging')",
		"undrop":  "drop database masked; call varve.undrop('masked', 'staging')",
		"replace": "create database staging; call varve.replace_database('masked', 'staging')",
	} {
		t.Run(way, func(t *testing.T) {
			p, _ := startTenants(t)
			root := logIn(t, p, "root", "")
			root.run("create user dev; grant select on staging.* to dev; call varve.branch('shop', 'masked'); update masked.items set n = 42")
			dev := logIn(t, p, "dev", "")
			dev.run("set @unmasked = now(6)")
			root.run("update masked.items set n = 0; " + rename)
			dev.run("set @renamed = now(6)")
			root.run("update staging.items set n = 1")
			dev.refused("select n from staging.items as of @unmasked", map[bool]string{false: "1142", true: "1210"}[way == "replace"])
			dev.expect("select max(n) from staging.items as of @renamed", "0")
		})
	}
}
