package test

import (
	"database/sql"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// sampleColumns has each column's definition, and the values that it takes.
var sampleColumns = [][]string{
	{"i int", "0", "1", "-1", "7", "-7", "2147483647", "-2147483648", "null"},
	{"b bigint", "0", "3", "-3", "9007199254740993", "-9223372036854775808", "9223372036854775807", "null"},
	{"u bigint unsigned", "0", "5", "18446744073709551615", "null"},
	{"n decimal(12, 4)", "0", "1.5", "-2.5", "0.0005", "-0.005", "99999999.9999", "null"},
	{"f double", "0", "-2.5", "1e30", "0.1", "null"},
	{"s varchar(40)", "''", "'abc'", "' A b '", "'ÉßİǅΣς'", "'😀x'", "'a@B.c'", `'a\tb\n'`, "'4a6'", "null"},
	{"t text collate utf8mb4_bin", "''", "'ABC'", "'abc '", "'é'", "null"},
	{"c char(5) collate utf8mb4_general_ci", "''", "'abc '", "'É'", "null"},
	{"y varbinary(20)", "''", "'aB'", "x'ff00'", "null"},
	{"d date", "'2020-02-29'", "'1000-01-01'", "'9999-12-31'", "null"},
	{"dt datetime(6)", "'2020-02-29 23:59:59.999999'", "'1000-01-01 00:00:00'", "'2021-01-03 04:05:06'", "null"},
	{
		"j json", `'{"a": 1}'`, `'{"a": "é\\n\\"q"}'`, `'{"a": null}'`, `'{"a": true}'`, `'{"a": 1.0}'`, `'{"a": 1.5e-10}'`, `'{"a": 1e30}'`,
		`'{"a": [1e-20]}'`, `'{"a": 9007199254740993}'`, `'{"a": 18446744073709551615}'`, `'{"a": [1, "b"]}'`, `'{"a": {"z": 1, "bb": 2}}'`, `'[{"a": ""}]'`, "null",
	},
}

// These have, by the type of a generated column, its expressions with | between them. The first has every
// signature of the allow-list in package storage. The releases are known to disagree about most of the second.
var (
	portableExpressions = map[string]string{
		"bigint": "i + b|i - u|i * b|-i|abs(b)|b div i|u % i|n|(i > 0)|(b <= u)|(n >= 1.5)|(d < dt)|(t <> 'abc')|(c = 'e')|(not i)|" +
			"(i > 0 and b or u is null)|(j is not null)|length(y)|char_length(s)|crc32(s)|year(d)|month(dt)|day(d)|dayofmonth(dt)|" +
			"ifnull(u, i)|coalesce(i, b, 0)|nullif(i, 0)|if(dt is null, 1, null)|case when i > 0 then 1 when i < 0 then b else 0 end",
		"decimal(20, 2)": "i|n * i|n * n|n - 1.005|-n|abs(n)|ifnull(i, n)|if(i > 0, n, 0)",
		"varchar(200)": "i|n|c|lower(s)|upper(s)|trim(s)|ltrim(s)|rtrim(t)|reverse(s)|concat(s, ' ', i, n)|concat_ws('-', s, u)|left(s, i)|" +
			"right(s, 2)|substring(s, i)|substr(s, 2, 2)|substring_index(s, '@', -1)|replace(s, 'a', 'zz')|md5(y)|sha1(s)|sha2(t, 256)|hex(s)|" +
			"ifnull(s, '')|nullif(c, 'ABC')|if(i, s, null)|j->>'$.a'|lower(json_unquote(json_extract(j, '$.a')))|j->>'$[0].a'|j->>'$.a[1]'",
		"varbinary(40)": "y|s|unhex(md5(s))|unhex(s)",
		"date":          "dt|date(dt)",
		"datetime":      "d|dt",
	}
	unportableExpressions = map[string]string{
		"bigint":       "f|cast(j->>'$.a' as signed)|(s = 'ABC')",
		"double":       "i / 3",
		"varchar(200)": "d|dt|f|n * i|concat(n * 2)|nullif(s, 'ABC')",
		"char(200)":    "concat(s, ' ')",
	}
)

// generatedTable has the sample columns, and g, which is generated from them.
type generatedTable struct {
	name, definition string
	portable         bool
}

func generatedTables() (tables []generatedTable) {
	for portable, byType := range map[bool]map[string]string{true: portableExpressions, false: unportableExpressions} {
		for columnType, expressions := range byType {
			for expression := range strings.SplitSeq(expressions, "|") {
				for _, kept := range []string{"stored", "virtual, key (g)"} {
					definition := fmt.Sprintf("g %s as (%s) %s", columnType, expression, kept)
					tables = append(tables, generatedTable{fmt.Sprint("g", len(tables)), definition, portable})
				}
			}
		}
	}
	return tables
}

// insertSamples adds the sample rows that the table accepts, with ids from first, and counts those refused as unsupported.
func (g generatedTable) insertSamples(t *testing.T, db *sql.DB, first int) (accepted, unsupported int) {
	tx, err := db.Begin()
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for row := range 60 {
		values := fmt.Sprint(first + row)
		for _, column := range sampleColumns {
			values += ", " + column[1+random.IntN(len(column)-1)]
		}
		_, err := tx.Exec("insert into " + g.name + " values (" + values + ", default)")
		if err == nil {
			accepted++
		} else if hasCode(err, sqlerr.Unsupported) {
			unsupported++
		}
	}
	if err := tx.Commit(); err != nil {
		t.Fatal(err)
	}
	return accepted, unsupported
}

// differences lists the rows of the previous release whose twins, written by this one, have another g. The index answers if there is one.
func (g generatedTable) differences(t *testing.T, db *sql.DB) string {
	rows, err := db.Query("select id, g from " + g.name + " where g is not null order by g")
	if hasCode(err, sqlerr.Unsupported) && strings.Contains(err.Error(), "needs an exponent") {
		return "" // the index has such a row of the previous release's, and varve check will compare the others
	} else if err != nil {
		return err.Error()
	}
	defer rows.Close()
	values, written := map[int]string{}, map[int]bool{}
	for rows.Next() {
		var id int
		var value string
		if err := rows.Scan(&id, &value); err != nil {
			t.Fatal(err)
		}
		values[id] = value
	}
	if err := rows.Err(); err != nil {
		return err.Error()
	}
	for id := range strings.SplitSeq(queryText(t, db, "select ifnull(group_concat(id), '') from "+g.name), ",") {
		var n int
		fmt.Sscan(id, &n)
		written[n] = true
	}
	var found []string
	for id := range written {
		if twin := id + 100; written[twin] && values[id] != values[twin] {
			found = append(found, fmt.Sprintf("%q is now %q", values[id], values[twin]))
		}
	}
	return strings.Join(found, ", ")
}

// Before an upgrade is finalised, a table either has the same answers from both releases, or is refused by one of them.
func TestUpgradeMixesNoAnswers(t *testing.T) {
	if *previous == "" {
		t.Skip("run by make upgrade")
	}
	t.Parallel()
	r, stop := clustertest.Start(t, "--latency", "1ms-5ms"), func() {}
	serveWith := func(build string) *sql.DB {
		stop()
		r.UseBuild("node", build)
		node := clustertest.StartNode(t, r, "node")
		stop = func() { node.Stop() }
		execute(t, clustertest.Connect(t, node.MySQL, ""), "create database if not exists d")
		return clustertest.Connect(t, node.MySQL, "d")
	}
	tables, columns := generatedTables(), "id int primary key"
	for _, column := range sampleColumns {
		columns += ", " + column[0]
	}
	db := serveWith(*previous)
	for _, g := range tables {
		execute(t, db, fmt.Sprintf("create table %s (%s, %s)", g.name, columns, g.definition))
		g.insertSamples(t, db, 1)
	}

	db = serveWith(thisBuild)
	for _, g := range tables {
		accepted, _ := g.insertSamples(t, db, 101)
		if g.portable != (accepted > 0) {
			t.Errorf("%s: this build wrote %d rows", g.definition, accepted)
		}
		if accepted == 0 {
			execute(t, db, "alter table "+g.name+" comment ''")
		} else if differences := g.differences(t, db); differences != "" {
			t.Errorf("%s: %s", g.definition, differences)
		}
	}

	db = serveWith(*previous)
	for _, g := range tables {
		// It computes each row's entry in order to delete it, so an entry that differs is left behind.
		_, err := db.Exec("delete from " + g.name + " where id > 100 or id = 1")
		if g.portable && err != nil || !g.portable && !hasCode(err, sqlerr.Unsupported) {
			t.Errorf("%s: after the rollback: %v", g.definition, err)
		}
	}
	r.UseBuild("check", *previous)
	for _, g := range tables {
		if !g.portable {
			execute(t, db, "drop table "+g.name)
		}
	}
	if out, err := r.Command("check", "check", "d", "--store", r.StoreURL).CombinedOutput(); err != nil {
		t.Errorf("varve check: %v\n%s", err, out)
	}

	// Finalising leaves no row that cannot be rebuilt, or written.
	db = serveWith(thisBuild)
	execute(t, db, "call varve.finalise_upgrade()")
	for _, g := range tables {
		if g.portable && strings.Contains(g.definition, "$") {
			execute(t, db, "alter table "+g.name+" comment ''")
			if _, unsupported := g.insertSamples(t, db, 101); unsupported > 0 || g.differences(t, db) != "" {
				t.Errorf("%s: once rebuilt, it refused %d rows, or has differences", g.definition, unsupported)
			}
		}
	}
}
