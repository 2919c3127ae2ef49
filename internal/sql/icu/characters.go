package icu

import (
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/rangetable"
)

// classes has the members of each of ICU's classes, as they are spelled in a set. Go's own are ASCII.
var classes = sync.OnceValue(func() map[string]string {
	const graph = `\pL\pM\pN\pP\pS\p{Cf}\p{Co}`
	alpha := `\pL\p{Nl}` + spellTable(unicode.Other_Alphabetic)
	word := `\pL\p{Nl}\pM\p{Nd}\p{Pc}` + spellTable(unicode.Other_Alphabetic, unicode.M) + spellTable(unicode.Join_Control)
	return map[string]string{
		`\w`: word, `\d`: `\p{Nd}`, `\s`: `\t-\r\x85\pZ`, `\h`: `\t\p{Zs}`, `\v`: `\n-\r\x85\x{2028}\x{2029}`,
		"[:word:]": word, "[:digit:]": `\p{Nd}`, "[:space:]": `\t-\r\x85\pZ`, "[:blank:]": `\t\p{Zs}`,
		"[:alpha:]": alpha, "[:alnum:]": alpha + `\p{Nd}`, "[:xdigit:]": `\p{Nd}` + spellTable(unicode.Hex_Digit),
		"[:upper:]": `\p{Lu}` + spellTable(unicode.Other_Uppercase), "[:lower:]": `\p{Ll}` + spellTable(unicode.Other_Lowercase),
		"[:punct:]": `\pP`, "[:graph:]": graph, "[:print:]": graph + `\p{Zs}`, "[:cntrl:]": `\p{Cc}`, "[:ascii:]": `\x00-\x7f`,
	}
})

func isWord(c rune) bool {
	return unicode.In(c, unicode.L, unicode.Nl, unicode.M, unicode.Nd, unicode.Pc, unicode.Other_Alphabetic, unicode.Join_Control)
}

func spellTable(table *unicode.RangeTable, except ...*unicode.RangeTable) string {
	var pairs []rune
	rangetable.Visit(table, func(c rune) {
		switch last := len(pairs) - 1; {
		case unicode.In(c, except...):
		case last > 0 && pairs[last] == c-1:
			pairs[last] = c
		default:
			pairs = append(pairs, c, c)
		}
	})
	return spellRanges(pairs)
}

func spellRanges(pairs []rune) string {
	var out strings.Builder
	for pair := range slices.Chunk(pairs, 2) {
		fmt.Fprintf(&out, `\x{%x}-\x{%x}`, pair[0], pair[1])
	}
	return out.String()
}

// expansions has the characters whose folded case is several characters, as "ß" under "ss", and also as a table.
var expansions = sync.OnceValues(func() (map[string]string, *unicode.RangeTable) {
	byFolded, fold := map[string]string{}, cases.Fold()
	var all []rune
	rangetable.Visit(rangetable.Merge(unicode.Lu, unicode.Ll, unicode.Lt), func(c rune) {
		if folded := fold.String(string(c)); utf8.RuneCountInString(folded) > 1 {
			byFolded[folded] += string(c)
			all = append(all, c)
		}
	})
	return byFolded, rangetable.New(all...)
})

func expands(c rune) bool {
	if c < utf8.RuneSelf {
		return false
	}
	_, table := expansions()
	return unicode.Is(table, c)
}

// spellFolded returns a pattern for each text that folds to what a run of characters folds to, given that it ignores simple case.
func spellFolded(run string) (string, error) {
	const longestKnot = 6 // the ways to spell one double with about each character
	var out strings.Builder
	for rest := []rune(cases.Fold().String(run)); len(rest) > 0; {
		end := 1 // of the expansions that overlap, as in "sst"
		for i := 0; i < end; i++ {
			for length := range expansionsAt(rest[i:]) {
				end = max(end, i+length)
			}
		}
		if end > longestKnot {
			return "", refuse(string(rest[:end]) + " in either case, beside a character such as ß")
		}
		out.WriteString(spellKnot(rest[:end]))
		rest = rest[end:]
	}
	return out.String(), nil
}

func spellKnot(folded []rune) string {
	if len(folded) < 2 {
		return regexp.QuoteMeta(string(folded))
	}
	ways := regexp.QuoteMeta(string(folded[0])) + spellKnot(folded[1:])
	for length, characters := range expansionsAt(folded) {
		ways += "|[" + characters + "]" + spellKnot(folded[length:])
	}
	return "(?:" + ways + ")"
}

// expansionsAt yields the length of each start of a folded text that single characters stand for, and those.
func expansionsAt(folded []rune) iter.Seq2[int, string] {
	const longest = 3
	byFolded, _ := expansions()
	return func(yield func(int, string) bool) {
		for length := 2; length <= min(longest, len(folded)); length++ {
			if characters := byFolded[string(folded[:length])]; characters != "" && !yield(length, characters) {
				return
			}
		}
	}
}
