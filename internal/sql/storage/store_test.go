package storage_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
)

func TestColdRowsAreFetchedTogether(t *testing.T) {
	onSlowStore(t, func(f *fixture, store *simstore.Store) {
		const rows, groups = 20_000, 20
		padding := make([]byte, 800)
		f.exec("create table wide (id int primary key, k int, r int, padding blob, key (k, r))")
		f.load("wide", rows, func(i int) string {
			rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(padding)
			return fmt.Sprintf("%d, %d, %d, x'%x'", i, i%groups, rand.Int32(), padding)
		})
		f.checkpoint()
		store.SetFaults(simstore.Faults{Latency: simstore.Fixed(125 * time.Millisecond)})
		cold := func(query, want string) (time.Duration, int64) {
			f.crash()
			f.exec("select * from wide where id = 1") // opens the database, and reads the top of the tree
			began, requests := time.Now(), store.Stats().ByKind["pack"].Gets
			f.expect(query, want)
			return time.Since(began), store.Stats().ByKind["pack"].Gets - requests
		}
		wait, requests := cold("select sum(length(padding)) from wide where k = 3", fmt.Sprint(800*rows/groups))
		t.Logf("1,000 scattered rows: %v, %d requests", wait, requests)
		if wait > time.Second {
			t.Error("too slow")
		}
		wait, requests = cold("select length(padding) from wide where k = 3 limit 1", "800")
		t.Logf("LIMIT 1: %v, %d requests", wait, requests)
		if requests > 6 {
			t.Error("too many requests")
		}
		wait, requests = cold("select length(padding) from wide where k = 3 limit 5", "800\n800\n800\n800\n800")
		t.Logf("LIMIT 5: %v, %d requests", wait, requests)
		if requests > 12 || wait > 750*time.Millisecond {
			t.Error("too many requests, or too slow")
		}
		wait, requests = cold("select count(id), count(r) from wide where k = 3", "1000 | 1000")
		t.Logf("from the index alone: %v, %d requests", wait, requests)
		if requests > 6 {
			t.Error("too many requests")
		}
	})
}

func TestColdKeysOfAnInsertAreCheckedTogether(t *testing.T) {
	onSlowStore(t, func(f *fixture, store *simstore.Store) {
		const rows, added = 10_000, 100
		f.exec("create table wide (id int primary key, code char(64) unique, padding blob)")
		f.load("wide", rows, func(i int) string {
			padding := make([]byte, 400)
			rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(padding)
			return fmt.Sprintf("%d, '%x', x'%x'", 2*i, padding[:32], padding)
		})
		f.checkpoint()
		store.SetFaults(simstore.Faults{Latency: simstore.Fixed(125 * time.Millisecond)})
		forms := []string{
			"insert into wide values #",
			"insert /* parsed */ into wide (id, code, padding) values #",
			"insert into wide (code, id) select code, id from staged",
			"insert into wide select * from staged where exists (select * from wide where id = 2)",
			`load data local infile 'staged' into table wide fields terminated by ',' enclosed by "'" lines starting by '(' terminated by ')'`,
		}
		for round, form := range forms {
			var tuples []string
			for i := range added {
				tuples = append(tuples, fmt.Sprintf("(%d,'%02x%d','')", 2*(i*rows/added+round)+1, 256*i/added, round))
			}
			values := strings.Join(tuples, ", ")
			f.exec("drop table if exists staged", "create table staged like wide", "insert into staged values "+values)
			f.crash()
			loader := f.connectWith(session.Conn{ReadFile: func(string) (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(values)), nil }})
			loader.exec("select * from wide where id = 2")
			began := time.Now()
			loader.exec(strings.Replace(form, "#", values, 1))
			t.Logf("%d scattered rows: %v", added, time.Since(began))
			if time.Since(began) > 1500*time.Millisecond {
				t.Errorf("too slow: %s", form)
			}
		}
		f.expect("select count(*) from wide", fmt.Sprint(rows+len(forms)*added))

		// Rows that are read early give their warnings in their turn, so none if that never comes.
		const failing = "insert into wide (id, code) select if(id < 9000, id + 20, id - 1), concat('w', id, concat(id, 'x') + 0) from staged order by id"
		warnings := func() string {
			f.exec("set sql_mode = ''") // or the first warning would be an error
			f.expect(failing, "error 1062")
			return f.answer("show warnings")
		}
		f.crash()
		if cold, warm := warnings(), warnings(); cold != warm || cold == "" {
			t.Errorf("cold:\n%s\nwarm:\n%s", cold, warm)
		}
	})
}

func TestUpdateWritesOnlyTheIndexesThatChange(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, a int, b varchar(9), c int, key (a), unique (b))", "insert into t values (1, 1, 'b', 1)")
	// Whoever has read the indexes conflicts with any write to them, even of the same bytes.
	reader := f.connect()
	reader.exec("create table other (id int)", "begin", "insert into other values (1)", "select a from t where a = 1", "select b from t where b = 'b'")
	f.exec("update t set c = 2, a = 1, b = 'b' where id = 1")
	reader.exec("commit")
	if n := f.engine.Stats().Restarts; n != 0 {
		t.Errorf("%d restarts", n)
	}
}

func blobTraffic(store *simstore.Store) [2]int64 {
	usage := store.Stats().ByKind["blob"]
	return [2]int64{usage.Gets, usage.Puts}
}

func TestLargeValuesMoveOnlyWhenAskedFor(t *testing.T) {
	store := simstore.New(simstore.NewMemory(), 1)
	t.Cleanup(store.Close)
	f := newFixtureOn(t, store.Bucket("node"))
	f.exec("create table t (id int primary key, image longblob, story longtext, doc json, n int, seen timestamp default now() on update now(), key (n))",
		"begin", "insert into t (id, image, story, doc, n) values (1, repeat('i', 3000000), repeat('é', 50000), json_array(repeat('j', 70000), 7), 0)")
	const digest = "select md5(image), md5(story), doc->'$[1]' from t"
	want := f.answer("select md5(repeat('i', 3000000)), md5(repeat('é', 50000)), 7")
	f.expect(digest, want)
	f.exec("commit")
	f.crash()

	before := blobTraffic(store)
	f.expect("select id, length(image), length(story), image is null from t", "1 | 3000000 | 100000 | 0")
	f.expect("update t set n = n + 1", "ok 1")
	f.expect("update t set n = n", "ok 0")
	f.expect("update t set id = 2", "ok 1")
	f.expect("insert into t (id) values (2) on duplicate key update n = 5", "ok 2")
	f.exec("alter table t modify n varchar(9)", "alter table t drop primary key", "update t set n = 'x'", "create index id on t (id)")
	f.verify()
	if after := blobTraffic(store); after != before {
		t.Errorf("gets and puts of blobs went from %v to %v", before, after)
	}
	f.checkpoint()
	f.crash()
	f.expect(digest, want)
}

func TestLargeValueOutlivesItsRowAndDatabase(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, b longblob)", "insert into t values (1, repeat('x', 100000))",
		"create database e", "create table e.t (id int primary key, b longblob)", "insert into e.t values (1, repeat('y', 100000))",
		"set @v = (select b from t)", "select b into @w from t", "insert into t select 2, b from t", "delete from t where id = 1")
	f.checkpoint()
	f.exec("update e.t set b = @v", "insert into t values (3, @w)")
	f.crash()
	f.expect("select id, b = repeat('x', 100000) from t", "2 | 1\n3 | 1")
	f.expect("select b = repeat('x', 100000) from e.t", "1")
}

// go-mysql-server must treat a value that is not yet fetched like any other.
func TestExpressionsOnLargeValues(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, s longtext, b longblob, j json, key (s(4)))", "set @s = concat('  Ab1,', repeat('xy ', 30000))",
		"set @j = json_object('a', @s, 'n', 1)", "insert into t values (1, @s, @s, @j), (2, @s, @s, @j)")
	inline := strings.NewReplacer("$s", "@s", "$b", "cast(@s as binary)", "$j", "cast(@j as json)")
	stored := strings.NewReplacer("$s", "s", "$b", "b", "$j", "j")
	for e := range strings.SplitSeq("upper($s); lower($s); trim($s); ltrim($s); rtrim($s); reverse($s); substring($s, 3, 5); substring($b, 3, 5); "+
		"left($s, 4); right($b, 4); char_length($s); concat($s, $b); concat_ws('-', $s, $s); replace($s, 'x', 'z'); locate('b1', $s); instr($s, 'b1'); "+
		"hex($b); hex($s); to_base64($b); sha1($b); sha2($s, 256); crc32($b); ascii($s); $s like '%b1%'; $s regexp 'b1'; $s = @s; $b < 'b'; $s in ('a', @s); "+
		"coalesce($s, ''); ifnull($b, ''); if(1, $s, ''); nullif($s, 'a'); case when 1 then $s end; cast($b as char); cast($s as binary); convert($s using latin1); "+
		"lpad($s, 5, 'a'); repeat($s, 2); substring_index($s, ',', 1); strcmp($s, 'a'); greatest($s, ' '); find_in_set('a', $s); quote($s); hex(compress($b)); "+
		"insert($s, 1, 1, 'a'); bit_length($s); $s collate utf8mb4_general_ci; $s + 0; json_quote($s); json_array($s); json_object('k', $s); json_valid($s); "+
		"$j; json_extract($j, '$.a'); json_length($j); json_keys($j); json_set($j, '$.n', 2); json_remove($j, '$.a'); json_type($j); "+
		"json_merge_patch($j, '{}'); $j = $j; cast($j as char); length($j); json_array($j)", "; ") {
		query := "select md5(cast((" + e + ") as char)) from t where id = 1"
		if got, want := f.answer(stored.Replace(query)), f.answer(inline.Replace(query)); got != want {
			t.Errorf("%s: got %s, want %s", e, got, want)
		}
	}
	for _, column := range []string{"s", "b", "j"} {
		f.exec("update t set " + column + " = concat(" + column + ", '') where id = 2") // the same bytes in another blob
		for query, want := range map[string]string{
			"select count(*) from (select distinct @ from t) x":                   "1",
			"select count(*) from t group by @":                                   "2",
			"select count(*) from (select @ from t union select @ from t) x":      "1",
			"select count(*) from t x join t y on x.@ = y.@":                      "4",
			"select count(*) from t where @ in (select @ from t where id = 2)":    "2",
			"select id from t order by @, id desc":                                "2\n1",
			"select length(group_concat(@)) > 1000, length(max(@)) > 1000 from t": "1 | 1",
		} {
			if got := f.answer(strings.ReplaceAll(query, "@", column)); got != want {
				t.Errorf("%s on %s: got %q, want %q", query, column, got, want)
			}
		}
	}
	f.exec("alter table t add column digest char(32) as (md5(b)), add index (digest)", "update t set id = id + 2")
	f.expect("select id, digest = md5(@s) from t where s = @s", "3 | 1\n4 | 1")
	f.verify()
}

func TestRowOfManyMediumValuesFits(t *testing.T) {
	const columns = 100 // of 60 KB each, which is more than a kv.Value holds
	var definitions, values, same []string
	for i := range columns {
		value := fmt.Sprintf("repeat('%03d', 20000)", i)
		definitions, values = append(definitions, fmt.Sprintf("c%d text", i)), append(values, value)
		same = append(same, fmt.Sprintf("c%d = %s", i, value))
	}
	f := newFixture(t)
	f.exec("create table t ("+strings.Join(definitions, ", ")+")", "insert into t values ("+strings.Join(values, ", ")+")")
	f.crash()
	f.expect("select "+strings.Join(same, " and ")+" from t", "1")
}

func TestVerifyFindsCorruption(t *testing.T) {
	for name, corruption := range map[string]func(row, entry kv.Write) kv.Write{
		"lost entry":    func(_, entry kv.Write) kv.Write { return kv.Write{Key: entry.Key} },
		"lost row":      func(row, _ kv.Write) kv.Write { return kv.Write{Key: row.Key} },
		"extra entry":   func(_, entry kv.Write) kv.Write { return kv.Write{Key: kv.Successor(entry.Key), Value: entry.Value} },
		"wrong entry":   func(row, entry kv.Write) kv.Write { return kv.Write{Key: entry.Key, Value: row.Value} },
		"malformed row": func(row, _ kv.Write) kv.Write { return kv.Write{Key: row.Key, Value: kv.NewValue([]byte{0xff})} },
		"stray key":     func(row, _ kv.Write) kv.Write { return kv.Write{Key: []byte("d\x70"), Value: row.Value} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.exec("create table t (id int primary key, s char(1), key (s))", "insert into t values (1, 'a')")
			f.verify()
			snapshot, err := f.db().Latest()
			if err != nil {
				t.Fatal(err)
			}
			defer snapshot.Close()
			var data []kv.Write
			it := snapshot.Scan(t.Context(), kv.Prefix([]byte("d")), kv.Ascending)
			for it.Next() {
				data = append(data, kv.Write{Key: bytes.Clone(it.Key()), Value: it.Value()})
			}
			it.Close()
			if _, err := f.db().Commit(t.Context(), kv.Batch{Writes: []kv.Write{corruption(data[0], data[1])}}); err != nil {
				t.Fatal(err)
			}
			if f.report().Problems == nil {
				t.Error("not found")
			}
		})
	}
}
