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
	if len(spans) == 0 || r.spans.coarse { // a coarse set has grown since it was validated
		return nil
	}
	commits := w.between(min(max(r.at, w.floor), w.last), w.last)
	for _, commit := range commits[max(0, len(commits)-1-maxComparisons/len(spans)):] {
		if i := slices.IndexFunc(spans, commit.touches); i >= 0 {
			return fmt.Errorf("a transaction that read %v at commit %d is valid, though commit %d changed it", spans[i], r.at, commit.seq)
		}
	}
	return nil
}
