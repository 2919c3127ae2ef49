package objstore

import "fmt"

// check verifies that a window neither shuts its tenant out nor outgrows its lane.
func (w *window) check() error {
	if w.size < float64(w.shape.floor) || w.size > float64(w.shape.requests) {
		return fmt.Errorf("a window of %v requests is outside [%d, %d]", w.size, w.shape.floor, w.shape.requests)
	}
	return nil
}

// check verifies that the limit leaves room for bulk transfers to go on.
func (c *congestion) check() error {
	if c.limit < minLimitBytes {
		return fmt.Errorf("a limit of %d bytes in flight is below the least, %d", c.limit, minLimitBytes)
	}
	return nil
}
