package test

import (
	"database/sql"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// The nodes are processes, since those of one process share their global variables.
func TestSetGlobalReachesEveryNodeAndOutlastsThem(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	expect := func(want string) {
		t.Helper()
		for _, node := range []*localcluster.Node{p.first, p.second} {
			for _, query := range []string{ // the first runs on the client's node, and the second on the database's
				"select concat_ws(' ', @@global.time_zone, @@global.sql_mode = 'ANSI_QUOTES', @@global.collation_server, @@global.long_query_time + 0)",
				"select concat_ws(' ', @@time_zone, @@sql_mode = 'ANSI_QUOTES', @@collation_server, @@long_query_time + 0) from shop.t",
			} {
				if got := queryText(t, clustertest.Connect(t, node.MySQL, ""), query); got != want {
					t.Errorf("%s\ngot  %s\nwant %s", query, got, want)
				}
			}
		}
	}
	const stock, changed = "SYSTEM 0 utf8mb4_0900_ai_ci 1", "+02:00 1 latin1_swedish_ci 2.5"
	expect(stock)
	p.exec(p.first, "use shop; select * from t; set global time_zone = '+02:00', global sql_mode = 'ansi_quotes'")
	p.exec(p.second, "set persist character_set_server = latin1; set @@global.long_query_time = 2.5")
	expect(changed)

	for statement, code := range map[string]int{
		"set global long_query_time = 9, global time_zone = 'nowhere'":   1298,
		"set global long_query_time = 9, global varve_durable_reads = 0": 1228,
		"set global varve_pipeline_hot_rows = on":                        1228,
		"set persist varve_import_chunk = 1":                             1228,
	} {
		if _, err := clustertest.Connect(t, p.first.MySQL, "").Exec(statement); !hasCode(err, sqlerr.Code{Number: code}) {
			t.Errorf("%s: want error %d, got %v", statement, code, err)
		}
	}
	p.first.Stop()
	p.second.Stop()
	p.first = clustertest.StartNode(t, p.rig, "first", p.etcd.Join("first")...)
	p.second = clustertest.StartNode(t, p.rig, "second", p.etcd.Join("second")...)
	expect(changed)

	p.exec(p.second, "set global time_zone = default, global sql_mode = default, global character_set_server = default, global long_query_time = default")
	expect(stock)
}

func TestASessionsRolesFollowItToTheOwner(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.exec(p.first, `create role reader, writer; grant select on shop.* to reader; grant update on shop.* to writer;
		create user app default role reader; grant writer to app`)
	logIn := func() *sql.DB {
		db, err := sql.Open("mysql", "app@tcp("+p.first.MySQL+")/shop")
		must(t, err)
		t.Cleanup(func() { db.Close() })
		db.SetMaxOpenConns(1)
		return db
	}
	writes := func(db *sql.DB, want bool) {
		t.Helper()
		if _, err := db.Exec("update t set n = 1"); (err == nil) != want || err != nil && !hasCode(err, sqlerr.TableDenied) {
			t.Errorf("with the roles %s, the write gave %v", queryText(t, db, "select current_role()"), err)
		}
	}
	app := logIn()
	writes(app, false)
	execute(t, app, "set role writer")
	writes(app, true)
	p.exec(p.first, "call varve.move('shop', 'first')")
	writes(app, true)
	execute(t, app, "set role default")
	p.exec(p.first, "call varve.move('shop', 'second'); set global activate_all_roles_on_login = on")
	writes(app, false)
	writes(logIn(), true)
}
