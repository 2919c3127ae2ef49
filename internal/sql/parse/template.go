package parse

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/vitess/go/sqltypes"
)

// template replaces a statement's constants with placeholders, wherever that cannot change its
// meaning. It leaves those that name a result's columns or say how to group or sort. A
// placeholder where the grammar has none makes a template that does not parse, and is not used.
func template(text string, tokens []Token) (_ string, args []sqltypes.Value) {
	var out strings.Builder
	out.Grow(len(text))
	done, isCall := tokens[0].Start, callsOwnProcedure(tokens) && !slices.ContainsFunc(tokens[3:], func(t Token) bool { return t.Is("(") })
	for i := range tokens {
		t := &tokens[i]
		if t.Kind != String && t.Kind != Number || t.named || t.clause == inOther && !(isCall && isWholeArgument(tokens, i)) || standsOnlyForItself(tokens, i) {
			continue
		}
		if v, ok := constantOf(*t); ok {
			if args == nil {
				args = make([]sqltypes.Value, 0, min(8, (len(tokens)-i+1)/2)) // no two constants are adjacent
			}
			out.WriteString(text[done:t.Start])
			out.WriteByte('?')
			done, args = t.End(), append(args, v)
		}
	}
	out.WriteString(text[done:tokens[len(tokens)-1].End()])
	return out.String(), args
}

// isWholeArgument reports whether a token is by itself an argument of a CALL, none of whose arguments has parentheses.
func isWholeArgument(tokens []Token, i int) bool {
	return tokens[i-1].Is("(", ",") && i+1 < len(tokens) && tokens[i+1].Is(",", ")")
}

// standsOnlyForItself reports whether a literal is part of the syntax around it, as in
// _binary'x', DATE '2027-01-04', 'a' 'b' and NOW(6). It is never the first token.
func standsOnlyForItself(tokens []Token, i int) bool {
	before := tokens[i-1]
	switch {
	case before.Kind == Word:
		return before.Text[0] == '_' || before.End() == tokens[i].Start || before.Is("n", "date", "time", "timestamp", "escape", "collate", "of", "using")
	case before.Kind == String || i+1 < len(tokens) && tokens[i+1].Kind == String:
		return true
	case before.Is("(") && i > 1:
		return tokens[i-2].Is("now", "current_timestamp", "char", "binary", "decimal", "datetime", "time")
	case before.Is(",") && i > 3:
		return tokens[i-4].Is("decimal")
	}
	return before.Is("->", "->>")
}

func constantOf(t Token) (sqltypes.Value, bool) {
	const maxDigits = 18 // any more may not fit an int64
	switch {
	case t.Kind == String:
		text := t.Value()
		return sqltypes.NewVarChar(text), utf8.ValidString(text)
	case len(t.Text) > maxDigits || strings.ContainsAny(t.Text, "eE") || t.Text[0] == '.' || t.Text[len(t.Text)-1] == '.':
		return sqltypes.NULL, false
	case strings.Contains(t.Text, "."):
		return sqltypes.MakeTrusted(sqltypes.Decimal, []byte(t.Text)), true
	}
	return sqltypes.MakeTrusted(sqltypes.Int64, []byte(t.Text)), true
}
