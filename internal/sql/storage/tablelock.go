package storage

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/tablelock"
)

// UseForWrite waits for any LOCK TABLES on a table. It is for a statement that changes the table without opening it.
func (d *Database) UseForWrite(ctx *sql.Context, table string) error {
	return session(ctx).UseTable(ctx, d, tablelock.Claim{Table: catalog.Fold(table), Mode: tablelock.Write})
}
