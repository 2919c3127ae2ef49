package expr

import (
	"context"
	"errors"
	"iter"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/icu"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// asInGo leaves out each empty match that touches the one before.
func asInGo(matches iter.Seq[[]int]) (kept [][]int) {
	for match := range matches {
		if len(kept) == 0 || match[1] > kept[len(kept)-1][1] {
			kept = append(kept, match)
		}
	}
	return kept
}

func TestMatchesAreThoseOfOneWholeSearch(t *testing.T) {
	a := &Arguments{Env: &Env{Ctx: sql.NewEmptyContext()}}
	for _, pattern := range []string{`a`, `a*`, `a*b|a`, `(a)|(b)`, `x*`, `^`, `^a`, `^.|b`, `\b`, `\B`, `\b(a)(c)?`, `$`, `^$`, `^\Qa`, `(?i)^A|B`} {
		for _, flags := range []string{"", "m"} {
			var s searcher
			if err := s.compile(a, pattern, flags); err != nil {
				t.Fatal(pattern, err)
			}
			inGo := regexp.MustCompile("(?" + flags + "-s)" + pattern)
			for _, text := range []string{"", "a", "aaa", "baab aa b", "a\naa\n\nb", "€a€\n€b"} { // on which ICU agrees with Go
				got, want := asInGo(s.matches(a, text)), inGo.FindAllStringSubmatchIndex(text, -1)
				long := s
				long.compiled = new(*s.compiled)
				long.compiled.Steps = icu.BriefSteps + 1
				if gotLong := asInGo(long.matches(a, text)); !reflect.DeepEqual(got, want) || !reflect.DeepEqual(gotLong, want) {
					t.Errorf("%q with flags %q in %q: got %v, and %v as a long search; want %v", pattern, flags, text, got, gotLong, want)
				}
			}
		}
	}
}

// killedSoon is a context that is cancelled once it has been asked so many times.
type killedSoon struct {
	context.Context
	asks int
}

func (c *killedSoon) Err() error {
	c.asks--
	if c.asks < 0 {
		return context.Canceled
	}
	return nil
}

func callRegexp(ctx context.Context, f *Function, text, pattern string) (any, error) {
	args := []Expr{&Literal{Value: value.Text(text), T: types.LongText}, &Literal{Value: value.Text(pattern), T: types.LongText}}
	if f.Name == "regexp_replace" {
		args = append(args, args[1])
	}
	return EvalBoxed(&Env{Ctx: sql.NewContext(ctx)}, apply(f, types.LongText, args...))
}

func TestOneLongSearchCanBeInterrupted(t *testing.T) {
	for _, f := range regexpFunctions {
		if _, err := callRegexp(&killedSoon{t.Context(), 100}, f, strings.Repeat("a", 1e5), "[ab]{200}c"); !errors.Is(err, context.Canceled) {
			t.Errorf("%s: %v", f.Name, err)
		}
	}
}

// The matcher keeps the positions of all the groups for each way in which the pattern may still match.
func TestThousandsOfGroupsCannotExhaustMemory(t *testing.T) {
	for _, f := range regexpFunctions {
		if _, err := callRegexp(t.Context(), f, strings.Repeat("a", 10), strings.Repeat("(a?)", 4000)); !sqlerr.ResultTooLarge.Is(err) {
			t.Errorf("%s: %v", f.Name, err)
		}
	}
}
