package expr

import (
	"context"
	"sync/atomic"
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

// grudging reserves only the third tag that it is offered.
type grudging []uint64

func (g *grudging) ReserveTag(_ context.Context, tag uint64) (bool, error) {
	*g = append(*g, tag)
	return len(*g) == 3, nil
}

func TestAProcessUsesOnlyATagThatItHasReserved(t *testing.T) {
	var process atomic.Pointer[shortUUIDs]
	var offered grudging
	for range 2 {
		if got, err := reservedUUIDs(t.Context(), &process, &offered); err != nil || len(offered) != 3 || got.tag != offered[2] {
			t.Fatalf("it offered %v, and got %v", offered, err)
		}
	}
}
