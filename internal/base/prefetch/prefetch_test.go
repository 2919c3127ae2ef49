package prefetch

import "testing"

func TestAListTakesOnlyPointersForWhichItHasRoom(t *testing.T) {
	var l List
	l.Add(7, nil, (*int)(nil), new([100]byte))
	if l.count != 1 || l.spans[0].bytes != 100 {
		t.Errorf("it has %d objects, and the first has %d bytes", l.count, l.spans[0].bytes)
	}
	for range 2 * len(l.spans) {
		l.Add(new(int))
	}
	if l.count != len(l.spans) {
		t.Errorf("it has %d objects", l.count)
	}
}

func TestFetchingNeitherFaultsNorAllocates(t *testing.T) {
	l, object := List{count: 1}, new([100]byte)
	l.spans[0] = span{start: 8, bytes: 4096} // which is never mapped
	if n := testing.AllocsPerRun(10, func() {
		l.Fetch()
		Object(object)
		Object[int](nil)
		Stack()
	}); n > 0 {
		t.Errorf("%v allocations", n)
	}
}
