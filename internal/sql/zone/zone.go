// Package zone converts between instants, which a TIMESTAMP column stores, and
// what the clocks of a session's time zone read, which is all that SQL sees.
// Both are held in a time.Time whose offset is 0.
package zone

import (
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // a node's host may have none

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// The zone SYSTEM is UTC, so that an answer does not depend on which node gives
// it. go-mysql-server takes that zone from the process.
func init() { time.Local = time.UTC }

var locations sync.Map // by name. Only those that exist are kept, so there are few.

// Parse returns the location that a value of time_zone names in any case, or nil if that is UTC.
func Parse(name string) (*time.Location, error) {
	if strings.EqualFold(name, "SYSTEM") || strings.EqualFold(name, "UTC") || name == "+00:00" {
		return nil, nil
	}
	if known, ok := locations.Load(name); ok {
		return known.(*time.Location), nil
	}
	offset, err := sql.MySQLOffsetToDuration(name)
	if err == nil && name[len(name)-2] < '6' && -14*time.Hour < offset && offset <= 14*time.Hour {
		return time.FixedZone(name, int(offset/time.Second)), nil
	}
	location, err := time.LoadLocation(name)
	if spelled := Spelled(name); err != nil && spelled != name {
		if location, err := Parse(spelled); err == nil {
			return location, nil
		}
	}
	if err != nil || name == "" || name == "Local" || strings.Contains(name, ".") || strings.Contains(name, "//") {
		return nil, sqlerr.UnknownTimeZone.New("Unknown or incorrect time zone: '%.100s'", name)
	}
	locations.Store(name, location)
	return location, nil
}

// Zone is a time zone as one statement uses it. A nil Zone is UTC.
type Zone struct {
	location *time.Location
	now      time.Time

	showedRepeat bool // the statement has read a time that the clocks showed twice
}

// New returns the Zone of a statement that began at now.
func New(location *time.Location, now time.Time) *Zone {
	if location == nil || isUTC(location) {
		return nil
	}
	return &Zone{location: location, now: now}
}

// isUTC reports whether a location is UTC by another name, such as Etc/UTC, GMT or +0:00.
func isUTC(location *time.Location) bool {
	t := time.Unix(0, 0).In(location)
	_, offset := t.Zone()
	since, until := t.ZoneBounds()
	return offset == 0 && since.IsZero() && until.IsZero()
}

// Of returns the zone of the running statement.
func Of(ctx *sql.Context) *Zone {
	if ctx != nil {
		if s, ok := ctx.Session.(interface{ Zone() *Zone }); ok {
			return s.Zone()
		}
	}
	return nil
}

// Pass reports whether Show gave t as a time that is shown twice, and if so whether for the second time.
func Pass(t time.Time) (second, known bool) {
	return t.Location() == value.SecondPass, t.Location() == value.FirstPass || t.Location() == value.SecondPass
}

// OtherPass reports whether Show gave one reading for the first time that the clocks showed it, and the other for the second.
func OtherPass(a, b time.Time) bool {
	return a.Location() == value.FirstPass && b.Location() == value.SecondPass || a.Location() == value.SecondPass && b.Location() == value.FirstPass
}

func (z *Zone) offset(instant time.Time) time.Duration {
	_, seconds := instant.In(z.location).Zone()
	return time.Duration(seconds) * time.Second
}

// Clock returns what the clocks read at an instant.
func (z *Zone) Clock(instant time.Time) time.Time {
	if z == nil {
		return instant.UTC()
	}
	return instant.UTC().Add(z.offset(instant))
}

// Show is Clock for a stored value, which Store can then recover.
func (z *Zone) Show(instant time.Time) time.Time {
	if instant.Year() <= 0 {
		return instant // the zero date
	}
	clock := z.Clock(instant)
	first, last, _ := z.Instants(clock)
	if first.Equal(last) {
		return clock
	}
	z.showedRepeat = true
	if instant.Equal(first) {
		return clock.In(value.FirstPass)
	}
	return clock.In(value.SecondPass)
}

// Instants returns when the clocks first and last read clock. If they skipped it, both are when they did so.
func (z *Zone) Instants(clock time.Time) (first, last time.Time, shown bool) {
	clock = clock.UTC()
	if z == nil {
		return clock, clock, true
	}
	const day = 24 * time.Hour
	first, last = clock.Add(-z.offset(clock.Add(-day))), clock.Add(-z.offset(clock.Add(day)))
	switch firstFits, lastFits := z.Clock(first).Equal(clock), z.Clock(last).Equal(clock); {
	case firstFits && lastFits:
		return first, last, true
	case firstFits:
		return first, first, true
	case lastFits:
		return last, last, true
	}
	skip, _ := first.In(z.location).ZoneBounds()
	return skip.UTC(), skip.UTC(), false
}

// Changes reports whether the clocks are ever set forward or back.
func (z *Zone) Changes() bool {
	if z == nil {
		return false
	}
	start, end := z.now.In(z.location).ZoneBounds()
	return !start.IsZero() || !end.IsZero()
}

// NextChange returns when the clocks are next set forward or back, after an instant.
func (z *Zone) NextChange(instant time.Time) time.Time {
	_, end := instant.In(z.location).ZoneBounds()
	return end.UTC()
}

// Instant returns the one instant that a reading stands for. Of two, that is the
// first, unless Show gave the reading for the second or the second is now.
func (z *Zone) Instant(clock time.Time) time.Time {
	first, last, _ := z.Instants(clock)
	if second, known := Pass(clock); second || !known && z != nil && last.Sub(z.now).Abs() <= time.Second {
		return last
	}
	return first
}

// PastInstant returns the instant that a reading of a past time stands for. It returns false
// if the clocks skipped the reading, or if they have already shown it twice and it is not the statement's own time.
func (z *Zone) PastInstant(clock time.Time) (time.Time, bool) {
	const margin = time.Minute // for a client whose clock is ahead
	first, last, shown := z.Instants(clock)
	if z != nil && (last.Equal(z.now.Truncate(time.Microsecond)) || last.Equal(z.now.Truncate(time.Second))) {
		return last, shown
	}
	return first, shown && (first.Equal(last) || last.Sub(z.now) > margin)
}

// WithOffset returns the reading for a string such as '2020-01-01 10:00:00+05:30', and false for any other value.
func (z *Zone) WithOffset(v any) (time.Time, bool) {
	text, _ := v.(string)
	if len(text) <= len(time.DateTime) || !strings.ContainsAny(text[len(time.DateTime):], "+-Z") {
		return time.Time{}, false
	}
	instant, err := time.Parse(time.RFC3339Nano, strings.Replace(text, " ", "T", 1))
	if err != nil {
		return time.Time{}, false
	}
	return z.Show(instant), true
}

// Store returns the instant that a TIMESTAMP column is to hold for a reading.
func (z *Zone) Store(column string, clock time.Time) (time.Time, error) {
	if clock.Year() <= 0 {
		return clock, nil
	}
	first, last, shown := z.Instants(clock)
	if !shown || first.Unix() < 1 || last.Unix() >= 1<<31 {
		return clock, sqlerr.WrongValue.New("Incorrect datetime value: '%s' for column '%s'", clock.Format(time.DateTime), column)
	}
	// A conversion drops the pass, and a copy must not move by an hour.
	if _, known := Pass(clock); !known && z.showedRepeat && !first.Equal(last) {
		return clock, sqlerr.WrongValue.New("'%s' for column '%s' came twice in %s: set time_zone to an offset for this statement",
			clock.Format(time.DateTime), column, z.location)
	}
	return z.Instant(clock), nil
}
