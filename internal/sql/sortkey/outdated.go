package sortkey

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/value/keypart"
)

// An outdated index is in a collation that weighs whole strings, but was made when every character had
// one weight, called its unit here. Equal strings may lie far apart in it. They can still be found, as a unit
// says which weights its character has. The search follows the units of the wanted string, and at
// each step takes all the keys that go on with another unit whose weights fit. For 'Strasse' those
// are the keys that begin with 'Straß', and with each of '', 'S', 'St' and so on before an ignored character.

// ByCharacter returns the codec of the indexes that were made before whole strings were weighed.
func (c Codec) ByCharacter() Codec {
	c.outdated = c.whole != nil
	return c
}

// Outdated reports whether c is ByCharacter, and its collation is not. Locate then surrounds every string.
func (c Codec) Outdated() bool { return c.outdated }

// spelling is a unit, and the weights of some character that has it.
type spelling struct {
	lead    weights // see leadOf
	weights weights
	unit    uint32
}

// leadOf returns at most two primary weights: enough to tell Chinese characters apart.
func leadOf(w weights) weights {
	primary, _ := w.cutLevel()
	return primary[:min(len(primary), 4)]
}

// isListed leaves out the planes in which each character is equal only to itself, or to all the others.
func isListed(r rune) bool { return r < 0x30000 || r>>12 == 0xe0 }

// listSpellings returns them in the order of their leads.
func (c *Collation) listSpellings() (all []spelling) {
	unitOf := c.id.Sorter()
	for r := range rune(utf8.MaxRune) {
		if isListed(r) && utf8.ValidRune(r) {
			w := weights(strings.Clone(string(c.weigh(string(r)))))
			all = append(all, spelling{leadOf(w), w, uint32(unitOf(r))})
		}
	}
	slices.SortFunc(all, func(a, b spelling) int {
		return cmp.Or(cmp.Compare(a.lead, b.lead), cmp.Compare(a.weights, b.weights), cmp.Compare(a.unit, b.unit))
	})
	return slices.Clone(slices.Compact(all))
}

// remainder is the weights, by level, that the rest of a string must have.
type remainder [3]weights

func levelsOf(w weights) (r remainder) {
	for i := range r {
		r[i], w = w.cutLevel()
	}
	return r
}

// after returns what remains once a character with some weights has come, or false if none such can come next.
func (c *Collation) after(r remainder, w weights) (_ remainder, ok bool) {
	for i, level := range levelsOf(w) {
		if len(level) > len(r[i]) && c.trim(level[len(r[i]):]) == "" {
			level = level[:len(r[i])]
		}
		if !strings.HasPrefix(string(r[i]), string(level)) {
			return r, false
		}
		r[i] = r[i][len(level):]
	}
	return r, true
}

// eachNext visits the units that can come next, each with what then remains.
func (c *Collation) eachNext(r remainder, visit func(unit uint32, rest remainder)) {
	all, next := c.spellings(), r[0][:min(len(r[0]), 4)]
	for c.pads && len(next) < 4 {
		next += weights([]byte{byte(c.space >> 8), byte(c.space)})
	}
	for n := 0; n <= len(next); n += 2 {
		i := sort.Search(len(all), func(i int) bool { return all[i].lead >= next[:n] })
		for ; i < len(all) && all[i].lead == next[:n]; i++ {
			if rest, ok := c.after(r, all[i].weights); ok {
				visit(all[i].unit, rest)
			}
		}
	}
}

// Stretch holds the parts from Low up to but not including High.
type Stretch struct {
	Low, High []byte
	Single    bool // Low is a part, and the only one inside
	Aside     bool // it holds only other spellings than the one that was given
}

// A search follows only so many characters, and then takes all the keys that begin with those.
// Each character adds several stretches, so the values of a long list share an allowance.
const maxSearchDepth, maxSearchedCharacters = 128, 8192

// Spellings returns stretches that hold the parts of all the strings that equal v, and of others, for
// a codec that is Outdated. They are in no order, and may overlap. among is how many values the caller searches for at once.
func (c Codec) Spellings(ctx context.Context, v any, prefix, among int) (found []Stretch, _ error) {
	s, ok, err := c.text(ctx, v)
	if !ok {
		return nil, err
	}
	key := []byte{keypart.List}
	given := c.appendString(nil, s, prefix)
	take := func(start []byte, single bool) {
		found = append(found, Stretch{start, kv.PrefixEnd(start), single, !bytes.HasPrefix(given, start)})
	}
	takeAll := func(start []byte) { take(start, false) }
	if c.whole.contracts || strings.ContainsFunc(s, func(r rune) bool { return !isListed(r) }) {
		takeAll(key)
		return found, nil
	}
	space := uint32(c.weigh(' '))
	// There may be several remainders, as in some collations a space has the same unit as the characters that are ignored.
	remainders := []remainder{levelsOf(c.whole.trim(c.whole.weigh(s)))}
	for range min(cmp.Or(prefix, maxSearchDepth), maxSearchDepth, maxSearchedCharacters/among) {
		key = slices.Clip(key)
		if slices.Contains(remainders, remainder{}) || c.pads && prefix > 0 { // where a prefix may have ended in spaces
			take(c.endList(key), true)
		}
		var own uint32
		ended := s == ""
		if !ended {
			own, s = c.next(s)
		}
		var others []uint32
		var following []remainder
		for _, r := range remainders {
			c.whole.eachNext(r, func(unit uint32, rest remainder) {
				if c.pads && unit == space {
					others = append(others, space) // as it is written before something lighter
				}
				if ended || unit != own {
					others = append(others, c.shifted(unit))
				} else if !slices.Contains(following, rest) {
					following = append(following, rest)
				}
			})
		}
		slices.Sort(others)
		for _, unit := range slices.Compact(others) {
			takeAll(keypart.AppendUnit(key, unit))
		}
		if ended {
			return found, nil
		}
		key, remainders = keypart.AppendUnit(key, c.shifted(own)), following
	}
	takeAll(key)
	return found, nil
}

// shifted returns a unit as a key has it, if it is not a space before something lighter.
func (c Codec) shifted(unit uint32) uint32 {
	if c.pads && unit >= uint32(c.weigh(' ')) {
		return unit + 2
	}
	return unit
}
