package importer

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/varvedb/varve/internal/sql/catalog"
)

// The server converts text as MySQL does, which takes 03/04/24 for a day in 2003, and 12.500 for 13. So each field
// of a CSV file is read here, by its column's type, and sent in a form that has one meaning. See journal/importing.md.

// column is one of the table that CSV files are loaded into.
type column struct {
	name     string
	dataType string // such as "enum"
	fullType string // such as "enum('a','b')"
	digits   int    // after the decimal point, of a number or of a time's seconds
	length   int64  // of a VARCHAR in characters, or of a TEXT in bytes
	hidden   bool
	parse    parser // nil for text and bytes, which are sent as they are
}

// parser returns a field, which is neither empty nor surrounded by spaces, in MySQL's own form.
// Its error completes a sentence that begins with the value and the column.
type parser func(v *values, c *column, text string) (string, error)

var parsers = map[string]parser{
	"tinyint": (*values).integer, "smallint": (*values).integer, "mediumint": (*values).integer, "int": (*values).integer, "bigint": (*values).integer,
	"decimal": (*values).decimal, "float": (*values).float, "double": (*values).float, "bit": (*values).bits,
	"date": (*values).date, "datetime": (*values).date, "timestamp": (*values).date, "time": (*values).time, "year": (*values).year,
	"json": func(_ *values, _ *column, text string) (string, error) { return text, nil },
}

func (im *Import) readColumns(ctx context.Context, pool *sql.DB) (table []*column, _ error) {
	rows, err := pool.QueryContext(ctx, `SELECT COLUMN_NAME, DATA_TYPE, COLUMN_TYPE, COALESCE(NUMERIC_SCALE, DATETIME_PRECISION, 0), EXTRA LIKE '%INVISIBLE%',
		COALESCE(IF(DATA_TYPE = 'varchar', CHARACTER_MAXIMUM_LENGTH, CHARACTER_OCTET_LENGTH), 0)
		FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = ? AND LOWER(TABLE_NAME) = LOWER(?) ORDER BY ORDINAL_POSITION`, im.Database, im.CSV.Table)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		c := new(column)
		if err := rows.Scan(&c.name, &c.dataType, &c.fullType, &c.digits, &c.hidden, &c.length); err != nil {
			return nil, err
		}
		c.parse = parsers[c.dataType]
		table = append(table, c)
	}
	return table, rows.Err()
}

// columnNamed returns nil if a header's name is no column's.
func columnNamed(table []*column, name string) *column {
	for _, wanted := range []string{name, strings.TrimSpace(name)} {
		if i := slices.IndexFunc(table, func(c *column) bool { return catalog.SameName(c.name, wanted) }); i >= 0 {
			return table[i]
		}
	}
	return nil
}

func visible(table []*column) []*column {
	return slices.DeleteFunc(slices.Clone(table), func(c *column) bool { return c.hidden })
}

func namesOf(table []*column) string {
	var names []string
	for _, c := range table {
		names = append(names, c.name)
	}
	return strings.Join(names, ", ")
}

// values reads the fields of one file.
type values struct {
	*CSV
	mayRound bool // by --allow-warnings

	mayUseComma bool             // the file's separator is the one of countries that write 1,5
	shownMark   byte             // the decimal mark that the file has used so far, or zero
	rawBits     map[*column]bool // whether a BIT has come as bytes so far
}

// appendValue appends a field as a literal.
func (v *values) appendValue(rows []byte, c *column, text []byte, quoted bool) ([]byte, error) {
	switch {
	case !quoted && string(text) == v.Null:
		return append(rows, "NULL"...), nil
	case c.parse == nil:
		return appendString(rows, text), cmp.Or(c.checkText(text), v.checkSpaces(c, text))
	case c.dataType == "bit" && len(text) > 0:
		raw := bytes.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' }) // as MySQL exports it
		if was, seen := v.rawBits[c]; seen && was != raw {
			return nil, errors.New("is among both raw bytes and what could be digits; export the column as a number, by adding 0 to it")
		}
		v.rawBits[c] = raw
		if raw {
			return appendString(rows, text), nil
		}
	}
	trimmed := string(bytes.TrimSpace(text))
	if trimmed == "" {
		return append(rows, "NULL"...), nil
	}
	value, err := c.parse(v, c, trimmed)
	if c.dataType == "bit" { // to which '1' is 49
		return append(rows, value...), err
	}
	return appendString(rows, value), err
}

func (c *column) checkText(text []byte) error {
	switch isList := c.dataType == "enum" || c.dataType == "set"; {
	case isList && isDigits(strings.TrimPrefix(string(bytes.TrimSpace(text)), "+")) && !strings.Contains(c.fullType, "'"+string(text)+"'"):
		return errors.New("is none of the column's values, and would be taken for the position of one; write the value itself")
	case (isList || strings.HasSuffix(c.dataType, "char") || strings.HasSuffix(c.dataType, "text")) && !utf8.Valid(text):
		return errors.New("is not UTF-8; name the file's encoding, as in --encoding windows-1252, which Excel uses in western countries")
	}
	return nil
}

// checkSpaces fails if the server would cut off those that end a text, of which it gives no warning.
func (v *values) checkSpaces(c *column, text []byte) error {
	if !bytes.HasSuffix(text, []byte(" ")) || v.mayRound {
		return nil
	} else if c.dataType == "varchar" && int64(utf8.RuneCount(text)) > c.length || strings.HasSuffix(c.dataType, "text") && int64(len(text)) > c.length {
		return errors.New("is too long; change the column, or give --allow-warnings to cut off the spaces at its end")
	}
	return nil
}

func appendString[Text string | []byte](rows []byte, text Text) []byte {
	rows = append(rows, '\'')
	for i := range len(text) {
		if text[i] == '\'' || text[i] == '\\' {
			rows = append(rows, '\\')
		}
		rows = append(rows, text[i])
	}
	return append(rows, '\'')
}
