// Package partial holds dates whose month or day is 0, such as 1961-00-00, which MySQL keeps unless sql_mode has NO_ZERO_IN_DATE.
//
// Such a date sorts between two months, and no other value is finer than a microsecond. So it is a time.Time
// within the last microsecond of the earlier month, whose nanoseconds are its rank among the dates in that gap:
//
//	1960-12-31 23:59:59.999999
//	1961-00-00   rank 1
//	1961-00-31   rank 32
//	1961-01-00   rank 33, as for the day 0 of any month
//	1961-01-01
//
// Its time of day is midnight. Never round it, add to it, or ask package time for its parts. See journal/partial-dates.md.
package partial

import "time"

// MaxRank is the highest rank.
const MaxRank = 33

// MaxDigits is the finest fraction of a second that a column with such dates can have. Its keys need MaxRank unused microseconds in a row.
const MaxDigits = 4

const lastMicrosecond = int(time.Second - time.Microsecond)

// Date requires that the month or the day is 0.
func Date(year, month, day int) time.Time {
	rank := MaxRank
	if month == 0 {
		rank = 1 + day
	}
	return time.Date(year, time.Month(max(month, 1)), 1, 0, 0, 0, rank, time.UTC).Add(-time.Microsecond)
}

// Rank returns 0 for any time that is not a partial date.
func Rank(t time.Time) int {
	rank := t.Nanosecond() - lastMicrosecond
	if rank < 1 || rank > MaxRank || t.Add(time.Microsecond).Month() == t.Month() {
		return 0
	}
	return rank
}

// Is reports whether a value is a partial date.
func Is(v any) bool {
	t, ok := v.(time.Time)
	return ok && Rank(t) > 0
}

// Parts returns those of any date as MySQL writes it, which includes the zero date.
func Parts(t time.Time) (year, month, day int) {
	rank := Rank(t)
	if rank > 0 {
		t = t.Add(time.Microsecond)
	}
	year, named, day := t.Date()
	switch {
	case year < 0: // 0000-00-00 is kept as the day before a month before the year 0
		return 0, 0, 0
	case rank == MaxRank:
		return year, int(named), 0
	case rank > 0:
		return year, 0, rank - 1
	}
	return year, int(named), day
}
