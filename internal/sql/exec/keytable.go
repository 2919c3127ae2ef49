package exec

import (
	"hash/maphash"
	"math/bits"
	"math/rand/v2"

	"github.com/varvedb/varve/internal/sql/value"
)

// keyTable numbers the different keys that it is given, from 0. It is a hash table with linear probing, which is at
// most half full. A short key, as that of an integer is, lies in its slot, so a search for it reads one line of memory.
// The zero keyTable is empty.
type keyTable struct {
	slots []keySlot // a power of two of them
	count int
	long  []longKey
	arena value.Arena
}

type keySlot struct {
	word  uint64 // a short key and its length, or else longMark and the hash of a long one; 0 if the slot is free
	index int    // the number of a short key, or the place of a long one in keyTable.long
}

type longKey struct {
	key    string
	number int
}

const (
	maxShortKeyBytes = 7
	longMark         = 0xff << 56

	// keyEntryBytes is what a key takes beside its bytes, in a table that has just grown.
	keyEntryBytes = 64
)

// The seeds are random, so that no set of keys always collides.
var keySeed, slotSeed = maphash.MakeSeed(), rand.Uint64()

func wordOf(key []byte) uint64 {
	if len(key) > maxShortKeyBytes {
		return longMark | maphash.Bytes(keySeed, key)
	}
	var word uint64
	for _, b := range key {
		word = word<<8 | uint64(b)
	}
	return uint64(len(key)+1)<<56 | word
}

// home returns the first slot to try for a word.
func (t *keyTable) home(word uint64) int {
	high, low := bits.Mul64(word^slotSeed, 0x9e3779b97f4a7c15)
	high, low = bits.Mul64(high^low, 0xd6e8feb86659fd93)
	return int(high^low) & (len(t.slots) - 1)
}

// find returns the number of a key, or -1.
func (t *keyTable) find(key []byte) int {
	if t.count == 0 {
		return -1
	}
	word := wordOf(key)
	for i := t.home(word); t.slots[i].word != 0; i = (i + 1) & (len(t.slots) - 1) {
		switch slot := t.slots[i]; {
		case slot.word != word:
		case word < longMark:
			return slot.index
		case t.long[slot.index].key == string(key):
			return t.long[slot.index].number
		}
	}
	return -1
}

// add keeps a copy of a key that the table lacks, and returns its number.
func (t *keyTable) add(key []byte) int {
	if len(key) > maxShortKeyBytes {
		key = append(t.arena.Reserve(len(key)), key...)
	}
	return t.adopt(key)
}

// adopt is add for a key that will never change, and so need not be copied.
func (t *keyTable) adopt(key []byte) int {
	t.reserve(t.count + 1)
	slot := keySlot{wordOf(key), t.count}
	if slot.word >= longMark {
		slot.index, t.long = len(t.long), appendDoubling(t.long, longKey{value.Bytes(key).Text(), t.count})
	}
	t.place(slot)
	t.count++
	return t.count - 1
}

func (t *keyTable) place(slot keySlot) {
	i := t.home(slot.word)
	for t.slots[i].word != 0 {
		i = (i + 1) & (len(t.slots) - 1)
	}
	t.slots[i] = slot
}

// reserve makes room for so many keys in all.
func (t *keyTable) reserve(keys int) {
	const fewestSlots = 8
	if 2*keys <= len(t.slots) {
		return
	}
	old := t.slots
	t.slots = make([]keySlot, max(fewestSlots, 1<<bits.Len(uint(2*keys-1))))
	for _, slot := range old {
		if slot.word != 0 {
			t.place(slot)
		}
	}
}
