package txn

import (
	"fmt"
	"slices"
)

// checkCurrent repeats a validation that has passed, the plain way: each span that was read
// against each commit since the snapshot, without the summaries, the table of last writes or
// the note of how far validation has got. It is given the window under Manager.commitMu.
func (r *readSet) checkCurrent(w *window) error {
	const maxComparisons = 100_000 // beyond which only the latest commits are looked at
	r.mu.Lock()
	defer r.mu.Unlock()
	spans := slices.Clone(r.spans.recent)
	if r.spans.older != nil {
		spans = append(spans, r.spans.older.Items()...)
	}
	reads := make([]shownRead, 0, len(spans)+len(r.points))
	for _, span := range spans {
		reads = append(reads, shownRead{span: span, anyWrite: true})
	}
	for _, e := range r.schema.entries {
		reads = append(reads, shownRead{span: e.span, anyWrite: true})
	}
	for i := range r.points {
		reads = append(reads, r.points[i].read())
	}
	if len(reads) == 0 || r.spans.coarse { // a coarse set has grown since it was validated
		return nil
	}
	commits := w.between(min(max(r.at, w.floor), w.last), w.last)
	for _, commit := range commits[max(0, len(commits)-1-maxComparisons/len(reads)):] {
		if i := slices.IndexFunc(reads, commit.changes); i >= 0 {
			return fmt.Errorf("a transaction that read %v at commit %d is valid, though commit %d changed it", reads[i].span, r.at, commit.seq)
		}
	}
	return nil
}
