package sortkey

import (
	"bytes"

	"github.com/varvedb/varve/internal/sql/value/keypart"
)

// AppendWord appends the part for a word: a text that has no spaces, and so needs no padding.
// The parts of the words that begin with it then begin with its Stem.
func (c Codec) AppendWord(dst []byte, word string) []byte {
	if c.pads && c.whole != nil {
		return append(appendWeights(append(dst, keypart.List), c.whole.weigh(word)), keypart.EndOfList)
	}
	c.pads = false
	return c.appendString(dst, word, 0)
}

func appendWeights(dst []byte, w weights) []byte {
	for i := 0; i < len(w); i += 2 {
		dst = keypart.AppendUnit(dst, uint32(w.at(i)))
	}
	return dst
}

// Stem returns a word's part up to the end of its primary weights.
func Stem(word []byte) []byte {
	level, _ := cutLevelOfUnits(word[1:])
	return word[: 1+len(level) : 1+len(level)]
}

// BeginsWith reports whether one word begins with another, given their parts. That must hold at each level of weights.
func BeginsWith(word, start []byte) bool {
	for word, start = word[1:], start[1:]; len(start) > 0; {
		var wanted []byte
		if wanted, start = cutLevelOfUnits(start); !bytes.HasPrefix(word, wanted) {
			return false
		}
		_, word = cutLevelOfUnits(word)
	}
	return true
}

// cutLevelOfUnits splits units at the weight 0, which ends a level, or at the end of the list.
func cutLevelOfUnits(units []byte) (level, rest []byte) {
	const zeroWeight = 0x01
	for n := 0; n < len(units); n += keypart.UnitLength(units[n]) {
		if units[n] == keypart.EndOfList || units[n] == zeroWeight {
			return units[:n], units[n+1:]
		}
	}
	return units, nil
}
