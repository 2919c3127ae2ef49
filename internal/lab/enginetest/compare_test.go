package enginetest

import (
	"fmt"
	"math/big"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/enginetest"
	"github.com/dolthub/go-mysql-server/enginetest/queries"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	errorkinds "gopkg.in/src-d/go-errors.v1"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// The suites expect the library's Go values and its kinds of error. Varve has MySQL's types and
// codes, so replies are compared here by what a client would see.

func (h *harness) EvaluateQueryResults(t *testing.T, want []sql.Row, columns []*sql.Column, schema sql.Schema, got []sql.Row, query string, _ queries.WrapBehavior) {
	c := comparison{t, &expr.Env{Ctx: h.NewContext()}, schema, strings.HasPrefix(strings.ToLower(query), "show ")}
	if len(got) == 1 && types.IsOkResult(got[0]) && (len(want) == 0 || len(want) == 1 && len(want[0]) == 0) {
		return // the library has three ways to say OK
	}
	unmatched := slices.Clone(got)
	for _, row := range want {
		i := slices.IndexFunc(unmatched, func(other sql.Row) bool { return c.sameRow(row, other) })
		if i < 0 || i > 0 && strings.Contains(strings.ToLower(query), "order by ") {
			t.Fatalf("%s\nwant %.600s\n got %.600s", query, fmt.Sprint(want), c.show(got))
		}
		unmatched = slices.Delete(unmatched, i, i+1)
	}
	if len(unmatched) > 0 {
		t.Fatalf("%s\nwant %.600s\n got %.600s", query, fmt.Sprint(want), c.show(got))
	}
	if columns != nil && !slices.EqualFunc(columns, schema, func(a, b *sql.Column) bool { return a.Name == b.Name }) {
		t.Fatalf("%s\nwant columns %q\n got %q", query, names(columns), names(schema))
	}
}

func names(schema sql.Schema) (all []string) {
	for _, column := range schema {
		all = append(all, column.Name)
	}
	return all
}

type comparison struct {
	t      *testing.T
	env    *expr.Env
	schema sql.Schema
	isShow bool
}

func (c comparison) show(rows []sql.Row) string {
	shown := make([][]string, len(rows))
	for i, row := range rows {
		for j, v := range row {
			shown[i] = append(shown[i], c.text(v, c.schema[j].Type))
		}
	}
	return fmt.Sprint(shown)
}

func (c comparison) text(v any, t sql.Type) string {
	if _, isOK := v.(types.OkResult); v == nil || isOK {
		return fmt.Sprint(v)
	}
	text, err := expr.Text(c.env, row.Unbox(v), t)
	if err != nil {
		c.t.Fatal(err)
	}
	return text
}

func (c comparison) sameRow(want, got sql.Row) bool {
	for i := range min(len(want), len(got)) {
		if !c.same(want[i], got[i], c.schema[i].Type) && !(c.isShow && leftBlank(c.schema[i].Name, want[i])) {
			return false
		}
	}
	return len(want) == len(got)
}

func (c comparison) same(want, got any, t sql.Type) bool {
	if validator, ok := want.(enginetest.CustomValueValidator); ok {
		valid, _ := validator.Validate(got)
		return valid
	} else if want == nil || got == nil {
		return want == nil && got == nil
	} else if reflect.DeepEqual(want, got) {
		return true
	}
	text := c.text(got, t)
	switch want := want.(type) {
	case types.OkResult:
		ok, isOK := got.(types.OkResult)
		return isOK && want.RowsAffected == ok.RowsAffected && want.InsertID == ok.InsertID && (want.Info == nil || counts(want) == counts(ok))
	case sql.JSONWrapper:
		return c.sameDocument(want, text)
	case string:
		return want == text || c.isShow && plainSpelling(want) == plainSpelling(text) || types.IsJSON(t) && c.sameDocument(want, text)
	case []byte:
		return string(want) == text
	case time.Time: // the suites do not check the times in the result of a SHOW
		moment, isTime := got.(time.Time)
		return isTime && (c.isShow || moment.Equal(want)) || text == strings.TrimSuffix(want.Format(time.DateTime), " 00:00:00")
	case types.Timespan:
		span, err := types.Time.ConvertToTimespan(text)
		return err == nil && span == want
	case bool:
		return text == map[bool]string{false: "0", true: "1"}[want]
	}
	if types.IsBit(t) || types.IsEnum(t) || types.IsSet(t) || types.IsYear(t) {
		text = fmt.Sprint(got)
	} else if !types.IsNumber(t) {
		return fmt.Sprint(want) == text
	}
	return sameNumber(fmt.Sprint(want), text, types.IsDecimal(t) && reflect.TypeOf(want).Kind() == reflect.Float64)
}

// counts leaves out the warnings, of which the library always reports none.
func counts(ok types.OkResult) string {
	text, _, _ := strings.Cut(fmt.Sprint(ok.Info), "Warnings:")
	return text
}

// sameNumber may round what is wanted, for a quotient or an average: the library's is a DOUBLE,
// and MySQL's a DECIMAL with four places or more.
func sameNumber(want, got string, rounds bool) bool {
	a, wantsNumber := new(big.Rat).SetString(want)
	b, isNumber := new(big.Rat).SetString(got)
	_, fraction, _ := strings.Cut(got, ".")
	return wantsNumber && isNumber && (a.Cmp(b) == 0 || rounds && len(fraction) >= 4 && a.FloatString(len(fraction)) == got)
}

func (c comparison) sameDocument(want any, got string) bool {
	a, _, err := types.JSON.Convert(c.env.Ctx, want)
	b, _, errGot := types.JSON.Convert(c.env.Ctx, got)
	schema := sql.Schema{{Type: types.JSON}}
	return err == nil && errGot == nil && reflect.DeepEqual(enginetest.WidenRow(c.t, schema, sql.Row{a}), enginetest.WidenRow(c.t, schema, sql.Row{b}))
}

// EvaluateExpectedErrorKind wants the same MySQL code, if the library has one for that kind.
func (h *harness) EvaluateExpectedErrorKind(t *testing.T, want *errorkinds.Kind, err error) {
	if want.Is(err) {
		return
	} else if code := sqlerr.Translate(want.New()).Num; code == sqlerr.Failed.Number {
		h.EvaluateExpectedError(t, want.Message, err)
	} else if got := sqlerr.Translate(err); got.Num != code {
		t.Fatalf("want error %d, %s\n got %v", code, want.Message, got)
	}
}

var aboutSyntax = regexp.MustCompile(`(?i)syntax|support|implemented`)

// EvaluateExpectedError takes an error in other words, but not one which says that the statement
// was not understood, or that Varve failed.
func (h *harness) EvaluateExpectedError(t *testing.T, want string, err error) {
	notUnderstood := sqlerr.Syntax.Is(err) || sqlerr.Unsupported.Is(err)
	if err.Error() != want && (sqlerr.Internal.Is(err) || notUnderstood && !aboutSyntax.MatchString(want)) {
		t.Fatalf("want error %s\n got %v", want, err)
	}
}

// leftBlank reports whether the library has nothing to say in a column of a SHOW, where MySQL has.
func leftBlank(column string, want any) bool {
	return slices.Contains([]string{"Privileges", "Collation", "Cardinality", "Definer", "sql_mode"}, column) &&
		slices.Contains([]string{"<nil>", "", "0"}, fmt.Sprint(want))
}

var (
	tableCollation = regexp.MustCompile(` collate=(\w+)`)
	// implied matches what MySQL writes in a definition and the library leaves unsaid.
	implied = regexp.MustCompile(` default null| virtual\b| algorithm=undefined| definer=\S+| sql security definer| character set \w+( collate)|(timestamp\S*) null`)
)

// plainSpelling drops from a CREATE statement all that changes nothing, and sorts its keys and constraints.
func plainSpelling(text string) string {
	if !strings.HasPrefix(strings.ToLower(text), "create ") {
		return text
	}
	text = implied.ReplaceAllString(strings.ToLower(text), "$1$2")
	if collation := tableCollation.FindStringSubmatch(text); collation != nil {
		text = strings.ReplaceAll(text, " collate "+collation[1], "")
	}
	lines := strings.Split(strings.ReplaceAll(text, ",\n", "\n"), "\n")
	if keys := slices.IndexFunc(lines[1:], func(line string) bool { return !strings.HasPrefix(line, "  `") }); keys >= 0 {
		slices.Sort(lines[1+keys:])
	}
	return strings.ReplaceAll(strings.Join(lines, "\n"), "`", "")
}
