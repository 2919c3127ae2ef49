package differential

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
)

var (
	searchedPieces = []string{"a", "a", "b", "A", "s", "ss", "SS", "ß", "ẞ", "st", "ﬆ", "İ", "i", "é", "e\u0301", "कि", "วั", "Ⅷ", "ª", "ｆ", "٣", "1", "_", "-", ".", " ", " ", "\u00a0", "\u200d",
		"\t", "\n", "\n", "\r", "\r\n", "\r\n", "\v", "\u0085", "\u2028"}
	patternAtoms = strings.Fields(`a a b s ss SS ß st sst İ é - . . \. \n \r \t \w \W \d \D \s \S \h \H \v \V \0101 \x41 \u00e9 \cJ \Qa.\E \p{L} \P{Lu}
		[ab] [^a] [a-s] [ß] [\w-] [\s-a] [^\W_] [\S\n] []a] [(?:] [[:alpha:]] [^[:alnum:]] [[:^alpha:]] [[:upper:]] [[:lower:]] [:xdigit:] [[:punct:][:space:]] [[:print:]] [[:graph:]] [[:cntrl:]]`)
	patternAnchors = strings.Fields(`^ ^ $ $ $ \b \B \A \z \Z (?i) (?-i) (?m) (?s)`)
)

func drawPattern(r *rand.Rand, depth int) (pattern string) {
	for range 1 + r.IntN(3) {
		switch n := r.IntN(10); {
		case n < 3:
			pattern += pick(r, patternAnchors)
			continue
		case n < 5 && depth > 0:
			pattern += pick(r, []string{"(", "(", "(?:", "(?s:", "(?i:", "(?-m:"}) + drawPattern(r, depth-1) + pick(r, []string{"", "|" + drawPattern(r, depth-1)}) + ")"
		default:
			pattern += pick(r, patternAtoms)
		}
		pattern += pick(r, []string{"", "", "", "", "", "*", "+", "+", "?", "*?", "{2}", "{1,2}"})
	}
	return pattern
}

func TestRegularExpressionsHaveICUsMeaning(t *testing.T) {
	ours, theirs := &client{}, &client{}
	theirs.connect(t, needMySQL(t))
	defer theirs.close()
	ours.connect(t, startVarve(t, simstore.NewMemory()).address)
	defer ours.close()
	asked, refused := 0, 0
	compare := func(text, pattern, flags string, mayRefuse bool) {
		for _, call := range []string{"regexp_like(%s, '%s', '%s')", "regexp_replace(%s, '%s()', '<$0|$1>', 1, 0, '%s')", "regexp_instr(%s, '%s', 1, 2, 1, '%s')"} {
			s := statement{text: "select " + fmt.Sprintf(call, "'"+text+"'", strings.ReplaceAll(pattern, `\`, `\\`), flags), isQuery: true}
			asked++
			if got, want := ours.run(t.Context(), s), theirs.run(t.Context(), s); mayRefuse && strings.Contains(fmt.Sprint(got.err), "Error 1235") {
				refused++
			} else if got.text != want.text && !strings.Contains(fmt.Sprint(want.err), "Error 3698") && !strings.Contains(fmt.Sprint(want.err), "Error 3699") { // ICU gave up
				t.Errorf("%+q\nVarve: %+q (%v)\nMySQL: %+q (%v)", s.text, got.text, got.err, want.text, want.err)
			}
		}
	}
	for _, c := range [][3]string{
		{"किताब สวัสดี!", "[^[:alnum:]]"}, {"k=1\r\nj=2", "^k=.*$", "m"}, {"k=1\r\nj=2", "$", "m"}, {"oak\n", "^", "m"}, {"oak\n", "^$", "m"}, {"straße", "STRASSE"}, {"STRASSE", "straße"},
		{"aab", "(a*)+"}, {"a\nb", `a\vb`}, {"A", `\0101`}, {"ab \n", `\s+$`}, {"é", "[[:^alpha:]]"}, {"a\nb\nc", "(?s:a.)b.c"}, {"a\r", "a$"}, {"a\n", `a$\n`}, {"f", "[:xdigit:]"}, {"un café noir", `\bcafé\b`},
	} {
		compare(c[0], c[1], c[2], false)
	}
	for _, pattern := range []string{"(?x)a b", "a(?=b)", "(?<!b)a", `(a)\1`, "a++", `\R`, `\p{Alpha}`, "[a-c--b]", "[[:greek:]]"} {
		compare("aab a b\r\n", pattern, "", true)
	}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		r := rand.New(rand.NewPCG(seed, 0))
		for range 200 {
			var text string
			for range 1 + r.IntN(8) {
				text += pick(r, searchedPieces)
			}
			compare(text, drawPattern(r, 2), pick(r, []string{"", "", "c", "m", "m", "n", "u", "mu", "cmn"}), true)
		}
	}
	if refused*5 > asked {
		t.Errorf("Varve refused %d of %d", refused, asked)
	}
}
