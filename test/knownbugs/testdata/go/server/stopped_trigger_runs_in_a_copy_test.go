package server_test

import "testing"

func TestKnownBugATriggerThatItsDefinerMayNotRunStaysStoppedInACopy(t *testing.T) {
	// Shows as: in the copy, the trigger has read a table
	p, _ := startTenants(t)
	root := logIn(t, p, "root", "shop")
	root.run(`create table secret (n int); create table notes (n int); create table seen (n int);
		create user eve; grant trigger, insert on shop.* to eve; grant select on shop.secret to eve;
		create definer = eve trigger pries after insert on notes for each row insert into seen select n from secret;
		revoke select on shop.secret from eve`)
	root.run("call varve.branch('shop', 'copy')")
	if root.try("insert into shop.notes values (1)") != nil && root.try("insert into copy.notes values (1)") == nil {
		t.Error("in the copy, the trigger has read a table that its definer may not")
	}
}
