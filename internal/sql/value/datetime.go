package value

import (
	"time"

	"github.com/varvedb/varve/internal/sql/partial"
)

// A value of FormDatetime is the number of microseconds since 1970 that rows and keys hold, so it is
// read and compared with no calendar arithmetic. A partial date, such as 1961-00-00, is the last
// microsecond of the month before it, and has its rank in that gap as its detail: see package partial.

// Civil is a date and a time of day as MySQL writes them. The month and the day may be 0, and then the time is midnight.
type Civil struct {
	Year, Month, Day                  int
	Hour, Minute, Second, Microsecond int
}

// ZeroDate is 0000-00-00, which sorts before every other date. It is stored as the day before a month before the year 0.
var ZeroDate = Time(time.Date(0, 0, 0, 0, 0, 0, 0, time.UTC))

// When clocks are set back, they show some times twice. Such a reading may say which time it was, so that a row which is read and written
// again keeps its instant. A time.Time says so by one of these locations, and a Value by a detail above the ranks. Only Identical tells them apart.
var FirstPass, SecondPass = time.FixedZone("UTC", 0), time.FixedZone("UTC", 0)

const firstPassDetail, secondPassDetail = partial.MaxRank + 1, partial.MaxRank + 2

// rank returns 0 unless the value is a partial date.
func (v Value) rank() int {
	if rank := v.detail(); rank <= partial.MaxRank {
		return rank
	}
	return 0
}

// Ticks returns a number that has the order of a value of FormDatetime, with room for the partial dates after each microsecond.
func (v Value) Ticks() int64 { return int64(v.word)*(partial.MaxRank+1) + int64(v.rank()) }

func datetime(micros int64, rank int) Value { return number(tagOf(FormDatetime, rank), uint64(micros)) }

// Datetime returns a DATE, a DATETIME or a TIMESTAMP. The caller has checked that each field is in its range.
func Datetime(c Civil) Value {
	switch {
	case c.Year == 0 && c.Month == 0 && c.Day == 0:
		return ZeroDate
	case c.Month == 0 || c.Day == 0:
		return Time(partial.Date(c.Year, c.Month, c.Day))
	}
	return Time(time.Date(c.Year, time.Month(c.Month), c.Day, c.Hour, c.Minute, c.Second, 1000*c.Microsecond, time.UTC))
}

// Civil reads any value of FormDatetime.
func (v Value) Civil() (c Civil) {
	t := v.Time()
	c.Year, c.Month, c.Day = partial.Parts(t)
	if !v.IsPartialDate() {
		c.Hour, c.Minute, c.Second = t.Clock()
		c.Microsecond = t.Nanosecond() / 1000
	}
	return c
}

// Time returns the value of what t reads in UTC, cut to microseconds. It takes what package partial makes, too.
func Time(t time.Time) Value {
	switch t.Location() {
	case FirstPass:
		return datetime(t.UnixMicro(), firstPassDetail)
	case SecondPass:
		return datetime(t.UnixMicro(), secondPassDetail)
	}
	return datetime(t.UnixMicro(), partial.Rank(t))
}

// Time reads a value of FormDatetime, for arithmetic. That makes no sense if IsPartialDate.
func (v Value) Time() time.Time {
	v.mustBe(tagOf(FormDatetime, v.detail()))
	t := time.UnixMicro(int64(v.word))
	switch v.detail() {
	case 0:
		return t.UTC()
	case firstPassDetail:
		return t.In(FirstPass)
	case secondPassDetail:
		return t.In(SecondPass)
	}
	return t.Add(time.Duration(v.detail())).UTC()
}

// IsPartialDate reports whether the month or the day of a value of FormDatetime is 0, as both are in ZeroDate.
func (v Value) IsPartialDate() bool { return v.rank() != 0 || v.word == ZeroDate.word }
