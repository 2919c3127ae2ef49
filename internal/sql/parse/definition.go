package parse

import "github.com/dolthub/vitess/go/vt/sqlparser"

// sqlparser's nodes forget much of what a definition says, and lack more. So statements that
// define tables, indexes and databases have these nodes.

// Definition is the AST of one of those statements.
type Definition interface {
	sqlparser.Statement
	isDefinition()
}

type definition struct{ sqlparser.Commit } // only to make it a sqlparser.Statement

func (*definition) isDefinition() {}

// ObjectName names a table, a view or a routine. Database is empty for the current one.
type ObjectName struct{ Database, Name string }

// Object is a kind of thing that has a name.
type Object string

// These are in a server, in a database, and in a table.
const (
	DatabaseObject Object = "database"

	TableObject     Object = "table"
	ViewObject      Object = "view"
	TriggerObject   Object = "trigger"
	ProcedureObject Object = "procedure"

	ColumnObject     Object = "column"
	IndexObject      Object = "index"
	ForeignKeyObject Object = "foreign key"
	CheckObject      Object = "check"
	ConstraintObject Object = "constraint" // a unique index, a foreign key or a check
)

// DefineDatabase is CREATE DATABASE or ALTER DATABASE.
type DefineDatabase struct {
	definition
	Name               string
	Alter, IfNotExists bool
	Options            []Clause
}

// Drop is DROP of anything but an index. A database's name is in ObjectName.Database.
type Drop struct {
	definition
	Object              Object
	Names               []ObjectName
	IfExists, Temporary bool
}

// RenameTables is RENAME TABLE.
type RenameTables struct {
	definition
	From, To []ObjectName
}

// CreateTable is CREATE TABLE. Its Clauses are those that would alter an empty table into it.
type CreateTable struct {
	definition
	Table       ObjectName
	IfNotExists bool
	Temporary   bool
	Clauses     []Clause
	Like        *ObjectName

	Query           sqlparser.SelectStatement
	Ignore, Replace bool // what becomes of the query's duplicates
}

// AlterTable is ALTER TABLE, CREATE INDEX or DROP INDEX.
type AlterTable struct {
	definition
	Table     ObjectName
	Clauses   []Clause
	OnlyIndex bool // it is not ALTER TABLE, so it needs another privilege
}

// Import is a step of a bulk import:
//
//	ALTER TABLE t { START | CANCEL } IMPORT 'name'
//	ALTER TABLE t FINISH IMPORT 'name' AFTER n CHUNKS
type Import struct {
	definition
	Table  ObjectName
	Verb   string // "start", "finish" or "cancel"
	Name   string
	Chunks int
}

// ApplyImport is a step of an import from another server, which package inbound describes:
//
//	ALTER DATABASE d APPLY IMPORT 'step'
type ApplyImport struct {
	definition
	Database, Step string
}

// Nested is a statement that defines something from inside a routine.
type Nested struct {
	sqlparser.Commit // as above
	Inner            *Statement
}

// Clause is one of the types below. The keys and checks that are declared with a column are clauses of their own.
type Clause any

// ColumnClause adds a column or, if Old is not empty, defines one anew.
type ColumnClause struct {
	Name, Old string
	Type      sqlparser.ColumnType // only the type itself, with its character set

	Null, NotNull, AutoIncrement, Stored, Invisible bool
	Default, OnUpdate, Generated                    sqlparser.Expr // a Default in parentheses is a ParenExpr
	Comment                                         string

	First bool
	After string
}

// IndexClause adds an index.
type IndexClause struct {
	Name                                    string
	Primary, Unique, Invisible, IfNotExists bool
	FullText                                bool
	Parts                                   []KeyPart
	Using, Comment                          string
}

// KeyPart is a column, or else an expression.
type KeyPart struct {
	Column     string
	Prefix     int // 0 for the whole value
	Expr       sqlparser.Expr
	Descending bool
}

// ForeignKeyClause adds a foreign key. Its actions are in capitals, and empty if they were left out.
type ForeignKeyClause struct {
	Name, Index            string
	Columns, ParentColumns []string
	Parent                 ObjectName
	OnUpdate, OnDelete     string
}

// CheckClause adds a check.
type CheckClause struct {
	Name     string
	Expr     sqlparser.Expr
	Enforced bool
}

// DropClause drops part of a table.
type DropClause struct {
	Object   Object
	Name     string
	IfExists bool
}

// RenameClause renames a column or an index.
type RenameClause struct {
	Object   Object
	From, To string
}

// RenameTableClause renames the table.
type RenameTableClause struct{ To ObjectName }

// DefaultClause sets a column's default or, if Value is nil, drops it.
type DefaultClause struct {
	Column string
	Value  sqlparser.Expr
}

// SwitchClause makes a column or an index visible, or a check enforced, or the opposite.
type SwitchClause struct {
	Object Object
	Name   string
	On     bool
}

// OptionClause is an option of a table, of a database or of the statement. Its Name is in lower
// case. CHARACTER SET is "charset", which follows "convert" in CONVERT TO. The Value of that is its own COLLATE, if it has one.
type OptionClause struct{ Name, Value string }
