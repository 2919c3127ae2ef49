package expr

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

var (
	rounds = flag.Int("rounds", 10, "how many calls of each function the fuzz test makes")
	seed   = flag.Uint64("seed", 1, "of the fuzz test")
	update = flag.Bool("update", false, "rewrite docs/functions.md")
)

// builder makes a call of a function or an operator.
type builder struct {
	name     string
	operands *Function
	build    func(b *Builder, args []Expr) (Expr, error)
}

// everyBuilder leaves out SLEEP, and the spatial functions, which only a trusted account may call.
func everyBuilder() (all []builder) {
	for _, group := range Table() {
		for _, f := range group.Functions {
			if name := strings.Fields(f.Name)[0]; name != "sleep" && group.Title != spatialTitle {
				all = append(all, builder{name, f, func(b *Builder, args []Expr) (Expr, error) { return b.Call(name, args...) }})
			}
		}
	}
	add := func(name, operands string, build func(b *Builder, args []Expr) (Expr, error)) {
		all = append(all, builder{name, &Function{Operands: operands}, build})
	}
	for _, op := range []Operator{Plus, Times, Divide, DivideInt, Remainder} {
		add(string(op), "nn", func(b *Builder, x []Expr) (Expr, error) { return b.Arithmetic(op, x[0], x[1]), nil })
	}
	for _, op := range []string{"&", "<<", ">>"} {
		add(op, "xx", func(b *Builder, x []Expr) (Expr, error) { return b.Bits(op, x...), nil })
	}
	for _, t := range slices.Concat(columnTypes, []sql.Type{types.JSON, types.LongText}) {
		add("store "+t.String(), "x", func(b *Builder, x []Expr) (Expr, error) { return b.Cast(x[0], t, "c"), nil })
		if !kindOf(t).isString() && kindOf(t) != kindBit {
			add("cast "+t.String(), "x", func(b *Builder, x []Expr) (Expr, error) { return b.Convert(x[0], t), nil })
		}
	}
	for _, collation := range []sql.CollationID{sql.Collation_binary, sql.Collation_latin1_bin, sql.Collation_utf32_bin} {
		add("convert", "x", func(b *Builder, x []Expr) (Expr, error) { return b.ConvertString(x[0], collation, -1) })
	}
	for _, unit := range []string{"second", "month", "day_microsecond"} {
		add("interval "+unit, "dx", func(b *Builder, x []Expr) (Expr, error) { return b.AddInterval(x[0], x[1], unit, false) })
		add("extract "+unit, "d", func(b *Builder, x []Expr) (Expr, error) { return b.Extract(unit, x[0]) })
	}
	add("binary(n)", "x", func(b *Builder, x []Expr) (Expr, error) { return b.ConvertString(x[0], sql.Collation_binary, 1<<28) })
	add("-", "n", func(b *Builder, x []Expr) (Expr, error) { return b.Opposite(x[0]), nil })
	add("<", "xx", func(b *Builder, x []Expr) (Expr, error) { return b.Compare(Less, x[0], x[1]) })
	add("in", "xx*", func(b *Builder, x []Expr) (Expr, error) { return b.In(x[0], x[1:]) })
	add("between", "xxx", func(b *Builder, x []Expr) (Expr, error) { return b.Between(x[0], x[1], x[2]) })
	add("like", "ss", func(b *Builder, x []Expr) (Expr, error) { return b.Like(x[0], x[1], nil) })
	return all
}

// hostile returns arguments that ask for much, by the letter of the operand that they suit.
func hostile(env *Env) map[byte][]*Literal {
	const n = 20_000
	deep := strings.Repeat("[", 99) + strings.Repeat("1,", n) + "1" + strings.Repeat("]", 99)
	bomb := must(must((&Builder{}).Call("compress", text(strings.Repeat("a", 3<<20)))).Eval(&Env{Ctx: sql.NewEmptyContext()}))
	byLetter := map[byte][]*Literal{
		'i': {number("0"), number("1"), number("-3"), number("3000"), number("70000000"), number("18446744073709551615")},
		'n': {number("1e308"), number("-1e-300"), text("1e999999999"), text("1e-999999999"), text(strings.Repeat("9", n)), number("0." + strings.Repeat("7", 500))},
		'd': {text("9999-12-31 23:59:59.9999999"), text("0000-01-01"), text("0000-00-00"), text("838:59:59.9")},
		'j': {
			text(deep), text(strings.Repeat("[", 9000) + strings.Repeat("]", 9000)), text("[" + strings.Repeat("{},", n) + "1e308]"), text("1e999"),
			text(`{"` + strings.Repeat("k", n) + `": [` + strings.Repeat(`"a",`, n/4) + `"a"]}`), {must(Store(env, value.Text(deep), types.LongText, types.JSON)), types.JSON},
		},
		's': {
			text(""), text("a"), text("😀"), text("%"), text("all"), text("$**[*]"), text("$[0]"), text("(.*)"), text("x*"), text(`(\w{30}){30}`), text("\xff"),
			text(strings.Repeat("a", n)), text(strings.Repeat("\x01", n)), text(strings.Repeat("%W$0", n/4)), text(strings.Repeat(`\w`, 1000)),
			{bomb, types.LongBlob}, stringLiteral(strings.Repeat("a", n), sql.Collation_utf32_bin),
		},
	}
	byLetter['x'] = append(someConstants(), Null)
	for _, t := range columnTypes {
		byLetter['x'] = append(byLetter['x'], &Literal{valuesOf(env, t)[len(someStrings)+1], t})
	}
	byLetter['S'], byLetter['t'] = slices.Concat(byLetter['s'], byLetter['j']), byLetter['d']
	return byLetter
}

func allocatedBytes() int64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.TotalAlloc)
}

// TestHostileArguments looks for panics, for results that belie their types, and for memory that was not asked for.
func TestHostileArguments(t *testing.T) {
	ctx, session := newContext()
	random, arguments := rand.New(rand.NewPCG(*seed, 0)), hostile(&Env{Ctx: sql.NewEmptyContext()})
	for _, f := range everyBuilder() {
		for round := 0; round < *rounds; {
			letters, ok := f.operands.operandLetters(random.IntN(7))
			if !ok {
				continue
			}
			round++
			env, given := &Env{Ctx: ctx, Columns: []value.Value{value.Null}}, int64(0)
			var args []Expr
			for _, letter := range []byte(letters) {
				if random.IntN(4) == 0 || letter == 'x' {
					letter = "indjsxx"[random.IntN(7)]
				}
				l := arguments[letter][random.IntN(len(arguments[letter]))]
				args = append(args, &Column{ID: ColumnID(len(env.Columns)), Name: fmt.Sprintf("%.30q", l), T: l.T, Null: l.Value.IsNull()})
				env.Columns, given = append(env.Columns, l.Value), given+ValueBytes(l.Value)
			}
			e, err := f.build(&Builder{Ctx: ctx}, args)
			if err != nil {
				continue
			}
			ctx.ClearWarnings()
			session.granted = 0
			before := allocatedBytes()
			v, err := e.Eval(env)
			// This counts garbage too, such as what a slice leaves behind as it grows.
			if used := allocatedBytes() - before; used > 2<<20+8*(given+session.granted) {
				t.Errorf("%s allocated %d bytes, having been given %d and granted %d", e, used, given, session.granted)
			} else if sqlerr.Internal.Is(err) || err == nil && v.IsNull() && !e.Nullable() {
				t.Errorf("%s gave %v, %v", e, v, err)
			} else if text, ok := asString(v); ok && kindOf(e.Type()) == kindText && utf8.RuneCountInString(text) > widthOf(e) {
				t.Errorf("%s gave %d bytes, too many for %s", e, len(text), e.Type())
			}
		}
	}
}

// TestFailedReadsAreReturned gives each operand of everything a large value that cannot be read.
func TestFailedReadsAreReturned(t *testing.T) {
	unread := strings.Fields("length bit_length isnull coalesce ifnull if name_const charset collation coercibility")
	ctx, _ := newContext()
	for _, f := range everyBuilder() {
		letters, _, _ := f.operands.Signature()
		for failing := range letters {
			args := slices.Repeat([]Expr{text("1")}, len(letters))
			args[failing] = &Column{ID: 1, Name: "large", T: types.LongText}
			e, err := f.build(&Builder{Ctx: ctx}, args)
			if err != nil {
				continue
			}
			v, err := e.Eval(&Env{Ctx: ctx, Columns: []value.Value{value.Null, value.InBlob(base.BlobRef{Bytes: 100_000}, unreadable{})}})
			if slices.Contains(unread, f.name) || f.name == "store longtext" {
				if err != nil && (f.name != "if" || failing > 0) {
					t.Errorf("%s read a value that it does not need", e)
				}
			} else if err != errUnreadable {
				t.Errorf("%s gave %v, %v", e, v, err)
			}
		}
	}
}

func TestManualIsCurrent(t *testing.T) {
	const path, marker = "../../../docs/functions.md", "<!-- The rest is generated: go test -tags gms_pure_go ./internal/sql/expr -run Manual -update -->\n"
	current := string(must(os.ReadFile(path)))
	introduction, _, _ := strings.Cut(current, marker)
	wanted := introduction + marker + manual()
	if *update {
		os.WriteFile(path, []byte(wanted), 0o644)
	} else if current != wanted {
		t.Errorf("%s is out of date; run this test with -update", path)
	}
}

func manual() string {
	var page strings.Builder
	var spatial []string
	for _, group := range Table() {
		if group.Title != spatialTitle {
			fmt.Fprintf(&page, "\n## %s\n\n| Function | Operands | Result | Notes |\n|---|---|---|---|\n", group.Title)
		}
		for _, f := range group.Functions {
			names := "`" + strings.ReplaceAll(strings.ToUpper(f.Name), " ", "`, `") + "`"
			if group.Title == spatialTitle {
				spatial = append(spatial, names)
			} else {
				fmt.Fprintf(&page, "| %s | %s | %s | %s |\n", names, describeOperands(f), f.Result.description, describeTraits(f.Traits))
			}
		}
	}
	fmt.Fprintf(&page, "\n## Spatial functions\n\nAll but `POINT` and `ST_DISTANCE_SPHERE` need `SUPER`. Measures and relations work in a plane. In SRID 4326 only `ST_DISTANCE_SPHERE` does, and other geographic systems are refused.\n\n%s\n", strings.Join(spatial, ", "))
	fmt.Fprintf(&page, "\n## Aggregates\n\n`%s`\n", strings.ToUpper(strings.Join(slices.Sorted(maps.Keys(aggregates)), "`, `")))
	return page.String()
}

func describeOperands(f *Function) string {
	words := map[rune]string{'n': "number", 'i': "integer", 'd': "date", 't': "time", 'j': "JSON", 's': "string", 'S': "string", 'x': "any"}
	letters, required, repeating := f.Signature()
	var all []string
	for i, letter := range letters {
		if i < required {
			all = append(all, words[letter])
		} else {
			all = append(all, "["+words[letter]+"]")
		}
	}
	if repeating > 0 {
		all = append(all, "...")
	}
	return strings.Join(all, ", ")
}

func describeTraits(traits Traits) string {
	var notes []string
	for i, note := range []string{"may be NULL", "takes NULL", "varies", "reads the session"} {
		if traits&(1<<i) != 0 {
			notes = append(notes, note)
		}
	}
	return strings.Join(notes, ", ")
}
