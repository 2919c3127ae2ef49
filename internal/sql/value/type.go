package value

import "fmt"

// Kind is the name of a type, without its attributes.
type Kind uint8

// The kinds are in groups, whose bounds the methods of Kind rely on. No Kind is stored or sent as its number.
const (
	KindNull Kind = iota // of the literal NULL

	KindInt // TINYINT to BIGINT
	KindYear
	KindBit
	KindDecimal
	KindFloat
	KindDouble

	KindDate
	KindDatetime
	KindTimestamp // its values are instants in UTC, which only an explicit cast shows in a session's zone
	KindTime

	KindEnum // its values are positions among the members, from 1; 0 is the empty string of a lenient write
	KindSet  // its values have a bit for each member
	KindChar
	KindVarChar
	KindText // TINYTEXT to LONGTEXT
	KindBinary
	KindVarBinary
	KindBlob // TINYBLOB to LONGBLOB

	KindJSON     // its bytes are the stored form of a document
	KindGeometry // its bytes are an SRID and then WKB
	KindVector   // its bytes are little-endian floats of 32 bits
)

var kindNames = [...]string{
	"NULL", "INT", "YEAR", "BIT", "DECIMAL", "FLOAT", "DOUBLE", "DATE", "DATETIME", "TIMESTAMP", "TIME",
	"ENUM", "SET", "CHAR", "VARCHAR", "TEXT", "BINARY", "VARBINARY", "BLOB", "JSON", "GEOMETRY", "VECTOR",
}

func (k Kind) String() string { return kindNames[k] }

// IsInteger includes YEAR and BIT.
func (k Kind) IsInteger() bool { return KindInt <= k && k <= KindBit }

// IsExact reports whether k is an integer or a decimal.
func (k Kind) IsExact() bool { return KindInt <= k && k <= KindDecimal }

// IsNumber reports whether k is exact or floating-point.
func (k Kind) IsNumber() bool { return KindInt <= k && k <= KindDouble }

// HasDate reports whether k is DATE, DATETIME or TIMESTAMP.
func (k Kind) HasDate() bool { return KindDate <= k && k <= KindTimestamp }

// IsTemporal reports whether k has a date or is TIME.
func (k Kind) IsTemporal() bool { return KindDate <= k && k <= KindTime }

// HasMembers reports whether k is ENUM or SET.
func (k Kind) HasMembers() bool { return k == KindEnum || k == KindSet }

// HasCollation reports whether k is a string of characters or of bytes, or has members.
func (k Kind) HasCollation() bool { return KindEnum <= k && k <= KindBlob }

// CanBeLarge reports whether a value of this kind may live in a blob, and so have FormBlob.
func (k Kind) CanBeLarge() bool { return KindChar <= k && k <= KindJSON }

// Shape is what a geometry must be. The numbers are those of WKB.
type Shape uint8

const (
	AnyShape Shape = iota
	Point
	LineString
	Polygon
	MultiPoint
	MultiLineString
	MultiPolygon
	GeometryCollection
)

// Type is the whole type of a column or an expression. Nothing else is needed to store, compare or show a value.
//
// An attribute that does not apply to the Kind is zero. So == tells whether two types are the same, and a Type
// can be the key of a map. The zero Type is not that of the literal NULL, which is Nullable.
type Type struct {
	Kind     Kind
	Nullable bool // false only if no value is NULL

	// Bits is the size of an INT, from 8 to 64, or of a BIT, from 1 to 64.
	Bits uint8
	// Unsigned says that an INT, DECIMAL, FLOAT or DOUBLE is never negative.
	Unsigned bool
	// Zerofill says that such a number is shown with zeros in front.
	Zerofill bool
	// Width is the display width of an INT. Only one with Zerofill has a width, and TINYINT(1), which drivers take for BOOLEAN.
	Width uint8

	// Precision is the number of digits of a DECIMAL, or the M of FLOAT(M,D) and DOUBLE(M,D), which bounds what is stored.
	Precision uint8
	// Scale is the number of digits after the point of a DECIMAL, of the seconds of a time, or of a float that is Fixed.
	Scale uint8
	// Fixed says that a FLOAT or a DOUBLE is shown with Scale places, as DOUBLE(5,2) and PI() are.
	Fixed bool
	// HiddenPlaces says that the values of a DECIMAL may have more places than Scale, as those of a quotient do.
	HiddenPlaces bool
	// Unpadded says that a DECIMAL or a TIME is shown with just the places that each value has.
	Unpadded bool

	// Hexadecimal marks the VARBINARY of x'41' and b'1000001', which are strings unless a number is wanted.
	Hexadecimal bool

	// Shape and SRID constrain a GEOMETRY. Any SRID will do unless HasSRID is set.
	Shape   Shape
	HasSRID bool
	SRID    uint32

	// Length is the most characters of a CHAR or a VARCHAR, the most bytes of any other string, or the dimensions of a VECTOR.
	Length uint32
	// Collation is set if the Kind has one. That of a string of bytes is Binary.
	Collation *Collation
	// Members are those of an ENUM or a SET.
	Members Members
}

// Form returns the form of the type's values. Any value may also be NULL, one of a kind
// that CanBeLarge may have FormBlob, and one of KindJSON may have FormDocument.
func (t Type) Form() Form {
	switch k := t.Kind; {
	case k == KindNull:
		return FormNull
	case k == KindInt && !t.Unsigned, k == KindYear:
		return FormInt
	case k.IsInteger(), k.HasMembers():
		return FormUint
	case k == KindDecimal:
		return FormDecimal
	case k.IsNumber():
		return FormFloat
	case k.HasDate():
		return FormDatetime
	case k == KindTime:
		return FormDuration
	}
	return FormBytes
}

// OrNull returns the type that also has NULL, such as that of a column on the inner side of an outer join.
func (t Type) OrNull() Type {
	t.Nullable = true
	return t
}

// IntRange returns the least and the greatest value of an INT or a BIT.
func (t Type) IntRange() (least int64, greatest uint64) {
	if t.Kind != KindInt && t.Kind != KindBit {
		panic(fmt.Sprintf("value: a %s has no range of integers", t.Kind))
	}
	greatest = ^uint64(0) >> (64 - t.Bits)
	if t.Form() == FormUint {
		return 0, greatest
	}
	return -1 << (t.Bits - 1), greatest >> 1
}
