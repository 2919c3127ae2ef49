package plan

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// Writable is a stored table.
type Writable interface {
	Table

	// Default returns a column's default, in which column i has the ID i+1, or nil if it declares none.
	Default(ctx *sql.Context, ordinal int) (expr.Expr, error)
	// Triggers returns nil if the table has none.
	Triggers(ctx *sql.Context) (Triggers, error)
	// Referenced reports whether a foreign key refers to the table.
	Referenced() bool
	// CascadesToItself reports whether deleting one of its rows may delete others.
	CascadesToItself(ctx *sql.Context) (bool, error)

	// Writer returns the table as one statement writes it, in the session's transaction.
	Writer(env *expr.Env) (Writer, error)
}

// Writer changes rows, and keeps the table's indexes and constraints. A row has a value for every
// column, with each TIMESTAMP in the session's time zone. A change that breaks a constraint is
// undone with all its cascades. After any other error the caller must undo the statement.
type Writer interface {
	// Fetch locks the row with a RowKey and returns it as it is now. Its Values are nil
	// if it has gone. Its virtual columns are computed only if they are asked for.
	// Nothing that the client is told, other than an error or a warning, may depend on the unused columns.
	Fetch(key []byte, virtual bool, unused txn.Parts) (StoredRow, error)

	// Convert returns a value as a column stores it. If the value does not fit, it returns the nearest
	// that does, and a misfit that names the row by its number.
	Convert(ordinal int, v value.Value, from sql.Type, rowNumber int) (_ value.Value, misfit, err error)
	// Stamp sets the columns that are ON UPDATE CURRENT_TIMESTAMP, unless they have changed or were assigned to.
	Stamp(old, row value.Row, assigned []Set)
	// Generate computes the generated columns. It goes on after a misfit, and returns the first.
	// If notes is set, it gives one for each DECIMAL that it rounds.
	Generate(row value.Row, rowNumber int, notes bool) (misfit, err error)
	// Regenerate is Generate for a changed row. What reads no changed or assigned column is neither judged nor noted.
	Regenerate(old, row value.Row, assigned func(ordinal int) bool, rowNumber int) (misfit, err error)
	// Reserve takes count consecutive AUTO_INCREMENT numbers, all above a given one.
	Reserve(count int, above uint64) (Numbers, error)

	// Insert and Update return a *Duplicate if another row has one of the unique keys.
	Insert(row value.Row) error
	Update(old StoredRow, row value.Row) error
	// Incremented may follow an Update. It says that the statement used some columns of the old row only to add exact numbers to them.
	Incremented(key []byte, counters txn.Parts)
	// TakesFrom precedes an Update whose success tells that an unsigned integer was at least some amount.
	TakesFrom(key []byte, ordinal int, amount int64)
	Delete(old StoredRow) error
	// DeleteAll follows no foreign key. It returns how many rows there were.
	DeleteAll() (int, error)
	Truncate() error
	// Savepoint returns a function that puts all the transaction's writes back as they are now. It can
	// be called any number of times while the statement runs, even after that of an earlier savepoint.
	// It reports whether the writes had changed.
	Savepoint() (restore func() (changed bool))
	// Finish follows the last change of a statement that has succeeded.
	Finish() error

	// Stalls returns how often the transaction has waited for the store.
	Stalls() int64
	// Prefetch loads in parallel the pages that the unique keys and foreign keys of some changes will need.
	Prefetch(changes []Change) error
}

// BulkWriter is a Writer that may be able to insert more rows than a transaction can hold.
type BulkWriter interface {
	// Loader returns the Writer to use for the rows of a file. done must be called before the statement ends.
	// callsRoutines says that a stored function may read or write tables between two rows.
	Loader(callsRoutines bool) (_ Writer, done func())
}

// StoredRow is a row that a Writer has read.
type StoredRow struct {
	Key    []byte
	Stored kv.Value
	Values value.Row
}

// Change is a row before and after a write. Either may be nil.
type Change struct{ Old, New value.Row }

// Numbers is First, First+Step and so on, up to Last.
type Numbers struct{ First, Step, Last uint64 }

// Duplicate is the error of a row that has a unique key of another.
type Duplicate struct {
	Existing []byte // the other's RowKey
	// Describe returns MySQL's error, which REPLACE and upserts seldom need.
	Describe func() error
}

func (d *Duplicate) Error() string { return d.Describe().Error() }
func (d *Duplicate) Unwrap() error { return d.Describe() }

// Moment is when a trigger fires. Its Event is Insert, Update or Delete.
type Moment struct {
	After bool
	Event WriteKind
}

// Triggers is the triggers of one table.
type Triggers interface {
	Has(at Moment) bool
	// Fire runs those of one moment. They may change row, which like old may be nil.
	Fire(ctx *sql.Context, at Moment, old, row value.Row) error
}
