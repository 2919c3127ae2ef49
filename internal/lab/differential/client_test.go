package differential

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
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// client is one way to have the statements run.
type client struct {
	name      string // also that of its database, unless it is a control
	unindexed bool   // it creates no index
	bare      bool   // it avoids even those of constraints
	prepares  bool
	unrounded bool // it does not round numbers

	pool     *sql.DB
	conn     *sql.Conn
	prepared map[string]*sql.Stmt
}

func (c *client) connect(t *testing.T, address string, setup ...string) {
	var err error
	if c.pool, err = sql.Open("mysql", "root@"+address+"/"); err == nil {
		c.conn, err = c.pool.Conn(t.Context())
	}
	for _, text := range setup {
		if err == nil {
			_, err = c.conn.ExecContext(t.Context(), text)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	c.prepared = map[string]*sql.Stmt{}
}

func (c *client) close() {
	c.conn.Close()
	c.pool.Close()
}

var (
	constantMark = regexp.MustCompile("«[^»]*»")
	tableMark    = regexp.MustCompile(`‹([^›]*)›( [ab]\b)?`)
	unmark       = strings.NewReplacer("«", "", "»", "", "‹", "", "›", "")
)

func (c *client) render(s statement) (text string, args []any) {
	text = s.text
	if c.bare { // no condition passes a LIMIT on its way to an index
		text = tableMark.ReplaceAllStringFunc(text, func(mark string) string {
			words := strings.Fields(unmark.Replace(mark))
			return fmt.Sprintf("(select * from %s limit 1000000) %s", words[0], words[len(words)-1])
		})
	}
	if c.prepares {
		text = constantMark.ReplaceAllStringFunc(text, func(mark string) string {
			arg, ok := argument(unmark.Replace(mark))
			if !ok {
				return mark
			}
			args = append(args, arg)
			return "?"
		})
	}
	return unmark.Replace(text), args
}

// answer is a reply in a form that does not depend on the protocol or the server.
type answer struct {
	text string
	err  error
}

func (c *client) run(ctx context.Context, s statement) answer {
	if c.unindexed && s.isIndex {
		return answer{text: "ok"}
	}
	text, err := c.send(ctx, s)
	if refusal, ok := errors.AsType[*mysql.MySQLError](err); ok {
		text = failureOf(s, refusal.Number)
	} else if err != nil {
		text = failureOf(s, 0)
	}
	return answer{text, err}
}

// failureOf returns the answer to a statement that has failed with an error's code, or with 0 if the server sent none.
func failureOf(s statement, code uint16) string {
	// Raising many rows may put one out of range and make another a duplicate, and either may be found first.
	switch {
	case code == 0 || int(code) == sqlerr.Internal.Number:
		return "crashed"
	case code == 1062 && !strings.Contains(s.text, " + 1 where "):
		return "duplicate"
	}
	return "refused"
}

func (c *client) send(ctx context.Context, s statement) (_ string, err error) {
	text, args := c.render(s)
	query := func() (*sql.Rows, error) { return c.conn.QueryContext(ctx, text) }
	exec := func() (sql.Result, error) { return c.conn.ExecContext(ctx, text) }
	if len(args) > 0 {
		if c.prepared[text] == nil {
			if c.prepared[text], err = c.conn.PrepareContext(ctx, text); err != nil {
				return "", err
			}
		}
		query = func() (*sql.Rows, error) { return c.prepared[text].QueryContext(ctx, args...) }
		exec = func() (sql.Result, error) { return c.prepared[text].ExecContext(ctx, args...) }
	}
	if s.isQuery {
		rows, err := query()
		if err != nil {
			return "", err
		}
		return c.readRows(rows, s.ordered)
	}
	result, err := exec()
	if err != nil || !s.isWrite {
		return "ok", err
	}
	n, err := result.RowsAffected()
	return fmt.Sprint(n, " affected"), err
}

func (c *client) readRows(rows *sql.Rows, ordered bool) (string, error) {
	defer rows.Close()
	columns, err := rows.ColumnTypes()
	var lines []string
	for err == nil && rows.Next() {
		values, targets := make([]sql.NullString, len(columns)), make([]any, len(columns))
		for i := range values {
			targets[i] = &values[i]
		}
		err = rows.Scan(targets...)
		fields := make([]string, len(values))
		for i, v := range values {
			fields[i] = canonical(v, columns[i].DatabaseTypeName())
			if c.unrounded && v.Valid {
				fields[i] = strconv.Quote(v.String)
			}
		}
		lines = append(lines, "("+strings.Join(fields, " ")+")")
	}
	if !ordered {
		slices.Sort(lines)
	}
	return strings.Join(lines, " "), errors.Join(err, rows.Err())
}

func canonical(v sql.NullString, typeName string) string {
	switch {
	case !v.Valid:
		return "NULL"
	case typeName == "DOUBLE", typeName == "FLOAT", typeName == "DECIMAL":
		if n, ok := new(big.Rat).SetString(v.String); ok {
			return strings.TrimSuffix(strings.TrimRight(n.FloatString(4), "0"), ".")
		}
	case typeName == "DATETIME", typeName == "TIME":
		return strings.TrimSuffix(v.String, ".000000")
	case strings.HasSuffix(typeName, "INT"), typeName == "YEAR":
		return v.String
	}
	return strconv.Quote(v.String)
}
