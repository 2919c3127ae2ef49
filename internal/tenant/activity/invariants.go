package activity

import "fmt"

// checkLocked verifies the count of shapes, which is all that bounds the Recorder's memory.
func (r *Recorder) checkLocked() error {
	shapes := 0
	for _, d := range r.databases {
		shapes += len(d.entries)
	}
	if shapes != r.shapes || shapes > r.maxShapes {
		return fmt.Errorf("there are %d shapes, but %d are counted and at most %d are allowed", shapes, r.shapes, r.maxShapes)
	}
	return nil
}
