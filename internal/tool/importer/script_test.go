package importer_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/tool/importer"
)

// importText imports a dump in place of the database shop.
func (f *fixture) importText(text string) error {
	return f.newImport(importer.Config{Replace: true}, f.write("shop.sql", text)).Run(f.Context())
}

func (f *fixture) expectRefusal(err error, file string, line int) {
	f.Helper()
	if bad, ok := errors.AsType[*importer.BadInput](err); !ok || filepath.Base(bad.File) != file || bad.Line != line {
		f.Errorf("want a refusal of %s:%d, and the import ended with: %v", file, line, err)
	}
}

func (f *fixture) expectTables(want string) {
	f.Helper()
	f.expect("select coalesce(group_concat(table_name order by table_name), '') from information_schema.tables where table_schema = 'shop'", want)
}

func (f *fixture) createLive() {
	f.exec("create database live; create table live.t (id int primary key); insert into live.t values (1), (2), (3)")
}

func (f *fixture) expectLiveUntouched() {
	f.Helper()
	f.expect("select group_concat(id) from live.t", "1,2,3")
	f.expect("select count(*) from information_schema.columns where table_schema = 'live'", "1")
	f.expect("select count(*) from information_schema.triggers where trigger_schema = 'live'", "0")
}

func TestTheDumpsOriginalNameMeansTheImportedDatabase(t *testing.T) {
	f := newFixture(t)
	f.createLive()
	const qualified = "DROP TABLE IF EXISTS `live`.`t`; CREATE TABLE `live`.`t` (id int primary key); TRUNCATE live.t; DELETE FROM live.t;\n" +
		"CREATE TABLE live.live (id int, foreign key (id) references live.t (id)); INSERT INTO `live`.`t` VALUES (9); INSERT INTO LIVE.live VALUES (9);\n" +
		"CREATE VIEW live.v AS SELECT live.id FROM live.live JOIN live.t ON live.t.id = live.id;\n" +
		"/*!50003 CREATE*/ /*!50017 DEFINER=`root`@`%`*/ /*!50003 TRIGGER live.bump BEFORE INSERT ON live.t FOR EACH ROW SET NEW.id = NEW.id + 100 */;\n" +
		"CREATE PROCEDURE live.p() INSERT INTO live.t VALUES (1);"
	for _, text := range []string{
		"CREATE SCHEMA IF NOT EXISTS `live` DEFAULT CHARACTER SET utf8mb4; USE `live`;\n" + qualified,
		"-- Host: localhost    Database: live\n" + qualified,
		strings.NewReplacer("live.id", "shop.id", "live", "shop", "LIVE", "SHOP").Replace(qualified),
	} {
		f.must(f.importText(text))
		f.exec("call shop.p()")
		f.expect("select group_concat(id) from shop.t", "9,101")
		f.expect("select id from shop.v", "9")
		f.expectLiveUntouched()
	}
}

func TestAnImportChangesNothingOutsideItsDatabase(t *testing.T) {
	f := newFixture(t)
	f.createLive()
	for _, statement := range []string{
		"DROP TABLE IF EXISTS live.t", "DROP TABLE u, live.t", "TRUNCATE live.t", "DELETE FROM live.t", "INSERT INTO live.t VALUES (4)",
		"ALTER TABLE live.t ADD n int", "CREATE TABLE live.u (id int)", "CREATE VIEW live.v AS SELECT 1", "RENAME TABLE live.t TO live.u",
		"CREATE TRIGGER live.bump BEFORE INSERT ON live.t FOR EACH ROW SET NEW.id = 0", "CREATE PROCEDURE live.p() SELECT 1",
		"CREATE USER intruder", "GRANT ALL ON *.* TO root", "SET GLOBAL wait_timeout = 100000", "SET varve_import_into = ''",
		"PREPARE s FROM 'DROP TABLE live.t'; EXECUTE s", "USE live",
	} {
		t.Log(statement)
		f.expectRefusal(f.importText("USE mine; CREATE TABLE u (id int);\n"+statement+";"), "shop.sql", 2)
		f.expectLiveUntouched()
	}
	f.expectDatabases("")
}

func TestWhatCouldDifferFromOneSessionIsRefused(t *testing.T) {
	f := newFixture(t)
	const begun = "CREATE TABLE users (id int auto_increment primary key); CREATE TABLE t (s text); CREATE VIEW v AS SELECT s FROM t; INSERT INTO users VALUES (NULL);\n"
	for _, statement := range []string{
		"INSERT INTO t VALUES (LAST_INSERT_ID())", "INSERT INTO t VALUES (@@identity)", "INSERT INTO t VALUES (@n := 1)", "INSERT INTO t VALUES (DATABASE())",
		"INSERT INTO t VALUES ((SELECT id FROM users))", "INSERT INTO V VALUES ('a')",
		"SET @u = LAST_INSERT_ID()", "SET @u = UUID()", "SET @u = CURRENT_TIMESTAMP", "SET @u = (SELECT id FROM users)", "SELECT id INTO @u FROM users",
		"SET auto_increment_increment = 10, autocommit = 1",
		"CREATE TABLE copied (id int) SELECT id FROM users", "CREATE TEMPORARY TABLE x (id int)", "DELETE FROM users LIMIT 1",
		"ROLLBACK", "BEGIN; INSERT INTO t VALUES ('a')", "SET autocommit = 0; INSERT INTO t VALUES ('a')", "DROP DATABASE shop",
	} {
		t.Log(statement)
		f.expectRefusal(f.importText(begun+statement+";"), "shop.sql", 2)
	}
	f.expectDatabases("")
}

// A client would cascade these, and an import runs with foreign_key_checks off.
func TestADeleteThatWouldFindRowsIsRefused(t *testing.T) {
	f := newFixture(t)
	const begun = "CREATE TABLE p (id int primary key); CREATE TABLE c (p int, foreign key (p) references p (id) on delete cascade); INSERT INTO p VALUES (1); INSERT INTO c VALUES (1);\n"
	for _, statements := range []string{"DELETE FROM p", "RENAME TABLE p TO q; DELETE FROM q", "ALTER TABLE p RENAME q; DELETE FROM q", "CREATE VIEW v AS SELECT id FROM p; DELETE FROM v"} {
		t.Log(statements)
		f.expectRefusal(f.importText(begun+statements+";"), "shop.sql", 2)
	}
	f.expectDatabases("")
}

func TestValuesMayBeComputedFromConstants(t *testing.T) {
	f := newFixture(t)
	f.must(f.importText(`SET @MYSQLDUMP_TEMP_LOG_BIN = @@SESSION.SQL_LOG_BIN; SET @@SESSION.SQL_LOG_BIN= 0; SET @@GLOBAL.GTID_PURGED=/*!80000 '+'*/ 'a:1-5';
		/*M!100616 SET @OLD_NOTE_VERBOSITY=@@NOTE_VERBOSITY, NOTE_VERBOSITY=0 */;
		SET NAMES utf8mb4 COLLATE utf8mb4_bin; SET @s = CONCAT('a', 'b'), @n := 1;
		CREATE TABLE t (s text);
		SET @OLD_AUTOCOMMIT=@@AUTOCOMMIT, @@AUTOCOMMIT=0;
		INSERT INTO t VALUES (@s), (UNHEX('63')), (CONVERT("d" USING UTF8MB4)), (/* it's; */ 3 -- isn't it
			-@n), (YEAR(NOW()) > 2000);
		COMMIT; SET AUTOCOMMIT=@OLD_AUTOCOMMIT;
		/*!80002 ANALYZE TABLE t UPDATE HISTOGRAM ON s WITH 8 BUCKETS */;`))
	f.expect("select group_concat(s) from shop.t", "ab,c,d,2,1")
}

func TestAWholeDumpDoesNotVouchForAnother(t *testing.T) {
	f := newFixture(t)
	f.exec("create database shop; create table shop.precious (id int)")
	whole := f.write("users.sql", "-- MySQL dump 10.13\nCREATE TABLE users (id int);\n-- Dump completed on 2027-01-04\n")
	for _, failed := range []string{"-- MySQL dump 10.13\nCREATE TABLE orders (id int);\nINSERT INTO orders VALUES (1);\n", ""} {
		err := f.newImport(importer.Config{Replace: true}, f.write("orders.sql", failed), whole).Run(t.Context())
		f.expectRefusal(err, "orders.sql", 1)
		f.expectTables("precious")
	}
}

func TestATableThatIsSpelledInTwoWaysIsOneTable(t *testing.T) {
	f := newFixture(t)
	f.must(f.importText("CREATE TABLE Users (id int primary key); DROP TABLE IF EXISTS Users; CREATE TABLE USERS (id int primary key, n int);" +
		"INSERT INTO Users VALUES (1, 1); INSERT INTO users VALUES (2, 2);"))
	f.expect("select count(*) from shop.users", "2")
	err := f.importText("CREATE TABLE t (n int); CREATE TRIGGER bump BEFORE INSERT ON t FOR EACH ROW SET @n = 1;\nINSERT INTO T VALUES (1);")
	f.expectRefusal(err, "shop.sql", 2)
}

func TestADumpWhoseTablesDifferOnlyInCaseIsRefused(t *testing.T) {
	f := newFixture(t)
	const first = "CREATE TABLE Users (id int); INSERT INTO Users VALUES (1);\n"
	for _, second := range []string{"DROP TABLE IF EXISTS users;", "CREATE TABLE IF NOT EXISTS users (id int);", "TRUNCATE users;"} {
		f.expectRefusal(f.importText(first+second), "shop.sql", 2)
	}
	f.expectRefusal(f.importText("USE Acme;"+first+"USE acme; DROP TABLE IF EXISTS Users;"), "shop.sql", 2)
	f.exec("create user u; grant select on shop.users to u")
	f.expectRefusal(f.importText(first), "shop.sql", 1)
	f.exec("drop user u; create database Shop; create table Shop.precious (id int)")
	if err := f.importText(first); err == nil || !strings.Contains(err.Error(), "differs only in case") {
		t.Errorf("replacing Shop as shop: %v", err)
	}
	f.expect("select count(*) from Shop.precious", "0")
}

func TestAnImportReplacesATableWhoseGrantsAreSpelledOtherwise(t *testing.T) {
	f := newFixture(t)
	f.exec("create database shop; create table shop.users (id int); create user u; grant select on shop.users to u; rename table shop.users to shop.Users")
	f.expectRefusal(f.importText("CREATE TABLE USERS (id int);"), "shop.sql", 1)
	if err := f.importText("CREATE TABLE Users (id int); INSERT INTO Users VALUES (1);"); err != nil {
		t.Fatal(err)
	}
	f.expect("select count(*) from shop.Users", "1")
}

func TestADumpThatIsNotUTF8TextIsRefusedForItsCause(t *testing.T) {
	f := newFixture(t)
	for start, cause := range map[string]string{"\xff\xfe-\x00": "UTF-16", "\x1f\x8b\x08\x00": ".gz", "\x28\xb5\x2f\xfd": ".zst"} {
		if err := f.importText(start); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: %v", start, err)
		}
	}
}

func TestACommentDoesNotHideTheRestOfADumpWhoseLinesEndInCR(t *testing.T) {
	f := newFixture(t)
	f.expectRefusal(f.importText("CREATE TABLE t (id int);\r-- its rows\rINSERT INTO t VALUES (1);\r"), "shop.sql", 1)
}

func TestAnIDOfZeroIsKept(t *testing.T) {
	f, dir := newFixture(t), t.TempDir()
	for name, text := range map[string]string{
		"metadata":              finished,
		"shop.users-schema.sql": "CREATE TABLE `users` (`id` int AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT=6;\n",
		"shop.users.sql":        "/*!40101 SET NAMES binary*/;\nINSERT INTO `users` VALUES\n(0),\n(5);\n",
	} {
		f.must(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	f.must(f.newImport(importer.Config{}, dir).Run(t.Context()))
	f.expect("select group_concat(id) from shop.users", "0,5")

	f.exec("truncate shop.users")
	cfg := importer.Config{CSV: &importer.CSV{Table: "users", Separator: ',', Null: `\N`}}
	f.must(f.newImport(cfg, f.write("users.csv", "0\n\\N\n")).Run(t.Context()))
	f.expect("select group_concat(id) from shop.users", "0,1")
}

// Other tables of the dump may have these ids as constants.
func TestGeneratedIDsFollowTheDump(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, rows := range []int{1000, 6000} { // which make a small table and a large one
		var text strings.Builder
		text.WriteString("CREATE TABLE t (id int auto_increment primary key, line int) AUTO_INCREMENT = 11;\n")
		for n := 11; n < 11+rows; n++ {
			fmt.Fprintf(&text, "INSERT INTO t (line) VALUES (%d);\n", n)
		}
		for _, c := range []*cut{{text: "nothing"}, {text: fmt.Sprint("(", rows/2, ")"), delivered: true}} {
			f.must(f.runThrough(c, f.newImport(importer.Config{Replace: true}, f.write("shop.sql", text.String()))))
			f.expect("select count(*) from shop.t where id = line", fmt.Sprint(rows))
			f.exec("insert into shop.t (line) values (0)")
		}
	}
}

// The dump is in phpMyAdmin's form, with some statements that would succeed a second time and undo their work.
func TestAResumedImportRunsEachStatementOnce(t *testing.T) {
	t.Parallel()
	text := `SET SQL_MODE = "NO_AUTO_VALUE_ON_ZERO"; START TRANSACTION; SET time_zone = "+00:00";
		CREATE TABLE t (id int not null, n int); TRUNCATE TABLE t; INSERT INTO t (id, n) VALUES (0, 0), (1, 10), (2, 20);
		CREATE TABLE u LIKE t; DELETE FROM u; INSERT INTO u VALUES ` + strings.Repeat("(9, 90),", 999) + `(9, 90);
		CREATE TABLE v (n int);
		ALTER TABLE t ADD PRIMARY KEY (id);
		ALTER TABLE t ADD INDEX (n);
		ALTER TABLE t MODIFY id int NOT NULL AUTO_INCREMENT, AUTO_INCREMENT=3;
		RENAME TABLE t TO x, u TO t, x TO u;
		RENAME TABLE v TO w; DROP TABLE IF EXISTS w;
		CREATE ALGORITHM=UNDEFINED DEFINER=root@localhost SQL SECURITY DEFINER VIEW v AS SELECT 1;
		COMMIT;`
	for _, at := range []string{"FINISH", "ADD PRIMARY", "ADD INDEX", "RENAME TABLE t", "VIEW v"} {
		for _, delivered := range []bool{false, true} {
			t.Run(fmt.Sprint(at, " ", delivered), func(t *testing.T) {
				t.Parallel()
				f, c := newFixture(t), &cut{text: at, delivered: delivered}
				f.must(f.runThrough(c, f.newImport(importer.Config{}, f.write("shop.sql", text))))
				f.expectTables("t,u,v")
				f.expect("select concat(count(*), ' ', sum(n)) from shop.t", "1000 90000")
				f.expect("select group_concat(id order by id) from shop.u", "0,1,2")
				f.expect("select group_concat(index_name order by column_name) from information_schema.statistics where table_schema = 'shop'", "PRIMARY,n")
			})
		}
	}
}

// The rename commits, its reply is lost, the application begins to write, and the same import goes on or is run again.
func TestAnImportIsNotReplacedByItself(t *testing.T) {
	f := newFixture(t)
	for _, interrupted := range []bool{true, false} {
		path := f.write("shop.sql", "CREATE TABLE t (id int primary key); INSERT INTO t VALUES (1);")
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		im := f.newImport(importer.Config{Replace: true}, path)
		im.Connect = f.connectThrough(&cut{text: im.Into() + "\x04shop", delivered: true, meanwhile: func() { // the arguments of the CALL
			f.exec("insert into shop.t values (2)")
			if interrupted {
				interrupt()
			}
		}})
		err := im.Run(ctx)
		if interrupted {
			err = f.newImport(importer.Config{Replace: true}, path).Run(t.Context())
		}
		f.must(err)
		f.expect("select group_concat(id) from shop.t", "1,2")
		f.expectTables("t")
		f.expectDatabases("shop")
		f.exec("drop database shop")
	}
}

func TestAnEmptyDatabaseKeepsItsCollation(t *testing.T) {
	f, dir := newFixture(t), t.TempDir()
	f.must(os.WriteFile(filepath.Join(dir, "metadata"), []byte(finished), 0o600))
	f.must(os.WriteFile(filepath.Join(dir, "live-schema-create.sql"), []byte("CREATE DATABASE `live` /*!40100 CHARSET utf8mb4 COLLATE utf8mb4_bin */;\n"), 0o600))
	f.must(f.newImport(importer.Config{}, dir).Run(t.Context()))
	f.expectTables("")
	f.expect("select default_collation_name from information_schema.schemata where schema_name = 'shop'", "utf8mb4_bin")
}

func TestPerconasStatementsForRocksDBAreIgnored(t *testing.T) {
	f := newFixture(t)
	run := func(variable, found, absent string) string {
		return fmt.Sprintf("/*!50717 SET @%s = IF (@rocksdb_is_supported, '%s', '%s') */;\n/*!50717 PREPARE s FROM @%[1]s */;\n"+
			"/*!50717 EXECUTE s */;\n/*!50717 DEALLOCATE PREPARE s */;\n", variable, found, absent)
	}
	const table = "CREATE TABLE t (id int); INSERT INTO t VALUES (1);\n"
	f.must(f.importText("/*!50717 SELECT COUNT(*) INTO @rocksdb_has_p_s_session_variables FROM INFORMATION_SCHEMA.TABLES " +
		"WHERE TABLE_SCHEMA = 'performance_schema' AND TABLE_NAME = 'session_variables' */;\n" +
		run("rocksdb_get_is_supported", `SELECT COUNT(*) INTO @rocksdb_is_supported FROM performance_schema.session_variables WHERE VARIABLE_NAME=\'rocksdb_bulk_load\'`, "SELECT 0") +
		run("save_old_rocksdb_bulk_load", "SET @old_rocksdb_bulk_load = @@rocksdb_bulk_load", "SET @dummy_old_rocksdb_bulk_load = 0") +
		run("rocksdb_enable_bulk_load", "SET SESSION rocksdb_bulk_load = 1", "SET @rocksdb_dummy_bulk_load = 0") +
		table +
		run("disable_bulk_load", "SET SESSION rocksdb_bulk_load = @old_rocksdb_bulk_load", "SET @dummy_rocksdb_bulk_load = 0")))
	f.expect("select group_concat(id) from shop.t", "1")

	f.expectRefusal(f.importText(table+run("rocksdb", "SET SESSION rocksdb_bulk_load = 1", "DROP TABLE t")), "shop.sql", 3)
	f.expectRefusal(f.importText(table+"SET @a = IF (@b, 'SELECT 0', 'SELECT 0'); SET @a = 'DROP TABLE t';\nPREPARE s FROM @a;"), "shop.sql", 3)
	f.expectRefusal(f.importText(table+"EXECUTE s;"), "shop.sql", 2)
}

func TestDoubleQuotesInARowMeanWhatTheDumpsModeSays(t *testing.T) {
	f := newFixture(t)
	f.must(f.importText(`CREATE TABLE t (a text, b text); INSERT INTO t VALUES ('1', "a");
		SET sql_mode = 'ANSI_QUOTES'; INSERT INTO t VALUES ('2', "a");
		SET sql_mode = ''; INSERT INTO t VALUES ('3', "it's ""a""");`))
	f.expect("select group_concat(b order by a) from shop.t", `a,2,it's "a"`)
}

func TestDoubleQuotesInARowFollowAModeThatIsComputed(t *testing.T) {
	for _, set := range []string{"SET sql_mode = 4", "SET sql_mode = CONCAT('AN', 'SI')", `SET @m = 'AN' 'SI'; SET @@sql_mode = @m`, `SET sql_mode = 'AN\SI'`} {
		f := newFixture(t)
		f.must(f.importText(`CREATE TABLE t (a text, b text); ` + set + `; INSERT INTO t VALUES ('2', "a");`))
		f.expect("select b from shop.t", "2")
	}
}

func TestANameInDoubleQuotesIsTreatedLikeOneInBackquotes(t *testing.T) {
	const table = `SET sql_mode = 'ANSI_QUOTES'; CREATE TABLE t ("x""y" int, b int);` + "\n"
	f := newFixture(t)
	f.expectRefusal(f.importText(`SET sql_mode = 'ANSI'; CREATE TABLE t (a int);`+"\n"+`INSERT INTO t VALUES ("last_insert_id"());`), "shop.sql", 2)
	f.must(f.importText(table + `INSERT INTO t ("x""y", b) VALUES (1, "x""y" + 1);`))
	f.expect("select `x\"y` + b from shop.t", "3")
}

func TestAdjacentStringsInARowAreJoinedWhateverTheirQuotes(t *testing.T) {
	f := newFixture(t)
	f.must(f.importText(`CREATE TABLE t (a text, b text); INSERT INTO t VALUES ("a"'b', 'c'"d"'');`))
	f.expect("select concat(a, '|', b) from shop.t", "ab|cd")
}

func TestQuotesInANameInARowBeginNoString(t *testing.T) {
	f := newFixture(t)
	f.must(f.importText("CREATE TABLE t (`it's` int, `\"a\")` int, b int); INSERT INTO t VALUES (1, 2, `it's` + `\"a\")`);"))
	f.expect("select b from shop.t", "3")
}

// Under ANSI_QUOTES a backslash escapes nothing in double quotes, just as in backquotes.
func TestANameInDoubleQuotesMayEndInABackslash(t *testing.T) {
	f := newFixture(t)
	f.must(f.importText(`/*!40101 SET @OLD_SQL_MODE=@@SQL_MODE, SQL_MODE='NO_AUTO_VALUE_ON_ZERO,ANSI' */;
		SET @saved = @@sql_mode; SET sql_mode = ''; SET @s = "\";"; SET sql_mode = @saved;
		CREATE TABLE "t\" ("a\" int, b text);
		INSERT INTO "t\" ("a\", b) VALUES (1, concat("a\", '\\', @s));
		/*!40101 SET SQL_MODE=@OLD_SQL_MODE */;
		CREATE TABLE u (b text); INSERT INTO u VALUES ("\");");`))
	f.expect("select b from shop.`t\\`", `1\";`)
	f.expect("select b from shop.u", `");`)
}

func TestDoubleQuotesWhoseEndDependsOnAComputedModeAreRefused(t *testing.T) {
	f := newFixture(t)
	f.expectRefusal(f.importText(`SET sql_mode = CONCAT('AN', 'SI');`+"\n"+`CREATE TABLE t ("a\" int); CREATE TABLE u ("b\" int);`), "shop.sql", 2)
}

// The definer has no grant on the staging database. If root took its place, the trigger would lend root's privileges to any procedure.
func TestAnImportKeepsItsDefiners(t *testing.T) {
	f := newFixture(t)
	f.exec("create user eve; grant select, insert, trigger on shop.notes to eve; grant select on shop.noted to eve; grant execute on shop.* to eve")
	f.must(f.importText(`CREATE TABLE secret (n int); INSERT INTO secret VALUES (42); CREATE TABLE notes (n int);
		CREATE DEFINER = eve VIEW noted AS SELECT n FROM notes;
		CREATE DEFINER = eve VIEW counted AS SELECT COUNT(*) FROM noted;
		CREATE DEFINER = eve PROCEDURE pry() SELECT n INTO @stolen FROM secret;
		CREATE DEFINER = eve TRIGGER pries BEFORE UPDATE ON notes FOR EACH ROW CALL pry();`))
	f.expect("select group_concat(definer) from information_schema.views where table_schema = 'shop'", "eve@%,eve@%")
	f.exec("insert into shop.notes values (1)")
	f.expect("select * from shop.counted", "1")
	if _, err := f.pool.Exec("update shop.notes set n = 2"); err == nil || !strings.Contains(err.Error(), "denied to user 'eve' for table 'secret'") {
		f.Errorf("the trigger ended with: %v", err)
	}
}

// A trigger's procedure is held to its definer's grants on the name under which it was made, which must not be the staging name.
func TestAnImportedTriggerCallsItsProcedureUnderAnotherName(t *testing.T) {
	for _, granted := range []string{"live", "shop"} {
		t.Run(granted, func(t *testing.T) {
			f := newFixture(t)
			f.exec("create user eve; grant all on " + granted + ".* to eve")
			f.must(f.importText(`USE live; CREATE TABLE notes (n int); CREATE TABLE seen (n int);
				CREATE DEFINER = eve PROCEDURE note(k int) INSERT INTO seen VALUES (k);
				CREATE DEFINER = eve TRIGGER notices AFTER INSERT ON notes FOR EACH ROW CALL note(NEW.n);`))
			f.exec("insert into shop.notes values (1); call varve.branch('shop', 'copy'); insert into copy.notes values (2)")
			f.expect("select sum(n) from copy.seen", "3")
		})
	}
}

func TestARevokeReachesAnImportedTrigger(t *testing.T) {
	f := newFixture(t)
	f.exec("create user eve; grant all on shop.* to eve")
	f.must(f.importText(`CREATE TABLE notes (n int); CREATE DEFINER = eve TRIGGER adds BEFORE INSERT ON notes FOR EACH ROW SET NEW.n = 1;`))
	f.exec("insert into shop.notes values (0); revoke all on shop.* from eve")
	if _, err := f.pool.Exec("insert into shop.notes values (0)"); err == nil || !strings.Contains(err.Error(), "1142") {
		f.Errorf("the trigger ended with: %v", err)
	}
}

func TestADumpWithoutCommentsMustRestoreItsSettings(t *testing.T) {
	f := newFixture(t)
	const (
		opening = "\n/*!40103 SET @OLD_TIME_ZONE=@@TIME_ZONE */;\n/*!40101 SET @OLD_SQL_MODE=@@SQL_MODE, SQL_MODE='' */;\n"
		table   = "DROP TABLE IF EXISTS t; CREATE TABLE t (id int); SET @OLD_AUTOCOMMIT=@@AUTOCOMMIT, @@AUTOCOMMIT=0; COMMIT; SET AUTOCOMMIT=@OLD_AUTOCOMMIT;\n"
		closing = "/*!40103 SET TIME_ZONE=IFNULL(@OLD_TIME_ZONE, 'system') */;\n/*!40101 SET SQL_MODE=@OLD_SQL_MODE */;\n"
	)
	f.expectRefusal(f.importText(opening+table), "shop.sql", 2)
	f.expectRefusal(f.importText(opening+table+opening+table+closing), "shop.sql", 2)
	f.expectRefusal(f.importText(opening+table+closing+opening+table), "shop.sql", 8)
	f.expectDatabases("")
	f.must(f.importText(opening + table + closing))
	f.must(f.importText(opening + table + "-- Dump completed\n"))
}

func TestADumpWithAHoleIsRefused(t *testing.T) {
	f := newFixture(t)
	for _, damaged := range []string{"INSERT INTO t VALUES ('a\x00\x00b');", "-- a\x00\x00b"} {
		path := f.write("shop.sql", "CREATE TABLE t (v TEXT);\n"+damaged+"\nINSERT INTO t VALUES ('c');\n")
		f.expectRefusal(f.newImport(importer.Config{}, path).Run(t.Context()), "shop.sql", 2)
	}
}

func TestADumpThatWasSavedWithCRLFHasTheSameStrings(t *testing.T) {
	f := newFixture(t)
	f.must(f.newImport(importer.Config{}, f.write("shop.sql", "CREATE TABLE t (v TEXT);\r\nINSERT INTO t VALUES ('a\r\nb\\r\\n');\r\n")).Run(t.Context()))
	f.expect("select v from shop.t", "a\nb\r\n")
	joined := f.write("joined.sql", "SET foreign_key_checks = 0;\nCREATE TABLE t (v TEXT);\r\nINSERT INTO t VALUES ('a\r\nb\\\r\nc');\r\n")
	f.must(f.newImport(importer.Config{Replace: true}, joined).Run(t.Context()))
	f.expect("select v from shop.t", "a\nb\nc")
}
