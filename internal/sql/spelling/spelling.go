// Package spelling keeps a statement that was meant for the table users from acting on the table Users.
//
// Names of tables, views and triggers are compared without regard to case, but scripts are written for MySQL on Linux,
// where those are two tables. Package system has the same rule for databases, and journal/names.md the reasons.
//
// Invariants:
//   - Nothing is created, altered, emptied, renamed, dropped or granted under any spelling but its own.
//   - A session that has been refused for that writes no rows under another spelling either. It is
//     probably loading a dump and ignoring errors, and would add the rows of one table to the other.
package spelling

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// errTwin is not the code for a name that exists, which clients take as leave to use it.
var errTwin = sqlerr.Code{Number: 1103, State: "42000"}

// twinError is what Check returns.
type twinError struct{ error }

func (e twinError) Unwrap() error { return e.error }

// Check refuses the name of a table, a view or a trigger, if it is the same as a stored one but for its case.
func Check(given, stored string) error {
	if given == stored || !catalog.SameName(given, stored) {
		return nil
	}
	return twinError{errTwin.New("Name '%s' differs only in case from '%s'. Spell it so if that is the one you mean, or else choose another name", given, stored)}
}

// CheckGranted is Check for a name that no table has, but on which there are grants.
func CheckGranted(given, granted string) error {
	if Check(given, granted) == nil {
		return nil
	}
	return twinError{errTwin.New("Name '%s' differs only in case from '%s', on which there are grants. Spell it so, choose another name, or revoke those grants", given, granted)}
}

// Refusal marks an error as one that Remember is to note.
func Refusal(err error) error { return twinError{err} }

// Schema finds tables and views by any spelling.
type Schema interface {
	Entry(ctx *sql.Context, name string) (catalog.Entry, error)
}

// Authorize calls authorize with the stored spelling of a table that a statement may spell as it likes.
// A refusal has the name as it was typed if it can, so as not to reveal that the table exists.
func Authorize(ctx *sql.Context, in Schema, typed string, authorize func(table string) error) error {
	e, err := in.Entry(ctx, typed)
	if err == nil {
		err = authorize(cmp.Or(e.Name(), typed))
	}
	if err != nil {
		return cmp.Or(authorize(typed), err)
	}
	return nil
}

// CheckTable is Check for a table and its database.
func CheckTable(givenDatabase, given, storedDatabase, stored string) error {
	return cmp.Or(system.CheckSpelling(givenDatabase, storedDatabase), Check(given, stored))
}

// exactVariable is a user variable because those follow a session to every node, of whatever release.
const exactVariable = "varve_exact_names"

// Remember notes in the session that it has been refused a spelling, if that is what err says. It returns err.
func Remember(ctx *sql.Context, err error) error {
	_, table := errors.AsType[twinError](err)
	_, database := errors.AsType[*system.SpellingError](err)
	if table || database {
		return cmp.Or(ctx.SetUserVariable(ctx, exactVariable, int64(1), types.Int64), err)
	}
	return err
}

// IfRefusedBefore returns what a check has found if the session has been refused a spelling before, and otherwise nil.
func IfRefusedBefore(ctx *sql.Context, found error) error {
	if found == nil {
		return nil
	}
	if _, refused, err := ctx.GetUserVariable(ctx, exactVariable); err != nil || refused == nil {
		return err
	}
	return found
}

// vacatedVariable has a hash of the name, since those of variables fold, and are short.
func vacatedVariable(database, name string) string {
	return fmt.Sprintf("varve_vacated_%.16x", sha256.Sum256([]byte(database+"\x00"+name)))
}

// Vacate notes in the session that it has dropped or renamed what had a name.
func Vacate(ctx *sql.Context, database, name string) error {
	return ctx.SetUserVariable(ctx, vacatedVariable(database, name), int64(1), types.Int64)
}

// HasVacated reports whether Vacate was given a name in that very spelling.
func HasVacated(ctx *sql.Context, database, name string) (bool, error) {
	_, noted, err := ctx.GetUserVariable(ctx, vacatedVariable(database, name))
	return noted != nil, err
}
