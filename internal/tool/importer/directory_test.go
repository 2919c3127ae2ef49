package importer_test

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/tool/importer"
)

type directory map[string]string

// gone takes a file out of a directory.
const gone = "no such file"

func (d directory) with(changes directory) directory {
	changed := maps.Clone(d)
	maps.Copy(changed, changes)
	return changed
}

func (f *fixture) importDirectory(files directory, cfg importer.Config) error {
	dir := f.TempDir()
	for name, text := range files {
		if text != gone {
			f.must(os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
			f.must(os.Rename(f.write(filepath.Base(name), text), filepath.Join(dir, name)))
		}
	}
	cfg.Connect, cfg.Database, cfg.Paths = f.connect, "shop", []string{dir}
	im, err := importer.New(f.Context(), cfg)
	if err != nil {
		return err
	}
	return im.Run(f.Context())
}

const (
	photos    = "CREATE TABLE `photos` (`id` int NOT NULL AUTO_INCREMENT, `title` text, `size` int GENERATED ALWAYS AS (length(`title`)) VIRTUAL, PRIMARY KEY (`id`));\n"
	allPhotos = "select group_concat(id, '=', coalesce(title, 'null') order by id separator '|') from shop.photos"
	exported  = "0=D:\\new \"a\",\tb\nc\x00|1=null|2=\\N|3="
	loadData  = "/*!40101 SET NAMES binary*/;\nLOAD DATA LOCAL INFILE 'old.photos.00000.dat' REPLACE INTO TABLE `photos` CHARACTER SET binary " +
		`FIELDS TERMINATED BY ',' ENCLOSED BY '"' ESCAPED BY '\\' LINES STARTING BY '' TERMINATED BY '\n' ` + "(`id`,@title) SET `title`=CONVERT(@title USING UTF8MB4);\n"
	quotedRows = `0,"D:\\new \"a\",` + "\t" + `b\nc\0"` + "\n" + `1,\N` + "\n" + `2,"\\N"` + "\n" + `3,""` + "\n"
)

var (
	schemaOnly = directory{"metadata": finished, "old-schema-create.sql": "CREATE DATABASE `old`;\n", "old.photos-schema.sql": photos}
	byDumpling = schemaOnly.with(directory{"old.photos.000000000.csv": strings.ReplaceAll("\"id\",\"title\"\n"+quotedRows, "\n", "\r\n")})
	byMydumper = schemaOnly.with(directory{"old.photos.00000.sql": loadData, "old.photos.00000.dat.gz": quotedRows})
	byTab      = directory{
		"a_view.sql": "CREATE VIEW a_view AS SELECT id FROM photos;\n",
		"photos.sql": "SET SQL_MODE='';\n" + photos + "CREATE TRIGGER g BEFORE INSERT ON photos FOR EACH ROW SET NEW.title = 'x';\n",
		"photos.txt": "0\tD:\\\\new \"a\",\\\tb\\\nc\\0\t16\n1\t\\N\t\\N\n2\t\\\\N\t2\n3\t\t0\n",
	}
)

func TestRowsThatADirectoryKeepsAsTextAreLoaded(t *testing.T) {
	f := newFixture(t)
	for name, files := range map[string]directory{
		"Dumpling":         byDumpling,
		"mydumper":         byMydumper.with(directory{"metadata": "[`old`.`photos`]\nrows = 4\n" + finished}),
		"mysqldump --tab":  byTab,
		"files of no rows": byDumpling.with(directory{".DS_Store": "x", "._old.photos-schema.sql": "\x00", "SHA256SUMS": "x", "dump.log": "x", "old.photos-checksum": "1"}),
	} {
		if err := f.importDirectory(files, importer.Config{}); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		f.expect(allPhotos+" -- "+name, exported)
		f.exec("drop database if exists shop")
	}
	f.must(f.importDirectory(schemaOnly.with(directory{"old.photos.0.csv": `"id","title"` + "\n" + `1,"D:\shoots"` + "\n"}), importer.Config{Escapes: importer.None}))
	f.expect(allPhotos, `1=D:\shoots`)
}

// notes returns a directory of mysqldump --tab.
func notes(rows string) directory {
	return directory{"notes.sql": "CREATE TABLE `notes` (`id` int, `s` text);\n", "notes.txt": rows}
}

func TestValuesThatLookLikeOptionsOfMysqldumpAreLoaded(t *testing.T) {
	f := newFixture(t)
	const all = "select group_concat(s order by id separator '|') from shop.notes"
	f.must(f.importDirectory(notes("1\t\"Fern\"\n2\tNULL\n3\tMoss\r\n4\t\\N\n"), importer.Config{}))
	f.expect(all, "\"Fern\"|NULL|Moss\r")
	for _, value := range []string{`"Fern"`, "NULL", "Moss\r"} {
		f.must(f.importDirectory(notes("1\t"+value+"\n"), importer.Config{Replace: true, Escapes: importer.MySQLEscapes}))
		f.expect(all, value)
	}
}

// MySQL writes the bytes of a BIT with no escapes.
func TestBitsThatLookLikeSeparatorsAreLoaded(t *testing.T) {
	f := newFixture(t)
	f.must(f.importDirectory(directory{
		"one.sql": "CREATE TABLE `one` (`b` bit(8));\n", "one.txt": "\n\n\t\n\\\n\\N\n",
		"two.sql": "CREATE TABLE `two` (`w` bit(15) NOT NULL, `b` bit(1));\n", "two.txt": "\\0\t\x01\n",
	}, importer.Config{}))
	f.expect("select group_concat(coalesce(b + 0, 'null') order by b) from shop.one", "null,9,10,92")
	f.expect("select concat(hex(w), '|', b + 0) from shop.two", "5C30|1")
}

func TestADirectoryWithAFileThatIsNotLoadedReplacesNothing(t *testing.T) {
	f := newFixture(t)
	f.exec("create database shop; use shop; " + photos + "insert into photos (id, title) values (7, 'kept')")
	rows := func(text string) directory { return schemaOnly.with(directory{"old.photos.0.csv": text}) }
	for refusal, files := range map[string]directory{
		"old.photos.0.parquet":           schemaOnly.with(directory{"old.photos.0.parquet": "PAR1"}),
		"old.photos.0.csv.snappy":        schemaOnly.with(directory{"old.photos.0.csv.snappy": "x"}),
		"old.photos.0.SQL":               schemaOnly.with(directory{"old.photos.0.SQL": "x"}),
		"old.photos-schema.sql.1":        schemaOnly.with(directory{"old.photos-schema.sql.1": "x"}),
		"data/old.photos.0.sql is in a":  schemaOnly.with(directory{"data/old.photos.0.sql": "x"}),
		"lacks old.other-schema.sql":     schemaOnly.with(directory{"old.other.0.csv": "\"id\"\n1\n"}),
		"do with old.photos.00000.dat":   byMydumper.with(directory{"old.photos.00000.sql": gone}),
		"lacks old.photos.00000.dat":     byMydumper.with(directory{"old.photos.00000.dat.gz": gone}),
		"only as mydumper writes it":     byMydumper.with(directory{"old.photos.00000.sql": strings.Replace(loadData, "STARTING BY ''", "STARTING BY '>'", 1)}),
		"wrote 5 rows":                   byMydumper.with(directory{"metadata": "[`old`.`photos`]\nrows = 5\n" + finished}),
		"do with other.txt":              byTab.with(directory{"other.txt": "1\n"}),
		"lacks other.txt":                byTab.with(directory{"other.sql": "CREATE TABLE other (n int);\n"}),
		"has 1 fields for 3":             byTab.with(directory{"photos.txt": "1,a,1\n"}),
		"cut short":                      byTab.with(directory{"photos.txt": "1\ta\t1"}),
		"with --lines-terminated-by":     notes("1\tFern\r\n2\t\\N\r\n"),
		"with --fields-enclosed-by":      notes("1\t\"Fern\"\n2\t\\N\n"),
		"with --fields-escaped-by":       notes("1\tFern\n2\tNULL\n"),
		"the file is empty":              rows(""),
		"must name columns":              rows("1,\"Fern\"\n"),
		"give --escapes none":            rows("\"id\",\"title\"\n1,\"D:\\shoots\"\n"),
		"again without --csv-null-value": rows("\"id\",\"title\"\n1,NULL\n"),
	} {
		if err := f.importDirectory(files, importer.Config{Replace: true}); err == nil || !strings.Contains(err.Error(), refusal) {
			t.Errorf("want %q, got %v", refusal, err)
		}
		f.expect(allPhotos+" -- "+refusal, "7=kept")
	}
	f.expectDatabases("shop")
}

func TestRowsThatLookLikeCommentsAreNotTakenForADump(t *testing.T) {
	f := newFixture(t)
	f.expectRefusal(f.newImport(importer.Config{}, f.write("photos.sql", photos), f.write("photos.txt", "#fff\twhite\n")).Run(t.Context()), "photos.txt", 1)
}

func TestEveryPlainFormOfInsertLoads(t *testing.T) {
	f := newFixture(t)
	const text = "CREATE TABLE t (value int);\nINSERT t VALUES (1);\nINSERT HIGH_PRIORITY t ( value ) VALUE (2);\nREPLACE `t`VALUES(3);\nINSERT IGNORE t VALUES (4);\n"
	f.must(f.newImport(importer.Config{}, f.write("t.sql", text)).Run(t.Context()))
	f.expect("select group_concat(value order by value) from shop.t", "1,2,3,4")
}
