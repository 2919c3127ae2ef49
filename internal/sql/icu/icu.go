// Package icu gives a regular expression the meaning that it has in ICU, which MySQL uses, or refuses it.
//
// A pattern is translated for Go's regexp, which matches in linear time. Its syntax cannot say where ICU's lines and
// words end, or its loops. For the few texts in which that matters, the program that Go has compiled is run here: see machine.go.
package icu

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Invalid is the error of a pattern that means nothing.
var Invalid = sqlerr.Code{Number: 3685, State: "HY000"}

func refuse(what string) error {
	return sqlerr.Unsupported.New("Not supported in a regular expression: %.200s", what)
}

// Flags are those of MySQL's match type: i, m, n and u.
type Flags struct{ IgnoreCase, Multiline, DotAll, UnixLines bool }

// Pattern is not safe for concurrent use.
type Pattern struct {
	Steps     int64 // for each byte of a text, about
	LooksBack bool  // it has ^ or \b

	source  string
	flags   Flags
	traits  traits
	plain   *regexp.Regexp
	resumed *regexp.Regexp // any one character, and then the pattern as a group; nil until it is needed
	exact   *machine       // likewise
	needed  []byte         // ASCII that every match in a plain text has, in lower case
	lowered []byte         // room for mayMatch
}

// Compile returns errors that have MySQL's codes.
func Compile(source string, flags Flags) (*Pattern, error) {
	t := translator{Flags: flags}
	parsed, err := t.parse(source)
	if err != nil {
		return nil, err
	}
	p := &Pattern{source: source, flags: flags, traits: t.traits, LooksBack: t.looksBack}
	depth := loopsOnNothing(parsed)
	if depth > maxLoopsOnNothing {
		return nil, explain(&syntax.Error{Code: syntax.ErrNestingDepth})
	}
	p.Steps, p.needed, p.traits.loopsOnNothing = countSteps(parsed)*int64(1+depth), neededBy(parsed), depth > 0
	p.plain, err = regexp.Compile(t.out.String())
	return p, explain(err)
}

var goSpellings = regexp.MustCompile(`(?s)\\Q.*?(?:\\E|$)|\\[pP][A-Z]|\\.|\(\?P?<\w+>|--\]|\[\^?--`)

// FromGo gives ICU's spelling to what only Go can read, such as \pL. Tables of release 0.3.0 may have such patterns.
func FromGo(source string) string {
	return goSpellings.ReplaceAllStringFunc(source, func(token string) string {
		switch {
		case token[0] == '(':
			return "("
		case token[0] == '[':
			return strings.Replace(token, "-", `\-`, 1)
		case token[0] == '-':
			return `-\-]`
		case len(token) == len(`\pL`) && token[1]|lowerCaseBit == 'p':
			return token[:2] + "{" + token[2:] + "}"
		}
		return token
	})
}

// explain tells what ICU may well take, such as look-around, from what is wrong in any syntax.
func explain(err error) error {
	failure, ok := errors.AsType[*syntax.Error](err)
	if !ok {
		return err
	}
	lacking := []syntax.ErrorCode{syntax.ErrInvalidPerlOp, syntax.ErrInvalidNamedCapture, syntax.ErrInvalidRepeatOp}
	if slices.Contains(lacking, failure.Code) || strings.HasPrefix(strings.ToLower(failure.Expr), `\p`) && failure.Code == syntax.ErrInvalidCharRange {
		return refuse(failure.Expr)
	}
	return Invalid.New("The regular expression is invalid, or too large: %s", failure.Code)
}

// Groups returns how many it has.
func (p *Pattern) Groups() int { return p.plain.NumSubexp() }

// Expand is regexp's ExpandString.
func (p *Pattern) Expand(dst []byte, template, text string, match []int) []byte {
	return p.plain.ExpandString(dst, template, text, match)
}

// Search is that of one text, which must be valid UTF-8.
type Search struct {
	*Pattern
	text    string
	awkward bool // Go's regexp might differ from ICU on it
}

// In begins a search.
func (p *Pattern) In(text string) Search {
	t := &p.traits
	hasOddBreak := (t.seeksLines || t.takesCRLF) && strings.Contains(text, "\r") ||
		t.seeksLines && (strings.HasSuffix(text, "\n") || strings.ContainsAny(text, "\v\f\u0085\u2028\u2029"))
	return Search{p, text, t.expands || t.loopsOnNothing || hasOddBreak || !isASCII(text) && (t.seeksWords || t.folds && strings.ContainsFunc(text, expands))}
}

// eachByte has a 1 in each byte of a word, for going through a text eight bytes at a time.
const eachByte = 0x0101010101010101

func wordAt(text string, i int) uint64 { return binary.LittleEndian.Uint64([]byte(text[i : i+8])) }

func isASCII(text string) bool {
	var all uint64
	for ; len(text) >= 8; text = text[8:] {
		all |= wordAt(text, 0)
	}
	for i := range len(text) {
		all |= uint64(text[i])
	}
	return all&(utf8.RuneSelf*eachByte) == 0
}

// Matches reports whether there is any match.
func (s Search) Matches(ctx context.Context) (bool, error) {
	if !s.awkward && s.isBrief() {
		return s.mayMatch() && s.plain.MatchString(s.text), nil
	}
	match, err := s.Find(ctx, 0)
	return match != nil, err
}

// Find returns the offsets of the first match that begins at an offset or later, and of its groups, or else nil.
func (s Search) Find(ctx context.Context, at int) (match []int, err error) {
	switch {
	case s.awkward:
		if s.exact == nil {
			if s.exact, err = newMachine(s.source, s.flags); err != nil {
				return nil, err
			}
		}
		return s.exact.find(ctx, s.text, at)
	case at == 0 || !s.LooksBack:
		return s.findPlainly(ctx, s.plain, at)
	case s.resumed == nil:
		if s.resumed, err = regexp.Compile("(?s:.)(" + s.plain.String() + ")"); err != nil {
			return nil, explain(err)
		}
	}
	_, width := utf8.DecodeLastRuneInString(s.text[:at])
	if match, err = s.findPlainly(ctx, s.resumed, at-width); match == nil {
		return nil, err
	}
	return match[2:], nil
}

func (s Search) findPlainly(ctx context.Context, re *regexp.Regexp, at int) (match []int, _ error) {
	s.text = s.text[at:]
	prefix, _ := re.LiteralPrefix()
	if s.isBrief() {
		match = re.FindStringSubmatchIndex(s.text)
	} else if strings.Contains(s.text, prefix) { // which the matcher looks for only in a string
		text := &interruptibleText{ctx: ctx, rest: s.text}
		match = re.FindReaderSubmatchIndex(text)
		if text.err != nil {
			return nil, text.err
		}
	}
	for i := range match {
		if match[i] >= 0 {
			match[i] += at
		}
	}
	return match, nil
}

// BriefSteps is the most that a search may take without looking whether it has been interrupted.
const BriefSteps = 1 << 22

func (s Search) isBrief() bool {
	const groupsPerStep = 16 // copying the positions of so many takes about as long as a step
	return s.Steps*int64(len(s.text))*int64(1+s.Groups()/groupsPerStep) <= BriefSteps
}

// interruptibleText feeds the matcher, which has no other way to be stopped.
type interruptibleText struct {
	ctx  context.Context
	rest string
	err  error
}

func (t *interruptibleText) ReadRune() (rune, int, error) {
	if t.err = t.ctx.Err(); t.err != nil || t.rest == "" {
		return 0, 0, io.EOF
	}
	c, width := utf8.DecodeRuneInString(t.rest)
	t.rest = t.rest[width:]
	return c, width, nil
}

// mayMatch rules out most short texts by a search for bytes. Go's matcher makes one only for a prefix whose case counts.
func (s Search) mayMatch() bool {
	const longest = 1024
	text := s.text
	if len(s.needed) == 0 || len(text) > longest {
		return true
	}
	lowered, i := s.lowered[:0], 0
	for ; i+8 <= len(text); i += 8 {
		lowered = binary.LittleEndian.AppendUint64(lowered, wordAt(text, i)|lowerCaseBit*eachByte)
	}
	for ; i < len(text); i++ {
		lowered = append(lowered, text[i]|lowerCaseBit)
	}
	s.lowered = lowered
	// Outside ASCII, only the Kelvin sign and the long s are another case of something in it.
	return bytes.Contains(lowered, s.needed) || !isASCII(text) && (strings.Contains(text, "\u212a") || strings.Contains(text, "\u017f"))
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

const maxLoopsOnNothing = 16

// loopsOnNothing returns how deeply such loops are nested.
func loopsOnNothing(re *syntax.Regexp) (depth int) {
	for _, sub := range re.Sub {
		depth = max(depth, loopsOnNothing(sub))
	}
	if isLoopOnNothing(re) {
		depth++
	}
	return depth
}

func isLoopOnNothing(re *syntax.Regexp) bool {
	endless := re.Op == syntax.OpStar || re.Op == syntax.OpPlus || re.Op == syntax.OpRepeat && re.Max < 0
	return endless && mayBeEmpty(re.Sub[0])
}

func mayBeEmpty(re *syntax.Regexp) bool {
	switch re.Op {
	case syntax.OpLiteral, syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return false
	case syntax.OpStar, syntax.OpQuest:
		return true
	case syntax.OpAlternate:
		return slices.ContainsFunc(re.Sub, mayBeEmpty)
	}
	return re.Op == syntax.OpRepeat && re.Min == 0 || !slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return !mayBeEmpty(sub) })
}
