package fulltext

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Mode says how a query is read.
type Mode uint8

const (
	Natural Mode = iota // any of its words and phrases
	Boolean             // with operators
)

// operators has, for each Mode, the characters that stand for themselves where a token begins.
var operators = [...]string{Natural: "*", Boolean: "*()+-<>~@"}

const (
	maxDepth    = 32   // of parentheses
	maxMentions = 4096 // of words
)

// Query is a parsed query. It is immutable.
type Query struct {
	Source Source
	// Terms are all that an index must be asked for. No two are the same.
	Terms []Term

	splitter *Splitter
	clauses  []clause
	phrases  []phrase
	whole    map[string]int // the terms that are whole words, by key
	prefixes []int          // the others
}

// Source is what a query was parsed from.
type Source struct {
	Text string
	Mode Mode
}

// Term is a word, or all the words that begin with one.
type Term struct {
	Key    []byte // a part of a key
	Prefix bool

	mentions int
	sibling  int // the term that has the same Key and is of the other sort, or -1
}

// Start returns how the keys of all the term's words begin.
func (t *Term) Start() []byte {
	if t.Prefix {
		return sortkey.Stem(t.Key)
	}
	return t.Key
}

// Has reports whether the word with a key is among the term's.
func (t *Term) Has(key []byte) bool {
	return t.Prefix && sortkey.BeginsWith(key, t.Key) || bytes.Equal(key, t.Key)
}

// clause is a term, a phrase or a group in parentheses, with the operator before it.
type clause struct {
	operator byte // 0 if there is none
	terms    []int
	phrase   int // its position among the query's, from 1; 0 if it is enough to have the terms
	group    []clause
}

// phrase is words that must be together.
type phrase struct {
	terms []int
	// words must follow each other in one column, unless near is set. They begin with the first that is indexed.
	words [][]byte
	// near asks only that a stretch of so many words has all the terms.
	near int
}

// parser reads this grammar. A word is whatever lies between spaces and operators, so it may hold several, or none.
//
//	list   = {clause}
//	clause = ["+" | "-" | "~" | "<" | ">"] ({"*"} word ["*"] | '"' text '"' ["@" number] | "(" list ")")
type parser struct {
	*Query
	mode     Mode
	token    string // "" at the end, or after an error
	rest     string
	mentions int
	err      error
}

// Parse fails if the operators make no sense, or if the query is too large.
func (s *Splitter) Parse(text string, mode Mode) (*Query, error) {
	p := &parser{Query: &Query{Source: Source{text, mode}, splitter: s, whole: map[string]int{}}, mode: mode, rest: text}
	p.advance()
	p.clauses = p.list(0)
	if p.token != "" {
		p.unexpected()
	}
	return p.Query, p.err
}

func (p *parser) fail(err error) {
	if p.err == nil {
		p.err = err
	}
	p.token, p.rest = "", ""
}

func (p *parser) unexpected() {
	if p.token == "" {
		p.fail(sqlerr.Syntax.New("syntax error, unexpected end of the full-text query"))
	}
	p.fail(sqlerr.Syntax.New("syntax error, unexpected '%.40s' in the full-text query", p.token))
}

// advance moves to the next token, and returns the one that it leaves.
func (p *parser) advance() (left string) {
	for left, p.token = p.token, ""; p.token == "" && p.rest != ""; {
		size := p.tokenSize()
		p.token, p.rest = p.rest[:size], p.rest[max(size, 1):]
	}
	return left
}

// tokenSize is 0 for a character that is passed over, as a quote is if its line has no other.
func (p *parser) tokenSize() int {
	const ends = "\" \n%"
	switch {
	case strings.IndexByte(operators[p.mode], p.rest[0]) >= 0:
		return 1
	case p.rest[0] == '"':
		if end := 1 + strings.IndexAny(p.rest[1:], "\"\n"); end > 0 && p.rest[end] == '"' {
			return end + 1
		}
		return 0
	}
	end := strings.IndexFunc(p.rest, func(r rune) bool {
		return strings.ContainsRune(ends, r) || p.mode == Boolean && strings.ContainsRune(operators[Boolean], r)
	})
	if end < 0 {
		return len(p.rest)
	}
	return end
}

// at reports whether the token is one of some operators.
func (p *parser) at(any string) bool {
	return len(p.token) == 1 && strings.Contains(any, p.token) && strings.Contains(operators[p.mode], p.token)
}

func (p *parser) take(operator string) bool { return p.at(operator) && p.advance() != "" }

func (p *parser) list(depth int) (all []clause) {
	if depth > maxDepth {
		p.fail(sqlerr.TooDeep.New("The full-text query is nested more than %d deep", maxDepth))
	}
	for p.token != "" && !p.at(")") {
		var operator byte
		if p.at("+-~<>") {
			operator = p.advance()[0]
			all = slices.Grow(all, 1) // so a group that has only an operator matches nothing, while () is passed over
		}
		for _, c := range p.operand(depth) {
			c.operator = operator
			all = append(all, c)
		}
	}
	return all
}

func (p *parser) operand(depth int) []clause {
	if strings.HasPrefix(p.token, `"`) {
		return p.quoted()
	} else if !p.take("(") {
		return p.bare()
	}
	group := p.list(depth + 1)
	if !p.take(")") {
		p.unexpected()
	}
	if group == nil {
		return nil
	}
	return []clause{{group: group}}
}

// split counts the words of a token against the query's limit. Their keys are their own.
func (p *parser) split(token string) (words []word) {
	for w := range p.splitter.words(token) {
		if words = append(words, word{w.text, bytes.Clone(w.key), w.length}); len(words) > maxMentions {
			break
		}
	}
	p.mentions += max(len(words), 1)
	if p.mentions > maxMentions {
		p.fail(sqlerr.TooLarge.New("The full-text query has more than %d words", maxMentions))
		return nil
	}
	return words
}

// bare returns a clause for each word of a token. So +o'clock needs both "o" and "clock", but +don't only "don".
// Even a stopword is looked for, since "the" may equal "thé".
func (p *parser) bare() (all []clause) {
	for p.take("*") {
	}
	if p.token == "" || p.token[0] == '"' || p.at(operators[Boolean]) {
		p.unexpected()
	}
	var words []word
	for _, w := range p.split(p.advance()) {
		if w.length <= MaxWordLength && (words == nil || w.length >= MinWordLength) {
			words = append(words, w)
		}
	}
	starred := p.take("*")
	for i, w := range words {
		all = append(all, clause{terms: []int{p.mention(w.key, starred && i == len(words)-1)}})
	}
	return all
}

func (p *parser) quoted() []clause {
	text, ph, isNear := p.advance(), phrase{}, p.take("@")
	if isNear {
		n, err := strconv.ParseUint(p.token, 10, 31)
		if err != nil {
			p.unexpected()
		}
		p.advance()
		ph.near = int(n)
	}
	if text == `""` {
		return nil
	}
	for _, w := range p.split(text) {
		if p.splitter.isIndexed(w) {
			ph.terms = append(ph.terms, p.mention(w.key, false))
		} else if ph.terms == nil {
			continue
		}
		ph.words = append(ph.words, w.key)
	}
	if len(ph.words) <= 1 {
		return []clause{{terms: ph.terms}}
	}
	p.phrases = append(p.phrases, ph)
	return []clause{{terms: ph.terms, phrase: len(p.phrases)}}
}

// mention returns the position of a term, which it adds if that is new.
func (q *Query) mention(key []byte, prefix bool) int {
	find := func(prefix bool) int {
		return slices.IndexFunc(q.Terms, func(t Term) bool { return t.Prefix == prefix && bytes.Equal(t.Key, key) })
	}
	i := find(prefix)
	if i < 0 {
		i, q.Terms = len(q.Terms), append(q.Terms, Term{Key: key, Prefix: prefix, sibling: find(!prefix)})
		if sibling := q.Terms[i].sibling; sibling >= 0 {
			q.Terms[sibling].sibling = i
		}
		if prefix {
			q.prefixes = append(q.prefixes, i)
		} else {
			q.whole[string(key)] = i
		}
	}
	q.Terms[i].mentions++
	return i
}
