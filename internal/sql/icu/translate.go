package icu

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// traits say in which texts Go's regexp might not match a pattern as ICU does.
type traits struct {
	seeksLines bool // it has $, or ^ for any line
	seeksWords bool // it has \b
	takesCRLF  bool // it has a dot that matches anything, and so both of those at once
	folds      bool // it has letters in a row that one character may stand for, as ß does for SS
	expands    bool // it has such a character

	loopsOnNothing bool // it repeats what may be empty, as (a*)+ does. ICU ends such a loop with an empty round, which Go leaves out.
}

// translator spells a pattern in Go's syntax. It passes on only what it knows to mean the same.
type translator struct {
	Flags
	exact bool // the result is for a machine

	traits
	looksBack bool
	out       strings.Builder
	outer     []Flags // as they were at each open parenthesis
	run       []rune  // characters that stand for themselves, and are yet to be written
}

const maxTranslatedBytes = 8 << 20

var token = regexp.MustCompile(`(?s)\\Q.*?(?:\\E|$)|\\[pPx]\{[^}]*\}|\\x[[:xdigit:]]{1,2}|\\u[[:xdigit:]]{4}|\\U[[:xdigit:]]{8}|\\0[0-3]?[0-7]{1,2}|\\c?.|` +
	`\[:\^?[\w =]+:\]|\[\^?\]?|\(\?[a-z-]*[:)]|\(\?<[[:alnum:]]+>|\{\d+,?\d*\}|--|&&|.`)

func (t *translator) parse(source string) (_ *syntax.Regexp, err error) {
	for rest := source; rest != "" && err == nil; {
		next := token.FindString(rest)
		rest = rest[len(next):]
		if next[0] == '[' && !strings.HasSuffix(next, ":]") {
			rest, err = t.set(next, rest)
		} else {
			err = t.translate(next)
		}
		if t.out.Len() > maxTranslatedBytes {
			err = &syntax.Error{Code: syntax.ErrLarge}
		}
	}
	if err == nil {
		err = t.write("")
	}
	if err != nil {
		return nil, explain(err)
	}
	parsed, err := syntax.Parse(t.out.String(), syntax.Perl)
	return parsed, explain(err)
}

// translate takes a token that is outside any set.
func (t *translator) translate(token string) error {
	switch first := token[0]; {
	case strings.Contains("*+?", token), first == '{' && len(token) > 1:
		if last := len(t.run) - 1; last > 0 { // only that one is repeated
			repeated := t.run[last]
			t.run = t.run[:last]
			if err := t.write(""); err != nil {
				return err
			}
			t.run = append(t.run, repeated)
		}
		return t.write(token)
	case first == '(', first == ')', first == '|':
		return t.group(token)
	case token == `\Z` && t.UnixLines:
		return refuse(token)
	case token == ".":
		return t.write(t.dot())
	}
	if anchor := t.anchor(token); anchor != "" {
		return t.write(anchor)
	} else if lower := strings.ToLower(token); len(token) == 2 && lower != token && classes()[lower] != "" { // this only saves time
		return t.write("[^" + classes()[lower] + "]")
	} else if members := t.members(token); members != "" {
		return t.write(t.inCase("[" + members + "]"))
	}
	text, err := literal(token)
	t.run = append(t.run, text...)
	return err
}

// write writes the run, and then a text.
func (t *translator) write(text string) (err error) {
	if run := string(t.run); run != "" {
		spelled := regexp.QuoteMeta(run)
		if t.IgnoreCase {
			t.folds, t.expands = t.folds || len(t.run) > 1, t.expands || strings.ContainsFunc(run, expands)
			if t.exact {
				spelled, err = spellFolded(run)
			}
		}
		t.out.WriteString(t.inCase(spelled))
	}
	t.run = t.run[:0]
	t.out.WriteString(text)
	return err
}

func (t *translator) inCase(text string) string {
	if t.IgnoreCase {
		return "(?i:" + text + ")"
	}
	return text
}

func (t *translator) group(token string) error {
	letters, setsFlags := strings.CutPrefix(strings.TrimRight(token, ":)"), "(?")
	spelled := token
	if setsFlags = setsFlags && !strings.HasPrefix(letters, "<"); setsFlags {
		spelled = "(?" + token[len(token)-1:]
	}
	err := t.write(strings.TrimPrefix(spelled, "(?)"))
	if last := len(t.outer) - 1; token == ")" && last >= 0 {
		t.Flags, t.outer = t.outer[last], t.outer[:last]
	} else if token[0] == '(' && !strings.HasSuffix(token, ")") {
		t.outer = append(t.outer, t.Flags)
	}
	for i := 0; setsFlags && i < len(letters); i++ {
		if flag := map[byte]*bool{'i': &t.IgnoreCase, 'm': &t.Multiline, 's': &t.DotAll}[letters[i]]; flag != nil {
			*flag = !strings.Contains(letters[:i], "-")
		} else if letters[i] != '-' {
			return refuse(token)
		}
	}
	return err
}

func (t *translator) dot() string {
	switch {
	case t.DotAll && t.exact:
		return `(?s:(?:\r\n|.)` + mark("notInCRLF") + ")"
	case t.DotAll:
		t.takesCRLF = true
		return `(?s:.)`
	case t.UnixLines:
		return `[^\n]`
	}
	return "[^" + classes()[`\v`] + "]"
}

// anchor returns "" for any other token.
func (t *translator) anchor(token string) string {
	var plain, exact string
	switch {
	case token == `\z`:
		return token
	case token == `\A`, token == "^" && !t.Multiline:
		t.looksBack = true
		return `\A`
	case token == `\b`, token == `\B`:
		t.looksBack, t.seeksWords = true, true
		plain, exact = token, token[1:]
	case token == "^":
		t.looksBack, t.seeksLines = true, true
		plain, exact = "(?m:^)", "lineStart"
	case token == "$" && t.Multiline:
		t.seeksLines = true
		plain, exact = "(?m:$)", "lineEnd"
	case token == "$", token == `\Z`:
		t.seeksLines = true
		plain, exact = `\z`, "lastLineEnd"
	default:
		return ""
	}
	if t.exact {
		return mark(exact)
	}
	return plain
}

// set translates one that has been opened, and returns what follows it.
func (t *translator) set(opening, rest string) (string, error) {
	var set strings.Builder
	set.WriteString(opening)
	for afterClass := false; rest != "" && set.Len() <= maxTranslatedBytes; {
		next := token.FindString(rest)
		if next[0] == '(' || next[0] == '{' {
			next = next[:1]
		}
		rest = rest[len(next):]
		members := t.members(next)
		switch {
		case next == "]":
			return rest, t.write(t.inCase(set.String() + next))
		case members != "":
			set.WriteString(members)
		case next[0] == '[', next == "&&", next == "--":
			return "", refuse(`a set within a set, && or --; for the character itself, write \[, \& or \-`)
		case next == "-" && !afterClass:
			set.WriteString(next)
		default:
			text, err := literal(next)
			if err != nil {
				return "", err
			}
			for _, c := range text {
				fmt.Fprintf(&set, `\x{%x}`, c)
			}
		}
		afterClass = members != ""
	}
	return "", &syntax.Error{Code: syntax.ErrMissingBracket}
}

// members spells those of a class, such as \W or [:alpha:], for a set. It returns "" for any other token.
func (t *translator) members(token string) string {
	if len(token) < 2 {
		return ""
	}
	name := strings.ToLower(strings.Replace(token, "[:^", "[:", 1))
	members := classes()[name]
	switch {
	case strings.HasPrefix(name, `\p{`):
		return token
	case members == "" || name == token || token[0] == '[' && len(name) == len(token):
		return members
	}
	others, _ := syntax.Parse(t.inCase("[^"+members+"]"), syntax.Perl)
	return spellRanges(others.Rune)
}

// literal returns the characters that a token stands for, and refuses one that is anything else, such as a back-reference.
func literal(token string) ([]rune, error) {
	escaped, isEscape := strings.CutPrefix(token, `\`)
	first, _ := utf8.DecodeRuneInString(escaped)
	switch control := strings.Index("aefnrt", escaped); {
	case escaped == "", !utf8.ValidString(token):
		return nil, Invalid.New("The regular expression ends in a backslash, or is not UTF-8")
	case !isEscape && first == '[':
	case !isEscape, first >= utf8.RuneSelf, !unicode.IsLetter(first) && !unicode.IsDigit(first):
		return []rune(escaped), nil
	case first == 'Q':
		return []rune(strings.TrimSuffix(escaped[1:], `\E`)), nil
	case control >= 0:
		return []rune{rune("\a\x1b\f\n\r\t"[control])}, nil
	case first == 'c' && len(escaped) == 2:
		return []rune{rune(escaped[1] & 0x1f)}, nil
	case len(escaped) > 1:
		base := 16
		if first == '0' {
			base = 8
		}
		if c, err := strconv.ParseUint(strings.Trim(escaped[1:], "{}"), base, 31); err == nil && utf8.ValidRune(rune(c)) {
			return []rune{rune(c)}, nil
		}
	}
	return nil, refuse(token)
}
