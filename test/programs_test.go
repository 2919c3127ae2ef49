package test

import (
	"context"
	"database/sql"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

// TestPrograms runs Debian's programs, unmodified, at a node that forwards to the owner of their database.
func TestPrograms(t *testing.T) {
	t.Parallel()
	r, nodes := startQuickCluster(t)
	root := clustertest.Connect(t, nodes[0].MySQL, "")
	for name, run := range map[string]func(*testing.T, tenant){"mediawiki": withMediaWiki, "exporter": withExporter, "percona": withOnlineSchemaChange} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			execute(t, root, fmt.Sprintf("CREATE DATABASE %[1]s; CREATE USER %[1]s IDENTIFIED BY '%s'; GRANT ALL ON %[1]s.* TO %[1]s", name, tenantPassword))
			succeed(t, r.Command("admin", "move", name, "--to", nodes[0].Name, "--server", nodes[0].MySQL))
			run(t, tenant{nodes[1].MySQL, name})
		})
	}
}

// packaged returns the path of a file of a Debian package, which is installed or which .ci/run has unpacked.
func packaged(t *testing.T, path string) string {
	path = os.Getenv("VARVE_TEST_UNPACKED") + path
	_, err := os.Stat(path)
	skipIfMissing(t, err)
	return path
}

func succeed(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%.6000s", cmd, err, out)
	}
	return string(out)
}

// serveHTTP starts a command that listens at an address, and returns a function that fetches its pages.
func serveHTTP(t *testing.T, cmd *exec.Cmd, address string) (get func(path string) string) {
	must(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	eventually(t, cmd.Path+" listens", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return func(path string) string {
		t.Helper()
		response, err := http.Get("http://" + address + path)
		must(t, err)
		defer response.Body.Close()
		page, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Errorf("%s: status %d, %v\n%.6000s", path, response.StatusCode, err, page)
		}
		return string(page)
	}
}

func withMediaWiki(t *testing.T, as tenant) {
	need(t, "php")
	site, dir, address := packaged(t, "/usr/share/mediawiki"), t.TempDir(), clustertest.FreeAddress(t)
	settings, log := filepath.Join(dir, "LocalSettings.php"), filepath.Join(dir, "errors")
	php := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), "php", args...)
		cmd.Env = append(os.Environ(), "MW_CONFIG_FILE="+settings, "TMPDIR="+dir)
		return cmd
	}
	script := func(input, name string, args ...string) string {
		cmd := php(append([]string{site + "/maintenance/" + name + ".php"}, args...)...)
		cmd.Stdin = strings.NewReader(input)
		return succeed(t, cmd)
	}
	script("", "install", "--dbserver", as.address, "--dbname", as.name, "--dbuser", as.name, "--dbpass", tenantPassword,
		"--confpath", dir, "--server", "http://"+address, "--scriptpath", "", "--pass", tenantPassword, "Wiki", "Admin")
	const paths = "$wgCacheDirectory = false; $wgDBerrorLog = '%s'; $wgDebugLogGroups = ['exception' => '%[1]s'];\n" // Debian's are under /var
	must(t, os.WriteFile(settings, fmt.Appendf([]byte(readFile(t, settings)), paths, log), 0o644))

	script("A green fern grows beside [[Moss]]. [[Category:Plants]]", "edit", "Fern")
	script("Moss is green, and no fern. [[Category:Plants]]", "edit", "Moss")
	script("Grey lichen.", "edit", "Lichen")
	script("Yellow lichen.", "edit", "Lichen")
	script("Fern|Bracken", "moveBatch", "--noredirects")
	script("Moss", "deleteBatch")
	script("", "undelete", "Moss")
	script("", "runJobs")
	get := serveHTTP(t, php("-d", "max_execution_time=0", "-S", address, "-t", site), address)
	searchWiki(t, get)

	script("", "update", "--quick")
	script("", "rebuildall") // which drops the FULLTEXT indexes, and adds them again
	script("", "updateSpecialPages")
	searchWiki(t, get)
	if dump := script("", "dumpBackup", "--full"); !strings.Contains(dump, "Grey lichen.") {
		t.Errorf("the dump lacks an old revision:\n%s", dump)
	}
	for _, title := range strings.Fields("Bracken Category:Plants Special:RecentChanges Special:Log Special:AllPages Special:WhatLinksHere/Moss Special:Search&search=grows") {
		if page := get("/index.php?title=" + title); !strings.Contains(page, "Bracken") {
			t.Errorf("%s does not mention Bracken", title)
		}
	}
	if logged, _ := os.ReadFile(log); len(logged) > 0 {
		t.Errorf("MediaWiki logged:\n%.6000s", logged)
	}
}

func searchWiki(t *testing.T, get func(string) string) {
	t.Helper()
	title := regexp.MustCompile(`"title":"(\w+)"`)
	for search, want := range map[string]string{
		"green": "Bracken Moss", `"green fern"`: "Bracken", "green grows": "Bracken", "yell*": "Lichen", "grey": "",
	} {
		var found []string
		page := get("/api.php?action=query&list=search&srwhat=text&format=json&srsearch=" + url.QueryEscape(search))
		for _, match := range title.FindAllStringSubmatch(page, -1) {
			found = append(found, match[1])
		}
		slices.Sort(found)
		if strings.Join(found, " ") != want || !strings.Contains(page, `"totalhits"`) {
			t.Errorf("a search for %s: want %q, got %s", search, want, page)
		}
	}
}

func withExporter(t *testing.T, as tenant) {
	address := clustertest.FreeAddress(t)
	cmd := exec.CommandContext(t.Context(), packaged(t, "/usr/bin/prometheus-mysqld-exporter"), "--web.listen-address", address,
		"--collect.info_schema.processlist", "--collect.info_schema.tables", "--collect.info_schema.tables.databases", as.name)
	cmd.Env = append(os.Environ(), fmt.Sprintf("DATA_SOURCE_NAME=%s:%s@(%s)/", as.name, tenantPassword, as.address))
	execute(t, clustertest.Connect(t, as.address, as.name), "CREATE TABLE t (id INT PRIMARY KEY); GRANT PROCESS, REPLICATION CLIENT ON *.* TO "+as.name)
	metrics := serveHTTP(t, cmd, address)("/metrics")
	for _, want := range []string{"mysql_up 1", "mysql_exporter_last_scrape_error 0", "mysql_global_status_questions ",
		"mysql_global_variables_max_connections ", `mysql_info_schema_table_rows{schema="exporter",table="t"} `} {
		if !strings.Contains(metrics, "\n"+want) {
			t.Errorf("no metric is %s", want)
		}
	}
}

// withOnlineSchemaChange alters a table while clients change it, and a twin of it in the same transactions.
func withOnlineSchemaChange(t *testing.T, as tenant) {
	program, db := packaged(t, "/usr/bin/pt-online-schema-change"), clustertest.Connect(t, as.address, as.name)
	execute(t, db, `CREATE TABLE t (id INT PRIMARY KEY, n INT, caption VARCHAR(99), FULLTEXT (caption));
		INSERT INTO t WITH RECURSIVE r (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM r WHERE i < 999) SELECT i, i, 'green fern' FROM r;
		CREATE TABLE twin (id INT PRIMARY KEY, n BIGINT, caption VARCHAR(99)); INSERT INTO twin SELECT * FROM t;
		CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES t (id)); INSERT INTO child VALUES (0)`)
	writing, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for range 2 {
		writers.Go(func() {
			for writing.Err() == nil {
				if err := changeTwins(db); err != nil && !strings.HasPrefix(err.Error(), "Error 1213") {
					t.Error(err)
					return
				}
			}
		})
	}
	host, port, _ := net.SplitHostPort(as.address)
	succeed(t, exec.CommandContext(t.Context(), program, "--no-version-check", "--execute", "--alter", "MODIFY n BIGINT", "--chunk-size", "50",
		"--alter-foreign-keys-method", "rebuild_constraints", fmt.Sprintf("h=%s,P=%s,u=%s,D=%[3]s,p=%s,t=t", host, port, as.name, tenantPassword)))
	stop()
	writers.Wait()

	if sums := rowsInOrder(t, db, "CHECKSUM TABLE t, twin"); sums[0][1] != sums[1][1] {
		t.Errorf("checksums: %v", sums)
	}
	expectRows(t, db, "SELECT * FROM t", sortedRows(t, db, "SELECT * FROM twin"))
	expectRows(t, db, "SELECT id FROM t WHERE MATCH (caption) AGAINST ('moss')", sortedRows(t, db, "SELECT id FROM twin WHERE caption = 'moss'"))
	expectRows(t, db, "SELECT referenced_table_name FROM information_schema.referential_constraints WHERE constraint_schema = DATABASE()", "t")
}

func changeTwins(db *sql.DB) error {
	changes := []string{"DELETE FROM %s WHERE id = %d", "UPDATE %s SET n = n + 1, caption = 'moss' WHERE id = %d",
		"INSERT INTO %s VALUES (%d, 0, 'moss') ON DUPLICATE KEY UPDATE n = n + 1"}
	change, id := changes[rand.N(len(changes))], 1+rand.N(1200)
	tx, err := db.Begin()
	if err != nil {
		return err
	}
	defer tx.Rollback()
	for _, table := range []string{"t", "twin"} {
		if _, err := tx.Exec(fmt.Sprintf(change, table, id)); err != nil {
			return err
		}
	}
	return tx.Commit()
}
