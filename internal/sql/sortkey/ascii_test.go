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

func TestTheTableForASCIIGivesTheLibrarysOrder(t *testing.T) {
	c := newCollation(sql.Collation_utf8mb4_0900_ai_ci.Collation())
	var texts []string
	for a := range byte(130) {
		for _, rest := range []string{"", "a", "B", "\x00", "\x01z", "·", "\u0301", "\u0338"} {
			texts = append(texts, string([]byte{a})+rest, "L"+string([]byte{a})+rest)
		}
	}
	keys := make([][]byte, len(texts))
	for i, s := range texts {
		keys[i] = c.appendKey(nil, c.weigh(s))
	}
	for i, a := range texts {
		for j, b := range texts {
			if got, ok := c.ascii.compare(a, b); ok && got != bytes.Compare(keys[i], keys[j]) {
				t.Fatalf("%q and %q compare as %d, but have the keys %x and %x", a, b, got, keys[i], keys[j])
			}
		}
	}
}
