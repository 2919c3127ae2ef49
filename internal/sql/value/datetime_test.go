package value

import "testing"

func TestEveryDateComesBack(t *testing.T) {
	for _, c := range []Civil{
		{}, {Day: 5}, {Month: 3}, {Month: 1, Day: 1},
		{1960, 12, 31, 23, 59, 59, 999999}, {Year: 1961}, {Year: 1961, Day: 31}, {Year: 1961, Month: 1}, {Year: 1961, Month: 1, Day: 1},
		{2024, 2, 29, 1, 2, 3, 4}, {Year: 2024, Month: 3}, {9999, 12, 31, 23, 59, 59, 999999},
	} {
		v := Datetime(c)
		if v.Civil() != c || Time(v.Time()).Civil() != c || v.IsPartialDate() != (c.Month == 0 || c.Day == 0) {
			t.Errorf("%v came back as %v", c, v.Civil())
		}
	}
}
