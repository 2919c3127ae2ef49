package account

import (
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/tenant/system"
)

func TestAGrantOfAnEarlierBuildCountsFromTheUpgrade(t *testing.T) {
	s := newStore(t)
	s.editAsEarlierBuild(func(tables *mysql_db.Editor) {
		user := &mysql_db.User{User: "ann", Host: "%", PrivilegeSet: mysql_db.NewPrivilegeSet()}
		user.PrivilegeSet.AddDatabase("Shop", sql.PrivilegeType_Select)
		tables.PutUser(user)
	})
	hour := func(n int) time.Time { return time.Date(2027, 1, 4, n, 0, 0, 0, time.UTC) }
	expect := func(accounts system.Accounts, loaded, want time.Time) Identity {
		t.Helper()
		accounts.Received = base.TimestampOf(loaded)
		reader := Read(accounts)
		ann := Find(reader, "ann", "%")
		if since := HeldSince(reader, ann, sql.PrivilegeType_Select, "shop", "items"); since != base.TimestampOf(want) {
			t.Errorf("the grant dates from %v, want %v", since, want)
		}
		if since := HeldSince(reader, ann, sql.PrivilegeType_ReplicationSlave, "shop", ""); since != Never {
			t.Errorf("a privilege that is not held dates from %v", since)
		}
		return IdentityOf(ann)
	}
	identity := expect(s.stored, hour(1), hour(1))

	s.stored.Received = base.TimestampOf(hour(2))
	_, changed := inStoredForm(s.stored, nil, nil, false)
	expect(*changed, hour(3), hour(2))

	upgraded, err := Upgraded(*changed, hour(4), nil)
	s.must(err)
	if expect(system.NewAccounts(3, upgraded.AccountRows), hour(5), hour(4)) != identity {
		t.Error("the account has a new identity, which would end its sessions")
	}
}

// The machine may have been frozen for 30 s, and its commits go on. A grant must not open what was masked meanwhile.
func TestAGrantIsNotDatedEarlyByAClockThatIsInDoubt(t *testing.T) {
	onNode(t, func(n *node) {
		checked, told := clock.NewChecked(clock.Runtime()), time.Now().Add(30*time.Second)
		checked.Observe(time.Now(), checked.Now())
		checked.Observe(told, checked.Now())
		n.cache = system.NewCache(n, checked)
		defer n.cache.Close()
		n.run("create user ann; grant select on *.* to ann")
		reader := n.accounts()
		if since := HeldSince(reader, Find(reader, "ann", "%"), sql.PrivilegeType_Select, "shop", "items"); since == Never || since < base.TimestampOf(told) {
			n.t.Errorf("a grant at %v dates from %v", told, since)
		}
	})
}
