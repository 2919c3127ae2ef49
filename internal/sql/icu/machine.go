package icu

import (
	"context"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// machine is a Pike VM, as Go's own matcher is, so it too takes linear time. It runs a program in which
// each of ICU's anchors is an empty group with a name, and lets a thread pass one only where the anchor holds.
type machine struct {
	program   *syntax.Prog
	unixLines bool
	byLines   bool     // it begins with ^, so ICU tries it only after each whole line break
	anchors   []anchor // by the number of a group, or nil for one of the pattern's own
	groups    []int    // the numbers of those
	round     int      // the number of the group around what a loop on nothing repeats
	text      string

	visited []int // by the count of empty rounds, and then by instruction: the last step that reached it
	step    int
}

// thread is one way in which the pattern may still match. Threads share their offsets, which are copied to be changed.
type thread struct {
	next    uint32
	offsets []int
	empty   int // how many of the rounds that it is in have read nothing yet
}

type anchor func(m *machine, at int) bool

var anchors = map[string]anchor{
	"_b":           (*machine).endsWord,
	"_B":           func(m *machine, at int) bool { return !m.endsWord(at) },
	"_notInCRLF":   func(m *machine, at int) bool { return !m.splitsCRLF(at) },
	"_lineStart":   (*machine).startsLine,
	"_lineEnd":     func(m *machine, at int) bool { return at == len(m.text) || m.breakBytes(at) > 0 },
	"_lastLineEnd": func(m *machine, at int) bool { return at+m.breakBytes(at) == len(m.text) },
}

// mark spells one of the anchors. In ICU, no name of a group begins so.
func mark(anchor string) string { return "(?P<_" + anchor + ">)" }

func newMachine(source string, flags Flags) (*machine, error) {
	t := translator{Flags: flags, exact: true}
	parsed, err := t.parse(source)
	if err != nil {
		return nil, err
	}
	m := &machine{unixLines: flags.UnixLines, byLines: beginsWithLine(parsed)}
	for i, name := range parsed.CapNames() {
		m.anchors = append(m.anchors, anchors[name])
		if anchors[name] == nil {
			m.groups = append(m.groups, i)
		}
	}
	depth, simple := loopsOnNothing(parsed), parsed.Simplify()
	m.round = len(m.anchors)
	m.markRounds(simple)
	if m.program, err = syntax.Compile(simple); err != nil {
		return nil, explain(err)
	}
	m.visited = make([]int, (1+depth)*len(m.program.Inst))
	return m, nil
}

func (m *machine) markRounds(re *syntax.Regexp) {
	for _, sub := range re.Sub {
		m.markRounds(sub)
	}
	if isLoopOnNothing(re) && re.Sub[0].Cap != m.round { // a simplified pattern shares its parts
		re.Sub = []*syntax.Regexp{{Op: syntax.OpCapture, Cap: m.round, Sub: re.Sub}}
	}
}

func beginsWithLine(re *syntax.Regexp) bool {
	if re.Op == syntax.OpConcat || re.Op == syntax.OpCapture || re.Op == syntax.OpPlus {
		for _, sub := range re.Sub {
			if beginsWithLine(sub) {
				return true
			} else if anchors[sub.Name] == nil {
				break
			}
		}
	}
	return re.Name == "_lineStart"
}

// find keeps its threads in the order in which a matcher that backtracks would try them.
func (m *machine) find(ctx context.Context, text string, at int) (match []int, _ error) {
	m.text = text
	m.step++
	var threads, later []thread
	unset := slices.Repeat([]int{-1}, 2*len(m.groups))
	for at <= len(text) && (match == nil || len(threads) > 0) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if match == nil && (!m.byLines || !m.splitsCRLF(at)) {
			threads = m.follow(threads, thread{next: uint32(m.program.Start), offsets: with(unset, 0, at)}, at)
		}
		c, width := utf8.DecodeRuneInString(text[at:])
		m.step++
		for _, t := range threads {
			if in := &m.program.Inst[t.next]; in.Op == syntax.InstMatch {
				match = with(t.offsets, 1, at)
				break
			} else if width > 0 && in.MatchRune(c) {
				later = m.follow(later, thread{next: in.Out, offsets: t.offsets}, at+width)
			}
		}
		threads, later = later, threads[:0]
		at += max(width, 1)
	}
	return match, nil
}

func with(offsets []int, i, at int) []int {
	offsets = slices.Clone(offsets)
	offsets[i] = at
	return offsets
}

// follow appends the threads that one becomes before it reads a character.
func (m *machine) follow(threads []thread, t thread, at int) []thread {
	for m.isFirstLike(t) {
		in := &m.program.Inst[t.next]
		switch in.Op {
		case syntax.InstFail:
			return threads
		case syntax.InstAlt:
			threads, t.next = m.follow(threads, thread{in.Out, t.offsets, t.empty}, at), in.Arg
			continue
		case syntax.InstEmptyWidth: // \A or \z
			if isStart := syntax.EmptyOp(in.Arg) == syntax.EmptyBeginText; isStart && at > 0 || !isStart && at < len(m.text) {
				return threads
			}
		case syntax.InstCapture:
			if group, own := slices.BinarySearch(m.groups, int(in.Arg/2)); own {
				t.offsets = with(t.offsets, 2*group+int(in.Arg%2), at)
			} else if int(in.Arg/2) == m.round {
				t = m.passRound(t, in)
				continue
			} else if !m.anchors[in.Arg/2](m, at) {
				return threads
			}
		case syntax.InstNop:
		default:
			return append(threads, t)
		}
		t.next = in.Out
	}
	return threads
}

// isFirstLike reports whether no thread with the same future has come here in this step.
func (m *machine) isFirstLike(t thread) (first bool) {
	last := &m.visited[t.empty*len(m.program.Inst)+int(t.next)]
	first, *last = *last != m.step, m.step
	return first
}

// passRound takes a thread into a round or out of it. After an empty one it leaves the loop.
func (m *machine) passRound(t thread, in *syntax.Inst) thread {
	t.next = in.Out
	if in.Arg%2 == 0 {
		t.empty++
	} else if fork := &m.program.Inst[in.Out]; t.empty > 0 {
		t.empty, t.next = t.empty-1, fork.Out
		if again := &m.program.Inst[fork.Out]; fork.Out < in.Out && again.Op == syntax.InstCapture && again.Arg == in.Arg-1 {
			t.next = fork.Arg
		}
	}
	return t
}

func (m *machine) splitsCRLF(at int) bool { return at > 0 && strings.HasPrefix(m.text[at-1:], "\r\n") }

// breakBytes returns the length of the line break that begins at an offset, or 0.
func (m *machine) breakBytes(at int) int {
	switch c, width := utf8.DecodeRuneInString(m.text[at:]); {
	case m.unixLines && c != '\n', !m.unixLines && m.splitsCRLF(at), !isBreak(c):
		return 0
	case strings.HasPrefix(m.text[at:], "\r\n"):
		return 2
	default:
		return width
	}
}

func isBreak(c rune) bool {
	return '\n' <= c && c <= '\r' || c == '\u0085' || c == '\u2028' || c == '\u2029'
}

func (m *machine) startsLine(at int) bool {
	c, _ := utf8.DecodeLastRuneInString(m.text[:at])
	if m.unixLines {
		return at == 0 || c == '\n'
	}
	return at == 0 || at < len(m.text) && isBreak(c)
}

// endsWord is true at either end of one. A combining mark belongs to the character before it.
func (m *machine) endsWord(at int) bool {
	combines := func(c rune) bool {
		return unicode.In(c, unicode.Mn, unicode.Me, unicode.Other_Grapheme_Extend, unicode.Cf)
	}
	next, _ := utf8.DecodeRuneInString(m.text[at:])
	if combines(next) {
		return false
	}
	last, _ := utf8.DecodeLastRuneInString(strings.TrimRightFunc(m.text[:at], combines))
	return isWord(last) != isWord(next)
}
