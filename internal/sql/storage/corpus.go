package storage

import (
	"bytes"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/fulltext"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/txn"
)

// corpus implements expr.Corpus. A word's weight rests on two numbers. The rows that have the word are counted in
// the transaction. The rows of the table are outside its read set, or a search would conflict with every insert.
type corpus struct {
	fullText
	db *Database
}

// Corpus implements plan.Searcher.
func (t *Table) Corpus(index *plan.Index) expr.Corpus {
	return corpus{t.layout.indexOf(index).kind.(fullText), t.db}
}

func (c corpus) Splitter() *fulltext.Splitter { return c.splitter }

// frequencies is what one execution has learnt of a corpus.
type frequencies struct {
	documents int64 // 0 until it is needed
	entries   map[termName]int64
}

type termName struct {
	key    string
	prefix bool
}

func (c corpus) frequencies(env *expr.Env) *frequencies {
	f := expr.State[frequencies](env, c.index)
	if f.entries == nil {
		f.entries = map[termName]int64{}
	}
	return f
}

func (c corpus) Weights(env *expr.Env, q *fulltext.Query) ([]float64, error) {
	tx, err := c.db.txn(env.Ctx)
	if err != nil {
		return nil, err
	}
	known, found := c.frequencies(env), make([]int64, len(q.Terms))
	for i := range q.Terms {
		t := &q.Terms[i]
		name := termName{string(t.Key), t.Prefix}
		if _, ok := known.entries[name]; !ok {
			steps := gathering{ctx: env.Ctx}
			if err := c.eachPosting(env, tx.Freeze(), txn.Access{}, t, func(posting) error { return steps.add(0) }); err != nil {
				return nil, err
			}
		}
		found[i] = known.entries[name]
	}
	if known.documents == 0 {
		if known.documents, err = c.countDocuments(env.Ctx, tx); err != nil {
			return nil, err
		}
	}
	return q.Weights(known.documents, found), nil
}

// countDocuments counts the committed rows of a small table, and estimates those of any other.
func (c corpus) countDocuments(ctx *sql.Context, tx *txn.Txn) (int64, error) {
	const fewRows, fewBytes = 1024, 1 << 20
	return tx.CountVisible(ctx, c.table.primary.span(), fewRows, fewBytes)
}

// posting is a row that has a term, or that matches a query.
type posting struct {
	locator   []byte
	count     uint32
	relevance float32
}

// eachPosting visits the entries of a term's words, and notes how many there are. A locator lasts only for its visit.
func (c corpus) eachPosting(env *expr.Env, view txn.Frozen, access txn.Access, t *fulltext.Term, visit func(posting) error) error {
	var entries int64
	err := each(view.Scan(env.Ctx, c.spanOf(t), kv.Ascending, access), func(key []byte, value kv.Value) error {
		word, locator, count, err := c.split(key, value)
		if err != nil || t.Prefix && !t.Has(word) {
			return err
		}
		entries++
		return visit(posting{locator: locator, count: count})
	})
	known, name := c.frequencies(env), termName{string(t.Key), t.Prefix}
	if _, ok := known.entries[name]; !ok && err == nil {
		known.entries[name] = entries
	}
	return err
}

// postings returns the rows that have a term, in the order of their locators.
func (s *search) postings(t *fulltext.Term) (list []posting, _ error) {
	const maxArenaBytes = 64 << 10
	var arena []byte
	err := s.eachPosting(s.env, s.view, s.access, t, func(p posting) error {
		if cap(arena)-len(arena) < len(p.locator) {
			arena = make([]byte, 0, min(2*cap(arena)+256, maxArenaBytes))
		}
		arena = append(arena, p.locator...)
		p.locator = arena[len(arena)-len(p.locator):]
		list = append(list, p)
		return s.memory.add(postingBytes + len(p.locator))
	})
	if t.Prefix && err == nil { // a row keeps the count of its first word
		slices.SortStableFunc(list, func(a, b posting) int { return bytes.Compare(a.locator, b.locator) })
		list = slices.CompactFunc(list, func(a, b posting) bool { return bytes.Equal(a.locator, b.locator) })
	}
	return list, err
}
