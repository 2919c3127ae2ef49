package cache

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/layout"
)

// follower is a standby whose first ten pages are interior ones.
type follower struct {
	client
	*Standby
	lineage layout.Lineage
}

func (c client) follow(neighbour byte) follower {
	l := layout.Lineage{DB: base.DatabaseID{2, neighbour}}
	return follower{c, c.Follow(l), l}
}

func (f follower) key(n int) Key {
	key := keyOf(n)
	key.DB = f.lineage.DB
	return key
}

// warm asks for the pages in some ranges, and returns how many it had to fetch.
func (f follower) warm(ranges ...[2]int) (fetches int) {
	err := f.Refresh(context.Background(), func(ctx context.Context, view *Cache) error {
		for _, r := range ranges {
			for n := r[0]; n < r[1] && ctx.Err() == nil; n++ {
				if key, class := f.key(n), Point; !view.Contains(key) {
					if n < 10 {
						class = Dense
					}
					view.Put(key, class, contentOf(key, pageBytes), contentOf(key, pageBytes))
					fetches++
					synctest.Wait()
				}
			}
		}
		return ctx.Err()
	})
	if err != nil {
		f.t.Fatal(err)
	}
	flush()
	return fetches
}

func (f follower) has(from, to int) (n int) {
	for i := from; i < to; i++ {
		if f.Contains(f.key(i)) {
			n++
		}
	}
	return n
}

// serve has an owner read its first pages.
func (c client) serve(pages int) {
	c.t.Cleanup(c.Own(layout.Lineage{DB: testDB}))
	c.read(0, pages, Point)
	flush()
}

func TestStandbyGetsWhatTheOwnerLeavesAndKeepsItsHottest(t *testing.T) {
	eachTier(t, func(t *testing.T, c client) {
		c.serve(600)
		time.Sleep(2 * shareLapse) // an idle owner is still one
		f, all := c.follow(0), [2]int{0, 2 * diskPages}
		f.warm(all)
		if again := f.warm(all) + f.warm(all); again > 2 || f.has(0, 130) != 130 || c.held(0, 600) != 600 {
			t.Errorf("it fetched %d again, and has %d of its hottest 130; the owner has %d of 600", again, f.has(0, 130), c.held(0, 600))
		}
	})
}

func TestStandbyOfAFullNodeFetchesNothing(t *testing.T) {
	eachTier(t, func(t *testing.T, c client) {
		c.serve(2 * diskPages)
		before := c.held(0, 2*diskPages)
		if fetches := c.follow(0).warm([2]int{0, 500}); fetches > 0 || c.held(0, 2*diskPages) != before {
			t.Errorf("it fetched %d, and the owner has %d of %d", fetches, c.held(0, 2*diskPages), before)
		}
	})
}

func TestOwnerEvictsAStandbysLeavesAndThenItsInteriorPages(t *testing.T) {
	eachTier(t, func(t *testing.T, c client) {
		f := c.follow(0)
		f.warm([2]int{0, 700})
		c.serve(800)
		if c.held(0, 800) != 800 || f.has(0, 10) != 10 {
			t.Errorf("the owner has %d of 800, and the standby %d interior pages", c.held(0, 800), f.has(0, 10))
		}
		c.serve(diskPages + 50)
		if f.has(0, 700) > 0 {
			t.Errorf("the standby still has %d", f.has(0, 700))
		}
	})
}

func TestStandbyMakesRoomForNewPagesByDroppingReplacedOnes(t *testing.T) {
	eachTier(t, func(t *testing.T, c client) {
		c.serve(400)
		f := c.follow(0)
		f.warm([2]int{0, 200})
		for first := 200; first < 3*diskPages; first += 100 {
			if fetches := f.warm([2]int{0, 200}, [2]int{first, first + 100}); fetches != 100 || c.held(0, 400) != 400 {
				t.Fatalf("it fetched %d for 100 new pages, and the owner has %d of 400", fetches, c.held(0, 400))
			}
		}
	})
}

func TestStandbysDivideWhatIsLeft(t *testing.T) {
	eachTier(t, func(t *testing.T, c client) {
		first, second, small := c.follow(0), c.follow(1), c.follow(2)
		for range 3 {
			first.warm([2]int{0, diskPages})
			second.warm([2]int{0, diskPages})
			small.warm([2]int{0, 50})
		}
		if a, b, c := first.has(0, 330), second.has(0, 330), small.has(0, 50); a != 330 || b != 330 || c != 50 {
			t.Errorf("they have %d, %d and %d of their hottest", a, b, c)
		}
	})
}

func TestSpareEntriesRankAsAnOwnersOnceReadOrPromoted(t *testing.T) {
	eachTier(t, func(t *testing.T, c client) {
		replica, promoted, plain := c.follow(0), c.follow(1), c.follow(2)
		for _, f := range []follower{replica, promoted, plain} {
			f.warm([2]int{0, 100})
		}
		c.readAs(0, 50)
		defer c.Own(promoted.lineage)()
		if read, unread, owned := c.Heat(replica.key(0)), c.Heat(replica.key(99)), c.Heat(promoted.key(99)); read == Cold || unread != Cold || owned == Cold {
			t.Errorf("their heats are %v, %v and %v", read, unread, owned)
		}
		c.noteUse(replica.lineage.DB) // hits in memory are only sampled
		c.noteUse(promoted.lineage.DB)
		c.serve(2 * diskPages)
		if read, unread, owned := replica.has(0, 50), replica.has(70, 100)+plain.has(0, 100), promoted.has(0, 100); read != 50 || unread != 0 || owned != 100 {
			t.Errorf("left are %d that were read, %d that were not, and %d of the new owner's", read, unread, owned)
		}
	})
}

func TestStandbyHasTheSpaceOfADatabaseThatHasLeft(t *testing.T) {
	eachTier(t, func(t *testing.T, c client) {
		c.serve(200)
		c.readAs(1, diskPages)
		time.Sleep(shareLapse)
		owners, f := c.held(0, 200), c.follow(0)
		f.warm([2]int{0, 500})
		if f.has(0, 500) != 500 || c.held(0, 200) != owners {
			t.Errorf("the standby has %d of 500, and the owner %d of %d", f.has(0, 500), c.held(0, 200), owners)
		}
	})
}

func TestNewOwnerMayWarmItsFairShare(t *testing.T) {
	for _, c := range []struct {
		others []int64
		want   int64
	}{{nil, 90}, {[]int64{10, 5}, 75}, {[]int64{100}, 45}, {[]int64{100, 10}, 40}, {[]int64{50, 50}, 30}} {
		if got := fairShare(90, c.others); got != c.want {
			t.Errorf("beside %v it gets %d of 90, want %d", c.others, got, c.want)
		}
	}
}
