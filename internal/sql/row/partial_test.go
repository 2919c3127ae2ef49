package row

import (
	"testing"

	"github.com/varvedb/varve/internal/sql/partial"
)

func TestPartialDatesKeepTheirStoredNumbers(t *testing.T) {
	for _, digits := range []int{5, 300, 19610000, 19610031, 19610100, 20240300, 99991200} {
		date, stored := partial.Date(digits/10000, digits/100%100, digits%100), int64(1<<60+digits)
		if _, n := toNumber(date); n != stored || kindTime.fromNumber(stored) != any(date) {
			t.Errorf("%08d is stored as %d, and read as %v", digits, n, kindTime.fromNumber(stored))
		}
	}
}
