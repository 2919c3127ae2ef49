package parse

import (
	"cmp"
	"strings"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

func (g *grammar) createTable() *CreateTable {
	c := &CreateTable{IfNotExists: g.take("if not exists"), Table: g.objectName()}
	if like := g.takeOne("like", "( like"); like != "" {
		c.Like = new(g.objectName())
		if like != "like" {
			g.expect(")")
		}
		return c
	}
	if g.peek().Is("(") && !g.startsQuery(g.next) {
		g.parenthesizedList(g.element)
	}
	for g.tableOption() {
		g.take(",")
	}
	g.partitioning()
	c.Ignore, c.Replace = g.take("ignore"), g.take("replace")
	if g.take("as") || g.startsQuery(g.next) || c.Ignore || c.Replace {
		c.Query = g.query()
	}
	c.Clauses = g.clauses
	return c
}

// element parses a column, an index or a constraint.
func (g *grammar) element() {
	if !g.key() {
		g.column(&ColumnClause{Name: g.name()})
	}
}

// key parses an index or a constraint, if one comes next.
func (g *grammar) key() bool {
	name, isConstraint := "", g.take("constraint")
	if isConstraint {
		name = g.optionalName()
	}
	switch {
	case g.take("primary key"):
		g.index(&IndexClause{Primary: true, Unique: true})
	case g.takeOne("unique key", "unique index", "unique") != "":
		g.index(&IndexClause{Name: name, Unique: true})
	case g.take("foreign key"):
		g.references(&ForeignKeyClause{Name: name, Index: g.optionalName(), Columns: g.names()})
	case g.take("check"):
		g.check(name)
	case isConstraint:
		g.fail()
	case g.take("key"), g.take("index"):
		g.index(&IndexClause{})
	case g.takeOne("fulltext key", "fulltext index", "fulltext") != "":
		g.index(&IndexClause{FullText: true})
	case g.take("spatial"), g.take("vector key"), g.take("vector index"):
		g.refuseIndex()
	default:
		return false
	}
	return true
}

func (g *grammar) refuseIndex() { g.refuse("SPATIAL and VECTOR indexes are not supported") }

func (g *grammar) index(ix *IndexClause) {
	ix.IfNotExists = g.take("if not exists")
	ix.Name = cmp.Or(g.optionalName(), ix.Name)
	g.indexOptions(ix)
	g.keyParts(ix)
}

func (g *grammar) keyParts(ix *IndexClause) {
	g.parenthesizedList(func() {
		var p KeyPart
		if g.peek().Is("(") {
			p.Expr = g.parenthesized()
		} else {
			p.Column = g.name()
			if g.take("(") {
				if p.Prefix = g.integer(); p.Prefix == 0 {
					sqlerr.Abort(sqlerr.Code{Number: 1391, State: "HY000"}.New("Key part '%s' length cannot be 0", p.Column))
				}
				g.expect(")")
			}
		}
		p.Descending = g.takeOne("asc", "desc") == "desc"
		ix.Parts = append(ix.Parts, p)
	})
	g.indexOptions(ix)
	g.add(ix)
}

func (g *grammar) indexOptions(ix *IndexClause) {
	for {
		switch g.takeOne("using", "type", "comment", "visible", "invisible", "with parser", "key_block_size", "engine_attribute", "secondary_engine_attribute") {
		case "":
			return
		case "with parser":
			g.refuse("WITH PARSER is not supported, and so neither ngram nor MeCab is; store the text with spaces between its words")
		case "using", "type":
			if ix.FullText {
				g.fail()
			}
			if g.expect("btree", "hash") == "btree" { // InnoDB forgets the other
				ix.Using = "BTREE"
			}
		case "comment":
			ix.Comment = g.token(String)
		case "visible", "invisible":
			ix.Invisible = g.at(g.next - 1).Is("invisible")
		default:
			g.optionValue()
		}
	}
}

func (g *grammar) references(key *ForeignKeyClause) {
	g.expect("references")
	key.Parent = g.objectName()
	if g.peek().Is("(") {
		key.ParentColumns = g.names()
	}
	if g.take("match") && g.expect("simple", "full", "partial") != "simple" {
		g.refuse("MATCH FULL and MATCH PARTIAL are not supported; use a CHECK")
	}
	for g.peek().Is("on") {
		action := map[string]*string{"on update": &key.OnUpdate, "on delete": &key.OnDelete}[g.expect("on update", "on delete")]
		*action = strings.ToUpper(g.expect("restrict", "cascade", "set null", "no action", "set default"))
	}
	g.add(key)
}

func (g *grammar) check(name string) {
	g.add(&CheckClause{Name: name, Expr: g.parenthesized(), Enforced: g.takeOne("enforced", "not enforced") != "not enforced"})
}

// valueOptions are the options of a table that have the form NAME [=] value.
var valueOptions = []string{
	"auto_increment", "autoextend_size", "avg_row_length", "checksum", "comment", "compression", "connection", "data directory",
	"delay_key_write", "encryption", "engine", "engine_attribute", "index directory", "insert_method", "key_block_size", "max_rows",
	"min_rows", "pack_keys", "page_checksum", "password", "row_format", "secondary_engine", "secondary_engine_attribute",
	"stats_auto_recalc", "stats_persistent", "stats_sample_pages", "storage", "table_checksum", "tablespace", "transactional",
}

func (g *grammar) tableOption() bool { return g.textOption() || g.valueOption(valueOptions...) }

func (g *grammar) valueOption(names ...string) bool {
	name := g.takeOne(names...)
	if name != "" {
		g.add(&OptionClause{name, g.optionValue()})
	}
	return name != ""
}

func (g *grammar) optionValue() string {
	g.take("=")
	return g.token(Word, Name, String, Number)
}

// textOption parses a default character set or collation.
func (g *grammar) textOption() bool {
	if g.peek().Is("default") && g.at(g.next+1).Is("character", "char", "charset", "collate", "encryption") {
		g.next++
	}
	return g.charsetOption() || g.valueOption("collate")
}

func (g *grammar) charsetOption() bool {
	found := g.takeOne("character set", "char set", "charset") != ""
	if found {
		g.add(&OptionClause{"charset", g.optionValue()})
	}
	return found
}

// partitioning passes over PARTITION BY, which in MySQL only says where rows are kept.
func (g *grammar) partitioning() {
	if g.skipPartitions() {
		g.add(&OptionClause{Name: "partition by"})
	}
}

func (g *grammar) skipPartitions() bool {
	if !g.take("partition by") {
		return false
	}
	for !g.atEnd() && !g.startsQuery(g.next) && !g.peek().Is("as", "ignore", "replace") {
		g.require(!g.sees("(") || g.closing(g.next) > 0)
		g.next = max(g.next, g.closing(g.next)) + 1
	}
	return true
}

func (g *grammar) createIndex(ix *IndexClause) Definition {
	ix.IfNotExists, ix.Name = g.take("if not exists"), g.name()
	g.indexOptions(ix)
	g.expect("on")
	table := g.objectName()
	g.keyParts(ix)
	return g.indexStatement(table)
}

func (g *grammar) dropIndex() Definition {
	g.add(&DropClause{Object: IndexObject, IfExists: g.take("if exists"), Name: g.token(Word, Name)})
	g.expect("on")
	return g.indexStatement(g.objectName())
}

func (g *grammar) indexStatement(table ObjectName) Definition {
	for g.valueOption("algorithm", "lock") {
	}
	return &AlterTable{Table: table, Clauses: g.clauses, OnlyIndex: true}
}

func (g *grammar) alterTable() Definition {
	table := g.objectName()
	if g.at(g.next+1).Is("import") && g.peek().Is("start", "finish", "cancel") {
		return g.importStep(table)
	}
	if !g.atEnd() && !g.peek().Is("partition") {
		g.list(g.alteration)
	}
	g.partitioning()
	return &AlterTable{Table: table, Clauses: g.clauses}
}

func (g *grammar) importStep(table ObjectName) Definition {
	step := &Import{Table: table, Verb: g.expect("start", "finish", "cancel")}
	g.expect("import")
	step.Name = g.token(String)
	if step.Verb == "finish" {
		g.expect("after")
		step.Chunks = g.integer()
		g.expect("chunks")
	}
	return step
}

func (g *grammar) alteration() {
	if g.at(g.next+1).Is("partition", "partitioning") {
		g.refuse("Tables have no partitions; use WHERE instead")
	}
	switch verb := g.takeOne("add", "modify", "change", "drop", "rename", "alter", "convert to", "force"); verb {
	case "add":
		g.addition()
	case "modify", "change":
		g.take("column")
		c := &ColumnClause{Old: g.name()}
		c.Name = c.Old
		if verb == "change" {
			c.Name = g.name()
		}
		g.placedColumn(c)
	case "drop":
		g.removal()
	case "rename":
		g.renaming()
	case "alter":
		g.adjustment()
	case "convert to":
		g.conversion()
	case "force":
		g.add(&OptionClause{Name: verb})
	default:
		g.alterOptions()
	}
}

// conversion parses what follows CONVERT TO.
func (g *grammar) conversion() {
	convert := &OptionClause{Name: "convert"}
	g.add(convert)
	if !g.charsetOption() {
		g.fail()
	}
	if g.take("collate") {
		convert.Value = g.optionValue()
		g.add(&OptionClause{"collate", convert.Value})
	}
}

func (g *grammar) alterOptions() {
	switch {
	case g.takeOne("with validation") != "":
		g.add(&OptionClause{Name: "validation"})
	case g.takeOne("disable keys", "enable keys", "without validation") != "", g.valueOption("algorithm", "lock"):
	case g.take("order by"): // rows are in the order of their primary key, as in InnoDB
		g.add(&OptionClause{Name: "order by"})
		g.list(func() {
			g.name()
			g.takeOne("asc", "desc")
		})
	case g.take("discard"), g.take("import"):
		g.refuse("Tables have no tablespaces")
	case g.tableOption():
		for g.tableOption() {
		}
	default:
		g.fail()
	}
}

func (g *grammar) addition() {
	isColumn := g.take("column")
	if g.peek().Is("(") {
		g.parenthesizedList(g.element)
	} else if isColumn || !g.key() {
		g.placedColumn(&ColumnClause{Name: g.name()})
	}
}

func (g *grammar) placedColumn(c *ColumnClause) {
	g.column(c)
	if g.take("after") {
		c.After = g.name()
	} else {
		c.First = g.take("first")
	}
}

// object parses the word for a part of a table, which for a column may be left out.
func (g *grammar) object() Object {
	word := g.takeOne("column", "index", "key", "foreign key", "check", "constraint")
	if word == "key" {
		return IndexObject
	}
	return cmp.Or(Object(word), ColumnObject)
}

func (g *grammar) removal() {
	if g.take("primary key") {
		g.add(&DropClause{Object: IndexObject, Name: "PRIMARY"})
		return
	}
	g.add(&DropClause{Object: g.object(), IfExists: g.take("if exists"), Name: g.name()})
	g.takeOne("restrict", "cascade")
}

func (g *grammar) renaming() {
	if !g.peek().Is("column", "index", "key") {
		g.takeOne("to", "as", "=")
		g.add(&RenameTableClause{g.objectName()})
		return
	}
	r := &RenameClause{Object: g.object(), From: g.name()}
	g.expect("to")
	r.To = g.name()
	g.add(r)
}

// adjustment parses what follows the ALTER inside an ALTER TABLE.
func (g *grammar) adjustment() {
	object, name := g.object(), g.name()
	switch {
	case object == IndexObject:
		g.add(&SwitchClause{object, name, g.expect("visible", "invisible") == "visible"})
	case object != ColumnObject:
		g.add(&SwitchClause{CheckObject, name, g.expect("enforced", "not enforced") == "enforced"})
	case g.take("set default"):
		g.add(&DefaultClause{name, g.defaultValue()})
	case g.take("drop default"):
		g.add(&DefaultClause{Column: name})
	default:
		g.add(&SwitchClause{object, name, g.expect("set visible", "set invisible") == "set visible"})
	}
}
