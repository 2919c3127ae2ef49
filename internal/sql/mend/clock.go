package mend

import (
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/zone"
)

// This file has the functions that depend on the session's time zone. go-mysql-server
// ignores it in some, and in the others is an hour out on days when the clocks change.

// now is NOW in the session's zone, with the digits that it was asked for.
// The planner must meet the original in a column's definition.
type now struct {
	*function.Now
	result sql.Type
}

func mendNow(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	if n, ok := e.(*function.Now); ok && (zone.Of(ctx) != nil || len(n.Children()) > 0 && digitsAsked(n) < timespan.MaxDigits) {
		return now{n, types.MustCreateDatetimeType(sqltypes.Datetime, digitsAsked(n))}, nil
	}
	return nil, nil
}

func (n now) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) { return n, nil }

func (n now) Type(*sql.Context) sql.Type { return n.result }

func (n now) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if zone.Of(ctx) == nil {
		return n.Now.Eval(ctx, row)
	}
	utc := *ctx
	utc.Session = sessionInUTC{ctx.Session}
	v, err := n.Now.Eval(&utc, row)
	if err != nil {
		return nil, err
	}
	return zone.Of(ctx).Clock(v.(time.Time)), nil
}

type sessionInUTC struct{ sql.Session }

func (sessionInUTC) GetSessionVariable(*sql.Context, string) (any, error) { return "+00:00", nil }

func mendClockFunction(ctx *sql.Context, name string, e sql.Expression) sql.Expression {
	switch name {
	case "curdate", "current_date":
		return unsteady{&call{e, types.Date, func(a *arguments) any { return a.now().Truncate(day).UTC() }}}
	case "current_time":
		t := timespan.Of(digitsAsked(e))
		return unsteady{&call{e, t, func(a *arguments) any { return a.convert(a.now().Truncate(t.Unit())) }}}
	case "utc_timestamp":
		digits := digitsAsked(e)
		return unsteady{&call{e, types.MustCreateDatetimeType(sqltypes.Datetime, digits), func(a *arguments) any {
			return a.ctx.QueryTime().UTC().Truncate(timespan.Of(digits).Unit())
		}}}
	case "unix_timestamp":
		if len(e.Children()) > 0 {
			return &call{e, e.Type(ctx), unixTimestamp}
		}
	case "from_unixtime":
		if len(e.Children()) == 1 {
			return &call{e, momentType(ctx, e.Children()[0]), fromUnixTime}
		}
		return &call{e, e.Type(ctx), fromUnixTime}
	case "convert_tz":
		return &call{e, momentType(ctx, e.Children()[0]), convertZone}
	}
	return nil
}

// digitsAsked returns the 3 of CURTIME(3).
func digitsAsked(e sql.Expression) int {
	_, argument, _ := strings.Cut(e.String(), "(")
	digits, _ := strconv.Atoi(strings.TrimSuffix(argument, ")"))
	return min(max(digits, 0), timespan.MaxDigits)
}

// unsteady is a call that the planner must not take for a constant.
type unsteady struct{ *call }

func (u unsteady) FunctionName() string       { return u.Expression.(sql.FunctionExpression).FunctionName() }
func (u unsteady) Description() string        { return u.FunctionName() }
func (unsteady) IsNonDeterministic() bool     { return true }
func (unsteady) IsNullable(*sql.Context) bool { return false }
func (u unsteady) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return u, nil
}

func (a *arguments) now() time.Time { return zone.Of(a.ctx).Clock(a.ctx.QueryTime()) }

func unixTimestamp(a *arguments) any {
	clock, ok := a.values[0].(time.Time) // as it is, for it may tell which of two instants it stands for
	if !ok {
		if clock, ok = a.date(0); !ok {
			return a.convert(0)
		}
	}
	instant := zone.Of(a.ctx).Instant(clock)
	if instant.Unix() < 1 || instant.Unix() > function.MaxUnixTimeSecs {
		return a.convert(0)
	} else if !types.IsDecimal(a.result) {
		return instant.Unix()
	}
	return decimalOf(big.NewRat(instant.UnixMicro(), 1e6), scaleOf(a.result))
}

func fromUnixTime(a *arguments) any {
	seconds := a.float(0)
	if seconds < 0 || seconds > function.MaxUnixTimeSecs {
		return nil
	}
	whole, fraction := math.Modf(seconds)
	clock := zone.Of(a.ctx).Clock(time.Unix(int64(whole), int64(math.Round(fraction*1e6))*1e3))
	if len(a.values) == 1 {
		return clock
	}
	return formatMoment(a.text(1), clock.UTC(), clock.Sub(clock.Truncate(day)))
}

func convertZone(a *arguments) any {
	clock, ok := a.date(0)
	from, fromErr := zone.Parse(a.text(1))
	to, toErr := zone.Parse(a.text(2))
	if !ok || fromErr != nil || toErr != nil {
		return nil
	}
	instant, _, _ := zone.New(from, time.Time{}).Instants(clock)
	if instant.Unix() < 1 || instant.Unix() > function.MaxUnixTimeSecs {
		return clock
	}
	return zone.New(to, time.Time{}).Clock(instant)
}
