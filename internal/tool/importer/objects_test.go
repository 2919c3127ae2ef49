package importer_test

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/lab/simstore/service"
	"github.com/varvedb/varve/internal/objstore/stores"
	"github.com/varvedb/varve/internal/tool/importer"
)

// serveObjects returns what follows an object's name in its URL, and a function that stores or replaces an object of the bucket dumps.
func (f *fixture) serveObjects() (settings string, put func(name, text string)) {
	f.Setenv("AWS_ACCESS_KEY_ID", "access")
	f.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	store := simstore.New(simstore.NewMemory(), 1)
	server := httptest.NewServer(service.NewHandler(store))
	f.Cleanup(func() {
		server.Close()
		store.Close()
	})
	settings = "?endpoint=" + server.URL
	bucket, err := stores.Open(f.Context(), "s3://dumps"+settings)
	f.must(err)
	return settings, func(name, text string) {
		f.must(bucket.Delete(f.Context(), []string{name}))
		f.must(bucket.Create(f.Context(), name, []byte(text)))
	}
}

func TestADumpOfSeveralRangesIsReadFromAStore(t *testing.T) {
	f := newFixture(t)
	settings, put := f.serveObjects()
	put("a/shop.sql", strings.Repeat("\n", 16<<20-20_000)+dump(2000, nil)) // the first range ends among the rows
	f.must(f.newImport(importer.Config{}, "s3://dumps/a/shop.sql"+settings).Run(t.Context()))
	f.expect("select concat(count(*), ' ', sum(id)) from shop.t", "2000 1999000")
}

func TestMydumpersDirectoryIsReadFromAStore(t *testing.T) {
	f := newFixture(t)
	settings, put := f.serveObjects()
	put("export/old.t.00000.sql", "INSERT INTO t VALUES (1),(2);\n")
	put("export/old.t-schema.sql", "CREATE TABLE t (id int primary key);\n")
	put("export/metadata", finished)
	put("export-2/other.sql", "not SQL")
	f.must(f.newImport(importer.Config{}, "s3://dumps/export/"+settings).Run(t.Context()))
	f.expect("select sum(id) from shop.t", "3")

	put("export/metadata.partial", "")
	put("outer/below/other.sql", "not SQL")
	put("packed/old.t-schema.sql", "CREATE TABLE t (id int primary key);\n")
	put("packed/old.t.0.parquet", "PAR1")
	put("packed/metadata", finished)
	for name, want := range map[string]string{"outer/": "below/other.sql is in a subdirectory", "packed/": "old.t.0.parquet", "export/": "has not finished", "export": "is not an object", "nothing/": "has no .sql files"} {
		if _, err := importer.New(t.Context(), importer.Config{ListingLag: time.Millisecond, Paths: []string{"s3://dumps/" + name + settings}}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnObjectThatIsReplacedIsNotImported(t *testing.T) {
	f := newFixture(t)
	settings, put := f.serveObjects()
	put("shop.sql", dump(10, nil))
	im := f.newImport(importer.Config{}, "s3://dumps/shop.sql"+settings)
	put("shop.sql", dump(20, nil))
	if err := im.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "changed or replaced") {
		t.Errorf("got %v", err)
	}
	f.expectDatabases("")
}

// mockObject is what a mock store says, in one listing or one reply.
type mockObject struct{ name, text, etag, encryption string }

// mockStore calls list and get with the number of the request of that kind, from 0. It returns the settings of its URLs.
func (f *fixture) mockStore(list func(n int64) []mockObject, get func(name string, n int64) mockObject) string {
	f.Setenv("AWS_ACCESS_KEY_ID", "access")
	f.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	var lists, gets atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("list-type") {
			o := get(path.Base(r.URL.Path), gets.Add(1)-1)
			w.Header().Set("ETag", `"`+o.etag+`"`)
			w.Header().Set("X-Amz-Server-Side-Encryption", o.encryption)
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(o.text))
			return
		}
		w.Header().Set("Content-Type", "application/xml")
		fmt.Fprint(w, "<ListBucketResult><IsTruncated>false</IsTruncated>")
		for _, o := range list(lists.Add(1) - 1) {
			if o.name > r.URL.Query().Get("start-after") {
				fmt.Fprintf(w, `<Contents><Key>%s</Key><Size>%d</Size><ETag>"%s"</ETag><LastModified>2027-01-04T09:30:00Z</LastModified></Contents>`, o.name, len(o.text), o.etag)
			}
		}
		fmt.Fprint(w, "</ListBucketResult>")
	}))
	f.Cleanup(server.Close)
	return "?endpoint=" + server.URL
}

func TestAnObjectIsImportedUndamagedAndInOneVersionOrNotAtAll(t *testing.T) {
	f := newFixture(t)
	const right, wrong = "CREATE TABLE t (n int); INSERT INTO t VALUES (1000);", "CREATE TABLE t (n int); INSERT INTO t VALUES (9000);"
	sum, noSum := fmt.Sprintf("%x", md5.Sum([]byte(right))), strings.Repeat("ab", 16)
	always := func(int64) bool { return true }
	for name, c := range map[string]struct {
		listed, other mockObject
		givesOther    func(n int64) bool
		refusal       string
	}{
		"the first read is damaged":   {mockObject{etag: sum}, mockObject{text: wrong, etag: sum}, func(n int64) bool { return n == 0 }, ""},
		"the second, with no sum":     {mockObject{etag: "a-2"}, mockObject{text: wrong, etag: "a-2"}, func(n int64) bool { return n == 1 }, ""},
		"every second one":            {mockObject{etag: "a-2"}, mockObject{text: wrong, etag: "a-2"}, func(n int64) bool { return n%2 == 0 && n < 5 }, ""},
		"every read is damaged":       {mockObject{etag: sum}, mockObject{text: wrong, etag: sum}, always, "checksum"},
		"the listing hides a new one": {mockObject{etag: "a-2"}, mockObject{text: wrong, etag: "b-2"}, always, "changed or replaced"},
		"the ETag only looks an MD5":  {mockObject{etag: noSum}, mockObject{text: right, etag: noSum, encryption: "aws:kms"}, always, ""},
	} {
		c.listed.name, c.listed.text = "shop.sql", right
		settings := f.mockStore(func(int64) []mockObject { return []mockObject{c.listed} }, func(_ string, n int64) mockObject {
			if c.givesOther(n) {
				return c.other
			}
			return c.listed
		})
		f.exec("drop database if exists shop")
		err := f.newImport(importer.Config{}, "s3://dumps/shop.sql"+settings).Run(t.Context())
		if c.refusal == "" {
			f.must(err)
			f.expect("select n from shop.t -- "+name, "1000")
			continue
		}
		f.expectDatabases("")
		if err == nil || !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// This metadata counts no rows, so only a later listing shows that a file is missing.
func TestADirectoryIsListedUntilItStaysTheSame(t *testing.T) {
	f := newFixture(t)
	all := []mockObject{
		{name: "metadata", text: finished},
		{name: "old.t-schema.sql", text: "CREATE TABLE t (n int);\n"},
		{name: "old.t.00000.sql", text: "INSERT INTO t VALUES (1);\n"},
		{name: "old.t.00001.sql", text: "INSERT INTO t VALUES (2);\n"},
	}
	var reading atomic.Bool
	importWith := func(listsAll func(n int64) bool) error {
		settings := f.mockStore(func(n int64) []mockObject {
			if listsAll(n) {
				return all
			}
			return all[:3]
		}, func(name string, _ int64) mockObject {
			reading.Store(true)
			return all[slices.IndexFunc(all, func(o mockObject) bool { return o.name == name })]
		})
		return f.newImport(importer.Config{}, "s3://dumps/"+settings).Run(t.Context())
	}
	f.expectRefusal(importWith(func(int64) bool { return reading.Load() }), "metadata", 1)
	f.expectDatabases("")
	f.must(importWith(func(n int64) bool { return n >= 2 }))
	f.expect("select sum(n) from shop.t", "3")
}

func TestAnObjectThatHasJustBeenReplacedIsNotImportedAsItWas(t *testing.T) {
	f := newFixture(t)
	const lag = 5 * time.Second
	replaced := time.Now()
	var begun atomic.Bool // however slow the machine, the import begins with the old object
	current := func(string, int64) mockObject {
		if !begun.Load() || time.Since(replaced) < lag {
			return mockObject{name: "shop.sql", text: "CREATE TABLE yesterday (n int);", etag: "a-2"}
		}
		return mockObject{name: "shop.sql", text: "CREATE TABLE today (n int);", etag: "b-2"}
	}
	im := f.newImport(importer.Config{}, "s3://dumps/shop.sql"+f.mockStore(func(int64) []mockObject { return []mockObject{current("", 0)} }, current))
	im.ListingLag = lag
	begun.Store(true)
	if err := im.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "changed or replaced") {
		t.Errorf("got %v", err)
	}
	f.expectDatabases("")
}
