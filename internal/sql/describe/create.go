package describe

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
)

// This file prints SHOW CREATE TABLE. ORMs take it apart with regular expressions, so
// it follows MySQL 8.0 to the space.

func quoteName(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

var stringEscapes = strings.NewReplacer(`\`, `\\`, `'`, `''`, "\x00", `\0`, "\n", `\n`, "\r", `\r`)

func quoteString(text string) string { return "'" + stringEscapes.Replace(text) + "'" }

// unenclosed returns an expression without the one pair of parentheses that is around all of it, if it has one.
func unenclosed(expression string) string {
	if parse.Enclosed(expression) {
		return expression[1 : len(expression)-1]
	}
	return expression
}

func enclosed(expression string) string { return "(" + unenclosed(expression) + ")" }

// createTableForClient puts a dump's introducers in a comment that MariaDB skips. It would store such a string without its escapes.
func (o *object) createTableForClient() (string, error) {
	text, err := o.createTable()
	if o.in.session.DumpTool() != NoDumpTool {
		text = parse.RespellIntroduced(text, func(value string) string { return "/*!50700 _utf8mb4*/" + quoteString(value) })
	}
	return text, err
}

func (o *object) createTable() (string, error) {
	def, next := &catalog.Table{Collation: sql.Collation_Information_Schema_Default.Name()}, uint64(0)
	columns, err := o.columns()
	if o.Table != nil && err == nil {
		def = o.Table.Stored()
		next, err = o.Table.NextAutoIncrement(o.in.ctx)
	}
	collation, invalid := catalog.ParseCollation(def.Collation)
	lines := make([]string, len(columns))
	for i := 0; i < len(columns) && err == nil; i++ {
		lines[i], err = columns[i].definition(o.in.ctx, collation)
	}
	for _, ix := range indexesInOrder(def) {
		lines = append(lines, indexDefinition(def, ix))
	}
	for _, key := range foreignKeysInOrder(def) {
		lines = append(lines, foreignKeyDefinition(key))
	}
	for _, check := range checksInOrder(def) {
		lines = append(lines, words("CONSTRAINT", quoteName(check.Name), "CHECK ("+enclosed(parse.WithIntroducers(check.Expression))+")",
			choose(check.Enforced, "", "/*!80016 NOT ENFORCED */")))
	}
	return words("CREATE", choose(o.isTemporary(), "TEMPORARY", ""), "TABLE", quoteName(o.name), "(\n  "+strings.Join(lines, ",\n  ")+"\n)", "ENGINE=InnoDB",
		choose(next > 1, fmt.Sprint("AUTO_INCREMENT=", next), ""),
		"DEFAULT CHARSET="+collation.CharacterSet().Name(),
		choose(needsNaming(collation), "COLLATE="+collation.Name(), ""),
		def.Options,
		choose(def.Comment != "", "COMMENT="+quoteString(def.Comment), "")), cmp.Or(err, invalid)
}

// needsNaming reports whether a character set does not imply a collation. That of utf8mb4 differs between servers.
func needsNaming(c sql.CollationID) bool {
	return c != c.CharacterSet().DefaultCollation() || c.CharacterSet() == sql.CharacterSet_utf8mb4
}

func (c column) definition(ctx *sql.Context, ofTable sql.CollationID) (string, error) {
	collation, srid := c.collation(), ""
	differs := (c.isText() || c.Type.Members != nil) && collation != ofTable
	if c.Type.SRID != nil {
		srid = fmt.Sprintf("/*!80003 SRID %d */", *c.Type.SRID)
	}
	declaredDefault, err := c.declaredDefault(ctx)
	return words(quoteName(c.Name), c.declaration(),
		choose(differs, "CHARACTER SET "+collation.CharacterSet().Name(), ""),
		choose(differs || c.isText() && collation != collation.CharacterSet().DefaultCollation(), "COLLATE "+collation.Name(), ""),
		choose(c.Generated != "", "GENERATED ALWAYS AS "+enclosed(parse.WithIntroducers(c.Generated))+choose(c.Virtual, " VIRTUAL", " STORED"), ""),
		choose(c.Nullable, choose(c.t.Type() == sqltypes.Timestamp, "NULL", ""), "NOT NULL"),
		srid,
		choose(declaredDefault != "", "DEFAULT "+declaredDefault, ""),
		choose(c.OnUpdate != "", "ON UPDATE "+c.clock(), ""),
		choose(c.AutoIncrement, "AUTO_INCREMENT", ""),
		choose(c.Hidden, "/*!80023 INVISIBLE */", ""),
		choose(c.Comment != "", "COMMENT "+quoteString(c.Comment), "")), err
}

// declaredDefault returns what follows DEFAULT, or "" if the clause is left out.
func (c column) declaredDefault(ctx *sql.Context) (string, error) {
	switch c.defaultKind() {
	case clockDefault:
		return c.clock(), nil
	case computedDefault:
		return enclosed(parse.WithIntroducers(c.Default)), nil
	case noDefault:
		return choose(c.Nullable && !c.NoDefault && !c.isBlob() && c.Generated == "" && !c.AutoIncrement, "NULL", ""), nil
	}
	text, err := c.constant(ctx)
	switch {
	case c.t.Type() == sqltypes.Bit:
	case !utf8.ValidString(text):
		text = fmt.Sprintf("0x%X", text)
	default:
		text = quoteString(text)
	}
	if c.isBlob() || c.t.Type() == sqltypes.TypeJSON { // MySQL lets these have only an expression
		text = "(" + text + ")"
	}
	return text, err
}

func indexesInOrder(def *catalog.Table) []catalog.Index {
	all := slices.DeleteFunc(slices.Clone(def.Indexes), func(ix catalog.Index) bool { return len(ix.Parts) == 0 })
	slices.SortStableFunc(all, func(a, b catalog.Index) int { return catalog.IndexRank(def, a) - catalog.IndexRank(def, b) })
	return all
}

func foreignKeysInOrder(def *catalog.Table) []catalog.ForeignKey {
	return slices.SortedFunc(slices.Values(def.ForeignKeys), func(a, b catalog.ForeignKey) int { return strings.Compare(a.Name, b.Name) })
}

func checksInOrder(def *catalog.Table) []catalog.Check {
	return slices.SortedFunc(slices.Values(def.Checks), func(a, b catalog.Check) int { return strings.Compare(a.Name, b.Name) })
}

// keyExpression returns that of a part whose column is ForIndex.
func keyExpression(c catalog.Column, part catalog.Part) string {
	if part.Elements == nil {
		return unenclosed(parse.WithIntroducers(c.Generated))
	}
	t := *part.Elements
	if t.Name == "TIME" {
		t.Size-- // see catalog.TypeOf
	}
	name := cmp.Or(map[string]string{"VARCHAR": "char", "VARBINARY": "binary", "INT64": "signed", "UINT64": "unsigned"}[t.Name], strings.ToLower(t.Name))
	if name == "decimal" {
		name += fmt.Sprintf("(%d, %d)", t.Size, t.Scale)
	} else if t.Size > 0 {
		name += fmt.Sprintf("(%d)", t.Size)
	}
	return fmt.Sprintf("cast(%s as %s array)", unenclosed(parse.WithIntroducers(c.Generated)), name)
}

func indexDefinition(def *catalog.Table, ix catalog.Index) string {
	parts := joined(ix.Parts, func(part catalog.Part) string {
		c := def.Columns[def.ColumnWithID(part.Column)]
		return choose(c.ForIndex, "("+keyExpression(c, part)+")", quoteName(c.Name)) +
			choose(part.Prefix > 0, fmt.Sprintf("(%d)", part.Prefix), "") + choose(part.Descending, " DESC", "")
	}, ",")
	return words(
		choose(ix.Name == catalog.PrimaryName, "PRIMARY KEY", choose(ix.Unique, "UNIQUE KEY ", choose(ix.FullText != 0, "FULLTEXT KEY ", "KEY "))+quoteName(ix.Name)),
		"("+parts+")",
		choose(ix.Using != "", "USING "+ix.Using, ""),
		choose(ix.Comment != "", "COMMENT "+quoteString(ix.Comment), ""),
		choose(ix.Invisible, "/*!80000 INVISIBLE */", ""))
}

const noAction = "NO ACTION"

// rule returns what a foreign key does about a change of its parent.
func rule(stored string) string { return choose(stored == "" || stored == "DEFAULT", noAction, stored) }

func foreignKeyDefinition(key catalog.ForeignKey) string {
	return words("CONSTRAINT", quoteName(key.Name), "FOREIGN KEY ("+joined(key.Columns, quoteName, ", ")+")",
		"REFERENCES", quoteName(key.Parent), "("+joined(key.ParentColumns, quoteName, ", ")+")",
		choose(rule(key.OnDelete) != noAction, "ON DELETE "+key.OnDelete, ""),
		choose(rule(key.OnUpdate) != noAction, "ON UPDATE "+key.OnUpdate, ""))
}
