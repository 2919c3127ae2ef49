package importer

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
)

// steps is a dump's progress. Each definition, and the rows of each table, is a step. Steps are numbered from 1 in the order
// of the input, and the commit that makes one also adds its number to a table, so no step is made twice or taken for made.
//
// The table has the staging database's own name, and is dropped only after the rename. Until then its allMade
// shows that the renamed database is this import's, which must not be replaced by a second copy.
// After that only the server's record of the rename shows it: see checkNotRepeated.
type steps struct {
	databaseID string // of the staging database that this pass began with
	table      string // quoted
	made       map[int64]bool
	last       int64
}

// allMade is recorded like a step, after all the others. A copy of a staging database that lacks it is incomplete.
const allMade = 0

// stage makes the staging database, or finds how far an earlier pass has got with it.
func (im *Import) stage(ctx context.Context, pool *sql.DB) (*steps, error) {
	_, err := pool.ExecContext(ctx, "USE "+QuoteName(im.into))
	if CodeOf(err) == unknownDatabase {
		err = im.createStaging(ctx, pool)
	}
	if err != nil {
		return nil, err
	}
	// Another run may have finished just before the name was taken.
	if err := im.checkNotRenamed(ctx, pool); err != nil {
		return nil, err
	}
	st := &steps{table: im.stepsIn(im.into), made: map[int64]bool{}}
	if st.databaseID, err = im.stagingID(ctx, pool); err != nil {
		return nil, err
	}
	if _, err := pool.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS "+st.table+" (step BIGINT PRIMARY KEY)"); err != nil {
		return nil, err
	}
	rows, err := pool.QueryContext(ctx, "SELECT step FROM "+st.table)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var step int64
		if err := rows.Scan(&step); err != nil {
			return nil, err
		}
		st.made[step] = true
	}
	return st, rows.Err()
}

func (im *Import) stagingID(ctx context.Context, pool *sql.DB) (id string, _ error) {
	err := pool.QueryRowContext(ctx, "CALL varve.database_id(?)", im.into).Scan(&id)
	if errors.Is(err, sql.ErrNoRows) {
		return "", fmt.Errorf("the staging database %s has been dropped or renamed", im.into)
	}
	return id, err
}

// createStaging does not use the name again once its database has been renamed. Several requests for that rename may
// have gone unanswered, and one that is still on its way would replace the imported database with an empty one.
func (im *Import) createStaging(ctx context.Context, pool *sql.DB) error {
	if err := im.checkNotRenamed(ctx, pool); err != nil {
		return err
	}
	_, err := pool.ExecContext(ctx, "CREATE DATABASE IF NOT EXISTS "+QuoteName(im.into))
	return err
}

func (im *Import) checkNotRenamed(ctx context.Context, pool *sql.DB) error {
	if err := im.checkNotInPlace(ctx, pool); err != nil {
		return err
	}
	return im.checkNotRepeated(ctx, pool)
}

func (im *Import) stepsIn(database string) string {
	return QuoteName(database) + "." + QuoteName(im.into)
}

var errInPlace = errors.New("the staging database has been renamed already")

func (im *Import) checkNotInPlace(ctx context.Context, pool *sql.DB) error {
	err := pool.QueryRowContext(ctx, fmt.Sprintf("SELECT 1 FROM %s WHERE step = %d", im.stepsIn(im.Database), allMade)).Scan(new(int))
	switch code := CodeOf(err); {
	case err == nil:
		return errInPlace
	case code == unknownDatabase, code == unknownTable, errors.Is(err, sql.ErrNoRows):
		return nil
	}
	return err
}

// ErrRepeated means that the database to be replaced is one that an earlier import of the same files has finished.
var ErrRepeated = errors.New("these files have been imported already, and to replace the database would drop what has been written since")

// checkNotRepeated refuses to replace a database that once had the staging database's name. Whatever the
// earlier run did last, it may have been killed just afterwards, so its user may not know that it succeeded.
func (im *Import) checkNotRepeated(ctx context.Context, pool *sql.DB) error {
	if !im.Replace {
		return nil
	}
	switch err := pool.QueryRowContext(ctx, "CALL varve.database_id(?, ?)", im.Database, im.into).Scan(new(string)); {
	case err == nil:
		return fmt.Errorf("%s: %w", im.Database, ErrRepeated)
	case errors.Is(err, sql.ErrNoRows):
		return nil
	default:
		return err
	}
}

// removeSteps ends an import whose database is in place. A pass that did not know of the rename may have made another staging database.
func (im *Import) removeSteps(ctx context.Context, pool *sql.DB) error {
	if _, err := pool.ExecContext(ctx, "DROP DATABASE IF EXISTS "+QuoteName(im.into)); err != nil {
		return err
	}
	_, err := pool.ExecContext(ctx, "DROP TABLE IF EXISTS "+im.stepsIn(im.Database))
	return err
}

func (st *steps) next() int64 {
	st.last++
	return st.last
}

// finish records that every step has been made.
func (st *steps) finish(ctx context.Context, pool *sql.DB) error {
	_, err := pool.ExecContext(ctx, fmt.Sprintf("REPLACE INTO %s VALUES (%d)", st.table, allMade))
	return err
}

// wasMade reports whether a step had been made when the pass began. If not, an earlier pass's commit may yet make it.
func (st *steps) wasMade(step int64) bool { return st.made[step] }

// run has the server record a step in the commit of a definition.
func (st *steps) run(ctx context.Context, s *session, step int64, definition statement) error {
	if err := s.exec(ctx, fmt.Sprintf("SET varve_import_step = %d, varve_import_from = %s", step, quoteText(definition.original))); err != nil {
		return err
	}
	err := s.exec(ctx, definition.text)
	if IsTransient(err) {
		return err
	}
	if err := s.exec(ctx, "SET varve_import_step = 0"); err != nil {
		return err
	}
	return st.unlessRecorded(ctx, s, step, err)
}

// record adds a step to the session's open transaction.
func (st *steps) record(ctx context.Context, s *session, step int64) error {
	return s.exec(ctx, fmt.Sprintf("INSERT INTO %s VALUES (%d)", st.table, step))
}

func (st *steps) isRecorded(ctx context.Context, s *session, step int64) (bool, error) {
	return s.finds(ctx, fmt.Sprintf("SELECT 1 FROM %s WHERE step = %d LIMIT 1", st.table, step))
}

// unlessRecorded returns the failure of a step, unless the reason for it is that an earlier pass has made the step meanwhile.
func (st *steps) unlessRecorded(ctx context.Context, s *session, step int64, failure error) error {
	if failure == nil {
		return nil
	}
	if recorded, err := st.isRecorded(ctx, s, step); recorded || err != nil {
		return err
	}
	return failure
}
