package privilege

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/tenant/system"
)

type fixedAccounts struct{ tables *account.Tables }

func (f fixedAccounts) Grants() *account.Tables   { return f.tables }
func (f fixedAccounts) Accounts() system.Accounts { return system.Accounts{Version: 1} }

func (f fixedAccounts) Persist(_ *sql.Context, data []byte) error {
	f.tables.Load(system.Accounts{Version: 1, Data: data})
	return nil
}

// An earlier build did not record the database's name, so its trigger cannot tell a copy from a definer that has been shut out.
func TestTheProcedureOfAnOlderTriggerDoesNotRunAsRoot(t *testing.T) {
	stored := mysql_db.CreateEmptyMySQLDb()
	editor := stored.Editor()
	stored.AddSuperUser(editor, account.Root, "%", "")
	for name, table := range map[string]string{"revoked": "", "narrow": "notes", "reader": "secret"} {
		user := &mysql_db.User{User: name, Host: "%", PrivilegeSet: mysql_db.NewPrivilegeSet()}
		if table != "" {
			user.PrivilegeSet.AddTable("original", table, sql.PrivilegeType_Select)
		}
		editor.PutUser(user)
	}
	tables := account.NewTables()
	stored.SetPersister(fixedAccounts{tables})
	stored.Persist(nil, editor)
	editor.Close()
	client := sql.Client{User: account.Root, Address: "%"}
	root := account.NewPrincipal(fixedAccounts{tables}, account.Identity{}, client, false)
	root.Identify()

	for definer, allowed := range map[string]bool{"dropped": false, "revoked": false, "narrow": false, "reader": true} {
		c := NewChecker(tables, root, client)
		c.EnterTrigger("shop", catalog.Account{User: definer, Host: "%"})
		if err := c.ActAsTriggerDefiner(nil, "notes", "", func(name string) bool { return name == "original" }, nil); err != nil {
			t.Fatal(err)
		}
		c.EnterProcedure("shop")
		if err := c.Authorize(nil, []plan.Privilege{{Type: sql.PrivilegeType_Select, Database: "shop", Table: "secret"}}); (err == nil) != allowed {
			t.Errorf("with the definer %s: %v", definer, err)
		}
	}
}

func TestAStatementThatAsksForNoPrivilegeFails(t *testing.T) {
	c := NewChecker(nil, nil, sql.Client{})
	for text, open := range map[string]bool{"drop table t": false, "select 1": false, "kill 1": false, "set global x = 1": false, "set @x = 1": true, "commit": true} {
		st, err := parse.ParseOne(text, sqlparser.ParserOptions{})
		if err != nil {
			t.Fatal(err)
		}
		forgot, guard := c.Guard().End(st, nil), c.Guard()
		asked := guard.End(st, c.Authorize(nil, nil))
		if (forgot == nil) != open || asked != nil {
			t.Errorf("%s gives %v if it does not ask, and %v if it does", text, forgot, asked)
		}
	}
}
