package parse

import "strings"

// The library's tokenizer calls itself in two places: to join a string literal to
// the one that follows it, and to look at the token after NOT or FOR. A long enough
// chain of either overflows the stack, which ends the process. The checks in this
// file read the bytes of a statement, since they cannot use the tokenizer.

// maxChain is the most links that such a chain may have.
const maxChain = 10_000

// overflowsTokenizer reports whether text must be kept from the tokenizer.
func overflowsTokenizer(text string) bool {
	const shortestLink = len("'' ")
	return len(text) > shortestLink*maxChain && (joinsTooManyStrings(text) || chainsTooManyLookaheads(text))
}

// chainsTooManyLookaheads looks for NOT FOR NOT..., whether or not it is in quotes.
func chainsTooManyLookaheads(text string) bool {
	const keywordBytes = len("not")
	chain := 0
	for i := 0; i+keywordBytes <= len(text); i++ {
		switch first, word := text[i]|0x20, text[i:i+keywordBytes]; {
		case text[i] <= ' ': // the tokenizer skips a zero byte here too
		case first == 'n' && strings.EqualFold(word, "not"), first == 'f' && strings.EqualFold(word, "for"):
			chain++
			i += keywordBytes - 1
		default:
			chain = 0
		}
		if chain > maxChain {
			return true
		}
	}
	return false
}

// quotes are the bytes that open a string. The tokenizer takes a zero byte for one by accident.
const quotes = "'\"\x00"

// byQuote holds, for each kind of quote, the length of a chain of strings whose last is of that kind, or zero.
type byQuote [len(quotes)]int

// longest returns the longest chain, leaving out one kind of quote unless except is -1.
func (chains byQuote) longest(except int) (longest int) {
	for kind, length := range chains {
		if kind != except {
			longest = max(longest, length)
		}
	}
	return longest
}

// joinsTooManyStrings looks for 'a' 'b' 'c'... It cannot know which quotes open a
// string, so it tries them all.
func joinsTooManyStrings(text string) bool {
	// The last string of a chain is open, is open with an escape pending, or has just been closed.
	var open, escaped, closed byQuote
	spaced := 0 // a chain's last string has ended, and blanks have followed
	for i := 0; i < len(text); i++ {
		if closed == (byQuote{}) && escaped == (byQuote{}) && spaced == 0 {
			skip := strings.IndexAny(text[i:], quotes+`\`)
			if skip < 0 {
				break
			}
			i += skip
		}
		c, wasClosed, wasSpaced := text[i], closed, spaced
		spaced = 0
		if 0 < c && c <= ' ' {
			spaced = max(wasSpaced, closed.longest(-1))
		}
		for kind := range len(quotes) {
			inside, wasEscaped := open[kind], escaped[kind]
			escaped[kind], closed[kind] = 0, 0
			switch c {
			case quotes[kind]:
				closed[kind], open[kind] = inside, max(wasEscaped, wasClosed[kind], 1+max(wasSpaced, wasClosed.longest(kind)))
			case '\\':
				escaped[kind], open[kind] = inside, wasEscaped
			default:
				open[kind] = max(inside, wasEscaped)
			}
		}
		if open.longest(-1) > maxChain {
			return true
		}
	}
	return false
}
