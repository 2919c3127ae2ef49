package test

import (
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
