package row

import (
	"testing"

	"github.com/varvedb/varve/internal/sql/partial"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/value/field"
)

func TestPartialDatesKeepTheirStoredNumbers(t *testing.T) {
	for _, digits := range []int{5, 300, 19610000, 19610031, 19610100, 20240300, 99991200} {
		date, stored := partial.Date(digits/10000, digits/100%100, digits%100), int64(1<<60+digits)
		f := Format{{Type: value.Type{Kind: value.KindDate}}}
		encoded := mustEncode(t, f, value.Row{value.Time(date)}, nil, nil)
		got, _ := field.Read(encoded.Data())
		if read := mustDecode(t, f, encoded, nil)[0].Time(); got.Number != stored || read != date {
			t.Errorf("%08d is stored as %d, and read as %v", digits, got.Number, read)
		}
	}
}
