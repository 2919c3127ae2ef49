package expr

import (
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Bytes that yield to the text beside them, as x'E9' or CHAR(233) does to a column, are read in its character set.
// As in MySQL, that fails if they are no text there.

// mustDecode reports whether a value is bytes that must be decoded to be text in a collation, since all text is held as UTF-8.
func mustDecode(from sql.Type, to sql.CollationID) bool {
	charset := to.CharacterSet()
	return kindOf(from) == kindBytes && !isHeldAsBytes(charset) && charset != sql.CharacterSet_ascii && charset.Encoder() != nil
}

// mustBeRead reports whether e is bytes that must be decoded or checked to be text in a collation. A parameter is not checked,
// since some drivers send every string as bytes.
func mustBeRead(e Expr, collation sql.CollationID) bool {
	_, isParam := e.(*Param)
	_, isLiteral := e.(*Literal)
	mayBeInvalid := kindOf(e.Type()) == kindBytes && !isParam && (!isLiteral || isRawLiteral(e))
	return mayBeInvalid && collation != sql.Collation_binary || mustDecode(e.Type(), collation)
}

// decodedFor returns an argument as a function that works in a collation must read it.
func decodedFor(collation sql.CollationID, e Expr) Expr {
	if !mustBeRead(e, collation) {
		return e
	}
	return inCollation(e, collation)
}

// decodeIfValid leaves bytes as they are if they are no text in the character set. In latin1 any bytes are.
func decodeIfValid(charset sql.CharacterSetID, raw string) string {
	if text, ok := decodeFrom(charset, raw); ok {
		return text
	}
	return raw
}

// asTextIn returns bytes as text in a collation, or else as they are.
func (x datum) asTextIn(collation sql.CollationID) (text string, valid bool) {
	raw := x.text()
	if !mustDecode(x.t, collation) {
		return raw, utf8.ValidString(raw)
	} else if text, valid = decodeFrom(collation.CharacterSet(), raw); !valid {
		return raw, false
	}
	return text, true
}

var errCannotConvert = sqlerr.Code{Number: 3854, State: "HY000"}

// bytesAsText is the coercion. An old table must be able to compute again what it has kept, so there the failure is a bad value, which fails only a strict write.
func (a *Arguments) bytesAsText() string {
	const message = "Cannot convert string x'%.32X' from binary to %s"
	collation := collationOf(a.call.t)
	text, valid := a.at(0).asTextIn(collation)
	switch {
	case valid:
	case a.Env.Rules == OldTableRules:
		a.Env.warn(errCannotConvert.Number, message, text, collation.CharacterSet().Name())
	default:
		a.Fail(errCannotConvert.New(message, text, collation.CharacterSet().Name()))
	}
	return text
}

// isRawLiteral reports whether e is a literal of bytes that are not UTF-8.
func isRawLiteral(e Expr) bool {
	l, ok := e.(*Literal)
	if !ok {
		return false
	}
	raw, ok := asString(l.Value)
	return ok && kindOf(l.T) == kindBytes && !utf8.ValidString(raw)
}

// spellsNoText returns the test for a raw literal that is no text in a collation.
func spellsNoText(collation sql.CollationID) func(Expr) bool {
	return func(e Expr) bool {
		if !isRawLiteral(e) {
			return false
		}
		_, valid := datum{e.(*Literal).Value, e.Type()}.asTextIn(collation)
		return !valid
	}
}

// computesBytesFor reports whether e is a call, as of UNHEX, whose bytes a collation of UTF-8 can take as they are.
func computesBytesFor(collation sql.CollationID, e Expr) bool {
	_, isCall := e.(*call)
	return isCall && kindOf(e.Type()) == kindBytes && isHeldAsBytes(collation.CharacterSet()) && !Contains(e, isRawLiteral)
}

// bytesReadAsText returns the operand of a coercion from bytes to text, or nil if e is anything else.
func bytesReadAsText(e Expr) Expr {
	if c, ok := e.(*call); ok && c.f == coercion && kindOf(c.t) == kindText && kindOf(c.args[0].Type()) == kindBytes {
		return c.args[0]
	}
	return nil
}

// DecodesLiteral reports whether e takes for text, outside latin1, a literal that is not UTF-8. Builds before version.DecodedLiterals went by its bytes.
func DecodesLiteral(e Expr) bool {
	return Contains(e, func(part Expr) bool {
		operand := bytesReadAsText(part)
		return operand != nil && collationOf(part.Type()).CharacterSet() != sql.CharacterSet_latin1 && Contains(operand, isRawLiteral)
	})
}
