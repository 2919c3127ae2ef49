package storage

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/fulltext"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/sql/value"
)

// fullText is an inverted index. A row has an entry for each different word of its parts:
//
//	| prefix | word | locator |  ->  | 0 | how often the row has the word, as a uvarint, unless that is once |
//
// Nothing is stored for a word or for the table as a whole, so writers of different rows share no key.
type fullText struct {
	*index
	splitter *fulltext.Splitter
}

func newFullText(ix *index) (indexKind, error) {
	if ix.def.FullText != fulltext.Version {
		return nil, fmt.Errorf("%w: index %s splits words by version %d", base.ErrNewerFormat, ix.def.Name, ix.def.FullText)
	}
	text, ok := ix.table.schema[ix.parts[0].ordinal].Type.(sql.StringType)
	if !ok {
		return nil, fmt.Errorf("full-text index %s is not on text", ix.def.Name)
	}
	ix.cover(slices.DeleteFunc(slices.Clone(ix.table.primary.parts), func(p part) bool { return !p.Reversible() }))
	return fullText{ix, fulltext.SplitterFor(text.Collation())}, nil
}

func (k fullText) texts(ctx *sql.Context, r value.Row) (texts []string, err error) {
	texts = make([]string, len(k.parts))
	for i, p := range k.parts {
		if r[p.ordinal].IsNull() {
			continue
		}
		v, err := row.Stored(ctx, r[p.ordinal])
		if err != nil {
			return nil, err
		}
		texts[i] = v.Text()
	}
	return texts, nil
}

func (k fullText) entries(ctx *sql.Context, r value.Row, locator []byte) (s entrySet, _ error) {
	texts, err := k.texts(ctx, r)
	if err != nil {
		return s, err
	}
	var counts []uint64
	places, memory := map[string]int{}, gathering{ctx: ctx}
	for _, text := range texts {
		for word := range k.splitter.Keys(text) {
			place, known := places[string(word)]
			added := 0
			if !known {
				place, places[string(word)], added = len(counts), len(counts), entryBytes+2*len(word)+len(locator)
				s.many = append(s.many, indexEntry{index: k.index, Write: kv.Write{Key: slices.Concat(k.prefix, word, locator), Value: bareEntry}})
				counts = append(counts, 0)
			}
			counts[place]++
			if err := memory.add(added); err != nil {
				return s, err
			}
		}
	}
	for i, count := range counts {
		if count > 1 {
			s.many[i].Value = kv.NewValue(binary.AppendUvarint([]byte{0}, count))
		}
	}
	slices.SortFunc(s.many, compareEntries)
	return s, nil
}

func (fullText) describe(planned *plan.Index) { planned.Kind = plan.FullText }

func (fullText) admit(*sql.Context, value.Row) error { return nil }

func (k fullText) split(key []byte, value kv.Value) (word, locator []byte, count uint32, _ error) {
	word, locator = sortkey.Cut(key[len(k.prefix):])
	data := value.Data()
	if len(word) == 0 || len(locator) == 0 || len(data) == 0 {
		return nil, nil, 0, fmt.Errorf("%w in %s", errMalformedEntry, k.def.Name)
	}
	n, _ := binary.Uvarint(data[1:])
	return word, locator, uint32(max(n, 1)), nil
}

// find takes one range: see accessPaths.
func (k fullText) find(env *expr.Env, ranges []plan.Range) (s selection, err error) {
	s.query, err = k.parse(env, ranges[0].Equal[0][0])
	return s, err
}

func (k fullText) parse(env *expr.Env, p plan.Point) (*fulltext.Query, error) {
	return expr.ParseSearch(env, k.splitter, p.Value, p.Mode)
}

func (k fullText) reaches(ctx *sql.Context, s selection, r value.Row, _ []byte) (bool, error) {
	e := s.query.NewEvidence()
	err := k.read(ctx, e, r)
	return err == nil && e.Matches(), err
}

func (k fullText) read(ctx *sql.Context, e *fulltext.Evidence, r value.Row) error {
	texts, err := k.texts(ctx, r)
	if err != nil {
		return err
	}
	return e.Read(ctx, texts)
}

func (k fullText) spanOf(t *fulltext.Term) kv.Span {
	return kv.Prefix(slices.Concat(k.prefix, t.Start()))
}

// estimate adds up the rows of some searches, given a way to count the keys in a span.
func (k fullText) estimate(env *expr.Env, ranges []plan.Range, count func(kv.Span) float64) (rows float64) {
	for _, r := range ranges {
		q, err := k.parse(env, r.Equal[0][0])
		if err != nil {
			continue // the read reports it
		}
		found := make([]float64, len(q.Terms))
		for i := range found {
			found[i] = found[i%estimatedSpans]
			if i < estimatedSpans {
				found[i] = count(k.spanOf(&q.Terms[i]))
			}
		}
		rows += q.Estimate(found)
	}
	return rows
}
