package storage

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/fulltext"
	"github.com/varvedb/varve/internal/txn"
)

// postingBytes allows for a posting in a list that is growing, and for another among the matches.
const postingBytes = 96

// search is one read of a full-text index. It reads the entries of all the query's terms, and so conflicts only with a write
// that adds or removes one of those, or changes a row that it goes on to read. It ranks the matches before it reads their rows.
type search struct {
	corpus
	path   *accessPath
	env    *expr.Env
	tx     *txn.Txn
	view   txn.Frozen
	access txn.Access // to entries
	memory gathering

	stalls int64 // of tx, when it last looked
}

// search visits the rows that match a query, the most relevant first, or their entries if those are all that the path needs.
func (r *reader) search(env *expr.Env, tx *txn.Txn, view txn.Frozen, path *accessPath, q *fulltext.Query, visit visitor) error {
	s := search{corpus: corpus{path.index.kind.(fullText), r.table.db}, path: path, env: env, tx: tx, view: view, memory: gathering{ctx: env.Ctx}, stalls: tx.Stalls()}
	if r.access.Wait != txn.SkipLocked { // which is to skip rows, and lock no more than it takes
		s.access = r.scan.Access
	}
	matches, err := s.ranked(q)
	if err != nil {
		return err
	}
	if path.needsRows {
		return s.eachRow(matches, r.access, firstPrefetchRows(r.scan), func(_ *posting, key []byte, stored kv.Value) error { return visit(key, stored) })
	}
	var buf []byte
	for _, p := range matches {
		buf = codec.AppendBytes(buf[:0], p.locator) // as the entry of a unique index has it
		if err := cmp.Or(s.memory.add(0), visit(s.prefix, kv.NewValue(buf))); err != nil {
			return err
		}
	}
	return nil
}

func (s *search) ranked(q *fulltext.Query) ([]posting, error) {
	matches, err := s.matches(q)
	if err == nil && s.path.RankedBy.Value != nil && len(matches) > 1 {
		err = s.rankAnew(matches, q)
	}
	slices.SortFunc(matches, func(a, b posting) int {
		if a.relevance != b.relevance {
			return cmp.Compare(b.relevance, a.relevance)
		}
		return bytes.Compare(a.locator, b.locator)
	})
	return matches, err
}

// rankAnew gives the matches of a query their relevance to the one that the path is ranked by.
func (s *search) rankAnew(matches []posting, q *fulltext.Query) error {
	by, err := s.parse(s.env, s.path.RankedBy)
	if err != nil || by.Source == q.Source {
		return err
	}
	others, err := s.matches(by)
	for i := range matches {
		for len(others) > 0 && bytes.Compare(others[0].locator, matches[i].locator) < 0 {
			others = others[1:]
		}
		matches[i].relevance = 0
		if len(others) > 0 && bytes.Equal(others[0].locator, matches[i].locator) {
			matches[i] = others[0]
		}
	}
	return err
}

// matches returns the rows that match a query, in the order of their locators.
func (s *search) matches(q *fulltext.Query) (matches []posting, err error) {
	lists, err := s.lists(q)
	if err != nil {
		return nil, err
	}
	weights, err := s.Weights(s.env, q)
	if err != nil {
		return nil, err
	}
	var doubtful []posting
	e := q.NewEvidence()
	for locator := takeFirst(lists, e.Counts); locator != nil; locator = takeFirst(lists, e.Counts) {
		if e.NeedsText() {
			doubtful = append(doubtful, posting{locator: locator})
		} else if relevance, ok := e.Relevance(weights); ok {
			matches = append(matches, posting{locator: locator, relevance: relevance})
		}
		if err := s.memory.add(0); err != nil {
			return nil, err
		}
	}
	err = s.eachRow(doubtful, txn.Access{}, maxPrefetchRows, func(p *posting, _ []byte, stored kv.Value) error {
		r, err := s.table.decodeIndexed(s.env.Ctx, stored, s.tx)
		if err == nil {
			err = s.read(s.env.Ctx, e, r)
		}
		if relevance, ok := e.Relevance(weights); ok {
			matches = append(matches, posting{locator: p.locator, relevance: relevance})
		}
		return err
	})
	if doubtful != nil {
		slices.SortFunc(matches, func(a, b posting) int { return bytes.Compare(a.locator, b.locator) })
	}
	return matches, err
}

// lists returns the postings of each of a query's terms.
func (s *search) lists(q *fulltext.Query) (lists [][]posting, err error) {
	var ends [][]byte // a short list lies in the leaves that have those
	for i := range q.Terms {
		span := s.spanOf(&q.Terms[i])
		ends = append(ends, span.Start, span.End)
	}
	err = s.tx.Prefetch(s.env.Ctx, ends)
	lists = make([][]posting, len(q.Terms))
	for i := 0; i < len(lists) && err == nil; i++ {
		lists[i], err = s.postings(&q.Terms[i])
	}
	return lists, err
}

// takeFirst removes the first row that any list has, and sets its count in each. It returns nil if all are empty.
func takeFirst(lists [][]posting, counts []uint32) (locator []byte) {
	for _, list := range lists {
		if len(list) > 0 && (locator == nil || bytes.Compare(list[0].locator, locator) < 0) {
			locator = list[0].locator
		}
	}
	for i, list := range lists {
		counts[i] = 0
		if len(list) > 0 && bytes.Equal(list[0].locator, locator) {
			counts[i], lists[i] = list[0].count, list[1:]
		}
	}
	return locator
}

// eachRow reads the rows of some postings. Whenever it has waited for the store, it prefetches a window of those to come.
func (s *search) eachRow(list []posting, access txn.Access, window int, visit func(*posting, []byte, kv.Value) error) error {
	rowKey := func(p posting) []byte { return slices.Concat(s.table.primary.prefix, p.locator) }
	fetched := 0
	for i := range list {
		if i >= fetched && s.tx.Stalls() > s.stalls {
			var keys [][]byte
			for _, p := range list[i:min(i+window, len(list))] {
				keys = append(keys, rowKey(p))
			}
			s.stalls, fetched, window = s.tx.Stalls(), i+len(keys), min(prefetchGrowth*window, maxPrefetchRows)
			if err := s.tx.Prefetch(s.env.Ctx, keys); err != nil {
				return err
			}
		}
		key := rowKey(list[i])
		value, err := s.view.Get(s.env.Ctx, key, access)
		if err == nil && value.Exists() { // which it does not if it was skipped as locked
			err = visit(&list[i], key, value)
		}
		if err = cmp.Or(err, s.memory.add(0)); err != nil {
			return err
		}
	}
	return nil
}
