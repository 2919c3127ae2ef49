package differential

import (
	"fmt"
	"strconv"
)

func write(format string, args ...any) statement {
	return statement{text: fmt.Sprintf(format, args...), isWrite: true}
}

// rows returns n rows for t. Unless they may collide, their ids are new.
func (g *generator) rows(t *table, n int, collide bool) string {
	return joined(n, func() string {
		g.lastID++
		rowID := g.lastID
		if collide && t.keyed && g.constants.IntN(2) == 0 {
			rowID = 1 + g.constants.IntN(g.lastID)
		}
		row := "(" + constant(strconv.Itoa(rowID))
		for _, c := range t.columns {
			row += ", " + g.value(c)
		}
		return row + ")"
	})
}

func (g *generator) insert(t *table, n int, collide bool) statement {
	return write("insert into %s (%s) values %s", t.name, t.names(), g.rows(t, n, collide))
}

// write orders whatever could meet a duplicate, or a limit, in one order and not in another.
func (g *generator) write(t *table) statement {
	c, where := pick(g.shape, t.columns), g.condition(t, "", 1)
	switch g.shape.IntN(11) {
	case 0:
		return write("update %s set %s = %s where id = %s", t.name, c.name, g.value(c), constant(strconv.Itoa(1+g.constants.IntN(g.lastID))))
	case 1, 2:
		return write("update %s set %s = %s where %s", t.name, c.name, constant(pick(g.constants, c.values)), where)
	case 3:
		if c.family == numbers {
			return write("update %s set %s = %[2]s + 1 where %s order by id", t.name, c.name, where)
		}
	case 4:
		return write("update %s set id = -id where %s order by id limit 5", t.name, where)
	case 5:
		return write("delete from %s where %s order by id limit 3", t.name, where)
	case 6:
		return write("delete from %s where %s and %s", t.name, where, g.comparison(c, ""))
	case 7:
		return write("%s on duplicate key update %s = values(%[2]s)", g.insert(t, 1+g.shape.IntN(3), true).text, c.name)
	case 8:
		return write("replace into %s (%s) values %s", t.name, t.names(), g.rows(t, 1+g.shape.IntN(2), true))
	}
	return g.insert(t, 1+g.shape.IntN(3), g.oneIn(3))
}

// transaction wraps writes and queries, and takes some or all of them back.
func (g *generator) transaction() []statement {
	some := func() []statement {
		t := pick(g.shape, g.tables)
		return []statement{g.write(t), g.query(), g.write(t), dump(t)}
	}
	all := append([]statement{{text: "begin"}}, some()...)
	all = append(append(all, statement{text: "savepoint s"}), some()...)
	all = append(append(all, statement{text: pick(g.shape, list("rollback to s|release savepoint s"))}), some()...)
	return append(all, statement{text: pick(g.shape, list("commit|commit|rollback"))})
}
