package wire_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/sql/wire"
)

// expectLogins tries the passwords a, b and c for the account u. Each gives 0 or an error's number.
func (r *rig) expectLogins(want string) {
	r.t.Helper()
	var got []uint16
	for _, password := range []string{"a", "b", "c"} {
		_, err := r.tryDial("u:" + password + "@/")
		if refusal, ok := errors.AsType[*mysql.MySQLError](err); ok {
			got = append(got, refusal.Number)
		} else if err == nil {
			got = append(got, 0)
		}
	}
	if text := strings.Trim(fmt.Sprint(got), "[]"); text != want {
		r.t.Errorf("got %s, want %s", text, want)
	}
}

func TestASecondPasswordLastsUntilItIsDiscarded(t *testing.T) {
	for _, plugin := range []string{"mysql_native_password", sha2} {
		r := newRig(t, wire.Config{})
		root := r.dial("root@/").must("create user u identified with " + plugin)
		root.expect("error 3878", "alter user u identified by 'a' retain current password")
		root.must("alter user u identified by 'a'").expect("error 3895", "alter user u identified by '' retain current password")
		root.must("alter user u identified by 'b' retain current password", "grant select on d.* to u")
		r.expectLogins("0 0 1045")
		r.dial("u:a@/").expect("error 1227", "alter user user() identified by 'c' retain current password")
		r.dial("u:a@/").expect("error 1227", "alter user u discard old password")
		root.must("alter user u identified by 'c'")
		r.expectLogins("0 1045 0")
		root.must("alter user u identified by 'b' retain current password")
		r.expectLogins("1045 0 0")
		root.must("alter user u discard old password")
		r.expectLogins("1045 0 1045")
		root.must("alter user u identified by 'a' retain current password", "alter user u identified by ''", "alter user u identified by 'c'")
		r.expectLogins("1045 1045 0")
	}
}

func TestASecondPasswordKeepsItsPlugin(t *testing.T) {
	r := newRig(t, wire.Config{})
	root := r.dial("root@/").must("create user u "+byNativeHash, "alter user u identified by 'a' retain current password")
	r.dial("u:p@/")
	root.expect("error 3894", "alter user u identified with "+sha2+" by 'c' retain current password")
	root.must("alter user u identified by 'b' retain current password", "alter user u identified with "+sha2+" by 'c'")
	r.expectLogins("1045 1045 0")
}

func TestForwardedSessionsOutlastTheLockOfTheirAccount(t *testing.T) {
	r := newRig(t, wire.Config{})
	root := r.dial("root@/d").must("create table t as select 1 as v", "create user u identified by 'a' account lock", "grant select on d.* to u")
	r.expectLogins("3118 1045 1045")
	root.must("alter user u identified by 'b' retain current password")
	r.expectLogins("3118 3118 1045")
	root.must("alter user u account unlock")
	u := r.dial("u:a@/")
	if shown := root.must("alter user u account lock").run("show create user u"); !strings.Contains(shown, "ACCOUNT LOCK") {
		t.Error(shown)
	}
	u.expect("(1)", "select * from d.t")
	u.expect("error 1227", "alter user u identified by 'a' account unlock")
	r.expectLogins("3118 3118 1045")
}
