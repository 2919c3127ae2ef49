package test

import (
	"bufio"
	"cmp"
	"database/sql"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

const photoTable = ".photo (title VARCHAR(20) PRIMARY KEY, image LONGBLOB)"

// site is one node, with a store of its own.
type site struct {
	t   *testing.T
	rig *localcluster.Rig
	*localcluster.Node
	root *sql.DB
}

func startSite(t *testing.T, flags ...string) site {
	rig := clustertest.Start(t, "--latency", "1ms")
	node := clustertest.StartNode(t, rig, "node", flags...)
	return site{t, rig, node, clustertest.Connect(t, node.MySQL, "")}
}

// varve runs a command, and checks its exit status and that its output matches.
func (s site) varve(status int, pattern string, args ...string) {
	s.t.Helper()
	cmd := s.rig.Command("admin", args...)
	cmd.Env = append(cmd.Environ(), "VARVE_SERVER="+s.MySQL)
	out, _ := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != status || !regexp.MustCompile("(?s)"+pattern).Match(out) {
		s.t.Fatalf("varve %v: %v, not status %d and %q:\n%s", args, cmd.ProcessState, status, pattern, out)
	}
}

// follow starts a command that does not end, and returns once it has reported some progress.
func (s site) follow(progress string, args []string) (stop func()) {
	return s.awaitReport(s.rig.Command("admin", append(args, "--server", s.MySQL)...), progress)
}

// keepBackedUp runs varve backup --all, with --follow or --policy, and returns once so many databases have had a round.
func (s site) keepBackedUp(databases int, args []string) (stop func()) {
	if slices.Contains(args, "--follow") {
		return s.follow(fmt.Sprintf("%d of %[1]d databases", databases), args)
	}
	s.varve(0, "", args...)
	(&cluster{t: s.t}).await("the first rounds", func() bool {
		out, _ := s.rig.Command("admin", "status", "--server", s.MySQL).Output()
		return strings.Contains(string(out), fmt.Sprintf("%d of %[1]d databases", databases+1)) // with the system database
	})
	return func() {}
}

func (s site) awaitReport(cmd *exec.Cmd, progress string) (stop func()) {
	stderr, err := cmd.StderrPipe()
	must(s.t, err)
	must(s.t, cmd.Start())
	stop = sync.OnceFunc(func() {
		cmd.Process.Kill()
		cmd.Wait()
	})
	s.t.Cleanup(stop)
	for lines := bufio.NewScanner(stderr); !strings.Contains(lines.Text(), progress); s.t.Log(lines.Text()) {
		if !lines.Scan() {
			s.t.Fatalf("varve %v has ended", cmd.Args)
		}
	}
	go io.Copy(io.Discard, stderr)
	return stop
}

// commit returns the time of the last of some statements.
func (s site) commit(statements ...string) (at string) {
	s.t.Helper()
	conn, err := s.root.Conn(s.t.Context())
	must(s.t, err)
	defer conn.Close()
	for _, statement := range statements {
		execute(s.t, conn, statement)
	}
	must(s.t, conn.QueryRowContext(s.t.Context(), "SELECT COALESCE(LAST_COMMIT_TIME(), '')").Scan(&at))
	return at
}

// expectPhotos checks the titles in a table, and that each image is its title's.
func expectPhotos(t *testing.T, db *sql.DB, table, want string) {
	t.Helper()
	var got string
	err := db.QueryRow("SELECT GROUP_CONCAT(IF(image = REPEAT(title, 20000), title, 'wrong') ORDER BY title) FROM " + table).Scan(&got)
	if got != want && (err == nil || !strings.HasPrefix(err.Error(), want)) {
		t.Errorf("%s has %q, not %q: %v", table, got, want, err)
	}
}

// runbook returns the commands of docs/backups.md under a heading, with a URL in place of the example's.
func runbook(t *testing.T, heading, url string) (commands [][]string) {
	page, err := os.ReadFile("../docs/backups.md")
	must(t, err)
	_, section, _ := strings.Cut(string(page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, line := range regexp.MustCompile(`(?m)^ *varve (.*)$`).FindAllStringSubmatch(section, -1) {
		commands = append(commands, strings.Fields(strings.ReplaceAll(line[1], "s3://fernleaf-west", url)))
	}
	return commands
}

func TestTheRunbookForALostRegion(t *testing.T) { loseARegion(t, "--policy") }

func TestTheRunbookForALostRegionWithACommandThatFollows(t *testing.T) { loseARegion(t, "--follow") }

func loseARegion(t *testing.T, mode string) {
	east, vault := startCluster(t), "file://"+t.TempDir()
	steps := runbook(t, "When a region is lost", vault)
	for _, step := range steps {
		if i := slices.Index(step, "--policy"); i >= 0 {
			step[i] = mode
		}
	}
	via := site{t, east.rig, east.members["node3"].Node, clustertest.Connect(t, east.members["node3"].mysql, "")}
	via.commit("CREATE DATABASE shop", "CREATE TABLE shop"+photoTable, "CREATE ROLE seller, auditor", "GRANT SELECT ON shop.photo TO seller",
		`CREATE USER clerk IDENTIFIED WITH caching_sha2_password BY 'it''s secret'`, "GRANT seller, auditor TO clerk", "SET DEFAULT ROLE seller TO clerk",
		"SET GLOBAL wait_timeout = 4321", "SET GLOBAL time_zone = '+02:00'", "CALL varve.set_default_retention('30d')")
	via.commit("CREATE USER rotated IDENTIFIED BY 'old' ACCOUNT LOCK", "ALTER USER rotated IDENTIFIED BY 'new' RETAIN CURRENT PASSWORD")
	early := via.commit(addPhoto("shop", "fern"))
	via.varve(0, "", "move", "shop", "--to", "node1")

	// The backup outlasts the node that it was given, which is also the owner, and notices a new database.
	stop := site{t: t, rig: east.rig, Node: east.members["node1"].Node}.keepBackedUp(1, steps[0])
	east.members["node1"].Kill()
	for _, statement := range []string{
		"CREATE DATABASE IF NOT EXISTS studio", "CREATE TABLE IF NOT EXISTS studio" + photoTable, "GRANT SELECT ON studio.* TO auditor",
		"REPLACE" + strings.TrimPrefix(addPhoto("shop", "moss"), "INSERT"), "REPLACE" + strings.TrimPrefix(addPhoto("studio", "lens"), "INSERT"),
	} {
		east.await(statement, func() bool {
			_, err := via.root.Exec(statement)
			return err == nil
		})
	}
	for database, rows := range map[string]int{"shop": 2, "studio": 1} {
		east.await("the backup of "+database+" has caught up", func() bool {
			var report struct{ Rows int }
			out, err := east.rig.Command("admin", "check", database, "--store", vault+"/backups", "--json").Output()
			return err == nil && json.Unmarshal(out, &report) == nil && report.Rows == rows
		})
	}
	if mode == "--policy" {
		east.await("the accounts have caught up", func() bool { return backupOf(east.statusAt("node3"), "mysql").State == "current" })
	}
	stop()
	east.rig.Kill()

	west := startSite(t)
	for _, step := range steps[1:] {
		if slices.Contains(step, mode) {
			west.keepBackedUp(2, step)
		} else {
			west.varve(0, "", step...)
		}
	}
	expectPhotos(t, west.root, "studio.photo", "lens")
	expectPhotos(t, west.root, fmt.Sprintf("shop.photo AS OF '%s'", early), "fern")
	clerk, err := sql.Open("mysql", "clerk:it's secret@tcp("+west.MySQL+")/")
	must(t, err)
	defer clerk.Close()
	expectPhotos(t, clerk, "shop.photo", "fern,moss")
	expectPhotos(t, clerk, "studio.photo", "Error 1044")
	rotated, err := sql.Open("mysql", "rotated:old@tcp("+west.MySQL+")/")
	must(t, err)
	defer rotated.Close()
	expectPhotos(t, rotated, "shop.photo", "Error 3118") // which only a right password gets
	var settings string
	must(t, clerk.QueryRow("SELECT CONCAT(@@GLOBAL.wait_timeout, @@time_zone)").Scan(&settings))
	if settings != "4321+02:00" {
		t.Errorf("the global variables are %s", settings)
	}
	west.varve(0, "shop +live +720h", "history")
	west.varve(0, "shop exists here.*studio exists here", "recover", "--all", "--from", vault+"/backups")
	west.varve(2, "another cluster", "backup", "--all", "--to", vault+"/backups")
}

func TestADatabaseThatIsCreatedAfterTheFollowerOfAllHasDiedMakesTheBackupLag(t *testing.T) {
	t.Parallel()
	s, all := startSite(t), []string{"backup", "--all", "--to", "file://" + t.TempDir()}
	expect := func(when string, lags bool) {
		response, err := http.Get("http://" + s.HTTP + "/metrics")
		must(t, err)
		defer response.Body.Close()
		page, err := io.ReadAll(response.Body)
		must(t, err)
		if lag := regexp.MustCompile(`(?m)^varve_backup_lag_seconds (.*)$`).FindSubmatch(page); lag == nil || (string(lag[1]) != "0") != lags {
			t.Errorf("%s, the metrics have %q", when, lag)
		}
	}
	s.commit("CREATE DATABASE shop")
	s.follow("1 of 1 databases", append(all, "--follow"))()
	s.commit("CREATE DATABASE studio", "CREATE TABLE studio"+photoTable)
	expect("with a database that the backup lacks", true)
	s.varve(0, "", all...)
	s.commit("CREATE DATABASE annex", "CREATE TABLE annex"+photoTable)
	expect("once it no longer follows", false)
}

func TestABackupOutlivesItsDatabaseAndCanBeMoved(t *testing.T) {
	t.Parallel()
	source, dir := startSite(t), t.TempDir()
	source.commit("CREATE DATABASE origin", "CREATE TABLE origin"+photoTable, addPhoto("origin", "fern"), "CALL varve.branch('origin', 'shop')",
		"CALL varve.set_retention('shop', '20d')", "CALL varve.set_feed('shop', 'on')", "CREATE USER clerk", "GRANT SELECT ON shop.* TO clerk")
	at := source.commit(addPhoto("shop", "moss"))
	source.commit(addPhoto("shop", "reed"))
	source.varve(0, "shop is backed up to commit", "backup", "shop", "--to", "file://"+dir+"/first")
	source.commit("DROP DATABASE shop", "DROP DATABASE origin")
	source.rig.Kill()
	must(t, os.Rename(dir+"/first", dir+"/moved"))

	target, url := startSite(t), "file://"+dir+"/moved"
	target.varve(0, "3 rows.*holds .*no corruption", "check", "shop", "--store", url)
	target.varve(2, "outside the periods", "recover", "shop", "--from", url, "--as", "none", "--to", "1us")
	target.varve(2, "outside the periods", "recover", "shop", "--from", url, "--as", "none", "--to", "1h")
	target.varve(2, `has none of "origin"`, "recover", "origin", "--from", url, "--as", "none")
	target.varve(0, "every commit up to number.*GRANT SELECT ON `shop`", "recover", "shop", "--from", url, "--as", "whole")
	target.varve(0, regexp.QuoteMeta(at), "recover", "shop", "--from", url, "--as", "before", "--to", at, "--read-only")
	target.varve(1, "exists", "recover", "shop", "--from", url, "--as", "whole")

	blobs, _ := filepath.Glob(dir + "/moved/backup/*/blob/*/*")
	must(t, os.WriteFile(blobs[0], make([]byte, 1<<20), 0o666))
	target.varve(1, filepath.Base(blobs[0]), "check", "shop", "--store", url)

	must(t, os.RemoveAll(dir+"/moved"))
	target.Kill()
	target.Node = clustertest.StartNode(t, target.rig, "cold")
	target.root = clustertest.Connect(t, target.MySQL, "")
	expectPhotos(t, target.root, "whole.photo", "fern,moss,reed")
	expectPhotos(t, target.root, "`before`.photo", "fern,moss")
	target.varve(0, "whole +live +480h", "history")
	target.varve(0, "0 B +0 objects\nno corruption", "check", "whole", "--store", target.rig.StoreURL)
}

func TestRecoveryFromAReplicatedBucketSaysWhatWasLost(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	source := startSite(t, "--store", "file://"+dir)
	source.commit("CREATE DATABASE shop", "CREATE TABLE shop"+photoTable, "CREATE USER clerk", addPhoto("shop", "fern"), addPhoto("shop", "moss"), addPhoto("shop", "reed"))
	source.Kill()
	must(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if data, _ := os.ReadFile(path); strings.Contains(path, "/blob/") && strings.Contains(string(data), "mossmoss") {
			return os.Remove(path)
		}
		return err
	}))
	target := startSite(t)
	target.varve(1, `accounts are ready.*is lost, since it needs \S+/blob/.*so keep`, "recover", "--all", "--from", "file://"+dir)
	expectPhotos(t, target.root, "shop.photo", "fern")
	target.commit("DROP USER clerk")
}

func TestRecoveryIntoAPopulatedClusterOpensNoTenantToAnother(t *testing.T) {
	t.Parallel()
	east, west, url := startSite(t), startSite(t), "file://"+t.TempDir()
	for name, s := range map[string]site{"east": east, "west": west} {
		for _, database := range []string{"shop", name} {
			s.commit("CREATE DATABASE "+database, "CREATE TABLE "+database+photoTable, addPhoto(database, name))
		}
		s.commit(strings.Split(strings.ReplaceAll("CREATE ROLE reader;CREATE USER X_app, X_member, X_auditor;GRANT SELECT ON X.* TO reader, X_app;"+
			"GRANT SELECT ON shop.* TO X_app;GRANT SELECT ON shop.photo TO X_member;GRANT reader TO X_member;GRANT SELECT ON *.* TO X_auditor", "X", name), ";")...)
	}
	east.varve(0, "", "backup", "--all", "--to", url)
	west.varve(0, "lacks its grants on shop.*shop exists here.*but keep it", "recover", "--all", "--from", url)
	west.varve(0, "east exists here", "recover", "--all", "--from", url)
	const denied = "Error 1044"
	for _, c := range [][3]string{
		{"east_app", "east", "east"}, {"west_member", "west", "west"}, {"west_member", "east", denied},
		{"east_app", "shop", denied}, {"east_member", "shop", denied}, {"east_member", "west", denied}, {"east_auditor", "west", denied},
	} {
		t.Run(c[0]+" reads "+c[1], func(t *testing.T) {
			user, err := sql.Open("mysql", c[0]+"@tcp("+west.MySQL+")/")
			must(t, err)
			defer user.Close()
			expectPhotos(t, user, c[1]+".photo", c[2])
		})
	}
}

func TestRecoveryOfEverythingToATimeHasWhatWasDroppedSince(t *testing.T) {
	t.Parallel()
	east, west, url := startSite(t), startSite(t), "file://"+t.TempDir()
	east.commit("CREATE DATABASE shop", "CREATE TABLE shop"+photoTable, "CREATE USER clerk")
	east.varve(0, "", "backup", "--all", "--to", url)
	at := east.commit("CREATE DATABASE studio", "CREATE TABLE studio"+photoTable, addPhoto("studio", "lens"), addPhoto("shop", "fern"))
	east.commit(addPhoto("shop", "moss"))
	east.varve(0, "", "backup", "--all", "--to", url)
	east.commit("DROP DATABASE shop", "DROP DATABASE studio", "DROP USER clerk")
	east.varve(0, "", "backup", "--all", "--to", url)
	west.varve(0, "", "recover", "--all", "--from", url, "--to", at)
	expectPhotos(t, west.root, "shop.photo", "fern")
	expectPhotos(t, west.root, "studio.photo", "lens")
	west.commit("DROP USER clerk")
}

func TestRecoveryOfEverythingHasTheNamesAccountsAndSettingsOfOneTime(t *testing.T) {
	t.Parallel()
	east, west, url := startSite(t), startSite(t), "file://"+t.TempDir()
	east.commit("CREATE DATABASE shop", "CREATE TABLE shop"+photoTable, "CREATE USER fired")
	east.varve(0, "", "backup", "--all", "--to", url)
	east.commit("CALL varve.branch('shop', 'next')", "CALL varve.replace_database('next', 'shop')", addPhoto("shop", "fern"),
		"DROP USER fired", "CREATE USER hired", "ALTER DATABASE shop READ ONLY = 1", "SET GLOBAL super_read_only = ON")
	at := time.Now().Format(time.RFC3339Nano)
	east.commit("SET GLOBAL read_only = OFF", "ALTER DATABASE shop READ ONLY = 0", "DROP DATABASE shop", "DROP USER hired")
	east.varve(0, "", "backup", "--all", "--to", url)

	west.varve(0, "recovering to 2.*nothing more is needed", "recover", "--all", "--from", url, "--to", at)
	expectPhotos(t, west.root, "shop.photo", "fern")
	var got string
	must(t, west.root.QueryRow("SELECT CONCAT(@@GLOBAL.super_read_only, GROUP_CONCAT(user)) FROM mysql.user WHERE user LIKE '%ired'").Scan(&got))
	west.commit("SET GLOBAL read_only = OFF")
	if _, err := west.root.Exec(addPhoto("shop", "moss")); got != "1hired" || err == nil {
		t.Errorf("the mode and the users are %q, and a write gave %v", got, err)
	}
	west.varve(0, "", "recover", "shop", "--from", url, "--to", at, "--as", "moved")
	west.commit(addPhoto("moved", "moss"))
}

func TestAnAgeIsFixedOnceForARecoveryOfEverything(t *testing.T) {
	t.Parallel()
	dir, s := unzipped(t, "testdata/backup-0.3.0.zip"), startSite(t)
	out, _ := s.rig.Command("admin", "recover", "--all", "--from", "file://"+dir+"/vault", "--to", "3650d", "--server", s.MySQL).CombinedOutput()
	times := regexp.MustCompile(`\S+ is outside the periods`).FindAllString(string(out), -1)
	if len(times) == 0 || !strings.Contains(string(out), "recovering to "+strings.Fields(times[0])[0]) {
		t.Errorf("the accounts and the databases were asked for at different times:\n%s", out)
	}
}

func TestAClusterIsNotBackedUpIntoItsOwnStore(t *testing.T) {
	t.Parallel()
	own := "file://" + t.TempDir() + "/store"
	s := startSite(t, "--store", own)
	s.commit("CREATE DATABASE shop")
	s.varve(2, "own store", "backup", "shop", "--to", own)
	s.varve(2, "own store", "backup", "--all", "--to", own+"/inner")
	s.varve(0, "backed up", "backup", "shop", "--to", own+"-2")
}

func TestABackupThatIsScatteredOverTheNodesFails(t *testing.T) {
	rig := clustertest.Start(t, "--latency", "1ms")
	etcd, err := rig.StartEtcd(t.Context(), clustertest.FreeAddress(t))
	must(t, err)
	var s site
	for _, name := range []string{"one", "two"} {
		t.Chdir(t.TempDir())
		node := clustertest.StartNode(t, rig, name, etcd.Join(name)...)
		s = site{t, rig, node, clustertest.Connect(t, node.MySQL, "")}
		s.commit("CREATE DATABASE IF NOT EXISTS shop")
	}
	s.varve(0, "", "move", "mysql", "--to", "one") // whose owner backs up the accounts
	s.varve(0, "", "move", "shop", "--to", "two")
	for _, follow := range []string{"--follow=false", "--follow"} {
		out, err := rig.Command("admin", "backup", "--all", follow, "--to", "file:///proc/self/cwd/vault", "--server", s.MySQL).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "not the same directory") {
			t.Fatalf("with %s it gave %v:\n%s", follow, err, out)
		}
	}
}

var writeBackup = flag.String("write-backup", "", "the `release` whose sample TestAnOldBackupIsRecovered is to write, with -previous as its program")

// Never replace a sample to make the test pass: users have backups like it.
func TestAnOldBackupIsRecovered(t *testing.T) {
	t.Parallel()
	if *writeBackup != "" {
		writeSampleBackup(t, "testdata/backup-"+*writeBackup+".zip")
	}
	// A backup of release 0.3.0 has no history of names, so a recovery to a time needs the database's ID.
	for release, id := range map[string]string{"0.3.0": "d018be9fd6138ce2d2874279159a40e3", "0.4.0": ""} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			dir, s := unzipped(t, "testdata/backup-"+release+".zip"), startSite(t)
			url, at := "file://"+dir+"/vault", readFile(t, dir+"/time")
			s.varve(0, "2 rows.*no corruption", "check", "shop", "--store", "file://"+dir+"/source") // whose manifest has a pin
			s.varve(0, "3 rows.*no corruption", "check", "twig", "--store", url)
			s.varve(0, "", "recover", "--all", "--from", url)
			if id != "" {
				s.varve(2, "give an ID.*"+id, "recover", "shop", "--from", url, "--as", "early", "--to", at)
			}
			s.varve(0, "", "recover", cmp.Or(id, "shop"), "--from", url, "--as", "early", "--to", at)
			s.varve(0, "shop +live +720h", "history")
			clerk, err := sql.Open("mysql", "clerk:secret@tcp("+s.MySQL+")/")
			must(t, err)
			defer clerk.Close()
			expectPhotos(t, clerk, "shop.photo", "fern,moss")
			expectPhotos(t, s.root, "twig.photo", "fern,moss,reed")
			expectPhotos(t, s.root, "early.photo", "fern")
		})
	}
}

// writeSampleBackup is run by hand after each release, with that release's program as -previous.
func writeSampleBackup(t *testing.T, path string) {
	dir, rig := t.TempDir(), clustertest.Start(t)
	rig.UseBuild("node", *previous)
	rig.UseBuild("admin", *previous)
	node := clustertest.StartNode(t, rig, "node", "--store", "file://"+dir+"/source")
	s := site{t, rig, node, clustertest.Connect(t, node.MySQL, "")}
	at := s.commit("CREATE DATABASE shop", "CREATE TABLE shop"+photoTable, "CREATE ROLE seller", "GRANT SELECT ON shop.photo TO seller",
		"CREATE USER clerk IDENTIFIED BY 'secret' DEFAULT ROLE seller", "CALL varve.set_default_retention('30d')", addPhoto("shop", "fern"))
	must(t, os.WriteFile(dir+"/time", []byte(at), 0o644))
	s.varve(0, "", "backup", "--all", "--to", "file://"+dir+"/vault")
	s.commit(addPhoto("shop", "moss"), "CALL varve.branch('shop', 'twig')", addPhoto("twig", "reed"))
	s.varve(0, "", "backup", "--all", "--to", "file://"+dir+"/vault")
	s.Stop()
	zipFolder(t, dir, path)
}

func TestWhoMayNameAStoreAndWhichOnes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := startSite(t, "--backup-stores", "file://"+dir+"/allowed")
	s.commit("CREATE DATABASE shop", "CREATE USER tenant", "GRANT ALL ON shop.* TO tenant")
	s.varve(4, "SUPER", "backup", "shop", "--to", "file://"+dir+"/allowed", "--user", "tenant")
	s.varve(2, "--backup-stores", "backup", "shop", "--to", "file://"+dir+"/allowed-not")
	s.varve(0, "backed up", "backup", "shop", "--to", "file://"+dir+"/allowed/shop")
	for _, url := range []string{"file://" + dir + "/allowed/../hunter2", "s3://key:hunter2@bucket/", "s3://bucket/?endpoint=http://key:hunter2@" + s.HTTP} {
		if _, err := s.root.Exec("CALL varve.recover('shop', ?, 'copy')", url); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s gave %v", url, err)
		}
	}
	s.Stop()
	if log, _ := os.ReadFile(s.Log); strings.Contains(string(log), "hunter2") || !strings.Contains(string(log), "/allowed/shop") {
		t.Errorf("the log has a secret, or lacks the store that was used:\n%s", log)
	}
}

func TestARecoveryOpensNoPastToTheGrantsOnItsNewName(t *testing.T) {
	t.Parallel()
	s, url := startSite(t), "file://"+t.TempDir()
	at := s.commit("CREATE USER dev, auditor", "GRANT ALL ON staging.* TO dev", "GRANT SELECT ON *.* TO auditor",
		"CREATE DATABASE masking", "CREATE TABLE masking"+photoTable, addPhoto("masking", "secret"))
	masked := s.commit("DELETE FROM masking.photo", addPhoto("masking", "masked"))
	s.varve(0, "", "backup", "masking", "--to", url)
	s.varve(0, "", "recover", "masking", "--from", url, "--as", "staging")
	for _, c := range [][3]string{{"dev", at, "Error 1142"}, {"dev", masked, "masked"}, {"auditor", at, "secret"}} {
		user, err := sql.Open("mysql", c[0]+"@tcp("+s.MySQL+")/")
		must(t, err)
		expectPhotos(t, user, fmt.Sprintf("staging.photo AS OF '%s'", c[1]), c[2])
		user.Close()
	}
}

func TestABackupBeginsAnewWhereOneHasBeenMovedAway(t *testing.T) {
	t.Parallel()
	s, dir := startSite(t), t.TempDir()
	s.commit("CREATE DATABASE shop", "CREATE TABLE shop"+photoTable)
	for i, day := range []string{"monday", "tuesday"} {
		s.commit(addPhoto("shop", day))
		s.varve(0, "", "backup", "--all", "--to", "file://"+dir+"/nightly")
		must(t, os.Rename(dir+"/nightly", dir+"/"+day))
		s.varve(0, fmt.Sprint(i+1, " rows.*no corruption"), "check", "shop", "--store", "file://"+dir+"/"+day)
	}
}

func TestACheckFindsANameLikeAnIDAndAllThatABackupOrARecoveryNeeds(t *testing.T) {
	t.Parallel()
	const name = "c9bf9e5716854c89bafbff5af830be8a"
	dir := t.TempDir()
	s := startSite(t, "--store", "file://"+dir+"/store")
	s.commit("CREATE DATABASE "+name, "CREATE TABLE "+name+photoTable)
	s.varve(0, "", "backup", "--all", "--to", "file://"+dir+"/vault")
	var id string
	must(t, s.root.QueryRow("CALL varve.database_id(?)", name).Scan(&id))
	s.Stop()
	for _, c := range [][2]string{{"store", id + "/manifest/fffffffffffffffe"}, {"vault", "backup/roster/*"}, {"vault", "backup/0000000000000000*/archive/*"}} {
		url := "file://" + dir + "/" + c[0]
		s.varve(0, "no corruption", "check", name, "--store", url)
		objects, _ := filepath.Glob(filepath.Join(dir, c[0], c[1]))
		sound := readFile(t, objects[0])
		must(t, os.WriteFile(objects[0], make([]byte, len(sound)), 0o666))
		s.varve(1, filepath.Base(objects[0]), "check", name, "--store", url)
		must(t, os.WriteFile(objects[0], []byte(sound), 0o666))
	}
}

func TestACommandGivesUpOnANodeThatIsPausedDuringItsCall(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.commit("CREATE DATABASE shop")
	vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		s.Pause()
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer vault.Close()
	defer s.Kill()
	s.follow("has stopped answering", []string{"backup", "shop", "--follow", "--to", "s3://west/?endpoint=" + vault.URL})
}

func TestACheckComputesAVirtualColumnAsANodeDoes(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.commit("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, born VARCHAR(20), day DATE AS (DATE(born)), KEY (day))",
		"INSERT IGNORE INTO d.t (id, born) VALUES (1, '1980-00-00')")
	s.varve(0, "1 rows.*no corruption", "check", "d", "--store", s.rig.StoreURL)
}

func TestADroppedDatabaseThatIsCorruptFailsNoBackup(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s, all := startSite(t, "--store", "file://"+dir+"/store"), []string{"backup", "--all", "--to", "file://" + dir + "/vault"}
	s.varve(0, "", all...)
	at := s.commit("CREATE DATABASE shop", "CREATE TABLE shop"+photoTable, addPhoto("shop", "fern"))
	blobs, _ := filepath.Glob(dir + "/store/*/blob/*/*")
	must(t, os.WriteFile(blobs[0], make([]byte, 1<<20), 0o666))
	s.commit("DROP DATABASE shop")
	s.varve(0, "the earlier shop.*cannot be backed up.*corrupt", all...)
	s.varve(1, "shop: .*has none", "recover", "--all", "--from", "file://"+dir+"/vault", "--to", at)
}

func TestACallerThatWouldNotSayWhatIsLackingGetsNoAccounts(t *testing.T) {
	t.Parallel()
	s, url := startSite(t), "file://"+t.TempDir()
	s.commit("CREATE DATABASE shop", "CALL varve.backup_accounts('"+url+"')")
	if _, err := s.root.Exec("CALL varve.recover_accounts(?, '')", url); !strings.Contains(fmt.Sprint(err), "called shop is lost") {
		t.Errorf("it gave %v", err)
	}
}

func TestRecoveryFailsIfItLeavesOutAnAccountOrARoleOfRoots(t *testing.T) {
	t.Parallel()
	east, west, url := startSite(t), startSite(t), "file://"+t.TempDir()
	east.commit("CREATE DATABASE shop", "CREATE USER root@'10.%', ops", "GRANT root TO ops")
	east.varve(0, "", "backup", "--all", "--to", url)
	west.varve(1, "`ops`@`%` is not whole.*`root`@`10.%` is not whole", "recover", "--all", "--from", url)
	west.varve(1, "`root`@`10.%` is not whole", "recover", "--all", "--from", url)
}

func TestOneTenantsCorruptBackupKeepsNoOtherFromBeingRecovered(t *testing.T) {
	t.Parallel()
	s, dir := startSite(t), t.TempDir()
	s.commit("CREATE DATABASE tiny")
	s.varve(0, "", "backup", "tiny", "--to", "file://"+dir)
	manifests, _ := filepath.Glob(dir + "/backup/*/manifest")
	s.commit("CREATE DATABASE shop", "CREATE USER clerk")
	s.varve(0, "", "backup", "--all", "--to", "file://"+dir)
	for pattern, want := range map[string]string{manifests[0] + "/*": "tiny was left out", dir + "/backup/name/*/*": "cannot say whether"} {
		objects, _ := filepath.Glob(pattern)
		whole := readFile(t, objects[0])
		must(t, os.WriteFile(objects[0], []byte(whole[1:]), 0o666))
		startSite(t).varve(1, "shop is ready.*1 new accounts.*"+want+".*corrupt", "recover", "--all", "--from", "file://"+dir)
		must(t, os.WriteFile(objects[0], []byte(whole), 0o666))
	}
}

func TestACorruptArchiveOfTheSystemDatabaseHoldsUpNoOtherBackup(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := startSite(t, "--store", "file://"+dir+"/store")
	s.commit("CREATE DATABASE shop", "CREATE USER clerk")
	s.Stop()
	archives, _ := filepath.Glob(dir + "/store/" + strings.Repeat("0", 32) + "/archive/*")
	must(t, os.WriteFile(archives[0], make([]byte, len(readFile(t, archives[0]))), 0o666))
	s = startSite(t, "--store", "file://"+dir+"/store")
	s.varve(1, "names and accounts is not backed up.*corrupt", "backup", "--all", "--to", "file://"+dir+"/vault")
	startSite(t).varve(0, "shop is ready.*1 new accounts", "recover", "--all", "--from", "file://"+dir+"/vault")
}

func TestARecoveryHasTheNamesOfARunThatMetCorruption(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	all := []string{"backup", "--all", "--to", "file://" + dir + "/vault"}
	s := startSite(t, "--store", "file://"+dir+"/store")
	s.commit("CREATE USER fired")
	s.varve(0, "", all...)
	s.commit("CREATE DATABASE shop", "DROP USER fired")
	s.Stop()
	archives, _ := filepath.Glob(dir + "/store/" + strings.Repeat("0", 32) + "/archive/*")
	uncopied := archives[len(archives)-1]
	s = startSite(t, "--store", "file://"+dir+"/store")
	whole := readFile(t, uncopied)
	must(t, os.WriteFile(uncopied, make([]byte, len(whole)), 0o666))
	s.varve(1, "names and accounts is not backed up.*corrupt", all...)
	startSite(t).varve(0, "shop is ready.*0 new accounts", "recover", "--all", "--from", "file://"+dir+"/vault")

	must(t, os.WriteFile(uncopied, []byte(whole), 0o666))
	s.commit("CREATE USER hired")
	s.varve(0, "", all...)
	startSite(t).varve(0, "shop is ready.*1 new accounts", "recover", "--all", "--from", "file://"+dir+"/vault")

	rosters, _ := filepath.Glob(dir + "/vault/backup/roster/*")
	must(t, os.WriteFile(rosters[0], []byte("damaged"), 0o666))
	s.commit("CREATE DATABASE later")
	s.varve(1, "roster.*corrupt", all...)
	other := startSite(t)
	other.varve(1, "shop is ready.*roster.*corrupt", "recover", "--all", "--from", "file://"+dir+"/vault")
	other.varve(0, "later is ready", "recover", "later", "--as", "later", "--from", "file://"+dir+"/vault")
}

func TestACorruptMarkStopsNoBackup(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s, all := startSite(t), []string{"backup", "--all", "--to", "file://" + dir}
	s.commit("CREATE DATABASE shop", "CREATE TABLE shop"+photoTable)
	s.varve(0, "", all...)
	marks, _ := filepath.Glob(dir + "/backup/mark/*")
	must(t, os.WriteFile(marks[0], []byte("damaged"), 0o666))
	s.commit(addPhoto("shop", "fern"))
	s.varve(0, "", all...)
	s.varve(0, "", "recover", "shop", "--as", "again", "--from", "file://"+dir)
	expectPhotos(t, s.root, "again.photo", "fern")
}
