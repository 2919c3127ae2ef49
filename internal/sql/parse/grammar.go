package parse

import (
	"strconv"
	"strings"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// definition returns nil, and takes nothing, unless the statement is a Definition.
func (g *grammar) definition() Definition {
	switch {
	case g.take("create database"), g.take("create schema"):
		return g.database(&DefineDatabase{IfNotExists: g.take("if not exists")})
	case g.at(3).Is("apply") && g.at(4).Is("import") && g.take("alter database"):
		name := g.name()
		g.expect("apply import")
		return &ApplyImport{Database: name, Step: g.token(String)}
	case g.take("alter database"), g.take("alter schema"):
		return g.database(&DefineDatabase{Alter: true})
	case g.take("create table"):
		return g.createTable()
	case g.take("alter table"):
		return g.alterTable()
	case g.take("create index"):
		return g.createIndex(&IndexClause{})
	case g.take("create unique index"):
		return g.createIndex(&IndexClause{Unique: true})
	case g.take("create fulltext index"):
		return g.createIndex(&IndexClause{FullText: true})
	case g.take("drop index"):
		return g.dropIndex()
	case g.take("rename"):
		g.expect("table", "tables")
		return g.renameTables()
	case g.take("create temporary table"):
		create := g.createTable()
		create.Temporary = true
		return create
	case g.at(0).Is("create") && g.at(1).Is("spatial", "vector") && g.at(2).Is("index"):
		g.refuseIndex()
	case g.take("drop"):
		return g.drop()
	}
	return nil
}

func (g *grammar) database(d *DefineDatabase) Definition {
	if !d.Alter || !g.peek().Is("default", "character", "charset", "collate", "encryption") {
		d.Name = g.name()
	}
	for g.textOption() || g.valueOption("encryption") {
	}
	if d.Options = g.clauses; d.Alter && d.Options == nil {
		g.fail()
	}
	return d
}

var droppable = map[string]Object{
	"database": DatabaseObject, "schema": DatabaseObject, "table": TableObject, "tables": TableObject,
	"view": ViewObject, "trigger": TriggerObject, "procedure": ProcedureObject, "function": FunctionObject,
}

func (g *grammar) drop() Definition {
	d := &Drop{Temporary: g.take("temporary")}
	if d.Object = droppable[strings.ToLower(g.peek().Text)]; d.Object == "" || d.Temporary && d.Object != TableObject {
		g.fail()
	}
	g.next++
	d.IfExists = g.take("if exists")
	switch d.Object {
	case DatabaseObject:
		d.Names = []ObjectName{{Database: g.name()}}
	case TriggerObject, ProcedureObject, FunctionObject:
		d.Names = []ObjectName{g.objectName()}
	default:
		g.list(func() { d.Names = append(d.Names, g.objectName()) })
		g.takeOne("restrict", "cascade") // neither means anything in MySQL
	}
	return d
}

func (g *grammar) renameTables() Definition {
	r := &RenameTables{}
	g.list(func() {
		r.From = append(r.From, g.objectName())
		g.expect("to")
		r.To = append(r.To, g.objectName())
	})
	return r
}

// These bound the work of a statement, some of which grows with the square of its lists. The second is the most members of an ENUM.
const (
	maxClauses = 16_384
	maxItems   = 65_535
)

func (g *grammar) add(clause Clause) {
	if g.clauses = append(g.clauses, clause); len(g.clauses) > maxClauses {
		sqlerr.Abort(sqlerr.TooDeep.New("A statement can have only %d columns, keys and options", maxClauses))
	}
}

// list parses items with commas between them.
func (g *grammar) list(item func()) {
	for range maxItems {
		item()
		if !g.take(",") {
			return
		}
	}
	sqlerr.Abort(sqlerr.TooDeep.New("A list can have only %d items", maxItems))
}

func (g *grammar) parenthesizedList(item func()) {
	g.expect("(")
	g.list(item)
	g.expect(")")
}

// reserved are those of MySQL's reserved words that could be taken for a name where one may be left out.
var reserved = []string{"check", "constraint", "foreign", "index", "key", "like", "on", "primary", "select", "to", "unique", "using", "if", "not", "null", "default"}

func (g *grammar) atName() bool { return g.peek().Kind <= Name && !g.peek().Is(reserved...) }

func (g *grammar) name() string {
	if !g.atName() && !g.peek().Is("primary") {
		g.fail()
	}
	return g.token(Word, Name)
}

func (g *grammar) optionalName() string {
	if !g.atName() {
		return ""
	}
	return g.name()
}

func (g *grammar) names() (names []string) {
	g.parenthesizedList(func() { names = append(names, g.name()) })
	return names
}

func (g *grammar) objectName() ObjectName {
	first := g.name()
	if g.take(".") {
		return ObjectName{first, g.token(Word, Name)}
	}
	return ObjectName{Name: first}
}

func (g *grammar) integer() int {
	n, err := strconv.ParseUint(g.peek().Text, 10, 32)
	if err != nil {
		g.fail()
	}
	g.next++
	return int(n)
}
