package expr

import (
	"errors"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
)

var (
	errNoValue       = sqlerr.Code{Number: 3966, State: "22035"}
	errSeveralValues = sqlerr.Code{Number: 3967, State: "22034"}
	errValueRange    = sqlerr.Code{Number: 1690, State: "22003"}
)

// These are the places of jsonValue's arguments after the document and the path.
// Each response is a default, which may be NULL, and then whether to fail instead.
const (
	returnedType = 2
	onEmpty      = 3
	onError      = 5
)

var jsonValue = &Function{
	Name: "json_value_returning", Operands: "jsxxixi", Traits: MayBeNull | TakesNull | seeks, Eval: valueAt,
	Result: Result{"the type that it names", func(d *draft) sql.Type { return d.args[returnedType].Type() }},
}

// JSONValue returns JSON_VALUE with RETURNING. The arguments are the document, the path, and the two responses.
func (b *Builder) JSONValue(to sql.Type, args []Expr) (Expr, error) {
	args = append(args[:returnedType:returnedType], append([]Expr{&Literal{T: to}}, args[returnedType:]...)...)
	for _, at := range []int{onEmpty, onError} {
		x, constant := b.fold(args[at])
		if !constant && kindOf(args[at].Type()) != kindNull {
			return nil, sqlerr.Syntax.New("The DEFAULT of JSON_VALUE must be a constant")
		} else if _, err := Store(sameEverywhere(b.Ctx), x.v, x.t, to); err != nil {
			return nil, errValueRange.New("%s DEFAULT value is out of range in 'json_value'", strings.ToUpper(castName(to)))
		}
	}
	return b.build(jsonValue, args...)
}

// StringOf returns the type of CAST(... AS CHAR(length)) in a collation. The length is negative if there is none.
func StringOf(collation sql.CollationID, length int) (sql.Type, error) {
	if length < 0 {
		length = unbounded
	}
	return stringType(collation, length), CheckCollation(collation)
}

func valueAt(a *Arguments) value.Value {
	if a.values[0].IsNull() || a.values[1].IsNull() {
		return value.Null
	}
	path := a.path(1)
	if a.err != nil {
		return value.Null
	}
	doc := a.searched()
	if invalid := a.err; errInvalidArgument.Is(invalid) {
		a.err = nil
		return a.respond(onError, invalid)
	}
	switch found := a.find(doc, path); {
	case len(found) == 0:
		return a.respond(onEmpty, errNoValue.New("No value was found by 'json_value' on the specified path."))
	case len(found) > 1:
		return a.respond(onError, errSeveralValues.New("More than one value was found by 'json_value' on the specified path."))
	case found[0] == nil:
		return value.Null
	case kindOf(a.call.t) == kindJSON:
		return row.Document(found[0])
	default:
		v, err := a.returned(found[0])
		if _, misfit := errors.AsType[*Misfit](err); misfit {
			return a.respond(onError, errValueRange.New("%s value is out of range in 'json_value'", strings.ToUpper(castName(a.call.t))))
		}
		a.Fail(err)
		return v
	}
}

func (a *Arguments) respond(at int, failure error) value.Value {
	if a.count(at+1, 0) != 0 {
		return a.Fail(failure)
	}
	v, err := Store(sameEverywhere(a.Env.Ctx), a.values[at], a.at(at).t, a.call.t)
	a.Fail(err)
	return v
}

// sameEverywhere returns an Env that converts alike in every sql_mode, so that a query agrees with an index.
func sameEverywhere(ctx *sql.Context) *Env { return &Env{Ctx: ctx, quiet: true, Rules: TableRules} }

// returned converts what was found, or gives a *Misfit. Unlike a column, it rounds no text to an integer, and takes no number for a date.
func (a *Arguments) returned(found any) (value.Value, error) {
	to, x := kindOf(a.call.t), datum{value.Text(a.unquoted(found)), types.LongText}
	text, isText := document.Scalar(found).(string)
	switch truth, isTruth := found.(bool); {
	case to == kindFloat && isText && text == "":
		x.v = value.Text("0")
	case to.isInteger() && isText && strings.ContainsAny(text, ".eE"), to.isTemporal() && !isText:
		return value.Null, truncated
	case to == kindYear:
		if year := atoi(x.text()); x.text() != "0" && (year < 1901 || year > 2155) {
			return value.Null, outOfRange
		}
	case to.isNumber() && isTruth:
		x = datum{value.Bool(truth), types.Int64}
	case to.isInteger() && isDouble(found):
		x = datum{value.Float(found.(float64)), types.Float64}
	case to.isTemporal():
		return x.returnedTime(sameEverywhere(a.Env.Ctx), a.call.t)
	}
	return Store(sameEverywhere(a.Env.Ctx), x.v, x.t, a.call.t)
}

// returnedTime takes only text that has all the parts of its type, and cuts off a fraction that does not fit.
func (x datum) returnedTime(env *Env, to sql.Type) (value.Value, error) {
	unit := timespan.Of(scaleOf(to)).Unit()
	if kindOf(to) == kindSpan {
		span, ok, trailing := x.anySpan(env)
		if !ok || trailing || span.Abs() > timespan.Max || !strings.Contains(x.text(), ":") {
			return value.Null, truncated
		}
		return spanValue(span.Truncate(unit)), nil
	}
	r := x.moment(env)
	if !r.ok || r.trailing || isZeroDate(r.Time) || kindOf(to) == kindMoment && !r.timed {
		return value.Null, truncated
	}
	return value.Time(roundMoment(r.Truncate(unit), to)), nil
}
