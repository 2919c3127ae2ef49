package differential

import (
	"fmt"
	"slices"
	"strings"
)

type column struct {
	name string
	*columnType
	notNull bool
}

func (c *column) String() string {
	if c.notNull {
		return fmt.Sprintf("%s %s not null default %s", c.name, c.definition, c.values[1])
	}
	return c.name + " " + c.definition
}

// table always has a column id, in which no two rows agree. It orders results and writes.
type table struct {
	name    string
	columns []*column // without id
	keyed   bool      // id is the primary key
	unique  bool      // it has a unique index
	pinned  []*column // are part of a constraint, and so never altered
}

var id = &column{name: "id", columnType: idType, notNull: true}

func (g *generator) newColumn() *column {
	t := pick(g.shape, columnTypes)
	return &column{name: g.newName(t.tag), columnType: t, notNull: g.oneIn(4) && !t.needsPrefix}
}

func (g *generator) newName(stem string) string {
	g.names++
	return fmt.Sprint(stem, "_", g.names)
}

func (g *generator) createTable() statement {
	t := &table{name: g.newName("t")}
	g.tables = append(g.tables, t)
	definitions := []string{"id int not null"}
	for range 3 + g.shape.IntN(3) {
		t.columns = append(t.columns, g.newColumn())
	}
	var constraints []string
	switch first := t.columns[0]; {
	case g.oneIn(5):
	case g.oneIn(4) && !first.needsPrefix:
		first.notNull, t.pinned = true, []*column{first}
		constraints = append(constraints, "primary key ("+first.name+", id)")
	default:
		t.keyed, constraints = true, append(constraints, "primary key (id)")
	}
	if t.unique = g.oneIn(3); t.unique {
		t.pinned = append(t.pinned, t.columns[1:3]...)
		constraints = append(constraints, "unique key ("+g.indexParts(t.columns[1:3])+")")
	}
	for _, c := range t.columns {
		definitions = append(definitions, c.String())
	}
	return statement{text: fmt.Sprintf("create table %s (%s)", t.name, strings.Join(append(definitions, constraints...), ", "))}
}

func (g *generator) indexParts(columns []*column) string {
	var parts []string
	for _, c := range columns {
		part := c.name
		if c.needsPrefix || (c.family == texts || c.family == binaries) && g.oneIn(4) {
			part += fmt.Sprintf("(%d)", 1+g.shape.IntN(2))
		}
		if g.oneIn(5) {
			part += " desc"
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ", ")
}

func (g *generator) createIndex(t *table) statement {
	columns := append(slices.Clone(t.columns), id)
	g.shape.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
	parts := g.indexParts(columns[:1+g.shape.IntN(3)])
	return statement{text: fmt.Sprintf("create index %s on %s (%s)", g.newName("ix"), t.name, parts), isIndex: true}
}

// alter returns a change of schema that cannot fail.
func (g *generator) alter(t *table) statement {
	i := g.shape.IntN(len(t.columns))
	c, change := t.columns[i], ""
	switch free := !slices.Contains(t.pinned, c); {
	case g.oneIn(3):
		return g.createIndex(t)
	case free && len(t.columns) > 3 && g.oneIn(2):
		t.columns, change = slices.Delete(t.columns, i, i+1), "drop column "+c.name
	case free && wider[c.tag] != "":
		c.columnType = columnTypes[slices.IndexFunc(columnTypes, func(t *columnType) bool { return t.tag == wider[c.tag] })]
		old := c.name
		c.name = g.newName(c.tag)
		change = fmt.Sprintf("change column %s %v", old, c)
	default:
		c = g.newColumn()
		t.columns, change = append(t.columns, c), fmt.Sprintf("add column %v after id", c)
	}
	return statement{text: fmt.Sprintf("alter table %s %s", t.name, change)}
}

// wider maps a type to one that can hold all its values.
var wider = map[string]string{"tiny": "dec", "utiny": "int", "int": "big", "flt": "dbl", "str": "ci", "ci": "bin", "txt": "txtci", "date": "dt", "dt": "dt6"}
