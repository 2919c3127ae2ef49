package expr

import (
	"cmp"
	"math"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/value/keypart"
	"github.com/varvedb/varve/internal/sql/zone"
)

// Order compares values. Two values compare equal exactly when their keys are the same
// bytes, and keys sort as the values do, with NULL first. No key is a prefix of another,
// so the keys of several values can be joined, and inverted for a descending order.
type Order interface {
	// Compare takes no NULL.
	Compare(env *Env, a, b value.Value) (int, error)
	AppendKey(env *Env, dst []byte, v value.Value) ([]byte, error)
}

// OrderOf returns the order in which ORDER BY, GROUP BY and DISTINCT see values of a type.
func OrderOf(t sql.Type) Order {
	switch kindOf(t) {
	case kindDecimal:
		return decimalOrder{}
	case kindFloat:
		return floatOrder{}
	case kindText, kindBytes, kindOpaque:
		return stringOrderOf(collationOf(t))
	case kindDate, kindMoment, kindSpan:
		if types.IsTimestampType(t) {
			return instantOrder{}
		}
		return timeOrder{}
	case kindJSON:
		return documentOrder{}
	}
	return integerOrder{}
}

func errMisordered(order Order, a, b value.Value) error {
	return sqlerr.Internal.New("%T cannot compare values of the forms %s and %s", order, a.Form(), b.Form())
}

// integerOrder takes integers of either sign.
type integerOrder struct{}

func (o integerOrder) Compare(_ *Env, a, b value.Value) (int, error) {
	x, isX := toInteger(a)
	y, isY := toInteger(b)
	if !isX || !isY {
		return 0, errMisordered(o, a, b)
	}
	return x.compare(y), nil
}

func (o integerOrder) AppendKey(_ *Env, dst []byte, v value.Value) ([]byte, error) {
	switch v.Form() {
	case value.FormInt:
		return keypart.AppendInt(dst, v.Int()), nil
	case value.FormUint:
		return keypart.AppendUint(dst, v.Uint()), nil
	case value.FormNull:
		return append(dst, keypart.Null), nil
	}
	return nil, errMisordered(o, v, v)
}

// decimalOrder takes integers too.
type decimalOrder struct{}

func (decimalOrder) Compare(env *Env, a, b value.Value) (int, error) {
	if max(a.Form(), b.Form()) > value.FormDecimal {
		a, b = bare(a).exact(env), bare(b).exact(env)
	}
	return value.CompareExact(a, b), nil
}

var decimalKeys = &value.Type{Kind: value.KindDecimal}

func (decimalOrder) AppendKey(env *Env, dst []byte, v value.Value) ([]byte, error) {
	if !v.IsNull() {
		v = bare(v).exact(env)
	}
	return value.AppendKey(dst, decimalKeys, v, 0), nil
}

type floatOrder struct{}

func (floatOrder) Compare(env *Env, a, b value.Value) (int, error) {
	return cmp.Compare(datum{a, types.Null}.float(env), datum{b, types.Null}.float(env)), nil
}

func (floatOrder) AppendKey(env *Env, dst []byte, v value.Value) ([]byte, error) {
	if v.IsNull() {
		return append(dst, keypart.Null), nil
	}
	return keypart.AppendFloat(dst, bare(v).float(env)), nil
}

// timeOrder takes either dates, with or without a time, or TIMEs.
type timeOrder struct{}

// ticks returns a number that has a time's order.
func ticks(v value.Value) (int64, bool) {
	switch v.Form() {
	case value.FormDatetime:
		return v.Ticks(), true
	case value.FormDuration:
		return v.Micros(), true
	}
	return 0, false
}

func (o timeOrder) Compare(_ *Env, a, b value.Value) (int, error) {
	x, isX := ticks(a)
	y, isY := ticks(b)
	if !isX || !isY {
		return 0, errMisordered(o, a, b)
	}
	return cmp.Compare(x, y), nil
}

func (o timeOrder) AppendKey(_ *Env, dst []byte, v value.Value) ([]byte, error) {
	if n, ok := ticks(v); ok {
		return keypart.AppendInt(dst, n), nil
	} else if v.IsNull() {
		return append(dst, keypart.Null), nil
	}
	return nil, errMisordered(o, v, v)
}

// instantOrder is that of a TIMESTAMP, and of an index on one. When clocks are set back, two
// instants read alike. A comparison goes by the readings, as in MySQL, but a sort or a group does not.
type instantOrder struct{}

func instantOf(env *Env, v value.Value) value.Value {
	if clock, ok := asTime(v); ok && !isZeroDate(clock) {
		if z := zone.Of(env.Ctx); z != nil {
			return value.Time(z.Instant(clock))
		}
	}
	return v
}

func (instantOrder) Compare(env *Env, a, b value.Value) (int, error) {
	return timeOrder{}.Compare(env, instantOf(env, a), instantOf(env, b))
}

func (instantOrder) AppendKey(env *Env, dst []byte, v value.Value) ([]byte, error) {
	return timeOrder{}.AppendKey(env, dst, instantOf(env, v))
}

// stringOrder is that of a collation. It agrees with the keys of an index.
type stringOrder struct {
	keys     value.Weights
	whole    *sortkey.Collation // nil if each character has one weight
	sorter   sql.CollationSorter
	ascii    [utf8.RuneSelf]uint32 // the commonest weights, as the sorter looks each up in a map
	pads     bool
	bytewise bool // the weights are in the order of the bytes
	lumps    bool // all characters above U+FFFF have one weight

	charset sql.CharacterSetID
	exact   *stringOrder // see in
}

var stringOrders sync.Map // by collation

func stringOrderOf(collation sql.CollationID) *stringOrder {
	known, ok := stringOrders.Load(collation)
	if !ok {
		o := newStringOrder(collation, collation.Sorter())
		if charset := collation.CharacterSet(); charset.MaxLength() == 1 && !o.bytewise {
			ignoresCase := strings.HasSuffix(collation.Name(), "_ci")
			o.exact = newStringOrder(collation, func(c rune) int32 {
				weight := o.sorter(c)
				if weight != math.MaxInt32 || c < utf8.RuneSelf || holdsCharacter(charset, c) {
					return weight
				} else if ignoresCase {
					c = unicode.ToUpper(c)
				}
				return math.MinInt32 + c // which is above the rest, as weights are taken for unsigned
			})
		}
		known, _ = stringOrders.LoadOrStore(collation, o)
	}
	return known.(*stringOrder)
}

func newStringOrder(collation sql.CollationID, sorter sql.CollationSorter) *stringOrder {
	t := stringType(collation, unbounded)
	keys, _ := sortkey.For(t)
	o := &stringOrder{whole: sortkey.WholeStrings(t), sorter: sorter, pads: sortkey.Pads(t), bytewise: collation == sql.Collation_binary}
	o.charset, o.keys = collation.CharacterSet(), keys.WeighedBy(sorter).Weights()
	o.lumps = sorter(0x10000) == sorter(0x10001)
	for c := range o.ascii {
		o.ascii[c] = uint32(sorter(rune(c)))
	}
	return o
}

// in returns the order for comparing computed text. A collation gives one weight to all the characters that its set lacks, so
// UNION would drop one such text for another. The exact order tells them apart, and is the same for all that a column can hold.
func (o *stringOrder) in(env *Env) *stringOrder {
	if o.exact == nil || env.Rules == OldTableRules {
		return o
	}
	return o.exact
}

func fetchString(env *Env, v value.Value) (string, error) {
	if s, ok := asString(v); ok {
		return s, nil
	}
	return Text(env, v, types.LongBlob)
}

func (o *stringOrder) Compare(env *Env, a, b value.Value) (int, error) {
	if a.Form() == value.FormBytes && b.Form() == value.FormBytes {
		return o.in(env).compare(a.Text(), b.Text()), nil
	}
	x, err := fetchString(env, a)
	if err != nil {
		return 0, err
	}
	y, err := fetchString(env, b)
	return o.in(env).compare(x, y), err
}

func (o *stringOrder) compare(x, y string) int {
	if o.bytewise || x == y {
		return strings.Compare(x, y)
	} else if o.whole != nil {
		return o.whole.Compare(x, y)
	}
	for x != "" && y != "" && x[0]|y[0] < utf8.RuneSelf && o.ascii[x[0]] == o.ascii[y[0]] {
		x, y = x[1:], y[1:]
	}
	for x != "" || y != "" {
		if !o.pads && (x == "" || y == "") {
			return cmp.Compare(len(x), len(y))
		}
		var first, second rune
		first, x = cutOrPad(x)
		second, y = cutOrPad(y)
		if first != second && o.weigh(first) != o.weigh(second) {
			return cmp.Compare(o.weigh(first), o.weigh(second))
		}
	}
	return 0
}

// cutOrPad splits text after its first character, which is a space if it has none.
func cutOrPad(text string) (first rune, rest string) {
	if text == "" {
		return ' ', ""
	}
	first, size := utf8.DecodeRuneInString(text)
	return first, text[size:]
}

// alike reports whether two characters match, each by itself, so that 'ß' is not like 'ss'.
func (o *stringOrder) alike(a, b rune) bool {
	if a == b || o.weigh(a) != o.weigh(b) {
		return a == b
	}
	// The weight of a space is also that of the characters which some collations ignore.
	return o.whole == nil || o.weigh(a) != o.weigh(' ') || o.whole.Alike(string(a), string(b))
}

// diverge orders any two strings that begin with two characters, or returns 0 if that depends on what follows.
func (o *stringOrder) diverge(a, b rune) int {
	if o.whole != nil {
		return o.whole.Diverge(a, b)
	}
	return cmp.Compare(o.weigh(a), o.weigh(b))
}

// weigh returns the rank of a character among single characters.
func (o *stringOrder) weigh(c rune) uint32 {
	if c < utf8.RuneSelf {
		return o.ascii[c]
	}
	return uint32(o.sorter(c))
}

func (o *stringOrder) AppendKey(env *Env, dst []byte, v value.Value) ([]byte, error) {
	if v.IsNull() {
		return append(dst, sortkey.BelowNull...), nil
	}
	text, err := fetchString(env, v)
	if err == nil && o.whole != nil {
		err = env.afford(o.whole.KeyBytes(text))
	} else if err == nil {
		err = env.afford(3 * int64(len(text)))
	}
	if err != nil {
		return nil, err
	}
	return o.in(env).keys.AppendKey(dst, text, 0), nil
}

type documentOrder struct{}

func (o documentOrder) Compare(env *Env, a, b value.Value) (int, error) {
	x, err := o.open(env, a)
	if err != nil {
		return 0, err
	}
	y, err := o.open(env, b)
	if err != nil {
		return 0, err
	}
	return document.Compare(x, y), nil
}

func (o documentOrder) AppendKey(env *Env, dst []byte, v value.Value) ([]byte, error) {
	doc, err := o.open(env, v)
	if err != nil || v.IsNull() {
		return append(dst, sortkey.BelowNull...), err
	}
	return document.AppendKey(append(dst, sortkey.AboveNull...), doc), nil
}

// open returns the document of a value, once there is room for its key.
func (documentOrder) open(env *Env, v value.Value) (any, error) {
	v, err := fetchDocument(env, v)
	if err == nil {
		err = env.afford(ValueBytes(v))
	}
	doc, _ := row.DocumentOf(v)
	return doc, err
}
