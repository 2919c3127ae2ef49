package quota

import "context"

// Overwhelm stands in for Dispatch until ctx ends. It refuses every statement that may be
// refused, at once, and lets the others run. It is only for the tests of other packages.
func Overwhelm(ctx context.Context, s *Shares) {
	s.setSaturated(true, 0)
	go func() {
		defer s.setSaturated(false, 0)
		for {
			select {
			case <-ctx.Done():
				return
			case <-s.arrived:
			}
			s.mu.Lock()
			for s.queue.waiting > 0 {
				if w := s.queue.next(false); w.lane.isNew() && ctx.Err() == nil {
					w.called <- ErrOverloaded
				} else {
					w.called <- nil
				}
			}
			s.mu.Unlock()
		}
	}()
}
