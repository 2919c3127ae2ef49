package storage_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

func TestAnswersOfAnotherReleaseAreNotTrusted(t *testing.T) {
	for _, kind := range []string{"virtual", "stored"} {
		f := newFixture(t)
		f.exec("create table t (id int primary key, n int, g int as (n + 1) "+kind+", key (g))", "insert into t (id, n) values (1, 1), (2, 2)")
		f.redescribe("t", func(t *catalog.Table) {
			t.Semantics, t.Columns[2].Generated = 0, strings.Replace(t.Columns[2].Generated, "1", "2", 1)
		})
		f.expect("select n from t where id = 1", "1")
		refused := []string{"select id from t where g = 3", "delete from t where g = 3", "insert into t (id, n) values (3, 3)"}
		if kind == "stored" {
			refused = append(refused, "select g from t", "select * from t")
		}
		for _, query := range refused {
			if _, err := f.Query(query); err == nil || !strings.Contains(err.Error(), "rebuild it with ALTER TABLE `t` COMMENT ''") {
				t.Errorf("%s, %s: %v", kind, query, err)
			}
		}
		f.exec("ALTER TABLE `t` COMMENT ''", "insert into t (id, n) values (3, 3)")
		f.expect("select id from t where g = 3", "1")
		f.verify()
	}
}

// Whoever has to rewrite an expression that this release refuses needs to see it.
func TestATableThatCannotBeBoundIsStillShown(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, n int default 7, check (n > 0))")
	f.redescribe("t", func(t *catalog.Table) { t.Checks[0].Expression = "no_such_function(n)" })
	f.expect("select column_default from information_schema.columns where table_name = 't' and column_name = 'n'", "7")
	if shown := f.answer("show create table t"); !strings.Contains(shown, "no_such_function(n)") {
		t.Error(shown)
	}
}

func TestOnlyTablesWhoseAnswersWereCorrectedMustBeRebuilt(t *testing.T) {
	before := version.OwnPlanner
	for computed, corrected := range map[string]bool{
		"z int(5) zerofill, v char(5) as (z) stored":                     true,
		"v datetime as (s) virtual, key (v)":                             true,
		"w text as (s + interval 1 day), key ((left(w, 9)))":             true,
		"v int as ('x' in (e, 'y')) stored":                              true,
		"v tinytext character set latin1 as (s) stored":                  true,
		"v json as (json_array(cast(s as double))) stored":               true,
		"v int as (s div 10) stored":                                     true,
		"v int as (month(s)) stored":                                     true,
		"v int as (json_valid(s)) stored":                                true,
		"v text as (greatest(d, s)) stored":                              true,
		"v int as (cast(s as json) between 1 and 2) stored":              true,
		"v int as (case cast(s as json) when 'null' then 1 end) stored":  true,
		"v datetime as (convert_tz(d, 'UTC', 'asia/tokyo')) stored":      true,
		"v datetime as (convert_tz(d, 'UTC', 'Asia/Tokyo')) stored":      false,
		"v int as (month(d) div 2.5) stored":                             false,
		"v datetime as (s) stored, key (v)":                              false,
		"v int as (e in ('x', 'y')) stored, w datetime as (s)":           false,
		"key ((date_format(d, '%Y'))), key ((d > '2020-01-01'))":         false,
		"key ((if(s = 'x', 1, null)))":                                   true,
		"v text as (nullif(s, 'x')) stored":                              true,
		"v enum('ss') as (s) virtual, key (v)":                           true,
		"v enum('a', 'b') as (if(d is null, 'a', 'b')) stored":           false,
		"v text as (greatest(s, 'x')) stored":                            true,
		"v int as (field(s, 'x')) stored":                                true,
		"v int as ((s, d) in (('x', d), ('y', d))) stored":               true,
		"l char(9) charset latin1, key ((l = x'C3A9'))":                  true,
		"l char(9) charset latin1, key ((l in ('a', x'C3A9')))":          true,
		"l char(9) charset latin1, key ((l like x'C3A9'))":               true,
		"l char(9) charset latin1, key ((ifnull(l, x'C3A9')))":           true,
		"l char(9) charset latin1, key ((concat(l, x'C3A9')))":           true,
		"l char(9) charset latin1, key ((least(l, x'C3A9')))":            true,
		"l char(9) charset latin1, key ((l = x'C9'))":                    true,
		"l char(9) charset latin1, v bit(16) as (l) stored":              true,
		"l char(9) charset latin1, key ((l = 'x'))":                      false,
		"v int as (s collate utf8mb4_bin = 'x') stored":                  false,
		"v int as (greatest(length(s), 1) + field(length(s), 1)) stored": false,
	} {
		t.Run(computed, func(t *testing.T) {
			t.Parallel()
			f, _ := newFixtureAt(t, version.OldestServed)
			f.exec("create table t (s varchar(40), e enum('a'), d datetime, " + computed + ")")
			f.redescribe("t", func(table *catalog.Table) {
				if (table.Semantics != before) != corrected { // or an earlier build would use it, or refuse it for nothing
					t.Errorf("%s: stamped %d", computed, table.Semantics)
				}
				table.Semantics = before
			})
			if refused := f.answer("insert into t (e) values ('a')") == "error 1235"; refused != corrected || (f.report().Unportable != nil) != corrected {
				t.Errorf("%s: refused %t, and named %v", computed, refused, f.report().Unportable)
			}
			f.exec("alter table t comment ''", "insert into t (e) values ('a')")
		})
	}
}

func TestATableThatWasStampedForOneCorrectionIsRebuiltForTheNext(t *testing.T) {
	before := version.CorrectedValues
	for computed, corrected := range map[string]bool{
		"key ((l = x'C3A9'))":                 true,
		"v bit(16) as (l) stored":             true,
		"v enum('a', 'b') as (f) stored":      true,
		"key ((l = concat(x'C9', '')))":       true,
		"key ((week(d, n)))":                  true,
		"v json as (json_array(f)) stored":    true,
		"key ((week(d, 3))), key ((week(d)))": false,
		"key ((l = 'x'))":                     false,
		"key ((md5(concat(u, '😀'))))":         true,
		"key ((length(if(n, j->>'$', u))))":   true,
		"key ((md5(concat(u, 'é', n))))":      false,

		"key ((md5(regexp_replace(u, 'a', x'C9'))))":                           true,
		"key ((md5(concat(u, if(n, 'a', upper('😀'))))))":                       true,
		"key ((md5(concat(u, json_value(u, '$')))))":                           true,
		"key ((md5(concat(u, json_pretty(u)))))":                               true,
		"key ((md5(regexp_replace(u, 'a', b))))":                               true,
		"key ((md5(regexp_replace(u, 'a', cast(b as char)))))":                 true,
		"key ((concat(u, lpad(n, 5, '0'), date_format(d, '%Y'), md5(u))))":     false,
		"key ((concat(u, if(s is null, 'a', 'b'), if(j is null, 'c', null))))": false,

		"key ((substring_index(binary u, l, 1)))": true,
		"key ((substring_index(binary u, u, 1)))": false,
		"key ((ord(concat('😀', u))))":             true,
		"key ((ord(u)))":                          false,

		"key ((md5(concat(l, 'żA'))))":                              true,
		"key ((length(concat(l, if(n, 'a', upper('ż'))))))":         true,
		"v varbinary(20) as (if(n, l, 'żA')) stored":                true,
		"key ((md5(concat(l, ' é€', n, lpad(n, 5, '0'), md5(l)))))": false,
		"key ((lower(l))), key ((md5(convert(s using latin1))))":    false,
		"a char(9) charset ascii, key ((md5(concat(l, a))))":        false,
		"a char(9) charset ascii, key ((md5(concat(a, 'é!'))))":     true,
		"e enum('żA') charset latin1, key ((md5(e)))":               true,
		"e enum('é') charset latin1, key ((md5(e)))":                false,
		"w char(9) charset swe7, key ((md5(w)))":                    true,
		"key ((md5(convert(s using swe7))))":                        true,
		"x char(9) charset utf16, key ((trim(x'0061' from x)))":     true,
		"x char(9) charset utf16, key ((x = x'0061'))":              true,
		"x char(9) charset utf16, key ((md5(concat(x, 'ż'))))":      false,

		"key ((md5(replace('x', 'x', l))))":                                    true,
		"key ((lpad('x', 3, l) = 'a'))":                                        true,
		"key ((md5(replace(l, 'x', 'é')))), key ((lpad(n, 3, l)))":             false,
		"key ((md5(replace('x', 'x', u)))), key ((md5(replace('x', 'x', s))))": false,
	} {
		t.Run(computed, func(t *testing.T) {
			t.Parallel()
			f, _ := newFixtureAt(t, version.OldestServed)
			f.exec("set sql_mode = ''") // a strict mode takes no new member that its character set lacks
			f.exec("create table t (s text, m int as (month(s)) stored, l char(9) charset latin1, u char(9) charset utf8mb3, j json, d date, n int, f double, b bit(8), " + computed + ")")
			f.exec("set sql_mode = default")
			f.redescribe("t", func(table *catalog.Table) {
				if (table.Semantics != before) != corrected { // or an earlier build would use it, or refuse it for nothing
					t.Errorf("stamped %d", table.Semantics)
				}
				table.Semantics = before
			})
			if refused := f.answer("insert into t (n) values (1)") == "error 1235"; refused != corrected || (f.report().Unportable != nil) != corrected {
				t.Errorf("refused %t, and named %v", refused, f.report().Unportable)
			}
			f.exec("delete from t", "alter table t comment ''", "insert into t (n) values (1)")
		})
	}
}

func TestOnlyATableWhoseValuesDependOnACorrectedCollationIsRebuilt(t *testing.T) {
	before := version.CorrectedBytes
	for computed, corrected := range map[string]bool{
		"v int as (j->'$.a' like s) stored":                   true,
		"v int as (j->'$.a' like s), w int as (v + 1) stored": true,
		"key ((find_in_set(s, j->'$.a')))":                    true,
		"key ((concat(j->'$.a') = s))":                        true,
		"key ((regexp_like(j->'$.a', s)))":                    true,
		"key ((case concat(j->'$.a') when s then 1 end))":     true,
		"key ((md5(concat(l, j->'$.a'))))":                    true,
		"key ((s in ('É', x'FF')))":                           true,
		"key ((strcmp(s, x'FF')))":                            true,
		"key ((collation(concat(s, j->'$.a'))))":              true,
		"key ((coercibility(j->'$.a')))":                      true,

		"v int as (j->'$.a' like s), check (j->'$.a' like s)":       false,
		"v varchar(9) as (j->>'$.a') stored, key (v)":               false,
		"v int as (j->'$.a'), key (v)":                              false,
		"v json as (json_object('s', s, 'a', j->'$.a')) stored":     false,
		"v varchar(9) as (lower(trim(j->'$.a'))) stored":            false,
		"v varchar(9) as (coalesce(j->>'$.a', s)) stored":           false,
		"v varchar(9) as (coalesce(j->'$.a', s)) stored":            false,
		"v varchar(9) as (lower(concat(s, '-', j->'$.a'))) stored":  false,
		"key ((cast(j->'$.a' as char(9))))":                         false,
		"key ((j->>'$.a' like s)), key ((j->>'$.a' = s))":           false,
		"key ((j->'$.a' = s)), key ((j->'$.a' like 'a%'))":          false,
		"key ((s = x'FF')), key ((md5(concat(s, x'FF'))))":          true,
		"key ((json_length(j->'$.a'))), key ((md5(j->'$.a')))":      false,
		"key ((json_type(j->'$.a') = s)), key ((length(j->'$.a')))": false,
	} {
		t.Run(computed, func(t *testing.T) {
			t.Parallel()
			f, _ := newFixtureAt(t, version.OldestServed)
			f.exec("create table t (s varchar(9), l char(9) charset latin1, j json, n int, " + computed + ")")
			f.redescribe("t", func(table *catalog.Table) {
				if (table.Semantics > before) != corrected {
					t.Errorf("stamped %d", table.Semantics)
				}
				table.Semantics = min(table.Semantics, before)
			})
			if refused := f.answer("insert into t (n) values (1)") == "error 1235"; refused != corrected || (f.report().Unportable != nil) != corrected {
				t.Errorf("refused %t, and named %v", refused, f.report().Unportable)
			}
			f.exec("delete from t", "alter table t comment ''", "insert into t (n) values (1)")
		})
	}
}

func TestATableThatOnlyTheEarlierCollationsAllowCanStillBeUsed(t *testing.T) {
	f, _ := newFixtureAt(t, version.OldestServed)
	f.exec("create table t (l char(9) charset latin1, j json, v text as (l))")
	f.redescribe("t", func(t *catalog.Table) {
		t.Columns[2].Generated = "(concat(`l`, json_extract(`j`, '$')) collate latin1_bin)"
	})
	f.exec("insert into t (l, j) values ('a', '1')")
	f.expect("select v from t", "a1")
}

func TestOnlyATableWhoseValuesDependOnACorrectedConversionIsRebuilt(t *testing.T) {
	for computed, corrected := range map[string]bool{
		"key ((cast(fine as signed)))":                     true,
		"key ((cast(span as unsigned)))":                   true,
		"v bigint as (fine) stored":                        true,
		"key ((fine | 0))":                                 true,
		"key ((bit_count(span)))":                          true,
		"v bigint as (fine), key ((v + 1))":                true,
		"v bigint as (fine)":                               false,
		"key ((cast(coarse as signed)))":                   false,
		"key ((date(fine))), key ((year(fine)))":           false,
		"key ((timestampdiff(second, fine, coarse)))":      false,
		"key ((extract(year_month from fine)))":            false,
		"key ((fine is null)), key ((fine > coarse))":      false,
		"key ((if(fine is null, 1, null)))":                false,
		"key ((fine + interval 1 day)), key ((fine + 0))":  false,
		"key ((fine <=> null)), key ((isnull(fine)))":      false,
		"key ((not fine)), key ((fine in (coarse, fine)))": false,
		"key ((cast(fine as year))), key ((hex(fine)))":    false,

		"v year as (d) stored":                         true,
		"v bit(8) as (d), key (v)":                     true,
		"v year as (d), w bit(8) as (n) stored":        false,
		"v int as (d) stored, key ((cast(d as year)))": false,

		"key ((e = x'c3a9'))":                           true,
		"key ((e = x'e9'))":                             true,
		"key ((e in ('a', _binary 'é')))":               true,
		"v enum('é') charset latin1 as (b) stored":      true,
		"v set('ż') charset ascii as (b), key (v)":      true,
		"key ((e = x'61')), key ((e = 'é'))":            false,
		"v enum('é') collate utf8mb4_bin as (b) stored": false,
		"v enum('a') charset ascii as (b) stored":       false,

		"v varchar(30) as (z) stored":                   true,
		"key ((concat(z)))":                             true,
		"key ((z like '0%'))":                           true,
		"v varchar(30) as (coalesce(z, 'a')) stored":    true,
		"v double as (z) stored, key ((concat(z + 1)))": false,
		"key ((concat(fixed))), key ((concat(d)))":      false,
	} {
		t.Run(computed, func(t *testing.T) {
			t.Parallel()
			f, _ := newFixtureAt(t, version.OldestServed)
			f.exec("set sql_mode = ''") // a strict mode takes no new member that its character set lacks
			f.exec("create table t (n int, fine datetime(6), coarse datetime, span time(3), d double, z float zerofill, fixed float(5, 2) zerofill, " +
				"b varbinary(4), e enum('a', 'é') collate latin1_bin, " + computed + ")")
			f.exec("set sql_mode = default")
			f.redescribe("t", func(table *catalog.Table) {
				table.Semantics = min(table.Semantics, version.CorrectedBytes)
			})
			if refused := f.answer("insert into t (n) values (1)") == "error 1235"; refused != corrected {
				t.Errorf("refused %t", refused)
			}
			f.exec("alter table t comment ''", "insert into t (n) values (1)")
		})
	}
}

func TestOnlyATableThatKeepsTheZerosOfANumberIsRebuilt(t *testing.T) {
	for computed, corrected := range map[string]bool{
		"v varchar(9) as (n) stored":                         true,
		"v varchar(30) as (z), key (v)":                      true,
		"v char(9) as (n), key ((length(v)))":                true,
		"y year as (z) stored, v varbinary(9) as (n) stored": true,
		"v varchar(9) as (n)":                                false,
		"v text as (n) stored, w int as (n) stored":          false,
		"v varchar(30) as (f) stored":                        true,
		"v text as (coalesce(f, f)) stored":                  true,
		"v varchar(30) as (f), w char(34) as (f + 1) stored": false,
		"v char(9) as (d) stored":                            true,
		"v text as (f) stored":                               true,
		"v blob as (d), key (v(9))":                          true,
		"v text as (f), w text as (z) stored":                false,
		"v text as (d + 1) stored, w char(34) as (d) stored": false,
		"v varchar(9) as (concat(n)) stored":                 false,
	} {
		t.Run(computed, func(t *testing.T) {
			t.Parallel()
			f, _ := newFixtureAt(t, version.OldestServed)
			f.exec("create table t (n int(5) zerofill, z float zerofill, f float, d double(7, 2), " + computed + ")")
			f.redescribe("t", func(table *catalog.Table) {
				table.Semantics = min(table.Semantics, version.CorrectedConversions)
			})
			if refused := f.answer("insert into t (n) values (1)") == "error 1235"; refused != corrected {
				t.Errorf("refused %t", refused)
			}
			f.exec("alter table t comment ''", "insert into t (n) values (1)")
		})
	}
}

func TestOnlyATableThatTookALiteralForBytesIsRebuilt(t *testing.T) {
	for computed, corrected := range map[string]bool{
		"v int as (c = x'C4') stored":                             true,
		"v int as (c in ('B', x'C4')), key (v)":                   true,
		"v int as (c like x'C425'), key ((v + 1))":                true,
		"key ((x > x'00C4'))":                                     true,
		"key ((c in ('B', x'81')))":                               true,
		"a char charset ascii, key ((a < x'41FF'))":               true,
		"a char charset ascii, key ((a = x'41FF'))":               false,
		"key ((c = if(n, x'C4', x'81')))":                         true,
		"key ((if(n, x'C4', x'81') in (c, 'b')))":                 true,
		"z char collate utf8mb4_bin, key ((z = if(n, 0, x'FF')))": true,
		"key ((u = if(n, 'a', x'FF')))":                           true,
		"a char charset ascii, key ((a like if(n, 'a', x'FF')))":  true,
		"key ((c < x'81'))":                                       true,
		"key ((strcmp(c, x'81')))":                                true,
		"key ((hex(greatest(u, x'FF'))))":                         true,
		"key ((u = concat(u, x'FF')))":                            true,
		"key ((concat(c, x'81'))), key ((b < concat(u, x'FF')))":  true,
		"key ((concat(c, 'ä', x'81')))":                           true,
		"key ((if(n, 'ä', coalesce(c, x'81'))))":                  true,
		"key ((concat(c, '-', n, x'81')))":                        true,
		"key ((locate(x'C4', c)))":                                true,
		"key ((upper(concat(c, x'C4'))))":                         true,
		"key ((c = if(n, x'C4', x'E4')))":                         true,
		"v int as (c = x'C4'), check (c <> x'C4')":                false,
		"key ((l = x'C4')), key ((b = x'C4'))":                    false,
		"key ((u = x'C4')), key ((u in ('a', x'C4')))":            true,
		"key ((c = x'61')), key ((c = 'ä'))":                      false,
		"key ((x = x'D800')), key ((c = x'81'))":                  false, // they are no text in those sets
		"key ((c = convert(x'C4' using cp1257)))":                 false,
		"v varchar(2) charset cp1257 as (x'C4'), key (v)":         false,
	} {
		t.Run(computed, func(t *testing.T) {
			t.Parallel()
			f, _ := newFixtureAt(t, version.OldestServed)
			f.exec("create table t (n int, c char(2) charset cp1257, x char(2) charset utf16, l char(2) charset latin1, u char(2), b binary(2), " + computed + ")")
			f.redescribe("t", func(table *catalog.Table) {
				table.Semantics = min(table.Semantics, version.PlainNumbers)
			})
			if refused := f.answer("insert into t (n) values (1)") == "error 1235"; refused != corrected {
				t.Errorf("refused %t", refused)
			}
			f.exec("alter table t comment ''", "insert into t (n) values (1)")
		})
	}
}

func TestAnIndexOnATimeOfTodayCanStillBeDropped(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (s time, n int as (hour(s)) stored, v datetime as (timestamp('2020-01-01', s)) virtual, key (v))", "insert into t (s) values ('10:00')")
	f.redescribe("t", func(t *catalog.Table) {
		t.Semantics, t.Columns[2].Generated = version.OwnPlanner, "(`s`)"
	})
	f.expect("insert into t (s) values ('11:00')", "error 1235")
	f.expect("alter table t comment ''", "error 3102")
	f.exec("alter table t drop key v", "delete from t")
	f.verify()
}

// computedElsewhere makes a table whose g another release has computed. This one gives other values, and none for row 2.
func computedElsewhere(t *testing.T, g string) *fixture {
	f := newFixture(t)
	f.exec("create table t (id int primary key, s varchar(9), key (s), g int as (length(s)) "+g+")",
		"insert into t (id, s) values (1, '7'), (2, 'xx'), (3, '007')")
	f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[2].Generated = 0, "(`s`)" })
	return f
}

func TestARowThatFailsARebuildCanBePutRight(t *testing.T) {
	for _, g := range []string{"stored", "stored, key (g)", "virtual, key (g)"} {
		for cure, want := range map[string]string{"update t set s = '8' where s = 'xx'": "22", "delete from t where id = 2": "14"} {
			f := computedElsewhere(t, g)
			f.expect("alter table t comment ''", "error 1366")
			f.exec(cure)
			f.verify()
			f.expect("insert into t (id, s) values (4, '4')", "error 1235")
			f.exec("alter table t comment ''")
			f.expect("select sum(g) from t where g > 0", want)
			f.verify()
		}
	}
}

func TestDuplicatesThatFailARebuildCanBeDeleted(t *testing.T) {
	for _, kind := range []string{"stored", "virtual"} {
		f := computedElsewhere(t, kind+", unique key (g)")
		f.expect("update t set s = '07' where id = 2", "error 1062") // though no stored value is 7
		f.exec("delete from t where id = 2")
		f.expect("alter table t comment ''", "error 1062")
		f.exec("delete from t where id = 3", "alter table t comment ''")
		f.expect("select id from t where g = 7", "1")
		f.verify()
	}
}

func TestAnIndexThatAnotherReleaseComputedIsNotTakenForDamage(t *testing.T) {
	if report := computedElsewhere(t, "virtual, key (g)").report(); report.Problems != nil || report.Unportable == nil {
		t.Errorf("%+v", report)
	}
}

func TestThePastOfARebuiltTableCanBeRead(t *testing.T) {
	// A stored value is what it was then. A virtual one is computed now, and its index is not believed.
	for g, want := range map[string]string{"stored, key (g)": "1", "virtual, key (g)": "2"} {
		synctest.Test(t, func(t *testing.T) {
			f := computedElsewhere(t, g)
			f.exec("delete from t where id = 2")
			time.Sleep(time.Minute)
			f.exec("alter table t comment ''")
			f.expect("select count(*) from t as of now(6) - interval 30 second where g in (1, 7)", want)
		})
	}
}

func TestANewForeignKeyDoesNotSearchANeglectedIndex(t *testing.T) {
	for _, keys := range []string{"key (a, g)", "key (a, g), key (a)"} {
		f := newFixture(t)
		f.exec("create table t (id int primary key, a int, s varchar(9), g int as (length(s)) virtual, "+keys+")",
			"insert into t (id, a, s) values (1, 10, '7')")
		f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[3].Generated = 0, "(`s`)" })
		f.exec("update t set a = 11 where id = 1", "create table child (a int, foreign key (a) references t (a))")
		f.expect("insert into child values (10)", "error 1452")
		f.expect("insert into child values (11)", "ok 1")
		f.exec("alter table t comment ''", "insert into child values (11)")
		f.expect("insert into child values (10)", "error 1452")
		f.verify()
	}
}

// beforeGet is a bucket that calls a function, if one is set, ahead of each read.
type beforeGet struct {
	objstore.Bucket
	hook atomic.Pointer[func()]
}

func (b *beforeGet) Get(ctx context.Context, name string, part objstore.Range) ([]byte, error) {
	if hook := b.hook.Load(); hook != nil {
		(*hook)()
	}
	return b.Bucket.Get(ctx, name, part)
}

// The upgrade is finalised after the ALTER has decided not to compute the values again, as it fetches the first rows.
func TestAnAlterThatRacesFinalisationDoesNotStampOldValuesAsNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := &beforeGet{Bucket: simstore.NewMemory()}
		f, _ := newFixtureAtOn(t, version.OldestServed, bucket)
		f.exec("create table t (id int primary key, n int, pad text, g int as (n + 1) stored)")
		f.load("t (id, n, pad)", 500, func(i int) string { return fmt.Sprintf("%d, 1, repeat(md5(%[1]d), 30)", i) })
		f.redescribe("t", func(t *catalog.Table) { t.Columns[3].Generated = strings.Replace(t.Columns[3].Generated, "1", "2", 1) })
		f.checkpoint()
		f.db().Abort()

		env := dbtest.NewEnv(t, bucket)
		env.Version = new(version.Gate)
		env.Version.Raise(version.OldestServed)
		f.engine, _ = sqltest.NewEngineIn(t, env)
		f.client = f.connect()
		f.exec("create table other (id int)", "alter table other add key (id)", "show create table t")
		synctest.Wait()
		bucket.hook.Store(new(func() { env.Version.Raise(version.Latest) }))
		f.exec("alter table t add key (n)")
		if !env.Version.Active(version.Latest) {
			t.Fatal("the statement fetched nothing")
		}
		f.expect("alter table t with validation", "error 1235")
		f.exec("alter table t force")
		f.expect("select min(g) from t", "3")
	})
}

// The other release may yet read an index after a rollback.
func TestAStaleTableIsNotRepairedWhileItsIndexesMayBeUsed(t *testing.T) {
	f, _ := newFixtureAt(t, version.OldestServed)
	f.exec("create table t (id int primary key, a int, s varchar(9), g int as (length(s)) virtual, key (a, g))",
		"insert into t (id, a, s) values (1, 10, '7')")
	f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[3].Generated = 0, "(`a` / 3)" })
	env := dbtest.NewEnv(t, f.bucket)
	env.Version = new(version.Gate)
	env.Version.Raise(version.OldestServed)
	f.engine, _ = sqltest.NewEngineIn(t, env)
	f.client = f.connect()
	f.expect("insert into t (id) values (2)", "error 1235")
	f.expect("update t set s = '8' where id = 1", "error 1235")
	f.expect("delete from t where id = 1", "error 1235")
	env.Version.Raise(version.Latest)
	f.expect("insert into t (id) values (2)", "error 1235")
	f.expect("delete from t where id = 1", "ok 1")
}

func TestARowUnderAComputedUniqueKeyCanBePutRight(t *testing.T) {
	for _, g := range []string{"stored, unique (g)", "virtual, unique (g)", "virtual, n int default 0, unique (n, g)"} {
		f := computedElsewhere(t, g)
		f.expect("update t set id = 4 where id = 3", "ok 1") // which is a duplicate already, and makes no other
		f.expect("update t set s = '8' where id = 4", "ok 1")
		f.expect("update t set s = '08' where id = 2", "error 1062")
		f.expect("update t set s = '9' where id in (1, 2)", "error 1062")
		f.expect("update t set s = null where id in (1, 2)", "ok 2")
		f.verify()
		f.exec("alter table t comment ''")
		f.expect("select id from t where g = 8", "4")
		f.verify()
	}
}

func TestForeignKeysHoldWhileAStaleTableIsPutRight(t *testing.T) {
	f := newFixture(t)
	f.exec("create table parent (a int primary key)", "insert into parent values (10), (11), (12)",
		`create table t (id int primary key, a int, s varchar(9), g int as (length(s)) virtual, key (a, g),
			foreign key (a) references parent (a) on update cascade)`,
		"create table child (a int, foreign key (a) references t (a))",
		"insert into t (id, a, s) values (1, 10, '7'), (2, 11, 'xx')", "insert into child values (10)")
	f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[3].Generated = 0, "(`s`)" })
	f.expect("alter table t comment ''", "error 1366")
	f.expect("update t set s = '8', a = 13 where id = 2", "error 1452")
	f.expect("update t set s = '8', a = 12 where id = 2", "ok 1")
	f.expect("delete from t where id = 1", "error 1451")
	f.expect("delete from parent where a = 12", "error 1451")
	f.expect("delete from parent where a = 11", "ok 1")
	f.expect("update parent set a = 14 where a = 12", "ok 1")
	f.expect("insert into child values (11)", "error 1452")
	f.expect("insert into child values (14)", "ok 1")
	f.exec("alter table t comment ''")
	f.expect("select a from t where g = 8", "14")
	f.verify()
}

// outdate makes a table stale, so that its rebuild gives column g the value of n, and no longer that of n + 1.
func (f *fixture) outdate(table string) {
	f.redescribe(table, func(t *catalog.Table) { t.Semantics, t.Columns[t.ColumnNamed("g")].Generated = 0, "(`n`)" })
}

func TestARebuildDoesNotBreakAConstraintOnAComputedValue(t *testing.T) {
	const computed = "create table t (n int primary key, g int as (n + 1) stored, key (g)"
	for name, c := range map[string]struct {
		setup           []string
		refusal, repair string
	}{
		"a check": {
			[]string{computed + ", check (g > 1))", "insert into t (n) values (1)"},
			"error 3819", "update t set n = 2",
		},
		"a key of its own": {
			[]string{"create table p (k int primary key)", "insert into p values (2)", computed + ", foreign key (g) references p (k))", "insert into t (n) values (1)"},
			"error 1452", "insert into p values (1)",
		},
		"a key of a child": {
			[]string{computed + ")", "insert into t (n) values (1)", "create table c (k int, foreign key (k) references t (g))", "insert into c values (2)"},
			"error 1452", "delete from c",
		},
		"a key to itself": {
			[]string{computed + ", up int, foreign key (up) references t (g))", "insert into t (n, up) values (1, 2)"},
			"error 1452", "set foreign_key_checks = 0",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.exec(c.setup...)
			f.outdate("t")
			f.expect("alter table t comment ''", c.refusal)
			f.expect("select g from t", "error 1235")
			f.exec(c.repair, "alter table t comment ''")
			f.expect("select g = n from t", "1")
		})
	}
}

// The table then keeps nothing that is computed, so it stops being stale without a rebuild.
func TestDroppingTheIndexOfAStaleColumnDoesNotBreakAConstraint(t *testing.T) {
	for rule, refusal := range map[string]string{", check (g > 1)": "error 3819", " not null": "error 1138"} {
		for _, drop := range []string{"drop index g on t", "alter table t drop key g, force"} {
			f := newFixture(t)
			f.exec("create table t (id int primary key, n int, key (g), g int as (ifnull(n, 1) + 1) virtual"+rule+")", "insert into t (id, n) values (1, 1), (2, null)")
			f.outdate("t")
			f.expect(drop, refusal)
			f.expect("insert into t (id, n) values (3, 3)", "error 1235")
			f.exec("update t set n = 2", drop)
			f.expect("select sum(g) from t", "4")
			f.verify()
		}
	}
}

func TestAKeyBetweenTwoStaleTablesIsCheckedByTheSecondRebuild(t *testing.T) {
	for _, order := range [][2]string{{"p", "c"}, {"c", "p"}} {
		f := newFixture(t)
		f.exec("create table p (n int primary key, g int as (n + 1) stored, key (g))", "insert into p (n) values (1), (2)",
			"create table c (n int, k int, g int as (n + 1) stored, foreign key (g) references p (g), foreign key (k) references p (g))",
			"insert into c (n, k) values (1, 2), (2, 3)")
		f.outdate("p")
		f.outdate("c")
		f.exec("alter table " + order[0] + " comment ''")
		f.expect("alter table "+order[1]+" comment ''", "error 1452")
		f.exec("delete from c where n = 2", "alter table "+order[1]+" comment ''")
		f.expect("select c.g, p.n from c join p on p.g = c.k", "1 | 2")
		f.verify()
	}
}

// Such rows may have been written on purpose, and the rebuild does not change them.
func TestARebuildLeavesAloneTheKeysThatReadNoComputedValue(t *testing.T) {
	f := newFixture(t)
	f.exec("create table p (k int primary key)", "create table t (n int primary key, g int as (n + 1) stored, foreign key (n) references p (k))",
		"set foreign_key_checks = 0", "insert into t (n) values (1)", "set foreign_key_checks = 1")
	f.outdate("t")
	f.exec("alter table t comment ''")
}

func TestARebuildJudgesOnlyWhatItsNewValuesDoToTheChecks(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (n int primary key, g int as (n + 1) stored, s char(3), check (g > 0), check (s >= 0), check (g > s), check (g > 9) not enforced)",
		"set sql_mode = ''", "insert into t (n, s) values (1, 'a')", "set sql_mode = default")
	f.outdate("t")
	f.redescribe("t", func(t *catalog.Table) { // as if this one too had another answer now
		t.Checks[1] = catalog.Check{Name: t.Checks[1].Name, Expression: "(`n` > 1)", Enforced: true}
	})
	f.exec("alter table t comment ''")
	f.expect("select g from t", "1")
}

func TestAKeyIsCheckedEvenIfTheSecondStaleTableStopsComputing(t *testing.T) {
	f := newFixture(t)
	f.exec("create table p (n int primary key, g int as (n + 1) stored, key (g))", "insert into p (n) values (1)",
		"create table c (n int, g int as (n + 1) stored, foreign key (g) references p (g))", "insert into c (n) values (1)")
	f.outdate("p")
	f.outdate("c")
	f.exec("alter table p comment ''")
	f.expect("alter table c modify g int", "error 1452")
}

func TestARebuildThatChecksNoKeyHoldsNoWriterOff(t *testing.T) {
	f := newFixture(t)
	f.exec("create table p (n int primary key, g int as (n + 1) stored, key (g))", "create table c (k int, foreign key (k) references p (g))")
	f.outdate("p")
	f.expect("alter table p force, lock = none", "error 1846")
	f.exec("set foreign_key_checks = 0", "alter table p force, lock = none")
}

func outdatedKey(t *testing.T) *fixture {
	f := newFixture(t)
	f.exec("create table p (n int primary key, g int as (n + 1) stored, key (g))", "insert into p (n) values (1), (5)",
		"create table c (n int, g int as (n + 1) stored, foreign key (g) references p (g))", "insert into c (n) values (1)")
	f.outdate("p")
	f.outdate("c")
	return f
}

func TestARebuiltChildIsNotJudgedByItsParentsOldValues(t *testing.T) {
	f := outdatedKey(t)
	f.exec("alter table c comment ''")
	for _, write := range []string{"insert into c (n) values (5)", "insert into c (n) values (6)", "insert ignore into c (n) values (5)", "update c set n = 6"} {
		f.expect(write, "error 1235")
	}
	f.exec("insert into c (n) values (null)", "alter table p comment ''", "insert into c (n) values (5)")
	f.expect("insert into c (n) values (6)", "error 1452")
}

func TestAStaleChildIsRepairedByItsParentsNewValues(t *testing.T) {
	f := outdatedKey(t)
	f.exec("alter table p comment ''")
	f.expect("update c set n = 6", "error 1452")
	f.exec("update c set n = 5", "alter table c comment ''")
}

func TestAStaleChildIsNotJudgedByItsParentsOldValues(t *testing.T) {
	f := outdatedKey(t)
	f.expect("update c set n = 6", "error 1235")
	f.expect("update c set n = 5", "error 1235")
	f.exec("set foreign_key_checks = 0", "update c set n = 5", "set foreign_key_checks = 1", "alter table c comment ''", "alter table p comment ''")
}

// The old value of g for 1 is its new value for 2.
func TestARepairDoesNotHideANewKeyBehindAnOldValue(t *testing.T) {
	for _, c := range []struct{ rebuilt, stale, refusal string }{{"p", "c", "error 1452"}, {"c", "p", "error 1235"}} {
		f := outdatedKey(t)
		f.exec("alter table " + c.rebuilt + " comment ''")
		f.expect("update "+c.stale+" set n = 2 where n = 1", c.refusal)
		f.exec("alter table " + c.stale + " comment ''")
		f.verify()
	}
}

func TestARebuiltEndOfAKeyStaysGeneratedUntilTheOtherIsRebuilt(t *testing.T) {
	for _, order := range [][2]string{{"p", "c"}, {"c", "p"}} {
		f := outdatedKey(t)
		f.exec("alter table " + order[0] + " comment ''")
		f.expect("alter table "+order[0]+" modify g int", "error 1235")
		f.exec("alter table "+order[0]+" add x int", "alter table "+order[1]+" comment ''", "alter table "+order[0]+" modify g int")
		f.expect("delete from p where n = 1", "error 1451")
	}
}

// One end of the key has its new values and the other its old, so a search would find no children.
func TestAParentDoesNotLoseItsChildrenBetweenTwoRebuilds(t *testing.T) {
	for _, order := range [][2]string{{"p", "c"}, {"c", "p"}} {
		for action, afterwards := range map[string]string{"restrict": "1", "cascade": "0"} {
			f := newFixture(t)
			f.exec("create table p (n int primary key, g int as (n + 1) stored, key (g))", "insert into p (n) values (1)",
				"create table c (n int, g int as (n + 1) stored, foreign key (g) references p (g) on delete "+action+")", "insert into c (n) values (1)")
			f.outdate("p")
			f.outdate("c")
			f.exec("alter table " + order[0] + " comment ''")
			f.expect("delete from p where n = 1", "error 1235")
			f.expect("update p set n = 5 where n = 1", "error 1235")
			f.exec("alter table "+order[1]+" comment ''", "delete ignore from p where n = 1")
			f.expect("select count(*) from p", afterwards)
			f.expect("select count(*) from c", afterwards)
		}
	}
}

// inheritKey gives c a foreign key from its column g to that of p, with no regard for their kinds, as release 0.1.0 did.
func (f *fixture) inheritKey(actions string) {
	f.exec("alter table c add constraint fk foreign key (n) references p (n) " + actions)
	toG := func(keys []catalog.ForeignKey) { keys[0].Columns, keys[0].ParentColumns = []string{"g"}, []string{"g"} }
	f.redescribe("c", func(t *catalog.Table) { toG(t.ForeignKeys) })
	f.editEntry("p", func(e *catalog.Entry) { toG(e.Children) })
}

func TestAnInheritedKeyOnAVirtualColumnHolds(t *testing.T) {
	for _, kinds := range [][2]string{{"virtual", "stored"}, {"stored", "virtual"}, {"virtual", "virtual"}} {
		for _, action := range []string{"restrict", "cascade"} {
			f := newFixture(t)
			f.exec("create table p (n int primary key, m int, g int as (m + 1) "+kinds[0]+", key (g))", "insert into p (n, m) values (1, 1), (2, 2)",
				"create table c (n int, m int, g int as (m + 1) "+kinds[1]+", key (g))", "insert into c (n, m) values (1, 1)")
			f.inheritKey("on delete " + action)
			f.exec("alter table c comment 'rebuilt', force")
			f.expect("update p set m = 7 where n = 1", "error 1451")
			f.expect("update c set m = 7", "error 1452")
			f.exec("delete from p where n = 2", "delete ignore from p where n = 1")
			left := map[string]string{"restrict": "1 | 1", "cascade": "0 | 0"}[action]
			f.expect("select count(*), (select count(*) from c) from p", left)
		}
	}
}

func TestAnInheritedActionThatAGeneratedColumnCannotTakeRestricts(t *testing.T) {
	for _, kind := range []string{"virtual", "stored"} {
		for _, actions := range []string{"on update cascade", "on update set null", "on delete set null"} {
			f := newFixture(t)
			f.exec("create table p (n int primary key, g int, key (g))", "insert into p values (1, 2), (2, 3)",
				"create table c (n int, m int, g int as (m + 1) "+kind+", key (g))", "insert into c (n, m) values (1, 1)")
			f.inheritKey(actions)
			f.redescribe("c", func(t *catalog.Table) { t.Semantics, t.Columns[2].Generated = 0, "(greatest(`m` + 1, '0'))" })
			f.exec("alter table c comment 'rebuilt', force", "insert into c (m) values (1)")
			f.expect("update p set g = 7 where n = 1", "error 1451")
			f.expect("delete from p where n = 1", "error 1451")
			f.exec("update p set g = 7 where n = 2", "delete from p where n = 2")
			f.expect("select count(*) from c join p using (g)", "2")
			f.verify()
		}
	}
}
