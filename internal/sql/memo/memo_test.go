package memo

import "testing"

func TestAFloodStaysWithinTheBoundAndSparesWhatIsUsed(t *testing.T) {
	const entryBytes, entries = 10, 100 * shardCount
	c := New[int, int](entryBytes * entries)
	c.Put(-1, 7, entryBytes)
	for i := range 20 * entries {
		c.Put(i, i, entryBytes)
		if v, ok := c.Get(-1); !ok || v != 7 {
			t.Fatalf("the entry in use was evicted by the %dth that was not", i)
		}
	}
	kept := 0
	c.DeleteFunc(func(int) bool {
		kept++
		return true
	})
	if kept > entries || kept < entries/2 {
		t.Errorf("it kept %d entries, with room for %d", kept, entries)
	}
	if _, ok := c.Get(-1); ok {
		t.Error("a deleted entry is still there")
	}
}

func TestAHugeValueIsNotKeptAndReplacesTheOld(t *testing.T) {
	c := New[int, string](1 << 20)
	c.Put(1, "old", 1)
	c.Put(1, "huge", 1<<20)
	if v, ok := c.Get(1); ok {
		t.Errorf("got %q", v)
	}
}
