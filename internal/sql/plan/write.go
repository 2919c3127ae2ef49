package plan

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/value"
)

// WriteKind is the verb of a write.
type WriteKind uint8

const (
	Insert WriteKind = iota
	Replace
	Update
	Delete
	Truncate
)

func (k WriteKind) String() string {
	return [...]string{"INSERT", "REPLACE", "UPDATE", "DELETE", "TRUNCATE"}[k]
}

// Write changes tables. It is the root of its statement, or directly under a With that is.
// It yields a row only for RETURNING, and leaves its counts in expr.Env.OK.
//
// It takes its input's rows in their order, and needs only the columns that its Exprs read. It
// defines the columns of each target's Row and Proposed itself, and changes them between one
// expression and the next, so an expression that reads them cannot be moved into the input.
// It decides for itself whether to read all its input before it writes.
type Write struct {
	Kind    WriteKind
	Input   Node // nil for VALUES, LOAD DATA and TRUNCATE
	Targets []*Target
	Ignore  bool
	// InShadow says that a row which fails is passed over, whatever the error: see package runahead.
	InShadow bool
	// Limit is that of a DELETE whose cascades may delete rows that its input, which has no sort, has yet to yield. Those rows
	// do not count towards it, so the Write does the counting, and in the input the node is Advisory.
	Limit *Limit

	// The rest of a new row comes from defaults. With an Input or a File, there is one of
	// Rows, which is evaluated for each of their rows. A nil expression is DEFAULT.
	Columns []int // by ordinal
	Rows    [][]expr.Expr

	// Literals or File, if there is one, has values for Fields.
	Fields   []Field
	Literals Literals
	File     *File

	KeepsInsertID bool // it goes through a view that hides the AUTO_INCREMENT column, so LAST_INSERT_ID() does not change
	Returning     []Assignment
}

// Target is a table that a Write changes.
type Target struct {
	Table    Writable
	Alias    string
	Triggers Triggers // nil if it has none
	// Misspelled, unless it is nil, says that the statement names the table or its database in another case.
	Misspelled error

	// Key reads the RowKey of the scan that finds the rows of an UPDATE or a DELETE.
	Key expr.Expr
	// Set has the assignments of UPDATE, or of ON DUPLICATE KEY UPDATE.
	Set []Set
	// Defaults has, by ordinal, those that the table declares. They read no columns but Row's.
	Defaults []expr.Expr

	// Row holds the row that is being made, changed or deleted, and Proposed the one that an
	// upsert could not insert. Each is the ID of the first column, which the others follow, or 0.
	Row, Proposed expr.ColumnID
}

// Set assigns to a column of a target. A nil Value is DEFAULT.
type Set struct {
	Ordinal int
	Value   expr.Expr
}

// Field says where a value goes: to a column or, if Ordinal is -1, to a user variable or nowhere.
type Field struct {
	Ordinal  int
	Variable string
}

// Literals is the rows of a long INSERT, for which no expressions were built.
type Literals interface {
	Len() int
	// Each uses its slices again for the next row.
	Each(ctx *sql.Context, visit func(values []value.Value, types []sql.Type) error) error
}

// File is the client's file in a LOAD DATA LOCAL.
type File struct {
	Name        string
	Charset     sql.CharacterSetID // binary if each field is in that of its column
	Variable    sql.Type           // of a field that is read into a variable
	IgnoreLines int64

	FieldsTerminatedBy, EnclosedBy, EscapedBy string
	LinesStartingBy, LinesTerminatedBy        string
}

func (n *Write) Inputs() []*Node {
	if n.Input == nil {
		return nil
	}
	return []*Node{&n.Input}
}

func (n *Write) Exprs() []*expr.Expr {
	var l exprList
	for _, row := range n.Rows {
		l = l.all(row)
	}
	for _, t := range n.Targets {
		l = l.one(&t.Key)
		for i := range t.Set {
			l = l.one(&t.Set[i].Value)
		}
	}
	for i := range n.Returning {
		l = l.one(&n.Returning[i].Value)
	}
	return l
}

func (n *Write) Outputs() (ids []expr.ColumnID) {
	for _, t := range n.Targets {
		for _, first := range []expr.ColumnID{t.Row, t.Proposed} {
			for i := 0; first != 0 && i < len(t.Table.Schema().Columns); i++ {
				ids = append(ids, first+expr.ColumnID(i))
			}
		}
	}
	for _, c := range n.Returning {
		ids = append(ids, c.ID)
	}
	return ids
}
