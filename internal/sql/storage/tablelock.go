package storage

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/tablelock"
)

// UseForWrite waits for any LOCK TABLES on a table. It is for a statement that changes the table without opening it.
func (d *Database) UseForWrite(ctx *sql.Context, table string) error {
	return session(ctx).UseTable(ctx, d, tablelock.Claim{Table: catalog.Fold(table), Mode: tablelock.Write})
}

// RoutineClaim returns what LOCK TABLES takes on a routine that it reaches. No table's name has a zero byte.
func RoutineClaim(of parse.Object, name string) tablelock.Claim {
	return tablelock.Claim{Table: catalog.Fold(fmt.Sprint(of, "\x00", name))}
}

// UseForRename waits for any LOCK TABLES on either name. If the session has itself locked the table, that lock follows it.
func (d *Database) UseForRename(ctx *sql.Context, from, to string) error {
	for _, name := range []string{from, to} {
		if err := d.UseForWrite(ctx, name); err != nil {
			return err
		}
	}
	d.TableLocks.Rename(catalog.Fold(from), catalog.Fold(to))
	return nil
}

// RelatedClaims returns the uses that a write to a table may make of others, through its foreign keys.
func RelatedClaims(ctx *sql.Context, table catalog.Entry) (claims []tablelock.Claim) {
	if !checksForeignKeys(ctx) {
		return nil
	}
	for _, key := range table.Table.ForeignKeys {
		claims = append(claims, tablelock.Claim{Table: catalog.Fold(key.Parent)})
	}
	for _, key := range table.Children {
		claim := tablelock.Claim{Table: catalog.Fold(key.Table)}
		if actions := []string{cascadeAction, setNullAction}; slices.Contains(actions, key.OnDelete) || slices.Contains(actions, key.OnUpdate) {
			claim.Mode = tablelock.Write
		}
		claims = append(claims, claim)
	}
	return claims
}
