package exec

import (
	"hash/maphash"
	"math/bits"
	"math/rand/v2"

	"github.com/varvedb/varve/internal/sql/value"
)

// keyTable numbers the different keys that it is given, from 0. It is a hash table with linear probing, which is at
// most three quarters full. A short key, as that of an integer is, lies in its slot, so a search for it reads one line of memory.
// The zero keyTable is empty.
type keyTable struct {
	slots []keySlot // a power of two of them
	count int
	long  rowList // of the keys that are not short
}

type keySlot struct {
	word         uint64 // a short key and its length, or else longMark and the hash of a long one; 0 if the slot is free
	number, long int32  // the second is a long key's place in keyTable.long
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
		case word < longMark, t.long.at(int(slot.long))[0].Text() == string(key):
			return int(slot.number)
		}
	}
	return -1
}

// add keeps a copy of a key that the table lacks, and returns its number.
func (t *keyTable) add(key []byte) int {
	if len(key) > maxShortKeyBytes {
		key = t.long.arena.Keep(value.Bytes(key)).Bytes()
	}
	return t.adopt(key)
}

// adopt is add for a key that will never change, and so need not be copied.
func (t *keyTable) adopt(key []byte) int {
	t.makeRoom()
	slot := keySlot{wordOf(key), int32(t.count), int32(t.long.count)}
	if slot.word >= longMark {
		t.long.width = 1
		t.long.adopt(value.Bytes(key))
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

// makeRoom precedes the adding of a key.
func (t *keyTable) makeRoom() {
	const fewestSlots = 8
	if 4*(t.count+1) <= 3*len(t.slots) {
		return
	}
	old := t.slots
	t.slots = make([]keySlot, max(fewestSlots, 2*len(old)))
	for _, slot := range old {
		if slot.word != 0 {
			t.place(slot)
		}
	}
}
