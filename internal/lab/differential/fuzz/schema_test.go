package fuzz

import (
	"fmt"
	"slices"
	"strings"
)

// kind is a family of types. It is also the first letter of a column's name, so that USING joins like with like.
type kind byte

const (
	integer  kind = 'i'
	exact    kind = 'e'
	float    kind = 'f'
	text     kind = 's' // under a collation in which only identical strings are equal
	folded   kind = 'c' // under one that overlooks case, or trailing spaces
	binary   kind = 'b'
	moment   kind = 'd'
	span     kind = 't'
	year     kind = 'y'
	mask     kind = 'm' // BIT
	document kind = 'j'
)

func (k kind) isNumber() bool { return k == integer || k == exact || k == float }

// family has a kind's types, the values that all of them can hold, and others to compare those with.
type family struct{ types, values, probes []string }

var families = map[kind]family{
	integer: {words("int|int|int|tinyint|bigint|smallint|int unsigned|bigint unsigned|tinyint unsigned"), words("0|1|1|2|2|3|3|4|5|7|100"), words("-1|-3|6|6|127|128|300|70000|9223372036854775807|18446744073709551615|-9223372036854775808")},
	exact:   {words("decimal(6,2)|decimal(6,2)|decimal(12,1)|decimal(20,4)"), words("0.0|1.0|1.5|2.0|2.5|3.0|-1.5|100.0"), words("1.499|1.501|-0.001|2.50|0.25|99999.5")},
	float:   {words("double|double|float"), words("0e0|1e0|1.5e0|2e0|3e0|-2.5e0|0.25e0"), words("0.5e0|-1e0|1024e0|0.1e0|1e30")},
	text: {words("varchar(8)|varchar(8)|varchar(20)|text|" +
		"enum('b','a','ab','A','','abc','1','2','ba')|enum('b','a','ab','A','abc','1','2','ba')|set('b','a','ab','A','abc','1','2','ba')"), words("'a'|'a'|'b'|'A'|'ab'|'abc'|'ba'|''|'1'|'2'"), words("'a '|'aa'|'z'|'B'|'abcdefghijkl'|'01'|'é'|'a\t'")},
	folded: {words("varchar(8)|varchar(12)|char(4)|text"), words("'a'|'A'|'a '|'b'|'B'|'ab'|'Ab'|'abc'|''|'1'"), words("'AB'|'b '|'aa'|'z'|' '")},
	binary: {words("varbinary(8)|varbinary(8)|blob"), words("'a'|'A'|'a '|'b'|'ab'|'abc'|''"), words("'aa'|'z'|'B'")},
	moment: {words("date|datetime|datetime|datetime(3)|timestamp"), words("'2020-01-01'|'2020-01-02'|'2020-02-29'|'2021-01-01'|'1999-12-31'"),
		words("'2020-01-01 12:00:00'|'2020-01-01 00:00:00'|'2020-01-02 00:00:00.5'|'2030-01-01'")},
	span: {words("time|time(2)"), words("'00:00:00'|'01:00:00'|'12:30:00'|'-01:00:00'|'25:00:00'"), words("'00:00:01'|'12:30:00.5'")},
	year: {words("year"), words("1999|1999|2000|2001|2002|2020"), words("99|1|2|20|'99'|'0'|1901|1800|3000|2000.4")},
	mask: {words("bit(3)|bit(8)|bit(12)|bit(64)"), words("0|1|1|2|3|5|7"), words("4|8|255|70000")},
	// These are spelled as MySQL prints them, since MariaDB keeps the text.
	document: {words("json"), words(`'1'|'2'|'"a"'|'"b"'|'true'|'[]'|'[1, 2]'|'[2]'|'{"a": 1}'|'{"a": "b", "b": [1]}'`), words("1|2|1.5|'a'|'b'")},
}

// extras are values that only some types hold. The keys are the beginnings of the types' names.
var extras = [][2]string{
	{"bigint unsigned", "4294967296"}, {"int unsigned", "70000"}, {"tinyint unsigned", "255"}, {"bigint", "-1|4294967296"},
	{"tinyint", "-1|127"}, {"int", "-1|-3"}, {"decimal(6,2)", "0.25"}, {"datetime(3)", "'2020-01-02 00:00:00.5'"},
	{"datetime", "'2020-01-01 12:00:00'"}, {"varchar", "'a '"},
}

// collations pairs each of ours with the one of MariaDB's that agrees with it on the values above. The first is the default.
var collations = [][2]string{
	{"utf8mb4_0900_bin", "utf8mb4_nopad_bin"},
	{"utf8mb4_general_ci", "utf8mb4_general_ci"},
	{"utf8mb4_0900_ai_ci", "utf8mb4_unicode_520_nopad_ci"},
	{"utf8mb4_bin", "utf8mb4_bin"},
	{"latin1_swedish_ci", "latin1_swedish_ci"},
}

type column struct {
	name, typ string
	kind      kind
	notNull   bool
	unique    bool   // it is a part of a unique key
	generated string // its AS clause
}

// table has a first column, id, in which no two rows agree.
type table struct {
	name        string
	columns     []*column
	constraints []string
	indexes     []index
	// expressions are those that an index has. An @ stands where a column's qualifier goes.
	expressions []string
	size        int        // the rows that it began with, to which it stays close
	rows        [][]string // literals, for the stored columns
	dependents
}

type index struct {
	name, parts string
	columns     []*column
}

type view struct {
	name string
	*query
}

type schema struct {
	collation string // of the folded columns
	tables    []*table
	views     []view
}

func (t *table) stored() []*column {
	return filter(t.columns, func(c *column) bool { return c.generated == "" })
}

func namesOf(columns []*column) string {
	return strings.Join(each(columns, func(c *column) string { return c.name }), ", ")
}

func newSchema(d dice) *schema {
	s := &schema{collation: pick(d, collations[1:])[0]}
	sizes := []int{d.between(0, 4), d.between(3, 5), d.between(4, 7), d.between(5, 10), d.between(8, 20), d.between(20, 120)}
	if d.oneIn(4) {
		sizes = append(sizes, pick(d, []int{300, 1000, 5000}))
	}
	for i, size := range sizes {
		t := s.newTable(d, fmt.Sprint("t", i))
		t.fill(d, size)
		s.tables = append(s.tables, t)
	}
	for i := range 3 {
		g := newGenerator(d, s, 60)
		g.tablesLeft, g.names, g.writes = 2, 100*(i+1), true
		if q := g.query(&scope{}, g.kinds(), 1, nested); q.whyForeign() == "" {
			s.views = append(s.views, view{fmt.Sprint("v", i), q})
		}
	}
	return s
}

func (s *schema) newTable(d dice, name string) *table {
	t := &table{name: name, columns: []*column{{name: "id", typ: "int", kind: integer, notNull: true, unique: true}}}
	for _, name := range append(words("i1|i2"), some(d, d.between(1, 5), words("i3|e1|f1|s1|s2|s3|c1|c2|b1|d1|d2|t1|y1|m1|j1"))...) {
		c := &column{name: name, kind: kind(name[0]), notNull: d.oneIn(4)}
		c.typ = pick(d, families[c.kind].types)
		if c.kind == folded {
			c.typ += " collate " + s.collation
		} else if name == "s3" {
			c.typ = pick(d, filter(families[text].types, func(typ string) bool { return strings.HasSuffix(typ, "')") }))
		}
		t.columns = append(t.columns, c)
	}
	t.addKeys(d)
	if d.oneIn(5) {
		t.addParent()
	}
	if keyed := slices.Contains(t.constraints, "primary key (id)") || slices.Contains(t.constraints, "unique key (id)"); keyed && d.oneIn(3) {
		t.addChildren(d)
	}
	if d.oneIn(4) {
		t.addTriggers(d)
	}
	if d.oneIn(3) {
		formula := d.word("greatest(@i1, @i2)|(@i2 + 1)|abs(@i1)|coalesce(@i2, 2)|(@i1 % 3)")
		t.expressions = append(t.expressions, formula)
		parts := "(" + strings.ReplaceAll(formula, "@", "") + ")"
		if !d.oneIn(3) {
			t.columns = append(t.columns, &column{name: "i9", typ: "bigint", kind: integer, generated: " as " + parts + d.word(" virtual| stored")})
			parts = "i9"
		}
		t.indexes = append(t.indexes, index{name: "kx", parts: parts})
	}
	for i := range d.between(0, 5) {
		columns := some(d, d.between(1, 3), filter(t.columns, func(c *column) bool { return c.kind != document }))
		parts := each(columns, func(c *column) string { return c.part(d) })
		t.indexes = append(t.indexes, index{fmt.Sprint("k", i), strings.Join(parts, ", "), columns})
	}
	return t
}

func (t *table) addKeys(d dice) {
	keyable := filter(t.columns[1:], func(c *column) bool { return !c.isLarge() && c.kind != document })
	switch c := pick(d, keyable); d.IntN(6) {
	case 0:
	case 1:
		t.constraints = append(t.constraints, "unique key (id)")
	case 2:
		c.notNull, c.unique = true, true
		t.constraints = append(t.constraints, "primary key ("+c.name+", id)")
	default:
		t.constraints = append(t.constraints, "primary key (id)")
	}
	if d.oneIn(3) {
		parts := some(d, d.between(1, 2), keyable)
		for _, c := range parts {
			c.unique = true
		}
		t.constraints = append(t.constraints, "unique key ("+namesOf(parts)+")")
	}
}

func (c *column) hasMembers() bool { return strings.HasSuffix(c.typ, "')") }

func (c *column) isLarge() bool { return strings.HasPrefix(c.typ, "text") || c.typ == "blob" }

func (c *column) part(d dice) string {
	part := c.name
	if c.isLarge() || strings.Contains(c.typ, "var") && d.oneIn(4) {
		part += d.word("(1)|(2)")
	}
	return part + d.word("||||| desc")
}

// fill draws rows. Those that break a unique key are skipped when they are loaded.
func (t *table) fill(d dice, size int) {
	for id := range size {
		row := []string{fmt.Sprint(id + 1)}
		for _, c := range t.stored()[1:] {
			if c.name == "i2" && size > 20 && !strings.HasPrefix(c.typ, "tiny") && !d.oneIn(8) {
				row = append(row, fmt.Sprint(d.IntN(size/2)))
			} else {
				row = append(row, c.value(d))
			}
		}
		t.rows = append(t.rows, row)
	}
	t.rows, t.size = some(d, size, t.rows), size
}

func (c *column) value(d dice) string {
	if !c.notNull && d.oneIn(5) {
		return "null"
	}
	if i := slices.IndexFunc(extras, func(e [2]string) bool { return strings.HasPrefix(c.typ, e[0]) }); i >= 0 && d.oneIn(8) {
		return d.word(extras[i][1])
	}
	for {
		if v := pick(d, families[c.kind].values); !strings.HasPrefix(c.typ, "enum") || strings.Contains(c.typ, v) {
			return v
		}
	}
}

// script returns the statements that make the schema. Without indexes it has only the constraints.
func (s *schema) script(withIndexes bool) (all []string) {
	for _, t := range s.tables {
		parts := each(t.columns, func(c *column) string {
			if c.notNull {
				return c.name + " " + c.typ + " not null"
			}
			return c.name + " " + c.typ + c.generated
		})
		all = append(all, t.before...)
		all = append(all, fmt.Sprintf("create table %s (%s)", t.name, strings.Join(append(parts, t.constraints...), ", ")))
		for _, ix := range t.indexes {
			if withIndexes {
				all = append(all, fmt.Sprintf("create index %s on %s (%s)", ix.name, t.name, ix.parts))
			}
		}
		if len(t.rows) > 0 {
			all = append(all, t.insert())
		}
		all = slices.Concat(all, t.after, t.triggers)
	}
	for _, v := range s.views {
		all = append(all, fmt.Sprintf("create view %s as %v", v.name, v.node))
	}
	return all
}

func (t *table) insert() string {
	rows := each(t.rows, func(row []string) string { return "(" + strings.Join(row, ",") + ")" })
	return fmt.Sprintf("insert ignore into %s (%s) values %s", t.name, namesOf(t.stored()), strings.Join(rows, ","))
}
