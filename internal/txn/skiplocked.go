package txn

import (
	"errors"

	"github.com/varvedb/varve/internal/engine/kv"
)

// A SkipLocked scan leaves a key out of its read set only if another transaction has that key locked as the scan passes it.
// That includes a key which is being inserted, unless the scan ends with nothing claimed: two transactions must not
// each find no row, and add one. A replay of the same read leaves the same keys out again: see Skips.

// Skips hears of the keys that SkipLocked leaves out of the read set. A read whose result the client has seen may be run again
// after a Restart. By then those keys may be free, and to return them would change its result for nothing.
type Skips interface {
	// Skipped must not keep key.
	Skipped(key []byte)
	// SkippedBefore reports whether the running read is such a replay, and skipped key in its first run.
	SkippedBefore(key []byte) bool
}

func (t *Txn) noteSkipped(key []byte) {
	if t.opts.Skips != nil {
		t.opts.Skips.Skipped(key)
	}
}

func (t *Txn) skippedBefore(key []byte, access Access) bool {
	return access.Wait == SkipLocked && access.Mode != Plain && t.opts.Skips != nil && t.opts.Skips.SkippedBefore(key)
}

const (
	// maxExposedGaps bounds scan.exposed. Validation alone protects any others.
	maxExposedGaps = 64
	// maxSkippedInserts bounds scan.inserts. Any others are validated.
	maxSkippedInserts = 4096
)

// claimUnlessLocked is claim for SkipLocked.
func (s *scan) claimUnlessLocked(step kv.Span, found bool) (current, shown bool, err error) {
	if !s.trusted.Covers(step) {
		return false, false, nil
	}
	gap, key, last, exists := step, nothing, step.Covers(s.rest), found
	if found {
		key = kv.Point(s.key)
		if s.dir == kv.Ascending {
			gap.End = key.Start
		} else {
			gap.Start = key.End
		}
		if s.t.skippedBefore(s.key, s.access) {
			key, found = nothing, false
		} else if s.access.OnlyGaps {
			key = nothing
		} else if err := s.t.excuseOwnInsert(s.ctx, &s.writes, s.key, s.t.lockToRead(s.ctx, key, s.access)); errors.Is(err, ErrLocked) {
			key, found = nothing, false
		} else if err != nil {
			return false, false, err
		}
	}
	defer func(earlier int) {
		if !current { // the step will be taken again
			s.inserts = s.inserts[:earlier]
		}
	}(len(s.inserts))
	read, err := s.lockGap(make([]kv.Span, 0, 2), gap)
	if err != nil || !s.trusted.Covers(step) {
		return false, false, err
	}
	for _, span := range append(read, key) {
		if span.Empty() {
			continue
		} else if current, err = s.record(step, span); !current {
			return false, false, err
		}
	}
	if exists && !found {
		s.t.noteSkipped(s.key)
	}
	s.claimed = s.claimed || found
	return true, found, s.settleInserts(last)
}

// settleInserts ends a step. The inserts that the scan has passed are skipped for good once it has claimed a key.
func (s *scan) settleInserts(last bool) error {
	if s.claimed {
		for _, key := range s.inserts {
			s.t.noteSkipped(key.Start)
		}
		s.inserts = s.inserts[:0]
		return s.postponeInserts()
	} else if last {
		return s.recordInserts()
	}
	return nil
}

// lockGap appends the parts of a gap that lie between the keys which others are inserting. Each gets a Share lock, which holds off
// inserts but no other such scan, unless that would mean waiting. Either way the transaction moves to the newest state.
func (s *scan) lockGap(parts []kv.Span, gap kv.Span) ([]kv.Span, error) {
	if gap.Empty() {
		return parts, nil
	}
	share := s.access
	share.Mode = Share
	err := s.t.lockToRead(s.ctx, gap, share)
	if !errors.Is(err, ErrLocked) {
		return append(parts, gap), err
	}
	inserts := s.t.scheduler.LockedKeys(gap, maxSkippedInserts-len(s.inserts))
	if len(inserts) == 0 {
		if len(s.exposed) < maxExposedGaps {
			s.exposed = append(s.exposed, gap)
		}
		return append(parts, gap), s.t.advanceOrFail(s.ctx, gap)
	}
	s.inserts = append(s.inserts, inserts...)
	for _, key := range inserts {
		if parts, err = s.lockGap(parts, kv.Span{Start: gap.Start, End: key.Start}); err != nil {
			return nil, err
		}
		gap.Start = key.End
	}
	return s.lockGap(parts, gap)
}

// postponeInserts locks the exposed gaps ahead of those who are waiting to insert there, once the scan has claimed a key
// and so has something to lose by a conflict. Workers that only poll an empty queue postpone nobody.
func (s *scan) postponeInserts() error {
	if len(s.exposed) == 0 {
		return nil
	}
	share := s.access
	share.Mode, share.Gap = Share, true
	for _, gap := range s.exposed {
		if err := s.t.lockToRead(s.ctx, gap, share); err != nil && !errors.Is(err, ErrLocked) {
			return err
		}
	}
	s.exposed = nil
	return s.t.advanceOrFail(s.ctx, nothing) // if it was too late for an insert, the conflict is better found before the client has its rows
}

// recordInserts adds the skipped inserts to the read set, at the end of a scan that has claimed nothing.
func (s *scan) recordInserts() error {
	for _, key := range s.inserts {
		s.t.noteLaggingKey(key.Start, 0)
		if absent, err := s.t.recordIfAbsent(s.ctx, key.Start); err != nil {
			return err
		} else if !absent { // it has committed since the scan passed it
			s.t.reads.fail(key)
			return ErrConflict
		}
	}
	return nil
}
