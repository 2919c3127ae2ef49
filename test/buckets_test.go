package test

import (
	"database/sql"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

var writeBucket = flag.String("write-bucket", "", "`name` of a bucket to add to testdata/buckets")

// fillBucket is what every old bucket has been through. The pauses let the node
// write two checkpoints, a heat map and archives, and its end leaves log in slots.
// Only the buckets in withNotes have been through the statements on the table notes, and likewise for captions and prints.
var fillBucket = []struct {
	statements string
	pause      time.Duration
	cold       bool // the node is first replaced by one with an empty cache
}{
	{`CREATE DATABASE shop; CREATE USER fern IDENTIFIED BY 'secret'; GRANT ALL ON shop.* TO fern; USE shop; SET cte_max_recursion_depth = 3000;
	CREATE TABLE photos (id INT AUTO_INCREMENT PRIMARY KEY, title VARCHAR(40), price DECIMAL(10,2), taken DATETIME(6), ratio DOUBLE,
		state ENUM('draft', 'live') DEFAULT 'live', camera JSON, image LONGBLOB, UNIQUE (title), KEY by_price (price, taken), CHECK (price >= 0));
	CREATE TABLE sales (photo INT, FOREIGN KEY (photo) REFERENCES photos (id));
	CREATE VIEW dear AS SELECT id FROM photos WHERE price > 1000;
	CREATE TRIGGER dearer AFTER INSERT ON sales FOR EACH ROW UPDATE photos SET price = price + 1000 WHERE id = NEW.photo;
	INSERT INTO photos (title, price, taken, ratio, camera)
		WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3000)
		SELECT CONCAT('Fougère ', i), i / 4, '2026-05-17 06:30:15.5', -1.5, '{"iso": 100}' FROM n;
	CREATE TABLE spilled AS SELECT id, REPEAT(title, 30) AS caption FROM photos; DROP TABLE spilled;
	UPDATE photos SET image = REPEAT('fern', 600000) WHERE id = 1;
	CREATE TABLE notes (id INT PRIMARY KEY, hits INT, body TEXT, facts JSON, scan LONGBLOB);
	INSERT INTO notes SELECT id, 0, REPEAT(title, 30), NULL, NULL FROM photos;
	UPDATE notes SET facts = JSON_OBJECT('day', DATE '2026-05-17', 'price', 10.50), scan = REPEAT('moss', 20000) WHERE id = 1500`, 65 * time.Second, false},
	// The lookups put rows in the heat map. The update waits in a delta page, with its row's blob.
	{`INSERT INTO sales VALUES (7); DELETE FROM photos WHERE id = 2000; ALTER TABLE photos ADD sold INT DEFAULT 5;
	SELECT body FROM notes WHERE id = 700; SELECT body FROM notes WHERE id = 9999; UPDATE notes SET hits = 1 WHERE id = 1500`, 65 * time.Second, true},
	{`INSERT INTO sales VALUES (8); CALL varve.branch('shop', 'staging'); DELETE FROM staging.sales WHERE photo = 7`, 12 * time.Second, false},
	{`CREATE TABLE tags (name VARCHAR(20), PRIMARY KEY (name(3))); INSERT INTO tags VALUES (_utf8mb4 x'6165CC817871'), ('aexq');
	CREATE TABLE captions (id INT PRIMARY KEY, body TEXT, labels JSON, FULLTEXT (body), KEY ((CAST(labels AS CHAR(20) ARRAY))));
	INSERT INTO captions VALUES (1, 'The fougère, a FOUGERE', JSON_ARRAY('fern', -2.50, TRUE, DATE '2026-05-17', TIME '06:30')), (2, 'Straße', '[]');
	SET sql_mode = 'STRICT_TRANS_TABLES'; CREATE TABLE prints (made DATE PRIMARY KEY, printed YEAR, recent BOOL AS (printed IN (24, 99)), KEY (recent));
	INSERT INTO prints (made, printed) VALUES ('1961-00-00', 2024), ('1961-05-00', 1961), ('1961-04-30', 1999);
	INSERT INTO sales VALUES (9)`, 0, false},
}

var (
	withPrints   = []string{"2027-01-partial-dates.zip"}
	withCaptions = append([]string{"2027-01-search.zip"}, withPrints...)
	withNotes    = append([]string{"2027-01-typed-json.zip"}, withCaptions...)
)

// TestWriteBucket is run by hand, whenever a stored format gains a version. With -previous, that build writes the bucket.
func TestWriteBucket(t *testing.T) {
	if *writeRelease != "" {
		writeReleaseBucket(t)
		return
	} else if *writeBucket == "" {
		t.Skip("run with -write-bucket NAME, or -write-release NAME")
	}
	dir := t.TempDir()
	_, node := serveBucket(t, dir, *previous)
	db := clustertest.Connect(t, node.MySQL, "")
	for _, step := range fillBucket {
		if step.cold {
			node.Stop()
			heatMaps, _ := filepath.Glob(filepath.Join(dir, "*", "heat")) // or the node would warm its cache from them
			for _, path := range heatMaps {
				must(t, os.RemoveAll(path))
			}
			_, node = serveBucket(t, dir, *previous)
			db = clustertest.Connect(t, node.MySQL, "shop")
		}
		db.SetMaxOpenConns(1)
		execute(t, db, step.statements)
		time.Sleep(step.pause)
	}
	node.Kill()
	zipFolder(t, dir, filepath.Join("testdata", "buckets", *writeBucket+".zip"))
}

func serveBucket(t *testing.T, dir, build string, flags ...string) (*localcluster.Rig, *localcluster.Node) {
	r := clustertest.Start(t)
	r.UseBuild("node", build)
	return r, clustertest.StartNode(t, r, "node", append(flags, "--store", "file://"+dir, "--retention", "876000h")...)
}

// TestOldBucketsOpen holds this version to what earlier ones have stored. Never
// replace a bucket to make it pass: users have buckets like it.
func TestOldBucketsOpen(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob("testdata/buckets/*.zip")
	if len(paths) == 0 {
		t.Fatal("there are no old buckets")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			dir := unzipped(t, path)
			r, node := serveBucket(t, dir, thisBuild, "--migrate")
			checkDeeply(t, r, dir, "shop", "staging")
			askOldBucket(t, node.MySQL, slices.Contains(withNotes, filepath.Base(path)))
			if slices.Contains(withCaptions, filepath.Base(path)) {
				expectRows(t, clustertest.Connect(t, node.MySQL, "shop"), "SELECT COUNT(*) FROM captions WHERE MATCH (body) AGAINST ('strasse') OR -2.5 MEMBER OF (labels)", "2")
			}
			if slices.Contains(withPrints, filepath.Base(path)) {
				expectRows(t, clustertest.Connect(t, node.MySQL, "shop"), "SELECT GROUP_CONCAT(made ORDER BY made) FROM prints", "1961-00-00,1961-04-30,1961-05-00")
				expectRows(t, clustertest.Connect(t, node.MySQL, "shop"), "SELECT COUNT(*) FROM prints FORCE INDEX (recent) WHERE recent = 0 AND printed NOT IN (24, 99)", "3")
			}
			upgradeWhole(t, r, node)
			expectRows(t, clustertest.Connect(t, node.MySQL, "shop"), "SELECT COUNT(*), SUM(price) FROM photos WHERE title LIKE 'fougere%'", "2999|1128875.00")
			checkDeeply(t, r, dir, "shop", "staging")
		})
	}
}

func askOldBucket(t *testing.T, address string, hasNotes bool) {
	expect := func(db *sql.DB, want, values, from string) {
		t.Helper()
		var got string
		if err := db.QueryRow(fmt.Sprintf("SELECT CONCAT_WS(' ', %s) FROM %s", values, from)).Scan(&got); err != nil || got != want {
			t.Errorf("%s FROM %s: want %q, got %q (%v)", values, from, want, got, err)
		}
	}
	fern, err := sql.Open("mysql", "fern:secret@tcp("+address+")/shop")
	must(t, err)
	defer fern.Close()
	staging := clustertest.Connect(t, address, "staging")

	expect(fern, "2999 1127875.00 14995", "COUNT(*), SUM(price), SUM(sold)", "photos")
	expect(fern, `42 10.50 2026-05-17 06:30:15.500000 -1.5 live 100`, "id, price, DATE_FORMAT(taken, '%Y-%m-%d %T.%f'), ratio, state, camera->>'$.iso'", "photos WHERE title = 'FOUGERE 42'")
	expect(fern, "7", "id", "photos WHERE price = 1001.75 AND taken = '2026-05-17 06:30:15.5'")
	expect(fern, "7,8,9", "GROUP_CONCAT(photo ORDER BY photo)", "sales")
	expect(staging, "8", "GROUP_CONCAT(photo ORDER BY photo)", "sales")
	expect(staging, "1", "image = REPEAT('fern', 600000)", "photos WHERE id = 1")
	if hasNotes {
		expect(fern, "Fougère 700", "LEFT(body, 11)", "notes WHERE id = 700")
		expect(fern, "1 1 DATE DECIMAL 10.50", "hits, scan = REPEAT('moss', 20000), JSON_TYPE(facts->'$.day'), JSON_TYPE(facts->'$.price'), facts->>'$.price'", "notes WHERE id = 1500")
	}

	execute(t, fern, "INSERT INTO photos (title, price) VALUES ('Moss', 1)")
	execute(t, fern, "INSERT INTO sales VALUES (10)")
	expect(fern, "1", "id > 3000", "photos WHERE title = 'moss'")
	expect(fern, "4", "COUNT(*)", "dear")
	if _, err := fern.Exec("INSERT INTO photos (title) VALUES ('fougere 1')"); err == nil {
		t.Error("the unique index let in a duplicate")
	}
}
