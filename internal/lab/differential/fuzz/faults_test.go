package fuzz

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// fault is a shrunken case in which MySQL 8.4 departs from SQL, or fails where it need not.
type fault struct {
	why      string
	query    string
	want     string
	evidence string // means the same, and MySQL gives it the wanted rows
	// excuses names drawn statements, each with our answer, that have shrunk to this fault and that nothing else settles.
	excuses string
}

// caseName tells one drawn statement, and one answer to it, from all others.
func caseName(st statement, ours answer) string {
	return fmt.Sprintf("%.4x", sha256.Sum256(fmt.Append(nil, st.String(), ours.code(), ours.rows)))
}

func faultOf(name string) (why string) {
	if i := slices.IndexFunc(faults, func(f fault) bool { return slices.Contains(strings.Fields(f.excuses), name) }); i >= 0 {
		return faults[i].why
	}
	return ""
}

var faultTables = []string{
	"create table nothing (i int)",
	"create table years (i int, y year, unique (y, i))",
	"insert into years values (3, null), (7, 2002), (-3, 2001), (null, 2002)",
	"create table t (id int not null, i int, j json, e enum('b', 'a', '1'), at time(2), y year not null, unique (e))",
	`insert into t values (1, null, '[1, 2]', 'b', '-01:00:00', 2001), (2, 3, '[2]', '1', null, 2001)`,
}

var faults = []fault{
	{why: "the INTERSECT of a NULL and a NOT NULL column has a row", want: "(1) (2)",
		query:    "select id from t where i not in (select id from t intersect select i from t)",
		evidence: "select id from t where i not in (select id from t l where exists (select 1 from t r where l.id <=> r.i))"},
	{why: "nothing is NOT IN a NULL EXCEPT a NULL", want: "(1) (2)",
		query:    "select id from t where id not in (select max(i) from nothing except select i from t)",
		evidence: "select id from t where not exists (select max(i) from nothing except select i from t)"},
	{why: "a document is NOT IN a NULL", want: "",
		query:    "select id from t where j not in (select if(count(distinct i) > 1, cast('1' as json), null) from t group by y)",
		evidence: "select id from t where j not in (select * from (select if(count(distinct i) > 1, cast('1' as json), null) from t group by y) d)"},
	{why: "arrays are sorted by their lengths, and compared by their contents", want: "(1)",
		query:    "select id from t order by j limit 1",
		evidence: "select a.id from t a, t b where a.j < b.j"},
	{why: "a window's MAX of a constant document is NULL if the window is sorted by arrays", want: "(1)",
		query:    "select 1 from (select distinct max(cast('[]' as json)) over (order by j) x from t) d",
		evidence: "select 1 from (select distinct max(cast('[]' as json)) over (order by id) x from t) d"},
	{why: "a correlated subquery is NULL beside an aggregate of no rows", want: "(0,2)",
		query:    "select count(*), (select count(*) from t where id <> count(distinct n.i)) from nothing n",
		evidence: "select count(*), coalesce((select count(*) from t where id <> count(distinct n.i))) from nothing n"},
	{why: "a string is a time beside a TIME column, and text beside a computed TIME", want: "(1)",
		query:    "select id from t where coalesce(at) = '-01:00:00'",
		evidence: "select id from t where at = '-01:00:00'"},
	{why: "NOT IN reads a list of integers as years if it searches an index", want: "(3)", excuses: "20410bbf",
		query:    "select count(*) from years force index (y) where y not in (2, 1)",
		evidence: "select count(*) from years ignore index (y) where y not in (2, 1)"},
	{why: "the MAX of an ENUM goes by its number if there is an index", want: "('b')",
		query:    "select max(e) from t",
		evidence: "select max(e) from t ignore index (e)"},
	{why: "EXISTS forgets a DISTINCT before an OFFSET", want: "(0)",
		query:    "select exists (select distinct y from t limit 1 offset 1)",
		evidence: "select exists (select * from (select distinct y from t limit 1 offset 1) d)"},
	{why: "FIELD of a NULL is 0, but rejects a row that an outer join has padded", want: "(1) (2)",
		query:    "select id from t left join nothing n on true where field(n.i, 1) < 2",
		evidence: "select id from t where field((select i from nothing), 1) < 2"},
	{why: "a correlated COUNT(DISTINCT) keeps the values of a run that HAVING has rejected", want: "(1,null) (2,0)", excuses: "dcaba018 da0b10e1",
		query:    "select id, (select count(distinct u.y) from t u where u.id = t.id + 1 having max(u.id) is null) from t",
		evidence: "select id, (select count(u.y) from t u where u.id = t.id + 1 having max(u.id) is null) from t"},
	{why: "DISTINCT overlooks a function of an aggregate beside a window", want: "(0,1,1) (0,1,2)", excuses: "21e588b2 8c2ad299",
		query:    "select distinct lag(0, 1, 0) over (order by id), count(distinct y), max(id) % 3 from t group by id",
		evidence: "select distinct * from (select lag(0, 1, 0) over (order by id), count(distinct y), max(id) % 3 from t group by id) d"},
	{why: "the columns of a RIGHT JOIN change places if it is joined again with USING", want: "(1,2,3)",
		query:    "select * from (select 1 k, 2 a) a right join (select 3 b) b on true left join (select 1 k) c using (k)",
		evidence: "select * from (select * from (select 1 k, 2 a) a right join (select 3 b) b on true) d left join (select 1 k) c using (k)"},
	{why: "a BETWEEN whose bounds are spelled alike becomes =, and so compares documents", want: "(1)", excuses: "f18bbe30",
		query:    `select cast('"2"' as json) between 2 and 2`,
		evidence: `select cast('"2"' as json) between 2 and 1 + 1`},
	{why: "a window splits a partition by an array, as it sorts those by their lengths", want: "(1) (1) (2) (2)", excuses: "86ffa783",
		query:    "select count(*) over (partition by json_array(b.id) order by a.id, b.id) from t a, t b",
		evidence: "select count(*) over (partition by cast(json_array(b.id) as char) order by a.id, b.id) from t a, t b"},
	{why: "a constant that a column cannot hold is put in its place, and overflows", want: "", excuses: "a51fc4fc",
		query:    "select i from nothing where i + 1 is null and i = 18446744073709551615",
		evidence: "select i from nothing where i + 1 is null and i >= 18446744073709551615"},
}

func TestEachFaultOfMySQLsHasItsEvidence(t *testing.T) {
	s := startServers(t, startControls(t), false)
	s.must(s.load(&schema{}, s.mySQL != nil))
	s.must(s.plain.exec(faultTables...))
	if s.mySQL != nil {
		s.must(s.mySQL.usual.exec(faultTables...))
	}
	for _, f := range faults {
		expect := func(c *client, text string, right bool) {
			if got := c.query(false, text); right != (got.err == nil && strings.Join(got.rows, " ") == f.want) {
				t.Errorf("%s: %s gives %v for %s", f.why, c.control, got, text)
			}
		}
		expect(s.plain, f.query, true)
		expect(s.unoptimized, f.query, true)
		expect(s.plain, f.evidence, true)
		if s.mySQL != nil {
			expect(s.mySQL.usual, f.query, false)
			expect(s.mySQL.usual, f.evidence, true)
		}
	}
}
