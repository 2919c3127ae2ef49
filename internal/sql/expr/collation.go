package expr

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// coercibility says how readily a string takes on another's collation. The least wins.
type coercibility uint8

const (
	explicit    coercibility = iota // COLLATE
	conflicting                     // made from strings of two collations, neither of which wins
	implicit                        // a column or a user variable
	ofRoutine                       // a routine's variable, @v := x, or a function's JSON: see prevailing
	ofSystem                        // USER() and the like
	coercible                       // a literal
	ofNumber                        // a number or a date, where a string is wanted
	ignorable                       // NULL
)

var coercibilityNames = [...]string{"EXPLICIT", "NONE", "IMPLICIT", "IMPLICIT", "SYSCONST", "COERCIBLE", "NUMERIC", "IGNORABLE"}

// number returns the level as MySQL counts them, which has none between implicit and ofSystem.
func (c coercibility) number() int64 {
	if c >= ofRoutine {
		c--
	}
	return int64(c)
}

// Firmness is the coercibility of a column that no one expression computes, as in a UNION. The zero value is none.
type Firmness struct {
	level coercibility
	isSet bool
}

// FirmnessOf returns that of a column which has the values of some expressions. So literals still yield to a table's column.
func (b *Builder) FirmnessOf(all ...Expr) Firmness {
	level := b.derive(all...).level
	return Firmness{level, level != conflicting}
}

// Yielding returns a call with a literal's coercibility. An old table's expression keeps the collation that it has always had.
func (b *Builder) Yielding(e Expr) Expr {
	c, ok := e.(*call)
	if !ok || b.Rules == OldTableRules {
		return e
	}
	yielding := *c
	yielding.level = coercible
	return &yielding
}

// derivation is the collation of an expression, and how firmly it has it.
type derivation struct {
	collation sql.CollationID
	level     coercibility
}

// collationOf returns the binary collation for whatever is not text.
func collationOf(t sql.Type) sql.CollationID {
	if text, ok := t.(sql.TypeWithCollation); ok {
		return text.Collation()
	} else if kindOf(t) == kindJSON {
		return sql.Collation_utf8mb4_bin
	}
	return sql.Collation_binary
}

func levelOf(e Expr) coercibility {
	if k := kindOf(e.Type()); k == kindNull {
		return ignorable
	} else if k.isNumber() && k != kindBit || k.isTemporal() {
		return ofNumber
	}
	switch e := e.(type) {
	case *Literal:
		return coercible
	case *UserVariable:
		if e.untyped { // in MySQL it is then bytes, and yields to nothing. Its guess of text must not win over bytes here.
			return coercible
		}
	case *Param:
		if e.OfRoutine {
			return ofRoutine
		}
		return coercible
	case *Column:
		if e.Firmness.isSet {
			return e.Firmness.level
		} else if e.Of != nil && kindOf(e.Of.Type()).isString() {
			return levelOf(e.Of)
		}
	case *AssignVariable:
		return min(levelOf(e.Value), ofRoutine)
	case interface{ coercibility() coercibility }:
		return e.coercibility()
	case interface{ Result() Expr }:
		return levelOf(e.Result())
	}
	return implicit
}

// connection returns the collation of a literal.
func (b *Builder) connection() sql.CollationID {
	if b.Collation != sql.Collation_Unspecified && b.Collation.Sorter() != nil {
		return b.Collation
	}
	if b.Ctx != nil && b.Ctx.Session != nil {
		if collation := b.Ctx.GetCollation(); collation != sql.Collation_Unspecified && collation.Sorter() != nil {
			return collation
		}
	}
	return sql.Collation_Default
}

// TextType returns a type of text in the collation of a literal.
func (b *Builder) TextType() sql.Type { return stringType(b.connection(), shortParam) }

// TextCollation returns the collation of a literal, or the default if that is bytes.
func (b *Builder) TextCollation() sql.CollationID {
	if b.connection() == sql.Collation_binary {
		return sql.Collation_utf8mb4_0900_ai_ci
	}
	return b.connection()
}

// derive returns the collation of a string that is made from all the expressions.
func (b *Builder) derive(all ...Expr) derivation {
	common := derivation{sql.Collation_Unspecified, ignorable}
	for _, e := range all {
		if level := levelOf(e); level < ofNumber {
			common = b.prevailing(common, derivation{collationOf(e.Type()), level})
		}
	}
	if common.level == ignorable {
		return derivation{b.connection(), coercible}
	}
	return common
}

// changesFirstString reports whether the result is the first argument with something put in. That argument alone then decides the collation.
func (c *call) changesFirstString() bool {
	switch c.name() {
	case "replace", "insert", "lpad", "rpad":
		return true
	}
	return false
}

// wouldNarrow reports whether e is text of a character set that has all the characters of a collation's, and may have more.
func wouldNarrow(collation sql.CollationID, e Expr) bool {
	own, other := collationOf(e.Type()).CharacterSet(), collation.CharacterSet()
	return isTextIn(own, e) && levelOf(e) < ofNumber && own != other && !isHeldAsBytes(other) &&
		(isHeldAsBytes(own) || other == sql.CharacterSet_ascii)
}

// prevailing applies MySQL's rules to two collations. There a routine's variable ranks with a column, and the two
// are refused if neither wins. Here the variable then yields.
func (b *Builder) prevailing(x, y derivation) derivation {
	if x.level > y.level {
		x, y = y, x
	}
	if x.level == implicit && y.level == ofRoutine && precedence(y.collation) > precedence(x.collation) {
		return y
	} else if x.level < y.level || x.collation == y.collation {
		return x
	}
	rankOfX, rankOfY := b.tieBreak(x), b.tieBreak(y)
	switch {
	case x.level == explicit || rankOfX == rankOfY:
		return derivation{x.collation.CharacterSet().BinaryCollation(), conflicting}
	case rankOfX > rankOfY:
		return x
	}
	return y
}

// tieBreak ranks strings that are equally coercible. MySQL stops at their precedence. Here, of two literals
// or two of a routine's variables, one that is in the connection's collation then gives way.
func (b *Builder) tieBreak(d derivation) int {
	rank := 2 * precedence(d.collation)
	if (d.level == coercible || d.level == ofRoutine) && d.collation != b.connection() {
		rank++
	}
	return rank
}

// precedence ranks bytes first, then the wider character set, then a _bin collation. That of information_schema's names comes last in its set.
func precedence(collation sql.CollationID) int {
	ranks := map[sql.CharacterSetID]int{
		sql.CharacterSet_binary: 5, sql.CharacterSet_utf8mb4: 4, sql.CharacterSet_utf32: 3, sql.CharacterSet_utf16: 2,
		sql.CharacterSet_utf8mb3: 1, sql.CharacterSet_ascii: -1,
	}
	rank := 3 * ranks[collation.CharacterSet()]
	if strings.HasSuffix(collation.Name(), "_bin") {
		rank++
	} else if collation == sql.Collation_utf8mb3_tolower_ci {
		rank--
	}
	return rank
}

// yieldsTo reports whether e is a literal or a routine's variable that takes on the collation of a column of type t.
func yieldsTo(e Expr, t sql.Type) bool {
	level := levelOf(e)
	return level >= coercible || level == ofRoutine && precedence(collationOf(e.Type())) <= precedence(collationOf(t))
}

var errMixedCollations = sqlerr.Code{Number: 1267, State: "HY000"}

// comparingCollation returns the collation in which strings are compared.
func (b *Builder) comparingCollation(operation string, all ...Expr) (sql.CollationID, error) {
	common := b.derive(all...)
	if common.level != conflicting {
		return common.collation, nil
	}
	var names []string
	for _, e := range all[:min(len(all), 3)] {
		names = append(names, fmt.Sprintf("(%s,%s)", collationOf(e.Type()).Name(), coercibilityNames[levelOf(e)]))
	}
	return 0, errMixedCollations.New("Illegal mix of collations %s for operation '%s'", strings.Join(names, " and "), operation)
}

// ComparesLiterals reports whether e compares text in the connection's collation, as no column has a say.
func ComparesLiterals(e Expr) bool {
	return Contains(e, func(part Expr) bool {
		order, _ := textOrderOf(part)
		return order != nil && !slices.ContainsFunc(part.Children(), func(operand Expr) bool { return levelOf(operand) < coercible })
	})
}

// RequireFit refuses e if it makes text of a column's character set from a literal or a placeholder that does not fit that set.
// Whatever else exceeds its set stays whole, and is refused only where it would lose a character: see datum.raw.
func RequireFit(e Expr) error {
	if s, ok := e.(*shared); ok {
		return RequireFit(s.body)
	}
	collation := collationOf(e.Type())
	charset := collation.CharacterSet()
	if kindOf(e.Type()) != kindText || isHeldAsBytes(charset) {
		return nil
	}
	operation, parts := partsOf(e)
	if len(parts) == 0 || !takesFromColumn(charset, e) {
		return nil
	}
	passesOn := operation == "greatest" || operation == "least" || operation == "case" // so that MySQL never looks at bytes
	for _, part := range parts {
		own := collationOf(part.Type())
		if !kindOf(part.Type()).isString() || own.CharacterSet() == charset || own == sql.Collation_binary && passesOn {
			continue
		}
		var v value.Value
		switch part := part.(type) {
		case *Literal:
			v = part.Value
		case *Param:
			v = part.Sample
			if !slices.Contains(part.within, charset) {
				part.within = append(part.within, charset)
			}
		}
		if !fitsIn(charset, v) {
			return errMixedCollations.New("Illegal mix of collations (%s,%s) and (%s,%s) for operation '%s'",
				collation.Name(), coercibilityNames[levelOf(e)], own.Name(), coercibilityNames[levelOf(part)], operation)
		}
	}
	return nil
}

// partsOf returns the operands from which a call or a choice makes its text.
func partsOf(e Expr) (operation string, parts []Expr) {
	switch e := e.(type) {
	case *choice:
		return "case", e.results()
	case *call:
		operation = e.name()
		for i, arg := range e.args {
			if operation == "greatest" || operation == "least" || i < len(e.letters) && e.letters[i] == 'S' && e.collation == collationOf(e.t) {
				parts = append(parts, arg)
			}
		}
	}
	return operation, parts
}

// takesFromColumn reports whether e has a character set because a column does, and would in MySQL too.
func takesFromColumn(charset sql.CharacterSetID, e Expr) bool {
	if !isTextIn(charset, e) {
		return false
	}
	_, deciding := partsOf(e)
	switch e := e.(type) {
	case *Column:
		return true
	case *shared:
		return takesFromColumn(charset, e.body)
	case *call:
		if e.f == coercion || e.changesFirstString() || e.name() == "regexp_replace" {
			deciding = e.args[:1]
		}
	}
	return slices.ContainsFunc(deciding, func(part Expr) bool { return takesFromColumn(charset, part) })
}

// fitsIn reports whether a character set has every character of a value. It has those of what is not a string.
func fitsIn(charset sql.CharacterSetID, v value.Value) bool {
	text, _ := asString(v)
	return !strings.ContainsFunc(text, func(c rune) bool { return c >= utf8.RuneSelf && !holdsCharacter(charset, c) })
}

// CheckCollation refuses a collation for which go-mysql-server has no weights or no encoding.
func CheckCollation(collation sql.CollationID) error {
	if collation.CharacterSet().Encoder() == nil || collation.Sorter() == nil {
		return sqlerr.Unsupported.New("The collation %s is not supported; use one of utf8mb4", collation.Name())
	}
	return nil
}

// Collate returns e COLLATE collation.
func (b *Builder) Collate(e Expr, collation sql.CollationID) (Expr, error) {
	own := b.derive(e).collation.CharacterSet()
	if err := CheckCollation(collation); err != nil {
		return nil, err
	} else if own != collation.CharacterSet() && levelOf(e) < ofNumber {
		return nil, sql.ErrCollationInvalidForCharSet.New(collation.Name(), own.Name())
	}
	c := coerce(e, stringType(collation, widthOf(e)))
	c.level, c.format = explicit, "(%s collate "+collation.Name()+")"
	return c, nil
}
