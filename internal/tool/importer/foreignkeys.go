package importer

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
)

// Tables are loaded side by side, so no row can be checked against its parent as it arrives. They are checked when all are in.

const keyChecksVariable = "foreign_key_checks"

// keyChecks follows foreign_key_checks through a dump, to learn whose rows a client would have had checked.
type keyChecks struct {
	off   bool
	saved map[string]bool // by user variable, whether its value would turn the checks off
	// due has, by folded name, the tables whose rows or last foreign key came while the checks were on, and where they came.
	due map[string]Place
}

// turnsOff takes a value that is computed for one that turns the checks on.
func (k *keyChecks) turnsOff(value tokens) bool {
	if len(value) != 1 {
		return false
	} else if systemVariable(value[0]) == keyChecksVariable {
		return k.off
	}
	return k.saved[userVariable(value[0])] || isOff(value)
}

// assign follows one part of a SET. name is that of a system variable, or "".
func (k *keyChecks) assign(target parse.Token, name string, off bool) {
	if name == keyChecksVariable {
		k.off = off
	} else if variable := userVariable(target); variable != "" {
		k.saved[variable] = off
	}
}

// note is for a table that gets rows, or a foreign key.
func (k *keyChecks) note(table string, at Place) {
	if k.off {
		delete(k.due, table)
	} else if _, due := k.due[table]; !due {
		k.due[table] = at
	}
}

// rename has the checks follow the tables of a statement that renames some, to every name that it has.
func (k *keyChecks) rename(ts tokens) {
	for i, t := range ts {
		if at, due := k.due[catalog.Fold(t.Value())]; due {
			for _, later := range ts[i+1:] {
				k.note(catalog.Fold(later.Value()), at)
			}
			return
		}
	}
}

// foreignKey is one of the imported database.
type foreignKey struct {
	name, table, parent    string
	columns, parentColumns []string
}

// checkForeignKeys refuses a dump if a row of one of these tables has no parent.
func (im *Import) checkForeignKeys(ctx context.Context, pool *sql.DB, due map[string]Place) error {
	if len(due) == 0 {
		return nil
	}
	s, err := im.connect(ctx, pool) // which has none of the dump's settings
	if err != nil {
		return err
	}
	defer s.Close()
	keys, err := im.foreignKeys(ctx, s)
	if err != nil {
		return err
	}
	for _, key := range keys {
		at, wanted := due[catalog.Fold(key.table)]
		if !wanted {
			continue
		}
		var orphan string
		switch err := s.QueryRowContext(ctx, key.orphanQuery()).Scan(&orphan); {
		case err == nil:
			return badInput(at, "a foreign key constraint fails: %s has a row with (%s) = (%.100s), which %s lacks (constraint %s). To keep such rows, begin the dump with SET FOREIGN_KEY_CHECKS = 0",
				key.table, strings.Join(key.columns, ", "), orphan, key.parent, key.name)
		case !errors.Is(err, sql.ErrNoRows):
			return blame(at, err)
		}
	}
	return nil
}

func (im *Import) foreignKeys(ctx context.Context, s *session) ([]*foreignKey, error) {
	rows, err := s.QueryContext(ctx, `SELECT CONSTRAINT_NAME, TABLE_NAME, REFERENCED_TABLE_NAME, COLUMN_NAME, REFERENCED_COLUMN_NAME
		FROM information_schema.KEY_COLUMN_USAGE WHERE TABLE_SCHEMA = ? AND REFERENCED_TABLE_NAME IS NOT NULL ORDER BY ORDINAL_POSITION`, im.into)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	named := map[string]*foreignKey{}
	for rows.Next() {
		var key foreignKey
		var column, parentColumn string
		if err := rows.Scan(&key.name, &key.table, &key.parent, &column, &parentColumn); err != nil {
			return nil, err
		}
		if named[key.name] == nil {
			named[key.name] = &key
		}
		whole := named[key.name]
		whole.columns, whole.parentColumns = append(whole.columns, column), append(whole.parentColumns, parentColumn)
	}
	return slices.SortedFunc(maps.Values(named), func(a, b *foreignKey) int { return strings.Compare(a.name, b.name) }), rows.Err()
}

// orphanQuery selects the key of one row that has no parent.
func (key *foreignKey) orphanQuery() string {
	var own, whole, same []string
	for i, column := range key.columns {
		column = "c." + QuoteName(column)
		own, whole = append(own, column), append(whole, column+" IS NOT NULL")
		same = append(same, "p."+QuoteName(key.parentColumns[i])+" = "+column)
	}
	return fmt.Sprintf("SELECT CONCAT_WS(', ', %s) FROM %s c WHERE %s AND NOT EXISTS (SELECT 1 FROM %s p WHERE %s) LIMIT 1",
		strings.Join(own, ", "), QuoteName(key.table), strings.Join(whole, " AND "), QuoteName(key.parent), strings.Join(same, " AND "))
}
