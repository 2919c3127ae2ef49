package importer_test

import (
	"net/http/httptest"
	"strings"
	"testing"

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
	put("export/metadata", "not SQL")
	put("export/below/other.sql", "not SQL")
	f.must(f.newImport(importer.Config{}, "s3://dumps/export/"+settings).Run(t.Context()))
	f.expect("select sum(id) from shop.t", "3")

	put("export/metadata.partial", "")
	for name, want := range map[string]string{"export/": "has not finished", "export": "is not an object", "nothing/": "has no .sql files"} {
		if _, err := importer.New(t.Context(), importer.Config{Paths: []string{"s3://dumps/" + name + settings}}); err == nil || !strings.Contains(err.Error(), want) {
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
