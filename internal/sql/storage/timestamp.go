package storage

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/zone"
)

// A TIMESTAMP is stored as an instant, and go-mysql-server sees it as the clocks
// of the session's time zone read. Whatever passes between the two is converted
// here: rows, the bounds of a search, and defaults. In UTC there is nothing to do.

// zone returns nil if the table's values need no conversion.
func (l *layout) zone(ctx *sql.Context) *zone.Zone {
	if !l.hasTimestamp {
		return nil
	}
	return zone.Of(ctx)
}

// show converts, in place, a row that has been read.
func show(z *zone.Zone, schema sql.Schema, r value.Row) {
	for i, c := range schema {
		if r[i].Form() == value.FormDatetime && types.IsTimestampType(c.Type) {
			r[i] = value.Time(z.Show(r[i].Time()))
		}
	}
}

// suitsZone refuses a table with an index whose keys would depend on the session's time zone.
func (l *layout) suitsZone(ctx *sql.Context) error {
	if !l.indexVirtual || l.zone(ctx) == nil {
		return nil
	}
	var zoned []string // a generated column comes after those generated ones that it reads
	for _, virtual := range []bool{false, true} {
		for i, c := range l.def.Columns {
			reads := func(name string) bool { return virtual && strings.Contains(strings.ToLower(c.Generated), name) }
			if c.Virtual != virtual || !types.IsTimestampType(l.schema[i].Type) && !slices.ContainsFunc(zoned, reads) {
				continue
			}
			if virtual && slices.ContainsFunc(l.def.Indexes, func(ix catalog.Index) bool { return ix.Has(c.ID) }) {
				return errUnsupported("an index on an expression of a TIMESTAMP, as table %s has, unless time_zone is UTC", l.def.Name)
			}
			zoned = append(zoned, strings.ToLower(sql.DefaultMySQLSchemaFormatter.QuoteIdentifier(c.Name)))
		}
	}
	return nil
}
