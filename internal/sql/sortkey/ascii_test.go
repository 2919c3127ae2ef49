package sortkey

import (
	"bytes"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
)

func TestTheTableForASCIIGivesTheLibrarysKeys(t *testing.T) {
	c := newCollation(sql.Collation_utf8mb4_0900_ai_ci.Collation())
	check := func(s string) {
		if got, want := c.appendKeyOf([]byte("k"), s), c.appendKey([]byte("k"), c.weigh(s)); !bytes.Equal(got, want) {
			t.Fatalf("%q has the key %x, want %x", s, got, want)
		}
	}
	var all []byte
	for a := range byte(130) {
		check(string(all))
		all = append(all, a)
		for b := range byte(130) {
			check(string([]byte{a, b}))
			check(string([]byte{a, b, ' ', a, b, b, a, 'x', 'y', 'z', a, b, a, a, b, b, ' ', ' '}))
			check(string([]byte{a, b}) + "·é")
		}
	}
}
