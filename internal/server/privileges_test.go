package server_test

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
	"github.com/varvedb/varve/internal/sql/account"
)

// staff has an account for each privilege, and the set that it holds. Each also has all privileges on the database "own".
var staff = map[string]account.Staff{"monitor": account.Monitor, "operate": account.Operate, "backup": account.Backup}

func hireStaff(t *testing.T, p *server.Process) {
	for user := range staff {
		must(t, exec(p, "root", fmt.Sprintf("create user %s; grant varve_%[1]s on *.* to %[1]s with grant option; grant all on own.* to %[1]s", user)))
	}
}

func isDenied(err error) bool {
	refusal, ok := errors.AsType[*mysql.MySQLError](err)
	return ok && slices.Contains([]uint16{1044, 1142, 1227}, refusal.Number)
}

func TestEveryCommandIsInTheTableOfPrivilegesAndInTheManual(t *testing.T) {
	p, _ := startTenants(t)
	if commands, listed := slices.Sorted(maps.Keys(p.Commands())), slices.Sorted(maps.Keys(server.CommandPrivileges)); !slices.Equal(commands, listed) {
		t.Errorf("the commands are\n%v, but commandPrivileges has\n%v", commands, listed)
	}
	page, err := os.ReadFile("../../docs/staff.md")
	must(t, err)
	_, section, _ := strings.Cut(string(page), "## What each procedure needs")
	documented := map[string]account.Staff{}
	for heading, needs := range map[string]account.Staff{
		"any of the three": account.AnyStaff, "`VARVE_OPERATE`": account.Operate, "`VARVE_BACKUP`": account.Backup, "only `SUPER`": 0,
	} {
		row := regexp.MustCompile(`(?m)^\| ` + heading + ` \|(.*)$`).FindStringSubmatch(section)[1]
		for _, name := range regexp.MustCompile(`\w+`).FindAllString(row, -1) {
			documented[name] = needs
		}
	}
	if !maps.Equal(documented, server.CommandPrivileges) {
		t.Errorf("docs/staff.md has\n%v, but commandPrivileges has\n%v", documented, server.CommandPrivileges)
	}
}

func TestEachPrivilegeMayCallJustItsCommands(t *testing.T) {
	t.Parallel()
	cfg, approved := config(simstore.NewMemory(), "127.0.0.1:0", ""), "file://"+t.TempDir()
	cfg.BackupStores = []string{approved}
	p, err := startWith(t.Context(), t, cfg)
	must(t, err)
	hireStaff(t, p)
	must(t, exec(p, "root", "create user tenant; grant all on own.* to tenant"))
	accounts := maps.Clone(staff)
	accounts["tenant"] = 0
	for user, held := range accounts {
		c := logIn(t, p, user, "")
		for name, command := range p.Commands() {
			arguments := strings.Join(slices.Repeat([]string{"'" + approved + "'"}, command.Args), ", ")
			err := c.try("call varve." + name + "(" + arguments + ")")
			if mayCall := server.CommandPrivileges[name]&held != 0; isDenied(err) == mayCall {
				t.Errorf("%s calls %s: %v", user, name, err)
			}
		}
	}
}

func TestNoStaffPrivilegeReadsATenantsRows(t *testing.T) {
	p, _ := startTenants(t)
	hireStaff(t, p)
	vault, elsewhere := "file://"+t.TempDir(), t.TempDir()
	root := logIn(t, p, "root", "")
	root.run(`create database old; create table old.t (v text); insert into old.t values ('hushed'); drop database old;
		create view rival.v as select * from rival.rivalry; create procedure rival.p() select 'hushed'; call varve.set_feed('rival', 'on');
		call varve.backup('rival', '` + vault + `'); call varve.backup_accounts('` + vault + `')`)
	root.run("create user follower; grant replication slave on rival.* to follower")
	feedFile, _, _ := strings.Cut(logIn(t, p, "follower", "").table("show master status"), "|")
	_, release := block(t, p, "rivaluser", "rival", `update rivalry set n = n + length("hushed") /* hush */ + length(_utf8mb4'hushed') where id = 'hushkey' -- hush`)
	defer release()
	if top := root.table("call varve.top('', '10')"); !strings.Contains(top, "hushkey") {
		t.Fatalf("root is not shown the contended key: %s", top)
	}
	refused := []string{
		"use rival", "select * from rival.rivalry", "select * from rival.v", "call rival.p()", "select * from rival.rivalry as of now()",
		"show create table rival.rivalry", "show create procedure rival.p", "select * from mysql.user",
		"call varve.branch('rival', 'own')", "call varve.restore('rival', '1ms', 'own')", "call varve.undrop('old', 'own')",
		"call varve.rename_database('rival', 'own')", "call varve.replace_database('rival', 'own')", "call varve.list_commits('rival', '1h')",
		"call varve.recover('rival', '" + vault + "', 'own')", "call varve.recover_accounts('" + vault + "')", "call varve.import_status('rival')",
		"call varve.backup('rival', 'file://" + elsewhere + "')", "call varve.backup_accounts('file://" + elsewhere + "')",
		"call varve.backup_last_round('old', 'file://" + elsewhere + "', '', '1ms')", "call varve.cancel_job('rival', '1')",
		"grant select on rival.* to monitor", "grant replication slave on rival.* to monitor", "grant process on *.* to monitor",
		"grant super on *.* to monitor", "grant varve_monitor, varve_operate on *.* to monitor", "alter user rivaluser identified by 'mine'",
		"set global long_query_time = 0", "drop database rival",
	}
	shown := []string{"call varve.status()", "call varve.top('', '100')", "call varve.top('rival', '100')", "call varve.suspensions()",
		"call varve.history('')", "call varve.upgrade_plan()", "show full processlist", "show global status"}
	for table := range strings.Lines(root.table("show tables from information_schema")) {
		shown = append(shown, "select * from information_schema."+table)
	}
	for user := range staff {
		c := logIn(t, p, user, "")
		for _, statement := range refused {
			if err := c.try(statement); !isDenied(err) && !strings.HasSuffix(fmt.Sprint(err), "database not found: rival") {
				t.Errorf("%s: %s: %v", user, statement, err)
			}
		}
		c.expect("checksum table rival.rivalry", "rival.rivalry|NULL")
		if events := (&fed{T: t, Process: p}).fromFile(user, feedFile, 4, stopsAtTheEnd).rest(); len(events) != 1 || events[0].end != 0 {
			t.Errorf("%s reads %v from the feed", user, events)
		}
		seen := map[string]string{}
		for _, query := range shown {
			seen[query] = c.table(query)
		}
		for _, path := range []string{"/status.json", "/top.json", "/metrics"} {
			_, seen[path] = get(t, site(p)+path, user+":")
		}
		for route, text := range seen {
			if strings.Contains(text, "hush") {
				t.Errorf("%s: %s shows a tenant's data: %s", user, route, text)
			}
		}
		for route, want := range map[string]string{"call varve.top('', '100')": "key hidden", "/top.json": "update rivalry set", "/status.json": "rival", "/metrics": `database="rival"`} {
			if !strings.Contains(seen[route], want) {
				t.Errorf("%s: %s lacks %s: %s", user, route, want, seen[route])
			}
		}
		if code, _ := get(t, site(p)+"/debug/pprof/goroutine?debug=2", user+":"); code == http.StatusOK {
			t.Errorf("%s may use the profiler", user)
		}
	}
	if written, _ := os.ReadDir(elsewhere); len(written) > 0 {
		t.Errorf("staff have written %v to a store of their own choosing", written)
	}
}

func TestStaffAreNotShownTheKeyOfAFloodedRow(t *testing.T) {
	t.Parallel()
	f := startFlood(t, true, "")
	hireStaff(t, f.Process)
	c := logIn(t, f.Process, "monitor", "")
	for route, read := range map[string]func() string{
		"the page": func() string {
			_, body := get(t, site(f.Process)+"/status.json", "monitor:")
			return body
		},
		"the procedure": func() string { return c.table("call varve.status()") },
	} {
		eventually(t, "the row in "+route, func() bool {
			text := read()
			if strings.Contains(text, "Heron") {
				t.Fatalf("%s shows the key: %s", route, text)
			}
			return strings.Contains(text, "shop: row (key hidden) of table")
		})
	}
}

func TestStaffPrivilegesAreGrantedShownAndRevoked(t *testing.T) {
	p, _ := startTenants(t)
	root := logIn(t, p, "root", "")
	root.run("create user olive; create role watchers; grant VARVE_MONITOR on *.* to watchers; grant watchers to olive; grant varve_operate, varve_backup on *.* to olive")
	root.expect("show grants for olive", "GRANT USAGE ON *.* TO `olive`@`%`\nGRANT VARVE_BACKUP, VARVE_OPERATE ON *.* TO `olive`@`%`\nGRANT `watchers`@`%` TO `olive`@`%`")
	if root.try("grant varve_monitor on shop.* to olive") == nil {
		t.Error("a staff privilege was granted on one database")
	}
	olive := logIn(t, p, "olive", "")
	olive.run("call varve.set_pace('shop', '50')")
	root.run("revoke varve_operate, varve_backup on *.* from olive")
	if err := olive.try("call varve.set_pace('shop', '60')"); !isDenied(err) || !strings.Contains(err.Error(), "VARVE_OPERATE or SUPER") {
		t.Errorf("after a REVOKE: %v", err)
	}
	olive.run("call varve.status()")
	root.run("revoke all on *.* from watchers")
	if err := olive.try("call varve.status()"); !isDenied(err) {
		t.Errorf("after a REVOKE from its role: %v", err)
	}
}
