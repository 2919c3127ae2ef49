package wire_test

import (
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

const countArchives = "select count(*) from information_schema.tables where table_schema = 'd' and table_name = 'archive'"

func TestWhatATransactionReadsOfTheCatalogIsValidated(t *testing.T) {
	r := newRig(t, wire.Config{})
	b := r.dial("root@/d")
	b.must("create table src (id int primary key)")
	for _, begin := range []string{"begin", "set autocommit = 0"} {
		for _, look := range [][2]string{{"(0)", countArchives}, {"empty", "show tables like 'archive'"}, {"error 1146", "select * from archive"}} {
			for _, usesRowsFirst := range []bool{false, true} {
				a := r.dial("root@/d")
				a.must(begin)
				a.expect(look[0], look[1])
				if usesRowsFirst {
					a.expect("empty", "select * from src")
				}
				b.must("create table archive (id int)", "insert into archive values (1)")
				if usesRowsFirst { // it stays on its snapshot, so it cannot commit a write
					a.expect("error 1146", "select * from archive")
					if got := a.run("insert into src values (1)"); got != "error 1213" {
						a.expect("error 1213", "commit")
					}
				} else {
					a.expect("error 1213", "insert into src select * from archive")
				}
				a.expect("(1)", "select * from archive") // in the next transaction
				a.must("rollback")
				b.must("drop table archive", "delete from src")
			}
		}
	}
}

func TestATransactionSeesOneSchemaOfItsDatabase(t *testing.T) {
	r := newRig(t, wire.Config{})
	a, b := r.dial("root@/d"), r.dial("root@/d")
	a.must("begin")
	a.expect("(0)", countArchives)
	b.must("create table archive (id int)")
	a.expect("error 1213", countArchives)
}

func TestAChangeOfSchemaSparesTransactionsWhoseAnswersItLeavesAlone(t *testing.T) {
	r := newRig(t, wire.Config{})
	b := r.dial("root@/d")
	b.must("create table src (id int primary key)")
	for _, begin := range []string{"begin", "start transaction read only", "set autocommit = 0"} {
		for _, next := range [][2]string{{"(0)", countArchives}, {"empty", "select * from src"}} {
			a := r.dial("root@/d").must(begin)
			a.expect("(0)", countArchives)
			a.expect("error 1146", "select * from archive")
			b.must("create table unrelated (id int)")
			a.expect(next[0], next[1])
			b.must("drop table unrelated")
			a.expect("empty", "select * from src")

			b.must("create table archive (id int)") // its first answers still bind it
			a.expect("error 1146", "select * from archive")
			a.must("commit")
			b.must("drop table archive")
		}
	}
}

func TestAReadOfTheCatalogIsNotRepeatedWithOtherVariables(t *testing.T) {
	r := newRig(t, wire.Config{})
	b := r.dial("root@/d")
	for _, begin := range []string{"begin", "set autocommit = 0"} {
		a := r.dial("root@/d").must(begin, "set @name = 'archive'")
		a.expect("(0)", "select count(*) from information_schema.tables where table_schema = 'd' and table_name = @name")
		a.must("set @name = 'other'")
		b.must("create table archive (id int)")
		a.expect("error 1213", "select * from archive")
		b.must("drop table archive")
	}
}

func TestAChangeOfSchemaSparesTransactionsThatHaveNotReadIt(t *testing.T) {
	r := newRig(t, wire.Config{})
	b := r.dial("root@/d")
	b.must("create database other", "create table other.u (id int)")
	for _, earlier := range [][]string{
		{"select @@collation_database", "show variables", "show databases", "show warnings", "select 1"},
		{countArchives, "commit"},
		{countArchives, "set autocommit = 1"},
		{"show tables from other"},
	} {
		a := r.dial("root@/d")
		a.must("set autocommit = 0")
		for _, q := range earlier {
			a.run(q)
		}
		b.must("create table archive (id int)")
		a.expect("empty", "select * from archive")
		a.must("commit")
		b.must("drop table archive")
	}
}
