package expr

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/sql/timespan"
)

// kind is a group of types whose values behave alike.
type kind uint8

const (
	kindNull kind = iota
	kindSigned
	kindUnsigned
	kindDecimal
	kindFloat
	kindYear
	kindBit
	kindText
	kindBytes
	kindEnum
	kindSet
	kindDate
	kindMoment // DATETIME and TIMESTAMP
	kindSpan   // TIME
	kindJSON
	kindOpaque // geometries and vectors, which only go-mysql-server looks into
)

// kindsOfTypes goes by the low byte of a type's code in the protocol, since the other bits are flags.
var kindsOfTypes = func() (kinds [256]kind) {
	for i := range kinds {
		kinds[i] = kindOpaque
	}
	for k, codes := range map[kind][]querypb.Type{
		kindNull:     {sqltypes.Null},
		kindSigned:   {sqltypes.Int8, sqltypes.Int16, sqltypes.Int24, sqltypes.Int32, sqltypes.Int64},
		kindUnsigned: {sqltypes.Uint8, sqltypes.Uint16, sqltypes.Uint24, sqltypes.Uint32, sqltypes.Uint64},
		kindDecimal:  {sqltypes.Decimal},
		kindFloat:    {sqltypes.Float32, sqltypes.Float64},
		kindYear:     {sqltypes.Year},
		kindBit:      {sqltypes.Bit},
		kindText:     {sqltypes.Char, sqltypes.VarChar, sqltypes.Text},
		kindBytes:    {sqltypes.Binary, sqltypes.VarBinary, sqltypes.Blob},
		kindEnum:     {sqltypes.Enum},
		kindSet:      {sqltypes.Set},
		kindDate:     {sqltypes.Date},
		kindMoment:   {sqltypes.Datetime, sqltypes.Timestamp},
		kindSpan:     {sqltypes.Time},
		kindJSON:     {sqltypes.TypeJSON},
	} {
		for _, code := range codes {
			kinds[uint8(code)] = k
		}
	}
	return kinds
}()

func kindOf(t sql.Type) kind { return kindsOfTypes[uint8(t.Type())] }

func (k kind) isInteger() bool {
	return k == kindSigned || k == kindUnsigned || k == kindYear || k == kindBit
}
func (k kind) isExact() bool    { return k.isInteger() || k == kindDecimal }
func (k kind) isNumber() bool   { return k.isExact() || k == kindFloat }
func (k kind) hasMembers() bool { return k == kindEnum || k == kindSet }
func (k kind) isString() bool   { return k == kindText || k == kindBytes || k.hasMembers() }
func (k kind) hasDate() bool    { return k == kindDate || k == kindMoment }
func (k kind) isTemporal() bool { return k.hasDate() || k == kindSpan }

func (k kind) is(other kind) bool { return k == other }

// every reports whether all the expressions, leaving out a literal NULL, are of such a kind.
func every(all []Expr, is func(kind) bool) bool {
	return !some(all, func(k kind) bool { return k != kindNull && !is(k) })
}

func some(all []Expr, is func(kind) bool) bool {
	return slices.ContainsFunc(all, func(e Expr) bool { return is(kindOf(e.Type())) })
}

// hexadecimal is the type of x'41' and b'1000001', which are strings unless a number is wanted.
type hexadecimal struct{ sql.StringType }

func isHexadecimal(t sql.Type) bool {
	_, ok := t.(hexadecimal)
	return ok
}

const (
	maxPrecision = types.DecimalTypeMaxPrecision
	maxScale     = types.DecimalTypeMaxScale
)

// decimalTypes has three instances of each DECIMAL. They are alike but for their identity: the
// values of the second may have more places than its scale, as those of a quotient do. For the third, see unpadded.
var decimalTypes = sync.OnceValue(func() *[maxPrecision + 1][maxScale + 1][3]sql.Type {
	var all [maxPrecision + 1][maxScale + 1][3]sql.Type
	for precision := 1; precision <= maxPrecision; precision++ {
		for scale := range min(precision, maxScale) + 1 {
			for i := range 3 {
				all[precision][scale][i] = types.MustCreateColumnDecimalType(uint8(precision), uint8(scale))
			}
		}
	}
	return &all
})

// decimalType returns the nearest DECIMAL with so many digits before and after the point.
func decimalType(whole, scale int, hiddenPlaces bool) sql.Type {
	shown := min(max(scale, 0), maxScale)
	pair := decimalTypes()[min(max(max(whole, 0)+shown, 1), maxPrecision)][shown]
	if hiddenPlaces || scale > maxScale {
		return pair[1]
	}
	return pair[0]
}

// unpadded returns the like of a type whose values are shown with just the places that they have.
func unpadded(d sql.DecimalType) sql.Type { return decimalTypes()[d.Precision()][d.Scale()][2] }

func isUnpadded(t sql.Type) bool {
	d, ok := t.(sql.DecimalType)
	return ok && (t == unpadded(d) || t == longLiteral())
}

func hasHiddenPlaces(t sql.Type) bool {
	d, ok := t.(sql.DecimalType)
	return ok && (t == decimalTypes()[d.Precision()][d.Scale()][1] || t == longLiteral())
}

// SameType is Equals, but tells a decimal that has hidden places from one that has none.
func SameType(a, b sql.Type) bool { return a.Equals(b) && hasHiddenPlaces(a) == hasHiddenPlaces(b) }

// longLiteral is the type of a decimal literal with more places than a DECIMAL can have. It is shown with all of them.
var longLiteral = sync.OnceValue(func() sql.Type { return types.MustCreateColumnDecimalType(maxPrecision, maxScale) })

// scaleOf returns the digits after the point of a decimal, or of the seconds of a time.
func scaleOf(t sql.Type) int {
	switch t := t.(type) {
	case sql.DecimalType:
		return int(t.Scale())
	case sql.DatetimeType:
		if kindOf(t) == kindMoment {
			return t.Precision()
		}
	case timespan.Type:
		return t.Digits
	case types.TimespanType_:
		return timespan.MaxDigits
	}
	return 0
}

// integerBits is the width of each integer type.
func integerBits(t sql.Type) int {
	switch t.Type() {
	case sqltypes.Int8, sqltypes.Uint8:
		return 8
	case sqltypes.Int16, sqltypes.Uint16, sqltypes.Year:
		return 16
	case sqltypes.Int24, sqltypes.Uint24:
		return 24
	case sqltypes.Int32, sqltypes.Uint32:
		return 32
	case sqltypes.Bit:
		return int(t.(types.BitType).NumberOfBits())
	}
	return 64
}

// wholeDigits returns the most digits that an exact number has before its point.
func wholeDigits(e Expr) int {
	t := e.Type()
	if d, ok := t.(sql.DecimalType); ok {
		return int(d.Precision() - d.Scale())
	}
	largest := uint64(math.MaxUint64) >> (64 - integerBits(t))
	if l, ok := e.(*Literal); ok && kindOf(t).isInteger() {
		n, _ := toInteger(l.Value)
		largest = n.abs
	} else if kindOf(t) == kindSigned {
		largest >>= 1
	}
	return len(strconv.FormatUint(largest, 10))
}

// unbounded is the width of a string about whose length nothing is known.
const unbounded = math.MaxInt32

// widthOf returns the most characters that the text of a value has.
func widthOf(e Expr) int {
	t := e.Type()
	fraction := scaleOf(t) + min(scaleOf(t), len("."))
	switch kindOf(t) {
	case kindNull:
		return 0
	case kindSigned, kindDecimal:
		if t == longLiteral() { // it is shown with all the places that parseDecimal keeps
			fraction = len(".") + mostExponent + mostDigits
		}
		return len("-") + max(wholeDigits(e), 1) + fraction
	case kindUnsigned, kindYear, kindBit:
		return wholeDigits(e)
	case kindFloat:
		return len("-0.0000000000000012345678901234567")
	case kindText, kindBytes:
		if text, ok := t.(sql.StringType); ok && types.IsTextBlob(t) {
			return int(min(text.MaxByteLength(), unbounded))
		} else if ok {
			return int(text.MaxCharacterLength())
		}
	case kindEnum:
		return len(slices.MaxFunc(t.(sql.EnumType).Values(), func(a, b string) int { return len(a) - len(b) }))
	case kindSet:
		return len(strings.Join(t.(sql.SetType).Values(), ","))
	case kindDate:
		return len(time.DateOnly)
	case kindMoment:
		return len(time.DateTime) + fraction
	case kindSpan:
		return len("-838:59:59") + fraction
	}
	return unbounded
}

// widthIn is widthOf for the value in a collation. The binary one counts its bytes.
func widthIn(collation sql.CollationID, e Expr) int {
	if collation == sql.Collation_binary {
		return widthOf(e) * int(collationOf(e.Type()).CharacterSet().MaxLength())
	}
	return widthOf(e)
}

// stringType returns the type of strings that have at most so many characters.
func stringType(collation sql.CollationID, width int) sql.StringType {
	const maxVarCharBytes = 65535
	bytes := int64(min(max(width, 0), unbounded)) * collation.CharacterSet().MaxLength()
	if bytes > maxVarCharBytes {
		return types.MustCreateString(sqltypes.Text, min(bytes, types.LongTextBlobMax), collation)
	}
	return types.MustCreateString(sqltypes.VarChar, int64(max(width, 0)), collation)
}

func momentType(digits int) sql.Type { return types.MustCreateDatetimeType(sqltypes.Datetime, digits) }
