package wire_test

import (
	"encoding/binary"
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

// binaryParam is a parameter as the binary protocol has it.
type binaryParam struct {
	kind  byte
	value []byte
}

func dateParam(kind byte, year, month, day int, clock ...byte) binaryParam {
	value := append(binary.LittleEndian.AppendUint16(nil, uint16(year)), byte(month), byte(day))
	value = append(value, clock...)
	return binaryParam{kind, append([]byte{byte(len(value))}, value...)}
}

// executeWithParams prepares and runs a statement that returns no rows.
func executeWithParams(t *testing.T, c *rawClient, query string, params ...binaryParam) {
	t.Helper()
	prepared := c.command("\x16" + query)
	if len(prepared) < 9 || prepared[0] != 0 {
		t.Fatalf("%s: %q", query, prepared)
	}
	for range params {
		c.read()
	}
	body := append([]byte{0x17}, prepared[1:5]...)
	body = append(body, 0, 1, 0, 0, 0, 0, 1) // no cursor, once, no NULLs, and types follow
	for _, p := range params {
		body = append(body, p.kind, 0)
	}
	for _, p := range params {
		body = append(body, p.value...)
	}
	if reply := c.command(string(body)); len(reply) == 0 || reply[0] != 0 {
		t.Fatalf("%s: %q", query, reply)
	}
}

// A parameter that a driver sends as a DATE, a DATETIME, a TIME or JSON is one, and not a string.
func TestParametersKeepTheirTypes(t *testing.T) {
	const date, timeOfDay, datetime, json = 10, 11, 12, 245
	r := newRig(t, wire.Config{})
	root := r.dial("root@/d").must(
		"create table sales (id int primary key, at datetime, day date)",
		"insert into sales values (1, '2027-01-05 10:00:00', '2027-01-05'), (2, '2027-01-06 10:00:00', null)",
		"create table answer (n int auto_increment primary key, v varchar(99))")
	c := r.dialRaw()
	fifth, fifthAtMidnight := dateParam(date, 2027, 1, 5), dateParam(datetime, 2027, 1, 5, 0, 0, 0)
	hours := func(days, hour byte) binaryParam {
		return binaryParam{timeOfDay, []byte{8, 0, days, 0, 0, 0, hour, 0, 0}}
	}
	for _, test := range []struct {
		query  string
		params []binaryParam
		want   string
	}{
		{"select id from sales where date_format(at, '%Y-%m-%d') = ?", []binaryParam{fifthAtMidnight}, "(1)"},
		{"select id from sales where date_format(at, '%Y-%m-%d') >= ?", []binaryParam{fifthAtMidnight}, "(1) (2)"},
		{"select id from sales where coalesce(day, ?) = ?", []binaryParam{fifth, fifthAtMidnight}, "(1) (2)"},
		{"with recursive days (d) as (select ? union all select d + interval 1 day from days where d < ?) select count(*) from days",
			[]binaryParam{fifth, dateParam(datetime, 2027, 1, 6, 0, 0, 0)}, "(2)"},
		{"select ? + 0", []binaryParam{fifth}, "(20270105)"},
		{"select ? > ?", []binaryParam{hours(4, 4), hours(0, 23)}, "(1)"},
		{"select ?", []binaryParam{dateParam(date, 2027, 2, 31)}, "(2027-02-31)"},
		{"select ?", []binaryParam{dateParam(datetime, 2027, 1, 5, 1, 2, 3, 5, 0, 0, 0)}, "(2027-01-05 01:02:03.000005)"},
		{"select ?", []binaryParam{{date, []byte{0}}}, "(0000-00-00)"},
		{"select id from sales where day = ? or at = ?", []binaryParam{fifthAtMidnight, dateParam(datetime, 2027, 1, 6, 10, 0, 0)}, "(1) (2)"},
		// Node's mysql2 sends an object so. It may be taken for a document or for text, but not for bytes.
		{"select json_unquote(json_extract(json_set('{}', '$.z', ?), '$.z')) like 'base64:%'", []binaryParam{{json, []byte("\x07{\"a\":1}")}}, "(0)"},
	} {
		root.must("delete from answer")
		executeWithParams(t, c, "insert ignore into answer (v) "+test.query, test.params...)
		if got := root.run("select v from answer order by v"); got != test.want {
			t.Errorf("%s: got %s, want %s", test.query, got, test.want)
		}
	}
}
