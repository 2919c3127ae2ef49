// Package catalog describes what a database holds, and under which keys. The
// descriptions are ordinary values in the same tree as the rows, so a change
// of schema commits, restores and branches like any other change.
package catalog

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Entry is everything that goes by one table name.
type Entry struct {
	Table *Table `json:"table,omitempty"`
	View  *View  `json:"view,omitempty"`

	// Children are the foreign keys that refer to the name. With
	// foreign_key_checks off, they may do so before it names a table.
	Children []ForeignKey `json:"children,omitempty"`
}

// Name returns that of the table or the view as it was spelled, or "" if there is neither.
func (e Entry) Name() string {
	switch {
	case e.Table != nil:
		return e.Table.Name
	case e.View != nil:
		return e.View.Name
	}
	return ""
}

// Continues reports whether an entry has the table that an earlier one had, or a view of the same text.
// A table is known by the index that holds its rows, so one that has been truncated or rewritten counts as another.
func (e Entry) Continues(earlier Entry) bool {
	if e.Table != nil && earlier.Table != nil {
		return e.Table.Indexes[0].ID == earlier.Table.Indexes[0].ID
	}
	return e.View != nil && earlier.View != nil && e.View.Create == earlier.View.Create && e.View.SQLMode == earlier.View.SQLMode
}

// View describes a view.
type View struct {
	Name    string  `json:"name"`
	Select  string  `json:"select"`
	Create  string  `json:"create"`
	SQLMode string  `json:"sqlMode"`
	Definer Account `json:"definer,omitzero"`
	MadeIn  string  `json:"madeIn,omitempty"` // as in Routine
	// Explicit says that its text names the table of every column, so that no later column can change its meaning.
	Explicit bool `json:"explicit,omitempty"`
	// Was is Create as an earlier release stored it, if it has been made Explicit since. A copy's code is recognised by that.
	Was string `json:"was,omitempty"`
	Collations
}

// Account names an account. Release 0.1.0 recorded none.
type Account struct {
	User string `json:"user"`
	Host string `json:"host"`
}

// Routine describes a trigger or a stored procedure.
type Routine struct {
	Name     string    `json:"name"`
	Create   string    `json:"create"`
	SQLMode  string    `json:"sqlMode"`
	Created  time.Time `json:"created"`
	Modified time.Time `json:"modified,omitzero"`
	Definer  Account   `json:"definer,omitzero"`
	// MadeIn is the name that the database had then, to which the definer's grants belong. Earlier builds recorded none.
	// Nor has a procedure one if its definer did not exist.
	MadeIn string `json:"madeIn,omitempty"`
	Collations
}

// Collations names those under which a view, a trigger or a procedure was made. Earlier builds recorded none.
type Collations struct {
	Connection string `json:"connectionCollation,omitempty"`
	Database   string `json:"databaseCollation,omitempty"`
}

// OfLiterals returns the collation of the code's literals. If none was recorded it is that of
// the connection that uses the code, unless its character set would lose characters.
func (c Collations) OfLiterals(user sql.CollationID) sql.CollationID {
	if user.CharacterSet() != sql.CharacterSet_utf8mb4 {
		user = DefaultCollation
	}
	return collationOr(c.Connection, user)
}

// OfVariables returns the collation of variables that declare none, given the one that the database has now.
func (c Collations) OfVariables(present sql.CollationID) sql.CollationID {
	return collationOr(c.Database, present)
}

func collationOr(name string, otherwise sql.CollationID) sql.CollationID {
	if name == "" {
		return otherwise
	}
	if collation, err := ParseCollation(name); err == nil {
		return collation
	}
	return otherwise
}

// Job lists indexes and counters that belong to no table: they are being built,
// or were dropped. Whatever a Job lists when its statement has ended is garbage, unless it can be resumed.
type Job struct {
	Indexes  []ID `json:"indexes,omitempty"`
	Counters []ID `json:"counters,omitempty"`

	Resumable *Resumable `json:"resumable,omitempty"`
}

// Resumable says which statement may take up a Job that was interrupted.
type Resumable struct {
	// Database is where it began. A copy has inherited the Job, but not its hold, and abandons it.
	Database base.DatabaseID `json:"database"`
	Kind     string          `json:"kind"`
	Table    string          `json:"table"`
	Version  string          `json:"version"` // a digest of the Table; the Job is garbage once that changes
	Digest   string          `json:"digest"`  // of all else that decides what the Job writes
	Started  time.Time       `json:"started"`
	Paused   time.Time       `json:"paused,omitzero"` // when it was found to have no statement
}

// Stripped is under a table's StrippedKey, and says which of its rows are rid of the fields of dropped columns.
type Stripped struct {
	Columns int    `json:"columns"`        // the rest holds only while this is the table's DroppedColumns
	Next    []byte `json:"next,omitempty"` // the rows before this key are
	Done    bool   `json:"done,omitempty"` // all are
}

// Guard is under a table's GuardKey. Release 0.1.0 left nulls there.
type Guard struct {
	// Closed says that a schema change wants writers to wait.
	Closed bool `json:"closed"`
}

// Every description is stored as
//
//	| version byte | stamp uint64 | JSON |
//
// The version also covers the keys and rows of the tables described. Each is written only
// where older releases would go wrong: 2 for a table with a Padded index, 3 for one with Semantics,
// 4 for one with an index of WholeStrings, 5 for one with a Counted index, 6 for one with an index that is not ordinary,
// 7 for one with an expression that has QueryRules.
const (
	version     = 7
	headerBytes = 9
)

// Encode returns the stored form of a description, with a new stamp.
func Encode(description any) kv.Value {
	body, err := json.Marshal(description)
	if err != nil {
		panic(fmt.Sprintf("catalog: %v", err))
	}
	needed := byte(1)
	if e, ok := description.(Entry); ok && e.Table != nil {
		if e.Table.hasQueryRules() {
			needed = 7
		} else if !e.Table.HasOnlyOrdinaryIndexes() {
			needed = 6
		} else if slices.ContainsFunc(e.Table.Indexes, func(ix Index) bool { return ix.Counted }) {
			needed = 5
		} else if slices.ContainsFunc(e.Table.Indexes, func(ix Index) bool { return ix.WholeStrings }) {
			needed = 4
		} else if e.Table.Semantics != 0 {
			needed = 3
		} else if slices.ContainsFunc(e.Table.Indexes, func(ix Index) bool { return ix.Padded }) {
			needed = 2
		}
	}
	return kv.NewValue(append(binary.LittleEndian.AppendUint64([]byte{needed}, rand.Uint64()), body...))
}

// Decode is the inverse of Encode. It leaves description alone if v does not exist.
func Decode(v kv.Value, description any) error {
	switch data := v.Data(); {
	case !v.Exists():
		return nil
	case len(data) < headerBytes:
		return errors.New("catalog: truncated description")
	case data[0] == 0:
		return errors.New("catalog: description has version 0")
	case data[0] > version:
		return fmt.Errorf("catalog: %w: a description has version %d, and this release reads up to version %d", base.ErrNewerFormat, data[0], version)
	default:
		return json.Unmarshal(data[headerBytes:], description)
	}
}

// Stamp tells one stored description from every other, without decoding it. It
// is random, not counted, so that a change that is rolled back leaves no number
// behind for a cache to mistake. It is 0 if v does not exist.
func Stamp(v kv.Value) uint64 {
	data := v.Data()
	if len(data) < headerBytes {
		return 0
	}
	return binary.LittleEndian.Uint64(data[1:])
}
