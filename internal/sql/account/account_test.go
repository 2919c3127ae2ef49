package account

import (
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/tenant/system"
)

// store is stored accounts, and one node's copy of them.
type store struct {
	t      *testing.T
	stored system.Accounts
	tables *Tables
}

func newStore(t *testing.T) *store { return &store{t: t, tables: NewTables()} }

func (s *store) Grants() *Tables           { return s.tables }
func (s *store) Accounts() system.Accounts { return s.stored }

func (s *store) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *store) save(data []byte) {
	s.stored = system.Accounts{Version: s.stored.Version + 1, Data: data, Received: 1}
	s.tables.Load(s.stored)
}

// editAsEarlierBuild loads and saves the accounts with the library alone.
func (s *store) editAsEarlierBuild(change func(*mysql_db.Editor)) {
	scratch := mysql_db.CreateEmptyMySQLDb()
	editor := scratch.Editor()
	if s.stored.Data != nil {
		s.must(scratch.OverwriteUsersAndGrantData(nil, editor, s.stored.Data))
	}
	change(editor)
	var data []byte
	scratch.SetPersister(saveTo{&data})
	s.must(scratch.Persist(nil, editor))
	s.save(data)
}

func (s *store) run(statement string) {
	s.t.Helper()
	st, err := parse.ParseOne(statement, sqlparser.ParserOptions{})
	s.must(err)
	e := &edit{tables: newEditor(s.stored), actor: Actor{Privileges: Held{PrivilegeSet: mysql_db.NewPrivilegeSetWithAllPrivileges()}}}
	s.must(e.apply(treeOf(st, Actor{})))
	before, after := e.tables.finish(1)
	_, whole := inStoredForm(s.stored, before, after, false)
	s.save(whole.Data)
}

// createAsEarlierBuild makes an account that has no stored ID, in place of any of that name.
func (s *store) createAsEarlierBuild(user, host string, at int64) {
	s.editAsEarlierBuild(func(e *mysql_db.Editor) {
		e.RemoveUser(mysql_db.UserPrimaryKey{User: user, Host: host})
		e.PutUser(&mysql_db.User{
			User: user, Host: host, Plugin: "mysql_native_password", PasswordLastChanged: time.Unix(at, 0), PrivilegeSet: mysql_db.NewPrivilegeSet(),
		})
	})
}

func (s *store) logIn(user, address string) *Principal {
	identity := IdentityOf(Match(s.tables, user, address))
	return NewPrincipal(s, identity, sql.Client{User: identity.User, Address: identity.Host}, false)
}

func TestStoredGrantsOnOneObjectAreMerged(t *testing.T) {
	s := newStore(t)
	s.createAsEarlierBuild("u", "%", 1)
	for name, privilege := range map[string]sql.PrivilegeType{"Photos": sql.PrivilegeType_Select, "PHOTOS": sql.PrivilegeType_Insert} {
		s.editAsEarlierBuild(func(e *mysql_db.Editor) {
			set := Find(e, "u", "%").PrivilegeSet
			set.AddDatabase(name, privilege)
			set.AddTable(name, "Orders", sql.PrivilegeType_Delete)
			set.AddGlobalDynamic(true, "clone_admin")
		})
	}
	u := s.logIn("u", "10.0.0.1")
	if held := u.Privileges(); !held.Database("photos").Has(sql.PrivilegeType_Select, sql.PrivilegeType_Insert) || len(held.ToSliceDynamic(true)) != 1 {
		t.Error("loading took a privilege away")
	}
	count := 0
	for _, value := range s.tables.Reader().scan(objectsTag) {
		count += decodeObjectGrants(value).count()
	}
	if count != 1 {
		t.Errorf("one table counts as %d", count)
	}
	s.run("revoke select, insert on photos.* from u")
	if held := u.Privileges().Database("photos"); held.Count() != 0 || !held.Table("orders").Has(sql.PrivilegeType_Delete) {
		t.Errorf("left %v on the database and %v on the table", held.ToSlice(), held.Table("orders").ToSlice())
	}
	s.run("revoke delete on photos.orders from u")
	if u.Privileges().Database("photos").HasPrivileges() {
		t.Error("the grant on the table is left")
	}
}

func TestAnIdentityLastsAsLongAsItsAccountUnderEitherBuild(t *testing.T) {
	creations := map[string]func(*store){
		"this build": func(s *store) {
			s.run("drop user if exists u")
			s.run("create user u")
		},
		"an earlier build": func(s *store) { s.createAsEarlierBuild("u", "%", int64(s.stored.Version)) },
	}
	for first, create := range creations {
		for second, replace := range creations {
			for _, altered := range []bool{false, true} {
				s := newStore(t)
				create(s)
				u := s.logIn("u", "10.0.0.1")
				if altered {
					s.run("alter user u identified by 'p'")
				}
				s.editAsEarlierBuild(func(*mysql_db.Editor) {})
				if u.Account() == nil {
					t.Errorf("an account that %s created lost its identity", first)
				}
				replace(s)
				s.run("grant select on *.* to u")
				if !u.Dropped() || u.Privileges().HasPrivileges() {
					t.Errorf("an account that %s created became one that %s created", first, second)
				}
			}
		}
	}
}

func TestASessionThatAnEarlierBuildForwardedFindsOnlyItsOwnAccount(t *testing.T) {
	s := newStore(t)
	s.run("create user app@'%' identified by 'p', app@'127.0.0.1', open identified with caching_sha2_password")
	for client, want := range map[sql.Client]string{
		{User: "app", Address: "%"}:         "%",
		{User: "app", Address: "127.0.0.1"}: "127.0.0.1",
		{User: "app", Address: "localhost"}: "", // of an account that has been dropped
		{User: "open", Address: "10.0.0.1"}: "%",
	} {
		p := NewPrincipal(s, Identity{}, client, true)
		p.Identify()
		if got := p.Identity().Host; got != want {
			t.Errorf("%v became the account at %q", client, got)
		}
	}
}

func TestMatch(t *testing.T) {
	s := newStore(t)
	s.run("create user u@'%', u@'10.%', ''@'10.%', ''@'10.1.%', u@'FE80::%', u@'1*', u@'[1]%'")
	s.createAsEarlierBuild("u", "LOCALHOST", 1)
	for address, want := range map[string]string{
		"11.0.0.1": "u@%", "10.0.0.1": "u@10.%", "10.1.0.1": "@10.1.%", "fe80::1": "u@fe80::%", "::1": "u@LOCALHOST", "127.0.0.2": "u@%",
	} {
		if got := Match(s.tables, "u", address); got.User+"@"+got.Host != want {
			t.Errorf("from %s: got %s@%s, want %s", address, got.User, got.Host, want)
		}
	}
	s.run("drop user u@localhost")
}
