package test

import (
	"archive/zip"
	"crypto/sha256"
	"database/sql"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/address"
	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	buckets "github.com/varvedb/varve/internal/objstore/stores"
	"github.com/varvedb/varve/internal/tenant/system"
)

var writeRelease = flag.String("write-release", "", "`name` of a bucket to add to testdata/releases")

// A release's bucket is kept with what that release itself answered.
type releaseRecord struct {
	Moments []string          // in its past
	Answers map[string]string // by query
}

// releaseTables are in the database garden, and in its branch.
var releaseTables = []string{"kinds", "plants", "labels", "words", "types", "scans", "audit", "secrets"}

func (r releaseRecord) queries() []string {
	queries := []string{
		"SELECT * FROM garden.dear", "SELECT * FROM garden.dearest", "SELECT * FROM Mixed_Case.Things", "SELECT * FROM renamed.t",
		"SELECT id FROM garden.plants WHERE shout = 'ŒILLET 42'", "SELECT id FROM garden.plants WHERE name = 'œillet 7'",
		"SELECT id FROM garden.plants WHERE YEAR(sown) = 2021", "SELECT id FROM garden.plants WHERE colour = 'red' AND doubled < 9",
		"SELECT word FROM garden.words WHERE padded = 'e' OR old = 'é'",
	}
	for _, table := range releaseTables {
		columns := "*"
		if table == "labels" { // its generated columns have been corrected since the first release
			columns = "id, day, n"
		}
		for _, from := range []string{"garden." + table, "cutting." + table} {
			queries = append(queries, "SELECT "+columns+" FROM "+from)
		}
		for _, moment := range r.Moments {
			queries = append(queries, "SELECT "+columns+" FROM garden."+table+" AS OF '"+moment+"'")
		}
	}
	return queries
}

// sortedRows returns a line for each row, with a digest in place of each value that is long or is not text.
func sortedRows(t *testing.T, db *sql.DB, query string) string {
	t.Helper()
	rows, err := db.Query(query)
	if err != nil {
		return err.Error()
	}
	defer rows.Close()
	columns, err := rows.Columns()
	must(t, err)
	values, into := make([]sql.NullString, len(columns)), make([]any, len(columns))
	for i := range into {
		into[i] = &values[i]
	}
	var lines []string
	for rows.Next() {
		must(t, rows.Scan(into...))
		var line []string
		for _, v := range values {
			switch {
			case !v.Valid:
				v.String = "NULL"
			case len(v.String) > 100 || strings.ToValidUTF8(v.String, "") != v.String:
				v.String = fmt.Sprintf("%d bytes, %.8x", len(v.String), sha256.Sum256([]byte(v.String)))
			}
			line = append(line, v.String)
		}
		lines = append(lines, strings.Join(line, "|"))
	}
	must(t, rows.Err())
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

// writeReleaseBucket is run by hand after each release, through TestWriteBucket, with that release's program as -previous.
func writeReleaseBucket(t *testing.T) {
	dir := t.TempDir()
	must(t, os.Mkdir(filepath.Join(dir, "store"), 0o755))
	_, node := serveBucket(t, filepath.Join(dir, "store"), *previous)
	db := clustertest.Connect(t, node.MySQL, "")
	db.SetMaxOpenConns(1)
	script, err := os.ReadFile("testdata/releases/fill.sql")
	must(t, err)
	record := releaseRecord{Answers: map[string]string{}}
	for i, part := range strings.Split(string(script), "-- moment\n") {
		if i > 0 {
			time.Sleep(2 * time.Second)
			record.Moments = append(record.Moments, time.Now().UTC().Format(time.RFC3339))
			time.Sleep(15 * time.Second) // for a checkpoint
		}
		execute(t, db, strings.TrimSpace(part))
	}
	for _, query := range record.queries() {
		if record.Answers[query] = sortedRows(t, db, query); strings.HasPrefix(record.Answers[query], "Error ") {
			t.Fatalf("%s: %s", query, record.Answers[query])
		}
	}
	node.Stop()
	text, err := json.Marshal(record)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "record.json"), text, 0o644))
	zipFolder(t, dir, filepath.Join("testdata", "releases", *writeRelease+".zip"))
}

func zipFolder(t *testing.T, dir, path string) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	must(t, err)
	defer file.Close()
	archive := zip.NewWriter(file)
	must(t, archive.AddFS(os.DirFS(dir)))
	must(t, archive.Close())
}

// unzipped adopts a bucket that records its address, since it is now at a new one.
func unzipped(t *testing.T, path string) (dir string) {
	archive, err := zip.OpenReader(path)
	must(t, err)
	defer archive.Close()
	dir = t.TempDir()
	must(t, os.CopyFS(dir, archive))
	for _, store := range []string{dir, filepath.Join(dir, "store")} {
		if _, err := os.Stat(filepath.Join(store, address.Prefix)); err == nil {
			bucket, err := buckets.Open(t.Context(), "file://"+store)
			must(t, err)
			_, _, err = address.Adopt(t.Context(), bucket, false)
			must(t, err)
		}
	}
	return dir
}

// TestEveryReleasesBucketMigratesWhole follows docs/upgrading.md. Never replace a bucket to make it pass: users have buckets like it.
func TestEveryReleasesBucketMigratesWhole(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"5d68489", "9286bba", "0a20bc70", "800e9b95", "75499bec"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			dir := unzipped(t, "testdata/releases/"+release+".zip")
			var record releaseRecord
			text, err := os.ReadFile(filepath.Join(dir, "record.json"))
			must(t, err)
			must(t, json.Unmarshal(text, &record))
			store := filepath.Join(dir, "store")

			if release == "5d68489" || release == "9286bba" {
				expectMigrationAskedFor(t, store)
			}
			r, node := serveBucket(t, store, thisBuild, "--migrate")
			expectOldAccountsWork(t, node.MySQL)
			upgradeWhole(t, r, node)
			node.Stop()
			r, node = serveBucket(t, store, thisBuild) // so that all which follows comes from the store

			root := clustertest.Connect(t, node.MySQL, "")
			root.SetMaxOpenConns(1)
			execute(t, root, "SET time_zone = '+00:00'")
			for _, query := range record.queries() {
				expectRows(t, root, query, record.Answers[query])
			}
			expectOldAccountsWork(t, node.MySQL)
			execute(t, root, "CALL varve.restore('garden', '"+record.Moments[0]+"', 'restored')")
			upgradeWhole(t, r, node) // the copy has the formats of its time
			expectRows(t, root, "SELECT * FROM restored.plants", record.Answers["SELECT * FROM garden.plants AS OF '"+record.Moments[0]+"'"])
			for _, database := range []string{"garden", "cutting", "restored"} {
				expectOldSchemaWorks(t, clustertest.Connect(t, node.MySQL, database))
			}
			expectOldGrantsWrite(t, node.MySQL)
			checkDeeply(t, r, store, "garden", "cutting", "restored", "renamed", "Mixed_Case")
		})
	}
}

func expectMigrationAskedFor(t *testing.T, store string) {
	t.Helper()
	_, err := clustertest.Start(t).StartNode(t.Context(), "node", "--memory", "1GiB", "--store", "file://"+store)
	if err == nil || !strings.Contains(err.Error(), "--migrate") {
		t.Fatalf("a node started on an old store unasked, with %v", err)
	}
}

// upgradeWhole runs varve upgrade, which must leave itself nothing to do. It outwaits an older node that was killed.
func upgradeWhole(t *testing.T, r *localcluster.Rig, node *localcluster.Node) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(time.Second) {
		mayRefuse := time.Since(began) <= system.CopyLife
		out, err := r.Command("admin", "upgrade", "--yes", "--server", node.MySQL).CombinedOutput()
		if err == nil {
			break
		} else if !mayRefuse || !strings.Contains(string(out), version.ErrOlderNode.Error()) {
			t.Fatalf("varve upgrade: %v: %s", err, out)
		}
	}
	out, err := r.Command("admin", "upgrade", "--dry-run", "--server", node.MySQL).CombinedOutput()
	if err != nil || !strings.Contains(string(out), "No table or stored expression is affected") {
		t.Errorf("after varve upgrade: %v: %s", err, out)
	}
}

func checkDeeply(t *testing.T, r *localcluster.Rig, store string, databases ...string) {
	t.Helper()
	for _, name := range databases {
		if out, err := r.Command("check", "check", name, "--deep", "--store", "file://"+store).CombinedOutput(); err != nil {
			t.Errorf("varve check %s: %v: %s", name, err, out)
		}
	}
}

// expectRows takes the number of an error, as in "Error 1062", for all of its message.
func expectRows(t *testing.T, db *sql.DB, query, want string) {
	t.Helper()
	if got := sortedRows(t, db, query); got != want && !(strings.HasPrefix(want, "Error ") && strings.HasPrefix(got, want)) {
		t.Errorf("%s:\n got %.600s\nwant %.600s", query, got, want)
	}
}

func logInAs(t *testing.T, address, login string) *sql.DB {
	db, err := sql.Open("mysql", login+"@tcp("+address+")/")
	must(t, err)
	t.Cleanup(func() { db.Close() })
	db.SetMaxOpenConns(1)
	return db
}

// expectOldAccountsWork reads nothing that awaits a rebuild.
func expectOldAccountsWork(t *testing.T, address string) {
	t.Helper()
	for _, c := range [][3]string{
		{"visitor:one", "SELECT price FROM garden.plants WHERE id = 4", "1.00"},
		{"visitor:one", "SELECT * FROM garden.secrets", "Error 1142"},
		{"visitor:two", "SELECT 1", "Error 1045"},
		{"gardener:two", "SELECT * FROM garden.secrets", "1"},
		{"gardener:two", "SELECT * FROM cutting.secrets", "Error 1"},
		{"clerk:three", "SELECT * FROM Mixed_Case.Things", "1"},
		{"clerk:three", "SELECT * FROM garden.kinds", "Error 1142"},
		{"warden:four", "SELECT * FROM renamed.t", "1"},
		{"warden:four", "DELETE FROM renamed.t", "Error 1142"},
		{"former:five", "SELECT 1", "1"},
		{"former:five", "SELECT * FROM garden.secrets", "Error 1"},
	} {
		expectRows(t, logInAs(t, address, c[0]), c[1], c[2])
	}
}

// expectOldGrantsWrite has accounts use a view and a trigger that reach what they may not.
func expectOldGrantsWrite(t *testing.T, address string) {
	t.Helper()
	expectRows(t, logInAs(t, address, "visitor:one"), "SELECT doubled FROM garden.dear WHERE id = 299", "149.50")
	execute(t, logInAs(t, address, "clerk:three"), "INSERT INTO garden.kinds VALUES (6, 'reed')")
	gardener := logInAs(t, address, "gardener:two")
	expectRows(t, gardener, "SELECT COUNT(*) FROM garden.audit WHERE what = 'kind reed'", "1")
	execute(t, gardener, "CALL garden.sow(6, 'Phragmites', @total)")
}

// expectOldSchemaWorks writes through each kind of index, constraint and stored code.
func expectOldSchemaWorks(t *testing.T, db *sql.DB) {
	t.Helper()
	db.SetMaxOpenConns(1)
	for _, step := range [][2]string{
		{"INSERT INTO kinds VALUES (5, 'rush')", ""},
		{"SELECT COUNT(*) FROM audit WHERE what = 'kind rush'", "1"},
		{"CALL sow(5, 'Juncus', @total)", ""},
		{"SELECT @total = COUNT(*), MAX(id) > 300 FROM plants", "1|1"},
		{"UPDATE plants SET name = ' Scirpus ' WHERE shout = 'JUNCUS'", ""},
		{"SELECT name, doubled, colour FROM plants WHERE YEAR(sown) = 2030 AND shout = 'SCIRPUS'", "Scirpus|25.00|blue"},
		{"SELECT most >= 149.5 FROM dearest", "1"},
		{"SELECT id, text, third FROM labels WHERE text = '2021-03-04' AND third = 2", "2|2021-03-04|2"},
		{"INSERT INTO labels (id, day) VALUES (4, '2020-02-29')", "Error 1062"},
		{"INSERT INTO kinds VALUES (9, 'strasse')", "Error 1062"},
		{"INSERT INTO words (word) VALUES ('straßig')", "Error 1062"},
		{"INSERT INTO plants (name) VALUES ('œillet 1')", "Error 1062"},
		{"INSERT INTO plants (kind) VALUES (99)", "Error 1452"},
		{"INSERT INTO plants (price) VALUES (-1)", "Error 3819"},
		{"DELETE FROM kinds WHERE id = 5", ""},
		{"SELECT COUNT(*) FROM plants WHERE kind = 5", "0"},
	} {
		expectRows(t, db, step[0], step[1])
	}
}

// The first release took 'Straße' and 'Strasse' for different keys. Its bucket has been through testdata/releases/mend.sql.
func TestAMigrationNamesTheRowsThatAreNowEqual(t *testing.T) {
	t.Parallel()
	r, node := serveBucket(t, unzipped(t, "testdata/releases/mend.zip"), thisBuild, "--migrate")
	db := clustertest.Connect(t, node.MySQL, "equal")
	expectRows(t, db, "select count(*) from t where name = 'strasse'", "2")
	expectRows(t, db, "insert into t values (3, 'Œuf')", "")
	expectRows(t, db, "insert into t values (4, 'oeuf')", "Error 1062")

	upgrade := func() string {
		out, _ := r.Command("admin", "upgrade", "--yes", "--server", node.MySQL).CombinedOutput()
		return string(out)
	}
	if out := upgrade(); !strings.Contains(out, "equal in name: ") || !strings.Contains(out, "'Straße'") || !strings.Contains(out, "'Strasse'") {
		t.Fatal(out)
	}
	execute(t, db, "delete from t where id = 2")
	if out := upgrade(); !strings.Contains(out, "rebuilding equal.t") || strings.Contains(out, "equal in") || strings.Contains(out, "equal.p") {
		t.Fatal(out)
	}
	expectRows(t, db, "select id from t where name = 'strasse'", "1")
	execute(t, db, "replace into p values ('aexq'), ('ae\u0301y')") // only the second has the prefix of the row that is there
	expectRows(t, db, "select group_concat(right(s, 1) order by s) from p", "q,y")
}

// The first release recorded no definer. The rest of mend.sql has a trigger that names one, and a view that does not.
func TestAMigrationGivesOldCodeADefiner(t *testing.T) {
	t.Parallel()
	r, node := serveBucket(t, unzipped(t, "testdata/releases/mend.zip"), thisBuild, "--migrate")
	root, eve := clustertest.Connect(t, node.MySQL, "code"), logInAs(t, node.MySQL, "eve:")
	execute(t, root, "DROP DATABASE equal; GRANT ALTER ON code.* TO eve")
	execute(t, eve, "ALTER DATABASE code COLLATE utf8mb4_bin") // which must not make her the definer of everything
	if out, err := r.Command("admin", "upgrade", "--server", node.MySQL).CombinedOutput(); err == nil || !strings.Contains(string(out), "code: trigger leak") {
		t.Errorf("unasked, varve upgrade gave %v: %s", err, out)
	}
	upgradeWhole(t, r, node)
	expectRows(t, root, "SELECT definer FROM information_schema.views WHERE table_schema = 'code'", "root@%")
	expectRows(t, eve, "SELECT * FROM code.shown", "1")
	expectRows(t, eve, "INSERT INTO code.notes VALUES (0)", "Error 1142")
	execute(t, root, "GRANT SELECT ON code.secrets TO eve")
	expectRows(t, eve, "INSERT INTO code.notes VALUES (0)", "")
	expectRows(t, root, "SELECT n FROM notes", "42")
}
