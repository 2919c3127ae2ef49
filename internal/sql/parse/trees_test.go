package parse

import (
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// spellTree writes out every field of a tree that is not zero, but for some.
func spellTree(ast sqlparser.Statement, except ...string) string {
	var out strings.Builder
	spellValue(&out, reflect.ValueOf(&ast).Elem(), append(except, "lowered"))
	return out.String()
}

func spellValue(out io.Writer, v reflect.Value, except []string) {
	switch {
	case v.Type() == reflect.TypeFor[Statement]():
		spellValue(out, v.FieldByName("AST"), except)
	case v.Kind() == reflect.Interface, v.Kind() == reflect.Pointer:
		if !v.IsNil() {
			spellValue(out, v.Elem(), except)
		}
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() != reflect.Uint8:
		for i := range v.Len() {
			spellValue(out, v.Index(i), except)
			fmt.Fprint(out, ",")
		}
		fmt.Fprint(out, ";")
	case v.Kind() == reflect.Struct:
		fmt.Fprint(out, v.Type().Name(), "{")
		for i := range v.NumField() {
			if name := v.Type().Field(i).Name; !v.Field(i).IsZero() && !slices.Contains(except, name) {
				fmt.Fprint(out, " ", name, ":")
				spellValue(out, v.Field(i), except)
			}
		}
		fmt.Fprint(out, "}")
	case v.Kind() == reflect.Slice, v.Kind() == reflect.String:
		fmt.Fprintf(out, "%q", v)
	default:
		fmt.Fprint(out, v)
	}
}

// recorded is a line of testdata/trees.txt.
type recorded struct {
	digest uint32
	from   origin
	text   string
}

func readLines(t testing.TB, name string) []string {
	data, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return slices.DeleteFunc(strings.Split(string(data), "\n"), func(line string) bool { return line == "" || line[0] == '#' })
}

func readRecord(t testing.TB) (all []recorded) {
	for _, line := range readLines(t, "trees.txt") {
		var r recorded
		if _, err := fmt.Sscanf(line, "%x %d %q", &r.digest, &r.from, &r.text); err != nil {
			t.Fatalf("%s: %v", line, err)
		}
		all = append(all, r)
	}
	return all
}

// A failure means that a stored view, routine or expression may no longer mean what it did.
func TestRecordedTextsHaveTheSameTrees(t *testing.T) {
	for _, r := range readRecord(t) {
		s, _, err := parse(r.text, r.from)
		if err != nil {
			t.Errorf("%s: %v", r.text, err)
			continue
		}
		tree := spellTree(s.AST)
		if digest := crc32.ChecksumIEEE([]byte(tree)); digest != r.digest {
			t.Errorf("now %08x %d %s\n%s", digest, r.from, strconv.Quote(r.text), tree)
		}
	}
}

func TestEveryUnreservedKeywordIsAName(t *testing.T) {
	patterns := []string{
		"select 1, ~, a ~, b as ~, ~.a, t.~, ~.* from ~ where ~ = 1 and b = ~ group by ~ having ~ order by ~ limit ~",
		"select a ~ from t ~ inner join u ~ using (~) left join (select 1) ~ (~) on ~, ~.t as ~ use index (~)",
		"select a like b ~, case ~ when ~ then ~ else ~ end, interval ~ day + ~->'$', trim(~ from ~), default(~), d.~()",
		"with ~ (~) as (select 1) select sum(a) over ~, sum(a) over (~ order by a) from t ~ window ~ as ()",
		"insert into ~ (~, a) values (~, 1) as ~ on duplicate key update ~ = values(~)",
		"update ~ ~ set ~ = ~",
		"delete from ~ ~ where ~",
		"create view ~ (~) as select 1",
		"create trigger ~ before insert on ~ for each row follows ~ set new.~ = 1",
		"create procedure ~(~ int) ~: begin declare ~ int default ~; declare ~ cursor for select 1; set ~ = 1; select 1 into ~; " +
			"open ~; fetch ~ into ~; ~: while ~ do leave ~; end while ~; if ~ then call ~(~); end if; end ~",
	}
	tree := func(pattern, name string) string {
		return spellTree(mustParse(t, strings.ReplaceAll(pattern, "~", name)).AST, "InputExpression", "SubStatementPositionStart", "SubStatementPositionEnd")
	}
	for word := range strings.FieldsSeq(strings.Join(readLines(t, "keywords.txt"), " ")) {
		for _, pattern := range patterns {
			if got, want := tree(pattern, word), tree(pattern, backquote(word)); got != want {
				t.Errorf("%s in %s\n got: %s\nwant: %s", word, pattern, got, want)
			}
		}
	}
}
