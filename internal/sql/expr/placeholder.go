package expr

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
)

// This file gives a prepared statement's ? its type, as MySQL 8.4 does. Many drivers send numbers, dates and bytes
// as strings, so the type that a value is sent in says little. The binder finds each placeholder's Context, and then:
//
//  1. A string is read as what the context wants: '20' beside an INT is 20, and '1.5' there is the decimal 1.5.
//  2. A value that the context's type holds is widened to that, as an integer is beside a DOUBLE.
//  3. Any other value overrules its context, as 1.5 does beside an INT. No value of that statement is then widened.

// Placeholder is the part of a Param that only a prepared statement's ? has. A lifted literal keeps its own type.
type Placeholder struct {
	Context
	Overruled bool // some placeholder of its statement overrules its context
	Shown     Showing

	outcome outcome // that the plan was made for
}

// Context is what a statement wants in one place. Its T is nil where any value will do.
type Context struct {
	T    sql.Type
	Role Role
}

// Role is what is done with a value in some place.
type Role uint8

const (
	InCall Role = iota
	InComparison
	InArithmetic // by arithmetic, which takes a date for a number
	InChoice     // by COALESCE or GREATEST
	InBranch     // of IF or CASE, which show a decimal with its own places
	InNullIf     // which is InBranch, but a date stays one, and text that is no time stays text
	InCast       // by something that takes any type, and itself warns of a bad value
	AsSent       // to a column, say, which converts it by its own rules. The type only describes the placeholder.
)

// Showing says whether the value of an IF or a CASE is only shown. MySQL then asks the chosen result for
// its text, so a string that is no number stays as it was sent, as in IF(price IS NULL, ?, price).
type Showing uint8

const (
	ToClient Showing = iota + 1 // which gets only a decimal or a BIT as text
	AsText
)

func (h *Placeholder) staysText() bool {
	wanted := kindOf(h.T)
	return h.Role == InNullIf && wanted.isTemporal() ||
		h.Role.IsBranch() && wanted != kindJSON && (h.Shown == AsText || h.Shown == ToClient && (wanted == kindDecimal || h.isOfColumn()))
}

// IsBranch reports whether the value is passed on as it is, if it is chosen.
func (r Role) IsBranch() bool { return r == InBranch || r == InNullIf }

// outcome is what reading has done with a value.
type outcome uint8

const (
	converted outcome = 1 << iota // by step 1
	widened                       // by step 2
	overrules
	needsCast // the plan converts it, so that a bad value warns only if it is used
)

// fullDecimal is the type of a decimal placeholder. Its values have only the places that they came with.
func fullDecimal() sql.Type { return decimalType(maxPrecision, maxScale, false) }

// ContextOf returns the context that a value of type t makes. It has the widest type of that kind.
func ContextOf(t sql.Type, role Role) Context {
	switch kindOf(t) {
	case kindNull:
		t = nil
	case kindSigned:
		t = types.Int64
	case kindUnsigned:
		t = types.Uint64
	case kindDecimal:
		t = fullDecimal()
	case kindFloat:
		t = types.Float64
	case kindText, kindBytes, kindEnum, kindSet:
		t = stringType(collationOf(t), shortParam)
	case kindMoment:
		t = types.DatetimeMaxPrecision
	case kindSpan:
		t = timespan.Of(timespan.MaxDigits)
	}
	return Context{t, role}
}

// IsOpen reports whether p is a placeholder that has no context yet.
func (p *Param) IsOpen() bool { return p.Placeholder != nil && !p.settled }

// Settle gives an open placeholder its context, and so its type. Nothing may have been built from it.
func (b *Builder) Settle(p *Param, c Context) {
	if !p.IsOpen() {
		return
	} else if !p.Placeholder.Overruled { // or it keeps the one that it had before
		p.Placeholder.Context = c
	}
	x, outcome := p.Placeholder.read(b.Ctx, datum{p.Sample, p.T})
	p.Sample, p.T, p.Placeholder.outcome, p.settled = x.v, x.t, outcome, true
}

// Mention returns what stands for a Param in an expression.
func (b *Builder) Mention(p *Param) Expr {
	b.Settle(p, Context{})
	switch h := p.Placeholder; {
	case h == nil || h.outcome&needsCast == 0:
		return p
	case kindOf(h.T) == kindJSON:
		return b.Convert(p, h.T)
	case kindOf(h.T).isExact():
		c := coerce(p, h.valueType())
		c.f = notANumber
		return c
	default:
		return coerce(p, h.T)
	}
}

// isBadTimeSent reports whether e is the Mention of a placeholder whose value should have been a date or a TIME.
func isBadTimeSent(e Expr) bool {
	c, ok := e.(*call)
	return ok && c.f == castToTime && !c.written && isPlaceholder(c.args[0]) && !c.args[0].Nullable()
}

// notANumber is the coercion, but it also warns of a blank string, so that an empty field fails a strict write.
var notANumber = &Function{Name: "cast", Eval: func(a *Arguments) value.Value {
	const message = "Truncated incorrect %s value: '%.128s'"
	if kindOf(a.call.t) == kindDecimal {
		a.Env.warn(sqlerr.WrongValue.Number, message, "DECIMAL", a.Text(0))
		return asDecimal(a.at(0).exact(nil))
	}
	a.Env.warn(sqlerr.WrongValue.Number, message, "INTEGER", a.Text(0))
	return a.at(0).convert(nil, a.call.t)
}}

// Overrule marks the placeholders of a statement that has been bound, if step 3 changes any. It must then be bound again.
func Overrule(placeholders []Placeholder) (changed bool) {
	var all outcome
	for _, h := range placeholders {
		all |= h.outcome
	}
	if all&overrules == 0 || all&widened == 0 {
		return false
	}
	for i := range placeholders {
		placeholders[i].Overruled = true
	}
	return true
}

// Takes returns the value that p has for one that was given in some type, if the plan is right for that.
func (p *Param) Takes(ctx *sql.Context, v value.Value, t sql.Type) (_ value.Value, changed, ok bool) {
	x, outcome := datum{v, t}, outcome(0)
	if h := p.Placeholder; p.settled {
		if x, outcome = h.read(ctx, x); outcome|converted != h.outcome|converted {
			return value.Null, false, false
		}
	}
	return x.v, outcome&(converted|widened) != 0, SameType(x.t, p.T) && p.Admits(x.v)
}

// valueType is T, unless only a column can have that.
func (c Context) valueType() sql.Type {
	if c.isOfColumn() {
		return types.Uint64
	}
	return c.T
}

// isOfColumn reports whether T is a YEAR or a BIT. MySQL leaves a string beside one unread until a number is wanted.
func (c Context) isOfColumn() bool { return kindOf(c.T) == kindYear || kindOf(c.T) == kindBit }

func (h *Placeholder) read(ctx *sql.Context, x datum) (datum, outcome) {
	switch {
	case h.Role == AsSent:
		return x, 0
	case x.v.IsNull():
		return datum{value.Null, h.typeOfNull()}, 0
	case kindOf(x.t).isString() && (h.T == nil || h.isOfColumn() && h.staysText()):
		return x, 0
	case h.T == nil:
		return datum{x.v, h.withAllPlaces(x)}, overrules
	}
	return h.readInContext(ctx, x)
}

func (h *Placeholder) readInContext(ctx *sql.Context, sent datum) (datum, outcome) {
	x, did := h.convert(ctx, sent)
	becameText := kindOf(sent.t) == kindBytes && kindOf(x.t) == kindText // which counts as widening
	switch {
	case becameText && h.Overruled:
		return sent, 0
	case becameText:
		return x, widened
	case did == needsCast && (h.Role == InCast || h.staysText()):
		return x, 0
	case did == needsCast, kindOf(x.t).isString():
		return x, did
	case !h.holds(kindOf(x.t)):
		if h.Role != InCast {
			did |= overrules
		}
	case !h.Overruled && h.widens(kindOf(x.t)):
		x, did = h.widen(ctx, x), did|widened
	}
	x.t = h.withAllPlaces(x)
	return x, did
}

// typeOfNull keeps COALESCE(n + ?, ?) an integer, though n + NULL is a double.
func (c Context) typeOfNull() sql.Type {
	if c.T == nil || c.Role == InComparison || !kindOf(c.T).isNumber() && !kindOf(c.T).isTemporal() {
		return types.Null
	} else if c.Role.IsBranch() && kindOf(c.T) == kindDecimal {
		return decimalType(maxPrecision, 0, false)
	}
	return c.valueType()
}

// convert is step 1. Its outcome is converted, needsCast or none.
func (c Context) convert(ctx *sql.Context, x datum) (datum, outcome) {
	text, isString := x.asString()
	switch wanted := kindOf(c.T); {
	case wanted.isTemporal() && c.Role == InArithmetic:
		if !isString {
			return x, 0
		} else if n, did := x.asNumberOf(kindSigned); did == converted {
			return n, did
		}
		x, did := c.convertTime(ctx, x)
		return x, did & converted
	case wanted.isTemporal() && !kindOf(x.t).isTemporal():
		return c.convertTime(ctx, x)
	case !isString:
	case wanted.isNumber():
		return c.convertNumber(x)
	case wanted == kindJSON && (c.Role == InChoice || c.Role.IsBranch()) && json.Valid(asBytes(text)):
		return x, needsCast // MySQL passes other text on unparsed, so that stays text
	default:
		return c.convertString(ctx, x, len(text))
	}
	return x, 0
}

func (c Context) convertNumber(x datum) (datum, outcome) {
	n, did := x.asNumberOf(kindOf(c.T))
	switch {
	case did != converted:
	case kindOf(c.T) == kindYear && c.Role == InComparison && n.float(nil) == 0: // it stays text: '00' is 2000, and '0000' is not
		return x, 0
	case c.isOfColumn() && (c.Role == InChoice || c.Role.IsBranch()) && !kindOf(n.t).isInteger():
		return x, needsCast
	}
	return n, did
}

// asNumberOf reads a string, if all of it is a number. It is exact unless a double is wanted.
func (x datum) asNumberOf(wanted kind) (datum, outcome) {
	text, _ := asString(x.v)
	number, rest := cutNumber(strings.Trim(text, blanks))
	if number == "" || rest != "" {
		return x, needsCast
	}
	parse := parseExact
	switch {
	case wanted == kindFloat:
		parse = parseFloat
	case wanted == kindSigned:
		if n, err := strconv.ParseInt(number, 10, 64); err == nil {
			return datum{value.Int(n), types.Int64}, converted
		}
	case wanted.isInteger():
		if n, err := strconv.ParseUint(strings.TrimPrefix(number, "+"), 10, 64); err == nil {
			return datum{value.Uint(n), types.Uint64}, converted
		}
	}
	n, t, err := parse(number)
	if err != nil { // it is too large for any type
		return datum{value.Float(x.float(nil)), types.Float64}, converted
	}
	return datum{n, widestOfScale(t)}, converted
}

// convertTime reads a string or a number as a date or a TIME.
func (c Context) convertTime(ctx *sql.Context, x datum) (datum, outcome) {
	env := &Env{Ctx: ctx, quiet: true}
	if kindOf(c.T) == kindSpan {
		if span, ok, trailing := x.anySpan(env); ok && !trailing && span.Abs() <= timespan.Max && env.refusal == nil {
			return datum{spanValue(span), c.T}, converted
		}
		return x, needsCast
	}
	switch r := x.moment(env); {
	case r.ok && !r.trailing && r.timed:
		return datum{value.Time(r.Time), types.DatetimeMaxPrecision}, converted
	case r.ok && !r.trailing:
		return datum{value.Time(r.Time), types.Date}, converted
	case r.zeroPart && kindOf(x.t).isString(), c.Role == InComparison && (r.ok || r.badDay): // MySQL goes by its parts, which a cast would lose
		return x, 0
	}
	return x, needsCast
}

// convertString takes text for bytes, or bytes for text, whatever they hold.
func (c Context) convertString(ctx *sql.Context, x datum, bytes int) (datum, outcome) {
	switch wanted, sent := kindOf(c.T), kindOf(x.t); {
	case c.Role == InCast:
	case wanted == kindBytes && sent == kindText && c.Role != InComparison: // bytes win a comparison anyway
		env := &Env{Ctx: ctx, quiet: true}
		raw := x.raw(env)
		if env.refusal == nil {
			return datum{value.Text(raw), stringParam(sql.Collation_binary, len(raw))}, converted
		}
	case wanted == kindText && sent == kindBytes && collationOf(c.T).CharacterSet() == sql.CharacterSet_utf8mb4:
		return datum{x.v, stringParam(collationOf(c.T), bytes)}, converted // beside another character set, the plan decodes them
	}
	return x, 0
}

// holds reports whether the context's type stays in force for a value that is no string.
func (c Context) holds(sent kind) bool {
	switch wanted := kindOf(c.T); {
	case wanted == kindYear:
		return sent.isInteger()
	case wanted.isInteger():
		return sent == kindOf(c.valueType())
	case wanted == kindDecimal:
		return sent.isExact()
	case wanted == kindFloat:
		return sent.isNumber()
	case wanted == kindDate:
		return sent == kindDate || sent.isNumber()
	case wanted == kindSpan:
		return sent != kindDate
	default:
		return wanted == kindMoment
	}
}

func (c Context) widens(sent kind) bool {
	wanted := kindOf(c.T)
	return sent != wanted && !wanted.isInteger() && (wanted.isNumber() || sent.isTemporal() && c.Role != InArithmetic && c.Role != InNullIf)
}

func (c Context) widen(ctx *sql.Context, x datum) datum {
	if kindOf(c.T) == kindDecimal {
		return datum{asDecimal(x.exact(nil)), decimalType(maxPrecision, 0, false)}
	}
	return datum{x.convert(&Env{Ctx: ctx, quiet: true}, c.T), c.T}
}

// withAllPlaces returns the type of a time, or of a decimal among numbers, which does not depend on its digits.
func (c Context) withAllPlaces(x datum) sql.Type {
	switch k := kindOf(x.t); {
	case k == kindDecimal && (c.T == nil || c.Role.IsBranch() || hasHiddenPlaces(x.t) || magnitude(x.decimal(nil)) > maxPrecision-maxScale):
	case k == kindDecimal && kindOf(c.T).isNumber(), k.isTemporal():
		return ContextOf(x.t, c.Role).T
	}
	return x.t
}

// countersOfBytes are the functions that count their first argument in bytes if it was sent as bytes, though it is text to all else.
var countersOfBytes = strings.Fields("char_length character_length left right substring substr mid insert lpad rpad reverse repeat ltrim rtrim ord")

// callOnBytes returns nil unless a call is of that kind.
func (b *Builder) callOnBytes(name string, f *Function, args []Expr) (Expr, error) {
	if len(args) == 0 || !wasSentAsBytes(args[0]) || !slices.Contains(countersOfBytes, name) {
		return nil, nil
	}
	text := args[0]
	e, err := b.build(f, append([]Expr{coerce(text, stringType(sql.Collation_binary, widthOf(text)))}, args[1:]...)...)
	if err != nil || kindOf(e.Type()) != kindBytes {
		return e, err
	}
	c := apply(sentBytes, stringType(collationOf(text.Type()), widthOf(e)), e).printedAs("%s")
	c.level = levelOf(text)
	return c, nil
}

var sentBytes = &Function{Name: "sent_bytes", Eval: func(a *Arguments) value.Value { return value.Text(a.Text(0)) }}

func wasSentAsBytes(e Expr) bool {
	switch e := e.(type) {
	case *Param:
		return e.Placeholder != nil && e.Placeholder.outcome == widened && kindOf(e.T) == kindText
	case *choice:
		return e.coalesces && wasSentAsBytes(e.operands[0])
	case *call:
		return e.f == sentBytes
	}
	return false
}

// WithRoom returns the type of a column that later values must fit. If the column is made from a placeholder's string,
// that is one of any length, since the width of such a string's own type only tells plans apart.
func WithRoom(t sql.Type, madeFrom Expr) sql.Type {
	if k := kindOf(t); (k == kindText || k == kindBytes) && madeFrom != nil && Contains(madeFrom, isPlaceholder) && widthOf(madeFrom) >= shortParam {
		return stringType(collationOf(t), unbounded)
	}
	return t
}

func isPlaceholder(e Expr) bool {
	if column, ok := e.(*Column); ok {
		e = column.Of
	}
	p, ok := e.(*Param)
	return ok && p.Placeholder != nil
}

// ForPlaceholder returns the type in which EXECUTE passes a variable. Text takes the collation that the statement was prepared in.
func (b *Builder) ForPlaceholder(t sql.Type) sql.Type {
	if own := collationOf(t); kindOf(t) == kindText && own != b.connection() && own.CharacterSet() == b.connection().CharacterSet() {
		return stringType(b.connection(), widthOf(&Literal{T: t}))
	}
	return t
}
