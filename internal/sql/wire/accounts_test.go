package wire_test

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/wire"
)

func TestWhatIsStoredInAccountsIsBounded(t *testing.T) {
	r := newRig(t, wire.Config{})
	root := r.dial("root@/").must("create user u identified by 'p'", "grant all on d.* to u with grant option")
	tenant, huge := r.dial("u:p@/d"), strings.Repeat("x", 1<<20)
	for query, want := range map[string]string{
		"alter user u identified with mysql_native_password as '" + huge + "'":             "error 1827",
		"alter user u identified with mysql_native_password as 'plain'":                    "error 1827",
		"alter user u identified with caching_sha2_password as '$A$'":                      "error 1827",
		"alter user u identified with caching_sha2_password as '$A$FFF$" + huge[:63] + "'": "error 1827",
		"alter user u identified with caching_sha2_password by '" + huge[:257] + "'":       "error 1819",
		"alter user u identified with `" + huge + "`":                                      "error 1524",
		"grant select on d.`" + huge + "` to u":                                            "error 1470",
		"grant execute on procedure d.`" + huge + "` to u":                                 "error 1470",
		"grant select on `d/1`.* to u":                                                     "error 1102",
		"revoke all on d.`" + huge + "` from root":                                         "error 1141",
		"revoke execute on procedure d.`" + huge + "` from root":                           "error 1141",
	} {
		tenant.expect(want, query)
	}
	root.expect("error 1470", "create role `"+huge+"`")
	root.expect("error 1470", "create user u@`"+huge+"`")
	root.expect("error 1525", "create user 'a\nb'")

	var users []string
	for i := range 1000 {
		users = append(users, fmt.Sprint("u", i))
	}
	all := strings.Join(users, ", ")
	root.must("create user " + all)
	tenant.must("revoke all on d.`"+huge+"` from u0", "grant select on d.a to "+all, "grant select on d.b to "+all)
	tenant.expect("error 50005", "grant select on d.c to u0")
	tenant.must("grant insert on d.a to u0", "revoke select on d.b from u0", "grant select on d.c to u0")
	root.must("grant select on e.a to u0")
	size := 0
	for key, value := range r.engine.Accounts().Scan(kv.Span{}) {
		size += len(key) + len(value)
	}
	if size == 0 || size >= len(huge) {
		t.Errorf("the accounts take %d bytes", size)
	}

	tenant.must("alter user u identified with mysql_native_password as '*2470C0C06DEE42FD1618BB99005ADCA2EC9D1E19'")
	r.dial("u:password@/d")
}

func TestFailedLoginsAreCounted(t *testing.T) {
	logins := account.NewThrottle(slog.Default())
	r := newRig(t, wire.Config{Logins: logins})
	r.dial("root@/").must("create user u identified by 'p'")
	for _, dsn := range []string{"u:wrong@/", "u@/", "nobody:p@/", "root:p@/"} {
		if _, err := r.tryDial(dsn); outcome(err) != "error 1045" {
			t.Errorf("%s: %v", dsn, err)
		}
	}
	r.dial("u:p@/")
	if logins.Failures() != 4 {
		t.Errorf("counted %d failures", logins.Failures())
	}
}

func TestALongPasswordIsNotHashed(t *testing.T) {
	web := httptest.NewTLSServer(nil) // for its certificate
	web.Close()
	r := newRig(t, wire.Config{TLS: &tls.Config{Certificates: web.TLS.Certificates}})
	r.dial("root@/").must("create user u identified with caching_sha2_password by 'p' require ssl")
	r.dial("u:p@/?tls=skip-verify")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, dsn := range []string{"u:" + strings.Repeat("x", 20_000) + "@/?tls=skip-verify", "u:q@/?tls=skip-verify", "u:p@/"} {
		if _, err := r.tryDial(dsn); outcome(err) != "error 1045" {
			t.Errorf("%.30s: %v", dsn, err)
		}
	}
	runtime.ReadMemStats(&after)
	if bytes := after.TotalAlloc - before.TotalAlloc; bytes > 200<<20 {
		t.Errorf("three logins allocated %d MiB", bytes>>20)
	}
}
