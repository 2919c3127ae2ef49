package movein

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/inbound"
)

// cascade is a foreign key by which a change to a parent changes its children. The log does not have those,
// and each server finds them for itself. So the children of a parent that has changed are compared again.
type cascade struct {
	child      string
	columns    []column // of the child; only their names are known
	referenced []column // of the parent
}

// ofColumns follows the literals in a suspect that is a foreign key, and precedes the names of its columns. No name can contain it.
const ofColumns = "\x00"

// linkedTables is tables, each with the cascades from it.
func (s server) linkedTables(ctx context.Context) (map[string]*table, error) {
	tables, err := s.tables(ctx)
	if err != nil {
		return nil, err
	}
	parts, err := s.texts(ctx, `SELECT REFERENCED_TABLE_NAME, REFERENCED_COLUMN_NAME, TABLE_NAME, COLUMN_NAME, ORDINAL_POSITION
		FROM information_schema.KEY_COLUMN_USAGE WHERE TABLE_SCHEMA = ? AND REFERENCED_TABLE_NAME IS NOT NULL AND CONSTRAINT_NAME IN (
			SELECT CONSTRAINT_NAME FROM information_schema.REFERENTIAL_CONSTRAINTS
			WHERE CONSTRAINT_SCHEMA = ? AND (UPDATE_RULE IN ('CASCADE', 'SET NULL') OR DELETE_RULE IN ('CASCADE', 'SET NULL')))
		ORDER BY TABLE_NAME, CONSTRAINT_NAME, ORDINAL_POSITION`, s.database, s.database)
	for _, part := range parts {
		parent := tables[catalog.Fold(part[0])]
		if parent == nil {
			continue
		} else if part[4] == "1" {
			parent.cascades = append(parent.cascades, cascade{child: catalog.Fold(part[2])})
		}
		if i := slices.IndexFunc(parent.columns, func(c column) bool { return catalog.SameName(c.name, part[1]) }); i >= 0 {
			c := &parent.cascades[len(parent.cascades)-1]
			c.columns, c.referenced = append(c.columns, column{name: part[3]}), append(c.referenced, parent.columns[i])
		}
	}
	return tables, err
}

// mayDiffer reports whether the servers could find different children. A foreign key to integers
// must have their very type, and has no collation, padding or precision to disagree on.
func (c cascade) mayDiffer() bool {
	return slices.ContainsFunc(c.referenced, func(c column) bool { return integerBits[c.dataType] == 0 })
}

func (c change) mayCascade() bool {
	return c.Flags&(inbound.HasOld|inbound.NoCascades) == inbound.HasOld
}

// keysOf returns the foreign keys that a change to parents takes from their children, and those that it may give them.
func (c cascade) keysOf(parents change) (keys []string) {
	if !parents.mayCascade() {
		return nil
	}
	referenced, suffix := &table{key: c.referenced}, ofColumns+joinColumns(c.columns, column.quoted)
	for i, row := range parents.rows {
		if parents.Flags&inbound.HasNew == 0 {
			keys = append(keys, keyOf(referenced, row)+suffix)
		} else if i%2 == 1 {
			if was, is := keyOf(referenced, parents.rows[i-1]), keyOf(referenced, row); was != is {
				keys = append(keys, was+suffix, is+suffix)
			}
		}
	}
	return keys
}

// children has a parent and a child for each foreign key, whether or not it cascades.
type children [][]string

func (s server) children(ctx context.Context) (children, error) {
	return s.texts(ctx, "SELECT REFERENCED_TABLE_NAME, TABLE_NAME FROM information_schema.REFERENTIAL_CONSTRAINTS WHERE CONSTRAINT_SCHEMA = ?", s.database)
}

func (c children) of(parents []string) (names []string) {
	for _, key := range c {
		if slices.Contains(parents, catalog.Fold(key[0])) {
			names = append(names, catalog.Fold(key[1]))
		}
	}
	return names
}
