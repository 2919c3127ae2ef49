package simstore

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/objstore"
)

// accepted offers 400 creates a second for a while, and returns how many a second were stored.
func (w world) accepted(seconds int, name func() string) (n int) {
	for range 400 * seconds {
		if w.Create(ctx, name(), nil) == nil {
			n++
		}
		time.Sleep(time.Second / 400)
	}
	return n / seconds
}

func TestANewBucketSplitsOnlyGradually(t *testing.T) {
	for directories, lastWanted := range map[int]int{64: 400, 1: 100} { // names that only grow always land in the last partition
		simulate(t, Faults{PartitionWrites: 100, SplitAfter: Fixed(20 * time.Second)}, func(w world) {
			i := 0
			next := func() string {
				i++
				return fmt.Sprintf("%02d/%06d", i%directories, i)
			}
			first, _, last := w.accepted(20, next), w.accepted(70, next), w.accepted(20, next)
			if first/10 != 10 || last/20 != lastWanted/20 {
				w.Errorf("%d directories took %d writes a second at first, and %d at last", directories, first, last)
			}
		})
	}
}

func TestEachNameOfADeleteCountsAgainstItsPartition(t *testing.T) {
	simulate(t, Faults{PartitionWrites: 3}, func(w world) {
		w.expect(w.Create(ctx, "a", nil), nil)
		w.expect(w.Delete(ctx, []string{"a", "b", "c", "d", "e"}), nil)
		time.Sleep(time.Second)
		w.expect(w.Create(ctx, "f", nil), objstore.ErrThrottled)
		time.Sleep(time.Second)
		w.expect(w.Create(ctx, "f", nil), nil)
	})
}

func TestADeleteSaysWhichNamesItRemoved(t *testing.T) {
	simulate(t, Faults{FailedDeletes: 0.5}, func(w world) {
		var names []string
		for i := range 50 {
			names = append(names, fmt.Sprint(i))
			w.expect(w.Create(ctx, names[i], nil), nil)
		}
		partial, ok := errors.AsType[*objstore.PartialDeleteError](w.Delete(ctx, names))
		w.equal(ok && len(partial.Deleted) > 0, true)
		for _, name := range names {
			w.equal(w.holds(name), !partial.Deleted[name])
		}
	})
}
