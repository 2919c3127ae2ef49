package fuzz

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/sql/sqltest"
)

// client is one session on one server.
type client struct {
	pool     *sql.DB
	conn     *sql.Conn
	control  string // the server's name, unless it is Varve
	prepares bool
}

// endless is a context that cannot end, which spares the driver a goroutine for each query.
var endless = context.Background()

func connect(address, control string) (*client, error) {
	name := "root@" + address + "/"
	if control != "" {
		name += "?readTimeout=60s" // some statements hang it beyond the reach of its own limit
	}
	pool, err := sql.Open("mysql", name)
	if err != nil {
		return nil, err
	}
	c := &client{pool: pool, control: control}
	if c.conn, err = pool.Conn(endless); err != nil {
		return nil, err
	}
	return c, c.exec("set names utf8mb4 collate "+collations[0][0], "set time_zone = '+00:00', sql_mode = 'STRICT_ALL_TABLES,NO_ZERO_IN_DATE'")
}

func (c *client) close() {
	c.conn.Close()
	c.pool.Close()
}

var indexHint = regexp.MustCompile(` (force|use|ignore) index \(\w+\)`)

// dialect respells a statement for a control, whose tables have no indexes but their constraints.
func (c *client) dialect(text string) string {
	switch c.control {
	case "":
		return text
	case sqltest.MariaDB:
		for _, pair := range collations {
			text = strings.ReplaceAll(text, pair[0], pair[1])
		}
	}
	if strings.Contains(text, " index (") {
		text = indexHint.ReplaceAllString(text, "")
	}
	return text
}

func (c *client) exec(statements ...string) error {
	for _, text := range statements {
		if _, err := c.conn.ExecContext(endless, c.dialect(text)); err != nil {
			return fmt.Errorf("%.2000s: %w", text, err)
		}
	}
	return nil
}

// answer is a reply in a form that depends on neither the protocol nor the server. For a write, it has the tables' rows afterwards.
type answer struct {
	rows []string
	err  error
}

// code is 0 for success, and -1 for an error that did not come from the server.
func (a answer) code() int {
	if refusal, ok := errors.AsType[*mysql.MySQLError](a.err); ok {
		return int(refusal.Number)
	} else if a.err != nil {
		return -1
	}
	return 0
}

func (a answer) equals(b answer) bool {
	return a.code() == b.code() && (a.err != nil || slices.Equal(a.rows, b.rows))
}

func (a answer) String() string {
	if a.err != nil {
		return a.err.Error()
	}
	return fmt.Sprintf("%d rows: %.600s", len(a.rows), strings.Join(a.rows, " "))
}

// ask runs a statement. It rolls a write back.
func (c *client) ask(s statement) answer {
	text, args := c.dialect(s.String()), []any(nil)
	if c.prepares {
		text, args = s.prepared()
	}
	return c.run(s, text, args)
}

func (c *client) run(s statement, text string, args []any) (a answer) {
	if s.targets == nil {
		a = c.query(s.ordered(), text, args...)
		if s.failsOn != 0 && c.hasWarned(s.failsOn) {
			a.err = &mysql.MySQLError{Number: uint16(s.failsOn)}
		}
		return a
	}
	if a.err = c.exec("begin"); a.err != nil {
		return a
	}
	defer c.exec("rollback")
	if _, a.err = c.conn.ExecContext(endless, text, args...); a.err != nil {
		return a
	}
	for _, name := range s.written() {
		dump := c.query(false, "select * from "+name)
		a.rows, a.err = append(a.rows, dump.rows...), errors.Join(a.err, dump.err)
	}
	slices.Sort(a.rows)
	return a
}

func (c *client) hasWarned(code int) bool {
	warnings, _ := c.fields("show warnings")
	return slices.ContainsFunc(warnings, func(w []string) bool { return w[1] == strconv.Itoa(code) })
}

func (c *client) query(ordered bool, text string, args ...any) answer {
	rows, err := c.fields(text, args...)
	a := answer{each(rows, func(row []string) string { return "(" + strings.Join(row, ",") + ")" }), err}
	if !ordered {
		slices.Sort(a.rows)
	}
	return a
}

// fields returns a query's values as literals.
func (c *client) fields(text string, args ...any) (all [][]string, _ error) {
	rows, err := c.conn.QueryContext(endless, text, args...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	columns, err := rows.ColumnTypes()
	values, targets := make([]sql.NullString, len(columns)), make([]any, len(columns))
	for i := range values {
		targets[i] = &values[i]
	}
	for err == nil && rows.Next() {
		err = rows.Scan(targets...)
		row := make([]string, len(values))
		for i, v := range values {
			row[i] = canonical(v, columns[i].DatabaseTypeName())
		}
		all = append(all, row)
	}
	return all, errors.Join(err, rows.Err())
}

// canonical drops the zeros at the end of a fraction, since the servers' types differ in their scales.
func canonical(v sql.NullString, typeName string) string {
	switch {
	case !v.Valid:
		return "null"
	case typeName == "DOUBLE" || typeName == "FLOAT":
		f, _ := strconv.ParseFloat(v.String, 64)
		if f == 0 {
			return "0" // whatever its sign
		}
		return strconv.FormatFloat(f, 'f', -1, 64)
	case typeName == "BIT":
		return new(big.Int).SetBytes([]byte(v.String)).String()
	case typeName == "DECIMAL" || typeName == "YEAR" || strings.HasSuffix(typeName, "INT"):
		return withoutZeros(v.String)
	case strings.Contains(typeName, "TIME"):
		return "'" + strings.TrimSuffix(withoutZeros(v.String), " 00:00:00") + "'"
	}
	return "'" + v.String + "'"
}

func withoutZeros(number string) string {
	if !strings.Contains(number, ".") {
		return number
	}
	return strings.TrimSuffix(strings.TrimRight(number, "0"), ".")
}
