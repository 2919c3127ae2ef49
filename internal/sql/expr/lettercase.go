package expr

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"golang.org/x/text/unicode/rangetable"

	"github.com/varvedb/varve/internal/sql/value"
)

// letterCase is upper or lower case, as each source of mappings names it.
type letterCase struct {
	inUnicode int
	inCharset func(encodings.Encoder, rune) rune
	turkish   [2]rune // the one letter that Turkish maps otherwise, and what to
}

var (
	upperCase = letterCase{unicode.UpperCase, encodings.Encoder.UppercaseRune, [2]rune{'i', 'İ'}}
	lowerCase = letterCase{unicode.LowerCase, encodings.Encoder.LowercaseRune, [2]rune{'I', 'ı'}}
)

func isTurkish(collation sql.CollationID) bool {
	return strings.HasSuffix(collation.Name(), "_turkish_ci")
}

// change is UPPER or LOWER. A byte that is no character stays as it is.
func (to letterCase) change(a *Arguments) value.Value {
	text, collation := a.Text(0), a.call.collation
	if a.isBinary() {
		return value.Text(text)
	} else if charset := collation.CharacterSet(); !isHeldAsBytes(charset) && a.Env.Rules != OldTableRules && !fitsIn(charset, value.Text(text)) {
		collation = sql.Collation_utf8mb4_0900_ai_ci // its own knows the cases of its own letters only
	}
	mapping, changed := to.mappingOf(collation), make([]byte, 0, len(text))
	for text != "" {
		c, size := utf8.DecodeRuneInString(text)
		if c == utf8.RuneError {
			changed = append(changed, text[:size]...)
		} else {
			changed = utf8.AppendRune(changed, mapping(c))
		}
		text = text[size:]
	}
	return value.Text(encodings.BytesToString(changed))
}

// mappingOf returns a collation's own mapping. It knows only the letters of its version of Unicode,
// and would not take a later letter, such as a Georgian capital, for equal to the one that it came from.
func (to letterCase) mappingOf(collation sql.CollationID) func(rune) rune {
	inVersion := func(known *unicode.RangeTable) func(rune) rune {
		return func(c rune) rune {
			if other := unicode.To(to.inUnicode, c); c < utf8.RuneSelf || unicode.Is(known, c) && unicode.Is(known, other) {
				return other
			}
			return c
		}
	}
	charset, turkish := collation.CharacterSet(), isTurkish(collation)
	switch {
	case strings.Contains(collation.Name(), "_0900_"):
		return inVersion(rangetable.Assigned("9.0.0"))
	case strings.Contains(collation.Name(), "_520_"):
		return inVersion(rangetable.Assigned("5.2.0"))
	case charset == sql.CharacterSet_utf8mb4:
		charset = sql.CharacterSet_utf8mb3
	}
	encoder := charset.Encoder()
	return func(c rune) rune {
		if turkish && c == to.turkish[0] {
			return to.turkish[1]
		}
		return to.inCharset(encoder, c)
	}
}
