package binlog

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/partial"
)

// fractionBits is how many low bits of a packed time hold its microseconds.
const fractionBits = 24

func dateOf(t time.Time) (year, month, day int64) {
	y, m, d := partial.Parts(t)
	return int64(y), int64(m), int64(d)
}

func appendDate(dst []byte, t time.Time) []byte {
	year, month, day := dateOf(t)
	return appendLittle(dst, uint64(year<<9|month<<5|day), 3)
}

// packTime returns MySQL's packed form of so many microseconds.
func packTime(micros int64) int64 {
	if micros < 0 {
		return -packTime(-micros)
	}
	s := micros / 1e6
	return (s/3600<<12|s/60%60<<6|s%60)<<fractionBits | micros%1e6
}

func packDatetime(t time.Time) int64 {
	year, month, day := dateOf(t)
	if partial.Rank(t) > 0 {
		t = time.Time{} // midnight
	}
	hour, minute, second := t.Clock()
	return ((year*13+month)<<5|day)<<(17+fractionBits) | packTime(int64(hour*3600+minute*60+second)*1e6+int64(t.Nanosecond()/1e3))
}

// appendFraction appends a byte for every two digits.
func appendFraction(dst []byte, micros int64, digits int) []byte {
	bytes := (digits + 1) / 2
	return appendBig(dst, uint64(micros/[...]int64{1e6, 1e4, 1e2, 1}[bytes]), bytes)
}

func appendDatetime(dst []byte, t time.Time, digits int) []byte {
	return appendFraction(appendBig(dst, uint64(packDatetime(t)>>fractionBits+1<<39), 5), packDatetime(t)%(1<<fractionBits), digits)
}

func appendTimestamp(dst []byte, t time.Time, digits int) []byte {
	if t.Equal(types.ZeroTime) {
		t = time.Unix(0, 0)
	}
	return appendFraction(appendBig(dst, uint64(t.Unix()), 4), int64(t.Nanosecond()/1e3), digits)
}

// appendTime rounds the seconds of a negative time down, and its fraction is then in two's complement.
func appendTime(dst []byte, micros int64, digits int) []byte {
	return appendFraction(appendBig(dst, uint64(packTime(micros)>>fractionBits+1<<23), 3), micros%1e6, digits)
}
