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
	refusals = flag.Bool("refusals", false, "also fail for a call that Varve refuses and MySQL answers")
)

var parameter = regexp.MustCompile(`\$[a-z]`)

// TestSweep gives each parameter of each function every awkward value. Varve may refuse, but needs an excuse to answer differently.
func TestSweep(t *testing.T) {
	judge := needMySQL(t)
	ours, theirs := &client{unrounded: true}, &client{unrounded: true}
	setup := []string{"create database d collate utf8mb4_bin", "use d", "set names utf8mb4 collate utf8mb4_bin", "set time_zone = '+00:00'",
		"set sql_mode = 'STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO'"}
	var columns, values []string
	for i, v := range anywhere {
		if v.column != "" {
			columns, values = append(columns, fmt.Sprintf("c%d %s", i, v.column)), append(values, v.constant)
		}
	}
	setup = append(setup, "create table a ("+strings.Join(columns, ", ")+")", "insert into a values ("+strings.Join(values, ", ")+")")
	address := startVarve(t, simstore.NewMemory()).address
	ours.connect(t, address, setup...)
	theirs.connect(t, judge, setup...)
	defer ours.close()
	defer theirs.close()
	driven := preparers{newPreparer(t, address, setup[1:5]...), newPreparer(t, judge, setup[1:5]...)}

	n, wanted, excused := 0, regexp.MustCompile(*only), map[int]int{}
	for _, pattern := range strings.FieldsFunc(swept, func(r rune) bool { return r == ';' || r == '\n' }) {
		pattern = strings.TrimSpace(pattern)
		for _, call := range callsOf(pattern) {
			n++
			if n%*stride != 0 || !wanted.MatchString(pattern) {
				continue
			}
			driven.sweep(t, ours, pattern, call)
			got, want := compareCall(t, ours, theirs, call)
			if got == want {
				continue
			}
			i := excuseFor(excuses, pattern, call.value, got, want)
			excused[i]++
			if i < 0 || got == "crashed" {
				t.Errorf("%s\t%d\t%s\t%s\t%.150s\t%.150s", pattern, call.varied, call.value.constant, call.value.column, got, want)
			}
		}
	}
	for i, e := range excuses {
		if excused[i] == 0 && *stride == 1 && *only == "" {
			t.Errorf("nothing needs the excuse %q", e)
		}
	}
	t.Logf("%d calls; by excuse, these many differ: %v", n / *stride, excused)
}

// compareCall returns the two answers if they differ, and otherwise their types. It returns nothing for a call that only Varve refuses.
func compareCall(t *testing.T, ours, theirs *client, call sweptCall) (_, _ string) {
	query := statement{text: "select " + unmark.Replace(call.text) + " from a", isQuery: true}
	got, want := ours.run(t.Context(), query), theirs.run(t.Context(), query)
	switch {
	case got.text == "refused" && !*refusals:
		return "", ""
	case got.err != nil, !agree(got.text, want.text):
		return got.text, want.text
	}
	return typeOf(t, ours, query.text), typeOf(t, theirs, query.text)
}

// sweep has each driver send the call's awkward value, if that is a constant.
func (p preparers) sweep(t *testing.T, ours *client, pattern string, call sweptCall) {
	if _, ok := sendableOf(call.value.constant); !ok || call.value.column != "" {
		return
	}
	for _, d := range drivers {
		got, want := p.run(d, query(false, "select %s from a", call.text))
		if agree(got.text, want.text) || got.text == "refused" && !*refusals {
			continue
		}
		line := fmt.Sprintf("%s\t%d\t%s\t%s", pattern, call.varied, call.value.constant, got.text)
		excused := excuseFor(excuses, pattern, call.value, got.text, want.text) >= 0 ||
			excuseFor(placeholderExcuses, pattern, call.value, got.text, want.text) >= 0 &&
				(answersAsForLiteral(t, ours, call, got.text) || strings.Contains(readTestdata(t, "placeholder-answers.txt"), "\n"+line+"\n"))
		if got.text == "crashed" || !excused {
			t.Errorf("%s\tby %s\t%.150s", line, d.name, want.text)
		}
	}
}

// answersAsForLiteral tries the value as it is written, as the string that some drivers send, and a TIME as a time of today.
func answersAsForLiteral(t *testing.T, ours *client, call sweptCall, got string) bool {
	v, _ := sendableOf(call.value.constant)
	literals := []string{v.literal}
	if text, ok := v.text.(string); ok {
		literals = append(literals, "'"+text+"'")
	}
	if strings.Contains(v.literal, "as time") {
		literals = append(literals, "cast("+v.literal+" as datetime(6))")
	}
	return slices.ContainsFunc(literals, func(literal string) bool {
		text := strings.Replace(call.text, constant(v.literal), literal, 1)
		return agree(got, ours.run(t.Context(), query(false, "select %s from a", text)).text)
	})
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
			add(constant(v.constant), awkward{constant: v.constant})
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
