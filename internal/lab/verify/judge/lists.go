package judge

import (
	"maps"
	"slices"

	"github.com/varvedb/varve/internal/lab/verify/record"
)

// list is a list as it was at the end, which is also its whole history.
type list struct {
	ids     []record.ID
	writers []place  // of each id
	digests []uint32 // of each prefix, from the empty one
}

var emptyList = &list{digests: []uint32{0}}

func (j *judge) list(key record.Key) *list {
	if l, ok := j.lists[key]; ok {
		return l
	}
	return emptyList
}

// holds reports whether the list was once as the read saw it.
func (l *list) holds(read record.Read) bool {
	return int(read.Len) <= len(l.ids) && l.digests[read.Len] == read.Digest && l.last(int(read.Len)) == read.Last
}

// last returns the id that ended the list when it had n.
func (l *list) last(n int) record.ID {
	if n == 0 {
		return 0
	}
	return l.ids[n-1]
}

// indexLists finds the writer of every id, and so which ops were applied.
func (j *judge) indexLists() {
	j.lists, j.applied = make(map[record.Key]*list, len(j.Lists)), make([]bool, len(j.Ops))
	for _, key := range slices.Sorted(maps.Keys(j.Lists)) {
		ids := j.Lists[key]
		l := &list{ids: ids, writers: make([]place, len(ids)), digests: make([]uint32, len(ids)+1)}
		for i, id := range ids {
			at := j.find(id)
			if at == nowhere || !slices.Contains(j.Ops[at].Appends, key) {
				j.breach(nothingInvented, "list %d holds %d, which no client appended to it", key, id)
				at = nowhere
			} else if j.applied[at] && slices.Contains(ids[:i], id) {
				j.breach(nothingInvented, "list %d holds %s twice", key, &j.Ops[at])
				at = nowhere
			} else {
				j.applied[at] = true
			}
			l.writers[i], l.digests[i+1] = at, record.Extend(l.digests[i], id)
		}
		j.lists[key] = l
	}
}

// checkWrites compares what each client was told with what became of its writes.
func (j *judge) checkWrites() {
	for at, op := range j.each {
		switch {
		case !j.applied[at] && op.Acknowledged():
			j.breach(noLostCommit, "%s is not in lists %v", op, op.Appends)
		case !j.applied[at]:
			continue
		case op.Outcome == record.Refused || op.Outcome == record.RolledBack:
			j.breach(refusedMeansNo, "%s was applied. Its client was told: %s", op, op.Error)
		}
		for _, key := range op.Appends {
			if j.applied[at] && !slices.Contains(j.list(key).ids, op.ID) {
				j.breach(wholeOrNothing, "%s appended to %v, but is not in %d", op, op.Appends, key)
			}
		}
	}
}

// checkReads wants each read to be a state that its list passed through, with
// every commit that was acknowledged before the read began.
func (j *judge) checkReads() {
	for at, op := range j.each {
		for _, read := range op.Reads {
			if read.Wrote != read.SawOwn {
				j.breach(ownWrites, "%s read list %d: %+v", op, read.Key, read)
			}
			if !j.answerable(at) && !read.Firm {
				continue
			}
			l := j.list(read.Key)
			if !l.holds(read) {
				j.breach(durableReads, "%s saw list %d with %d ids up to %d, but it ended as %v", op, read.Key, read.Len, read.Last, l.ids)
			} else if op.Kind != record.Restore {
				j.checkFresh(op, read.Key, l.writers[read.Len:])
			}
		}
	}
}

func (j *judge) checkFresh(op *record.Op, key record.Key, unseen []place) {
	for _, at := range unseen {
		if at != nowhere && j.Ops[at].Outcome == record.OK && j.Ops[at].End < op.Start {
			j.breach(noStaleRead, "%s read list %d without %s", op, key, &j.Ops[at])
			return
		}
	}
}
