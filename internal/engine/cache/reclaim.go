package cache

import (
	"bytes"
	"slices"
)

// sparePercent is how much of a segment must be in use for it to get another
// turn as it is. Copying that much would cost more than the space is worth.
const sparePercent = 75

// shrinkTo deletes files until those left take at most targetBytes. If any
// must go, it frees a segment more: otherwise one small file would be copied to
// make room for the next, for ever, and no two would be merged.
func (w *flusher) shrinkTo(targetBytes int64) error {
	if w.queues.bytes() <= targetBytes {
		return nil
	}
	for w.queues.bytes() > max(targetBytes-w.segmentBytes, 0) {
		if err := w.deleteFile(w.chooseVictim()); err != nil {
			return err
		}
	}
	return nil
}

func (w *flusher) deleteFile(s *segment) error {
	if err := w.volume.remove(s.file.number); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.dropFileLocked(s)
	return nil
}

// chooseVictim chooses a segment to delete, and copies out what is worth keeping.
// Space that replaced pages hold goes first, as that costs no hits. Then that of abandoned databases, and then the standbys'.
func (w *flusher) chooseVictim() *segment {
	w.mu.Lock()
	s := w.queues.emptiest()
	w.mu.Unlock()
	if s != nil {
		w.carry(s, w.records(s), s.queue)
		return s
	}
	if s = w.abandonedVictim(); s != nil {
		return s
	}
	w.queues.shares.divide()
	for range w.queues.count() + len(w.queues.segments[spareQueue]) + len(w.queues.segments[spareDenseQueue]) {
		s = w.queues.due()
		used, usedBytes := w.age(s)
		if usedBytes*100 < s.packedBytes*sparePercent {
			w.carry(s, used, s.queue.next())
			return s
		}
		w.mu.Lock()
		w.queues.remove(s)
		s.queue = s.queue.next()
		w.queues.push(s)
		w.mu.Unlock()
	}
	return w.queues.due() // all is in use, but something has to go
}

// records lists a segment's live records. An unreadable file has none.
func (d *disk) records(s *segment) []record {
	_, records, _ := readContents(d.volume, s.file)
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(records, func(r record) bool {
		_, live := d.liveLocked(s, r)
		return !live
	})
}

// age returns the records of s that have been used, and charges each one use.
// The hottest pages are never read from disk, so it asks memory about them.
// Pages within their database's share count as used; scans, images and spare entries do not.
// A spare entry keeps its uses for the queue that it moves to.
func (w *flusher) age(s *segment) (used []record, usedBytes int64) {
	records, shared := w.records(s), s.queue != scanQueue && s.queue != bulkQueue && !s.queue.isSpare()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ghosts == nil {
		w.ghosts = newGhosts(w.limitBytes)
	}
	for _, r := range records {
		switch p, live := w.liveLocked(s, r); {
		case live && s.queue.isSpare() && (p.uses() > 0 || w.roles.owned(r.key.DB)):
			used, usedBytes = append(used, r), usedBytes+w.recordCharge(r.bytes)
		case live && (p.uses() > 0 || w.memory.isHot(r.key) || shared && w.queues.shares.spares(r.key.DB)):
			w.index.set(r.key.hash(), p.withUses(max(p.uses()-1, 0)))
			used, usedBytes = append(used, r), usedBytes+w.recordCharge(r.bytes)
		case s.queue == freshQueue:
			w.ghosts.add(r.key.hash())
		}
	}
	return used, usedBytes
}

// carry copies records of s, which are in order, to the end of a queue. It may
// overdraw the buffers by two segments, so that a flood of puts cannot starve it.
func (w *flusher) carry(s *segment, records []record, to queueID) {
	if len(records) == 0 {
		return
	}
	start, end := records[0].offset, records[len(records)-1].end()
	w.scratch = slices.Grow(w.scratch[:0], end-start)[:end-start]
	n, _ := w.volume.readAt(s.file.number, w.scratch, int64(start))
	for _, r := range records {
		if r.end()-start > n {
			return
		}
		r.encoded = bytes.Clone(w.scratch[r.offset-start : r.end()-start])
		w.mu.Lock()
		if p, live := w.liveLocked(s, r); live && w.stats.BufferBytes < w.bufferBytes+2*w.segmentBytes {
			w.appendLocked(to, r, p.uses())
		}
		w.mu.Unlock()
	}
}
