package parse

import (
	"encoding/hex"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// typeNames lists each type under the name that the library knows, with its other spellings.
// Where one spelling begins another, the longer comes first.
var typeNames = [][]string{
	{"tinyint", "int1"}, {"smallint", "int2"}, {"mediumint", "int3", "middleint"}, {"int", "integer", "int4"}, {"bigint", "int8"},
	{"boolean", "bool"}, {"bit"}, {"decimal", "dec", "numeric", "fixed"}, {"float", "float4"}, {"double precision", "double", "float8"}, {"real"},
	{"nvarchar", "national varchar", "national char varying", "national character varying", "nchar varchar", "nchar varying"},
	{"nchar", "national char", "national character"}, {"varchar", "char varying", "character varying", "varcharacter"}, {"char", "character"},
	{"binary"}, {"varbinary"}, {"tinyblob"}, {"blob"}, {"mediumblob", "long varbinary"}, {"longblob"},
	{"tinytext"}, {"text"}, {"mediumtext", "long varchar", "long char varying", "long"}, {"longtext"}, {"enum"}, {"set"},
	{"date"}, {"time"}, {"datetime"}, {"timestamp"}, {"year"}, {"json"}, {"vector"},
	{"geometry"}, {"point"}, {"linestring"}, {"polygon"}, {"multipoint"}, {"multilinestring"}, {"multipolygon"},
	{"geometrycollection", "geomcollection"},
}

// column parses what follows a column's name.
func (g *grammar) column(c *ColumnClause) {
	g.add(c)
	if g.take("serial") {
		c.Type = sqlparser.ColumnType{Type: "bigint", Unsigned: true}
		g.serial(c)
	} else {
		c.Type = g.typeName()
		g.typeSize(&c.Type)
	}
	for g.typeAttribute(&c.Type) || g.columnAttribute(c) || g.columnConstraint(c) {
	}
}

func (g *grammar) typeName() (t sqlparser.ColumnType) {
	i := slices.IndexFunc(typeNames, func(spellings []string) bool { return g.takeOne(spellings...) != "" })
	if i < 0 {
		g.fail()
	}
	t.Type = strings.TrimSuffix(typeNames[i][0], " precision")
	g.statement.Spatial = g.statement.Spatial || IsSpatialType(t.Type)
	return t
}

// IsSpatialType reports whether name is that of a spatial type, and so of its constructor.
func IsSpatialType(name string) bool {
	name = strings.TrimPrefix(strings.ToLower(name), "multi")
	return strings.HasPrefix(name, "geom") || slices.Contains([]string{"point", "linestring", "polygon"}, name)
}

// typeSize parses the parentheses after a type's name.
func (g *grammar) typeSize(t *sqlparser.ColumnType) {
	switch {
	case t.Type == "enum" || t.Type == "set":
		g.parenthesizedList(func() { t.EnumValues = append(t.EnumValues, g.member()) })
	case g.take("("):
		t.Length = g.length()
		if slices.Contains([]string{"decimal", "float", "double", "real"}, t.Type) && g.take(",") {
			t.Scale = g.length()
		}
		g.expect(")")
	case strings.Contains(t.Type, "var"):
		g.fail()
	}
}

func (g *grammar) length() *sqlparser.SQLVal {
	return sqlparser.NewIntVal([]byte(strconv.Itoa(g.integer())))
}

func (g *grammar) member() string {
	if t := g.peek(); t.Kind == Bytes && strings.ContainsAny(t.Text[:2], "xX") {
		if raw, err := hex.DecodeString(strings.TrimSuffix(t.Text[2:], "'")); err == nil {
			g.next++
			return string(raw)
		}
	}
	return g.token(String)
}

func (g *grammar) typeAttribute(t *sqlparser.ColumnType) bool {
	switch word := g.takeOne("signed", "unsigned", "zerofill", "binary", "ascii", "unicode", "byte", "character set", "char set", "charset", "collate", "srid"); word {
	case "":
		return false
	case "signed":
	case "unsigned", "zerofill":
		t.Unsigned, t.Zerofill = true, t.Zerofill || word == "zerofill"
	case "binary":
		t.BinaryCollate = true
	case "ascii", "unicode", "byte":
		t.Charset = map[string]string{"ascii": "latin1", "unicode": "ucs2", "byte": "binary"}[word]
	case "collate":
		t.Collate = g.token(Word, Name, String)
	case "srid":
		t.SRID = g.length()
	default:
		t.Charset = g.token(Word, Name, String)
	}
	return true
}

func (g *grammar) columnAttribute(c *ColumnClause) bool {
	switch word := g.takeOne("null", "not null", "default", "on update", "auto_increment", "serial default value", "comment", "visible", "invisible",
		"generated always as", "as", "column_format", "storage", "engine_attribute", "secondary_engine_attribute"); word {
	case "":
		return false
	case "null", "not null":
		c.Null, c.NotNull = word == "null", word != "null"
	case "default":
		c.Default = g.defaultValue()
	case "on update":
		if !g.peek().Is(NowSynonyms...) {
			g.fail()
		}
		c.OnUpdate = g.defaultValue()
	case "auto_increment":
		c.AutoIncrement = true
	case "serial default value":
		g.serial(c)
	case "comment":
		c.Comment = g.token(String)
	case "visible", "invisible":
		c.Invisible = word == "invisible"
	case "generated always as", "as":
		c.Generated = g.parenthesized()
		c.Stored = g.takeOne("stored", "persistent") != ""
		g.take("virtual")
	default: // these are for other engines
		g.optionValue()
	}
	return true
}

func (g *grammar) serial(c *ColumnClause) {
	c.NotNull, c.AutoIncrement = true, true
	g.add(&IndexClause{Unique: true, Parts: []KeyPart{{Column: c.Name}}})
}

func (g *grammar) columnConstraint(c *ColumnClause) bool {
	switch parts := []KeyPart{{Column: c.Name}}; {
	case g.take("primary key"), g.take("key"):
		g.add(&IndexClause{Primary: true, Unique: true, Parts: parts})
	case g.take("unique key"), g.take("unique"):
		g.add(&IndexClause{Unique: true, Parts: parts})
	case g.peek().Is("constraint", "check", "references"):
		name := ""
		if g.take("constraint") {
			name = g.optionalName()
		}
		if g.take("check") {
			g.check(name)
		} else {
			g.references(&ForeignKeyClause{Name: name, Columns: []string{c.Name}})
		}
	default:
		return false
	}
	return true
}

// NowSynonyms are the functions that may be a default without parentheses around them.
var NowSynonyms = []string{"current_timestamp", "now", "localtime", "localtimestamp"}

// defaultValue parses a literal, the current time, or an expression in parentheses.
func (g *grammar) defaultValue() sqlparser.Expr {
	switch t, after := g.peek(), g.ahead(1); {
	case t.Is(NowSynonyms...), t.Is("null", "true", "false"), g.atTypedLiteral():
		return g.operand(g.keyword())
	case t.Is("("), t.Kind == Word && after.Is("("): // the second as MariaDB writes it
		return &sqlparser.ParenExpr{Expr: g.operand(g.keyword())}
	case t.Is("+", "-") && after.Kind == Number:
		return signed(&sqlparser.UnaryExpr{Operator: g.advance().Text, Expr: g.literal()})
	case strings.HasPrefix(t.keyword(), "_"), t.Is("binary"): // a COLLATE that follows is the column's
		g.next++
		g.require(after.Kind == String || after.Kind == Bytes)
		return &sqlparser.UnaryExpr{Operator: t.keyword() + " ", Expr: g.literal()}
	}
	g.require(!g.sees("?"))
	return g.literal()
}
