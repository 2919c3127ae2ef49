package movein

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"fmt"
	"io"
	"maps"
	"strconv"

	"github.com/varvedb/varve/internal/tool/importer"
)

// server is the source or Varve, as a client reads it.
type server struct {
	database string
	pool     *sql.DB
	raw      *sql.DB // gives each string in its column's own character set
}

// openServer undoes any SET GLOBAL that would hide rows, change them, or cut a query short.
func openServer(database string, connect func(map[string]string) (*sql.DB, error)) (s server, err error) {
	const idleConnections = 64
	settings := map[string]string{
		"autocommit": "1", "time_zone": "'+00:00'", "sql_mode": "''", "sql_select_limit": "9223372036854775807",
		"wait_timeout": "2147483", "net_write_timeout": "86400",
	}
	s.database = database
	if s.pool, err = connect(maps.Clone(settings)); err != nil {
		return s, err
	}
	settings["character_set_results"] = "'binary'"
	if s.raw, err = connect(settings); err == nil {
		s.pool.SetMaxIdleConns(idleConnections)
		s.raw.SetMaxIdleConns(idleConnections)
	}
	return s, err
}

func (s server) close() {
	s.pool.Close()
	s.raw.Close()
}

func (s server) qualified(name string) string {
	return importer.QuoteName(s.database) + "." + importer.QuoteName(name)
}

// texts returns all the rows of a query, with "" for NULL.
func (s server) texts(ctx context.Context, query string, args ...any) ([][]string, error) {
	return textsOf(ctx, s.pool, query, args...)
}

// querier is a pool or a connection.
type querier interface {
	QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error)
}

func textsOf(ctx context.Context, from querier, query string, args ...any) (all [][]string, _ error) {
	rows, err := from.QueryContext(ctx, query, args...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	columns, _ := rows.Columns()
	values := make([]any, len(columns))
	for i := range values {
		values[i] = new([]byte)
	}
	for rows.Next() {
		if err := rows.Scan(values...); err != nil {
			return nil, err
		}
		row := make([]string, len(values))
		for i, v := range values {
			row[i] = string(*v.(*[]byte))
		}
		all = append(all, row)
	}
	return all, rows.Err()
}

// text returns one column of a query's first row.
func (s server) text(ctx context.Context, column int, query string, args ...any) (string, error) {
	rows, err := s.texts(ctx, query, args...)
	if err != nil {
		return "", err
	} else if len(rows) == 0 {
		return "", fmt.Errorf("%s: %w", query, sql.ErrNoRows)
	}
	return rows[0][column], nil
}

// eachRow reads some columns by a prepared statement, whose floats are exact. The values last only until visit returns.
func (t *table) eachRow(ctx context.Context, conn *sql.Conn, columns []column, clauses string, visit func([]driver.Value) error) error {
	return conn.Raw(func(c any) error {
		statement, err := c.(driver.ConnPrepareContext).PrepareContext(ctx, t.query(columns, clauses))
		if err != nil {
			return err
		}
		defer statement.Close()
		rows, err := statement.(driver.StmtQueryContext).QueryContext(ctx, nil)
		if err != nil {
			return err
		}
		defer rows.Close()
		for row := make([]driver.Value, len(columns)); err == nil; err = visit(row) {
			if err := rows.Next(row); err == io.EOF {
				return nil
			} else if err != nil {
				return err
			}
			for i, v := range row {
				if digits, ok := v.([]byte); ok && columns[i].unsignedBits > 0 { // as the driver gives what no int64 holds
					row[i], _ = strconv.ParseUint(string(digits), 10, 64)
				}
			}
		}
		return err
	})
}
