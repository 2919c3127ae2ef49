package expr

import (
	"iter"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/icu"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

var regexpFunctions = []*Function{
	{"regexp_like", "SS[s", withMatchType(2, compared), truthValued, nil, searching(2, (*searcher).like)},
	{"regexp_instr", "SS[iiis", withMatchType(5, compared), 0, nil, searching(5, (*searcher).position)},
	{"regexp_substr", "SS[iis", withMatchType(4, joined), MayBeNull, nil, searching(4, (*searcher).substring)},
	{"regexp_replace", "SSs[iis", withMatchType(5, longText), 0, nil, searching(5, (*searcher).replace)},
}

const (
	// These bound the memory and the time that a call takes.
	maxPatternBytes = 64 << 10
	maxOccurrence   = 1 << 20
	maxRegexpSteps  = 1 << 31

	// compiledBytes is the most that one byte of a pattern becomes, as in \w{1000}. Go stops at compiledLimit.
	compiledBytes = 32 << 10
	compiledLimit = 256 << 20
)

var errRegexpTimeout = sqlerr.Code{Number: 3699, State: "HY000"}

func isMatchType(flags string) bool { return strings.Trim(flags, "cimnu") == "" }

func (c *call) errMatchType() error {
	return sqlerr.WrongArguments.New("Incorrect arguments to %s", c.name())
}

// withMatchType has a call fail on a constant that is no match type, even if another argument is NULL.
// It fails only once it is evaluated, since at PREPARE a placeholder has a stand-in for its value.
func withMatchType(at int, result Result) Result {
	return Result{result.description, func(d *draft) sql.Type {
		if at < len(d.args) && d.b.Rules != OldTableRules {
			if flags, known := d.b.fold(d.args[at]); known && !isMatchType(flags.text()) {
				d.f = &Function{Name: d.f.Name, Traits: d.f.Traits | TakesNull | MayBeNull, Eval: func(a *Arguments) value.Value { return a.Fail(a.call.errMatchType()) }}
			}
		}
		return result.settle(d)
	}}
}

// searching gives a function the searcher that it keeps for one execution.
func searching(flagsAt int, eval func(*searcher, *Arguments) value.Value) func(*Arguments) value.Value {
	return func(a *Arguments) value.Value {
		s := State[searcher](a.Env, a.call)
		if s.flagsAt == 0 {
			s.flagsAt, s.ignoreCase = flagsAt, strings.HasSuffix(a.call.collation.Name(), "_ci")
		}
		return eval(s, a)
	}
}

var (
	errRegexp        = icu.Invalid
	errRegexpIndex   = sqlerr.Code{Number: 3686, State: "HY000"}
	replacementToken = regexp.MustCompile(`(?s)\\U[[:xdigit:]]{8}|\\[uU][[:xdigit:]]{4}|\\.|\$\d?|[^\\$]+`)
)

// searcher is one of the REGEXP functions, with the pattern that it last compiled.
type searcher struct {
	flagsAt    int // which argument has them, if the call has that many
	ignoreCase bool

	source, flags string
	compiled      *icu.Pattern
}

func (s *searcher) compile(a *Arguments, source, flags string) (err error) {
	if s.compiled != nil && source == s.source && flags == s.flags {
		return nil
	}
	*s = searcher{flagsAt: s.flagsAt, ignoreCase: s.ignoreCase, source: source, flags: flags}
	if !isMatchType(flags) {
		return a.call.errMatchType()
	} else if source == "" || len(source) > maxPatternBytes {
		return errRegexp.New("Illegal argument to a regular expression")
	}
	if err := a.Env.afford(min(int64(len(source))*compiledBytes, compiledLimit)); err != nil {
		return err
	}
	last := strings.LastIndexAny(flags, "ci")
	options := icu.Flags{
		IgnoreCase: last < 0 && s.ignoreCase || last >= 0 && flags[last] == 'i',
		Multiline:  strings.Contains(flags, "m"), DotAll: strings.Contains(flags, "n"), UnixLines: strings.Contains(flags, "u"),
	}
	compiled, err := icu.Compile(source, options)
	if err != nil && a.Env.Rules == OldTableRules {
		compiled, err = icu.Compile(icu.FromGo(source), options)
	}
	if err != nil {
		return err
	}
	// The matcher has up to two threads for each step, and each has the start and the end of every group.
	if err = a.Env.afford(2 * compiled.Steps * int64(compiled.Groups()) * 2 * 8); err == nil {
		s.compiled = compiled
	}
	return err
}

// begin returns the text, split at the given position.
func (s *searcher) begin(a *Arguments, position int) (before, rest string, ok bool) {
	text, flags := a.Text(0), ""
	if s.flagsAt < len(a.values) {
		flags = a.Text(s.flagsAt)
	}
	length := 0 // which matters only for a later position
	if position > 1 {
		length = utf8.RuneCountInString(text)
	}
	switch err := s.compile(a, a.Text(1), flags); {
	case err != nil:
		a.Fail(err)
	case !utf8.ValidString(text):
		a.Fail(errRegexp.New("A regular expression cannot search bytes that are not UTF-8"))
	case s.compiled.Steps*int64(len(text)) > maxRegexpSteps:
		a.Fail(errRegexpTimeout.New("Timeout exceeded in regular expression match"))
	case position < 1 || position > length+1 || position > max(length, 1) && a.call.name() == "regexp_instr":
		a.Fail(errRegexpIndex.New("Index out of bounds in regular expression search"))
	case s.compiled.LooksBack && position > 1:
		a.Fail(sqlerr.Unsupported.New(`Not supported in a regular expression: ^ or \b after a position`))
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
	if min(n, len(text))*(s.compiled.Groups()+1) > maxOccurrence {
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
		search := s.compiled.In(text)
		for at := 0; at <= len(text); {
			if err := Proceed(a.Env.Ctx); err != nil {
				a.Fail(err)
				return
			}
			match, err := search.Find(a.Env.Ctx, at)
			if err != nil {
				a.Fail(err)
			}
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

func (s *searcher) like(a *Arguments) value.Value {
	_, text, ok := s.begin(a, 1)
	if !ok {
		return value.Bool(false)
	}
	found, err := s.compiled.In(text).Matches(a.Env.Ctx)
	if err != nil {
		a.Fail(err)
	}
	return value.Bool(found)
}

func (s *searcher) position(a *Arguments) value.Value {
	before, text, ok := s.begin(a, a.count(2, 1))
	if end := a.count(4, 0); end != 0 && end != 1 {
		a.Fail(errRegexp.New("The return option of REGEXP_INSTR must be 0 or 1"))
	} else if ok {
		if match := s.occurrence(a, text, a.count(3, 1)); match != nil {
			return value.Int(int64(utf8.RuneCountInString(before) + utf8.RuneCountInString(text[:match[end]]) + 1))
		}
	}
	return value.Int(0)
}

func (s *searcher) substring(a *Arguments) value.Value {
	if _, text, ok := s.begin(a, a.count(2, 1)); ok {
		if match := s.occurrence(a, text, a.count(3, 1)); match != nil {
			return value.Text(detach(text[match[0]:match[1]], text))
		}
	}
	return value.Null
}

func (s *searcher) replace(a *Arguments) value.Value {
	before, text, ok := s.begin(a, a.count(3, 1))
	if !ok || len(before)+len(text) == 0 || !a.reserve(4*a.size(2)) {
		return value.Text(before)
	}
	groups := 0
	template := replacementToken.ReplaceAllStringFunc(a.Text(2), func(token string) string {
		if token[0] == '\\' && utf8.RuneCountInString(token) > 2 {
			character, err := strconv.Unquote(`"` + token + `"`)
			if err != nil {
				a.Fail(sqlerr.Unsupported.New("Not supported in a replacement: %s; write the character itself", token))
			}
			return strings.ReplaceAll(character, "$", "$$")
		} else if token[0] != '$' {
			return strings.ReplaceAll(strings.TrimPrefix(token, `\`), "$", "$$")
		} else if token == "$" || atoi(token[1:]) > s.compiled.Groups() || s.compiled.Groups() > 9 {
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
		return value.Null
	} else if n == 0 {
		out, done := []byte(before), 0
		for match := range s.matches(a, text) {
			out, done = s.compiled.Expand(append(out, text[done:match[0]]...), template, text, match), match[1]
		}
		return value.Text(string(append(out, text[done:]...)))
	} else if match := s.occurrence(a, text, n); match != nil {
		return value.Text(before + text[:match[0]] + string(s.compiled.Expand(nil, template, text, match)) + text[match[1]:])
	}
	return value.Text(before + text)
}
