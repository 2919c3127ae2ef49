package binlog

import (
	"context"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/sql/catalog"
)

// TableChecksum computes CHECKSUM TABLE: the sum of the CRCs of the rows, as MySQL lays those out in memory.
// That is a bitmap of NULLs, and then nearly the encodings of a row event. See journal/other-peoples-programs.md.
type TableChecksum struct {
	// Selected is the select list whose rows are to be added.
	Selected []string
	Sum      uint32

	fields   []summedField
	encoders []func(dst []byte, v any) []byte // for each of Selected
	firstBit int                              // in the bitmap; rows of a fixed length reserve one
	nulls    []byte
	scratch  [1024]byte // holds any value of a fixed length
}

type summedField struct {
	kind            query.Type
	nullable        bool
	value, whenNull int // in Selected
	zero            []byte
}

var varyingKinds = []query.Type{sqltypes.VarChar, sqltypes.VarBinary, sqltypes.Text, sqltypes.Blob, sqltypes.TypeJSON, sqltypes.Geometry, sqltypes.Vector}

// NewTableChecksum must be followed by Expect.
func NewTableChecksum(def *catalog.Table) (*TableChecksum, error) {
	s, nullable := &TableChecksum{firstBit: 1}, 0
	var declared, forIndexes []catalog.Column
	for _, c := range def.Columns {
		if c.ForIndex {
			forIndexes = append(forIndexes, c)
		} else {
			declared = append(declared, c)
		}
	}
	for _, c := range append(declared, forIndexes...) {
		t, err := c.Type.SQL()
		if err != nil {
			return nil, err
		}
		s.addField(c, t.Type())
		if c.Nullable {
			nullable++
		}
		if slices.Contains(varyingKinds, t.Type()) || strings.Contains(def.Options, "ROW_FORMAT=DYNAMIC") {
			s.firstBit = 0
		}
	}
	s.nulls = make([]byte, (s.firstBit+nullable+7)/8)
	return s, nil
}

func (s *TableChecksum) addField(c catalog.Column, kind query.Type) {
	name := sql.DefaultMySQLSchemaFormatter.QuoteIdentifier(c.Name)
	if c.ForIndex {
		name = "(" + c.Generated + ")"
	}
	f, selected := summedField{kind: kind, nullable: c.Nullable, value: len(s.Selected)}, []string{name}
	isLiteral := c.Default != "" && c.Default[0] != '(' && !strings.HasPrefix(c.Default, "CURRENT_TIMESTAMP")
	if c.Nullable && isLiteral { // the place of a NULL holds the column's default
		selected = append(selected, "DEFAULT("+name+")")
	}
	for _, e := range selected {
		switch kind {
		case sqltypes.TypeJSON:
			e = "CONVERT(" + e + " USING utf8mb4)"
		case sqltypes.Timestamp: // in UTC, whatever the session's zone
			e = "TIMESTAMP '1970-01-01 00:00:00' + INTERVAL UNIX_TIMESTAMP(" + e + ") SECOND"
		}
		f.whenNull, s.Selected = len(s.Selected), append(s.Selected, e)
	}
	s.fields = append(s.fields, f)
}

// Expect takes the types of Selected.
func (s *TableChecksum) Expect(results sql.Schema) error {
	for i := range s.fields {
		f := &s.fields[i]
		for _, result := range results[f.value : f.whenNull+1] {
			stored, err := catalog.TypeOf(result.Type, catalog.DefaultCollation)
			if err != nil {
				return err
			}
			s.encoders = append(s.encoders, recordEncoding(f.kind, stored, result.Type))
		}
		if !slices.Contains(varyingKinds, f.kind) {
			f.zero = s.encoders[f.value](nil, results[f.value].Type.Zero())
		}
		if f.kind == sqltypes.Enum {
			clear(f.zero)
		} else if f.kind == sqltypes.TypeJSON {
			f.zero = []byte("null")
		}
	}
	return nil
}

// recordEncoding differs from a row event's in that a string has no length before it, and is padded if its length is fixed.
func recordEncoding(kind query.Type, stored catalog.Type, t sql.Type) func([]byte, any) []byte {
	text, isString := t.(sql.StringType)
	switch {
	case isString:
		var blank []byte
		if padding := encodeText(paddings[kind], text.Collation()); len(padding) > 0 {
			blank = slices.Repeat(padding, int(stored.Size*text.CharacterSet().MaxLength())/len(padding))
		}
		return func(dst []byte, v any) []byte {
			data, _ := v.([]byte)
			if v, ok := v.(string); ok {
				data = encodeText(v, text.Collation())
			}
			if len(data) >= len(blank) {
				return data
			}
			return append(append(dst, data...), blank[len(data):]...)
		}
	case types.IsGeometry(t):
		return func(_ []byte, v any) []byte { return v.(types.GeometryValue).Serialize() }
	case kind == sqltypes.Timestamp:
		return sizedEncoding(kind, stored).append
	}
	return newColumn(stored, t).append
}

var paddings = map[query.Type]string{sqltypes.Char: " ", sqltypes.Binary: "\x00"}

// Add takes one row of Selected.
func (s *TableChecksum) Add(ctx context.Context, row sql.Row) error {
	for i := range s.nulls {
		s.nulls[i] = 0xff
	}
	bit := s.firstBit
	for _, f := range s.fields {
		if f.nullable && row[f.value] != nil {
			s.nulls[bit/8] &^= 1 << (bit % 8)
		}
		if f.nullable {
			bit++
		}
	}
	if bit > 0 && bit%8 == 0 { // MySQL sets the last byte's unused bits, and takes none for all
		s.nulls[len(s.nulls)-1] = 0xff
	}
	crc := crc32.ChecksumIEEE(s.nulls)
	for _, f := range s.fields {
		at, data := f.value, f.zero
		if row[at] == nil {
			at = f.whenNull
		}
		v, err := sql.UnwrapAny(ctx, row[at])
		if err != nil {
			return err
		} else if v != nil {
			data = s.encoders[at](s.scratch[:0], v)
		}
		crc = crc32.Update(crc, crc32.IEEETable, data)
	}
	s.Sum += crc
	return nil
}
