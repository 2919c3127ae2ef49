// Package timespan has the types TIME(0) to TIME(6). go-mysql-server has only
// types.Time, which keeps six digits. Here that stands for a TIME whose digits are not known.
package timespan

import (
	"context"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

const (
	// MaxDigits is the most fractional digits that a TIME has.
	MaxDigits = 6
	// Max is the longest TIME.
	Max = 839*time.Hour - time.Second
)

// Type is TIME(Digits). It compares with all the digits that it is given.
type Type struct {
	types.TimespanType_
	Digits int
}

// Of returns TIME(digits).
func Of(digits int) Type { return Type{Digits: digits} }

// Is reports whether t is a TIME, whether or not its digits are known.
func Is(t sql.Type) bool { return t != nil && t.Type() == sqltypes.Time }

var withoutColons = regexp.MustCompile(`^(-?\d{3,})(\d\d)(\d\d(?:\.\d*)?)$`)

var withDays = regexp.MustCompile(`^(-?)(?:(\d{1,2}) +)?(\d{1,9})(:.*)?$`)

// Parse reads a value as a TIME, which may be beyond Max.
func Parse(ctx context.Context, v any) (time.Duration, error) {
	switch value := v.(type) {
	case *apd.Decimal:
		v = value.Text('f')
	case []byte:
		v = string(value)
	}
	text, isText := v.(string)
	if digits := plainText(v); len(digits) >= len("8385959") { // go-mysql-server would clamp it
		if m := withoutColons.FindStringSubmatch(digits); m != nil && len(m[1]) < len("yymmddhh") {
			text = m[1] + ":" + m[2] + ":" + m[3]
		} else if m != nil { // a date and a time
			text = m[1][len(m[1])-len("hh"):] + ":" + m[2] + ":" + m[3]
		}
	}
	if m := withDays.FindStringSubmatch(text); m != nil && m[2]+m[4] != "" {
		days, _ := strconv.Atoi(m[2])
		hours, _ := strconv.Atoi(m[3])
		rest, err := types.Time.ConvertToTimeDuration("00" + m[4])
		rest += time.Duration(min(24*days+hours, math.MaxInt16)) * time.Hour
		if m[1] != "" {
			rest = -rest
		}
		return rest, err
	}
	span, err := types.Time.ConvertToTimeDuration(v)
	if err != nil && isText {
		if moment, _, notMoment := types.DatetimeMaxPrecision.Convert(ctx, text); notMoment == nil {
			return types.Time.ConvertToTimeDuration(moment)
		}
	}
	return span, err
}

// plainText returns a number's digits, or a string as it is.
func plainText(v any) string {
	switch v := v.(type) {
	case float64:
		return strconv.FormatFloat(v, 'f', -1, 64)
	case string, int32, int64, uint32, uint64:
		return fmt.Sprint(v)
	}
	return ""
}

// Convert rounds to the type's digits.
func (t Type) Convert(ctx context.Context, v any) (any, sql.ConvertInRange, error) {
	if v == nil {
		return nil, sql.InRange, nil
	}
	span, err := Parse(ctx, v)
	if span = span.Round(t.Unit()); err != nil || span.Abs() > Max {
		return nil, sql.InRange, sqlerr.WrongValue.New("Incorrect time value: '%.100s'", fmt.Sprint(v))
	}
	return types.Timespan(span.Microseconds()), sql.InRange, nil
}

// Unit returns the worth of the last digit.
func (t Type) Unit() time.Duration { return time.Duration(math.Pow10(9 - t.Digits)) }

// SQL prints all of the type's digits, and no others.
func (t Type) SQL(ctx *sql.Context, dest []byte, v any) (sqltypes.Value, error) {
	v, _, err := t.Convert(ctx, v)
	if err != nil || v == nil {
		return sqltypes.NULL, err
	}
	dest = v.(types.Timespan).AppendBytes(dest)
	dest = dest[:len(dest)-MaxDigits+t.Digits]
	if t.Digits == 0 {
		dest = dest[:len(dest)-len(".")]
	}
	return sqltypes.MakeTrusted(sqltypes.Time, dest), nil
}

// Equals implements sql.Type.
func (t Type) Equals(other sql.Type) bool { return other == sql.Type(t) }

func (t Type) String() string {
	if t.Digits == 0 {
		return "time"
	}
	return fmt.Sprintf("time(%d)", t.Digits)
}
