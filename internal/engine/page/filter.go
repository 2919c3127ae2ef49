package page

import (
	"math/bits"

	"github.com/varvedb/varve/internal/base/codec"
)

// Filter is a Bloom filter of a page's keys. A nil Filter may hold any key.
type Filter []byte

// These give a false positive for 0.8% of absent keys.
const filterBitsPerKey, filterProbes = 10, 7

// FilterBytes returns the size of the filter of some keys.
func FilterBytes(keys int64) int64 { return max((keys*filterBitsPerKey+7)/8, 8) }

// Filter returns a new filter of p's keys.
func (p Page) Filter() Filter {
	f := make(Filter, FilterBytes(int64(p.Len())))
	for i := range p.Len() {
		for _, bit := range f.probes(p.Key(i)) {
			f[bit/8] |= 1 << (bit % 8)
		}
	}
	return f
}

// MayHold is false only of a key that the page does not have.
func (f Filter) MayHold(key []byte) bool {
	if len(f) == 0 {
		return true
	}
	for _, bit := range f.probes(key) {
		if f[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}

// probes derives a key's bits from one hash, by double hashing.
func (f Filter) probes(key []byte) (probes [filterProbes]uint64) {
	hash := codec.Sum(key)
	step := bits.RotateLeft64(hash, 32)
	for i := range probes {
		probes[i], _ = bits.Mul64(hash+uint64(i)*step, uint64(8*len(f)))
	}
	return probes
}
