package expr

import (
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// Aggregate is an aggregate function with its arguments. The executor evaluates those,
// applies DISTINCT and ORDER BY, and hands the values to an Accumulator.
type Aggregate struct {
	Name string // in lower case
	Args []Expr // none for COUNT(*)
	T    sql.Type
	Null bool

	Separator string   // of GROUP_CONCAT
	Members   sql.Type // for the MIN or MAX of an ENUM or a SET column, the type of that
}

// Accumulator computes an aggregate over one group.
type Accumulator interface {
	// Add takes the arguments' values for one row, NULLs too. It does not keep the slice.
	Add(env *Env, args []value.Value) error
	// Result may be asked for between calls of Add, as a window does.
	Result(env *Env) (value.Value, error)
	// Bytes estimates the memory that it holds.
	Bytes() int64
}

// Remover is an Accumulator that can take back a row exactly, as a sliding window needs.
type Remover interface {
	Remove(env *Env, args []value.Value) error
}

// aggregateFunction is a line in the table of aggregates.
type aggregateFunction struct {
	least, most int // arguments
	// settle sets the type, and coerces the arguments.
	settle func(*Builder, *Aggregate)
	start  func(*Aggregate) Accumulator
}

var aggregates = map[string]aggregateFunction{
	"count":          {0, math.MaxInt, settleCount, func(*Aggregate) Accumulator { return new(counter) }},
	"sum":            {1, 1, settleTotal, newTotal},
	"avg":            {1, 1, settleTotal, newTotal},
	"min":            {1, 1, settleExtreme, newExtreme(-1)},
	"max":            {1, 1, settleExtreme, newExtreme(1)},
	"any_value":      {1, 1, settleExtreme, newExtreme(0)},
	"bit_and":        {1, 1, settleBits, newBitFold("&", math.MaxUint64)},
	"bit_or":         {1, 1, settleBits, newBitFold("|", 0)},
	"bit_xor":        {1, 1, settleBits, newBitFold("^", 0)},
	"std":            {1, 1, settleSpread, newSpread(0, true)},
	"stddev":         {1, 1, settleSpread, newSpread(0, true)},
	"stddev_pop":     {1, 1, settleSpread, newSpread(0, true)},
	"stddev_samp":    {1, 1, settleSpread, newSpread(1, true)},
	"variance":       {1, 1, settleSpread, newSpread(0, false)},
	"var_pop":        {1, 1, settleSpread, newSpread(0, false)},
	"var_samp":       {1, 1, settleSpread, newSpread(1, false)},
	"group_concat":   {1, math.MaxInt, settleConcat, func(a *Aggregate) Accumulator { return &concatenation{of: a} }},
	"json_arrayagg":  {1, 1, settleDocument, func(a *Aggregate) Accumulator { return &collection{of: a} }},
	"json_objectagg": {2, 2, settleDocument, func(a *Aggregate) Accumulator { return &collection{of: a} }},
}

// IsAggregate reports whether a name, in lower case, is that of an aggregate function.
func IsAggregate(name string) bool {
	_, ok := aggregates[name]
	return ok
}

// Aggregate returns an aggregate function, with its arguments coerced.
func (b *Builder) Aggregate(name string, args []Expr) (*Aggregate, error) {
	f, ok := aggregates[name]
	if !ok {
		return nil, errUnknownFunction.New("FUNCTION %.64s does not exist", name)
	} else if len(args) < f.least || len(args) > f.most {
		return nil, errArgumentCount.New("Incorrect parameter count in the call to native function '%s'", name)
	} else if strings.HasPrefix(name, "bit_") && isBinaryString(args[0]) {
		return nil, sqlerr.Unsupported.New("%s is not supported on binary strings; use CONV(HEX(...), 16, 10)", strings.ToUpper(name))
	}
	a := &Aggregate{Name: name, Args: slices.Clone(args), Null: true, Separator: ","}
	for i := 0; name == "group_concat" && i < len(args); i++ {
		a.Args[i] = b.asColumnsText(args[i])
	}
	f.settle(b, a)
	return a, nil
}

// Describe completes the column that holds the aggregate's result.
func (a *Aggregate) Describe(c *Column, hasGroupBy bool) {
	c.Computed, c.Padding, c.Extreme, c.isAverage = true, a.Padding(), a.Members, a.Name == "avg"
	if a.Name == "min" || a.Name == "max" {
		c.Of, c.ofAllRows = a.Args[0], !hasGroupBy
	} else if a.Name == "group_concat" && !slices.ContainsFunc(a.Args, func(e Expr) bool { return levelOf(e) < coercible }) {
		c.Firmness = Firmness{coercible, true}
	}
	c.isAggregate = true
}

// NewAccumulator returns the accumulator of an empty group.
func (a *Aggregate) NewAccumulator() Accumulator { return aggregates[a.Name].start(a) }

func settleCount(_ *Builder, a *Aggregate) {
	a.T, a.Null = types.Int64, false
	for i, e := range a.Args {
		a.Args[i] = Shown(e) // for DISTINCT
	}
}

type counter int64

func (c *counter) Add(_ *Env, args []value.Value) error {
	if !slices.ContainsFunc(args, value.Value.IsNull) {
		*c++
	}
	return nil
}

func (c *counter) Remove(_ *Env, args []value.Value) error {
	if !slices.ContainsFunc(args, value.Value.IsNull) {
		*c--
	}
	return nil
}

func (c *counter) Result(*Env) (value.Value, error) { return value.Int(int64(*c)), nil }
func (c *counter) Bytes() int64                     { return cellBytes }

func settleTotal(_ *Builder, a *Aggregate) {
	const digitsOfCount = 22
	term := numeric(a.Args[0])
	switch t := term.Type(); {
	case kindOf(t) == kindFloat:
		a.T = types.Float64
	case a.Name == "avg":
		a.T = decimalType(wholeDigits(term), scaleOf(t)+quotientDigits, true)
	default:
		a.T = decimalType(wholeDigits(term)+digitsOfCount, scaleOf(t), hasHiddenPlaces(t))
	}
	a.Args[0] = term
}

// total is SUM or AVG. Exact terms give an exact result.
type total struct {
	of      *Aggregate
	count   int64
	exact   value.Sum
	inexact float64
}

func newTotal(a *Aggregate) Accumulator {
	if kindOf(a.T) == kindFloat || hasHiddenPlaces(a.Args[0].Type()) {
		return &total{of: a}
	}
	return &fixedTotal{total{of: a}}
}

// fixedTotal is a total of terms that all have the same places, so that one leaves no trace once it is removed.
type fixedTotal struct{ total }

func (t *fixedTotal) Remove(_ *Env, args []value.Value) error {
	if !args[0].IsNull() {
		t.count--
		t.exact.Add(negated(args[0]))
	}
	return nil
}

func (t *total) Add(_ *Env, args []value.Value) error {
	switch args[0].Form() {
	case value.FormNull:
		return nil
	case value.FormFloat:
		t.inexact += args[0].Float()
	default:
		t.exact.Add(args[0])
	}
	t.count++
	return nil
}

func (t *total) Result(*Env) (value.Value, error) {
	if t.count == 0 {
		return value.Null, nil
	} else if sum := t.inexact + floatOfDecimal(t.exact.Total()); math.IsInf(sum, 0) || math.IsNaN(sum) {
		return value.Null, sqlerr.Overflow.New("DOUBLE value is out of range in '%s(%.200s)'", t.of.Name, t.of.Args[0])
	} else if kindOf(t.of.T) == kindFloat && t.of.Name == "avg" {
		return value.Float(sum / float64(t.count)), nil
	} else if kindOf(t.of.T) == kindFloat {
		return value.Float(sum), nil
	}
	sum := t.exact.Total()
	if t.of.Name == "avg" {
		sum = value.DivideDecimal(sum, value.Int(t.count), quotientPlaces(max(scaleOf(t.of.Args[0].Type()), placesIn(sum)), 0))
	}
	return sum, nil
}

func (t *total) Bytes() int64 { return 4 * cellBytes }

func settleExtreme(_ *Builder, a *Aggregate) {
	if e := a.Args[0]; kindOf(e.Type()).hasMembers() && a.Name != "any_value" {
		if _, isColumn := e.(*Column); isColumn {
			a.Members = e.Type()
		}
		a.Args[0] = WithoutMembers(e)
	} else if isHexadecimal(e.Type()) {
		a.Args[0] = Shown(e)
	}
	a.T = a.Args[0].Type()
}

// extreme is MIN or MAX. With no direction, it keeps the first value.
type extreme struct {
	order     Order
	direction int
	best      value.Value
}

func newExtreme(direction int) func(*Aggregate) Accumulator {
	return func(a *Aggregate) Accumulator {
		if types.IsTimestampType(a.T) { // it compares, and does not sort: see instantOrder
			return &extreme{order: timeOrder{}, direction: direction}
		}
		return &extreme{order: OrderOf(a.T), direction: direction}
	}
}

func (e *extreme) Add(env *Env, args []value.Value) error {
	if args[0].IsNull() {
		return nil
	} else if !e.best.IsNull() {
		if order, err := e.order.Compare(env, args[0], e.best); err != nil || order*e.direction <= 0 {
			return err
		}
	}
	e.best = detached(args[0])
	return nil
}

func (e *extreme) Result(*Env) (value.Value, error) { return e.best, nil }
func (e *extreme) Bytes() int64                     { return cellBytes + ValueBytes(e.best) }

func settleBits(_ *Builder, a *Aggregate) {
	a.T, a.Null, a.Args[0] = types.Uint64, false, coerce(a.Args[0], types.Uint64)
}

type bitFold struct {
	fold func(x, y uint64) uint64
	bits uint64
}

func newBitFold(op string, empty uint64) func(*Aggregate) Accumulator {
	return func(*Aggregate) Accumulator { return &bitFold{bitOperators[op], empty} }
}

func (b *bitFold) Add(_ *Env, args []value.Value) error {
	if n, ok := toInteger(args[0]); ok {
		b.bits = b.fold(b.bits, n.bits())
	}
	return nil
}

func (b *bitFold) Result(*Env) (value.Value, error) { return value.Uint(b.bits), nil }
func (b *bitFold) Bytes() int64                     { return cellBytes }

func settleSpread(_ *Builder, a *Aggregate) { a.T, a.Args[0] = types.Float64, numeric(a.Args[0]) }

// spread is a variance or a standard deviation, by Welford's method.
type spread struct {
	correction           float64 // 1 for a sample
	root                 bool
	count, mean, squares float64
}

func newSpread(correction float64, root bool) func(*Aggregate) Accumulator {
	return func(*Aggregate) Accumulator { return &spread{correction: correction, root: root} }
}

func (s *spread) Add(env *Env, args []value.Value) error {
	if !args[0].IsNull() {
		x := datum{args[0], types.Null}.float(env)
		before := x - s.mean
		s.count++
		s.mean += before / s.count
		s.squares += before * (x - s.mean)
	}
	return nil
}

func (s *spread) Result(*Env) (value.Value, error) {
	switch variance := s.squares / (s.count - s.correction); {
	case s.count <= s.correction:
		return value.Null, nil
	case math.IsInf(variance, 0), math.IsNaN(variance):
		return value.Null, sqlerr.Overflow.New("DOUBLE value is out of range in a variance")
	case s.root:
		return value.Float(math.Sqrt(variance)), nil
	default:
		return value.Float(variance), nil
	}
}

func (s *spread) Bytes() int64 { return 2 * cellBytes }
