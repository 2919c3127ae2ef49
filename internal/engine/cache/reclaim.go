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
func (k *keeper) shrinkTo(targetBytes int64) error {
	if k.queues.bytes() <= targetBytes {
		return nil
	}
	for k.queues.bytes() > max(targetBytes-k.segmentBytes, 0) {
		s := k.vacate()
		if err := k.volume.remove(s.file.number); err != nil {
			return err
		}
		k.mu.Lock()
		k.dropFileLocked(s)
		k.mu.Unlock()
	}
	return nil
}

// vacate chooses a segment to delete, and copies out what is worth keeping.
// Space that replaced pages hold goes first, as that costs no hits.
func (k *keeper) vacate() *segment {
	k.mu.Lock()
	s := k.queues.emptiest()
	k.mu.Unlock()
	if s != nil {
		k.carry(s, k.records(s), s.queue)
		return s
	}
	k.queues.shares.divide()
	for range k.queues.count() {
		s = k.queues.due()
		used, usedBytes := k.age(s)
		if usedBytes*100 < s.chargeBytes*sparePercent {
			k.carry(s, used, s.queue.next())
			return s
		}
		k.mu.Lock()
		k.queues.remove(s)
		s.queue = s.queue.next()
		k.queues.push(s)
		k.mu.Unlock()
	}
	return k.queues.due() // all is in use, but something has to go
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
// Pages within their database's share count as used; scans and images do not.
func (k *keeper) age(s *segment) (used []record, usedBytes int64) {
	records, shared := k.records(s), s.queue != scanQueue && s.queue != bulkQueue
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.ghosts == nil {
		k.ghosts = newGhosts(k.limitBytes)
	}
	for _, r := range records {
		switch p, live := k.liveLocked(s, r); {
		case live && (p.uses() > 0 || k.memory.isHot(r.key) || shared && k.queues.shares.spares(r.key.DB)):
			k.index.set(r.key.hash(), p.withUses(max(p.uses()-1, 0)))
			used, usedBytes = append(used, r), usedBytes+k.recordCharge(r.bytes)
		case s.queue == freshQueue:
			k.ghosts.add(r.key.hash())
		}
	}
	return used, usedBytes
}

// carry copies records of s, which are in order, to the end of a queue. It may
// overdraw the buffers by two segments, so that a flood of puts cannot starve it.
func (k *keeper) carry(s *segment, records []record, to queueID) {
	if len(records) == 0 {
		return
	}
	start, end := records[0].offset, records[len(records)-1].end()
	k.scratch = slices.Grow(k.scratch[:0], end-start)[:end-start]
	n, _ := k.volume.readAt(s.file.number, k.scratch, int64(start))
	for _, r := range records {
		if r.end()-start > n {
			return
		}
		r.encoded = bytes.Clone(k.scratch[r.offset-start : r.end()-start])
		k.mu.Lock()
		if p, live := k.liveLocked(s, r); live && k.stats.BufferBytes < k.bufferBytes+2*k.segmentBytes {
			k.appendLocked(to, r, p.uses())
		}
		k.mu.Unlock()
	}
}
