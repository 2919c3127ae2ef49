package expr

import (
	"testing"
	"time"
)

func TestProcessesThatStartTogetherGiveDifferentShortUUIDs(t *testing.T) {
	now, seen := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), map[uint64]bool{}
	for _, process := range []*shortUUIDs{{tag: 0}, {tag: 1}, {tag: 1<<tagBits - 1}} {
		var last uint64
		for i := range 1000 {
			n := process.next(now.Add(time.Duration(i%3) * time.Millisecond)) // the clock also steps back
			if seen[n] || n <= last || int64(n) < 0 {
				t.Fatalf("%d follows %d", n, last)
			}
			seen[n], last = true, n
		}
	}
}
