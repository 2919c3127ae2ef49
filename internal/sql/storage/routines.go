package storage

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
)

// A procedure and a function may have the same name, so these methods are told which is meant.

func routineKey(of parse.Object, name string) []byte {
	if of == parse.FunctionObject {
		return catalog.FunctionKey(name)
	}
	return catalog.ProcedureKey(name)
}

// Routine returns a stored procedure or function, or nil. The caller must not change it.
func (d *Database) Routine(ctx *sql.Context, of parse.Object, name string) (*catalog.Routine, error) {
	return d.procedures.read(ctx, d, routineKey(of, name))
}

// SetRoutine stores a procedure or a function, or drops it if r is nil.
func (d *Database) SetRoutine(ctx *sql.Context, of parse.Object, name string, r *catalog.Routine) error {
	if err := d.UseForWrite(ctx, RoutineClaim(of, name).Table); err != nil {
		return err
	} else if r == nil {
		return d.write(ctx, routineKey(of, name), nil, catalog.RoutineVersionKey)
	}
	return d.write(ctx, routineKey(of, name), r, catalog.RoutineVersionKey)
}

// RequireNewSyntax comes before text is stored that release 0.2.0 could not parse.
func (d *Database) RequireNewSyntax(what string) error {
	return d.RequireVersion(version.Release030, what)
}

// RequireWholeDates refuses a partial date until every node can read one.
func (d *Database) RequireWholeDates(r value.Row) error {
	if !slices.ContainsFunc(r, isPartial) {
		return nil
	}
	return d.RequireVersion(version.Release050, "A date with a zero month or day")
}

func isPartial(v value.Value) bool {
	return v.Form() == value.FormDatetime && v.IsPartialDate() && !value.Identical(v, value.ZeroDate)
}

// RequireVersion comes before anything is stored that earlier releases could not read.
func (d *Database) RequireVersion(needed version.Cluster, what string) error {
	if d.m == nil { // it holds a temporary table, which is never stored
		return nil
	}
	return d.m.DB().ClusterVersion().Require(needed, what)
}

// Routines returns the procedures or the functions, in the order of their names in lower case.
func (d *Database) Routines(ctx *sql.Context, of parse.Object) (all []catalog.Routine, err error) {
	var listed listing
	err = d.scan(ctx, kv.Prefix(routineKey(of, "")), func(_ []byte, stored kv.Value) error {
		if err := listed.add(ctx, stored); err != nil {
			return err
		}
		all = append(all, catalog.Routine{})
		return row.Failed(ctx, catalog.Decode(stored, &all[len(all)-1]))
	})
	return all, err
}
