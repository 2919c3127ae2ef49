package movein

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/tool/importer"
)

// table is what it takes to read a table of either server by its key.
type table struct {
	database, name string
	collation      string
	columns        []column
	key            []column // of the primary key, or else of a unique one with no NULL; none if it has neither
	rows, rowBytes int64    // estimates
	cascades       []cascade
}

type column struct {
	ordinal                            int
	name, dataType, charset, collation string
	declared, extra                    string // its COLUMN_TYPE and its EXTRA
	nullable                           bool
	unsignedBits                       int    // of an unsigned integer, or of what is read as one
	paddedBytes                        int    // of a BINARY
	computedBy                         string // what to select in its place
}

var (
	integerBits   = map[string]int{"tinyint": 8, "smallint": 16, "mediumint": 24, "int": 32, "bigint": 64}
	readAsNumbers = []string{"enum", "set", "bit"}
)

// tables returns the base tables, by their names in lower case.
func (s server) tables(ctx context.Context) (map[string]*table, error) {
	var listed [3][][]string
	for i, query := range []string{
		"SELECT TABLE_NAME, TABLE_ROWS, AVG_ROW_LENGTH, TABLE_COLLATION FROM information_schema.TABLES WHERE TABLE_SCHEMA = ? AND TABLE_TYPE = 'BASE TABLE'",
		`SELECT TABLE_NAME, COLUMN_NAME, DATA_TYPE, CHARACTER_SET_NAME, COLLATION_NAME, IS_NULLABLE, COLUMN_TYPE, CHARACTER_OCTET_LENGTH, EXTRA
			FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = ? ORDER BY ORDINAL_POSITION`,
		`SELECT TABLE_NAME, COLUMN_NAME, SEQ_IN_INDEX FROM information_schema.STATISTICS WHERE TABLE_SCHEMA = ? AND NON_UNIQUE = 0
			ORDER BY INDEX_NAME <> 'PRIMARY', INDEX_NAME, SEQ_IN_INDEX`,
	} {
		var err error
		if listed[i], err = s.texts(ctx, query, s.database); err != nil {
			return nil, err
		}
	}
	tables, keyParts := map[string]*table{}, map[string][][]string{}
	for _, row := range listed[0] {
		t := &table{database: s.database, name: row[0], collation: row[3]}
		t.rows, _ = strconv.ParseInt(row[1], 10, 64)
		t.rowBytes, _ = strconv.ParseInt(row[2], 10, 64)
		tables[catalog.Fold(t.name)] = t
	}
	for _, row := range listed[1] {
		if t := tables[catalog.Fold(row[0])]; t != nil {
			t.addColumn(row[1:])
		}
	}
	for _, row := range listed[2] {
		keyParts[row[0]] = append(keyParts[row[0]], row[1:])
	}
	for _, t := range tables {
		t.chooseKey(keyParts[t.name])
	}
	return tables, nil
}

func (t *table) addColumn(row []string) {
	c := column{ordinal: len(t.columns), name: row[0], dataType: row[1], charset: row[2], collation: row[3], nullable: row[4] == "YES"}
	c.declared, c.extra = row[5], row[7]
	switch {
	case slices.Contains(readAsNumbers, c.dataType):
		c.unsignedBits = 64
	case strings.Contains(row[5], "unsigned"):
		c.unsignedBits = integerBits[c.dataType]
	case c.dataType == "binary":
		c.paddedBytes, _ = strconv.Atoi(row[6])
	}
	t.columns = append(t.columns, c)
}

// chooseKey takes the column and the number of each part of each unique index.
func (t *table) chooseKey(parts [][]string) {
	usable := false
	for _, part := range parts {
		if part[1] == "1" && usable {
			return
		} else if part[1] == "1" {
			usable = true
		}
		i := slices.IndexFunc(t.columns, func(c column) bool { return c.name == part[0] && !c.nullable })
		if usable = usable && i >= 0; usable {
			t.key = append(t.key, t.columns[i])
		} else {
			t.key = nil
		}
	}
}

func joinColumns(columns []column, text func(column) string) string {
	texts := make([]string, len(columns))
	for i, c := range columns {
		texts[i] = text(c)
	}
	return strings.Join(texts, ", ")
}

func (c column) quoted() string { return importer.QuoteName(c.name) }

func (t *table) query(columns []column, clauses string) string {
	selected := joinColumns(columns, func(c column) string {
		if slices.Contains(readAsNumbers, c.dataType) {
			return "CAST(" + c.quoted() + " AS UNSIGNED)"
		}
		return cmp.Or(c.computedBy, c.quoted())
	})
	return fmt.Sprintf("SELECT %s FROM %s.%s WHERE %s", selected, importer.QuoteName(t.database), importer.QuoteName(t.name), clauses)
}

// literal returns SQL for a value of the column, as a query or the log gives it.
func (c column) literal(v any) string {
	switch n := reflect.ValueOf(v); {
	case v == nil:
		return "NULL"
	case n.CanInt() && c.unsignedBits > 0:
		return strconv.FormatUint(uint64(n.Int())&(math.MaxUint64>>(64-c.unsignedBits)), 10)
	case n.CanInt():
		return strconv.FormatInt(n.Int(), 10)
	case n.CanUint():
		return strconv.FormatUint(n.Uint(), 10)
	case n.CanFloat():
		return strconv.FormatFloat(n.Float(), 'e', -1, 64)
	}
	switch text := fmt.Sprintf("%s", v); {
	case c.charset != "":
		return fmt.Sprintf("_%s x'%x' COLLATE %s", c.charset, text, c.collation)
	case strings.HasSuffix(c.dataType, "binary") || strings.HasSuffix(c.dataType, "blob") || strings.Trim(text, "0123456789-.: ") != "":
		return fmt.Sprintf("x'%x%s'", text, strings.Repeat("00", max(0, c.paddedBytes-len(text))))
	case c.dataType == "decimal":
		return text
	default:
		return "'" + text + "'"
	}
}

// keyOf returns the literals of a whole row's key, with commas between them.
func keyOf[V any](t *table, row []V) string {
	return joinColumns(t.key, func(c column) string { return c.literal(row[c.ordinal]) })
}

// among returns a condition for the rows with some keys, all of the same columns.
func (t *table) among(keys []string) string {
	literals, columns := make([]string, len(keys)), ""
	for i, key := range keys {
		literals[i], columns, _ = strings.Cut(key, ofColumns)
	}
	if columns = cmp.Or(columns, joinColumns(t.key, column.quoted)); columns == "" {
		return "TRUE"
	}
	return fmt.Sprintf("(%s) IN ((%s))", columns, strings.Join(literals, "), ("))
}

// bound is the literals of a key, or nil for either end of the table.
type bound []string

// between returns a condition for the rows after one key, and up to another. MySQL would use no index to compare rows.
func (t *table) between(after, last bound) string {
	side := func(key bound, strictly, finally string) string {
		condition := "TRUE"
		for i, literal := range slices.Backward(key) {
			name := t.key[i].quoted()
			if i == len(key)-1 {
				condition = name + finally + literal
			} else {
				condition = fmt.Sprintf("(%s%s%s OR %[1]s = %[3]s AND %s)", name, strictly, literal, condition)
			}
		}
		return condition
	}
	return side(after, " > ", " > ") + " AND " + side(last, " < ", " <= ")
}

// nextBound returns where a range of about so many bytes, and at most so many rows, ends.
func (t *table) nextBound(ctx context.Context, conn *sql.Conn, after bound, bytes, rows int64) (last bound, _ error) {
	if len(t.key) == 0 {
		return nil, nil
	}
	clauses := fmt.Sprintf("%s ORDER BY %s LIMIT 1 OFFSET %d", t.between(after, nil), joinColumns(t.key, column.quoted), min(bytes/max(t.rowBytes, 1), rows-1))
	err := t.eachRow(ctx, conn, t.key, clauses, func(key []driver.Value) error {
		for i, c := range t.key {
			last = append(last, c.literal(key[i]))
		}
		return nil
	})
	if last != nil && slices.Equal(last, after) {
		err = fmt.Errorf("table %s cannot be read in the order of its key", t.name)
	}
	return last, ofSource(err)
}
