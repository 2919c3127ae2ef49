package wire_test

import (
	"database/sql"
	"fmt"
	"slices"
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

// The same rows must come out alike from the last result set, which may be streamed, and from an earlier one.
func TestSeveralResultSets(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d?multiStatements=true")
	c.must(`create table kinds (a tinyint, b smallint unsigned, c mediumint, d int(5) zerofill, e bigint unsigned, f float, g double, h decimal(6,2),
		i date, j datetime(3), k timestamp, l time(6), m year, n bit(9), o enum('x'), p json, q longblob, r varchar(300))`)
	c.must(`insert into kinds values (-1, 65535, -70000, 7, 18446744073709551615, 1.5, -2e300, 3.14, '2027-01-04', '1999-12-31 23:59:59.120',
		'2027-01-04 01:02:03', '-838:00:01.000002', 2027, 257, 'x', '[1]', repeat('q', 70000), repeat('r', 260))`)
	c.must("insert into kinds (a) values (1)")
	c.must("create procedure two() begin select * from kinds where false; select * from kinds; end")
	c.must("create procedure four(n int) begin select n; call two(); update kinds set a = n where a = 99; select * from kinds; end")
	for _, args := range [][]any{nil, {5}} {
		query := "select 0; call four(5)"
		if args != nil {
			query = "call four(?)"
		}
		rows, err := c.QueryContext(t.Context(), query, args...)
		if err != nil {
			t.Fatal(err)
		}
		sets := readResultSets(t, rows)
		if args == nil {
			sets = sets[1:]
		}
		if len(sets) != 4 || len(sets[0]) != 1 || len(sets[1]) != 0 || len(sets[2]) != 2 || !slices.Equal(sets[2], sets[3]) {
			t.Errorf("%s: %.400q", query, sets)
		}
	}
}

func TestEndlessResultSetsRunOutOfMemory(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d")
	c.must("create procedure p() loop select repeat('x', 4000000); end loop")
	if got := c.run("call p()"); got != "error 3170" {
		t.Error(got, c.lastErr)
	}
}

func readResultSets(t *testing.T, rows *sql.Rows) (sets [][]string) {
	defer rows.Close()
	for more := true; more; more = rows.NextResultSet() {
		columns, _ := rows.ColumnTypes()
		var set []string
		for rows.Next() {
			values, targets := make([]sql.NullString, len(columns)), make([]any, len(columns))
			var row string
			for i, column := range columns {
				targets[i] = &values[i]
				row += column.Name() + column.DatabaseTypeName()
			}
			if err := rows.Scan(targets...); err != nil {
				t.Fatal(err)
			}
			set = append(set, fmt.Sprint(values, row))
		}
		sets = append(sets, set)
	}
	if err := rows.Err(); err != nil {
		t.Fatal(err)
	}
	return sets
}
