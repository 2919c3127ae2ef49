package row

import (
	"math"
	"testing"

	"github.com/cockroachdb/apd/v3"

	"github.com/varvedb/varve/internal/sql/document"
)

// The texts are those that release 0.4.0 stores.
func TestDocumentsAreStoredAsTheyHaveBeen(t *testing.T) {
	for want, doc := range map[string]any{
		`[null, true, -7, 18446744073709551615, 2.50, -0.0, 3, [], {}]`: []any{
			nil, true, int64(-7), uint64(math.MaxUint64), apd.New(250, -2), WholeDouble(math.Copysign(0, -1)), int32(3), []any{}, map[string]any{},
		},
		`[0, 12, 0.1, 1e-16, 9007199254740991, 9.007199254740992e15, -1.2345678901234565e15, 1e300]`: []any{
			math.Copysign(0, -1), 12.0, 0.1, 1e-16, float64(1<<53 - 1), float64(1 << 53), -1234567890123456.5, 1e300,
		},
		"\"<é\x7f\xff" + `\"\\\n\u0000\u001f/"`: "<é\x7f\xff\"\\\n\x00\x1f/",
		`{"b": 7, "z": "x", "aa": ["2027-01-04", 1]}` + "\x00d.u.": map[string]any{
			"z": "x", "b": document.Typed{Type: document.Unsigned, Value: uint64(7)}, "aa": []any{document.Typed{Type: document.Date, Value: "2027-01-04"}, 1.0},
		},
	} {
		if got, err := Document(doc).Fetch(t.Context()); err != nil || got.Text() != want {
			t.Errorf("got %s, %v, want %q", got, err, want)
		}
	}
	if got, err := Document(math.Inf(1)).Fetch(t.Context()); err == nil {
		t.Errorf("infinity is stored as %s", got)
	}
}
