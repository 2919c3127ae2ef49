package row

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/value"
)

const (
	maxValuesAhead = 128
	// maxReadsAhead of one value serve a statement that wants both its ends, and bound the waste if each row wants another part.
	maxReadsAhead = 2
)

// readStarter is Blobs that can fetch in the background: see txn.Txn.StartReading.
type readStarter interface {
	StartReading(context.Context, base.BlobRef, base.Chunks) (wait func(context.Context) ([]byte, error), stop func())
}

// SpareMemory is what values that are read ahead are charged to.
type SpareMemory interface {
	TryHold(bytes int64) bool
	Release(bytes int64)
}

// ReadAhead is one column's large values, in the order in which a statement will come to them. It fetches nothing by
// itself. When one of them is read, it starts to fetch the same extent of those that follow. So LENGTH still costs no
// request, and LEFT one. Until Clear, the values must be read only by the goroutine that added them.
type ReadAhead struct {
	Memory SpareMemory
	// Window is how many values are fetched ahead. It grows by one for each
	// that is read, and so doubles with each trip. It halves for each that is passed over.
	Window int

	values  []*upcoming
	reached int // how many of those have been read or passed over
}

// upcoming is a value's place in a ReadAhead.
type upcoming struct {
	*ReadAhead
	value *large
	place int
	reads []startedRead
}

type startedRead struct {
	chunks base.Chunks
	wait   func(context.Context) ([]byte, error)
	stop   func()
}

// Add notes the column's next value, which need not be large. It takes the value over from the ReadAhead of an earlier operator.
func (a *ReadAhead) Add(v value.Value) {
	if v.Form() != value.FormBlob {
		return
	}
	if l := largeOf(v); l.ahead == nil || l.ahead.ReadAhead != a {
		if _, ok := l.blobs.(readStarter); ok {
			l.ahead = &upcoming{ReadAhead: a, value: l, place: len(a.values)}
			a.values = append(a.values, l.ahead)
		}
	}
}

// Clear ends every fetch, and forgets the values.
func (a *ReadAhead) Clear() {
	for _, u := range a.values {
		u.dropReads()
		if u.value.ahead == u {
			u.value.ahead = nil
		}
	}
	a.values, a.reached = nil, 0
}

func (u *upcoming) dropReads() {
	for _, r := range u.reads {
		r.stop()
		u.Memory.Release(r.chunks.Bytes(u.value.ref))
	}
	u.reads = nil
}

func (u *upcoming) find(chunks base.Chunks) *startedRead {
	if i := slices.IndexFunc(u.reads, func(r startedRead) bool { return r.chunks == chunks }); i >= 0 {
		return &u.reads[i]
	}
	return nil
}

// startFollowing hears that the value is being read.
func (u *upcoming) startFollowing(ctx context.Context, wanted Extent) {
	if u.place >= u.reached {
		for _, earlier := range u.values[max(u.reached-1, 0):u.place] {
			earlier.dropReads()
		}
		u.Window, u.reached = min(u.Window+1, maxValuesAhead)>>(u.place-u.reached), u.place+1
	}
	for _, next := range u.values[u.reached:min(u.reached+u.Window, len(u.values))] {
		l := next.value
		start, end := wanted(int(l.ref.Bytes))
		chunks := base.ChunksOf(start, end)
		if start >= end || len(next.reads) == maxReadsAhead || next.find(chunks) != nil {
			continue
		} else if !u.Memory.TryHold(chunks.Bytes(l.ref)) {
			return
		}
		wait, stop := l.blobs.(readStarter).StartReading(ctx, l.ref, chunks)
		next.reads = append(next.reads, startedRead{chunks, wait, stop})
	}
}
