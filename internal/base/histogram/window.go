package histogram

import "time"

// Period is the step by which a Window moves.
const Period = 10 * time.Second

// Window keeps what was counted in the current Period and in the one before. It moves when it is
// used, so an idle one costs nothing. It is not safe for concurrent use.
type Window[T any] struct {
	Previous, Current T
	began             time.Time // Current
	full              bool      // a whole Period came before Current
}

// Advance moves the window up to now, and passes what falls out of it to retire, unless that is nil.
func (w *Window[T]) Advance(now time.Time, retire func(T)) {
	if w.began.IsZero() {
		w.began = now
	}
	periods := now.Sub(w.began) / Period
	if periods <= 0 {
		return
	}
	for range min(periods, 2) {
		if retire != nil {
			retire(w.Previous)
		}
		w.Previous, w.Current = w.Current, *new(T)
	}
	w.began, w.full = w.began.Add(periods*Period), true
}

// Covers returns the time over which the window has counted, as of the Advance to now. It is at
// least a second, so that a first event does not look like an enormous rate.
func (w *Window[T]) Covers(now time.Time) time.Duration {
	covered := now.Sub(w.began)
	if w.full {
		covered += Period
	}
	return max(covered, time.Second)
}
