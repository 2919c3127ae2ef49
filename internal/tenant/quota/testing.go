package quota

import "context"

// Overwhelm stands in for Dispatch until ctx ends. It refuses every statement that may be
// refused, at once, and lets the others run. It is only for the tests of other packages.
func Overwhelm(ctx context.Context, s *Shares) {
	s.beginQueue()
	go func() {
		defer s.giveUpQueue()
		for {
			select {
			case <-ctx.Done():
				return
			case <-s.arrived:
			}
			s.mu.Lock()
			for s.queue.waiting > 0 {
				if w := s.queue.next(); w.lane.isNew() && ctx.Err() == nil {
					w.called <- ErrOverloaded
				} else {
					w.called <- nil
				}
			}
			s.mu.Unlock()
		}
	}()
}

// Saturate stands in for Dispatch until relieve is called. A statement gets a turn only from callNext. It is only for the tests of other packages.
func Saturate(s *Shares) (callNext, relieve func()) {
	s.beginQueue()
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.callNextLocked(s.now(), 0)
	}, s.giveUpQueue
}
