package importer

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/tenant/system"
)

// mostFaults is how many bad rows of one table a dry run lists. It passes over the table's later rows.
const mostFaults = 20

// rehearsal is the consumer of a dry run. It gives the input, in order and on one connection,
// to a database of its own, and goes on past whatever is refused.
type rehearsal struct {
	*Import
	ctx      context.Context
	s        *session
	settings settings

	faults  []*BadInput
	badRows map[string]int // by a table's folded name. A table that can take no rows starts with mostFaults.
	checked string         // the table whose rows came last
	missing []string       // the tables that could not be created
}

// DryRun returns every fault for which Run would refuse the input. It changes no database but one
// that it makes and drops. A fault after which a file cannot be read, such as an open quote, is that file's last.
func (im *Import) DryRun(ctx context.Context) (_ []*BadInput, err error) {
	pool, err := im.Connect()
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	pool.SetMaxIdleConns(0)
	var create string
	if im.CSV == nil {
		err = im.checkTarget(ctx, pool)
	} else if im.columns, err = im.readColumns(ctx, pool); err == nil {
		create, err = im.describeEmptyTable(ctx, pool)
	}
	if err != nil {
		return nil, err
	}
	im.into = system.StagingName(im.Database, fingerprint(nil, im.name, im.began))
	if _, err := pool.ExecContext(ctx, "CREATE DATABASE "+QuoteName(im.into)); err != nil {
		return nil, err
	}
	defer func() {
		if _, failure := pool.ExecContext(context.WithoutCancel(ctx), "DROP DATABASE "+QuoteName(im.into)); failure != nil {
			err = errors.Join(err, fmt.Errorf("dropping the dry run's database %s: %w", im.into, failure))
		}
	}()
	r := &rehearsal{Import: im, ctx: ctx, badRows: map[string]int{}}
	if r.s, err = im.connect(ctx, pool); err != nil {
		return nil, err
	}
	defer r.s.Close()
	if im.CSV != nil { // the copy has no parents for its foreign keys
		if err := errors.Join(r.s.exec(ctx, "SET foreign_key_checks = 0"), r.s.exec(ctx, create)); err != nil {
			return nil, err
		}
	}
	read, err := im.readAll(ctx, r, &im.readBytes)
	if err == nil && len(r.faults) == 0 { // otherwise parents may be missing only because they were refused
		err = im.checkForeignKeys(ctx, pool, read.keys.due)
	}
	err = r.refuse(err)
	return r.faults, err
}

// describeEmptyTable returns the statement that makes a copy of a CSV import's table.
func (im *Import) describeEmptyTable(ctx context.Context, pool *sql.DB) (create string, _ error) {
	s, err := im.connect(ctx, pool)
	if err != nil {
		return "", err
	}
	defer s.Close()
	if err := im.checkTable(ctx, s, im.CSV.Table, Place{im.Paths[0], 1}); err != nil {
		return "", err
	}
	table := QuoteName(im.Database) + "." + QuoteName(im.CSV.Table)
	switch err := pool.QueryRowContext(ctx, "SELECT 1 FROM "+table+" LIMIT 1").Scan(new(int)); {
	case err == nil:
		return "", fmt.Errorf("table %s has rows already", im.CSV.Table)
	case !errors.Is(err, sql.ErrNoRows):
		return "", err
	}
	err = pool.QueryRowContext(ctx, "SHOW CREATE TABLE "+table).Scan(new(string), &create)
	return create, err
}

func (r *rehearsal) refuse(err error) error {
	fault, ok := errors.AsType[*BadInput](err)
	if !ok {
		return err
	}
	for _, table := range r.missing {
		if text := fault.Error(); strings.HasSuffix(text, fmt.Sprintf("(error %d)", unknownTable)) && strings.Contains(text, table) {
			return nil // it only follows from an earlier fault
		}
	}
	r.faults = append(r.faults, fault)
	return nil
}

func (r *rehearsal) refuseRow(table string, err error) error {
	fault, ok := errors.AsType[*BadInput](err)
	if !ok {
		return err
	}
	table = catalog.Fold(table)
	r.badRows[table]++
	if r.badRows[table] > mostFaults {
		return nil
	} else if r.badRows[table] == mostFaults {
		fault.Err = fmt.Errorf("%w; the table's later rows were not tried", fault.Err)
	}
	return r.refuse(fault)
}

func (r *rehearsal) beginFile(f file) { r.settings.beginFile(f) }

func (r *rehearsal) statement(s statement) error {
	if err := r.s.adopt(r.ctx, r.settings); err != nil {
		return err
	}
	if s.kind == databaseOptions {
		s.text = "ALTER DATABASE " + QuoteName(r.into) + " " + s.text
	}
	if s.kind != setting {
		r.checked = ""
		if err := r.s.exec(r.ctx, "SET varve_import_from = "+quoteText(s.original)); err != nil {
			return err
		}
	}
	err := r.s.checkEmpties(r.ctx, s)
	if err == nil {
		err = r.s.exec(r.ctx, s.text)
	}
	if err != nil && s.kind == createsTable {
		r.missing, r.badRows[catalog.Fold(s.table)] = append(r.missing, s.table), mostFaults
	}
	return r.refuse(blame(s.Place, err))
}

func (r *rehearsal) chunk(c *chunk) error {
	r.table.Store(&c.table)
	r.rows.Add(int64(len(c.ends)))
	if r.checked != c.table && r.CSV == nil {
		r.checked = c.table
		if err := r.checkTable(r.ctx, r.s, c.table, c.place(1)); err != nil {
			r.badRows[catalog.Fold(c.table)] = mostFaults
			return r.refuse(err)
		}
	}
	if err := r.s.adopt(r.ctx, r.settings); err != nil {
		return err
	}
	return errors.Join(r.s.exec(r.ctx, "SET foreign_key_checks = 0"), r.insert(c))
}

// insert halves a chunk that is refused, until it has each row that is.
func (r *rehearsal) insert(c *chunk) error {
	if r.badRows[catalog.Fold(c.table)] >= mostFaults {
		return nil
	}
	err := blame(c.place(1), r.s.insert(r.ctx, c, len(c.ends)))
	if _, bad := errors.AsType[*BadInput](err); !bad || len(c.ends) == 1 {
		return r.refuseRow(c.table, err)
	}
	first, second := c.halves()
	if err := r.insert(first); err != nil {
		return err
	}
	return r.insert(second)
}
