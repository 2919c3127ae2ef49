package differential

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
)

var (
	stride   = flag.Int("stride", 23, "make one call in this many of the sweep; 1 makes them all")
	only     = flag.String("only", "", "sweep only the calls that match this expression")
	refusals = flag.Bool("refusals", false, "also fail for a call that Varve refuses and MariaDB answers")
)

var parameter = regexp.MustCompile(`\$[a-z]`)

// TestSweep gives each parameter of each function every awkward value. Varve may refuse, but not answer differently.
func TestSweep(t *testing.T) {
	mariaDB := startMariaDB(t)
	if mariaDB == "" {
		t.Skip("there is nothing to compare with")
	}
	ours, theirs := &client{unrounded: true}, &client{unrounded: true}
	setup := []string{"create database d collate utf8mb4_bin", "use d", "set names utf8mb4 collate utf8mb4_bin", "set time_zone = '+00:00'"}
	var columns, values []string
	for i, v := range anywhere {
		if v.column != "" {
			columns, values = append(columns, fmt.Sprintf("c%d %s", i, v.column)), append(values, v.constant)
		}
	}
	setup = append(setup, "create table a ("+strings.Join(columns, ", ")+")", "insert into a values ("+strings.Join(values, ", ")+")")
	ours.connect(t, startVarve(t, simstore.NewMemory()).address, setup...)
	theirs.connect(t, mariaDB, append(setup, "set sql_mode = 'time_round_fractional'")...)
	defer ours.close()
	defer theirs.close()

	n, wanted := 0, regexp.MustCompile(*only)
	for _, pattern := range strings.FieldsFunc(swept, func(r rune) bool { return r == ';' || r == '\n' }) {
		pattern = strings.TrimSpace(pattern)
		for _, call := range callsOf(pattern) {
			n++
			if n%*stride != 0 || !wanted.MatchString(pattern) {
				continue
			}
			query := statement{text: "select " + call.text + " from a", isQuery: true}
			got, want := ours.run(t.Context(), query), theirs.run(t.Context(), query)
			if got.text == "crashed" || !agree(got.text, want.text) && (got.err == nil || *refusals) && !excused(pattern, call.value) {
				t.Errorf("%s\t%d\t%s\t%s\t%.150s\t%.150s\t%v", pattern, call.varied, call.value.constant, call.value.column, got.text, want.text, got.err)
			} else if got.err == nil && want.err == nil && !excusedType(pattern, call.value) {
				if ourType, theirType := typeOf(t, ours, query.text), typeOf(t, theirs, query.text); ourType != theirType {
					t.Errorf("%s\t%d\t%s\t%s\tis %s, not %s", pattern, call.varied, call.value.constant, call.value.column, ourType, theirType)
				}
			}
		}
	}
}

var typeClass = regexp.MustCompile(`INT|DECIMAL|DOUBLE|FLOAT|DATETIME|DATE|TIME|YEAR|BIT|BINARY|BLOB`)

// typeOf returns as much of the type of a query's column as decides what a driver makes of its values.
func typeOf(t *testing.T, c *client, query string) string {
	rows, err := c.conn.QueryContext(t.Context(), query)
	if err != nil {
		t.Fatal(err)
	}
	defer rows.Close()
	columns, _ := rows.ColumnTypes()
	return cmp.Or(strings.Replace(typeClass.FindString(columns[0].DatabaseTypeName()), "BLOB", "BINARY", 1), "TEXT")
}

// sweptCall is a pattern with an awkward value for one parameter.
type sweptCall struct {
	text   string
	varied int
	value  awkward // its column is "" if it is given as a constant
}

func callsOf(pattern string) (calls []sweptCall) {
	for varied, mark := range parameter.FindAllString(pattern, -1) {
		add := func(argument string, value awkward) {
			at := -1
			text := parameter.ReplaceAllStringFunc(pattern, func(mark string) string {
				at++
				if at == varied {
					return " " + argument
				}
				return usual[mark[1]]
			})
			calls = append(calls, sweptCall{text, varied, value})
		}
		for i, v := range slices.Concat(anywhere, byKind[mark[1]]) {
			add(v.constant, awkward{constant: v.constant})
			if v.column != "" {
				add(fmt.Sprint("c", i), v)
			}
		}
	}
	return calls
}

var zeroFraction = regexp.MustCompile(`(:\d\d\.\d*?)0*$`)

// agree compares values, not types: numbers to 12 digits, and times without the zeros that end a fraction.
func agree(a, b string) bool {
	plain := func(text string) string {
		return strings.TrimSuffix(zeroFraction.ReplaceAllString(strings.Trim(text, `()"`), "$1"), ".")
	}
	a, b = plain(a), plain(b)
	x, errA := strconv.ParseFloat(a, 64)
	y, errB := strconv.ParseFloat(b, 64)
	return a == b || errA == nil && errB == nil && strings.ContainsAny(a+b, ".e") && math.Abs(x-y) <= 1e-12*math.Abs(y)
}
