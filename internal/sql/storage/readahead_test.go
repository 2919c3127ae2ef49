package storage_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/lab/simstore"
)

func TestASubstringFetchesOnlyItsChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := simstore.New(simstore.NewMemory(), 1)
		t.Cleanup(store.Close)
		f := newFixtureOn(t, store.Bucket("node"))
		f.exec("create table t (id int primary key, b longblob, s longtext)", "set @s = repeat('é0123456789ab', 10000)",
			"set @b = left(cast(repeat(@s, 50) as binary), 3 << 21)", "insert into t values (1, @b, @s)")
		for e, chunks := range map[string]int64{
			"left($b, 4)": 1, "right($b, 4)": 1, "mid($b, 2097153, 9)": 1, "left($b, 2097152)": 1, "substring($b, -5)": 1, "substring($b, -9, 2)": 1,
			"substring($b, 6291456, 9)": 1, "substring($b, 2097152, 2)": 2, "substring($b, 2097153)": 2, "right($b, 2097153)": 2,
			"left($b, 1e12)": 3, "right($b, 7000000)": 3, "substring($s, 14, 3)": 1, "right($s, 13)": 1,
			"left($b, 0)": 0, "right($b, -1)": 0, "left($b, null)": 0, "substring($b, 0)": 0, "substring($b, 6291457)": 0,
			"substring($b, -6291457)": 0, "substring($b, 5, -1)": 0, "substring($b, 1e12, 1e12)": 0,
		} {
			query := "select md5(" + e + ") from t"
			before := store.Stats().ByKind["blob"]
			f.expect(strings.ReplaceAll(query, "$", ""), f.answer(strings.ReplaceAll(query, "$", "@")))
			after := store.Stats().ByKind["blob"]
			if gets, bytes := after.Gets-before.Gets, after.BytesOut-before.BytesOut; gets != chunks || bytes > chunks*(base.ChunkBytes+codec.EnvelopeBytes) {
				t.Errorf("%s took %d requests and %d bytes, want %d chunks", e, gets, bytes, chunks)
			}
		}
	})
}

func TestAScanReadsColdLargeValuesAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rows, trip = 200, 125 * time.Millisecond
		store := simstore.New(simstore.NewMemory(), 1)
		t.Cleanup(store.Close)
		f := newFixtureOn(t, store.Bucket("node"))
		const image = "cast(repeat(lpad(id, 7, '0'), 10000) as binary)"
		f.exec("create table t (id int primary key, image longblob)")
		f.load("t", rows, func(i int) string { return fmt.Sprintf("%d, repeat('%07d', 10000)", i, i) })
		store.SetFaults(simstore.Faults{Latency: simstore.Fixed(trip)})
		for _, c := range []struct {
			query               string
			mostGets, mostTrips int64
		}{
			{"select id, md5(image) from t", rows, 10},
			{"select image from t", rows, 10},
			{"select length(image), image from t", rows, 10},
			{"select left(image, 7) from t", rows, 10},
			{"select sum(crc32(image)) from t", rows, 10},
			{"select id from t where crc32(image) % 3 = 0", rows, 10},
			{"select md5(image) from t where id % 10 = 0", 20, 4},
			{"select image from t order by id % 7, id limit 30", 30, 5},
			{"select md5(image) from t limit 1", 1, 2},
			{"select md5(image) from t limit 5", 10, 5},
			{"select md5(image) from t where exp(id * 100) > 0 limit 5", 10, 5}, // a later row overflows
			{"select if(id % 50 = 0, md5(image), '') from t", 4, 5},
			{"select sum(length(image)) from t", 0, 1},
		} {
			want := f.answer(strings.ReplaceAll(c.query, "image", image))
			began, before := time.Now(), blobTraffic(store)[0]
			got := f.answer(c.query)
			gets, trips := blobTraffic(store)[0]-before, int64(time.Since(began)/trip)
			t.Logf("%s: %d requests, %d trips", c.query, gets, trips)
			if got != want || strings.HasPrefix(got, "error") || gets > c.mostGets || trips > c.mostTrips {
				t.Errorf("got %.50q, want %.50q within %d requests and %d trips", got, want, c.mostGets, c.mostTrips)
			}
		}
	})
}
