package storage_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

func (f *fixture) spilledBytes() int64 {
	used, written := f.engine.Spill().Stats()
	if used != 0 {
		f.t.Errorf("%d bytes are still on disk", used)
	}
	return written
}

func TestSortAndGroupOutgrowMemory(t *testing.T) {
	const rows, rowBytes = 3000, sqltest.WorkBytes / 2000
	f := newFixture(t)
	f.exec("create table t (id int primary key)")
	f.load("t", rows, func(i int) string { return fmt.Sprint(i) })
	wide := fmt.Sprintf("(select id, repeat(lpad(id, 8, '0'), %d) pad from t limit %d) wide", rowBytes/8, rows)
	for query, want := range map[string]string{
		"select count(*), sum(right(pad, 8)) from (select pad from @ order by -id limit 1000000) sorted": "3000 | 4501500",
		"select count(*), sum(right(pad, 8)) from (select max(pad) pad from @ group by -id) grouped":     "3000 | 4501500",
	} {
		before := f.spilledBytes()
		f.expect(strings.Replace(query, "@", wide, 1), want)
		if spilled := f.spilledBytes() - before; spilled < sqltest.WorkBytes || spilled > 2*rows*rowBytes {
			t.Errorf("%d bytes were spilled: %s", spilled, query)
		}
	}
}

func TestEveryTypeSurvivesSpilling(t *testing.T) {
	f := newFixture(t)
	f.exec(`create table t (id int primary key, a tinyint, b bigint unsigned, c float, d double, e decimal(30,10), f date, g datetime(6), h timestamp(3) null,
			i time(6), j year, k enum('x','y'), l set('x','y'), m bit(9), n char(3), o varbinary(9), p json, q point)`,
		`insert into t values (1, -128, 18446744073709551615, 1.5, -1e300, -12345678901234567890.05, '0001-01-01', '9999-12-31 23:59:59.999999', '2021-11-07 06:30:00.123',
			'-838:59:59', 2155, 'y', 'x,y', 511, 'é', x'00ff', '{"a": [1, 1.0, true, null, "s", 9007199254740993], "b": {}}', point(1, 2))`,
		"insert into t (id) values (2), (3)", "set time_zone = 'America/New_York'")
	const query = "select *, unix_timestamp(h), json_type(doc->'$[0]'), json_type(doc->'$[1]') from (select *, json_array(e, g) doc from t limit 9) x order by -id"
	want := f.answer(query)
	f.engine.SetOperatorBytes(1)
	f.expect(query, want)
	if f.spilledBytes() == 0 || strings.HasPrefix(want, "error") {
		t.Errorf("nothing was spilled: %s", want)
	}
}

func TestLargeValuesAreNotFetchedToBeSpilled(t *testing.T) {
	store := simstore.New(simstore.NewMemory(), 1)
	t.Cleanup(store.Close)
	f := newFixtureOn(t, store.Bucket("node"))
	f.exec("create table t (id int primary key, image longblob)")
	f.load("t", 5, func(i int) string { return fmt.Sprintf("%d, repeat('%[1]d', 100000)", i) })
	f.crash()
	f.engine.SetOperatorBytes(1)
	before := blobTraffic(store)
	f.expect("select left(image, 3) from (select id, image, row_number() over (order by -id) n from t) x where n = 2", "444")
	if gets := blobTraffic(store)[0] - before[0]; gets != 1 || f.spilledBytes() == 0 {
		t.Errorf("%d blobs were fetched", gets)
	}
}
