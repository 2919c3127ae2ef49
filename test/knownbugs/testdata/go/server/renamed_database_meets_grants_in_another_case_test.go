package server_test

import "testing"

func TestKnownBugARenamedDatabaseIsNotOpenedByAGrantInAnotherCase(t *testing.T) {
	p, _ := startTenants(t)
	root := logIn(t, p, "root", "rival")
	root.run("create database next; create table next.Users (id int); grant select on later.users to ann")
	if root.try("call varve.rename_database('next', 'later')") != nil {
		return
	}
	// Shows as: a grant on users reads Users
	if logIn(t, p, "ann", "shop").try("select * from later.Users") == nil {
		t.Error("a grant on users reads Users")
	}
}
