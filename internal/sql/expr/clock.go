package expr

import (
	"math"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/zone"
)

// These functions depend on the session's time zone, or on when its statement began.

var clockFunctions = []*Function{
	{"now current_timestamp localtime localtimestamp", "[i", withDigits("DATETIME", momentType), ReadsSession, nil, tell((*Env).now)},
	{"sysdate", "[i", withDigits("DATETIME", momentType), ReadsSession | Varies, nil, tell(thisInstant)},
	{"utc_timestamp", "[i", withDigits("DATETIME", momentType), ReadsSession, nil, tell(nowInUTC)},
	{"curdate current_date", "", toDate, ReadsSession, nil, tell((*Env).now)},
	{"utc_date", "", toDate, ReadsSession, nil, tell(nowInUTC)},
	{"curtime current_time", "[i", withDigits("TIME", spanType), ReadsSession, nil, tell((*Env).now)},
	{"utc_time", "[i", withDigits("TIME", spanType), ReadsSession, nil, tell(nowInUTC)},
	{"unix_timestamp", "[d", Result{"BIGINT or DECIMAL", settleUnixTime}, ReadsSession, nil, unixTimestamp},
	{"from_unixtime", "n[s", Result{"DATETIME, or text", settleFromUnixTime}, ReadsSession | MayBeNull, times(2 * maxFieldBytes), fromUnixTime},
	{"convert_tz", "dss", momentOf(1), MayBeNull, nil, convertZone},
	{"sleep", "n", toInt64, Varies, nil, sleep},
}

// maxUnixTime is the end of the year 3000, where MySQL stops.
const maxUnixTime = 32536771199

func spanType(digits int) sql.Type { return timespan.Of(digits) }

func nowInUTC(env *Env) time.Time { return env.Ctx.QueryTime().UTC() }

// thisInstant differs in a replay. If the client has seen the first answer, the replay then fails, as for any other change.
func thisInstant(env *Env) time.Time { return zone.Of(env.Ctx).Clock(time.Now()) }

// ErrTooPrecise is the code for a precision that a type cannot have.
var ErrTooPrecise = sqlerr.Code{Number: 1426, State: "42000"}

// withDigits is the Result of a function whose argument is its fractional digits.
func withDigits(description string, typeWith func(digits int) sql.Type) Result {
	return Result{description, func(d *draft) sql.Type {
		if len(d.args) == 0 {
			return typeWith(0)
		}
		digits, ok := d.count(0)
		if !ok || digits < 0 || digits > timespan.MaxDigits {
			d.err = ErrTooPrecise.New("The precision of %s() must be a constant from 0 to 6", d.name())
			return nil
		}
		d.args = nil
		return typeWith(digits)
	}}
}

func tell(clock func(*Env) time.Time) func(*Arguments) value.Value {
	return func(a *Arguments) value.Value {
		t := clock(a.Env).Truncate(timespan.Of(scaleOf(a.call.t)).Unit())
		return datum{value.Time(t), types.DatetimeMaxPrecision}.convert(a.Env, a.call.t)
	}
}

func settleUnixTime(d *draft) sql.Type {
	if digits, _ := d.b.digitsOf(d.args...); digits > 0 {
		return decimalType(12, digits, false)
	}
	return types.Int64
}

func unixTimestamp(a *Arguments) value.Value {
	if len(a.values) == 0 {
		return value.Int(a.Env.Ctx.QueryTime().Unix())
	}
	var microseconds int64
	if clock, ok := a.anyDate(0); ok { // as it is, for it may tell which of two instants it stands for
		if instant := zone.Of(a.Env.Ctx).Instant(clock); instant.Unix() >= 1 && instant.Unix() <= maxUnixTime {
			microseconds = instant.UnixMicro()
		}
	}
	if kindOf(a.call.t) != kindDecimal {
		return value.Int(microseconds / 1e6)
	}
	return value.Rescale(value.Decimal(microseconds, timespan.MaxDigits), scaleOf(a.call.t), towardZero)
}

func settleFromUnixTime(d *draft) sql.Type {
	if len(d.args) == 2 {
		return formatted.settle(d)
	} else if kindOf(d.args[0].Type()).isString() && d.b.Rules != OldTableRules {
		return momentType(timespan.MaxDigits)
	}
	return momentOf(1).settle(d)
}

// microsecondsIn rounds an exact number of seconds.
func microsecondsIn(seconds value.Value) (_ integer, fits bool) {
	return wholeOf(value.MultiplyDecimal(seconds, value.Int(1e6)))
}

func fromUnixTime(a *Arguments) value.Value {
	seconds := a.exact(0)
	microseconds, _ := microsecondsIn(seconds)
	if signOf(seconds) < 0 || microseconds.abs/1e6 > maxUnixTime {
		return value.Null
	}
	clock := zone.Of(a.Env.Ctx).Clock(time.UnixMicro(int64(microseconds.abs)))
	if len(a.values) == 1 {
		return value.Time(clock)
	}
	return formatMoment(a.Text(1), fieldsOf(clock), clockOf(clock))
}

func convertZone(a *Arguments) value.Value {
	const longestName = 64
	clock, ok := a.date(0)
	from, fromErr := zone.Parse(wholeCharacters(a.Text(1), longestName))
	to, toErr := zone.Parse(wholeCharacters(a.Text(2), longestName))
	if !ok || fromErr != nil || toErr != nil {
		return value.Null
	}
	instant, _, _ := zone.New(from, time.Time{}).Instants(clock)
	if instant.Unix() < 1 || instant.Unix() > maxUnixTime {
		return value.Time(clock)
	}
	return value.Time(zone.New(to, time.Time{}).Clock(instant))
}

func sleep(a *Arguments) value.Value {
	seconds := a.Float(0)
	if seconds < 0 {
		return a.Fail(sqlerr.WrongArguments.New("Incorrect arguments to sleep"))
	}
	if session, ok := a.Env.Ctx.Session.(Sharer); ok {
		defer session.BeginSleep()()
	}
	select {
	case <-time.After(time.Duration(min(seconds, math.MaxInt32) * float64(time.Second))):
		return value.Int(0)
	case <-a.Env.Ctx.Done():
		return a.Fail(a.Env.Ctx.Err())
	}
}
