package server_test

import (
	"strings"
	"testing"
)

// usesOfUsers spell the table in every way, and name the database d.
var usesOfUsers = []string{
	"select * from d.Users", "select * from d.users", "select * from d.USERS for update", "insert into d.users values (1)",
	"update d.users set id = 2", "delete from d.users", "explain select * from d.users", "select * from d.RECENT", "show create view d.recent",
	"show create table d.users", "describe d.users", "show index from d.users", "analyze table d.users", "select * from d.shown",
	"create table shop.copied like d.users", "create table d.child (id int, foreign key (id) references users (id))",
	"lock tables d.users write; unlock tables", "create trigger d.spy before insert on d.users for each row set new.id = new.id; insert into d.users values (5); drop trigger d.spy",
	"grant select on d.Users to rivaluser", "revoke select on d.Users from rivaluser", "truncate d.Users", "alter table d.Users add n int",
}

func grantToAnn(root client, table, view string) {
	root.run("grant all on d." + table + " to ann with grant option; grant all on d." + view + " to ann")
	root.run("grant lock tables on d.* to ann; grant all on d.child to ann; grant all on d.shown to ann")
}

const usersAndViews = `create database next; use next; create table Users (id int primary key); create view Recent as select 1;
	create definer = ann view shown as select * from users; use shop`

func TestAGrantDoesNotCoverAnotherSpellingThatArrivesWithADatabase(t *testing.T) {
	for _, arrival := range []string{"rename_database", "branch"} {
		t.Run(arrival, func(t *testing.T) {
			p, _ := startTenants(t)
			root, ann := logIn(t, p, "root", "shop"), logIn(t, p, "ann", "shop")
			root.run("grant all on next.* to ann; " + usersAndViews)
			grantToAnn(root, "users", "recent")
			root.run("call varve." + arrival + "('next', 'd')")
			for _, use := range usesOfUsers {
				switch verb, _, _ := strings.Cut(use, " "); {
				case use == "select * from d.shown":
					ann.refused(use, "1356")
				case verb == "show" || verb == "describe":
					ann.refused(use, "1146")
				default:
					ann.refused(use, "1142")
				}
			}
			ann.expect("select table_name from information_schema.tables where table_schema = 'd'", "shown")

			root.refused("grant select on d.Users to ann", "1103")
			root.run("create role reader; grant select on d.Users to reader; grant reader to ann")
			ann.run("select * from d.users")
			ann.refused("delete from d.users", "1142")
			ann.refused("revoke select on d.users from reader", "1142")
			root.run("revoke all on d.users from ann; grant delete on d.Users to ann")
			ann.run("delete from d.Users")
		})
	}
}

func TestAGrantCoversItsTableHoweverAStatementSpellsThat(t *testing.T) {
	p, _ := startTenants(t)
	root, ann := logIn(t, p, "root", "shop"), logIn(t, p, "ann", "shop")
	root.run("grant all on next.* to ann; " + usersAndViews)
	grantToAnn(root, "Users", "Recent")
	root.run("call varve.rename_database('next', 'd')")
	for _, use := range usesOfUsers {
		ann.run(use + "; drop table if exists d.child")
	}
}
