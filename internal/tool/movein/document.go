package movein

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/go-mysql-org/go-mysql/replication"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/tool/importer"
)

// A document's text does not say which of its scalars are dates, decimals or bytes. So it is sent as package row
// stores it, with a letter for each. Both the log and a query first give its shape: the document with a document.Type for each scalar.

const untyped document.Type = '.'

// lettersOf returns what follows the text.
func lettersOf(shape any) []byte {
	if !document.AnyScalar(shape, func(t any) bool { return t != untyped }) {
		return nil
	}
	letters := []byte{0}
	document.MapScalars(shape, func(t any) any {
		letters = append(letters, byte(t.(document.Type)))
		return nil
	})
	return letters
}

// decodeTyped decodes an event's rows. The library gives a document only as text, unless it takes its column for a BLOB.
func decodeTyped(e *replication.RowsEvent, at int, data []byte) error {
	if err := e.DecodeData(at, data); err != nil || e.Table.JsonColumnCount() == 0 {
		return err
	}
	raw, table := *e, *e.Table
	raw.Table, table.ColumnType = &table, bytes.ReplaceAll(table.ColumnType, []byte{mysql.MYSQL_TYPE_JSON}, []byte{mysql.MYSQL_TYPE_BLOB})
	if imagesOf[e.Type()] == 0 { // takeRows refuses it
		return nil
	} else if err := raw.DecodeData(at, data); err != nil {
		return err
	}
	for i, row := range e.Rows {
		for j, v := range row {
			if text, ok := v.(string); ok && e.Table.ColumnType[j] == mysql.MYSQL_TYPE_JSON {
				doc := raw.Rows[i][j].([]byte)
				row[j] = text + string(lettersOf(loggedShape(doc[0], doc[1:])))
			}
		}
	}
	return nil
}

var opaqueTypes = map[byte]document.Type{
	mysql.MYSQL_TYPE_NEWDECIMAL: document.Decimal, mysql.MYSQL_TYPE_DATE: document.Date, mysql.MYSQL_TYPE_TIME: document.Time,
	mysql.MYSQL_TYPE_DATETIME: document.Datetime, mysql.MYSQL_TYPE_TIMESTAMP: document.Timestamp, mysql.MYSQL_TYPE_BIT: document.Bit,
}

// loggedShape takes a value in MySQL's binary form, which the library has found sound.
func loggedShape(kind byte, data []byte) any {
	switch kind {
	case replication.JSONB_SMALL_OBJECT, replication.JSONB_SMALL_ARRAY:
		return loggedParts(data, 2, kind == replication.JSONB_SMALL_OBJECT)
	case replication.JSONB_LARGE_OBJECT, replication.JSONB_LARGE_ARRAY:
		return loggedParts(data, 4, kind == replication.JSONB_LARGE_OBJECT)
	case replication.JSONB_OPAQUE:
		return cmp.Or(opaqueTypes[data[0]], document.Blob)
	case replication.JSONB_UINT16, replication.JSONB_UINT32:
		return document.Unsigned
	case replication.JSONB_UINT64:
		if binary.LittleEndian.Uint64(data) <= math.MaxUint32 {
			return document.Unsigned
		}
	case replication.JSONB_INT64:
		if int64(binary.LittleEndian.Uint64(data)) > math.MaxUint32 {
			return document.Signed
		}
	}
	return untyped
}

// loggedParts reads
//
//	| count | size | offset, length uint16 of each name | type, offset of each value | names | values |
func loggedParts(data []byte, width int, isObject bool) any {
	r := codec.NewReader(data)
	number := func(size int) uint64 { return mysql.FixedLengthInt(r.Take(size)) }
	array, _ := make([]any, number(width)), number(width)
	var names []string
	for isObject && len(names) < len(array) {
		start, length := number(width), number(2)
		names = append(names, string(data[start:start+length]))
	}
	for i := range array {
		kind, start := r.Byte(), number(width) // or a small value itself, which is not read
		array[i] = loggedShape(kind, data[min(start, uint64(len(data))):])
	}
	if !isObject {
		return array
	}
	object := make(map[string]any, len(names))
	for i, name := range names {
		object[name] = array[i]
	}
	return object
}

// letterOf is SQL for the document.Type of a value, or for container.
const letterOf = `CASE JSON_TYPE(%[1]s) WHEN 'STRING' THEN '.' WHEN 'OBJECT' THEN '+' WHEN 'ARRAY' THEN '+'
	WHEN 'INTEGER' THEN IF(%[1]s > 4294967295, 's', '.') WHEN 'UNSIGNED INTEGER' THEN IF(%[1]s > 4294967295, '.', 'u')
	WHEN 'DECIMAL' THEN 'n' WHEN 'DATE' THEN 'd' WHEN 'TIME' THEN 't' WHEN 'DATETIME' THEN 'm' WHEN 'TIMESTAMP' THEN 'p'
	WHEN 'BIT' THEN 'i' WHEN 'BLOB' THEN 'b' WHEN 'OPAQUE' THEN 'b' ELSE '.' END`

const container document.Type = '+'

// typesQuery lists the letters of a document itself, of all members of its objects, and of all elements of its arrays.
func (t *table) typesQuery(c column) string {
	doc := importer.QuoteName(t.database) + "." + importer.QuoteName(t.name) + "." + c.quoted()
	at := func(path string) string {
		return fmt.Sprintf("COALESCE((SELECT GROUP_CONCAT(%s ORDER BY n SEPARATOR '') FROM JSON_TABLE(%s, '%s' COLUMNS (n FOR ORDINALITY, v JSON PATH '$')) AS `its parts`), '')",
			fmt.Sprintf(letterOf, "v"), doc, path)
	}
	return fmt.Sprintf("CONCAT_WS(',', %s, %s, %s)", fmt.Sprintf(letterOf, doc), at("$**.*"), at("$**[*]"))
}

// eachTypedRow is eachRow for whole rows of the source, with the letters of their documents.
func (t *table) eachTypedRow(ctx context.Context, conn *sql.Conn, condition string, visit func([]driver.Value) error) error {
	columns := slices.Clip(t.columns)
	for _, c := range t.columns {
		if c.dataType == "json" {
			c.computedBy = t.typesQuery(c)
			columns = append(columns, c)
		}
	}
	return t.eachRow(ctx, conn, columns, condition, func(row []driver.Value) error {
		for i := len(t.columns); i < len(row); i++ {
			text, _ := row[columns[i].ordinal].([]byte)
			if listed, _ := row[i].([]byte); len(bytes.Trim(listed, ".+,")) > 0 {
				shape, err := listedShape(text, listed)
				if err != nil {
					return fmt.Errorf("column %s.%s: %v", t.name, columns[i].name, err)
				}
				row[columns[i].ordinal] = slices.Concat(text, lettersOf(shape))
			}
		}
		return visit(row[:len(t.columns)])
	})
}

// listedShape takes the answer to typesQuery. That has a container's own parts before those of the containers in it, and shorter names first.
func listedShape(text, listed []byte) (doc any, err error) {
	if err := json.Unmarshal(text, &doc); err != nil {
		return nil, err
	}
	ofMembers, ofElements, _ := bytes.Cut(listed[len("+,"):], []byte(","))
	members, elements := codec.NewReader(ofMembers), codec.NewReader(ofElements)
	var shape func(v any, letter byte) any
	shape = func(v any, letter byte) any {
		switch v := v.(type) {
		case []any:
			for i, letter := range elements.Take(len(v)) {
				v[i] = shape(v[i], letter)
			}
		case map[string]any:
			names := slices.SortedFunc(maps.Keys(v), func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
			for i, letter := range members.Take(len(v)) {
				v[names[i]] = shape(v[names[i]], letter)
			}
		default:
			return document.Type(letter)
		}
		if document.Type(letter) != container {
			err = errors.New("the types of a document's values are listed in an unknown order")
		}
		return v
	}
	doc = shape(doc, listed[0])
	return doc, cmp.Or(err, members.Finish(), elements.Finish())
}
