package storage

import (
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
)

// bounds are what DOUBLE(5,2) and DECIMAL UNSIGNED say, and go-mysql-server's types cannot.
// They are kept as they were written: see catalog.Column.Bounds.
type bounds struct {
	text           string
	digits, places int
	unsigned       bool
}

var boundsText = regexp.MustCompile(`\[((?:\((\d+),(\d+)\))?( unsigned)?)\]$`)

func boundsOf(extra string) (b bounds) {
	if !strings.HasSuffix(extra, "]") {
		return b
	}
	if m := boundsText.FindStringSubmatch(extra); m != nil {
		b.text, b.unsigned = m[1], m[4] != ""
		b.digits, _ = strconv.Atoi(m[2])
		b.places, _ = strconv.Atoi(m[3])
	}
	return b
}

// apply returns the nearest value that is within the bounds, and whether that took no more than rounding.
func (b bounds) apply(v any) (_ any, fits bool) {
	switch n := v.(type) {
	case *apd.Decimal:
		if b.unsigned && n.Sign() < 0 {
			return apd.New(0, n.Exponent), false
		}
	case float32:
		f, fits := b.applyToFloat(float64(n))
		return float32(f), fits
	case float64:
		return b.applyToFloat(n)
	}
	return v, true
}

func (b bounds) applyToFloat(f float64) (_ float64, fits bool) {
	if b.unsigned && f < 0 {
		return 0, false
	} else if b.digits == 0 {
		return f, true
	}
	scale, whole := math.Pow10(b.places), math.Floor(f)
	f = whole + math.RoundToEven((f-whole)*scale)/scale
	most := math.Pow10(b.digits-b.places) - 1/scale
	return max(min(f, most), -most), math.Abs(f) <= most
}
