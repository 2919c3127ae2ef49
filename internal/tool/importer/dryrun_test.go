package importer_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/tool/importer"
)

func (f *fixture) expectFaults(im *importer.Import, want string) {
	f.Helper()
	faults, err := im.DryRun(f.Context())
	f.must(err)
	var lines []int
	for _, fault := range faults {
		lines = append(lines, fault.Line)
	}
	if got := fmt.Sprint(lines); got != want {
		f.Errorf("want faults on the lines %s, got %q", want, faults)
	}
}

func TestADryRunListsEveryFaultOfADumpAndChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.exec("create database shop; create table shop.kept (n int)")
	const faulty = `-- MySQL dump 10.13
CREATE TABLE broken (n nonsense);
INSERT INTO broken VALUES (1);
CREATE VIEW follows AS SELECT n FROM broken;
CREATE TABLE t (id int primary key, s varchar(2));
INSERT INTO t VALUES (1, 'a'),
(2, 'too long'),
(3, 'b'),
(1, 'c');
UPDATE t SET s = 'x';
SET NAMES nonsense;
INSERT INTO t SELECT 1, 'd';
CREATE VIEW v AS SELECT nothing FROM t;
`
	f.expectFaults(f.newImport(importer.Config{Replace: true}, f.write("shop.sql", faulty)), "[2 7 9 10 11 12 13 1]")
	f.expectFaults(f.newImport(importer.Config{Replace: true}, f.write("shop.sql", dump(2000, nil))), "[]")
	const orphan = "CREATE TABLE p (id int primary key);\nCREATE TABLE c (p int, foreign key (p) references p (id));\nINSERT INTO c VALUES (9);"
	f.expectFaults(f.newImport(importer.Config{Replace: true}, f.write("shop.sql", orphan)), "[3]")
	f.expectDatabases("shop")
	f.expect("select count(*) from shop.kept", "0")
}

func TestADryRunListsTheBadRowsOfACSVFile(t *testing.T) {
	f := newFixture(t)
	f.exec("create database shop; create table shop.t (" + people + ")")
	rows := func(text string) *importer.Import {
		return f.newImport(importer.Config{CSV: &importer.CSV{Table: "t", Header: true, Null: `\N`}}, f.write("t.csv", "id,name,price\n"+text))
	}
	f.expectFaults(rows("x,a,1\n1,a,1\n2,b,$19.50\n3\n1,c,1\n"), "[2 4 5 6]")
	faults, err := rows(strings.Repeat("x,a,1\n", 100)).DryRun(t.Context())
	if err != nil || len(faults) != 20 || !strings.Contains(faults[19].Error(), "later rows were not tried") {
		t.Errorf("got %v, %v", faults, err)
	}
	f.expectDatabases("shop")
	f.expect("select count(*) from shop.t", "0")
}

func TestMariaDBsCollationsGiveWayToOnesThatPadAlike(t *testing.T) {
	f := newFixture(t)
	const text = `CREATE DATABASE old /*!40100 DEFAULT CHARACTER SET utf8mb4 COLLATE utf8mb4_uca1400_ai_ci */;
CREATE TABLE t (s varchar(30) unique COMMENT 'utf8mb4_uca1400_ai_ci', u varchar(9) COLLATE utf8mb4_uca1400_nopad_ai_ci unique) DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_uca1400_ai_ci;
INSERT INTO t VALUES ('Café', 'a'), ('😀', 'a '), ('😁', NULL), ('utf8mb4_uca1400_ai_ci', NULL);
/*!50001 SET collation_connection      = utf8mb4_uca1400_ai_ci */;
/*!50001 CREATE VIEW v AS select s collate utf8mb4_uca1400_as_cs AS s from t */;
`
	f.expectRefusal(f.newImport(importer.Config{}, f.write("shop.sql", text)).Run(t.Context()), "shop.sql", 5)
	im := f.newImport(importer.Config{Collations: map[string]string{"utf8mb4_uca1400_as_cs": "utf8mb4_0900_as_cs"}}, f.write("shop.sql", text))
	f.must(im.Run(t.Context()))
	want := map[string]string{"utf8mb4_uca1400_ai_ci": "utf8mb4_unicode_520_ci", "utf8mb4_uca1400_nopad_ai_ci": "utf8mb4_0900_ai_ci", "utf8mb4_uca1400_as_cs": "utf8mb4_0900_as_cs"}
	if got := im.ReplacedCollations(); !maps.Equal(got, want) {
		t.Errorf("replaced %v", got)
	}
	f.expect("select count(*) from shop.t where s in ('CAFE  ', '😁', 'utf8mb4_uca1400_ai_ci')", "3")
	f.expect("select count(*) from shop.v where s = 'cafe'", "0")
	f.expect("select column_comment from information_schema.columns where table_schema = 'shop' and table_name = 't' and column_name = 's'", "utf8mb4_uca1400_ai_ci")
	if _, err := f.pool.Exec("insert into shop.t (s) values ('cafe ')"); importer.CodeOf(err) != 1062 {
		t.Errorf("a trailing space gave %v", err)
	}
}

func TestOnlyAnOldPhpMyAdminNeedNotRestoreItsSettings(t *testing.T) {
	f := newFixture(t)
	const text = "-- phpMyAdmin SQL Dump\n-- version %s\n/*!40101 SET @OLD_CHARACTER_SET_CLIENT=@@CHARACTER_SET_CLIENT */;\nCREATE TABLE t (n int);\n"
	f.expectRefusal(f.newImport(importer.Config{}, f.write("shop.sql", fmt.Sprintf(text, "5.2.1"))).Run(t.Context()), "shop.sql", 3)
	f.must(f.newImport(importer.Config{}, f.write("shop.sql", fmt.Sprintf(text, "3.3.9"))).Run(t.Context()))
}

func TestPartialDatesAreImportedIntoALargeTable(t *testing.T) {
	f := newFixture(t)
	text := "SET SQL_MODE='NO_AUTO_VALUE_ON_ZERO';\nCREATE TABLE t (d date primary key);\n"
	for year := 1000; year < 2000; year++ {
		text += fmt.Sprintf("INSERT INTO t VALUES ('%d-00-00'),('%[1]d-01-00'),('%[1]d-12-31');\n", year)
	}
	f.must(f.newImport(importer.Config{}, f.write("shop.sql", text)).Run(t.Context()))
	f.expect("select group_concat(d order by d) from shop.t where d between '1960-06-01' and '1961-06-01'", "1960-12-31,1961-00-00,1961-01-00")
}
