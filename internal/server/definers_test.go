package server_test

import (
	"strings"
	"testing"
)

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
