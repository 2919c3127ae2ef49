package catalog

import (
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/row"
)

// Table describes a table.
type Table struct {
	Name      string   `json:"name"`
	Comment   string   `json:"comment,omitempty"`
	Collation string   `json:"collation"`
	Options   string   `json:"options,omitempty"` // such as ROW_FORMAT=DYNAMIC, which are shown and have no effect
	Columns   []Column `json:"columns"`

	// The first index holds the rows. It has no parts if the table has no primary key.
	Indexes []Index `json:"indexes"`

	Checks      []Check      `json:"checks,omitempty"`
	ForeignKeys []ForeignKey `json:"foreignKeys,omitempty"`
	Counter     Counter      `json:"counter,omitzero"`
	LastColumn  row.ColumnID `json:"lastColumn"`

	// Semantics is the expression version that computed its stored generated columns, and its
	// indexes on virtual ones. It is 0 if it has none, or is from before version 3.
	Semantics int `json:"semantics,omitempty"`
}

// DroppedColumns counts the columns that the table has had and has no longer. It never falls.
func (t *Table) DroppedColumns() int { return max(int(t.LastColumn)-len(t.Columns), 0) }

// hasQueryRules reports whether any of its expressions has QueryRules.
func (t *Table) hasQueryRules() bool {
	return slices.ContainsFunc(t.Columns, func(c Column) bool { return c.QueryRules }) ||
		slices.ContainsFunc(t.Checks, func(c Check) bool { return c.QueryRules })
}

// Column describes a column. Its expressions are SQL text, to be read with no sql_mode. A Default is
// a literal, CURRENT_TIMESTAMP with the column's digits, or an expression in parentheses. That of a
// TIMESTAMP is in UTC. Release 0.1.0 wrote that of an ENUM or a SET as a number.
type Column struct {
	ID            row.ColumnID `json:"id"`
	Name          string       `json:"name"`
	Type          Type         `json:"type"`
	Nullable      bool         `json:"nullable,omitempty"`
	AutoIncrement bool         `json:"autoIncrement,omitempty"`
	Default       string       `json:"default,omitempty"`
	NoDefault     bool         `json:"noDefault,omitempty"` // after DROP DEFAULT, not even NULL is its default
	OnUpdate      string       `json:"onUpdate,omitempty"`
	Generated     string       `json:"generated,omitempty"`
	Virtual       bool         `json:"virtual,omitempty"`
	Hidden        bool         `json:"hidden,omitempty"`   // INVISIBLE
	ForIndex      bool         `json:"forIndex,omitempty"` // it exists for an index on an expression
	Comment       string       `json:"comment,omitempty"`
	Extra         string       `json:"extra,omitempty"` // see Bounds
	Fill          []byte       `json:"fill,omitempty"`  // see row.Column

	// QueryRules says that its expression, Generated or Default, follows the rules of a query. One from before version 7 does not: see expr.Rules.
	QueryRules bool `json:"queryRules,omitempty"`

	Zerofill bool `json:"zerofill,omitempty"`
	Width    int  `json:"width,omitempty"` // of an integer with Zerofill
}

// Bounds returns what a number's declaration says and its Type cannot, such as "(5,2) unsigned".
// It is kept in brackets at the end of Extra.
func (c *Column) Bounds() string {
	_, bounds, _ := strings.Cut(c.Extra, "[")
	return strings.TrimSuffix(bounds, "]")
}

// HasExpression reports whether it is generated, or has an expression in parentheses for its default.
func (c *Column) HasExpression() bool { return c.Generated != "" || strings.HasPrefix(c.Default, "(") }

// HasConstantDefault reports whether its default is a literal other than NULL, and not the time or an expression.
func (c *Column) HasConstantDefault() bool {
	text := strings.ToUpper(c.Default)
	return text != "" && text != "NULL" && text[0] != '(' && !strings.HasPrefix(text, "CURRENT_TIMESTAMP") && !strings.HasPrefix(text, "NOW(")
}

// PrimaryName is the name of every table's first index.
const PrimaryName = "PRIMARY"

// Index describes an index. If what its keys hold changes, so does its ID.
type Index struct {
	ID      ID     `json:"id"`
	Name    string `json:"name"`
	Parts   []Part `json:"parts,omitempty"`
	Unique  bool   `json:"unique,omitempty"`
	Comment string `json:"comment,omitempty"`

	Using     string `json:"using,omitempty"`     // BTREE, if it was declared so
	Invisible bool   `json:"invisible,omitempty"` // it is kept up, and no query uses it
	Implicit  bool   `json:"implicit,omitempty"`  // it was made for a foreign key, and gives way to any other that serves

	// FullText is the fulltext.Version by which a FULLTEXT index splits words. It is 0 for any other.
	FullText int `json:"fullText,omitempty"`

	// Padded says that its keys leave out trailing spaces where a column's collation
	// does. Only an index from before version 2 has such a column and is not.
	Padded bool `json:"padded,omitempty"`
	// WholeStrings says that its keys weigh whole strings where a column's collation
	// does. Only an index from before version 4 has such a column and does not.
	WholeStrings bool `json:"wholeStrings,omitempty"`
	// Counted says that it has a twin, whose keys hold exactly the characters of its prefixes. Only an index
	// from before version 5 is unique, has a prefix in a collation that weighs whole strings, and does not.
	Counted bool `json:"counted,omitempty"`
	// Twin is the ID of those keys. It is given together with the index's own.
	Twin ID `json:"twin,omitempty"`
	// CastElements says that it is unique and multi-valued, and also has a key for what each element is cast to. One of release 0.3.0 has not.
	CastElements bool `json:"castElements,omitempty"`
}

// Keyspaces points to the IDs of all the keys of a table's indexes: their own, and then their twins'.
func (t *Table) Keyspaces() (ids []*ID) {
	for i := range t.Indexes {
		ids = append(ids, &t.Indexes[i].ID)
	}
	for i := range t.Indexes {
		if t.Indexes[i].Counted {
			ids = append(ids, &t.Indexes[i].Twin)
		}
	}
	return ids
}

// Part is one column of an index.
type Part struct {
	Column row.ColumnID `json:"column"`
	Prefix int          `json:"prefix,omitempty"` // in characters; 0 for the whole value
	// Elements, if it is set, makes the index multi-valued. The column is a JSON array whose elements must fit this type.
	Elements *Type `json:"elements,omitempty"`

	// Descending is only shown. Keys always ascend, and can be read backwards.
	Descending bool `json:"descending,omitempty"`
}

// SameKeys reports whether two indexes of one table would hold the same keys.
func (ix *Index) SameKeys(other *Index) bool {
	same := func(a, b Part) bool { return a.Column == b.Column && a.Prefix == b.Prefix }
	return ix.Unique == other.Unique && ix.FullText == other.FullText && slices.EqualFunc(ix.Parts, other.Parts, same)
}

// IsOrdinary reports whether each row has one entry, which is in the order of the parts.
func (ix *Index) IsOrdinary() bool { return ix.FullText == 0 && ix.ArrayPart() < 0 }

// ArrayPart returns the position of the part that has Elements, or -1.
func (ix *Index) ArrayPart() int {
	return slices.IndexFunc(ix.Parts, func(p Part) bool { return p.Elements != nil })
}

// HasOnlyOrdinaryIndexes reports whether release 0.2.0 could keep up all the indexes.
func (t *Table) HasOnlyOrdinaryIndexes() bool {
	return !slices.ContainsFunc(t.Indexes, func(ix Index) bool { return !ix.IsOrdinary() })
}

// Has reports whether the column is part of the index.
func (ix *Index) Has(id row.ColumnID) bool {
	return slices.ContainsFunc(ix.Parts, func(p Part) bool { return p.Column == id })
}

// Check describes a CHECK constraint.
type Check struct {
	Name       string `json:"name"`
	Expression string `json:"expression"`
	Enforced   bool   `json:"enforced"`
	QueryRules bool   `json:"queryRules,omitempty"` // as in a Column
}

// ForeignKey describes a foreign key. It names no database, so that it holds in a restored copy.
type ForeignKey struct {
	Name          string   `json:"name"`
	Table         string   `json:"table"`
	Columns       []string `json:"columns"`
	Parent        string   `json:"parent"`
	ParentColumns []string `json:"parentColumns"`
	OnUpdate      string   `json:"onUpdate"`
	OnDelete      string   `json:"onDelete"`
	Resolved      bool     `json:"resolved"` // it has been checked against the parent's schema
}

// Counter describes the source of a table's AUTO_INCREMENT values. To set it back is to replace it.
type Counter struct {
	ID    ID     `json:"id"`
	After uint64 `json:"after"` // its first value is the one after this
}

// ColumnNamed returns the ordinal of a column, or -1.
func (t *Table) ColumnNamed(name string) int {
	return slices.IndexFunc(t.Columns, func(c Column) bool { return strings.EqualFold(c.Name, name) })
}

// ColumnWithID returns the ordinal of a column, or -1.
func (t *Table) ColumnWithID(id row.ColumnID) int {
	return slices.IndexFunc(t.Columns, func(c Column) bool { return c.ID == id })
}

// AutoColumn returns the ordinal of the AUTO_INCREMENT column, or -1.
func (t *Table) AutoColumn() int {
	return slices.IndexFunc(t.Columns, func(c Column) bool { return c.AutoIncrement })
}

// IndexNamed returns the position of an index, or -1.
func (t *Table) IndexNamed(name string) int {
	return slices.IndexFunc(t.Indexes, func(ix Index) bool { return strings.EqualFold(ix.Name, name) })
}

// FollowColumns changes, in place, the names that columns had in an earlier description to those that they have in t.
func (t *Table) FollowColumns(earlier *Table, names []string) {
	for i, name := range names {
		if was := earlier.ColumnNamed(name); was >= 0 && t.ColumnWithID(earlier.Columns[was].ID) >= 0 {
			names[i] = t.Columns[t.ColumnWithID(earlier.Columns[was].ID)].Name
		}
	}
}
