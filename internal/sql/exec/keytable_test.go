package exec

import (
	"testing"

	"pgregory.net/rapid"
)

func TestAKeyTableNumbersKeysAsAMapDoes(t *testing.T) {
	// Few bytes make many keys that differ only in their length, on both sides of the longest short one.
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0xff}), 0, maxShortKeyBytes+3)
	rapid.Check(t, func(t *rapid.T) {
		var table keyTable
		numbers := map[string]int{}
		for _, key := range rapid.SliceOfN(keys, 200, 400).Draw(t, "keys") {
			want, known := numbers[string(key)]
			if !known {
				want = -1
			}
			if got := table.find(key); got != want {
				t.Fatalf("%x has the number %d, want %d", key, got, want)
			}
			if !known {
				if got := table.add(key); got != len(numbers) {
					t.Fatalf("key %d is given the number %d", len(numbers), got)
				}
				numbers[string(key)] = len(numbers)
			}
			clear(key) // as its maker uses its buffer again
		}
	})
}
