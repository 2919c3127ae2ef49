package wal

import (
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
)

// queued reports whether there are cleared entries that are in no group yet.
func (w *Writer) queued() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.cleared > 0
}

// dequeue takes cleared entries off the queue until they reach limitBytes. The caller holds cutting.
func (w *Writer) dequeue(limitBytes int64) []*Entry {
	w.mu.Lock()
	defer w.mu.Unlock()
	n, bytes := 0, int64(0)
	for ; n < w.cleared && bytes < limitBytes; n++ {
		bytes += w.queue[n].backlogBytes
	}
	entries := w.queue[:n:n]
	w.cleared -= n
	if n == len(w.queue) {
		w.queue = nil
	} else if n > 0 {
		// The queue's waitSet is split. Those who wait for the rest will wake early, and wait again.
		first := w.waitSets[len(w.waitSets)-1]
		w.waitSets = append(w.waitSets, &waitSet{began: w.queue[n].appended, through: first.through, backlogBytes: first.backlogBytes - bytes, durable: make(chan struct{})})
		first.through, first.backlogBytes = entries[n-1].commit.Seq, bytes
		w.queue = slices.Clone(w.queue[n:])
	}
	return entries
}

// carry records groups that were made of dequeued entries. The caller holds cutting.
func (w *Writer) carry(groups []Group) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.carried = append(w.carried, groups...)
}

// lastCutLocked returns the last record that is in a group. Unless the caller holds cutting too, some may not be in theirs yet.
func (w *Writer) lastCutLocked() base.Seq { return w.appended.Seq - base.Seq(len(w.queue)) }

// groupsOf makes a group of each entry that is already compressed, and one of
// each run of entries between them.
func groupsOf(entries []*Entry) (groups []Group) {
	for len(entries) > 0 {
		n := slices.IndexFunc(entries, func(e *Entry) bool { return e.spill != nil || e.body != nil })
		if n < 0 {
			n = len(entries)
		}
		n = max(n, 1)
		groups = append(groups, groupOf(entries[:n]))
		entries = entries[n:]
	}
	return groups
}

func groupOf(entries []*Entry) Group {
	g := Group{First: entries[0].commit.Seq, Times: make([]base.Timestamp, len(entries))}
	for i, e := range entries {
		g.Times[i] = e.commit.Time
	}
	if staged := entries[0].spill; staged != nil {
		g.Spill = *staged
	} else {
		g.Body = bodyOf(nil, entries)
	}
	return g
}

// bodyOf returns the body of the entries' group, and may use buf for it.
func bodyOf(buf []byte, entries []*Entry) []byte {
	if body := entries[0].body; body != nil {
		return body
	}
	size := 0
	for _, e := range entries {
		size += len(e.payload) + 4
	}
	payloads := make([]byte, 0, size)
	for _, e := range entries {
		payloads = codec.AppendBytes(payloads, e.payload)
	}
	return codec.Compress(buf, payloads)
}
