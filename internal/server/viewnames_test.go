package server_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/catalog"
)

// Each of these views has a column n, whose values it keeps when every table gains all the others' columns.
var viewsThatLeaveOutTables = []struct{ query, want string }{
	{"select id n from customer where not exists (select 1 from blocked where customer_id = id)", "1,3"},
	{"select name n from customer c join blocked b on customer_id = id", "bob"},
	{"select(name)n from customer, blocked where`id`=`customer_id`", "bob"},
	{"select name`n` from customer, blocked where id in (customer_id)", "bob"},
	{"select (select count(*) from blocked where customer_id = id) n from customer", "0,0,1"},
	{"select `id + 1` n from (select id + 1 from customer, blocked) d", "2,3,4"},
	{"select count(*) n from blocked natural join sale", "2"},
	{"select count(*) n from customer natural join blocked", "3"},
	{"select customer_id n from blocked natural right join sale", "1,2,2"},
	{"select customer_id n from blocked natural full join sale", "1,2,2"},
	{"select amount n from customer left join blocked natural join sale on id = customer_id", "5,7"},
	{"select amount n from customer join blocked on id = customer_id join sale using(customer_id)order by customer_id", "5,7"},
	{"select count(*) n from (select * from blocked join sale using (customer_id)) d (a, b)", "2"},
	{"select a n from (table blocked) d (a)", "2"},
	{"select id n from customer where id in (table blocked)", "2"},
	{"select count(*) n, amount > 4 as name from sale group by name", "1,2"},
	{"select count(*) n, s.customer_id from sale s, blocked group by customer_id", "1,2"},
	{"select sum(amount) n from sale, customer where id = 1 group by customer_id with rollup having customer_id > 0 and max(amount) > 0", "3,12"},
	{"select amount n from sale, customer order by id desc, amount limit 1", "3"},
	{"select sum(amount) over w n from sale, customer where id = 1 window w as (partition by customer_id order by amount)", "3,5,12"},
	{"with c as (select amount from sale, customer where id = 1) select amount n from c, blocked", "3,5,7"},
	{"with recursive c (n) as (select id from customer, blocked where id = 3 union all select n + 1 from c where n < 4) table c", "3,4"},
	{"select id n from (select id from customer, blocked union select amount from sale order by id limit 2) d", "1,2"},
	{"(select id n, id from customer, blocked order by id limit 2) order by id desc limit 1", "2"},
	{"select n from customer, lateral (select id n from blocked) d", "1,2,3"},
	{"select n from customer, blocked, json_table(json_array(id), '$[*]' columns (n int path '$')) j", "1,2,3"},
	{"select id n, id as amount from customer order by -amount limit 1", "3"},
	{"select default(name) n from customer, blocked where id = 1", "none"},
	{"select id n from customer, blocked where match (name) against ('bob')", "2"},
}

func TestAViewKeepsItsMeaningWhenItsTablesGainColumns(t *testing.T) {
	changes := map[string]string{
		"altered": "alter table blocked add id int, add name text, add amount int; alter table sale add id int, add name text",
		"locked":  "lock tables blocked write; alter table blocked add id int, add name text, add amount int; unlock tables",
		"swapped": "create table next (customer_id int, id int, name text, amount int); insert into next (customer_id) values (2); rename table blocked to old, next to blocked",
		"remade":  "drop table blocked; create table blocked (customer_id int, id int, name text, amount int); insert into blocked (customer_id) values (2)",
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			p, _ := startTenants(t)
			root := logIn(t, p, "root", "shop")
			root.run(`create table customer (id int primary key, name varchar(9) default 'none', fulltext (name)); insert into customer values (1, 'ann'), (2, 'bob'), (3, 'cy');
				create table blocked (customer_id int); insert into blocked values (2);
				create table sale (customer_id int, amount int); insert into sale values (1, 3), (2, 5), (2, 7)`)
			earlier := map[string]any{}
			storeEarlier := func(name, query string) {
				earlier[string(catalog.EntryKey(name))] = catalog.Entry{View: &catalog.View{Name: name, Select: query, Create: "create view " + name + " as " + query}}
			}
			storeEarlier("broken", "select gone from blocked, lost")
			storeEarlier("unparsable", "select from blocked")
			storeEarlier("over_unparsable", "select 1 from blocked, unparsable")
			for i, view := range viewsThatLeaveOutTables {
				root.run(fmt.Sprintf("create view new%d as %s", i, view.query))
				storeEarlier(fmt.Sprint("old", i), view.query)
			}
			must(t, p.StoreAsEarlier(t.Context(), "shop", earlier))
			for _, step := range []string{"do 0", change, "alter table customer add customer_id int, add amount int"} {
				root.run(step)
				for i, view := range viewsThatLeaveOutTables {
					root.expect(fmt.Sprintf("select group_concat(n order by n) from new%d /* %s */", i, view.query), view.want)
					root.expect(fmt.Sprintf("select group_concat(n order by n) from old%d /* %s */", i, view.query), view.want)
				}
			}
		})
	}
}

func TestAnEarlierViewKeepsItsMeaningWhenAViewUnderItIsReplaced(t *testing.T) {
	p, _ := startTenants(t)
	root := logIn(t, p, "root", "shop")
	root.run("create view sold as select 1 as item")
	const query = "select count(*) from items where exists (select 1 from sold where item = id)"
	must(t, p.StoreAsEarlier(t.Context(), "shop", map[string]any{
		string(catalog.EntryKey("v")): catalog.Entry{View: &catalog.View{Name: "v", Select: query, Create: "create view v as " + query}},
	}))
	root.run("create temporary table items (other int); alter view sold as select 1 as item, 1 as id")
	root.expect("select `count(*)` from v", "1")
}

// MySQL would refuse a dump that has such a name as an alias.
func TestALongExpressionInAViewGetsMySQLsName(t *testing.T) {
	p, _ := startTenants(t)
	root := logIn(t, p, "root", "shop")
	long := "max(id" + strings.Repeat(" + 0", 20) + ")"
	query := fmt.Sprintf("select (select %s from items) as most, %[1]s from items", long)
	must(t, p.StoreAsEarlier(t.Context(), "shop", map[string]any{
		string(catalog.EntryKey("old")): catalog.Entry{View: &catalog.View{Name: "old", Select: query, Create: "create view old as " + query}},
	}))
	root.run(fmt.Sprintf("create view new as %s; create view derived as select * from (%[1]s) d; alter table items add more int", query))
	for view, want := range map[string]string{"new": "Name_exp_2", "derived": "Name_exp_2", "old": long} {
		root.expect(fmt.Sprintf("select most = `%s` from %s", want, view), "1")
	}
	root.expect("select group_concat(table_name) from information_schema.views where view_definition like '%`max(%'", "old")
	root.run(fmt.Sprintf("create view both_long as select (select %s from items), d.* from (select %[1]s from items) d", long))
}

func TestAnEarlierViewKeepsItsMeaningWhateverTheModeOfTheAlteration(t *testing.T) {
	p, _ := startTenants(t)
	root := logIn(t, p, "root", "shop")
	root.run("create table sold (item int); insert into sold values (1)")
	const query = "select id, count(*) as found from items where exists (select 1 from sold where item = id)"
	must(t, p.StoreAsEarlier(t.Context(), "shop", map[string]any{
		string(catalog.EntryKey("v")): catalog.Entry{View: &catalog.View{Name: "v", Select: query, Create: "create view v as " + query}},
	}))
	root.run("alter table sold add id int; set sql_mode = ''")
	root.expect("select found from v", "1")
}

// Release 0.3.0 finds a bare name ambiguous there, once USING has been written out.
func TestAViewIsOrderedByAPositionWhereANameWouldBeAmbiguous(t *testing.T) {
	p, _ := startTenants(t)
	root := logIn(t, p, "root", "shop")
	root.run("create table l (id int); create table r (id int, n int); create view v as select n, id x from l join r using (id) order by id")
	root.expect("select view_definition like '%order by 2' from information_schema.views where table_name = 'v'", "1")
}
