package account

import (
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/tenant/system"
)

func TestTheUpgradePinsAnEarlierBuildsGrantToTheTableThatItCovers(t *testing.T) {
	s := newStore(t)
	s.editAsEarlierBuild(func(tables *mysql_db.Editor) {
		user := &mysql_db.User{User: "ann", Host: "%", PrivilegeSet: mysql_db.NewPrivilegeSet()}
		user.PrivilegeSet.AddTable("Shop", "USERS", sql.PrivilegeType_Select)
		user.PrivilegeSet.AddTable("Shop", "later", sql.PrivilegeType_Select)
		tables.PutUser(user)
	})
	s.run("grant select on shop.fresh to ann")
	expect := func(want string) {
		t.Helper()
		reader := s.tables.Reader()
		var covered []string
		for table := range strings.FieldsSeq("users Users USERS later Later fresh Fresh") {
			if HeldBy(reader, Find(reader, "ann", "%"), "").OnTable("shop", table, sql.PrivilegeType_Select) {
				covered = append(covered, table)
			}
		}
		if got := strings.Join(covered, " "); got != want {
			t.Errorf("the grants cover %q, want %q", got, want)
		}
	}
	expect("users Users USERS later Later fresh")

	upgraded, err := Upgraded(s.stored, time.Now(), func(_, table string) ([]string, error) {
		return map[string][]string{"USERS": {"users"}, "fresh": {"Fresh"}}[table], nil
	})
	s.must(err)
	s.tables.Load(system.NewAccounts(s.stored.Version+1, upgraded.AccountRows))
	expect("users USERS later fresh")
}
