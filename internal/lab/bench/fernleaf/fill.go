package fernleaf

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// bulkWorkers is how many statements at once fill or audit the tables.
	bulkWorkers = 64
	batchRows   = 1000
)

// inBatches calls do for the ids 1 to n of each database, in runs of at most size.
func (r *run) inBatches(ctx context.Context, n, size int64, do func(ctx context.Context, t *tenant, first, last int64) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(bulkWorkers, r.Connections))
	for first := int64(1); first <= n && ctx.Err() == nil; first += size {
		for _, t := range r.tenants {
			group.Go(func() error { return do(ctx, t, first, min(first+size-1, n)) })
		}
	}
	return group.Wait()
}

func (r *run) execute(ctx context.Context, p *pool, statements ...string) error {
	for _, statement := range statements {
		if err := r.retry(ctx, p, func(c *conn) error {
			_, err := c.exec(statement)
			return err
		}); err != nil {
			return fmt.Errorf("%.40s: %w", statement, err)
		}
	}
	return nil
}

func (r *run) forEachTenant(ctx context.Context, do func(context.Context, *tenant) error) error {
	return r.inBatches(ctx, 1, 1, func(ctx context.Context, t *tenant, _, _ int64) error { return do(ctx, t) })
}

func (r *run) create(ctx context.Context, t *tenant) error {
	if err := r.execute(ctx, r.admin, "CREATE DATABASE IF NOT EXISTS "+t.name); err != nil {
		return err
	}
	return r.execute(ctx, t.pool, schema...)
}

func (r *run) drop(ctx context.Context, t *tenant) error {
	t.pool.closeIdle()
	return r.execute(ctx, r.admin, "DROP DATABASE IF EXISTS "+t.name)
}

// fill loads the tables as a dump would, with many rows to a statement. The
// archive goes first, so that it does not push the photos out of the cache.
func (r *run) fill(ctx context.Context) (*Throughput, error) {
	photos := r.Photos
	if r.GeneratedPhotos > 0 {
		photos = 0
	}
	return r.fillTables(ctx, []tableFill{
		{"archive", r.ArchiveRows, func(to []byte, id int64) []byte {
			return fmt.Appendf(to, "(%d,%d,'%s'),", id, id%r.shelves(), r.notes(id))
		}},
		{"accounts", r.Accounts, func(to []byte, id int64) []byte {
			return fmt.Appendf(to, "(%d,'%s',0),", id, r.accountName(id))
		}},
		{"photos", photos, func(to []byte, id int64) []byte {
			p := r.photo(id)
			return fmt.Appendf(to, "(%d,%d,%d,0,'%s','%s'),", id, p.owner, p.price, p.title, r.caption(id))
		}},
	})
}

// tableFill gives the rows of a table, with ids from 1, as the text of an INSERT.
type tableFill struct {
	name      string
	rows      int64
	appendRow func(to []byte, id int64) []byte
}

func (r *run) fillTables(ctx context.Context, tables []tableFill) (*Throughput, error) {
	var rows, bytes atomic.Int64
	start := time.Now()
	for _, table := range tables {
		err := r.inBatches(ctx, table.rows, r.rowsPerStatement(table.appendRow), func(ctx context.Context, t *tenant, first, last int64) error {
			statement := []byte("INSERT INTO " + table.name + " VALUES ")
			for id := first; id <= last; id++ {
				statement = table.appendRow(statement, id)
			}
			rows.Add(last - first + 1)
			bytes.Add(int64(len(statement)))
			return r.insertOnce(ctx, t, string(statement[:len(statement)-1]))
		})
		if err != nil {
			return nil, fmt.Errorf("filling %s: %w", table.name, err)
		}
	}
	return newThroughput(rows.Load(), bytes.Load(), time.Since(start)), nil
}

// rowsPerStatement judges the size of a table's rows by its first few.
func (r *run) rowsPerStatement(appendRow func(to []byte, id int64) []byte) int64 {
	if r.StatementBytes == 0 {
		return batchRows
	}
	var sample []byte
	for id := range int64(batchRows) {
		sample = appendRow(sample, id+1)
	}
	return max(1, r.StatementBytes*batchRows/int64(len(sample)))
}

func (r *run) insertOnce(ctx context.Context, t *tenant, statement string) error {
	inDoubt := false
	return r.retry(ctx, t.pool, func(c *conn) error {
		_, err := c.exec(statement)
		if inDoubt && codeOf(err) == duplicateKey {
			return nil
		}
		inDoubt = inDoubt || mayHaveCommitted(err)
		return err
	})
}
