// Package fulltext splits text into words, parses the queries of MATCH ... AGAINST, and ranks
// documents, all as MySQL's InnoDB does with its default settings. It does no I/O.
//
// Invariants:
//   - Whether a document matches a query depends on that document alone. Only its relevance depends on others.
//   - A document gives the same Evidence whether its text is read, or its words are looked up in an index.
//   - The keys that a Splitter makes are a stored format. If any text would get other keys, Version must change.
package fulltext

import (
	"iter"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"golang.org/x/text/unicode/rangetable"

	"github.com/varvedb/varve/internal/sql/sortkey"
)

// Version identifies the rules by which text becomes keys: the letters, the lengths and the stopwords. Each index records it.
const Version = 1

// A word of fewer or more characters is not indexed.
const (
	MinWordLength = 3
	MaxWordLength = 84
)

// stopwords are not indexed either.
var stopwords = func() map[uint64]bool {
	set := map[uint64]bool{}
	for word := range strings.FieldsSeq("about are com for from how that the this und was what when where who will with www") {
		set[fold(word)] = true
	}
	return set
}()

const maxStopwordLength = 5

var swedish = sql.Collation_latin1_swedish_ci.Sorter()

// fold packs the weights of a short word. InnoDB looks for stopwords in latin1_swedish_ci, whatever the column's collation.
func fold(word string) (packed uint64) {
	for _, r := range word {
		packed = packed<<8 | uint64(min(swedish(r), 0xff))
	}
	return packed
}

// letters says which characters words are made of. It is not Unicode's segmentation, which would keep "don't" and "3.14" whole.
var letters = sync.OnceValue(func() *[1 << 16]bool {
	var is [1 << 16]bool
	rangetable.Visit(rangetable.Assigned("5.0.0"), func(r rune) {
		if int(r) < len(is) {
			is[r] = r == '_' || unicode.In(r, unicode.Letter, unicode.Mark, unicode.Number)
		}
	})
	return &is
})

// Splitter finds the words of text in one collation. Sessions share it.
type Splitter struct {
	codec   sortkey.Codec
	letters *[1 << 16]bool
	oneByte bool // the character set has a byte for each character
	lowers  bool // the collation tells cases apart, which only a binary one does in a search
}

var splitters sync.Map // by sql.CollationID

// SplitterFor returns the Splitter of a collation of text.
func SplitterFor(collation sql.CollationID) *Splitter {
	if known, ok := splitters.Load(collation); ok {
		return known.(*Splitter)
	}
	s := &Splitter{
		letters: letters(), oneByte: collation.CharacterSet().MaxLength() == 1,
		lowers: strings.Contains(collation.Name(), "_as_cs") || strings.HasSuffix(collation.Name(), "_cs"),
	}
	s.codec, _ = sortkey.For(types.CreateLongText(collation))
	splitters.Store(collation, s)
	return s
}

// word is a run of letters.
type word struct {
	text   string
	key    []byte // a part of a key, which equal words share
	length int    // in characters
}

func (s *Splitter) isLetter(r rune) bool {
	return int(r) < len(s.letters) && s.letters[r] && !(s.oneByte && 'ª' <= r && r <= '¾')
}

func (s *Splitter) isIndexed(w word) bool {
	if w.length < MinWordLength || w.length > MaxWordLength {
		return false
	}
	return w.length > maxStopwordLength || !s.oneByte && len(w.text) > w.length || !stopwords[fold(w.text)]
}

func (s *Splitter) appendKey(dst []byte, text string) []byte {
	if s.lowers {
		text = strings.Map(func(r rune) rune {
			if lower := unicode.ToLower(r); s.isLetter(lower) { // or it is newer than the letters
				return lower
			}
			return r
		}, text)
	}
	return s.codec.AppendWord(dst, text)
}

// words yields every word, indexed or not. Each key is overwritten by the next.
func (s *Splitter) words(text string) iter.Seq[word] {
	const maxKeyedBytes = (MaxWordLength + 1) * utf8.UTFMax // more than any indexed word has
	return func(yield func(word) bool) {
		w, start := word{key: make([]byte, 0, 64)}, 0
		end := func(at int) bool {
			w.text, w.key = text[start:at], s.appendKey(w.key[:0], text[start:min(at, start+maxKeyedBytes)])
			return yield(w)
		}
		for at, r := range text {
			switch isLetter := s.isLetter(r); {
			case isLetter && w.length == 0:
				start, w.length = at, 1
			case isLetter:
				w.length++
			case w.length > 0 && !end(at):
				return
			default:
				w.length = 0
			}
		}
		if w.length > 0 {
			end(len(text))
		}
	}
}

// Keys yields the key of each indexed word of a text, as often as the word occurs. Each key is overwritten by the next.
func (s *Splitter) Keys(text string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for w := range s.words(text) {
			if s.isIndexed(w) && !yield(w.key) {
				return
			}
		}
	}
}
