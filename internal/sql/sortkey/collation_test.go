package sortkey

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

func codecOf(collation sql.CollationID) Codec {
	c, _ := For(types.MustCreateString(sqltypes.VarChar, 9, collation))
	return c
}

// spellingsOfOneThing are groups of strings that are equal, or nearly so, in some collation.
var spellingsOfOneThing = [][]string{
	{"ss", "ß", "SS", "s\x01s"}, {"s", "ſ"}, {"e", "é", "e\u0301", "E"}, {"oe", "œ", "ö", "o\u0308"}, {"ae", "ä", "æ"},
	{"", "\x00", "\u0301", "\u200d", "\U000e0100", " "}, {" ", "\u00a0", "  "}, {"\t"}, {"ch", "c\u0301h", "Ch"}, {"c"}, {"aa", "å"},
	{"한", "\u1112\u1161\u11ab"}, {"一", "\u2f00"}, {"😀", "😁", "\U00050000"}, {"\xff", "\ufffd"}, {"1.", "⒈"}, {"か", "カ", "かー"},
	{"abcdefghijkl", "ABCDEFGHIJKL", "abcd\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01efghijkl"},
}

// similarStrings returns two strings that are often equal, or begin alike.
func similarStrings(random *rand.Rand) (a, b string) {
	pick := func() []string { return spellingsOfOneThing[random.IntN(len(spellingsOfOneThing))] }
	for range random.IntN(6) {
		group := pick()
		a += group[random.IntN(len(group))]
		if random.IntN(8) == 0 {
			group = pick()
		}
		b += group[random.IntN(len(group))]
	}
	return a, b
}

func TestCollationsWeighWholeStrings(t *testing.T) {
	for collation, ascending := range map[sql.CollationID]string{
		sql.Collation_utf8mb4_0900_ai_ci:    "Jose=José=Jose\u0301<Jose <Obst<Œuf=oeuf<Ofen<Straße=strasse<Strauch",
		sql.Collation_utf8mb4_0900_as_cs:    "apple<Apple<Apricot<avocado<écru=e\u0301cru<egg",
		sql.Collation_utf8mb4_unicode_ci:    "Rene\t<Rene=Rene =Rene \u0301<Rene e<Renee=Rene\u0301e<Straße=Strasse ",
		sql.Collation_utf16_unicode_ci:      "œ=oe<ß=ss",
		sql.Collation_utf8mb3_czech_ci:      "cz<hz<ch<i",
		sql.Collation_latin1_german2_ci:     "Mud<Müller=Mueller <Muff<Straße=Strasse",
		sql.Collation_utf8mb4_sv_0900_ai_ci: "z<å<ä<ö",
	} {
		c, rank := codecOf(collation), map[string]int{}
		for i, equal := range strings.Split(ascending, "<") {
			for s := range strings.SplitSeq(equal, "=") {
				rank[s] = i
			}
		}
		for a := range rank {
			for b := range rank {
				if got, want := bytes.Compare(c.appendString(nil, a, 0), c.appendString(nil, b, 0)), max(-1, min(rank[a]-rank[b], 1)); got != want {
					t.Errorf("%v: the keys of %+q and %+q compare %d", collation, a, b, got)
				}
			}
		}
	}
}

func TestWholeStringKeysAgreeWithComparisonsAndSearches(t *testing.T) {
	for _, id := range slices.Sorted(maps.Keys(wholeStringCollations())) {
		c, random := codecOf(id), rand.New(rand.NewPCG(1, uint64(id)))
		for range 500 {
			a, b := similarStrings(random)
			order := bytes.Compare(c.appendString(nil, b, 0), c.appendString(nil, a, 0))
			if got := c.whole.Compare(b, a); got != order {
				t.Fatalf("%v: %+q and %+q compare %d, and their keys %d", id, b, a, got, order)
			}
			prefix := 1 + random.IntN(6)
			below, above, _ := c.Locate(t.Context(), a, prefix)
			if key := c.appendString(nil, b, prefix); order >= 0 && bytes.Compare(key, below) < 0 || order <= 0 && bytes.Compare(key, above) >= 0 {
				t.Fatalf("%v, prefix %d: %+q and %+q compare %d, but one is at %x, and the other at %x..%x", id, prefix, b, a, order, key, below, above)
			}
		}
	}
}

func TestOutdatedIndexesAreSearchedForEverySpelling(t *testing.T) {
	for _, id := range []sql.CollationID{
		sql.Collation_utf8mb4_0900_ai_ci, sql.Collation_utf8mb4_0900_as_cs, sql.Collation_utf8mb4_unicode_ci,
		sql.Collation_utf8mb4_czech_ci, sql.Collation_latin1_german2_ci,
	} {
		t.Run(id.Name(), func(t *testing.T) {
			t.Parallel()
			checkSpellings(t, id, 3000)
		})
	}
}

func checkSpellings(t *testing.T, id sql.CollationID, pairs int) {
	c, random := codecOf(id), rand.New(rand.NewPCG(2, uint64(id)))
	for range pairs {
		a, b := similarStrings(random)
		old, prefix := []Codec{c.ByCharacter(), c.Unpadded()}[random.IntN(2)], max(0, random.IntN(12)-5)
		if c.whole.Compare(a, b) != 0 {
			continue
		}
		key := old.appendString(nil, b, prefix)
		stretches, _ := old.Spellings(t.Context(), a, prefix, 1)
		if !slices.ContainsFunc(stretches, func(s Stretch) bool { return bytes.Compare(s.Low, key) <= 0 && bytes.Compare(key, s.High) < 0 }) {
			t.Fatalf("%v, prefix %d, padded %t: a search for %+q misses %+q", id, prefix, old.pads, a, b)
		}
	}
}

func TestSearchOfOutdatedIndexIsNarrow(t *testing.T) {
	old := codecOf(sql.Collation_utf8mb4_0900_ai_ci).ByCharacter()
	stretches, _ := old.Spellings(t.Context(), "user 1234", 0, 1)
	for _, other := range []string{"", "a", "user", "user 123", "user 1235", "user 12345", "v"} {
		key := old.appendString(nil, other, 0)
		if slices.ContainsFunc(stretches, func(s Stretch) bool { return bytes.Compare(s.Low, key) <= 0 && bytes.Compare(key, s.High) < 0 }) {
			t.Errorf("the search reads %q", other)
		}
	}
}

// The library does not say which collations have contractions, so this looks inside it.
func TestContractingCollationsAreKnown(t *testing.T) {
	for id, c := range wholeStringCollations() {
		if c.unicode == nil {
			continue
		}
		if has := !reflect.ValueOf(c.unicode).Elem().FieldByName("uca").Elem().FieldByName("contract").IsNil(); has != c.contracts {
			t.Errorf("%v has contractions: %t", id, has)
		}
	}
}

// TestWholeStringKeysNeverChange pins the weights that come from Vitess, as TestCollationsNeverChange does the others.
func TestWholeStringKeysNeverChange(t *testing.T) {
	var sample, all []byte
	for r := range rune(0x20000) {
		all = utf8.AppendRune(all, r)
		if r < 0x500 || r%61 == 0 {
			sample = utf8.AppendRune(sample, r)
		}
	}
	digest := sha256.New()
	for _, id := range slices.Sorted(maps.Keys(wholeStringCollations())) {
		digest.Write(codecOf(id).appendString(nil, string(sample)+" ch ll aa dž dzs", 0))
	}
	digest.Write(codecOf(sql.Collation_utf8mb4_0900_ai_ci).appendString(nil, string(all), 0))
	digest.Write(codecOf(sql.Collation_utf8mb4_0900_ai_ci).appendString(nil, "Jose\u0301 Maria", 5))
	if got, want := fmt.Sprintf("%.8x", digest.Sum(nil)), "63db61ed2f1499cc"; got != want {
		t.Errorf("the digest of the keys is %s, and was %s", got, want)
	}
}
