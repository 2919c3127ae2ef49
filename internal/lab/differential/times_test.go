package differential

import (
	"database/sql"
	"os"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// TestTimes runs a script on both servers. Unlike the random statements, it compares the very digits that are sent.
func TestTimes(t *testing.T) {
	script, err := os.ReadFile("testdata/times.sql")
	if err != nil {
		t.Fatal(err)
	}
	var reference, ours client
	reference.connect(t, needMySQL(t), "create database d", "use d", "set sql_mode = 'STRICT_ALL_TABLES'")
	defer reference.close()
	ours.connect(t, startVarve(t, simstore.NewMemory()).address, "create database d", "use d")
	defer ours.close()
	for line := range strings.Lines(string(script)) {
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		want, _ := reference.verbatim(t, line)
		if got, err := ours.verbatim(t, line); got != want {
			t.Errorf("%s\n got %s (%v)\nwant %s", line, got, err, want)
		}
	}
}

func (c *client) verbatim(t *testing.T, query string) (string, error) {
	rows, err := c.conn.QueryContext(t.Context(), query)
	if err != nil {
		return "error", err
	}
	defer rows.Close()
	var text strings.Builder
	columns, _ := rows.Columns()
	values := make([]any, len(columns))
	for i := range values {
		values[i] = new(sql.NullString)
	}
	for rows.Next() && rows.Scan(values...) == nil {
		for _, v := range values {
			if v := v.(*sql.NullString); v.Valid {
				text.WriteString(v.String + "|")
			} else {
				text.WriteString("NULL|")
			}
		}
		text.WriteString(" ")
	}
	if rows.Err() != nil {
		return "error", rows.Err()
	}
	return text.String(), nil
}
