package fulltext

import (
	"math"
	"slices"
)

// Matches reports whether the document is among the query's results.
func (e *Evidence) Matches() bool {
	e.credited = e.credited[:0]
	matches, _ := e.judge(e.query.clauses)
	return matches
}

// Relevance is 0 unless the document matches. It is then the sum, over the terms that it matches by,
// of each one's count times its weight. The operators > < and ~ move that by at most 1.
func (e *Evidence) Relevance(weights []float64) (relevance float32, matches bool) {
	e.credited = e.credited[:0]
	if matches, relevance = e.judge(e.query.clauses); !matches {
		return 0, false
	}
	for i, term := range e.credited {
		if earlier := e.credited[:i]; !slices.Contains(earlier, term) && !slices.Contains(earlier, e.query.Terms[term].sibling) {
			relevance += float32(float64(e.Counts[term]) * weights[term])
		}
	}
	return relevance, true
}

// judge takes the optional clauses in their order, then the required ones, and then those that exclude.
// If the document matches, it adds the terms that it does so by to e.credited.
func (e *Evidence) judge(clauses []clause) (matches bool, bias float32) {
	before := len(e.credited)
	matches, bias = e.judgeOptional(clauses)
	for i := range clauses {
		c := &clauses[i]
		if c.operator != '+' && c.operator != '-' {
			continue
		}
		meets, own := e.meets(c)
		if meets != (c.operator == '+') {
			matches = false
			break
		}
		matches, bias = matches || meets, bounded(bias+own)
	}
	if !matches {
		e.credited, bias = e.credited[:before], 0
	}
	return matches, bias
}

func (e *Evidence) judgeOptional(clauses []clause) (matches bool, bias float32) {
	for i := range clauses {
		c := &clauses[i]
		if c.operator == '+' || c.operator == '-' || c.operator == '~' && !matches {
			continue
		}
		meets, own := e.meets(c)
		if !meets {
			continue
		} else if !matches {
			matches, bias = true, own
		}
		switch c.operator {
		case '>':
			bias = bounded(bias + 1)
		case '<', '~':
			bias = bounded(bias - 1)
		}
	}
	return matches, bias
}

func bounded(bias float32) float32 { return min(max(bias, -1), 1) }

// meets is judge for one clause, whatever its operator.
func (e *Evidence) meets(c *clause) (_ bool, bias float32) {
	if c.group != nil {
		return e.judge(c.group)
	} else if !e.hasAll(c.terms) || c.phrase > 0 && !e.phrases[c.phrase-1] {
		return false, 0
	}
	e.credited = append(e.credited, c.terms...)
	return true, 0
}

// Weights returns the square of each term's inverse document frequency. found has the entries that an index holds
// for each term, among so many documents. As in InnoDB, those count again each time that the query mentions a word.
func (q *Query) Weights(documents int64, found []int64) []float64 {
	weights := make([]float64, len(q.Terms))
	for i, t := range q.Terms {
		n := found[i] * int64(t.mentions)
		if t.sibling >= 0 {
			n += found[t.sibling] * int64(q.Terms[t.sibling].mentions)
		}
		ratio := float64(max(documents, 1)) / float64(max(n, 1))
		if ratio == 1 { // a word that every document has must still weigh something
			ratio = 1.0001
		}
		weights[i] = math.Pow(math.Log10(ratio), 2)
	}
	return weights
}

// Estimate bounds how many documents match, given about how many have each term.
func (q *Query) Estimate(found []float64) float64 { return estimate(q.clauses, found) }

func estimate(clauses []clause, found []float64) (optional float64) {
	required := math.Inf(1)
	for _, c := range clauses {
		n := estimate(c.group, found)
		for i, term := range c.terms {
			if i == 0 || found[term] < n {
				n = found[term]
			}
		}
		switch c.operator {
		case '+':
			required = min(required, n)
		case 0, '<', '>':
			optional += n
		}
	}
	if math.IsInf(required, 1) {
		return optional
	}
	return required
}
