package storage

import (
	"context"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/tablelock"
)

// LockTables takes the locks of a LOCK TABLES, and returns once reads see every earlier write of those tables.
// A timeout of zero means none.
func (d *Database) LockTables(ctx context.Context, claims []tablelock.Claim, lockTimeout, storeTimeout time.Duration) (*tablelock.Lock, error) {
	lock, err := d.TableLocks.Lock(ctx, claims, lockTimeout)
	if err != nil {
		return nil, err
	}
	if err := d.AwaitCommits(ctx, storeTimeout); err != nil {
		lock.Release()
		return nil, err
	}
	return lock, nil
}

// AwaitCommits waits until every commit so far is durable, and confirms the lease. It must follow the grant of a
// table lock or a named lock. A session that was killed, or timed out, during its COMMIT may no longer hold its
// locks. But that commit may yet become durable, and a snapshot would show it only from then on.
func (d *Database) AwaitCommits(ctx context.Context, storeTimeout time.Duration) error {
	if storeTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, storeTimeout)
		defer cancel()
	}
	stored := d.m.DB()
	return stored.Confirm(ctx, stored.Last().Seq)
}

// UseForWrite waits for any LOCK TABLES on a table. It is for a statement that changes the table without opening it.
func (d *Database) UseForWrite(ctx *sql.Context, table string) error {
	return session(ctx).UseTable(ctx, d, tablelock.Claim{Table: catalog.Fold(table), Mode: tablelock.Write})
}
