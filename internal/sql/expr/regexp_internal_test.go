package expr

import (
	"reflect"
	"slices"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
)

func TestMatchesAreThoseOfOneWholeSearch(t *testing.T) {
	a := &Arguments{Env: &Env{Ctx: sql.NewEmptyContext()}}
	for _, pattern := range []string{`a`, `a*`, `a*b|a`, `(a)|(b)`, `x*`, `^`, `^a`, `^.|b`, `\b`, `\B`, `\b(a)(c)?`, `$`, `^$`, `^\Qa`, `(?i)^A|B`} {
		for _, flags := range []string{"", "m"} {
			var s searcher
			if err := s.compile(a, pattern, flags); err != nil {
				t.Fatal(pattern, err)
			}
			for _, text := range []string{"", "a", "aaa", "baab aa b", "a\naa\n\nb\n", "éaé\néb"} {
				got, want := slices.Collect(s.matches(a, text)), s.compiled.FindAllStringSubmatchIndex(text, -1)
				if !reflect.DeepEqual(got, want) {
					t.Errorf("%q with flags %q in %q: got %v, want %v", pattern, flags, text, got, want)
				}
			}
		}
	}
}
