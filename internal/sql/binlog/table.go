package binlog

import (
	"bytes"
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/subject"
	"github.com/varvedb/varve/internal/sql/value"
)

// table is one version of a table, made ready for use on every row.
type table struct {
	subject.Hints
	id          uint64
	columns     []column
	described   []byte // its map, from its name on
	everyColumn []byte // a bitmap
	types       []sql.Type
	decoder     *value.Decoder
	values      value.Row // of the image that is being made
}

func newTable(of []byte) (*table, error) {
	def, hints, err := subject.DecodeTable(of)
	if err != nil {
		return nil, err
	}
	count := len(def.Columns)
	t := &table{Hints: hints, id: uint64(def.Indexes[0].ID), everyColumn: bytes.Repeat([]byte{0xff}, (count+7)/8), values: make(value.Row, count)}
	nullable := make([]byte, len(t.everyColumn))
	var codes, metadata []byte
	for i, c := range def.Columns {
		typ, err := c.Type.SQL()
		if err != nil {
			return nil, err
		}
		logged := newColumn(c.Type, typ)
		t.columns, codes, metadata = append(t.columns, logged), append(codes, logged.code), append(metadata, logged.metadata...)
		t.types = append(t.types, typ)
		if c.Nullable {
			nullable[i/8] |= 1 << (i % 8)
		}
	}
	format, err := def.Format()
	if err != nil {
		return nil, err
	}
	t.decoder = format.Whole()
	t.described = append(appendCounted(appendCounted(append(appendShort(nil, def.Name), 0), codes), metadata), nullable...)
	t.described = t.appendOptional(t.described, def)
	return t, nil
}

// appendMap appends the body of the event that precedes the table's rows:
//
//	| table ID uint48 | 1 uint16 | database | 0 | table | 0 | types | their metadata | bitmap of nullable columns | optional metadata |
func (t *table) appendMap(dst []byte, database string) []byte {
	dst = append(appendShort(append(appendLittle(dst, t.id, 6), 1, 0), database), 0)
	return append(dst, t.described...)
}

// The kinds of optional metadata. Each has an item for every column that it applies to.
const (
	unsignedField        = 1
	collationField       = 3
	nameField            = 4
	setMembersField      = 5
	enumMembersField     = 6
	geometryField        = 7
	keyField             = 9
	memberCollationField = 11
	visibleField         = 12
)

var geometries = []string{"GEOMETRY", "POINT", "LINESTRING", "POLYGON", "MULTIPOINT", "MULTILINESTRING", "MULTIPOLYGON", "GEOMETRYCOLLECTION"}

// appendOptional appends what binlog_row_metadata=FULL does.
func (t *table) appendOptional(dst []byte, def *catalog.Table) []byte {
	var fields [visibleField + 1][]byte
	var unsigned, visible []bool
	for i, c := range def.Columns {
		logged := t.columns[i]
		fields[nameField], visible = appendCounted(fields[nameField], c.Name), append(visible, !c.Hidden)
		switch kind := logged.kind; {
		case sqltypes.IsIntegral(kind), sqltypes.IsFloat(kind), kind == sqltypes.Decimal:
			unsigned = append(unsigned, sqltypes.IsUnsigned(kind))
		case kind == sqltypes.Geometry:
			fields[geometryField] = appendPacked(fields[geometryField], max(0, slices.Index(geometries, c.Type.Name)))
		case kind == sqltypes.Enum, kind == sqltypes.Set:
			members := &fields[enumMembersField]
			if kind == sqltypes.Set {
				members = &fields[setMembersField]
			}
			*members = appendPacked(*members, len(c.Type.Members))
			for _, member := range c.Type.Members {
				*members = appendCounted(*members, encodeText(member, logged.collation))
			}
			fields[memberCollationField] = appendPacked(fields[memberCollationField], int(logged.collation))
		case logged.collation != 0:
			fields[collationField] = appendPacked(fields[collationField], int(logged.collation))
		}
	}
	for _, part := range def.Indexes[0].Parts {
		fields[keyField] = appendPacked(appendPacked(fields[keyField], def.ColumnWithID(part.Column)), part.Prefix)
	}
	fields[unsignedField], fields[visibleField] = highBitFirst(unsigned), highBitFirst(visible)
	for kind, field := range fields {
		if len(field) > 0 {
			dst = appendCounted(append(dst, byte(kind)), field)
		}
	}
	return dst
}

func highBitFirst(flags []bool) []byte {
	bitmap := make([]byte, (len(flags)+7)/8)
	for i, set := range flags {
		if set {
			bitmap[i/8] |= 0x80 >> (i % 8)
		}
	}
	return bitmap
}

// appendImage appends a bitmap of the columns that are NULL, and the values of the others.
func (t *table) appendImage(ctx context.Context, dst []byte, stored kv.Value, blobs row.Blobs) ([]byte, error) {
	defer clear(t.values)
	err := t.decoder.Decode(t.values, stored, blobs)
	nulls := len(dst)
	dst = append(dst, make([]byte, len(t.everyColumn))...)
	for i := 0; i < len(t.values) && err == nil; i++ {
		var v any
		if t.values[i].IsNull() {
			dst[nulls+i/8] |= 1 << (i % 8)
		} else if v, err = row.BoxFetched(ctx, t.types[i], t.values[i]); err == nil {
			dst = t.columns[i].append(dst, v)
		}
	}
	return dst, err
}
