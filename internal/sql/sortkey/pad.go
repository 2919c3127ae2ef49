package sortkey

import (
	"cmp"
	"iter"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/value/keypart"
)

// A PAD SPACE collation compares strings as if each went on with spaces for ever.
// So 'a' equals 'a ', but is above 'a\t'. Its keys leave out trailing spaces and end
// with a unit for that padding, and the weight s of a space becomes three units:
//
//	s      a space in a run that something lighter follows
//	s+1    the padding
//	s+2    a space in a run that something heavier follows
//
// Heavier characters move up by two to make room.

// Pads reports whether t is text in which trailing spaces do not count.
func Pads(t sql.Type) bool {
	text, ok := t.(sql.StringType)
	return ok && types.IsTextOnly(t) && text.Collation().PadAttribute() == "PAD SPACE"
}

// Unpadded returns the codec of the indexes that were made before keys were padded.
// Its keys tell 'a' from 'a ', and so do not quite sort as their values compare.
// Its Locate is loose: others than the equal values may lie between below and above.
func (c Codec) Unpadded() Codec {
	c.loose, c.pads = c.pads, false
	return c.ByCharacter()
}

// Loose reports whether c is Unpadded and its collation is not, or is Outdated.
func (c Codec) Loose() bool { return c.loose || c.outdated }

// next returns the weight of the first character of s, and what follows it.
func (c *Codec) next(s string) (weight uint32, rest string) {
	if c.runes == nil {
		return uint32(s[0]), s[1:]
	} else if s[0] < utf8.RuneSelf {
		return c.ascii[s[0]], s[1:]
	}
	r, size := c.runes.NextRune(s)
	return uint32(c.weigh(r)), s[max(size, 1):]
}

// weights yields those of the first prefix characters of s, or of all if that is 0.
func (c Codec) weights(s string, prefix int) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for n := cmp.Or(prefix, len(s)); n > 0 && s != ""; n-- {
			var weight uint32
			if weight, s = c.next(s); !yield(weight) {
				return
			}
		}
	}
}

// padder appends weights one by one. It holds spaces back until it sees what follows them.
type padder struct {
	space  uint32
	spaces int
}

func (p *padder) append(dst []byte, weight uint32) []byte {
	if weight == p.space {
		p.spaces++
		return dst
	}
	var shift uint32
	if weight > p.space {
		shift = 2
	}
	for ; p.spaces > 0; p.spaces-- {
		dst = keypart.AppendUnit(dst, p.space+shift)
	}
	return keypart.AppendUnit(dst, weight+shift)
}

func (c Codec) appendPadded(dst []byte, s string, prefix int) []byte {
	padder := padder{space: c.ascii[' ']}
	dst = append(dst, keypart.List)
	for n := cmp.Or(prefix, len(s)); n > 0 && s != ""; n-- {
		var weight uint32
		weight, s = c.next(s)
		dst = padder.append(dst, weight)
	}
	return c.endList(dst)
}

// endList appends what follows the last character of a string.
func (c Codec) endList(dst []byte) []byte {
	if c.pads {
		dst = keypart.AppendUnit(dst, c.ascii[' ']+1)
	}
	return append(dst, keypart.EndOfList)
}

// locateLoosely surrounds the strings that have the same first word as s. Only
// among those does padding change the order.
func (c Codec) locateLoosely(s string, prefix int) (below, above []byte) {
	space, word := uint32(c.weigh(' ')), []byte{keypart.List}
	for weight := range c.weights(s, prefix) {
		if weight <= space {
			break
		}
		word = keypart.AppendUnit(word, weight)
	}
	return append(word[:len(word):len(word)], keypart.EndOfList), keypart.AppendUnit(word, space+1)
}
