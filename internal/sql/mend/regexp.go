package mend

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// go-mysql-server gives a pattern to Go as it is, whose classes are ASCII, and counts positions in bytes.

var (
	errRegexp        = sqlerr.Code{Number: 3685, State: "HY000"}
	errRegexpIndex   = sqlerr.Code{Number: 3686, State: "HY000"}
	regexpToken      = regexp.MustCompile(`(?s)\\Q.*?(?:\\E|$)|\\[pPx]\{[^}]*\}|\\.|\[:[a-z]+:\]|\[\^?\]?|\(\?[a-z-]+|.`)
	replacementToken = regexp.MustCompile(`(?s)\\.|\$\d?|[^\\$]+`)
)

// These bound the memory that a call takes.
const maxPatternBytes, maxOccurrence = 1 << 20, 1 << 20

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
	looksBack     bool // it has ^ or \b
	asciiOnly     bool // it has something that Go knows only for ASCII
	seeksEnd      bool // it has $, which ICU also finds before a last line break
}

func mendRegexp(ctx *sql.Context, name string, e sql.Expression) sql.Expression {
	text, _ := commonText(ctx, []sql.Expression{asText(ctx, e.Children()[0]), asText(ctx, e.Children()[1])}).(sql.StringType)
	s := &searcher{ignoreCase: text != nil && strings.HasSuffix(text.Collation().Name(), "_ci")}
	switch name {
	case "regexp_like":
		s.flagsAt, s.tests = 2, true
		return &call{e, e.Type(ctx), s.like}
	case "regexp_instr":
		s.flagsAt = 5
		return &call{e, e.Type(ctx), s.position}
	case "regexp_substr":
		s.flagsAt = 4
		return &call{e, stringType(ctx, e.Children()[0]), s.substring}
	}
	s.flagsAt = 5
	return &call{e, stringType(ctx, e.Children()[0]), s.replace}
}

func (s *searcher) compile(source, flags string) (err error) {
	if s.compiled != nil && source == s.source && flags == s.flags {
		return nil
	}
	*s = searcher{flagsAt: s.flagsAt, ignoreCase: s.ignoreCase, tests: s.tests, source: source, flags: flags}
	if source == "" || len(source) > maxPatternBytes || strings.Trim(flags, "cimnu") != "" {
		return errRegexp.New("Illegal argument to a regular expression")
	}
	var pattern strings.Builder
	if last := strings.LastIndexAny(flags, "ci"); last < 0 && s.ignoreCase || last >= 0 && flags[last] == 'i' {
		pattern.WriteString("(?i)")
	}
	if strings.Contains(flags, "m") {
		pattern.WriteString("(?m)")
	}
	inSet := false
	for _, token := range regexpToken.FindAllString(source, -1) {
		pattern.WriteString(s.translate(token, inSet))
		inSet = inSet && token != "]" || !inSet && token[0] == '[' && classes[token] == ""
	}
	if s.compiled, err = regexp.Compile(pattern.String()); err != nil {
		return errRegexp.New("The regular expression is invalid, or not supported: %.200s", err)
	}
	return nil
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
func (s *searcher) begin(a *arguments, position int) (before, rest string, ok bool) {
	text, flags := a.text(0), ""
	if s.flagsAt < len(a.values) {
		flags = a.text(s.flagsAt)
	}
	length := utf8.RuneCountInString(text)
	switch err := s.compile(a.text(1), flags); {
	case err != nil:
		a.check(err)
	case !utf8.ValidString(text):
		a.check(errRegexp.New("A regular expression cannot search bytes that are not UTF-8"))
	case position < 1 || position > max(length, 1):
		a.check(errRegexpIndex.New("Index out of bounds in regular expression search"))
	case s.asciiOnly && length < len(text), s.looksBack && position > 1, s.seeksEnd && strings.HasSuffix(text, "\n"):
		a.check(sqlerr.Unsupported.New(`Not supported in a regular expression: \b on text that is not ASCII, ^ or \b after a position, and where $ is before a last line break`))
	case position == 1:
		return "", text, true
	default:
		before = string([]rune(text)[:position-1])
		return before, text[len(before):], true
	}
	return "", "", false
}

// occurrence returns where the nth match is, or nil.
func (s *searcher) occurrence(a *arguments, text string, n int) []int {
	if min(n, len(text))*(s.compiled.NumSubexp()+1) > maxOccurrence {
		a.check(sqlerr.Unsupported.New("The occurrence of a regular expression is too large"))
	} else if all := s.compiled.FindAllStringSubmatchIndex(text, max(n, 1)); len(all) >= max(n, 1) {
		return all[len(all)-1]
	}
	return nil
}

func (s *searcher) like(a *arguments) any {
	if _, text, ok := s.begin(a, 1); ok && s.compiled.MatchString(text) {
		return a.convert(1)
	}
	return a.convert(0)
}

func (s *searcher) position(a *arguments) any {
	before, text, ok := s.begin(a, a.count(2, 1))
	if end := a.count(4, 0); end != 0 && end != 1 {
		a.check(errRegexp.New("The return option of REGEXP_INSTR must be 0 or 1"))
	} else if ok {
		if match := s.occurrence(a, text, a.count(3, 1)); match != nil {
			return a.convert(utf8.RuneCountInString(before+text[:match[end]]) + 1)
		}
	}
	return a.convert(0)
}

func (s *searcher) substring(a *arguments) any {
	if _, text, ok := s.begin(a, a.count(2, 1)); ok {
		if match := s.occurrence(a, text, a.count(3, 1)); match != nil {
			return text[match[0]:match[1]]
		}
	}
	return nil
}

func (s *searcher) replace(a *arguments) any {
	before, text, ok := s.begin(a, a.count(3, 1))
	if !ok || text == "" {
		return before
	}
	template := replacementToken.ReplaceAllStringFunc(a.text(2), func(token string) string {
		if token[0] != '$' {
			return strings.ReplaceAll(strings.TrimPrefix(token, `\`), "$", "$$")
		} else if token == "$" || atoi(token[1:]) > s.compiled.NumSubexp() || s.compiled.NumSubexp() > 9 {
			a.check(errRegexpIndex.New("The replacement names a group that is not there, or one of more than nine"))
		}
		return "${" + token[1:] + "}"
	})
	if n := a.count(4, 0); n == 0 {
		return before + s.compiled.ReplaceAllString(text, template)
	} else if match := s.occurrence(a, text, n); match != nil {
		return before + text[:match[0]] + string(s.compiled.ExpandString(nil, template, text, match)) + text[match[1]:]
	}
	return before + text
}
