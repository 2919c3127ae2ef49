package test

import (
	"strings"
	"testing"
)

// One function declares nothing, for which MySQL would want log_bin_trust_function_creators.
const (
	functionSchema = `CREATE TABLE item (id INT PRIMARY KEY, price DECIMAL(8,2), slug VARCHAR(40)); CREATE TABLE ticket (id INT AUTO_INCREMENT PRIMARY KEY);
		CREATE FUNCTION taxed(price DECIMAL(8,2)) RETURNS DOUBLE(9,3) UNSIGNED DETERMINISTIC COMMENT 'it''s\n20%' RETURN price * 1.2;
		CREATE FUNCTION slug_of(id INT) RETURNS VARCHAR(40) CHARSET utf8mb4 COLLATE utf8mb4_bin NO SQL SQL SECURITY INVOKER
			named: BEGIN DECLARE s TEXT DEFAULT 'é;'; RETURN CONCAT(s, id); END named;
		CREATE FUNCTION next_ticket() RETURNS INT BEGIN INSERT INTO ticket VALUES (); RETURN LAST_INSERT_ID(); END;
		CREATE TRIGGER slugs BEFORE INSERT ON item FOR EACH ROW SET NEW.slug = slug_of(NEW.id);
		CREATE VIEW offer AS SELECT id, slug, taxed(price) AS price FROM item;
		INSERT INTO item VALUES (next_ticket(), 1.25, NULL)`
	functionChanges = `ALTER FUNCTION taxed COMMENT 'with tax' READS SQL DATA; DROP FUNCTION slug_of;
		CREATE FUNCTION slug_of(id INT) RETURNS CHAR(9) DETERMINISTIC RETURN -id; DO next_ticket(); INSERT INTO item VALUES (next_ticket(), 2, NULL)`
)

func TestOracleClientsDumpAndReloadFunctions(t *testing.T) {
	c := startOracleTools(t)
	c.oracleAsRoot("CREATE DATABASE shop; CREATE DATABASE loaded", "mysql")
	c.oracleAsRoot("DELIMITER $$\n"+functionSchema, "mysql", "shop")
	dump := func(database string) string {
		return c.oracleAsRoot("", "mysqldump", "--routines", "--skip-comments", database)
	}
	c.oracleAsRoot(dump("shop"), "mysql", "loaded")
	if diff := diffLines(dump("shop"), dump("loaded")); diff != "" {
		t.Errorf("the dump (-original +reloaded):\n%.3000s", diff)
	}
	got := c.oracleAsRoot("INSERT INTO item VALUES (next_ticket(), 2, NULL); SELECT id, HEX(slug), price FROM offer", "mysql", "loaded")
	if want := "id HEX(slug) price 1 C3A93B31 1.500 2 C3A93B32 2.400"; strings.Join(strings.Fields(got), " ") != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestMovingInBringsFunctions(t *testing.T) {
	fromEachServer(t, func(t *testing.T, old oldServer, node string) {
		m := newMoving(t, old, node, "shop")
		m.inSession("SET GLOBAL log_bin_trust_function_creators = ON; " + functionSchema)
		m.copyThenStop()
		m.inSession(functionChanges)
		m.start("--follow").untilItSays(readyForCutover)
		m.cutOver(0)
		execute(t, m.source, "INSERT INTO item VALUES (next_ticket(), 3, NULL)")
		execute(t, m.target, "INSERT INTO item VALUES (next_ticket(), 3, NULL)")
		m.expectEqual()
	})
}

func TestFeedCarriesFunctionsAndWhatTheyWrite(t *testing.T) {
	c, source := startFeed(t, oracleProgram("mysqld"), oracleProgram("mysqldump"))
	r := startReplica(t)
	r.follow(c, "shop", true)
	execute(t, source, functionSchema+"; ALTER FUNCTION next_ticket MODIFIES SQL DATA;"+functionChanges)
	r.expectEqual(source, c, "shop")
	if dump := c.asFollower("mysqldump", "--single-transaction", "--set-gtid-purged=OFF", "--routines", "shop"); !strings.Contains(dump, "RETURN -id") {
		t.Errorf("a follower's dump lacks a function:\n%s", dump)
	}
}
