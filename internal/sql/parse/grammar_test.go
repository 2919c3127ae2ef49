package parse

import (
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

func TestDefinitionsOfToolsParse(t *testing.T) {
	for _, text := range []string{
		"CREATE DATABASE /*!32312 IF NOT EXISTS*/ `shop` /*!40100 DEFAULT CHARACTER SET utf8mb4 COLLATE utf8mb4_bin */ /*!80016 DEFAULT ENCRYPTION='N' */",
		"CREATE TABLE t (a int(11) unsigned zerofill NOT NULL /*!80023 INVISIBLE */, KEY k USING BTREE (a DESC) COMMENT 'c' /*!80000 INVISIBLE */," +
			" CONSTRAINT c CHECK ((a > 0)) /*!80016 NOT ENFORCED */) ENGINE=InnoDB AUTO_INCREMENT=5, DEFAULT CHARSET=latin1 ROW_FORMAT=DYNAMIC" +
			" /*!50100 PARTITION BY RANGE (a) (PARTITION p0 VALUES LESS THAN (5) ENGINE = InnoDB) */",
		"create table t (a double precision, b national character varying(3), c long varbinary, d timestamp(3) null default current_timestamp(3) on update now(3)," +
			" e char(2) binary default _utf8mb4 'a' 'b', f bit default b'1', g int default - 1 not null, h date default date '2020-01-02', i char(36) default uuid())",
		"create table t (like u)", "create table t (select 1)", "create table t (a int) as with c as (select 1) select * from c",
		"/*!40000 ALTER TABLE `t` DISABLE KEYS */", "alter table t", "alter table t add (a int, key (a)), drop foreign key f, engine innodb comment 'c'",
		"alter table t convert to character set utf8mb4 collate utf8mb4_bin, rename as d.u", "drop index `PRIMARY` on t lock none", "drop tables if exists t, d.u cascade",
	} {
		if _, ok := mustParse(t, text).AST.(Definition); !ok {
			t.Errorf("%s is no Definition", text)
		}
	}
}

func TestARoutineEndsWhereItsBodyDoes(t *testing.T) {
	for _, routine := range []string{
		"create trigger g before insert on t for each row if (new.a) then set new.end = case when 1 then if(1, 2, 3) end; end if",
		"create trigger g before insert on t for each row l: repeat set @a = repeat('a', 2); until 1 end repeat l",
		"create trigger g before insert on t for each row case new.a when 1 then begin end; else signal sqlstate '45000'; end case",
		"create procedure p() drop table if exists t",
		"create procedure p() begin declare exit handler for sqlexception drop table t; create table if not exists t (end int invisible); end",
	} {
		s, rest, err := Parse(routine+"; create table u (a int invisible); drop nonsense", sqlparser.ParserOptions{})
		if err != nil || s.Text != routine || !strings.HasPrefix(rest, "create table u") {
			t.Errorf("%s: leaves %q, %v", routine, rest, err)
		}
	}
}

func TestUnqualified(t *testing.T) {
	const view = "create view "
	for text, want := range map[string]string{
		"shop.v as select shop.id, shop.shop.id, SHOP.t.* from `shop` . shop, shop.t":   "`v` as select shop.id, `shop`.id, `t`.* from `shop`, `t`",
		"v as select 'shop.t' from shop.order where 1 in (select a from other.shop)":    "v as select 'shop.t' from `order` where 1 in (select a from other.shop)",
		"v as with t (a) as (select a from shop.u) select * from shop.t join t as same": "v as with t (a) as (select a from `u`) select * from shop.t join t as same",
	} {
		if got, err := mustParse(t, view+text).Unqualified("shop"); got != view+want {
			t.Errorf("%s\nbecomes %s, %v", text, got, err)
		}
	}
}

func TestLongDefinitionsFailAtOnce(t *testing.T) {
	const many = 200_000
	for _, text := range []string{
		strings.Repeat("create table t as ", many),
		"create procedure p() " + strings.Repeat("end ", many),
		strings.Repeat("create procedure p() ", many),
		"alter table t " + strings.Repeat("drop a, ", many) + "drop a",
		"create table t (a int" + strings.Repeat(" unique", many) + ")",
	} {
		if _, err := ParseOne(text, sqlparser.ParserOptions{}); err == nil {
			t.Errorf("%.60s parses", text)
		}
	}
}
