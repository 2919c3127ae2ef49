package differential

import (
	"fmt"
)

func query(ordered bool, format string, args ...any) statement {
	return statement{text: fmt.Sprintf(format, args...), isQuery: true, ordered: ordered}
}

func dump(t *table) statement { return query(false, "select * from ‹%s› a", t.name) }

func (g *generator) query() statement {
	t := pick(g.shape, g.tables)
	c, from := g.column(t), fmt.Sprintf("from ‹%s› a where %s", t.name, g.condition(t, "a.", 2))
	switch g.shape.IntN(24) {
	case 15, 16, 17, 18, 19, 20, 21, 22:
		return g.functionQuery(t, c)
	case 23:
		return query(false, "select count(*) from (select %s %s %s select %[1]s from ‹%[4]s› where id > 9) d", c.name, from, pick(g.shape, list("intersect|except")), t.name)
	case 0:
		return query(false, "select id, %s from ‹%s› where %s = %s", g.column(t).name, t.name, c.name, g.probe(c))
	case 1, 2:
		direction := pick(g.shape, list("| desc"))
		if g.oneIn(3) {
			from = fmt.Sprintf("from ‹%s› a", t.name)
		}
		return query(true, "select id, %s %s order by %[1]s%[3]s, id%[4]s limit %[5]d offset %[6]d",
			c.name, from, direction, pick(g.shape, []string{direction, direction, ""}), 1+g.shape.IntN(12), g.shape.IntN(3))
	case 3:
		return query(false, "select %s %s", g.aggregate(c), from)
	case 4:
		return query(false, "select min(id), %s %s group by %s", g.aggregate(g.column(t)), from, c.name)
	case 5:
		return query(false, "select count(*) from (select distinct %s %s) d", c.name, from)
	case 6, 7, 8:
		return g.join(t, c)
	case 10:
		return query(false, "select id from (select * from ‹%s›) a where %s", t.name, g.condition(t, "a.", 1))
	case 11:
		return query(false, "select count(*) from (select %s %s union select %[1]s from ‹%[3]s›) d", c.name, from, t.name)
	case 9:
		return query(false, "select id, %s from ‹%s› a", g.comparison(c, "a."), t.name)
	}
	return query(false, "select id, %s %s", c.name, from)
}

func (g *generator) aggregate(c *column) string {
	choices := list("count(*)|count(%s)|count(distinct %s)")
	if !c.folds && c.family != others {
		choices = append(choices, "min(%s)", "max(%s)")
	}
	if c.family == numbers {
		choices = append(choices, "sum(%s)", "avg(%s)")
	}
	if choice := pick(g.shape, choices); choice != "count(*)" {
		return fmt.Sprintf(choice, c.name)
	}
	return "count(*)"
}

// join relates t's column c to one of another table, or of t again.
func (g *generator) join(t *table, c *column) statement {
	u := pick(g.shape, g.tables)
	d := g.column(u)
	for tries := 0; !comparable(c, d); tries++ {
		d = g.column(u)
		if tries == 5 {
			u, d = t, c
		}
	}
	on := fmt.Sprintf("a.%s %s b.%s", c.name, pick(g.shape, list("=|=|=|=|<|<=>")), d.name)
	e := g.column(t)
	if u == t && g.oneIn(2) {
		on += fmt.Sprintf(" and a.%s = b.%[1]s", e.name)
	}
	outer, inner, not := "true", "true", pick(g.shape, list("|not "))
	if g.oneIn(3) {
		outer = g.comparison(g.column(t), "a.")
	}
	if g.oneIn(3) {
		inner = g.comparison(g.column(u), "b.")
	}
	switch g.shape.IntN(6) {
	case 0:
		return query(false, "select id from ‹%s› a where %s and a.%s %sin (select b.%s from ‹%s› b where %s)", t.name, outer, c.name, not, d.name, u.name, inner)
	case 1:
		return query(false, "select id from ‹%s› a where %s and %sexists (select 1 from ‹%s› b where %s and %s)", t.name, outer, not, u.name, on, inner)
	case 2:
		return query(false, "select id, (select count(*) from ‹%s› b where %s and %s) from ‹%s› a where %s", u.name, on, inner, t.name, outer)
	case 3:
		return query(false, "select a.id, b.id from ‹%s› a left join ‹%s› b on %s and %s where %s", t.name, u.name, on, inner, outer)
	}
	hint := pick(g.shape, list("|/*+ LOOKUP_JOIN(a,b) */|/*+ MERGE_JOIN(a,b) */|/*+ HASH_JOIN(a,b) */"))
	return query(false, "select %s a.id, b.id from ‹%s› a join ‹%s› b on %s where %s and %s", hint, t.name, u.name, on, outer, inner)
}

// comparable leaves out what MySQL refuses or leaves vague, such as two collations.
func comparable(a, b *column) bool {
	return a.columnType == b.columnType || a.family == b.family && a.family != texts && a.family != others
}
