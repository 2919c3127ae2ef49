package fulltext

import (
	"bytes"
	"context"
	"slices"
)

// Evidence is all that a query needs to know of one document. It is for one goroutine, and is used again for the next document.
type Evidence struct {
	// Counts says how often the document has each of the query's Terms. Of a prefix, only the word that sorts first is counted.
	Counts []uint32

	query    *Query
	phrases  []bool
	firsts   [][]byte // by the query's prefixes: the key of the word that is counted
	credited []int    // see judge
}

// NewEvidence returns that of an empty document.
func (q *Query) NewEvidence() *Evidence {
	return &Evidence{Counts: make([]uint32, len(q.Terms)), query: q, phrases: make([]bool, len(q.phrases)), firsts: make([][]byte, len(q.prefixes))}
}

func (e *Evidence) hasAll(terms []int) bool {
	return len(terms) > 0 && !slices.ContainsFunc(terms, func(term int) bool { return e.Counts[term] == 0 })
}

// NeedsText is for a caller that has set the Counts from an index. It reports whether it must call Read after all, to find phrases.
func (e *Evidence) NeedsText() bool {
	lacks := func(c clause) bool { return c.operator == '+' && c.group == nil && !e.hasAll(c.terms) }
	return slices.ContainsFunc(e.query.phrases, func(p phrase) bool { return e.hasAll(p.terms) }) && !slices.ContainsFunc(e.query.clauses, lacks)
}

// Read gathers the evidence from the texts of a document's columns.
func (e *Evidence) Read(ctx context.Context, texts []string) error {
	clear(e.Counts)
	for _, text := range texts {
		e.each(ctx, text, e.count)
	}
	for i, p := range e.query.phrases {
		switch {
		case !e.hasAll(p.terms):
		case p.near > 0:
			e.phrases[i] = e.hasNear(ctx, texts, p)
		default:
			e.phrases[i] = slices.ContainsFunc(texts, func(text string) bool { return e.hasInOrder(ctx, text, p.words) })
		}
	}
	return ctx.Err()
}

// each visits the words of a text until found returns true, and reports whether it did. It gives up once ctx is done.
func (e *Evidence) each(ctx context.Context, text string, found func(word) bool) bool {
	const wordsBetweenChecks = 1024
	seen := 0
	for w := range e.query.splitter.words(text) {
		seen++
		if found(w) {
			return true
		} else if seen%wordsBetweenChecks == 0 && ctx.Err() != nil {
			break
		}
	}
	return false
}

func (e *Evidence) count(w word) (done bool) {
	q := e.query
	if term, ok := q.whole[string(w.key)]; ok && q.splitter.isIndexed(w) {
		e.Counts[term]++
	}
	for i, term := range q.prefixes {
		if !q.Terms[term].Has(w.key) || !q.splitter.isIndexed(w) {
			continue
		}
		if order := bytes.Compare(w.key, e.firsts[i]); e.Counts[term] == 0 || order < 0 {
			e.Counts[term], e.firsts[i] = 1, append(e.firsts[i][:0], w.key...)
		} else if order == 0 {
			e.Counts[term]++
		}
	}
	return false
}

func (e *Evidence) hasInOrder(ctx context.Context, text string, words [][]byte) bool {
	var begun []int // for each place at which the phrase may have begun, how many of its words have followed
	return e.each(ctx, text, func(w word) bool {
		begun = append(begun, 0)
		going := begun[:0]
		for _, n := range begun {
			if bytes.Equal(words[n], w.key) {
				going = append(going, n+1)
			}
		}
		begun = going
		return len(begun) > 0 && begun[0] == len(words)
	})
}

// hasNear counts on from one column into the next.
func (e *Evidence) hasNear(ctx context.Context, texts []string, p phrase) bool {
	place, last := 0, make([]int, len(p.terms)) // from 1
	found := func(w word) bool {
		place++
		for i, term := range p.terms {
			if bytes.Equal(e.query.Terms[term].Key, w.key) && e.query.splitter.isIndexed(w) {
				last[i] = place
			}
		}
		first := slices.Min(last)
		return first > 0 && place-first < p.near
	}
	return slices.ContainsFunc(texts, func(text string) bool { return e.each(ctx, text, found) })
}
