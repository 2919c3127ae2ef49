package mend

import (
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// go-mysql-server counts bytes in some of these and characters in others, whatever
// the type of the string, and most of them refuse binary strings and dates.
var stringFunctions = map[string]func(*arguments) any{
	"left":      func(a *arguments) any { return a.join(within(a.chars(0), 0, a.count(1, 0))) },
	"right":     right,
	"substring": substring,
	"insert":    insert,
	"lpad":      func(a *arguments) any { return pad(a, true) },
	"rpad":      func(a *arguments) any { return pad(a, false) },
	"repeat":    func(a *arguments) any { return strings.Repeat(a.text(0), max(a.count(1, 0), 0)) },
	"reverse":   func(a *arguments) any { s := a.chars(0); slices.Reverse(s); return a.join(s) },
	"replace":   replace,
	"trim":      trim,

	"substring_index": substringIndex,
}

func mendStringFunction(ctx *sql.Context, name string, e sql.Expression) sql.Expression {
	switch eval := stringFunctions[name]; {
	case eval != nil:
		texts := []sql.Expression{e.Children()[0]}
		if name == "insert" || name == "lpad" || name == "rpad" {
			texts = append(texts, e.Children()[len(e.Children())-1])
		}
		return &call{e, stringType(ctx, texts...), eval}
	case encodings[name] != nil:
		return &call{e, e.Type(ctx), encodings[name]}
	case name == "hex" && isNumeric(e.Children()[0].Type(ctx)):
		return &call{e, e.Type(ctx), hexOfNumber}
	case strings.HasPrefix(name, "regexp_"):
		return mendRegexp(ctx, name, e)
	case name == "concat" && stringType(ctx, e.Children()...) == types.LongBlob:
		return &call{e, types.LongBlob, func(a *arguments) any { return joinTexts(a, 0, "") }}
	case name == "concat_ws" && stringType(ctx, e.Children()...) == types.LongBlob:
		return lenientCall{&call{e, types.LongBlob, func(a *arguments) any {
			if a.values[0] == nil {
				return nil
			}
			return joinTexts(a, 1, a.text(0))
		}}}
	case name == "charset", name == "collation":
		return mendCollationName(ctx, e, name == "charset")
	case name == "char":
		return mendChar(ctx, e)
	case name == "quote":
		return lenientCall{&call{e, stringType(ctx, e.Children()[0]), quote}}
	case name == "elt":
		return lenientCall{&call{e, stringType(ctx, e.Children()[1:]...), elt}}
	case name == "make_set":
		return lenientCall{&call{e, stringType(ctx, e.Children()[1:]...), makeSet}}
	case name == "field" && slices.ContainsFunc(e.Children(), func(e sql.Expression) bool { return isNumeric(e.Type(ctx)) }):
		return lenientCall{&call{e, e.Type(ctx), fieldOfNumbers}}
	case name == "find_in_set" && !types.IsSet(e.Children()[1].Type(ctx)):
		return &call{e, e.Type(ctx), finder(ctx, e)}
	case name == "locate":
		return &call{e, e.Type(ctx), locator(ctx, e, 1, 0)}
	case name == "instr":
		return &call{e, e.Type(ctx), locator(ctx, e, 0, 1)}
	}
	return nil
}

// stringType returns the type of a string that is made from these.
func stringType(ctx *sql.Context, from ...sql.Expression) sql.Type {
	isBytes := func(e sql.Expression) bool {
		t := e.Type(ctx)
		return types.IsBinaryType(t) && !types.IsJSON(t) || types.IsBit(t)
	}
	if slices.ContainsFunc(from, isBytes) {
		return types.LongBlob
	} else if text, ok := from[0].Type(ctx).(sql.TypeWithCollation); ok {
		return types.CreateLongText(text.Collation())
	}
	return types.LongText
}

// chars splits a string into what the result is counted in: characters, or bytes if it is binary.
func (a *arguments) chars(i int) []rune { return split(a.text(i), types.IsBinaryType(a.result)) }

func split(text string, binary bool) []rune {
	if !binary {
		return []rune(text)
	}
	chars := make([]rune, len(text))
	for i := range chars {
		chars[i] = rune(text[i])
	}
	return chars
}

func (a *arguments) join(chars []rune) string {
	if !types.IsBinaryType(a.result) {
		return string(chars)
	}
	raw := make([]byte, len(chars))
	for i, c := range chars {
		raw[i] = byte(c)
	}
	return string(raw)
}

// within returns up to n characters from start.
func within(s []rune, start, n int) []rune {
	if start < 0 || start >= len(s) || n <= 0 {
		return nil
	}
	return s[start:min(start+n, len(s))]
}

func right(a *arguments) any {
	s, n := a.chars(0), a.count(1, 0)
	return a.join(within(s, max(len(s)-n, 0), n))
}

func substring(a *arguments) any {
	s, start := a.chars(0), a.count(1, 0)
	if start < 0 {
		start += len(s) + 1
	}
	return a.join(within(s, start-1, a.count(2, math.MaxInt32)))
}

func insert(a *arguments) any {
	s, start, n := a.chars(0), a.count(1, 0)-1, a.count(2, 0)
	if start < 0 || start >= len(s) {
		return a.text(0)
	} else if n < 0 {
		n = len(s)
	}
	return a.join(slices.Replace(s, start, min(start+n, len(s)), a.chars(3)...))
}

func pad(a *arguments, left bool) any {
	s, n, filler := a.chars(0), a.count(1, 0), a.chars(2)
	switch {
	case n < 0:
		return nil
	case n <= len(s):
		return a.join(s[:n])
	case len(filler) == 0:
		return ""
	}
	missing := n - len(s)
	padding := strings.Repeat(a.text(2), missing/len(filler)) + a.join(filler[:missing%len(filler)])
	if left {
		return padding + a.text(0)
	}
	return a.text(0) + padding
}

func replace(a *arguments) any {
	if a.text(1) == "" {
		return a.text(0)
	}
	return strings.ReplaceAll(a.text(0), a.text(1), a.text(2))
}

func trim(a *arguments) any {
	s, unwanted, syntax := a.text(0), a.text(1), strings.ToLower(a.library.String())
	for unwanted != "" && !strings.HasPrefix(syntax, "trim(trailing ") && strings.HasPrefix(s, unwanted) {
		s = s[len(unwanted):]
	}
	for unwanted != "" && !strings.HasPrefix(syntax, "trim(leading ") && strings.HasSuffix(s, unwanted) {
		s = s[:len(s)-len(unwanted)]
	}
	return s
}

func joinTexts(a *arguments, first int, separator string) string {
	var texts []string
	for i := first; i < len(a.values); i++ {
		if a.values[i] != nil {
			texts = append(texts, a.text(i))
		}
	}
	return strings.Join(texts, separator)
}

// mendCollationName is for text that is made from numbers, which go-mysql-server calls binary.
func mendCollationName(ctx *sql.Context, e sql.Expression, ofCharset bool) sql.Expression {
	if collation, _ := sql.GetCoercibility(ctx, e.Children()[0]); collation != sql.Collation_binary || !types.IsTextOnly(e.Children()[0].Type(ctx)) {
		return nil
	}
	return lenientCall{&call{e, e.Type(ctx), func(a *arguments) any {
		if ofCharset {
			return a.ctx.GetCollation().CharacterSet().Name()
		}
		return a.ctx.GetCollation().Name()
	}}}
}

func substringIndex(a *arguments) any {
	s, delimiter, n := a.text(0), a.text(1), a.count(2, 0)
	if delimiter == "" || n == 0 {
		return ""
	}
	start, end := len(s), 0
	for ; n > 0; n-- {
		i := strings.Index(s[end:], delimiter)
		if i < 0 {
			return s
		} else if end += i + len(delimiter); n == 1 {
			return s[:end-len(delimiter)]
		}
	}
	for ; n < 0; n++ {
		if start = strings.LastIndex(s[:start], delimiter); start < 0 {
			return s
		}
	}
	return s[start+len(delimiter):]
}

// matching returns how the first two arguments of e are split, and compared in their collation.
func matching(ctx *sql.Context, e sql.Expression) (binary bool, equal func(x, y []rune) bool) {
	operands := []sql.Expression{asText(ctx, e.Children()[0]), asText(ctx, e.Children()[1])}
	binary = stringType(ctx, operands...) == types.LongBlob
	weight := func(r rune) int32 { return r }
	if text, ok := commonText(ctx, operands).(sql.StringType); ok && !binary {
		weight = text.Collation().Sorter()
	}
	return binary, func(x, y []rune) bool {
		return slices.EqualFunc(x, y, func(x, y rune) bool { return weight(x) == weight(y) })
	}
}

// locator searches one argument for another.
func locator(ctx *sql.Context, e sql.Expression, whole, part int) func(*arguments) any {
	binary, equal := matching(ctx, e)
	return func(a *arguments) any {
		s, wanted, found := split(a.text(whole), binary), split(a.text(part), binary), 0
		for i := a.count(2, 1) - 1; i >= 0 && i+len(wanted) <= len(s) && found == 0; i++ {
			if equal(s[i:i+len(wanted)], wanted) {
				found = i + 1
			}
		}
		return a.convert(found)
	}
}

// finder is FIND_IN_SET.
func finder(ctx *sql.Context, e sql.Expression) func(*arguments) any {
	binary, equal := matching(ctx, e)
	return func(a *arguments) any {
		wanted, list, position := split(a.text(0), binary), a.text(1), 0
		for member := range strings.SplitSeq(list, ",") {
			if position++; list != "" && equal(split(member, binary), wanted) {
				return a.convert(position)
			}
		}
		return a.convert(0)
	}
}

// convert gives v the type of the result.
func (a *arguments) convert(v any) any {
	v, _, err := a.result.Convert(a.ctx, v)
	a.check(err)
	return v
}
