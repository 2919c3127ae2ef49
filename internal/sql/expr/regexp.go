package expr

import (
	"bytes"
	"io"
	"iter"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Go's regexp does the matching, in linear time. Its classes are ASCII and its positions are
// bytes, so patterns and positions are translated, and what it would match differently is refused.

var regexpFunctions = []*Function{
	{"regexp_like", "SS[s", compared, truthValued, nil, searching(2, (*searcher).like)},
	{"regexp_instr", "SS[iiis", compared, 0, nil, searching(5, (*searcher).position)},
	{"regexp_substr", "SS[iis", joined, MayBeNull, nil, searching(4, (*searcher).substring)},
	{"regexp_replace", "SSs[iis", longText, 0, nil, searching(5, (*searcher).replace)},
}

const (
	// These bound the memory and the time that a call takes.
	maxPatternBytes = 64 << 10
	maxOccurrence   = 1 << 20
	maxRegexpSteps  = 1 << 31

	// A search that may take more steps than this is done in a slower way, which can be interrupted.
	briefRegexpSteps = 1 << 22

	// compiledBytes is the most that one byte of a pattern becomes, as in \w{1000}. Go stops at compiledLimit.
	compiledBytes = 32 << 10
	compiledLimit = 256 << 20
)

var errRegexpTimeout = sqlerr.Code{Number: 3699, State: "HY000"}

// searching gives a function the searcher that it keeps for one execution.
func searching(flagsAt int, eval func(*searcher, *Arguments) any) func(*Arguments) any {
	return func(a *Arguments) any {
		s := State[searcher](a.Env, a.call)
		s.flagsAt, s.tests = flagsAt, a.call.f.Traits&truthValued != 0
		s.ignoreCase = strings.HasSuffix(a.call.collation.Name(), "_ci")
		return eval(s, a)
	}
}

var (
	errRegexp        = sqlerr.Code{Number: 3685, State: "HY000"}
	errRegexpIndex   = sqlerr.Code{Number: 3686, State: "HY000"}
	regexpToken      = regexp.MustCompile(`(?s)\\Q.*?(?:\\E|$)|\\[pPx]\{[^}]*\}|\\.|\[:[a-z]+:\]|\[\^?\]?|\(\?[a-z-]+|.`)
	replacementToken = regexp.MustCompile(`(?s)\\.|\$\d?|[^\\$]+`)
)

// classes are as ICU has them, which MySQL uses.
var classes = map[string]string{
	`\w`: `\pL\pM\p{Nd}\p{Pc}`, `\d`: `\p{Nd}`, `\s`: `\t-\r\x85\pZ`,
	"[:alpha:]": `\pL`, "[:alnum:]": `\pL\p{Nd}`, "[:digit:]": `\p{Nd}`, "[:upper:]": `\p{Lu}`, "[:lower:]": `\p{Ll}`, "[:punct:]": `\pP`,
	"[:space:]": `\t-\r\x85\pZ`, "[:blank:]": `\t\p{Zs}`, "[:word:]": `\pL\pM\p{Nd}\p{Pc}`, "[:graph:]": `\pL\pM\pN\pP\pS`, "[:print:]": `\pL\pM\pN\pP\pS\p{Zs}`,
}

// searcher is one of the REGEXP functions, with the pattern that it last compiled.
type searcher struct {
	flagsAt    int // which argument has them, if the call has that many
	ignoreCase bool
	tests      bool // it tells only whether there is a match

	source, flags string
	compiled      *regexp.Regexp
	resumed       *regexp.Regexp // if it looksBack: any one character, and then the pattern as a group
	steps         int64          // for each byte of a text, at most
	looksBack     bool           // it has ^ or \b
	asciiOnly     bool           // it has something that Go knows only for ASCII
	seeksEnd      bool           // it has $, which ICU also finds before a last line break
	needed        []byte         // ASCII that every match has, in lower case
}

func (s *searcher) compile(a *Arguments, source, flags string) (err error) {
	if s.compiled != nil && source == s.source && flags == s.flags {
		return nil
	}
	*s = searcher{flagsAt: s.flagsAt, ignoreCase: s.ignoreCase, tests: s.tests, source: source, flags: flags}
	if source == "" || len(source) > maxPatternBytes || strings.Trim(flags, "cimnu") != "" {
		return errRegexp.New("Illegal argument to a regular expression")
	}
	if err := a.Env.afford(min(int64(len(source))*compiledBytes, compiledLimit)); err != nil {
		return err
	}
	var pattern strings.Builder
	if last := strings.LastIndexAny(flags, "ci"); last < 0 && s.ignoreCase || last >= 0 && flags[last] == 'i' {
		pattern.WriteString("(?i)")
	}
	if strings.Contains(flags, "m") {
		pattern.WriteString("(?m)")
	}
	inSet, previous := false, ""
	for _, token := range regexpToken.FindAllString(source, -1) {
		if inSet && (token[0] == '[' && !strings.HasPrefix(token, "[:") || token == "&" && previous == "&") {
			return sqlerr.Unsupported.New(`Not supported in a regular expression: a set within a set, or &&; for the character itself, write \[ or \&`)
		}
		previous = token
		pattern.WriteString(s.translate(token, inSet))
		inSet = inSet && token != "]" || !inSet && token[0] == '[' && classes[token] == ""
	}
	if s.compiled, err = regexp.Compile(pattern.String()); err == nil && s.looksBack && !s.tests {
		if strings.HasPrefix(previous, `\Q`) && !strings.HasSuffix(previous, `\E`) {
			pattern.WriteString(`\E`)
		}
		s.resumed, err = regexp.Compile("(?s:.)(" + pattern.String() + ")")
	}
	if err != nil {
		s.compiled = nil
		return errRegexp.New("The regular expression is invalid, or not supported: %.200s", err)
	}
	parsed, _ := syntax.Parse(pattern.String(), syntax.Perl)
	s.steps, s.needed = countSteps(parsed), neededBy(parsed)
	// The matcher has up to two threads for each step, and each has the start and the end of every group.
	if err = a.Env.afford(2 * s.steps * int64(s.compiled.NumSubexp()) * 2 * 8); err != nil {
		s.compiled = nil
	}
	return err
}

func (s *searcher) translate(token string, inSet bool) string {
	opposite := classes[strings.ToLower(token)]
	switch class := classes[token]; {
	case class != "" && inSet:
		return class
	case class != "":
		return "[" + class + "]"
	case opposite != "" && !inSet:
		return "[^" + opposite + "]"
	case opposite != "":
		s.asciiOnly = true
	case inSet:
	case token == `\b`, token == `\B`:
		s.asciiOnly, s.looksBack = true, true
	case token == "^", token == `\A`:
		s.looksBack = true
	case token == "$" && s.tests:
		return `(?:$|\r?\n\z)`
	case token == "$":
		s.seeksEnd = !strings.Contains(s.flags, "m")
	case token == "." && (strings.Contains(s.flags, "n") || strings.Contains(s.source, "(?s")):
		return `(?s:.)`
	case token == "." && !strings.Contains(s.flags, "u"):
		return `[^\n-\r\x85\x{2028}\x{2029}]`
	}
	return token
}

// begin returns the text, split at the given position. It refuses what Go would match differently.
func (s *searcher) begin(a *Arguments, position int) (before, rest string, ok bool) {
	text, flags := a.Text(0), ""
	if s.flagsAt < len(a.values) {
		flags = a.Text(s.flagsAt)
	}
	length := utf8.RuneCountInString(text)
	switch err := s.compile(a, a.Text(1), flags); {
	case err != nil:
		a.Fail(err)
	case !utf8.ValidString(text):
		a.Fail(errRegexp.New("A regular expression cannot search bytes that are not UTF-8"))
	case s.steps*int64(len(text)) > maxRegexpSteps:
		a.Fail(errRegexpTimeout.New("Timeout exceeded in regular expression match"))
	case position < 1 || position > max(length, 1):
		a.Fail(errRegexpIndex.New("Index out of bounds in regular expression search"))
	case s.asciiOnly && length < len(text), s.looksBack && position > 1, s.seeksEnd && strings.HasSuffix(text, "\n"):
		a.Fail(sqlerr.Unsupported.New(`Not supported in a regular expression: \b on text that is not ASCII, ^ or \b after a position, and where $ is before a last line break`))
	case position == 1:
		return "", text, true
	default:
		before = text[:offsetOf(text, position-1, false)]
		return before, text[len(before):], true
	}
	return "", "", false
}

// occurrence returns where the nth match is, or nil.
func (s *searcher) occurrence(a *Arguments, text string, n int) []int {
	if min(n, len(text))*(s.compiled.NumSubexp()+1) > maxOccurrence {
		a.Fail(sqlerr.Unsupported.New("The occurrence of a regular expression is too large"))
		return nil
	}
	for match := range s.matches(a, text) {
		n--
		if n <= 0 {
			return match
		}
	}
	return nil
}

// matches yields each match in turn, and stops if the statement is interrupted. Unlike Go, MySQL lets an empty match
// touch the one before, so .* matches twice. Each search may read all the rest of the text, however early its match is.
func (s *searcher) matches(a *Arguments, text string) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		for at := 0; at <= len(text); {
			if err := Proceed(a.Env.Ctx); err != nil {
				a.Fail(err)
				return
			}
			match := s.find(a, text, at)
			if match == nil || !yield(match) {
				return
			}
			if at = match[1]; at == match[0] {
				_, width := utf8.DecodeRuneInString(text[at:])
				at += max(width, 1)
			}
		}
	}
}

// find returns the first match that begins at an offset, or later.
func (s *searcher) find(a *Arguments, text string, at int) (match []int) {
	if at == 0 || !s.looksBack {
		match = s.firstMatch(a, s.compiled, text[at:])
	} else {
		_, width := utf8.DecodeLastRuneInString(text[:at])
		at -= width
		if match = s.firstMatch(a, s.resumed, text[at:]); match != nil {
			match = match[2:]
		}
	}
	for i := range match {
		if match[i] >= 0 {
			match[i] += at
		}
	}
	return match
}

// isBrief reports whether a search is sure to be over so soon that KILL can wait for it.
func (s *searcher) isBrief(text string) bool {
	const groupsPerStep = 16 // copying the positions of so many takes about as long as a step
	return s.steps*int64(len(text))*int64(1+s.compiled.NumSubexp()/groupsPerStep) <= briefRegexpSteps
}

func (s *searcher) firstMatch(a *Arguments, re *regexp.Regexp, text string) []int {
	if s.isBrief(text) {
		return re.FindStringSubmatchIndex(text)
	} else if prefix, _ := re.LiteralPrefix(); !strings.Contains(text, prefix) { // which the matcher looks for only in a string
		return nil
	}
	return re.FindReaderSubmatchIndex(&interruptibleText{a, text})
}

// interruptibleText feeds the matcher, which has no other way to be stopped. It fails the call, and ends, if the statement is interrupted.
type interruptibleText struct {
	a    *Arguments
	rest string
}

func (t *interruptibleText) ReadRune() (rune, int, error) {
	if err := t.a.Env.Ctx.Err(); err != nil {
		t.a.Fail(err)
		return 0, 0, err
	} else if t.rest == "" {
		return 0, 0, io.EOF
	}
	c, width := utf8.DecodeRuneInString(t.rest)
	t.rest = t.rest[width:]
	return c, width, nil
}

func (s *searcher) like(a *Arguments) any {
	_, text, ok := s.begin(a, 1)
	if ok = ok && s.mayMatch(text); ok && s.isBrief(text) {
		return truthOf(s.compiled.MatchString(text))
	}
	return truthOf(ok && s.firstMatch(a, s.compiled, text) != nil)
}

// mayMatch rules out most short texts by a search for bytes. Go's matcher makes one only for a prefix whose case counts.
func (s *searcher) mayMatch(text string) bool {
	var lowered [1024]byte
	if len(s.needed) == 0 || len(text) > len(lowered) {
		return true
	}
	for i := range len(text) {
		lowered[i] = text[i] | lowerCaseBit
	}
	// Outside ASCII, only the Kelvin sign and the long s are another case of something in it.
	return bytes.Contains(lowered[:len(text)], s.needed) || strings.Contains(text, "\u212a") || strings.Contains(text, "\u017f")
}

// lowerCaseBit makes a letter's two cases alike. That it does so to other pairs only lets more texts reach the matcher.
const lowerCaseBit = 'a' - 'A'

// neededBy returns the longest ASCII literal that it finds to be in every match, with lowerCaseBit set.
func neededBy(re *syntax.Regexp) (needed []byte) {
	switch re.Op {
	case syntax.OpLiteral:
		for i := 0; i < len(re.Rune) && re.Rune[i] < utf8.RuneSelf; i++ {
			needed = append(needed, byte(re.Rune[i])|lowerCaseBit)
		}
	case syntax.OpConcat, syntax.OpCapture, syntax.OpPlus:
		for _, sub := range re.Sub {
			if literal := neededBy(sub); len(literal) > len(needed) {
				needed = literal
			}
		}
	}
	return needed
}

func (s *searcher) position(a *Arguments) any {
	before, text, ok := s.begin(a, a.count(2, 1))
	if end := a.count(4, 0); end != 0 && end != 1 {
		a.Fail(errRegexp.New("The return option of REGEXP_INSTR must be 0 or 1"))
	} else if ok {
		if match := s.occurrence(a, text, a.count(3, 1)); match != nil {
			return int64(utf8.RuneCountInString(before) + utf8.RuneCountInString(text[:match[end]]) + 1)
		}
	}
	return int64(0)
}

func (s *searcher) substring(a *Arguments) any {
	if _, text, ok := s.begin(a, a.count(2, 1)); ok {
		if match := s.occurrence(a, text, a.count(3, 1)); match != nil {
			return detach(text[match[0]:match[1]], text)
		}
	}
	return nil
}

func (s *searcher) replace(a *Arguments) any {
	before, text, ok := s.begin(a, a.count(3, 1))
	if !ok || text == "" || !a.reserve(4*a.size(2)) {
		return before
	}
	groups := 0
	template := replacementToken.ReplaceAllStringFunc(a.Text(2), func(token string) string {
		if token[0] != '$' {
			return strings.ReplaceAll(strings.TrimPrefix(token, `\`), "$", "$$")
		} else if token == "$" || atoi(token[1:]) > s.compiled.NumSubexp() || s.compiled.NumSubexp() > 9 {
			a.Fail(errRegexpIndex.New("The replacement names a group that is not there, or one of more than nine"))
		}
		groups++
		return "${" + token[1:] + "}"
	})
	// Matches do not overlap, so each mention of a group copies the text at most once in all.
	n, matches := a.count(4, 0), 1
	if n == 0 && (len(text)+1)*len(template) > smallBytes {
		for range s.matches(a, text) {
			matches++
		}
	}
	if !a.reserve(int64(len(before) + len(text)*(1+groups) + matches*len(template))) {
		return nil
	} else if n == 0 {
		out, done := []byte(before), 0
		for match := range s.matches(a, text) {
			out, done = s.compiled.ExpandString(append(out, text[done:match[0]]...), template, text, match), match[1]
		}
		return string(append(out, text[done:]...))
	} else if match := s.occurrence(a, text, n); match != nil {
		return before + text[:match[0]] + string(s.compiled.ExpandString(nil, template, text, match)) + text[match[1]:]
	}
	return before + text
}

// countSteps returns about how many instructions a pattern compiles to.
func countSteps(re *syntax.Regexp) int64 {
	steps := int64(1)
	for _, sub := range re.Sub {
		steps += countSteps(sub)
	}
	if re.Op == syntax.OpLiteral {
		return int64(len(re.Rune))
	}
	return steps * int64(max(re.Min, re.Max, 1))
}
