package spill

import (
	"errors"
	"time"
)

const (
	hangLimit = 15 * time.Second
	openLimit = 2 * time.Second
)

var errHung = errors.New("the disk does not answer")

// guard makes a call to the disk. Nothing can interrupt that, so it runs on a goroutine that can be left behind.
// While any has been, guard fails at once: each holds a thread, and each statement would hold its locks as long again.
func (d *Dir) guard(call func() error) error {
	if d.hung.Load() > 0 {
		return errHung
	}
	return d.await(hangLimit, call)
}

func (d *Dir) await(limit time.Duration, call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	// The wait is in steps, so that a pause of the whole process uses up only one.
	const steps = 10
	for range steps {
		select {
		case err := <-done:
			return err
		case <-time.After(limit / steps):
		}
	}
	d.hung.Add(1)
	go func() {
		<-done
		d.hung.Add(-1)
	}()
	return errHung
}
