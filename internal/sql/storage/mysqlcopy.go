package storage

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/row"
)

// This file finds the alterations that MySQL cannot make in place: see Alteration.Copies.

// followCopy has the table rewritten if MySQL's copy of it could change a stored value.
func (c *change) followCopy(to *layout) {
	c.Copies = c.Copies || c.needsCopyInMySQL(to)
	c.rewrites = c.rewrites || c.Copies && to.storesByZone()
}

func (c *change) needsCopyInMySQL(to *layout) bool {
	if c.NewChecks || len(c.NewForeignKeys) > 0 || to.keyless() && !c.from.keyless() {
		return true
	}
	for i := range c.To.Columns {
		now := &c.To.Columns[i]
		switch source := c.from.def.ColumnWithID(now.ID); {
		case now.Virtual:
		case source < 0:
			if now.Generated != "" || to.bound.Load().parenthesised[i] != nil {
				return true
			}
		case !redeclaresInPlace(&c.from.def.Columns[source], now) || !retypesInPlace(c.from.schema[source].Type, to.schema[i].Type, isIndexed(to.def, now.ID)):
			return true
		}
	}
	return false
}

func isIndexed(t *catalog.Table, id row.ColumnID) bool {
	return slices.ContainsFunc(t.Indexes, func(index catalog.Index) bool {
		return slices.ContainsFunc(index.Parts, func(part catalog.Part) bool { return part.Column == id })
	})
}

// redeclaresInPlace looks at what a column's type does not say. The places of a FLOAT can change in place.
func redeclaresInPlace(was, now *catalog.Column) bool {
	return (was.AutoIncrement || !now.AutoIncrement) && strings.HasSuffix(was.Bounds(), "unsigned") == strings.HasSuffix(now.Bounds(), "unsigned")
}

// retypesInPlace reports whether InnoDB stores every value of a type alike in another, as under a new collation that no index is sorted by.
func retypesInPlace(from, to sql.Type, indexed bool) bool {
	was, wasText := from.(sql.TypeWithCollation)
	now, isText := to.(sql.TypeWithCollation)
	switch {
	case from.Type() != to.Type():
		return !indexed && becomesItsBytes(from, to)
	case !wasText || !isText:
		return types.IsInteger(to) || from.String() == to.String()
	case indexed && was.Collation() != now.Collation():
		return false
	}
	old, charset := was.Collation().CharacterSet(), now.Collation().CharacterSet()
	if old != charset && (old != sql.CharacterSet_utf8mb3 || charset != sql.CharacterSet_utf8mb4) {
		return false
	}
	type withMembers interface{ Values() []string }
	switch now := to.(type) {
	case withMembers:
		had, has := from.(withMembers).Values(), now.Values()
		ignoresCase := strings.HasSuffix(was.Collation().Name(), "_ci")
		return len(had) <= len(has) && slices.EqualFunc(had, has[:len(had)], func(a, b string) bool {
			return a == b || ignoresCase && strings.EqualFold(a, b)
		})
	case sql.StringType:
		return growsInPlace(from.(sql.StringType), now)
	}
	return true
}

// becomesItsBytes reports whether a type of text becomes the binary type that has just the same room.
func becomesItsBytes(from, to sql.Type) bool {
	if from.Type() == sqltypes.VarChar && to.Type() == sqltypes.VarBinary {
		return from.(sql.StringType).MaxByteLength() == to.(sql.StringType).MaxByteLength()
	}
	return from.Type() == sqltypes.Text && to.Type() == sqltypes.Blob && sizeOfLarge(from) == sizeOfLarge(to)
}

func growsInPlace(from, to sql.StringType) bool {
	const mostInOneByte = 255 // of a value's length
	if types.IsTextBlob(to) {
		return sizeOfLarge(from) == sizeOfLarge(to)
	} else if to.Type() == sqltypes.Char || to.Type() == sqltypes.Binary {
		return from.MaxCharacterLength() == to.MaxCharacterLength()
	}
	return from.MaxCharacterLength() <= to.MaxCharacterLength() && from.MaxByteLength() > mostInOneByte == (to.MaxByteLength() > mostInOneByte)
}

// sizeOfLarge returns what comes before TEXT or BLOB in the name of such a type, as "medium" does.
func sizeOfLarge(t sql.Type) string {
	return strings.TrimSuffix(strings.TrimSuffix(strings.Fields(t.String())[0], "text"), "blob")
}

// storesByZone reports whether a stored generated value may depend on its writer's time zone, and on nothing that cannot be repeated.
func (l *layout) storesByZone() bool {
	bound := l.bound.Load()
	return slices.ContainsFunc(l.generatedColumns, func(i int) bool {
		return !l.schema[i].Virtual && bound.local[i] && !bound.unrepeatable[i] && !bound.ofToday[i]
	})
}
