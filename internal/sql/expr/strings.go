package expr

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/value"
)

// textOf is the Result of a string that is made from the arguments marked S. It is given the sum of their widths.
func textOf(width func(d *draft, sum int) int) Result {
	return Result{"text, or binary", func(d *draft) sql.Type {
		sum := 0
		for _, e := range d.strings() {
			sum += widthIn(d.collation, e)
		}
		return stringType(d.collation, width(d, min(sum, unbounded)))
	}}
}

func scaledBy(factor int) Result {
	return textOf(func(_ *draft, sum int) int { return factor*sum + 4*(factor-1) })
}

// countedBy is for a string whose width is an argument, or so many times that of its parts.
// The value of a Param is not worth a plan of its own.
func countedBy(i int, repeats bool) Result {
	return textOf(func(d *draft, sum int) int {
		l, ok := d.args[i].(*Literal)
		if !ok || l.Value.IsNull() {
			return unbounded
		} else if repeats {
			return sum * datum{l.Value, l.T}.count(nil)
		}
		return datum{l.Value, l.T}.count(nil)
	})
}

var (
	joined   = scaledBy(1)
	longText = textOf(func(*draft, int) int { return unbounded })

	// compared is the Result of a function that compares its strings, and returns an integer.
	compared = Result{"BIGINT", func(d *draft) sql.Type {
		d.collation, d.err = d.b.comparingCollation(d.name(), d.strings()...)
		return types.Int64
	}}
)

var stringFunctions = []*Function{
	{"length octet_length", "s", toInt64, lazy, nil, func(a *Arguments) value.Value { return value.Int(byteLength(a)) }},
	{"bit_length", "s", toInt64, lazy, nil, func(a *Arguments) value.Value { return value.Int(8 * byteLength(a)) }},
	{"char_length character_length", "S", toInt64, 0, nil, func(a *Arguments) value.Value { return value.Int(int64(a.length(a.Text(0)))) }},
	{"concat", "S*", joined, 0, times(1), func(a *Arguments) value.Value { return value.Text(joinTexts(a, 0, "")) }},
	{"concat_ws", "SS*", textOf(func(d *draft, sum int) int { return sum + len(d.args)*widthIn(d.collation, d.args[0]) }), TakesNull | MayBeNull,
		func(a *Arguments) int64 { return times(1)(a) + a.size(0)*int64(len(a.values)-3) }, concatWithSeparator},
	{"upper ucase", "S", joined, 0, times(1.5), upperCase.change},
	{"lower lcase", "S", joined, 0, times(1.5), lowerCase.change},
	{"left", "Si", joined, lazy, nil, left},
	{"right", "Si", joined, lazy, nil, right},
	{"substring substr mid", "Si[i", joined, lazy, nil, substring},
	{"substring_index", "Ssi", joined, 0, nil, substringIndex},
	{"ltrim", "S", joined, 0, nil, func(a *Arguments) value.Value { return value.Text(strings.TrimLeft(a.Text(0), " ")) }},
	{"rtrim", "S", joined, 0, nil, func(a *Arguments) value.Value { return value.Text(strings.TrimRight(a.Text(0), " ")) }},
	{"trim", "S[s", joined, 0, nil, trimmer(true, true)},
	{"insert", "SiiS", joined, 0, times(1), insert},
	{"replace", "SSS", textOf(func(d *draft, _ int) int { return widthOf(d.args[0]) * max(widthOf(d.args[2]), 1) * 4 }), 0, nil, replace},
	{"reverse", "S", joined, 0, times(1), reverse},
	{"repeat", "Si", countedBy(1, true), 0, nil, func(a *Arguments) value.Value { return value.Text(a.repeat(a.Text(0), a.count(1, 0))) }},
	{"space", "i", countedBy(0, false), 0, nil, func(a *Arguments) value.Value { return value.Text(a.repeat(" ", a.count(0, 0))) }},
	{"lpad", "SiS", countedBy(1, false), MayBeNull, nil, func(a *Arguments) value.Value { return pad(a, true) }},
	{"rpad", "SiS", countedBy(1, false), MayBeNull, nil, func(a *Arguments) value.Value { return pad(a, false) }},
	{"locate", "sS[i", compared, 0, nil, func(a *Arguments) value.Value { return locate(a, a.Text(1), a.Text(0), a.count(2, 1)) }},
	{"instr", "Ss", compared, 0, nil, func(a *Arguments) value.Value { return locate(a, a.Text(0), a.Text(1), 1) }},
	{"strcmp", "SS", compared, 0, nil, func(a *Arguments) value.Value { return value.Int(int64(a.order().compare(a.Text(0), a.Text(1)))) }},
	{"find_in_set", "SS", Result{"BIGINT", settleFindInSet}, 0, nil, findInSet},
	{"field", "SS*", compared, TakesNull, nil, field},
	{"elt", "iS*", joined, TakesNull | MayBeNull, nil, elt},
	{"make_set", "iS*", textOf(func(d *draft, sum int) int { return sum + len(d.args) }), TakesNull | MayBeNull, times(1), makeSet},
	{"export_set", "iSS[Si", scaledBy(64), 0, times(64), exportSet},
	{"quote", "S", scaledBy(2), TakesNull, times(2), quote},
	{"soundex", "S", scaledBy(2), 0, times(5), soundex},
}

// Trim returns TRIM(LEADING unwanted FROM text), or TRAILING, or both.
func (b *Builder) Trim(text, unwanted Expr, leading, trailing bool) (Expr, error) {
	name := "trim"
	if !trailing {
		name = "trim_leading"
	} else if !leading {
		name = "trim_trailing"
	}
	return b.build(&Function{name, "Ss", joined, 0, nil, trimmer(leading, trailing)}, text, unwanted)
}

func byteLength(a *Arguments) int64 {
	asStored := isHeldAsBytes(collationOf(a.at(0).t).CharacterSet())
	if isUnread(a.values[0]) && kindOf(a.at(0).t) != kindJSON && asStored {
		return a.values[0].Blob().Ref.Bytes
	} else if !a.fetch(0) {
		return 0
	}
	return int64(len(a.raw(0)))
}

// offsetOf returns where the character numbered n begins, or the end of a text that has no more.
func offsetOf(text string, n int, binary bool) int {
	if n >= len(text) || binary {
		return min(n, len(text))
	}
	for offset := range text {
		n--
		if n < 0 {
			return offset
		}
	}
	return len(text)
}

func (a *Arguments) isBinary() bool { return a.call.collation == sql.Collation_binary }

// length counts characters, or bytes if the call's strings are binary.
func (a *Arguments) length(text string) int {
	if a.isBinary() {
		return len(text)
	}
	return utf8.RuneCountInString(text)
}

// slice returns up to n characters from start. A small part of a large string is copied, or it would pin the whole.
func (a *Arguments) slice(text string, start, n int) string {
	if start < 0 || n <= 0 {
		return ""
	}
	part := text[offsetOf(text, start, a.isBinary()):]
	return detach(part[:offsetOf(part, n, a.isBinary())], text)
}

func detach(part, whole string) string {
	if len(whole) > 1024 && len(part) < len(whole)/2 {
		return strings.Clone(part)
	}
	return part
}

func (a *Arguments) repeat(text string, n int) string {
	if n <= 0 || !a.reserve(int64(len(text))*int64(n)) {
		return ""
	}
	return strings.Repeat(text, n)
}

func concatWithSeparator(a *Arguments) value.Value {
	if a.values[0].IsNull() {
		return value.Null
	}
	return value.Text(joinTexts(a, 1, a.Text(0)))
}

func trimmer(leading, trailing bool) func(*Arguments) value.Value {
	return func(a *Arguments) value.Value {
		text, unwanted := a.Text(0), " "
		if len(a.values) > 1 {
			unwanted = a.Text(1)
		}
		for leading && unwanted != "" && strings.HasPrefix(text, unwanted) {
			text = text[len(unwanted):]
		}
		for trailing && unwanted != "" && strings.HasSuffix(text, unwanted) {
			text = text[:len(text)-len(unwanted)]
		}
		return value.Text(text)
	}
}

func insert(a *Arguments) value.Value {
	text, start, n := a.Text(0), a.count(1, 0)-1, a.count(2, 0)
	if start < 0 || start >= a.length(text) {
		return value.Text(text)
	} else if n < 0 {
		n = len(text)
	}
	return value.Text(text[:offsetOf(text, start, a.isBinary())] + a.Text(3) + text[offsetOf(text, start+n, a.isBinary()):])
}

func replace(a *Arguments) value.Value {
	text, from, to := a.Text(0), a.Text(1), a.Text(2)
	if from == "" || !a.reserve(int64(len(text)+strings.Count(text, from)*(len(to)-len(from)))) {
		return value.Text(text)
	}
	return value.Text(strings.ReplaceAll(text, from, to))
}

func reverse(a *Arguments) value.Value {
	text := a.Text(0)
	reversed := make([]byte, len(text))
	for text != "" {
		n := offsetOf(text, 1, a.isBinary())
		copy(reversed[len(text)-n:], text[:n])
		text = text[n:]
	}
	return value.Text(encodings.BytesToString(reversed))
}

func pad(a *Arguments, left bool) value.Value {
	text, n, filler := a.Text(0), a.count(1, 0), a.Text(2)
	missing, each := n-a.length(text), a.length(filler)
	switch {
	case n < 0:
		return value.Null
	case missing <= 0:
		return value.Text(a.slice(text, 0, n))
	case filler == "":
		return value.Text("")
	}
	last := a.slice(filler, 0, missing%each)
	bytes := len(text) + missing/each*len(filler) + len(last)
	if !a.reserve(int64(bytes)) {
		return value.Null
	}
	var padded strings.Builder
	padded.Grow(bytes)
	if !left {
		padded.WriteString(text)
	}
	for range missing / each {
		padded.WriteString(filler)
	}
	padded.WriteString(last)
	if left {
		padded.WriteString(text)
	}
	return value.Text(padded.String())
}

func elt(a *Arguments) value.Value {
	if a.values[0].IsNull() {
		return value.Null
	} else if i := a.count(0, 0); i > 0 && i < len(a.values) && !a.values[i].IsNull() {
		return value.Text(a.Text(i))
	}
	return value.Null
}

func joinTexts(a *Arguments, first int, separator string) string {
	texts := make([]string, 0, 8)
	for i := first; i < len(a.values); i++ {
		if !a.values[i].IsNull() {
			texts = append(texts, a.Text(i))
		}
	}
	return strings.Join(texts, separator)
}

func substringIndex(a *Arguments) value.Value {
	s, delimiter, n := a.Text(0), a.Text(1), a.count(2, 0)
	if delimiter == "" || n == 0 {
		return value.Text("")
	}
	start, end := len(s), 0
	for ; n > 0; n-- {
		i := strings.Index(s[end:], delimiter)
		if i < 0 {
			return value.Text(s)
		} else {
			end += i + len(delimiter)
			if n == 1 {
				return value.Text(detach(s[:end-len(delimiter)], s))
			}
		}
	}
	for ; n < 0; n++ {
		if start = strings.LastIndex(s[:start], delimiter); start < 0 {
			return value.Text(s)
		}
	}
	return value.Text(detach(s[start+len(delimiter):], s))
}

func soundex(a *Arguments) value.Value {
	const codes = "01230120022455012623010202"
	var sound []rune
	last := '0'
	for _, r := range a.Text(0) {
		code := '0'
		if 'a' <= r && r <= 'z' {
			r = unicode.ToUpper(r)
		}
		if 'A' <= r && r <= 'Z' {
			code = rune(codes[r-'A'])
		} else if r < 0xC0 {
			continue
		}
		if len(sound) == 0 {
			sound, last = append(sound, r), code
		} else if code != '0' && code != last {
			sound, last = append(sound, code), code
		}
	}
	if len(sound) == 0 {
		return value.Text("")
	}
	return value.Text(string(sound) + "000"[min(len(sound)-1, 3):])
}

var quoting = strings.NewReplacer(`\`, `\\`, `'`, `\'`, "\x00", `\0`, "\x1a", `\Z`)

func quote(a *Arguments) value.Value {
	if a.values[0].IsNull() {
		return value.Text("NULL")
	}
	return value.Text("'" + quoting.Replace(a.Text(0)) + "'")
}

func exportSet(a *Arguments) value.Value {
	set, separator, n := a.bits(0), ",", a.count(4, 64)
	if len(a.values) > 3 {
		separator = a.Text(3)
	}
	if n < 0 || n > 64 {
		n = 64
	}
	words, offAndOn := make([]string, n), [2]string{a.Text(2), a.Text(1)}
	for i := range words {
		words[i] = offAndOn[set>>i&1]
	}
	return value.Text(strings.Join(words, separator))
}

func makeSet(a *Arguments) value.Value {
	if a.values[0].IsNull() {
		return value.Null
	}
	var words []string
	for i, set := 1, a.bits(0); i < len(a.values); i, set = i+1, set>>1 {
		if set&1 != 0 && !a.values[i].IsNull() {
			words = append(words, a.Text(i))
		}
	}
	return value.Text(strings.Join(words, ","))
}
