package expr

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
)

// unchangedFunctions are those that applications commonly index, and that answer as in the previous release.
// One whose answer is corrected must be taken out until the release after.
var unchangedFunctions = append(strings.Fields(`concat concat_ws left right substring substring_index
	replace reverse length char_length md5 sha1 sha2 crc32 unhex date year month abs trim ltrim rtrim`), numberKeepers...)

// A document's text has changed in one way: the previous release wrote 1234567890123456.5 as 1.2345678901234565e15, and so
// every number that has 16 digits and a fraction. After the numberKeepers, a value still shows that it has come from one.
var numberKeepers = strings.Fields("cast cast_decimal cast_unsigned lower upper json_extract json_unquote json_value json_length")

func isOfJSON(e Expr) bool { return kindOf(e.Type()) == kindJSON }

// IsUnchanged reports whether one of a table's expressions is known to give a column of a type, in every row, the value that
// the previous release gave it, but for those that Respelled finds. What it leaves out may be unchanged too.
func IsUnchanged(e Expr, column sql.Type) bool {
	if isStoredOtherwise(e.Type(), column) || slices.ContainsFunc(e.Children(), func(part Expr) bool { return Contains(part, isRecased) }) ||
		isRecased(e) && !recasesOnlyBeyondASCII(collationOf(e.Type()), collationOf(column)) {
		return false
	}
	isBytes := func(e Expr) bool { return kindOf(e.Type()) == kindBytes }
	functions, readsDocument := unchangedFunctions, Contains(e, isOfJSON)
	if readsDocument {
		functions = numberKeepers
	}
	return !Contains(e, func(e Expr) bool {
		if kindOf(e.Type()) == kindFloat || scaleOf(e.Type()) == maxScale || slices.ContainsFunc(e.Children(), func(part Expr) bool { return isBytes(part) || parsesSpan(part.Type(), e.Type()) }) {
			return true
		}
		switch e := e.(type) {
		case *Column, *Literal, *placeholder, *once, *shared:
			return false
		case *call:
			return e.keptFromOthers || !slices.Contains(functions, e.name()) && !strings.HasPrefix(e.name(), "cast_string")
		case *Like:
			return readsDocument || e.mayHaveChanged()
		case *choice:
			return readsDocument || e.isNumbers || isUnpadded(e.t)
		}
		return readsDocument || !isOperator(e)
	})
}

// mayHaveChanged finds a pattern that may be beyond ASCII (see matches), and an escape that was also a wildcard.
func (l *Like) mayHaveChanged() bool {
	pattern, isLiteral := l.Pattern.(*Literal)
	return !isLiteral || isBeyondASCII(pattern.Value) || strings.ContainsAny(l.matcher.escape, "%_")
}

// parsesSpan finds text that becomes a TIME, which is now read otherwise if it has nanoseconds or an exponent.
func parsesSpan(from, to sql.Type) bool {
	return kindOf(to) == kindSpan && (kindOf(from).isString() || kindOf(from) == kindJSON)
}

// isStoredOtherwise finds a time that may now be rounded into the next day, and a BIT that now gives its digits.
func isStoredOtherwise(from, to sql.Type) bool {
	return parsesSpan(from, to) || kindOf(to) == kindDate && (!kindOf(from).isTemporal() || hasFractionOfSecond(from)) || kindOf(from) == kindBit && kindOf(to).isString()
}

// isRecased reports whether e is an UPPER or a LOWER that the previous release computed without regard to its collation.
func isRecased(e Expr) bool {
	c, ok := e.(*call)
	return ok && (c.name() == "upper" || c.name() == "lower") &&
		(c.collation.CharacterSet() == sql.CharacterSet_utf8mb4 || isTurkish(c.collation) || strings.Contains(c.collation.Name(), "_520_"))
}

// recasesOnlyBeyondASCII reports whether, in each collation, no letter whose case has changed is ASCII or equals it.
func recasesOnlyBeyondASCII(collations ...sql.CollationID) bool {
	return !slices.ContainsFunc(collations, func(c sql.CollationID) bool {
		return !strings.Contains(c.Name(), "_0900_") && c != sql.Collation_utf8mb4_general_ci && c != sql.Collation_utf8mb4_bin && c != sql.Collation_binary
	})
}

func isBeyondASCII(v value.Value) bool { return !fitsIn(sql.CharacterSet_ascii, v) }

var (
	// A collation may take other characters for digits, or pass over them.
	respelledNumber = regexp.MustCompile(`(?s)\d{16}\.\d|\d\.\d{16}|\pN.*[^ -~]|[^ -~].*\pN|[^\d\PN]`)
	startOfNumber   = regexp.MustCompile(`(^|[ \[])-?\d[\d.]* *$`)
)

// Respelled returns a test for the values of a generated column in place of which the previous release may have computed
// another, or which it may have computed in place of another. It is nil if there is none. The expression must be IsUnchanged.
func Respelled(e Expr, column sql.Type) func(v any) bool {
	hasNumber := respelledNumbers(e, column)
	if !isRecased(e) {
		return hasNumber
	}
	return func(v any) bool { return isBeyondASCII(row.Unbox(v)) || hasNumber != nil && hasNumber(v) }
}

func respelledNumbers(e Expr, column sql.Type) func(v any) bool {
	if !Contains(e, isOfJSON) {
		return nil
	}
	room, parsesInteger := roomIn(column), false
	Contains(e, func(e Expr) bool {
		if Contains(e, isOfJSON) {
			room = min(room, roomIn(e.Type()))
			c, isCall := e.(*call)
			wrapped := isCall && c.f == coercion && kindOf(c.t) == kindSigned // a double from 2^63 up
			parsesInteger = parsesInteger || wrapped || (kindOf(e.Type()) == kindSigned || kindOf(e.Type()) == kindUnsigned) && !isOfJSON(e.Children()[0])
		}
		return false
	})
	if _, isText := column.(sql.StringType); !isText && !parsesInteger {
		return nil
	}
	return func(v any) bool {
		text := fmt.Sprint(v)
		if raw, ok := v.([]byte); ok {
			text = string(raw)
		}
		if parsesInteger { // that stops at the point, and a lenient write then stores the end of the column's range
			n, err := strconv.ParseUint(strings.TrimPrefix(text, "-"), 10, 64)
			return err != nil || n >= 1e15 || n&(n+1) == 0 || n&(n-1) == 0
		}
		return v == nil || respelledNumber.MatchString(text) || int64(len(text)) >= room && startOfNumber.MatchString(text)
	}
}

// roomIn returns the number of characters at which a lenient write cuts text short.
func roomIn(t sql.Type) int64 {
	if text, ok := t.(sql.StringType); ok {
		return text.MaxCharacterLength()
	}
	return math.MaxInt64
}
